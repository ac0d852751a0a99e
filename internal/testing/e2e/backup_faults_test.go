//go:build slow

package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/backup"
	places "meridian/internal/backup/place"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

func TestTheLongestKeysAreBackedUpAndListed(t *testing.T) {
	t.Parallel()
	const keys = 300 // with their values, several parts of a backup
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy notebook --address urls")
	key := func(i int) string { return fmt.Sprintf("%0*d", sandbox.MaxKey, i) }
	c := u.dialGrid()
	for i := range keys {
		_, err := c.Call(u.Context(), "urls", "put", []byte(key(i)))
		u.must(err)
	}
	u.run("backup backups")
	u.run("backup backups")
	_, next, _ := strings.Cut(u.run("inspect urls keys"), "For the next page: ")
	u.mentions("inspect urls "+next, key(100), key(199))

	r := newUser(t)
	r.run("restore %s --port 0 --no-wait", filepath.Join(u.home, "backups"))
	r.mentions("inspect urls --prefix "+key(keys-1), fmt.Sprint(keys, " keys in all"), key(keys-1))
}

// upWithFiveVisits starts two groups. Group 1 has the service visits, which has counted to 5.
func (u user) upWithFiveVisits() {
	u.Helper()
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address visits --group 1")
	u.run("call visits add 5")
}

// downAndRestore stops the grid, and returns the user of a new one that is restored from place.
func (u user) downAndRestore(place, flags string) user {
	u.Helper()
	u.run("down")
	r := newUser(u.T)
	r.run("restore %s --port 0 --no-wait %s", place, flags)
	return r
}

func TestARevivalThatWasCutShortKeepsItsBackupFromPrunes(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.upWithFiveVisits()
	u.run("backup backups")
	u.run("call visits add 1")
	u.run("backup backups --full")
	u.fault("kill", "1")
	u.keepsFailing("revive 1 backups --id 1 --yes --timeout 3s", "Retiring group 1") // which takes longer
	u.mentions("backup prune backups --keep 1", "Removed 0 backups")
	u.mentions("revive 1 backups --id 1 --yes --resume", "Resumed 1 service")
	u.prints("call visits get", "5")
	u.mentions("backup prune backups --keep 1", "Removed 1 backup")
}

func TestARevivalTakesNoBackupThatARestoreHasLeftBehind(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.upWithFiveVisits()
	first := decoded[backupSummary](u, "backup %s", place)
	u.run("call visits add 1000")
	u.run("backup %s", place)

	r := u.downAndRestore(place, "--id 1")
	r.shows("status", first.ID)
	r.fault("kill", "1")
	r.fails("revive 1 "+place+" --id 2", "never had", "nothing was changed")
	r.run("revive 1 %s --yes --resume", place)
	r.prints("call visits get", "5")
}

func TestNoQuotaStopsARevival(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("tenant create acme")
	u.run("deploy notebook --address acme:lost --group 1")
	u.run("deploy hoard --address acme:other --group 0")
	u.run("call acme:lost put a")
	u.run("call acme:lost put b")
	u.run("backup backups")
	u.run("upgrade hoard --address acme:lost")
	u.run("tenant set acme --modules 1 --bytes 5000")
	u.fault("kill", "1")
	u.mentions("revive 1 backups --yes --resume", "Resumed 1 service")
	u.mentions("inspect acme:lost keys", "2 keys in all")
	u.fails("call acme:lost put c", "quota of bytes")
}

func TestANewGatewayOfARestoredGridLearnsOfItsRetiredGroups(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("drain 1")
	u.run("retire 1")
	u.run("backup %s", place)

	r := u.downAndRestore(place, "")
	r.run("replace gateway/0")
	folder := topology.Folder(filepath.Dir(r.openGrid().Group(grid.Gateways)[0].LogPath()))
	r.waitUntil("the gateway has noted the retirement", func() bool {
		var retired []grid.GroupID
		return topology.ReadSealed(folder.Path(topology.RetiredGroupsFile), &retired) == nil && slices.Contains(retired, 1)
	})
}

