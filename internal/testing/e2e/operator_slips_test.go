//go:build slow

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/provision"
)

func drawLoopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// provisionOnLoopback follows deploy.md, with the folder "host" for the machine. It returns the flags that reach the
// grid, and the nodes' processes by the names of their folders.
func (u user) provisionOnLoopback(replicas int) (reach string, nodes map[string]*exec.Cmd) {
	host := drawLoopback()
	u.run("provision --dir grid --groups 1 --replicas %d --hosts %s --admin-host %[2]s", replicas, host)
	u.must(os.CopyFS(filepath.Join(u.home, "host", "nodes"), os.DirFS(filepath.Join(u.home, "grid", "nodes"))))
	folders, err := os.ReadDir(filepath.Join(u.home, "host", "nodes"))
	u.must(err)
	nodes = map[string]*exec.Cmd{}
	for _, f := range folders {
		nodes[f.Name()] = u.startNode(filepath.Join("host", "nodes", f.Name()))
	}
	secret, err := os.ReadFile(filepath.Join(u.home, "grid", "operator.token"))
	u.must(err)
	reach = fmt.Sprintf(" --endpoint http://%s:7100 --token %s", host, strings.TrimSpace(string(secret)))
	u.waitUntil("the grid is up", func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil })
	return reach, nodes
}

// startNode runs a provisioned node, with its fault switch. All share their compiled modules, as those of a local grid do.
func (u user) startNode(path string, flags ...string) *exec.Cmd {
	folder := topology.Folder(filepath.Join(u.home, path))
	config, err := folder.Config()
	u.must(err)
	config.FaultSwitch = true
	u.must(topology.WriteJSON(folder.Path(topology.ConfigFile), config))
	node := exec.Command(gridtest.Binary(u), append([]string{"node", string(folder), "--cache", filepath.Join(u.home, "cache")}, flags...)...)
	node.Dir = u.home
	u.must(node.Start())
	u.Cleanup(func() {
		node.Process.Kill()
		node.Wait()
	})
	return node
}

// kill returns when a node's process has gone, and its ports are free.
func (u user) kill(node *exec.Cmd) {
	u.must(node.Process.Kill())
	_ = node.Wait()
}

// writeScript writes a program. A child that another test started meanwhile would hold the file open, and it couldn't be run.
func (u user) writeScript(name, commands string) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	u.must(os.WriteFile(filepath.Join(u.home, name), []byte("#!/bin/sh\n"+commands), 0o700))
}

func (u user) cutOff(cut bool, nodes ...*exec.Cmd) {
	for _, node := range nodes {
		u.must(topology.WriteJSON(topology.Folder(node.Args[2]).Path(topology.CutFile), topology.Cut{All: cut}))
		u.must(node.Process.Signal(syscall.SIGUSR1))
	}
	time.Sleep(500 * time.Millisecond) // nothing says when they have read it
}

// A local grid refuses this. Three machines are gone, and the operator names a live one by mistake.
func TestAProvisionedGridDoesNotReplaceAReplicaThatItsGroupCannotSpare(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(7)
	u.run("deploy examples/counter --address visits%s", reach)
	for _, name := range []string{"0-4", "0-5", "0-6"} {
		u.kill(nodes[name])
	}
	u.prints("call visits add 5"+reach, "5")

	if _, _, err := u.try(nil, "replace 0/3 --dir grid"); err == nil {
		u.Error("one of the last four replicas was replaced")
		u.startNode("grid/nodes/0-3")
		time.Sleep(5 * time.Second)
		u.startNode("host/nodes/0-3") // the operator's attempts to undo it
		u.try(nil, "trust-disks 0 --yes"+reach)
	}
	u.prints("call visits get --timeout 20s"+reach, "5")
}

