package localgrid_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

const waitLimit = 2 * time.Minute

func TestMain(m *testing.M) {
	localgrid.EnterMountNamespace()
	gridtest.Main(m)
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

// meridian runs a command on the grid in dir, and returns what it printed.
func meridian(t *testing.T, dir string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(patient(t), gridtest.Binary(t), append(args, "--dir", dir)...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("meridian %v: %v\n%s", args, err, &complaints)
	}
	return strings.TrimSpace(string(output))
}

// refuses runs a command that must fail, for the given reason.
func refuses(t *testing.T, reason string, command ...string) {
	t.Helper()
	output, err := exec.CommandContext(patient(t), command[0], command[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), reason) {
		t.Errorf("%v: got %v, %s; want %q", command, err, output, reason)
	}
}

// A load adds 1 to a counter without pause. Each call must succeed, and give the next number.
type load struct {
	t     *testing.T
	total atomic.Int64
}

func startLoad(t *testing.T, g *localgrid.Grid, address string) *load {
	c, err := client.New(client.Config{Gateways: g.Gateways(), Token: g.Token(), Timeout: waitLimit})
	check(t, err)
	l := &load{t: t}
	var running sync.WaitGroup
	running.Go(func() {
		for t.Context().Err() == nil && !t.Failed() {
			reply, err := c.Call(t.Context(), address, "add", []byte("1"))
			if want := strconv.FormatInt(l.total.Add(1), 10); t.Context().Err() == nil && (err != nil || string(reply.Body) != want) {
				t.Errorf("call %s gave %q, %v", want, reply.Body, err)
			}
		}
	})
	t.Cleanup(func() {
		running.Wait()
		c.Close()
	})
	return l
}

func (l *load) advance() {
	l.t.Helper()
	goal := l.total.Load() + 20
	eventually(l.t, "the calls went on", func() bool { return l.total.Load() >= goal || l.t.Failed() })
	if l.t.Failed() {
		l.t.FailNow()
	}
}

func loadedGrid(t *testing.T) (*localgrid.Grid, *load) {
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2})
	meridian(t, g.Dir(), "deploy", "../../../examples/counter", "--address", "counter")
	l := startLoad(t, g, "counter")
	l.advance()
	return g, l
}

func leader(t *testing.T, g *localgrid.Grid) *localgrid.Node {
	t.Helper()
	n, err := g.Leader(patient(t), 0)
	check(t, err)
	return n
}

func TestEachFaultOfALeaderCostsOnlyTime(t *testing.T) {
	t.Parallel()
	g, calls := loadedGrid(t)
	for _, n := range g.Group(0) {
		check(t, n.CopyDisk())
	}
	type action = func(*localgrid.Node) error
	for _, fault := range []struct{ do, undo action }{
		{(*localgrid.Node).Kill, (*localgrid.Node).Restart},
		{(*localgrid.Node).Pause, (*localgrid.Node).Resume},
		{func(n *localgrid.Node) error { return n.Cut() }, (*localgrid.Node).Heal},
		{(*localgrid.Node).Wipe, (*localgrid.Node).Restart},
		{(*localgrid.Node).Rewind, (*localgrid.Node).Restart},
	} {
		n := leader(t, g)
		before := n.Usage()
		check(t, fault.do(n))
		eventually(t, "another took over", func() bool { return leader(t, g) != n })
		calls.advance()
		check(t, fault.undo(n), g.WaitReady(patient(t)))
		calls.advance()
		if after := n.Usage(); after.CPU < before.CPU || after.PeakRSS < before.PeakRSS || n.DiskBytes() == 0 {
			t.Errorf("usage went from %+v to %+v, with %d bytes on disk", before, after, n.DiskBytes())
		}
	}
}

func TestRestartingEveryNodeFailsNoCall(t *testing.T) {
	t.Parallel()
	g, calls := loadedGrid(t)
	check(t, g.Roll(patient(t), g.Nodes(), gridtest.Binary(t), func(*localgrid.Node) { calls.advance() }))
}

func TestAGridGrowsAndReplacesMachinesUnderLoad(t *testing.T) {
	t.Parallel()
	g, calls := loadedGrid(t)
	group, err := g.AddGroup(patient(t))
	check(t, err)
	meridian(t, g.Dir(), "move", "counter", "--to", group.String())
	calls.advance()

	id := grid.NodeID{Group: group, Index: 1}
	old := filepath.Join(t.TempDir(), "old")
	check(t, g.Node(id).Kill(), os.CopyFS(old, os.DirFS(filepath.Dir(g.Node(id).LogPath()))))
	for _, id := range []grid.NodeID{id, {Group: grid.Registry}} {
		_, err = g.Replace(patient(t), id)
		check(t, err)
		calls.advance()
	}
	refuses(t, "has been replaced", gridtest.Binary(t), "node", old, "--data", t.TempDir(), "--cache", t.TempDir())

	// From here on no call commits without the replacement.
	check(t, g.Group(group)[0].Kill())
	calls.advance()
	if _, err := g.Replace(patient(t), id); err == nil {
		t.Error("a disk was discarded that its group can't do without")
	}
}

func TestAReplacedGatewayKeepsItsURL(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1, Gateways: 2})
	before := g.Gateways()
	for _, n := range g.Group(grid.Gateways) {
		_, err := g.Replace(patient(t), n.ID)
		check(t, err)
	}
	if after := g.Gateways(); !slices.Equal(after, before) {
		t.Errorf("the gateways were at %v, and are at %v", before, after)
	}
}