func TestAnImportThatIsNewerThanTheBackupIsRunAgainAfterARevival(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address visits --group 0")
	u.run("call visits add 5")
	u.run("export visits visits.export")
	u.run("backup backups")
	u.run("import visits.export --address copy --group 1")
	api := u.dialGrid().Grid()
	found, err := api.Where(t.Context(), connect.NewRequest(&apiv1.WhereRequest{Address: "visits"}))
	u.must(err)
	unnamed := []*apiv1.NewService{{Address: "unnamed", Group: new(uint32(1)), Importing: true}}
	_, err = api.Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Hash: found.Msg.Service.Module}, Services: unnamed}))
	u.must(err)
	u.fault("kill", "1")
	u.mentions("revive 1 backups --yes --resume", "Resumed 0 services")
	u.fails("call copy get", "still being imported")
	u.run("backup backups")
	u.run("import visits.export --address copy --group 1")
	u.prints("call copy get", "5")
}

// The backup's data is in pipes, so that the upgrade comes just as the command reads the service.
func TestAnUpgradeDoesNotStopARevival(t *testing.T) {
	t.Parallel()
	u, folder := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.upWithFiveVisits()
	u.run("backup %s", folder)
	from, err := places.Open(folder)
	u.must(err)
	m, err := backup.Find(t.Context(), from, "")
	u.must(err)
	u.fault("kill", "1")
	retirement := u.deadRetirement(1)
	retirement.Backup = m.ID
	u.waitUntil("the group is retired", func() bool {
		_, err := u.dialGrid().Grid().RetireGroup(t.Context(), connect.NewRequest(retirement))
		return err == nil
	})

	files, _ := filepath.Glob(filepath.Join(folder, filepath.Dir(m.Groups[0].Index.Name), "*"))
	pipes := map[string][]byte{}
	for _, file := range files {
		if !slices.ContainsFunc(m.Groups, func(g backup.Group) bool { return strings.HasSuffix(file, g.Index.Name) }) {
			pipes[file], err = os.ReadFile(file)
			u.must(errors.Join(err, os.Rename(file, file+".kept"), syscall.Mkfifo(file, 0o600)))
		}
	}
	ended := make(chan error, 1)
	go func() {
		_, stderr, err := u.try(nil, "revive 1 "+folder+" --yes --resume")
		if err != nil {
			err = errors.New(stderr)
		}
		ended <- err
	}()
	var read *os.File
	u.waitUntil("the command reads the service", func() bool {
		return slices.ContainsFunc(files, func(file string) bool {
			if pipes[file] != nil {
				read, _ = os.OpenFile(file, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			}
			return read != nil
		})
	})
	u.run("upgrade notebook --address visits")
	for file := range pipes {
		u.must(os.Rename(file+".kept", file))
	}
	_, err = read.Write(pipes[read.Name()])
	u.must(errors.Join(err, read.Close(), <-ended))
	u.prints("call visits get", "5")
}

func TestTwoLostGroupsAreRevived(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 1 --port 0")
	for group := 1; group <= 2; group++ {
		u.run("deploy hoard --address visits%d --group %[1]d", group)
		u.run("call visits%d add 5", group)
	}
	u.run("backup backups")
	u.fault("kill", "1", "2")
	u.run("deploy hoard --address later --group 0") // S1023: neither has the latest table
	ended := make(chan error, 2)
	for group := 1; group <= 2; group++ {
		go func() {
			_, stderr, err := u.try(nil, fmt.Sprintf("revive %d backups --yes --resume", group))
			if err != nil {
				err = errors.New(stderr)
			}
			ended <- err
		}()
	}
	u.must(errors.Join(<-ended, <-ended))
	u.prints("call visits1 get", "5")
	u.prints("call visits2 get", "5")
}

// L5562.
func TestALiveScheduleHidesNoDeadOne(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	schedule := func(place, maxAge string) (stop func()) {
		cmd := exec.Command(gridtest.Binary(t), "backup", place, "--every", "1s", "--max-age", maxAge)
		cmd.Dir = u.home
		u.must(cmd.Start())
		stop = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		t.Cleanup(stop)
		u.waitUntil("it has taken a backup", func() bool {
			listed, _, _ := u.try(nil, "backup list "+place)
			return strings.Contains(listed, "finished") && !strings.Contains(listed, "no finished")
		})
		return stop
	}
	schedule("offsite", "2s")()
	stop := schedule("nearby", "1h")
	u.shows("status", "OVERDUE")
	u.mentions("status", "offsite")
	viewer := strings.TrimSpace(u.run("token create ann --role view"))
	if status := u.run("status --json --token %s", viewer); strings.Contains(status, "offsite") || !strings.Contains(status, "overdue") {
		t.Errorf("a viewer is told:\n%s", status)
	}
	stop()
	u.run("backup nearby --max-age 0")
	if status := u.run("status"); strings.Contains(status, "OVERDUE") {
		t.Error(status)
	}
}

// L5561.
func TestARevivalKeepsTheUsageOfDeletedServices(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	usage := func() tenantUsage {
		all := decoded[struct{ Tenants []tenantUsage }](u, "usage").Tenants[0]
		all.Bytes = 0
		return all
	}
	u.run("up --detach --groups 3 --replicas 1 --port 0")
	u.run("tenant create acme")
	u.run("deploy hoard --address acme:live,acme:before,acme:after --group 1")
	u.run("deploy hoard --address acme:drained --group 2")
	u.run("deploy hoard --address acme:elsewhere --group 0")
	u.run("deploy hoard --class acme:carts --partitions 2 --group 1")
	for _, address := range []string{"live", "before", "before", "after", "drained", "elsewhere", "carts@ann", "carts@bob"} {
		u.run("call acme:%s add 5", address)
	}
	u.run("delete acme:before acme:drained acme:elsewhere")
	u.run("delete --class acme:carts")
	u.run("drain 0")
	u.run("drain 2") // to group 1
	u.run("drain 0 --undo")
	u.run("backup backups")
	want := usage()
	u.run("delete acme:after")
	u.fault("kill", "1")
	for range 2 {
		u.run("revive 1 backups --yes --resume")
		if got := usage(); got != want || got.Calls != 8 {
			t.Fatalf("the usage was %+v, and is %+v", want, got)
		}
	}
	owner := strings.TrimSpace(u.run("token create ann --tenant acme --role deploy"))
	if _, stderr, err := u.try(nil, "call acme:before $revive usage --token "+owner); err == nil || !strings.Contains(stderr, "operate") {
		t.Errorf("a tenant's own page was answered with %v: %s", err, stderr)
	}
	u.fault("kill", "0")
	u.fault("restart", "0")
	if got := usage(); got != want {
		t.Errorf("after a restart the usage is %+v, and was %+v", got, want)
	}
}

func TestARestoreThatIsInterruptedInItsWaitLeavesNoData(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), filepath.Join(t.TempDir(), "restored")
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("backup backups")
	restore := exec.CommandContext(t.Context(), gridtest.Binary(t), "restore", filepath.Join(u.home, "backups"), "--port", "0", "--detach=false", "--dir", dir, "--clocks-are-right")
	said, err := restore.StderrPipe()
	u.must(errors.Join(err, restore.Start()))
	states := func() int {
		found, _ := filepath.Glob(filepath.Join(dir, "nodes", "*", topology.RestoredFolder))
		return len(found)
	}
	written := 0
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "Waiting") {
			written = states()
			u.must(restore.Process.Signal(os.Interrupt))
		}
	}
	if err := restore.Wait(); err == nil || written == 0 || states() > 0 {
		t.Errorf("it ended with %v, and left %d of %d states", err, states(), written)
	}
}

