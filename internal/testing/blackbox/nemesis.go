package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// A nemesis deals out faults, and otherwise does only what an init system would: it starts a process that has ended.
//
// A group suffers one fault at a time, which begins and ends with all its replicas ready. That, and what each
// fault allows itself, keeps the run within the grid's tolerance. Different groups suffer at the same time.
type nemesis struct {
	*run
	targets []*target    // the groups, then the registry
	turn    sync.RWMutex // held to write by a fault of the whole grid
	close   func()
	stuck   atomic.Bool // a replica hasn't recovered, so one more blow might be too many

	hoardsUsed, moversUsed, sparesUsed, crowdUsed int // by the scenarios so far, which run one at a time
	scenariosSeen                                 int
	rolledOut                                     bool

	mu      sync.Mutex
	held    map[grid.NodeID]bool // down on purpose
	damaged map[grid.NodeID]bool // perhaps in a part of its disk that it hasn't read yet
	copied  map[grid.NodeID]bool
	logRead map[*node]int // how much of each log has been searched for alarms
}

// The names of the targets that have no number.
const (
	registry   = "registry"
	gateways   = "gateways"
	everything = "all"
)

// A target is a group, the gateways or the whole grid.
type target struct {
	*nemesis
	id     grid.GroupID
	name   string
	rng    *rand.Rand
	busy   sync.Mutex
	fault  string        // the name of the current one
	struck time.Duration // when the current fault began to hurt
	timed  bool          // no other fault overlaps the current one, so it is held to its time limits
	undo   []func()      // what must be done to end the current fault, beyond healing the target's nodes
}

func newNemesis(r *run) *nemesis {
	h := &nemesis{run: r, held: map[grid.NodeID]bool{}, damaged: map[grid.NodeID]bool{}, copied: map[grid.NodeID]bool{},
		logRead: map[*node]int{}}
	for i := range r.Groups {
		h.targets = append(h.targets, h.target(grid.GroupID(i), fmt.Sprint(i)))
	}
	h.targets = append(h.targets, h.target(grid.Registry, registry))
	ctx, cancel := context.WithCancel(context.Background())
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for sleep(ctx, 200*time.Millisecond) {
			for _, n := range h.grid.Nodes() {
				h.revive(n)
			}
		}
	})
	h.close = func() { cancel(); supervisor.Wait() }
	return h
}

func (h *nemesis) target(id grid.GroupID, name string) *target {
	return &target{nemesis: h, id: id, name: name, rng: h.random("faults of " + name)}
}

var crashLine = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// revive starts a process that has ended by itself. Only one with a damaged disk has reason to.
func (h *nemesis) revive(n *localgrid.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.held[n.ID] || n.Running() {
		return
	}
	output, _ := os.ReadFile(n.LogPath())
	last := string(output[max(0, len(output)-300):])
	if crashes := crashLine.FindAll(output, -1); crashes != nil {
		last = string(crashes[len(crashes)-1])
	}
	if h.damaged[n.ID] {
		h.logf("%v, whose disk was damaged, has ended: %q", n.ID, last)
	} else {
		h.broken(Recovery, "%v has ended by itself: %q", n.ID, last)
	}
	h.must(n.Restart())
	time.Sleep(300 * time.Millisecond) // one that can't start mustn't flood the report
}

// readAlarms reports each new line of the nodes' logs that tells of a panic, a divergence or a dispute. A replica heals from
// those within seconds, so no client need see them. As in revive, a disk is reason to panic while it is damaged, so
// this is called whenever that changes.
func (h *nemesis) readAlarms(nodes ...*node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, n := range nodes {
		var lines []string
		lines, h.logRead[n] = n.AlarmsFrom(h.logRead[n])
		for _, line := range slices.Compact(lines) {
			if crashLine.MatchString(line) && h.damaged[n.ID] {
				h.logf("while its disk was damaged: node %v: %s", n.ID, line)
			} else {
				h.broken(NoAlarm, "node %v: %s", n.ID, line)
			}
		}
	}
}

