//go:build slow

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid/gridtest"
)

// A machine that has been replaced goes on saying that it is ready, until it hears of that.
func TestReplacingLiveMachinesLeavesTheirGroupAMajority(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(3)
	u.run("deploy examples/counter --address visits%s", reach)
	u.run("call visits add 5%s", reach)
	u.must(os.CopyFS(filepath.Join(u.home, "copy"), os.DirFS(filepath.Join(u.home, "grid"))))
	var both sync.WaitGroup
	var replaced atomic.Int32
	for _, line := range []string{"replace 0/1 --dir grid", "replace 0/2 --dir copy"} {
		both.Go(func() {
			if _, _, err := u.try(nil, line); err == nil {
				replaced.Add(1)
			}
		})
	}
	if both.Wait(); replaced.Load() != 1 {
		u.Fatalf("%d of two replacements at once were granted", replaced.Load())
	}
	u.fails("replace 0/0 --dir grid", "other replicas of group 0 are ready")
	u.fails("replace 0/0 --dir copy --unchecked", "other replicas of group 0 are ready")
	u.prints("call visits get"+reach, "5")

	u.run("provision --dir staging --groups 1 --replicas 3 --hosts %s", drawLoopback())
	u.fails("replace registry/0 --dir staging"+reach, "another grid's")
	u.fails("replace 0/0 --dir staging", "can't be asked")
	u.run("replace 0/0 --dir staging --unchecked")
}

func TestAPassGoesToTheGridInItsFolderAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(1)
	u.run("services --pass --dir grid")
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.fails("services --pass"+reach, "would give")
}

func TestAGroupsNumberIsNotTakenTwice(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.provisionOnLoopback(1)
	u.must(os.CopyFS(filepath.Join(u.home, "copy"), os.DirFS(filepath.Join(u.home, "grid"))))
	u.mentions("add-group --dir grid --hosts "+drawLoopback(), "--join 1")
	u.mentions("add-group --dir copy --hosts "+drawLoopback(), "--join 2")
	u.startNode("grid/nodes/1-0", "--admin", "127.0.0.1:0")
	u.startNode("copy/nodes/2-0", "--admin", "127.0.0.1:0")
	u.run("add-group --dir grid --join 1")
	u.run("add-group --dir copy --join 2")
}

func TestAGroupThatIsNotRunningDoesNotJoin(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(1)
	u.run("add-group --dir grid --hosts %s", drawLoopback())
	u.fails("add-group --dir grid --join 1", "has not joined")
	u.run("deploy examples/counter --address visits%s", reach)
}

// The file that permits a founding comes back with a backup of the node's folder.
func TestUpDoesNotFoundAReplicaThatHasRun(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	u.run("down")
	u.must(os.WriteFile(filepath.Join(u.gridDir(), "nodes", "0-0", "founder"), nil, 0o600))
	u.run("up --detach --port 0")
	u.prints("call visits get", "5")
}

