package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/slow"
)

// A series is a prepared folder, whose hosts are all names of this machine.
type series struct {
	*testing.T
	dir, data, out string
	script         Script
}

func prepare(t *testing.T, hostsFile string, control bool, workloads ...string) *series {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127/8 as loopback")
	}
	t.Parallel()
	s := &series{T: t, dir: t.TempDir(), data: t.TempDir(), out: t.TempDir(), script: Script{Mode: Mode{Control: control}, Scale: 1, Port: freePorts(t)}}
	var p Preparation
	var err error
	if p.Hosts, err = ParseHosts(hostsFile); err != nil {
		t.Fatal(err)
	}
	for _, text := range workloads {
		p.Workloads = append(p.Workloads, filepath.Join(t.TempDir(), "test.toml"))
		if err := os.WriteFile(p.Workloads[len(p.Workloads)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.script.Prepare(t.Context(), s.dir, p); err != nil {
		t.Fatal(err)
	}
	return s
}

// freePorts returns the first of a block of ports below those of local grids. A UDP port claims it against other tests.
func freePorts(t *testing.T) int {
	for range 100 {
		port := 10_000 + 100*rand.IntN(60)
		if claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { claim.Close() })
			return port
		}
	}
	t.Fatal("found no free ports")
	return 0
}

// play runs a player for each of the given hosts, which set may change, and returns their errors.
func (s *series) play(hosts []string, set func(p *Player, interrupt func())) map[string]error {
	var mu sync.Mutex
	var all sync.WaitGroup
	errs := map[string]error{}
	for _, host := range hosts {
		ctx, interrupt := context.WithCancel(s.Context())
		defer interrupt()
		p := &Player{
			Dir: s.dir, Host: host, Wait: time.Minute, Data: s.data, Out: filepath.Join(s.out, host), Binary: gridtest.Binary(s),
			Say: func(format string, args ...any) { s.Logf(host+": "+format, args...) }, Report: func(*Report, string) {},
		}
		set(p, interrupt)
		all.Go(func() {
			err := p.Play(ctx)
			mu.Lock()
			defer mu.Unlock()
			errs[host] = err
		})
	}
	all.Wait()
	s.mustLeaveNothing()
	return errs
}

func (s *series) mustLeaveNothing() {
	if left, _ := os.ReadDir(s.data); len(left) > 0 {
		s.Errorf("disks are left: %v", left)
	}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), s.data) {
			s.Errorf("a process is left: %q", command)
		}
	}
}

func (s *series) mustFailWith(errs map[string]error, words string) {
	s.Helper()
	for host, err := range errs {
		if err == nil || !strings.Contains(err.Error(), words) {
			s.Errorf("host %s ended with %v, want %q", host, err, words)
		}
	}
}

const (
	threeHosts = "127.0.0.2\n127.0.0.3\n127.0.0.4"
	brief      = `
duration = "1s"
grid = {groups = 1, replicas = 1}
services = [{name = "app", count = 4}]
traffic = [{from = "client", to = "app", rate = 100}]`
)

