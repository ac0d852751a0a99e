package host

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// These tests measure, so they run only when asked. journal/charges.md says how, and has their results.
var (
	// Attacks and search gain each attack's time over its charge, which was up to 319. Off, since the figures depend on the
	// machine and its load. Turn them on after a change to a price. See journal/charges.md.
	measure = flag.Bool("attacks", false, "measure what the known attacks cost, against what they are charged")
	search  = flag.Duration("search", 0, "search this long for attacks that cost most, against what they are charged")
	// Gains the ratio that a running grid would see: 1.4 for that 319. Off, since it hides a price that is too low. Turn it on
	// after a change to overtime. See journal/charges.md.
	withOvertime = flag.Bool("overtime", false, "let attacks be charged overtime too, and not only prices")
	searchSeed   = flag.Uint64("search.seed", 1, "the seed of the search")
)

func TestKnownAttacks(t *testing.T) {
	if !*measure {
		t.Skip("it needs -attacks")
	}
	for _, a := range knownAttacks {
		t.Run(a.name, func(t *testing.T) { fmt.Printf("%-46s %v\n", a.name, try(t, a, 20*time.Second)) })
	}
}

// TestSearchForAttacks changes attacks at random, and keeps those that are worst by each measure. It leaves out
// dependent loads, which are known to be worse than anything else and would hide the rest.
func TestSearchForAttacks(t *testing.T) {
	if *search == 0 {
		t.Skip("it needs -search")
	}
	type found struct {
		attack
		harm
	}
	measures := map[string]func(harm) float64{
		"time":   func(h harm) float64 { return h.overall },
		"phase":  func(h harm) float64 { return h.ratio },
		"step":   func(h harm) float64 { return float64(h.longest) },
		"memory": func(h harm) float64 { return h.memoryRatio },
	}
	names, worst := []string{"time", "phase", "step", "memory"}, map[string][]found{}
	seeds := slices.DeleteFunc(slices.Clone(knownAttacks), func(a attack) bool { return a.ringMiB > 0 })
	rng, trials := rand.New(rand.NewPCG(*searchSeed, 0)), 0
	for began := time.Now(); time.Since(began) < *search; trials++ {
		a := pick(rng, seeds...)
		if kept := worst[pick(rng, names...)]; len(kept) > 0 && rng.IntN(3) > 0 {
			a = pick(rng, kept...).attack
		}
		for range 1 + rng.IntN(4) {
			a = a.mutated(rng)
		}
		f := found{a, try(t, a, 2*time.Second)}
		for name, by := range measures {
			// One for each ancestor, so that the search doesn't settle on the first thing that it finds.
			kept := append(worst[name], f)
			slices.SortStableFunc(kept, func(x, y found) int { return cmp.Or(cmp.Compare(x.name, y.name), cmp.Compare(by(y.harm), by(x.harm))) })
			kept = slices.CompactFunc(kept, func(x, y found) bool { return x.name == y.name })
			slices.SortStableFunc(kept, func(x, y found) int { return cmp.Compare(by(y.harm), by(x.harm)) })
			worst[name] = kept[:min(len(kept), 6)]
		}
	}
	fmt.Println(trials, "attacks were tried. The worst are measured again, since the first figures were picked for being high.")
	for _, name := range names {
		for _, f := range worst[name][:min(3, len(worst[name]))] {
			fmt.Printf("by %s: %v\n  again: %v\n  from %v\n", name, f.harm, try(t, f.attack, 2*time.Second), f.attack)
		}
	}
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (a attack) mutated(rng *rand.Rand) attack {
	upTo := func(bits int) int { return 1<<rng.IntN(bits+1) - rng.IntN(2) }
	stride := func() int { return pick(rng, 1, 1, -1) * pick(rng, 0, 1, 1, 2, 1000, upTo(16)) }
	act := action{pick(rng, verbGet, verbPut, verbDelete, verbNext, verbNextNear, verbCall, verbDefer, verbReplyTo, verbReply,
		verbTimer, verbLateTimer, verbCancel, verbSpin, verbScatter, verbFill, verbGrow, verbDenormal, verbRecurse, verbRandom,
		verbReject, verbTrap), upTo(pick(rng, 4, 12, 24)), stride(), pick(rng, 4, 4, 255), upTo(20)}
	p := phase{rng.IntN(len(a.handlers)), upTo(17), pick(rng, 1, 1<<24, 1<<24+1), stride(), pick(rng, 0, 0, upTo(19)),
		pick(rng, acknowledges, neverAcknowledges, newSessions, resends), pick(rng, nothing, checkpoint, restart, restart, expiry, deleting)}

	a.handlers, a.phases = slices.Clone(a.handlers), slices.Clone(a.phases)
	handler := &a.handlers[pick(rng, a.phases...).handler]
	*handler = slices.Clone(*handler)
	old, oldPhase := &(*handler)[rng.IntN(len(*handler))], &a.phases[rng.IntN(len(a.phases))]
	pick(rng,
		func() { *old = act },
		func() { old.verb = act.verb },
		func() { old.times = act.times },
		func() { old.size = act.size },
		func() { old.stride, old.keyBytes = act.stride, act.keyBytes },
		func() { *handler = slices.Insert(*handler, rng.IntN(len(*handler)+1), act) },
		func() { *handler = (*handler)[:1] },
		func() {
			p.handler = len(a.handlers)
			a.handlers, a.phases = append(a.handlers, []action{act}), append(a.phases, p)
		},
		func() { a.phases = slices.Insert(a.phases, rng.IntN(len(a.phases)+1), p) },
		func() { a.phases = append(a.phases, *oldPhase) },
		func() { oldPhase.calls = p.calls },
		func() { oldPhase.base, oldPhase.stride = p.base, p.stride },
		func() { oldPhase.client, oldPhase.bodyBytes = p.client, p.bodyBytes },
		func() { oldPhase.then = p.then },
	)()
	return a
}

// harm is the worst that an attack did. All times are CPU time of the thread that applies entries.
type harm struct {
	overall       float64 // the ratio of the time to the charge, from the start to the end of any phase
	ratio         float64 // the same for one phase, which an earlier one may have paid for
	took, charged time.Duration
	longest       time.Duration // that an entry, or a step toward a checkpoint, took
	longestStep   string
	memoryRatio   float64 // of the heap to what is counted
	heap          int
}

func (h harm) String() string {
	return fmt.Sprintf("%.1f× overall, %.1f× in a phase (%v for %v); longest %s %v; memory %.1f× (%d MiB)", h.overall, h.ratio, h.took.Round(time.Millisecond),
		h.charged.Round(10*time.Microsecond), h.longestStep, h.longest.Round(time.Millisecond), h.memoryRatio, h.heap>>20)
}

// A trial runs an attack on a real sandbox, host and store, and does for them what a replica would.
type trial struct {
	*bench
	harm
	dir     string
	program sandbox.Program

	session, number uint64
	observations    *control.Observations // for the next entry
	wake            grid.Time
	took, charged   time.Duration // in this phase
	endAt           time.Duration
}

const (
	entryAllowance = 10 * time.Microsecond // what an entry costs though it is empty
	leastPhase     = 20 * time.Millisecond // a phase that takes less is too short to measure, or to matter
	heapAllowance  = 16 << 20              // buffers that a group keeps, whoever uses them
)

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// try gives up on each phase after about the time given.
func try(t *testing.T, attack attack, waitLimit time.Duration) harm {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r := &trial{bench: &bench{t: t, now: grid.Time(time.Hour), numbers: map[grid.GroupID]uint64{}}, dir: t.TempDir()}
	defer os.RemoveAll(r.dir)
	code := attack.module()
	engine, err := sandbox.NewEngine("")
	r.must(err)
	r.program, err = engine.Load(code)
	r.must(err)
	r.reopen()
	defer func() { r.store.Close() }()
	hash := sha256.Sum256(code)
	r.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: code}}}).Encode())
	r.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Module: hash[:]})
	idleHeap := liveHeap()
	var took, charged time.Duration
	for _, p := range attack.phases {
		r.took, r.charged, r.endAt = 0, entryAllowance, process.ThreadTime()+waitLimit
		r.play(p)
		heap := liveHeap() - idleHeap
		if ratio := float64(heap) / float64(r.countedBytes()+heapAllowance); ratio > r.memoryRatio {
			r.memoryRatio, r.heap = ratio, heap
		}
		r.endAt = process.ThreadTime() + waitLimit
		r.undergo(p.then)
		if ratio := float64(r.took) / float64(r.charged); (r.took > leastPhase || r.ratio == 0) && ratio > r.ratio {
			r.ratio, r.harm.took, r.harm.charged = ratio, r.took, r.charged
		}
		took, charged = took+r.took, charged+r.charged
		if took > leastPhase {
			r.overall = max(r.overall, float64(took)/float64(charged))
		}
	}
	return r.harm
}