// must notes a fault that couldn't be dealt. The run goes on, as less harm is still within the tolerance.
func (h *nemesis) must(err error) {
	if err != nil {
		h.logf("a step of a fault failed: %v", err)
	}
}

// wreak deals faults until stop is done, and returns when the last has been recovered from.
func (h *nemesis) wreak(stop context.Context) {
	var all sync.WaitGroup
	for lane := range 2 {
		all.Go(func() {
			rng := h.random(fmt.Sprint("lane", lane))
			for {
				// Each fault is dealt once before any is dealt again.
				for _, i := range rng.Perm(len(groupFaults)) {
					if !sleep(stop, upTo(rng, 50*time.Millisecond)) {
						return
					}
					if f := groupFaults[i]; h.wants(f) {
						t := pick(rng, h.targets)
						for !t.busy.TryLock() {
							t = pick(rng, h.targets)
						}
						t.suffer(stop, f, h.turn.RLocker())
						t.busy.Unlock()
					}
				}
			}
		})
	}
	h.every(stop, &all, 10*time.Second, h.target(grid.Gateways, gateways), gatewayFault, h.turn.RLocker())
	h.every(stop, &all, min(time.Minute, h.Duration*2/3), h.target(grid.Gateways, everything), gridFault, &h.turn)
	all.Wait()
}

func (h *nemesis) every(stop context.Context, all *sync.WaitGroup, period time.Duration, t *target, f fault, turn sync.Locker) {
	all.Go(func() {
		for h.wants(f) && sleep(stop, period/2+upTo(t.rng, period*3/4)) {
			t.suffer(stop, f, turn)
		}
	})
}

func (h *nemesis) wants(f fault) bool {
	if h.DiskBytes == 0 && slices.Contains(diskFaults, f.name) {
		return false
	}
	return len(h.Faults) == 0 && f.name != intolerable && (h.Thorough || !slices.Contains(rareFaults, f.name) && !isDrill(f.name)) || slices.Contains(h.Faults, f.name)
}

// suffer deals one fault, heals it, and waits for the recovery.
func (t *target) suffer(stop context.Context, f fault, turn sync.Locker) {
	turn.Lock()
	defer turn.Unlock()
	if stop.Err() != nil || t.stuck.Load() {
		return
	}
	t.logf("%s: %s", t.name, f.name)
	t.fault, t.struck = f.name, 0
	f.deal(t)
	t.undoSince(0)
	healed := t.now()
	if t.name == everything {
		t.mend(t.grid.Nodes()...)
	} else {
		t.mend(t.nodes()...)
	}
	t.logf("%s: recovered from %s in %v", t.name, f.name, (t.now() - healed).Round(time.Millisecond))
	t.write(func(rec *Record) { rec.Faults = append(rec.Faults, Fault{f.name, t.name, t.struck, healed, t.now()}) })
	if t.timed {
		t.expectOutcomes(f.name)
	}
	sleep(stop, upTo(t.rng, time.Second))
}

// undoSince ends all of the current fault but its first steps.
func (t *target) undoSince(steps int) {
	for _, undo := range t.undo[steps:] {
		undo()
	}
	t.undo = t.undo[:steps]
}

// mend undoes whatever was done to the nodes, and waits until they are ready.
func (t *target) mend(nodes ...*localgrid.Node) {
	t.heal(nodes...)
	t.restart(nodes...)
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	for _, n := range nodes {
		for err := n.WaitReady(ctx); err != nil; err = n.WaitReady(ctx) {
			if sleep(ctx, 100*time.Millisecond) && !t.stuck.Load() {
				continue
			}
			if !t.stuck.Swap(true) && t.alive.Err() == nil {
				t.broken(Recovery, "%v isn't ready %v after its fault was healed: %v", n.ID, waitLimit, err)
			}
			return
		}
	}
}