func TestABackupOfTheAuthorityIsEnoughToReplaceAMachine(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.must(os.CopyFS(filepath.Join(u.home, "backup", "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	u.kill(nodes["0-1"])
	u.run("replace 0/1 --dir backup")
	u.startNode("backup/nodes/0-1")
	u.waitUntil("the replacement is ready", func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil })
}

func TestEndingAllTokensLeavesTheOperatorANewOne(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	ended := []string{u.manifest().Token, u.run("token create shop --role operate")}
	u.run("token end-all --yes")
	u.run("replace gateway/0")
	for _, token := range ended {
		u.fails("services --token "+token, "not issued")
	}
	u.run("token create shop")
}

// The gateway's folder is as "replace --unchecked" writes it from an old backup: it has the old key, and no list.
func TestAGatewayFromAnOldBackupLetsNoEndedTokenIn(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	folder := filepath.Join(u.gridDir(), "nodes", "gateway-0")
	key, err := os.ReadFile(filepath.Join(folder, topology.TokenKeyFile))
	u.must(err)
	leaked := u.run("token create shop --role operate")
	u.run("token end-all --yes")
	u.waitUntil("the registry knows", func() bool { return strings.Contains(u.run("token list"), "key-") })
	u.must(u.gateway(0).Kill())
	u.must(os.WriteFile(filepath.Join(folder, topology.TokenKeyFile), key, 0o600))
	u.must(os.RemoveAll(filepath.Join(folder, "revoked.json")))
	u.must(u.gateway(0).Restart())
	u.waitUntil("the gateway has judged the token", func() bool {
		_, stderr, err := u.try(nil, "services --token "+leaked)
		if err == nil {
			u.Fatal("the token works again")
		}
		return strings.Contains(stderr, "have been ended")
	})
}

func TestANodeWhoseFolderIsLostCanBeReplaced(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.fault("kill", "0/2")
	u.must(os.RemoveAll(filepath.Join(u.gridDir(), "nodes", "0-2")))
	u.fails("up --detach --port 0", "only part of the grid", "0-2")
	u.run("replace 0/2")
	u.waitUntil("the grid is healthy", u.healthy)
}

func TestARestartWithAProgramThatFailsOnlyAsANodeIsUndone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.writeScript("next", "[ \"$1\" = node ] || exec "+gridtest.Binary(u)+" \"$@\"\nexit 1\n")
	u.fails("restart --binary next", "keeps its old program")
	u.waitUntil("the grid is healthy", u.healthy)
	u.run("restart 0/1")
}

// After a restart of all, a group waits for every replica. Up must leave it running, to be vouched for.
func TestAGroupThatWaitsForABrokenReplicaCanBeMended(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	u.run("down")
	u.must(os.WriteFile(filepath.Join(u.gridDir(), "nodes", "0-2", "node.pem"), nil, 0o600))
	u.fails("up --detach --port 0", "only part of the grid", "0/2")
	u.fails("replace 0/2", "other replicas of group 0 are ready")
	u.run("trust-disks 0 --yes")
	u.prints("call visits get", "5")
	u.run("replace 0/2")
	u.waitUntil("the grid is healthy", u.healthy)
}

// The registry hears of a new grid's groups a moment after it starts. It never takes this one's address, so the moment lasts.
func TestANewGridIsNotHealthyBeforeItsGroupsAre(t *testing.T) {
	t.Parallel()
	u, host := newUser(t), drawLoopback()
	u.run("provision --dir grid --groups 1 --replicas 1 --hosts %s,%s --admin-host %[1]s", host, strings.Repeat("x", 300))
	u.startNode("grid/nodes/registry-0")
	u.startNode("grid/nodes/gateway-0")
	secret, err := os.ReadFile(filepath.Join(u.home, "grid", "operator.token"))
	u.must(err)
	reach := " --endpoint http://" + host + ":7100 --token " + string(secret)
	u.waitUntil("the registry answers", func() bool { _, _, err := u.try(nil, "audit"+reach); return err == nil })
	u.fails("status --check"+reach, "0 is down")
}

// The registry is told of an unchecked replacement when the next machine is replaced, and so while that one is dead.
func TestAnUncheckedReplacementDoesNotStandInTheWayOfTheNext(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	healthy := func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil }
	replace := func(name, flags string) {
		u.kill(nodes["0-"+name])
		u.run("replace 0/%s --dir grid %s", name, flags)
		u.startNode("grid/nodes/0-" + name)
		u.waitUntil("the replacement is ready", healthy)
	}
	u.run("deploy examples/counter --address visits%s", reach)
	u.run("call visits add 5%s", reach)
	u.must(os.CopyFS(filepath.Join(u.home, "backup", "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	replace("1", "--unchecked --endpoint http://127.0.0.1:1")
	replace("2", "")
	u.kill(nodes["0-0"])
	u.fails("replace 0/1 --dir backup", "other replicas of group 0 are ready")
	u.prints("call visits get"+reach, "5")
}

// Neither the backup nor the registry knows of the first replacement, and two machines of one generation would both be counted.
func TestABackupOfThePlanDoesNotRepeatAnUncheckedReplacement(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.must(os.CopyFS(filepath.Join(u.home, "backup", "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	u.kill(nodes["0-1"])
	u.run("replace 0/1 --dir grid --unchecked --endpoint http://127.0.0.1:1")
	u.startNode("grid/nodes/0-1")
	u.waitUntil("the replacement is ready", func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil })
	u.run("replace 0/1 --dir backup")
	if first, second := u.generationIn("grid/nodes/0-1"), u.generationIn("backup/nodes/0-1"); second <= first {
		t.Errorf("the second replacement has generation %d, after %d", second, first)
	}
}

func TestNoCopyOfThePlanRepeatsAnUncheckedReplacementThatHasNotRun(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	for _, backup := range []string{"backup", "older"} {
		u.must(os.CopyFS(filepath.Join(u.home, backup, "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	}
	u.kill(nodes["0-1"])
	given := map[uint32]string{}
	for dir, flags := range map[string]string{"grid": "--unchecked --endpoint http://" + drawLoopback() + ":1", "older": "--unchecked --endpoint http://" + drawLoopback() + ":1", "backup": ""} {
		u.run("replace 0/1 --dir %s --host %s %s", dir, drawLoopback(), flags)
		given[u.generationIn(dir+"/nodes/0-1")] = dir
	}
	if len(given) != 3 {
		t.Fatalf("three machines have the generations %v", given)
	}
	u.startNode("backup/nodes/0-1", "--admin", "127.0.0.1:0")
	healthy := func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil }
	u.waitUntil("the checked replacement is ready", healthy)
	u.startNode("grid/nodes/0-1", "--admin", "127.0.0.1:0")
	u.waitUntil("the unchecked one has ended it", func() bool {
		pid, _ := topology.Folder(filepath.Join(u.home, "backup/nodes/0-1")).Holder()
		return pid == 0 && healthy()
	})
}