func (r *trial) must(err error) {
	if err != nil {
		r.t.Fatal(err)
	}
}

// countedBytes is the memory that some limit knows of.
func (r *trial) countedBytes() int {
	return r.store.Dirty() + r.store.IndexBytes() + r.host.waitingPool().Used + r.host.recordPool().Used
}

func (r *trial) reopen() {
	if r.store != nil {
		r.must(r.store.Close())
	}
	var err error
	r.store, err = store.Open(vfs.Default, r.dir, store.Options{CacheBytes: 512 << 20, BlockCacheBytes: 48 << 20})
	r.must(err)
	r.machine, err = machine.Open(0, r.store, &defaults.Shared, func(env *machine.Env, saved []byte) (_ machine.Logic, err error) {
		r.host, err = Load(env, saved, func([]byte) (sandbox.Program, error) { return r.program, nil })
		return r.host, err
	})
	r.must(err)
	if r.machine.Lead(true); *withOvertime {
		r.host.Time(func() Stopwatch { return new(process.Stopwatch) })
	}
}

func (r *trial) timed(name string, step func()) {
	began, work := process.ThreadTime(), r.host.Work()
	step()
	took := process.ThreadTime() - began
	if r.took, r.charged = r.took+took, r.charged+r.host.Work()-work; took > r.longest {
		r.longest, r.longestStep = took, name
	}
}

