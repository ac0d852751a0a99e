//go:build slow

package e2e

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/backup/archive"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

func (u user) dialGrid() *client.Client {
	m := u.manifest()
	c, err := client.Dial(u.Context(), client.Config{Gateways: m.Gateways, Token: m.Token, Timeout: waitLimit})
	u.must(err)
	u.Cleanup(func() { c.Close() })
	return c
}

// A new leader holds every confirmed call, but applies the last ones only when its own first entry has been committed.
func TestAnExportHoldsEveryCallThatWasConfirmedBeforeItBegan(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Dir: u.gridDir(), Groups: 1, Replicas: 3, Proxied: true})
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 1", "1")
	c := u.dialGrid()
	_, err := c.Call(u.Context(), "visits", "get", nil)
	u.must(err)

	leader, err := g.Leader(u.Context(), 0)
	u.must(err)
	old := []*localgrid.Node{leader}
	followers := slices.DeleteFunc(g.Group(0), func(n *localgrid.Node) bool { return n == leader })
	for _, n := range followers {
		u.must(n.DelayFlushes(100 * time.Millisecond))
	}
	u.waitUntil("the followers' disks are slow", func() bool {
		began := time.Now()
		_, err := c.Call(u.Context(), "visits", "get", nil)
		return err == nil && time.Since(began) >= 100*time.Millisecond
	})
	time.Sleep(time.Second) // for the entries that follow a call

	// The leader confirms a call, and dies before the followers have heard that it is committed.
	cut := time.AfterFunc(50*time.Millisecond, func() { g.CutLinks(old, followers) })
	defer cut.Stop()
	reply, err := c.Call(u.Context(), "visits", "add", []byte("100"))
	if err != nil || string(reply.Body) != "101" {
		u.Fatalf("the call ended with %q, %v", reply.Body, err)
	}
	u.must(leader.Kill())

	u.run("export visits visits.export")
	u.prints("call visits get", "101")
	u.run("import visits.export --address restored")
	u.prints("call restored get", "101")
}

func TestAServiceThatIsHalfImportedIsNotExported(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy hoard --address big")
	for i := range 8 {
		u.run("call big fill %d", i)
	}
	type contents struct{ Keys int }
	whole := decoded[contents](u, "export big big.export")

	// This is what "meridian import" has done if it is interrupted after its first page.
	file, err := os.Open(filepath.Join(u.home, "big.export"))
	u.must(err)
	defer file.Close()
	var pages [][]byte
	summary, err := archive.Read(bufio.NewReader(file), func(page []byte) error { pages = append(pages, page); return nil })
	u.must(err)
	api := u.dialGrid().Grid()
	_, err = api.Deploy(u.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module:   &apiv1.Module{Code: summary.Head.Module.Code},
		Services: []*apiv1.NewService{{Address: "twin", Importing: true, Export: summary.Key("twin")}},
	}))
	u.must(err)
	_, err = api.Import(u.Context(), connect.NewRequest(&apiv1.ImportRequest{Address: "twin", Page: pages[0]}))
	u.must(err)
	u.fails("call twin count 7", "still being imported")

	stdout, _, err := u.try(nil, "export twin big.export")
	if err == nil {
		u.Errorf("a service that has only part of its %d keys was exported: %s", whole.Keys, stdout)
	}
	u.fails("export twin big.export --data-only", "still being imported")
	u.run("import big.export --address twin")
	if again := decoded[contents](u, "export twin twin.export"); again != whole {
		u.Errorf("the import has been finished, and its export has %d keys of %d", again.Keys, whole.Keys)
	}
	u.run("import big.export --address restored")
	u.prints("call restored count 7", "64")
}

func TestManyServicesOfABusyGroupAreExportedInARow(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	for i := range 40 {
		u.run("call visits add 1") // any entry of the group will do
		if _, stderr, err := u.try(nil, "export visits visits.export"); err != nil {
			u.Fatalf("export %d of a healthy group failed: %s", i+1, stderr)
		}
	}
}

// Either an export carries a service's timers, or the operator is told that it doesn't.
func TestAnExportDoesNotDropTimersSilently(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "locker"), os.DirFS("testdata/locker")))
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy locker --address lease")
	u.run("call lease lock 10s")
	stdout, stderr, err := u.try(nil, "export lease lease.export")
	if strings.Contains(stdout+stderr, "timer") {
		return
	}
	u.must(err)
	u.run("import lease.export --address restored")
	u.waitUntil("the original's timer has fired", func() bool { return u.run("call lease state") == "free" })
	ctx, cancel := context.WithTimeout(u.Context(), 10*time.Second)
	defer cancel()
	for u.run("call restored state") != "free" {
		if ctx.Err() != nil {
			u.Fatalf("the copy stays locked for ever, and the export said only: %s", stdout)
		}
	}
}