// P1443. The quota pays for one call in 20 s, so those that are let in outlast the commands.
func TestARevivalIsRepeatedThoughAResumedServiceWaitsForItsQuota(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "spinner"), os.DirFS("testdata/spinner")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("tenant create acme")
	u.run("deploy spinner --address acme:busy,acme:other --group 1")
	u.run("backup backups")
	u.fault("kill", "1")
	u.run("revive 1 backups --yes --resume --address acme:busy")
	u.run("tenant set acme --cpu 0.001")
	c, err := client.New(client.Config{Gateways: u.manifest().Gateways, Token: u.manifest().Token})
	u.must(err)
	ctx, cancel := context.WithCancel(t.Context())
	var burst sync.WaitGroup
	defer func() { cancel(); burst.Wait(); c.Close() }()
	const calls = 50
	ended := make(chan error, calls)
	for range calls {
		burst.Go(func() {
			_, err := c.Call(ctx, "acme:busy", "spin", nil)
			ended <- err
		})
	}
	<-ended
	u.run("revive 1 backups --yes")
	u.mentions("revive 1 --resume", "Resumed 2 services")
}

// L2081 and S2045. Each history has given the waiter's first call the same number.
func TestNoOpenCallIsRevivedFromAHistoryThatARestoreHasLeft(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.must(os.CopyFS(filepath.Join(u.home, "waiter"), os.DirFS("testdata/waiter")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy waiter --address keeper --group 0")
	u.run("deploy waiter --address waiter,idle --group 1")
	u.run("backup %s", place)
	u.run("call waiter ask hold")
	u.run("backup %s", place)

	r := u.downAndRestore(place, "--id 1")
	r.run("call waiter ask last")
	r.shows("call waiter last", "last was answered with nothing")
	r.fault("kill", "1")
	_, said, err := r.try(nil, "revive 1 "+place+" --id 2 --yes --resume")
	if err == nil {
		t.Fatalf("the revival has ended, and the waiter has heard: %s", r.run("call waiter last"))
	}
	r.contains(said, "nothing was changed", "another history: waiter\n", "--lose-calls")
	r.mentions("revive 1 "+place+" --yes --resume", "Resumed 2 services")
	r.prints("call waiter last", "nothing")
}

// L2130. The restored grid has given the call's number to another call, whose reply is still to come, or it has no such callee.
func TestAnOpenCallOfAnotherHistoryEndsAsLostOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, hasCallee := range []bool{true, false} {
		t.Run(fmt.Sprint("has callee: ", hasCallee), func(t *testing.T) {
			t.Parallel()
			u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
			u.must(os.CopyFS(filepath.Join(u.home, "waiter"), os.DirFS("testdata/waiter")))
			u.run("up --detach --groups 2 --replicas 1 --port 0")
			u.run("deploy waiter --address waiter --group 1")
			if !hasCallee {
				u.run("backup %s", place)
			}
			u.run("deploy waiter --address keeper --group 0")
			if hasCallee {
				u.run("backup %s", place)
			}
			u.run("call waiter ask hold")
			u.run("backup %s", place)

			r := u.downAndRestore(place, "--id 1")
			if hasCallee {
				r.run("call waiter ask hold")
			}
			r.fault("kill", "1")
			r.fails("revive 1 "+place+" --id 2 --yes", "nothing was changed", "--lose-calls")
			r.run("revive 1 %s --id 2 --yes --lose-calls --resume", place)
			r.shows("call waiter last", "hold was answered with the outcome was lost")
			if hasCallee {
				r.run("call waiter ask last")
				r.shows("call waiter last", "last was answered with nothing")
			}
		})
	}
}

// L5043. The second deploy gives the partitions the same numbers, and another secret.
func TestAClassIsNotRevivedFromAnotherHistorysClassOfTheSameName(t *testing.T) {
	t.Parallel()
	u, place := newWarmUser(t), filepath.Join(t.TempDir(), "backups")
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --class kept --partitions 4 --group 1")
	u.run("backup %s", place)
	const deployAgain, instances = "deploy examples/counter --class again --partitions 4 --group 1", 12
	u.run(deployAgain)
	for i := range instances {
		u.run("call kept@%d add 100", i)
		u.run("call again@%d add 100", i)
	}
	u.run("backup %s", place)

	r := u.downAndRestore(place, "--id 1")
	r.run(deployAgain)
	r.fault("kill", "1")
	_, said, err := r.try(nil, "revive 1 "+place+" --id 2 --yes --resume")
	r.must(err)
	r.contains(said, "begin empty: again#0, again#1, again#2, again#3.")
	for i := range instances {
		r.prints(fmt.Sprintf("call kept@%d get", i), "100")
		r.prints(fmt.Sprintf("call again@%d get", i), "0")
	}
}