func TestPlayOnSeveralHosts(t *testing.T) {
	slow.Only(t)
	const faulty = `
duration = "5s"
grid = {groups = 2, replicas = 3, cores = 2}
services = [{name = "app", count = 12, state = "1KiB..32KiB"}]
traffic = [{from = "app", to = "app", rate = 200, writes = 2}, {from = "client", to = "app", rate = 50}]
moves = [{at = "1s", class = "app", count = 2, from = 0, to = 1}]
faults = [
	{at = "0s", do = "kill", group = 0, who = "leader", for = "300ms"},
	{at = "200ms", do = "pause", group = 1, who = "majority", for = "300ms"},
	{at = "2s", do = "rewind", group = 1, who = "follower", for = "200ms"},
	{at = "3s", do = "cut", group = "registry", who = "all", for = "200ms"},
]`
	s := prepare(t, "127.0.0.2 generator\n127.0.0.3 generator gateway\n127.0.0.4 registry\n127.0.0.5\n127.0.0.6\n127.0.0.7\n127.0.0.8\n127.0.0.9\n127.0.0.10\n127.0.0.11", true, brief, faulty)
	var reports []*Report
	for host, err := range s.play(s.script.Hosts, func(p *Player, _ func()) {
		p.Report = func(r *Report, _ string) { reports = append(reports, r) }
		p.Profile, p.Profiling = true, Profiling{Nodes: Selection{"gateway"}, Windows: []Window{{-10 * time.Second, 0}, {0, time.Second}}}
	}) {
		if err != nil {
			t.Fatalf("host %s: %v", host, err)
		}
	}
	if len(reports) != 2 {
		t.Fatalf("got %d reports", len(reports))
	}
	mustPass(t, planOf(t, brief), reports[0])
	r := reports[1]
	mustPass(t, planOf(t, faulty), r)
	if r.Generator.Count != 2 || r.Setup.Hosts != 9 || r.CPUPerCall == nil || r.Control.CPUPerCall == nil || *r.PeakDisk == 0 || r.Healed == nil {
		t.Errorf("want two generators, nine hosts, and all figures")
	}
	// The log is in the order of injection, and the first fault has to find its leader first.
	slices.SortFunc(r.FaultLog, func(a, b FaultReport) int { return a.Block - b.Block })
	var hit []int
	for _, f := range r.FaultLog {
		hit = append(hit, len(f.Nodes))
	}
	if !slices.Equal(hit, []int{1, 2, 1, 3}) {
		t.Fatalf("the faults were %+v", r.FaultLog)
	}
	for _, n := range r.Nodes {
		if len(n.Cores) < 4 || n.CPU == 0 || n.PeakRSS == 0 {
			t.Errorf("a node was not metered: %+v", n)
		}
		logs, _ := filepath.Glob(filepath.Join(s.out, n.Host, "02-*", "run", strings.Replace(grid.NodeID(n.Node).String(), "/", "-", 1)+".log"))
		if len(logs) != 1 {
			t.Fatalf("node %v has no log on its host", n.Node)
		}
		log, _ := os.ReadFile(logs[0])
		killed := slices.Contains(r.FaultLog[0].Nodes, grid.NodeID(n.Node).String()) || slices.Contains(r.FaultLog[2].Nodes, grid.NodeID(n.Node).String())
		if starts := strings.Count(string(log), `"msg":"starting"`); killed != (starts > 1) {
			t.Errorf("node %v started %d times, and the faults were %+v", n.Node, starts, r.FaultLog)
		}
	}
	if profiles, _ := filepath.Glob(filepath.Join(s.out, "127.0.0.3", "02-*", "profiles", "gateway-0.*.cpu.pprof")); len(profiles) != 2 {
		t.Errorf("want the gateway's profile before the order and after it, got %v", profiles)
	}
	if rows, err := ReadRows([]string{s.out, s.dir}); err != nil || len(Table(rows)) != 5 || *rows[1].Figures["moved"] != 2 {
		t.Errorf("want a table of the two runs, got %v, %v", rows, err)
	}
}

func TestPlayNamesAMissingHost(t *testing.T) {
	s := prepare(t, threeHosts, false, brief)
	impatient := func(p *Player, _ func()) { p.Wait = 5 * time.Second }
	s.mustFailWith(s.play(s.script.Hosts[:2], impatient), "did not come within 5s: 127.0.0.4")
	s.mustFailWith(s.play(s.script.Hosts[2:], impatient), "host 127.0.0.2 did not answer")
}

func TestPlayRefusesHostsThatDiffer(t *testing.T) {
	s := prepare(t, "127.0.0.2\n127.0.0.3", false, brief, brief)
	s.mustFailWith(s.play(s.script.Hosts, func(p *Player, _ func()) {
		p.Runs = []int{1 + slices.Index(s.script.Hosts, p.Host)}
	}), "host 127.0.0.3 has another build of meridian, or another --run")
}

func TestPlayEndsEverywhereWithOneHost(t *testing.T) {
	slow.Only(t)
	s := prepare(t, threeHosts, false, strings.Replace(brief, `"1s"`, `"10m"`, 1))
	for _, quitter := range []string{"127.0.0.4", "127.0.0.2"} {
		errs := s.play(s.script.Hosts, func(p *Player, interrupt func()) {
			p.Say = func(format string, _ ...any) {
				if p.Host == quitter && strings.HasPrefix(format, "sending") {
					interrupt()
				}
			}
		})
		delete(errs, quitter)
		s.mustFailWith(errs, "host "+quitter+": interrupted")
	}
}

func TestARunOutlivesAHostAndItsReportOutlivesItsControl(t *testing.T) {
	slow.Only(t)
	s := prepare(t, "127.0.0.2 generator gateway registry\n127.0.0.3\n127.0.0.4\n127.0.0.5", true, strings.Replace(brief, "replicas = 1", "replicas = 3", 1))
	const quitter = "127.0.0.4"
	errs := s.play(s.script.Hosts, func(p *Player, interrupt func()) {
		p.MayLose = 1
		p.Say = func(format string, _ ...any) {
			if p.Host == quitter && strings.HasPrefix(format, "sending") {
				interrupt()
			}
		}
	})
	delete(errs, quitter)
	s.mustFailWith(errs, "the control: a new grid needs all hosts")
	reports, _ := filepath.Glob(filepath.Join(s.out, "*", "*.json"))
	if len(reports) != 1 {
		t.Fatalf("the reports are %v", reports)
	}
	r, err := ReadReport(reports[0])
	if err != nil {
		t.Fatal(err)
	}
	if !r.Passed() || len(r.Hosts) != 3 || !strings.Contains(fmt.Sprint(r.Notes), "without host "+quitter) {
		t.Errorf("got %d hosts, and %s", len(r.Hosts), r.Summary())
	}
}

