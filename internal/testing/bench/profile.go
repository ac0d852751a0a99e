package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
)

// profileLead is how early a window begins and ends. Go takes up to 200 ms to finish a profile, and the next
// one must not miss the order for that.
const profileLead = 300 * time.Millisecond

// Profiling says which profiles a host writes of its own nodes and its generator.
type Profiling struct {
	Dir     string   // none is written without it
	Windows []Window // of the CPU profiles, in order; default: the whole traffic
	Nodes   Selection
	// Traces are the windows of Go execution traces, which are far larger.
	Traces     []Window
	TraceNodes Selection
}

// A Window is a stretch of whole seconds, counted from the first order, or else from the start of the traffic.
type Window struct{ From, To time.Duration }

// ParseWindows reads windows such as "-10s..0s" and "0s..10s".
func ParseWindows(texts []string) (windows []Window, err error) {
	for i, text := range texts {
		fromText, toText, _ := strings.Cut(text, "..")
		from, fromErr := time.ParseDuration(fromText)
		to, toErr := time.ParseDuration(toText)
		if fromErr != nil || toErr != nil || to <= from || from%time.Second != 0 || to%time.Second != 0 {
			return nil, fmt.Errorf("%q is not a window: write whole seconds from the first order, such as -10s..0s", text)
		}
		if i > 0 && from < windows[i-1].To {
			return nil, fmt.Errorf("the window %s begins before the one in front of it has ended", text)
		}
		windows = append(windows, Window{from, to})
	}
	return windows, nil
}

// A Selection names nodes: "all", "leaders", a group such as "0" or "gateway", or a node such as "0/3" or "0/leader".
type Selection []string

// Check reports the first name that can't be a node's.
func (s Selection) Check() error {
	for _, name := range s {
		_, groupErr := grid.ParseGroup(strings.TrimSuffix(name, "/leader"))
		_, nodeErr := topology.ParseNode(name)
		if name != "all" && name != "leaders" && groupErr != nil && nodeErr != nil {
			return fmt.Errorf("%q names no nodes: write all, leaders, a group such as 0 or gateway, or a node such as 0/3 or 0/leader", name)
		}
	}
	return nil
}

func (s Selection) has(id grid.NodeID, leads bool) bool {
	return slices.ContainsFunc(s, func(name string) bool {
		return name == "all" || name == id.String() || name == id.Group.String() || leads && (name == "leaders" || name == id.Group.String()+"/leader")
	})
}

// profile saves the profiles of this host's nodes. A file's name has the node, whether it led at the start
// of the traffic, and the seconds of the traffic that it covers.
func (t *trial) profile(ctx context.Context, c clock) {
	p := t.Profiling
	if p.Dir == "" {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, c.start.Add(t.plan.Duration.D()+10*time.Second))
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	if t.team.generates() {
		name := fmt.Sprintf("generator-%d", slices.Index(t.team.generators, t.team.self))
		all.Go(func() { t.eachWindow(ctx, c, t.cpuWindows(), name, "cpu.pprof", profileSelf) })
	}
	for _, n := range t.grid.Nodes() {
		all.Go(func() { t.profileNode(ctx, c, n) })
	}
}

func (t *trial) profileNode(ctx context.Context, c clock, n *localgrid.Node) {
	name, led := topology.FolderName(n.ID), leads(ctx, n)
	if led {
		name += "-leader"
	}
	var tracing sync.WaitGroup
	defer tracing.Wait()
	if t.Profiling.TraceNodes.has(n.ID, led) {
		tracing.Go(func() {
			t.eachWindow(ctx, c, t.inTraffic(t.Profiling.Traces), name, "trace.gz", func(ctx context.Context, seconds int, w io.Writer) error {
				var trace bytes.Buffer // compressed only afterwards, so as not to take CPU time from what is traced
				if err := n.Fetch(ctx, fmt.Sprintf("/debug/pprof/trace?seconds=%d", seconds), &trace); err != nil {
					return err
				}
				zip, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // the level is valid
				_, err := trace.WriteTo(zip)
				return errors.Join(err, zip.Close())
			})
		})
	}
	if t.Profiling.Nodes.has(n.ID, led) {
		t.eachWindow(ctx, c, t.cpuWindows(), name, "cpu.pprof", func(ctx context.Context, seconds int, w io.Writer) error {
			return n.Fetch(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds), w)
		})
		if c.sleep(ctx, t.plan.Duration.D()) { // so that writing it holds up no call
			t.saveProfile(name+".heap.pprof", func(w io.Writer) error { return n.Fetch(ctx, "/debug/pprof/heap", w) })
		}
	}
}

func profileSelf(ctx context.Context, seconds int, w io.Writer) error {
	if err := pprof.StartCPUProfile(w); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	process.Sleep(ctx, time.Duration(seconds)*time.Second)
	return nil
}

func (t *trial) cpuWindows() []Window {
	if len(t.Profiling.Windows) == 0 {
		return []Window{{0, t.plan.Duration.D()}}
	}
	return t.inTraffic(t.Profiling.Windows)
}

// inTraffic counts windows from the start of the traffic, and cuts off what lies outside it.
func (t *trial) inTraffic(windows []Window) (within []Window) {
	var origin time.Duration
	if orders := t.plan.Orders(); len(orders) > 0 {
		origin = orders[0].At
	}
	for _, w := range windows {
		within = append(within, Window{max(origin+w.From, 0), min(origin+w.To, t.plan.Duration.D())})
	}
	return within
}

func (t *trial) eachWindow(ctx context.Context, c clock, windows []Window, name, kind string, record func(ctx context.Context, seconds int, w io.Writer) error) {
	for _, w := range windows {
		if seconds := int((w.To - w.From) / time.Second); seconds > 0 && c.sleep(ctx, w.From-profileLead) {
			file := fmt.Sprintf("%s.%g-%gs.%s", name, w.From.Seconds(), w.To.Seconds(), kind)
			t.saveProfile(file, func(w io.Writer) error { return record(ctx, seconds, w) })
		}
	}
}

// saveProfile only tells of a failure, because a fault may have killed the node.
func (t *trial) saveProfile(name string, record func(io.Writer) error) {
	var data bytes.Buffer
	err := errors.Join(record(&data), os.MkdirAll(t.Profiling.Dir, 0o755))
	if err == nil {
		err = os.WriteFile(filepath.Join(t.Profiling.Dir, name), data.Bytes(), 0o644)
	}
	if err != nil {
		t.Say("no profile %s: %v", name, err)
	}
}