func TestTwoReplacementsAtOnceLeaveTheirGroupAMajority(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	for range 5 { // each command looks at the others, and then wipes its replica
		slow := g.Group(0)[0]
		u.must(slow.Pause()) // so that both look at the same moment
		var both sync.WaitGroup
		for _, node := range []string{"0/1", "0/2"} {
			both.Go(func() { u.try(nil, "replace "+node+" --timeout 15s") }) // one may be refused
		}
		time.Sleep(150 * time.Millisecond)
		u.must(slow.Resume())
		both.Wait()
		u.prints("call visits get --timeout 15s", "5")
		u.waitUntil("the grid is healthy", u.healthy)
	}
}

// deploy.md says to keep a backup of the authority. One that is older than a replacement gives out its generation again.
func TestAReplacementFromABackupOfThePlanEndsItsPredecessor(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.must(os.CopyFS(filepath.Join(u.home, "backup"), os.DirFS(filepath.Join(u.home, "grid"))))
	u.run("deploy examples/counter --address visits%s", reach)
	u.run("call visits add 1%s", reach)
	replace := func(dir string) *exec.Cmd {
		host := drawLoopback()
		if _, _, err := u.try(nil, "replace 0/1 --dir "+dir+" --host "+host); err != nil {
			return nil
		}
		node := u.startNode(dir+"/nodes/0-1", "--admin", host+":9000")
		u.waitUntil("the replacement is ready", func() bool {
			response, err := http.Get("http://" + host + ":9000/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		return node
	}
	second := replace("grid")
	third := replace("backup")
	if third == nil {
		return // refusing is right too
	}

	// Two of the group's three machines are cut off. The third must not confirm a call with the help of the replaced one.
	u.cutOff(true, third, nodes["0-2"])
	confirmed, _, err := u.try(nil, "call visits add 100 --timeout 20s"+reach)
	if err != nil {
		return
	}
	second.Process.Kill()
	u.kill(nodes["0-0"])
	u.cutOff(false, third, nodes["0-2"])
	u.prints("call visits get"+reach, confirmed)
}

// deploy.md has the operator export MERIDIAN_ENDPOINT, MERIDIAN_CA and MERIDIAN_TOKEN.
func TestReplacingInOneGridLeavesAnotherAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(3)
	u.run("provision --dir staging --groups 1 --replicas 3 --hosts %s", drawLoopback())
	replace := exec.Command(gridtest.Binary(u), "replace", "0/2", "--dir", "staging")
	flags := strings.Fields(reach)
	replace.Dir, replace.Env = u.home, append(os.Environ(), "MERIDIAN_ENDPOINT="+flags[1], "MERIDIAN_TOKEN="+flags[3])
	replace.Run() // it may be refused
	if trail := u.run("audit%s", reach); strings.Contains(trail, "set-replica") {
		u.Fatalf("the other grid's 0/2 has been ended for good:\n%s", trail)
	}
}

// Each command reads the plan when it begins, and writes all of it later.
func TestAGroupThatIsAddedDuringAReplacementKeepsItsDisks(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	slow := g.Group(0)[0]
	u.must(slow.Pause()) // for which the replacement waits
	var replacing sync.WaitGroup
	replacing.Go(func() { u.try(nil, "replace 0/1 --timeout 15s") })
	time.Sleep(300 * time.Millisecond)
	_, _, refused := u.try(nil, "add-group")
	withBoth, err := localgrid.Open(u.gridDir())
	u.must(err)
	t.Cleanup(func() { withBoth.Stop() })
	u.must(slow.Resume())
	if replacing.Wait(); refused != nil {
		return
	}
	u.run("deploy examples/counter --address visits --group 1")
	u.run("call visits add 5")

	u.must(withBoth.Stop()) // as a restart of the machine would
	u.run("up --detach --port 0")
	t.Log(u.run("add-group"))
	u.prints("call visits get --timeout 15s", "5")
}

// A machine's folder, such as /var/lib/meridian, has nodes and their disks, and no authority.
func TestANewGridIsNotMadeOverTheNodesOfAnother(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"up --detach --groups 1 --replicas 3 --port 0", "provision --groups 1 --replicas 3 --hosts 127.0.0.1"} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			u := newUser(t)
			reach, _ := u.provisionOnLoopback(3)
			u.run("deploy examples/counter --address visits%s", reach)
			u.run("call visits add 5%s", reach)
			label := func(node string) string { // which a log keeps for life
				text, _ := os.ReadFile(filepath.Join(u.home, "host", "nodes", node, "data", "log", "label"))
				return string(text)
			}
			before := map[string]string{"0-0": label("0-0"), "0-1": label("0-1"), "0-2": label("0-2")}

			if _, _, err := u.try(nil, command+" --dir host"); err == nil {
				u.Error("the command succeeded on the folders of running nodes")
				u.try(nil, "down --dir host")
			}
			for node, was := range before {
				if was == "" || label(node) != was {
					u.Errorf("the disk of %s has been destroyed", node)
				}
			}
		})
	}
}