// The command may be interrupted when the grid has taken the digest, and before the answer has come.
func TestAnImportThatWasInterruptedAtItsEndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	u.run("export visits visits.export")
	u.run("import visits.export --address restored")
	u.run("import visits.export --address restored")
	u.prints("call restored get", "5")
	u.run("call restored add 1")
	u.fails("import visits.export --address restored", "not being imported")
	u.prints("call restored get", "6")
}

// A script that backs up every service begins with a list of them.
func TestADeposedLeaderOfTheRegistryListsNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2, Proxied: true})
	first := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), g.Gateways()[0])
	second := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), g.Gateways()[1])
	u.run("%sdeploy hoard --address older", second)

	nodes := u.leaderFirst(g, grid.Registry)
	near := []*localgrid.Node{nodes[0], g.Group(grid.Gateways)[1]}
	u.toEach(near, (*localgrid.Node).Pause)
	u.must(g.CutLinks(slices.Concat(nodes[1:], g.Group(0)), near))
	u.run("%sdeploy hoard --address newer", first)
	u.must(near[1].Resume())
	wake := time.AfterFunc(time.Second, func() { near[0].Resume() }) // with the question waiting for it
	defer wake.Stop()
	if stdout, _, err := u.try(nil, second+"--timeout 3s services"); err == nil && !strings.Contains(stdout, "newer") {
		u.Fatalf("a service that has been deployed is not listed:\n%s", stdout)
	}
}

func TestAnExportLeavesOutTimersOnlyIfItIsToldTo(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "locker"), os.DirFS("testdata/locker")))
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy locker --address lease")
	u.run("call lease lock 1h")
	u.fails("export lease lease.export", "1 timer", "--data-only")
	if _, err := os.Stat(filepath.Join(u.home, "lease.export")); err == nil {
		u.Error("an export that was refused has left a file")
	}
	u.mentions("export lease lease.export --data-only", "without 1 timer")
	u.mentions("import lease.export --address restored", "without 1 timer")
}

func TestExportsThatAreGivenUpLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy hoard --address big")
	for i := range 32 { // more than a connection takes unread
		u.run("call big fill %d", i)
	}
	api := u.dialGrid().Grid()
	for i := range 20 {
		ctx, cancel := context.WithCancel(u.Context())
		stream, err := api.Export(ctx, connect.NewRequest(&apiv1.ExportRequest{Address: "big"}))
		u.must(err)
		if !stream.Receive() {
			u.Fatalf("export %d has not begun: %v", i+1, stream.Err())
		}
		cancel()
		stream.Close()
	}
}

func TestAnImportGoesOnWithoutTheGroupThatItBeganWith(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits --group 1")
	u.run("call visits add 5")
	u.run("export visits visits.export")
	u.run("import visits.export --address restored --group 1")
	u.mentions("import visits.export --address restored", "runs on group 1")
	u.fails("import visits.export --address restored --group 0", "exists, on group 1")
}

// A leader that can't commit may have been deposed, and know nothing of the calls that its group has taken since.
func TestAGroupIsSafeToRetireOnlyIfItsLogConfirmsThat(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.mentions("drain 1", "safe to retire")
	api := u.dialGrid().Grid()
	u.must(u.openGrid().Group(1)[0].DelayFlushes(time.Hour))
	u.waitUntil("the group is not called safe", func() bool {
		state, err := api.Drain(u.Context(), connect.NewRequest(&apiv1.DrainRequest{Group: 1}))
		return err == nil && !state.Msg.Safe
	})
	u.fails("retire 1", "still needed")
}

func TestAnExportOutlastsAMoveOfItsService(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address big --group 0")
	for i := range 32 { // more than a connection takes unread
		u.run("call big fill %d", i)
	}
	api := u.dialGrid().Grid()
	for _, moves := range [][]int{{1}, {0, 1}} { // one that has come back has another space
		stream, err := api.Export(u.Context(), connect.NewRequest(&apiv1.ExportRequest{Address: "big"}))
		u.must(err)
		defer stream.Close()
		if !stream.Receive() {
			u.Fatalf("the export has not begun: %v", stream.Err())
		}
		for _, to := range moves {
			u.run("move big --to %d", to)
		}
		var end *apiv1.ExportEnd
		for stream.Receive() {
			end = stream.Msg().GetEnd()
		}
		if stream.Err() != nil || end == nil {
			u.Errorf("after moves to %v the export ended with %v", moves, stream.Err())
		}
	}
}