// A replica that knows of no leader isn't ready, but an election is no reason to refuse a replacement.
func TestAReplacementWaitsOutAnElection(t *testing.T) {
	t.Parallel()
	g, calls := loadedGrid(t)
	leader, err := g.Leader(patient(t), 0)
	check(t, err)
	others := slices.DeleteFunc(slices.Clone(g.Group(0)), func(n *localgrid.Node) bool { return n == leader })
	check(t, others[1].Pause(), leader.Kill())
	for ctx := patient(t); ; {
		health, err := others[0].Health(ctx)
		if check(t, err); !health.Ready {
			break
		}
	}
	resumed := make(chan error)
	time.AfterFunc(50*time.Millisecond, func() { resumed <- others[1].Resume() })
	_, err = g.Replace(patient(t), leader.ID)
	check(t, err, <-resumed)
	calls.advance()
}

func TestADetachedGridAsItsUserSeesIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { exec.Command(gridtest.Binary(t), "down", "--dir", dir).Run() })
	meridian(t, dir, "up", "--groups", "1", "--replicas", "3", "--detach", "--port", "0")
	meridian(t, dir, "deploy", "../../../examples/counter", "--address", "counter")
	meridian(t, dir, "call", "counter", "add", "5")
	manifest, err := localgrid.ReadManifest(dir)
	check(t, err)
	if info, err := os.Stat(filepath.Join(dir, localgrid.ManifestFile)); err != nil || info.Mode() != 0o600 || len(manifest.Replicas) != 6 {
		t.Fatalf("manifest: %+v, %v, %v", manifest, info, err)
	}
	replica := manifest.Replicas[1]
	checkAdminNeedsToken(t, replica.Admin, manifest.AdminSecret, manifest.Token)
	refuses(t, "already running", replica.Command...)
	refuses(t, "another shape", gridtest.Binary(t), "up", "--groups", "2", "--dir", dir)

	g, err := localgrid.Open(dir)
	check(t, err, syscall.Kill(replica.PID, syscall.SIGKILL))
	n := g.Node(grid.NodeID{Index: 1})
	check(t, n.Kill(), os.RemoveAll(replica.Dir))
	checkPortInUse(t, replica)
	byHand := exec.Command(replica.Command[0], replica.Command[1:]...)
	check(t, byHand.Start())
	eventually(t, "it started", n.Running)
	check(t, n.WaitReady(patient(t)))

	meridian(t, dir, "down")
	check(t, byHand.Wait())
	for _, n := range g.Nodes() {
		if n.Running() {
			t.Errorf("node %v outlived down", n.ID)
		}
	}
	var again localgrid.Manifest
	check(t, json.Unmarshal([]byte(meridian(t, dir, "up", "--detach", "--port", "0", "--json")), &again))
	if total := meridian(t, dir, "call", "counter", "get"); total != "5" || again.Token != manifest.Token {
		t.Errorf("after a restart the total is %s, with the token %s", total, again.Token)
	}
}

func checkPortInUse(t *testing.T, replica localgrid.Entry) {
	config, err := topology.Folder(replica.Folder).Config()
	check(t, err)
	squatter, err := net.Listen("tcp", config.Listen)
	check(t, err)
	defer squatter.Close()
	refuses(t, config.Listen+", is in use", replica.Command...)
}

func checkAdminNeedsToken(t *testing.T, admin, secret, token string) {
	for _, path := range []string{"/health", "/debug/pprof/heap"} {
		for bearer, want := range map[string]int{"": 401, secret + "x": 401, token: 401, secret: 200} {
			request, _ := http.NewRequest(http.MethodGet, admin+path, nil)
			request.Header.Set("Authorization", "Bearer "+bearer)
			response, err := http.DefaultClient.Do(request)
			check(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s gave %d, want %d", path, response.StatusCode, want)
			}
		}
	}
}

func TestAPanicOrADivergenceInALogIsAnAlarm(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	check(t, g.Stop())
	path := g.Group(0)[0].LogPath()
	calm, err := os.ReadFile(path)
	check(t, err)
	defer os.WriteFile(path, calm, 0o600)
	for _, line := range []string{
		"panic: sandbox: stack overflow",
		`{"level":"ERROR","msg":"this replica's state differs from the majority's"}`,
		`{"level":"ERROR","msg":"this replica's state is disputed, and no majority can settle it"}`,
	} {
		check(t, os.WriteFile(path, []byte(string(calm)+line+"\n"), 0o600))
		if got := g.Alarms(); len(got) != 1 {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

func TestUpStartsTheNodesThatWereKilledAMomentAgo(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3})
	killed := map[*localgrid.Node]int{}
	for _, n := range g.Group(0) {
		killed[n] = n.PID()
		check(t, syscall.Kill(killed[n], syscall.SIGKILL))
	}
	again, err := localgrid.Start(patient(t), localgrid.Options{Dir: g.Dir()})
	check(t, err)
	defer again.Stop()
	for n, pid := range killed {
		if now := n.PID(); now == 0 || now == pid {
			t.Errorf("node %v has the process %d, after %d was killed", n.ID, now, pid)
		}
	}
}

func TestUpWaitsForAMajorityOfTheGroupsThatRunAlready(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 3})
	pause := func(n *localgrid.Node) {
		check(t, n.Pause())
		t.Cleanup(func() { check(t, n.Resume()) })
	}
	pause(g.Group(1)[0])
	meridian(t, g.Dir(), "up", "--detach")
	pause(g.Group(1)[1])
	refuses(t, "only part of the grid is ready", gridtest.Binary(t), "up", "--detach", "--timeout", "10s", "--dir", g.Dir())
}