// A change to what an entry does raises entryFormat and nothing else, as dd5a962 and 4117dfe did.
func TestABuildWithAnotherFormatOfEntriesDoesNotStopItsGroup(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.buildEdited("next", "../../statemachine/machine/entry.go", `(?i)(entryFormat = \d+)`, "$1 + 1")
	u.run("up --detach --groups 1 --replicas 7 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	type group struct {
		Leader   int
		Replicas []struct{ Commit, Checkpoint int }
	}
	if decoded[group](u, "status 0").Leader == 0 {
		u.run("restart 0/0")
	}
	u.waitUntil("every replica has checkpointed its whole log", func() bool {
		for _, r := range decoded[group](u, "status 0").Replicas {
			if r.Checkpoint < r.Commit {
				return false
			}
		}
		return true
	})
	leader := strconv.Itoa(decoded[group](u, "status 0").Leader)
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	n := g.Group(0)[0]
	pid := n.PID()
	_, stderr, err := u.try(nil, "restart --binary next --timeout 20s 0/0 0/"+leader)
	if err == nil || !regexp.MustCompile(`the grid's data .* is older than .*next`).MatchString(stderr) || n.PID() != pid {
		u.Errorf("the upgrade was not refused before it stopped a node, with the older side named: %v, %s", err, stderr)
	}
	u.prints("call visits get --timeout 15s", "5")

	// On real machines nothing comes between the operator and the node.
	u.must(n.Stop())
	next := func(flags ...string) *exec.Cmd {
		return exec.CommandContext(u.Context(), filepath.Join(u.home, "next"), append([]string{"node", filepath.Join(u.gridDir(), "nodes", "0-0")}, flags...)...)
	}
	if output, err := next().CombinedOutput(); err == nil || !regexp.MustCompile(`the data in .* is older than this build`).Match(output) {
		u.Errorf("the newer build did not refuse the older disk: %v, %s", err, output)
	}
	log, err := os.Create(filepath.Join(u.home, "next.log"))
	u.must(err)
	defer log.Close()
	empty := next("--data", filepath.Join(u.home, "empty"))
	empty.Stderr = log
	u.must(empty.Start())
	u.waitUntil("the newer build, on an empty disk, has refused its peers", func() bool {
		text, _ := os.ReadFile(log.Name())
		return regexp.MustCompile(`the peer's build .* is older than this one`).Match(text)
	})
	u.prints("call visits add 1 --timeout 15s", "6")
	u.must(empty.Process.Kill())
	_ = empty.Wait()
	u.must(n.Restart())
	u.must(n.WaitReady(u.Context()))
}

func TestARestartWithAProgramThatCannotRunIsUndone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.writeScript("next", "echo 'this replica is too old for its data'\nexit 1\n")
	u.fails("restart --binary next")
	if _, stderr, err := u.try(nil, "restart 0/0"); err != nil {
		u.Errorf("the grid's own program has been overwritten: %s", stderr)
	}
	u.waitUntil("the grid is healthy", u.healthy)
}