func TestOnlySoManySilentHostsAreLeftOutAndNoGenerator(t *testing.T) {
	for _, silent := range [][]string{{"a", "b"}, {"a", "generator"}, {"a", "b", "c"}} {
		var failure error
		s := &boardServer{
			meeting: meeting{mayLose: 2, generators: []string{"generator"}, fail: func(err error) { failure = err }},
			others:  map[string]*presence{}, lost: map[string]*lostError{},
		}
		for _, host := range silent {
			s.others[host] = new(presence)
			s.findSilent()
		}
		if (failure == nil) != slices.Equal(silent, []string{"a", "b"}) {
			t.Errorf("without %v: %v", silent, failure)
		}
		_, err := s.read(t.Context(), "run/settled/a")
		if reply, _ := s.hear(heartbeat{Host: "a"}); err == nil || reply.Error != err.Error() {
			t.Errorf("reading gives %v, and the host is told %q when it is back", err, reply.Error)
		}
	}
}

func TestASilentHostEndsTheMeeting(t *testing.T) {
	t.Parallel()
	ctx, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	first := meeting{self: "127.0.0.1", hosts: []string{"127.0.0.1", "quiet"}, port: freePorts(t), secret: "test", wait: 3 * time.Second, fail: fail}
	other := first
	other.self, other.wait, other.fail = "quiet", time.Minute, func(error) {}
	var joining sync.WaitGroup
	defer joining.Wait()
	joining.Go(func() {
		if place, err := other.join(ctx); err == nil {
			place.(*boardClient).stop()
		}
	})
	place, err := first.join(ctx)
	if err != nil {
		t.Fatal(err)
	}
	_, err = place.read(ctx, "never written")
	if place.leave(err); !strings.Contains(context.Cause(ctx).Error(), "host quiet has been silent") {
		t.Errorf("got %v", context.Cause(ctx))
	}
}

func TestAHostThatIsDoneEarlyWaitsForTheNextPlay(t *testing.T) {
	t.Parallel()
	ctx, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	first := meeting{self: "127.0.0.1", hosts: []string{"127.0.0.1", "early"}, port: freePorts(t), secret: "test", wait: time.Minute, fail: fail}
	other := first
	other.self, other.fail = "early", func(error) {}
	var joining sync.WaitGroup
	defer joining.Wait()
	joining.Go(func() {
		for range 2 {
			if place, err := other.join(ctx); err == nil {
				place.leave(nil)
			}
		}
	})
	for range 2 {
		place, err := first.join(ctx)
		if err != nil {
			t.Fatal(err)
		}
		s := place.(*boardServer)
		s.await(ctx, first.wait, func(p *presence) bool { return p.left })
		again := &boardClient{meeting: other, client: http.DefaultClient}
		body, _ := json.Marshal(heartbeat{Host: other.self, Process: "next"})
		if status, _, err := again.send(ctx, time.Minute, http.MethodPost, "/heartbeat", body); status != http.StatusServiceUnavailable {
			t.Errorf("a host that came for the next play got status %d, and error %v", status, err)
		}
		again.client.CloseIdleConnections()
		place.leave(nil)
	}
	if err := context.Cause(ctx); err != nil {
		t.Error(err)
	}
}

func TestAPlayWaitsForAPortThatIsAboutToBeFree(t *testing.T) {
	address := fmt.Sprint("127.0.0.1:", freePorts(t))
	held, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(20*time.Millisecond, func() { held.Close() })
	listener, err := listenAgain(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
}

func TestPlacement(t *testing.T) {
	plan := planOf(t, strings.Replace(brief, "groups = 1, replicas = 1", "groups = 2, replicas = 3", 1))
	for hostsFile, want := range map[string]string{ // the generators, then the registry, the groups and the gateways
		"a":                                  "[a] {[a a a] [a a a a a a] [a]}",
		"a;b;c":                              "[a] {[c b a] [a b c a b c] [a]}",
		"a;b;c;d;e":                          "[a] {[e d c] [b c d e b c] [a]}",
		"a;b;c;d;e;f;g;h;i":                  "[a] {[c c c] [d e f g h i] [b]}",
		"a;b;c;d;e;f;g;h;i;j;k;l":            "[a] {[c d e] [f g h i j k] [b]}",
		"a;b;c;x generator, gateway # large": "[x] {[c b a] [a b c a b c] [x]}",
		"a replica;b replica;x;y;z":          "[x] {[z z z] [a b a b a b] [y]}",
		"a;x generator;y generator;r registry gateway;s gateway": "[x y] {[r r r] [a a a a a a] [r s]}",
	} {
		hosts, err := ParseHosts(strings.ReplaceAll(hostsFile, ";", "\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(hosts.place(plan, 0)); got != want {
			t.Errorf("%s: got %s, want %s", hostsFile, got, want)
		}
	}
	for _, hostsFile := range []string{"", "a\na", "a leader", "a generator", "a replica"} {
		if _, err := ParseHosts(hostsFile); err == nil {
			t.Errorf("%q was accepted", hostsFile)
		}
	}
}