func (r *trial) entry(in machine.Inputs) {
	r.now = r.now.Add(time.Millisecond)
	entry, err := machine.OpenEntry(machine.Entry(r.now, r.observations, in))
	r.must(err)
	r.timed("entry", func() {
		out, err := r.machine.Apply(entry)
		r.must(err)
		r.wake = out.Wake
	})
	r.observations = &control.Observations{Overtime: r.host.Overtime()}
	for _, o := range r.observations.Overtime {
		r.charged += time.Duration(o.Nanos)
	}
	if r.charged += entryAllowance; r.store.WantsMemory() {
		r.store.Provide()
	}
	if r.store.Dirty() > defaults.Replica.MaxDirtyBytes.Get() {
		r.checkpoint()
	}
}

func (r *trial) checkpoint() {
	for done := false; !done; {
		r.timed("tidying", func() { done = r.host.Tidy() })
	}
	var c *store.Checkpoint
	r.timed("cut", func() { c = r.machine.Cut() })
	r.must(c.Write())
	r.timed("finish", func() { r.store.Finish(c) })
}

// runUntil makes the entries that the host wants before a time.
func (r *trial) runUntil(until func() grid.Time) {
	for r.wake < until() && process.ThreadTime() < r.endAt {
		r.now = max(r.now, r.wake)
		r.entry(nil)
	}
}

func (r *trial) drain() { r.runUntil(func() grid.Time { return r.now.Add(time.Second / 20) }) }

func (r *trial) play(p phase) {
	var calls []byte
	for i := 0; i < p.calls && process.ThreadTime() < r.endAt; i++ {
		c := grid.ClientCall{To: 1, Epoch: 1, Session: grid.SessionID{1}, FirstSent: r.now, Body: p.body(i)}
		switch p.client {
		case newSessions:
			r.session++
			c.Session[1], c.Number = r.session, 1
		case resends:
			c.Number = r.number - uint64(i)%max(r.number, 1)
		case acknowledges:
			c.Received = r.number
			fallthrough
		default:
			r.number++
			c.Number = r.number
		}
		if calls = wire.Bytes(calls, c.Append(nil)); len(calls) > 64<<10 || i == p.calls-1 {
			r.entry(machine.Inputs{}.Calls(calls))
			r.drain()
			calls = nil
		}
	}
}

func (r *trial) undergo(e event) {
	switch e {
	case checkpoint:
		r.checkpoint()
	case restart:
		r.checkpoint()
		r.reopen()
	case expiry:
		end := r.now.Add(2 * defaults.Client.SessionTTL.Get())
		r.now = r.now.Add(defaults.Client.OutcomeTTL.Get())
		r.runUntil(func() grid.Time { return end })
	case deleting:
		row := &control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true}
		r.numbers[grid.Registry]++
		rows := (&control.Message{Kind: &control.Message_Rows{Rows: &control.Rows{Rows: []*control.Row{row}}}}).Encode()
		r.entry(machine.Inputs{}.Slice(grid.Registry, r.numbers[grid.Registry], wire.Bytes(nil, rows)))
		r.drain()
	}
}