// A group of seven serves with three replicas down.
func TestALocalGridStartsDespiteOneBrokenReplica(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 7 --old-disks 1 --port 0") // by default it would wait for all seven
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	u.run("down")
	u.must(os.WriteFile(filepath.Join(u.home, localgrid.DefaultDir, "nodes", "0-6", "node.pem"), nil, 0o600))
	_, stderr, _ := u.try(nil, "up --detach --port 0") // it may well fail
	t.Log(stderr)
	if _, stderr, err := u.try(nil, "replace 0/6"); err != nil {
		u.Errorf("nor can the replica be replaced: %s", stderr)
	}
	u.prints("call visits get --timeout 15s", "5")
}

func TestRevokingSucceedsOnlyIfItEndsTheToken(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	secret := u.run("token create shop --role operate")
	for _, name := range []string{"shop", secret} {
		stdout, _, err := u.try(nil, "token revoke "+name)
		if err != nil {
			continue
		}
		time.Sleep(5 * time.Second)
		if _, _, err := u.try(nil, "status --token "+secret); err == nil {
			u.Errorf("the token still works, though the command printed: %.24s...", stdout)
		}
	}
	if strings.Contains(u.run("token list"), secret) {
		u.Error("the registry now lists the token's secret")
	}
}

// security.md: "To end all tokens at once, replace token.key on every gateway and restart them."
func TestTokensThatWereEndedDoNotComeBackWithAReplacedGateway(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	leaked := u.run("token create shop --role operate")
	u.must(os.WriteFile(filepath.Join(u.gridDir(), "nodes", "gateway-0", "token.key"), token.NewKey().Encode(), 0o600))
	u.run("restart gateway/0")
	u.fails("services --token "+leaked, "not issued")
	u.try(nil, "replace gateway/0 --timeout 10s")
	if _, _, err := u.try(nil, "services --token "+leaked); err == nil {
		u.Fatal("the token works again")
	}
}

func TestALocalGridStartsAfterItsFirstTokenIsRevoked(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	second := u.run("token create ana --role operate")
	trail := decoded[struct{ Records []struct{ Token string } }](u, "audit --limit 1")
	u.run("token revoke %s", trail.Records[0].Token)
	u.waitUntil("the first token is refused", func() bool { _, _, err := u.try(nil, "services"); return err != nil })
	u.run("down")
	if _, stderr, err := u.try(nil, "up --detach --port 0 --token "+second); err != nil {
		u.Fatal(stderr)
	}
	u.prints("call visits get --token "+second, "0")
}

func TestANamedOrderThatIsGivenAgainReportsOnTheFirst(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --address a,b,c --group 0")
	first := decoded[order](u, "move --from 0 --busiest 1 --key tuesday")
	if again := decoded[order](u, "move --from 0 --busiest 1 --key tuesday"); again.Order != first.Order {
		u.Fatalf("order %d came back as %+v", first.Order, again)
	}
}

func TestAServiceInItsAuthorsOwnModuleIsBuilt(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	source, err := os.ReadFile("../../../examples/counter/main.go")
	u.must(err)
	u.must(os.MkdirAll(filepath.Join(u.home, "shop", "counter"), 0o700))
	u.must(os.WriteFile(filepath.Join(u.home, "shop", "counter", "main.go"), source, 0o600))
	u.must(os.WriteFile(filepath.Join(u.home, "shop", "go.mod"), []byte("module example.com/shop\n\ngo 1.26\n"), 0o600))
	u.run("deploy shop/counter --address visits")
}

// A replacement that is under way would start its node after the others had been stopped.
func TestDownIsRefusedWhileTheGridIsBeingChanged(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	unlock, err := provision.Lock(u.gridDir())
	u.must(err)
	unlock = sync.OnceFunc(unlock)
	defer unlock()
	u.fails("down", "another program")
	unlock()
	u.mentions("down", "Stopped 3 nodes")
}
