package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// calls sends a so many calls in one entry. Each is a client's first of its own session, unless change says otherwise.
func (g *bench) calls(n int, change func(i uint64, c *grid.ClientCall)) {
	var calls []byte
	for i := range uint64(n) {
		c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{i}, Number: 1, FirstSent: g.now}
		if change != nil {
			change(i, &c)
		}
		calls = wire.Bytes(calls, c.Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(calls))
}

func inOneSession(i uint64, c *grid.ClientCall) { c.Session[0], c.Number = 0, i+1 }

// drain makes entries until no service has work, and calls look after each.
func (g *bench) drain(look func()) {
	for busy := true; busy; {
		if g.wait(time.Millisecond); look != nil {
			look()
		}
		busy = false
		for _, w := range g.host.shards {
			busy = busy || w.turns.Listed.Len() > 0
		}
	}
}

func (g *bench) replyWith(size int) {
	reply := make([]byte, size)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply(reply) }
}

func (g *bench) atMost(what string, got, most int) {
	g.t.Helper()
	if got > most {
		g.t.Fatalf("%s: %d, want at most %d", what, got, most)
	}
}

func TestReplacedValuesAreChargedThoughTheHandlerRejects(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		return h.Put([]byte("k"), make([]byte, sandbox.MaxValue))
	}
	g.client(1, g.now, "put")
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		_ = h.Delete([]byte("k"))
		return sandbox.Reject("no")
	}
	before := g.host.Work()
	g.expect(g.client(2, g.now, "undo"), "2 rejected no")
	if ran := g.host.Work() - before; ran < timeOf(sandbox.MaxValue*budgets.UndoByteWork) {
		t.Fatalf("it was charged %v", ran)
	}
}

func TestResendsOfLargeOutcomesTakeTurns(t *testing.T) {
	const calls = 20
	g := newBench(t)
	g.replyWith(grid.MaxBodyBytes)
	g.calls(calls, inOneSession)
	g.drain(nil)
	g.answers = nil
	g.calls(calls, inOneSession)
	g.atMost("resends answered in one entry", len(g.answers), 2)
	g.drain(nil)
	g.expect(len(g.answers), fmt.Sprint(calls))
}

func TestOneAcknowledgementDropsOutcomesInSteps(t *testing.T) {
	const calls = 30_000
	g := newBench(t)
	g.replyWith(0)
	s := g.host.rows[a].service
	g.calls(calls, inOneSession)
	g.drain(func() { g.atMost("bytes held in memory", s.shard.heldBytes, defaults.Host.HeldOutcomesBytes.Get()+200) })
	if s.sessions.UnsavedOutcomes() == calls || g.store.Dirty() == 0 {
		t.Fatal("outcomes wait in memory, where nothing counts them toward a checkpoint")
	}
	for number, dropped := uint64(calls), uint64(0); dropped < calls; number++ {
		g.calls(1, func(_ uint64, c *grid.ClientCall) { c.Number, c.Received = number+1, number })
		g.drain(nil)
		known, _ := s.sessions.Get(sessions.ID{})
		g.atMost("outcomes dropped in one step", int(known.Dropped-dropped), int(defaults.Host.TaskWork.Get()/timeOf(budgets.OutcomeWork)))
		dropped = known.Dropped
	}
}

func TestDeferredRepliesStopAtTheLimitOfSavedOutcomes(t *testing.T) {
	g := newBench(t)
	s, reply, refusals := g.host.rows[a].service, make([]byte, grid.MaxBodyBytes), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Caller == "" {
			_, err := h.Defer()
			return err
		}
		if h.ReplyTo(1, reply) == sandbox.ErrNoRoom {
			refusals++
		}
		return h.ReplyTo(1, []byte("small"))
	}
	g.expect(g.client(1, g.now, "defer"), "")
	// A reply is put off only if there is room for a small one to each, within as much again as may be saved.
	others := tickets.ID(int(defaults.Host.MaxSavedBytes.Get())/defaults.Host.SmallReplyBytes.Get() - 1)
	for id := range others {
		s.tickets.Add(100+id, tickets.Ticket{Opened: g.now})
	}
	g.expect(g.client(2, g.now, "defer"), "2 rejected "+errTickets.Error())
	for id := range others {
		s.tickets.Take(100 + id)
	}
	s.SavedBytes = defaults.Host.MaxSavedBytes.Get()
	g.expect(g.client(3, g.now, "defer"), "3 busy")
	s.SavedBytes = 2 * defaults.Host.MaxSavedBytes.Get()
	g.stream(1, call(a, 1, 0, "reply"))
	g.expect(fmt.Sprint(refusals, " ", g.told()), "1 1 replied small")
}

func TestManyRecordsAreSavedAndExpiredInSteps(t *testing.T) {
	const calls = 20_000
	g := newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		_, err := h.Defer()
		return err
	}
	s := g.host.rows[a].service
	g.calls(calls, nil)
	g.drain(func() { g.atMost("unsaved records", s.records.Unsaved, defaults.Host.MaxUnsavedRecords.Get()) })
	left := s.tickets.Len()
	g.expect(left, fmt.Sprint(calls))
	inSteps := func() {
		g.atMost("replies expired in one entry", left-s.tickets.Len(), defaults.Host.SweepItems.Get())
		left = s.tickets.Len()
	}
	for end := g.now.Add(grid.SessionTTL + time.Minute); g.now < end; {
		g.now = g.now.Add(time.Second)
		g.drain(inSteps)
	}
	g.expect(left, "0")
}

func TestAServiceWithManyRecordsIsDeletedInStepsThroughARestart(t *testing.T) {
	const calls = 5000
	g := newBench(t)
	g.calls(calls, func(i uint64, c *grid.ClientCall) { c.Body = fmt.Append(nil, i) })
	g.drain(nil)
	g.expect(g.client(2, g.now, "defer") != "", "true")
	old := g.host.rows[a].service.space
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	g.expect(g.host.rows[a].service.deletion != nil, "true")
	g.restart()
	g.calls(1, func(_ uint64, c *grid.ClientCall) { c.Session[0] = calls - 1 })
	g.drain(nil)
	g.expect(g.told(), fmt.Sprint("2 no reply, 1 replied ", calls-2))

	g.restart()
	s, sum := g.host.rows[a].service, store.Sum{}
	g.store.Scan(s.space, nil, nil, func(key, value []byte) bool {
		sum = sum.Plus(store.SumOf(key, value))
		return true
	})
	g.expect(fmt.Sprint(sum, s.sessions.Len(), len(g.store.ScanPage(old, nil, 100).Pairs)), fmt.Sprint(s.sum, calls, 0))
}

func TestSlowServicesRunOneAtATimeWithShortEntriesBetween(t *testing.T) {
	const offenders, first = 12, 10
	g := newBench(t)
	hash := sha256.Sum256([]byte("code"))
	var calls [][]byte
	for id := range grid.ServiceID(offenders) {
		g.rows(&control.Row{Service: uint32(first + id), Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
		for n := range uint64(50) {
			calls = append(calls, call(first+id, n+1, n, "endless"))
		}
	}
	g.stream(1, calls...)
	for range 100 { // each must first be found out
		g.wait(time.Millisecond)
	}
	g.restart()
	lastLong := 0
	for n := 1; n <= 400; n++ {
		before := g.host.Work()
		g.now = g.now.Add(time.Millisecond)
		g.stream(1, call(b, uint64(n), uint64(n-1), "set"))
		g.atMost("the neighbour's calls that wait", n-len(g.ran), 1)
		long := int((g.host.Work() - before) / timeOf(sandbox.MaxFuel))
		if g.atMost("long handlers in one entry", long, 1); long == 0 {
			continue
		}
		if queued := int(defaults.Replica.MaxUnapplied.Get()) + 1; lastLong > 0 && n-lastLong <= queued {
			t.Fatalf("entries %d and %d both ran a long handler", lastLong, n)
		}
		lastLong = n
	}
	for id := range grid.ServiceID(offenders) {
		if g.host.rows[first+id].service.meter.fuel == 0 {
			t.Errorf("service %d was starved", first+id)
		}
	}
}

// A steadyWatch finds that every step takes the same time.
type steadyWatch time.Duration

func (steadyWatch) Start()                            {}
func (steadyWatch) Stop()                             {}
func (w steadyWatch) Lap(time.Duration) time.Duration { return time.Duration(w) }

// logOvertime does what a leader does with it.
func (g *bench) logOvertime() {
	for _, o := range g.host.Overtime() {
		g.host.onOvertime(o)
	}
}

func TestOvertimeShortensTheEntriesOfAServiceThatIsSlowerThanItsPrices(t *testing.T) {
	const step = 100 * time.Microsecond
	g := newBench(t)
	g.host.Time(func() Stopwatch { return steadyWatch(step) })
	g.calls(20_000, inOneSession)
	if took := step * time.Duration(len(g.ran)); took < 20*defaults.Host.DefaultWork.Get() {
		t.Fatalf("the first entry took only %v", took)
	}
	for range 5 {
		g.logOvertime()
		g.ran = nil
		g.wait(time.Millisecond)
	}
	g.atMost("steps in an entry", len(g.ran), int(tolerance*defaults.Host.DefaultWork.Get()/step))
	g.host.Time(nil)
	g.ran = nil
	g.wait(10 * defaults.Host.FactorHalfLife.Get())
	if len(g.ran) < 1000 {
		t.Fatalf("long after, an entry has only %d steps", len(g.ran))
	}
}

func TestAServiceThatHeldUpItsGroupRests(t *testing.T) {
	g := newBench(t)
	g.host.Time(func() Stopwatch { return steadyWatch(time.Second + time.Millisecond) })
	g.client(1, g.now, "set")
	g.logOvertime()
	g.restart()
	g.now = g.now.Add(9 * time.Second)
	g.expect(g.client(2, g.now, "set"), "")
	g.stream(1, call(b, 7, 0, "set"))
	g.expect(g.ran, "[a:1 b:7]")
	g.wait(2 * time.Second)
	g.expect(g.told(), "2 replied 1")
	g.expect(g.host.rows[a].service.slow(), "true") // so it shares no entry with another that has rested
}

// S441.
func TestManyShortStepsDoNotRestAServiceAsOneLongStepDoes(t *testing.T) {
	const step = 2 * time.Millisecond
	g := newBench(t)
	g.host.Time(func() Stopwatch { return steadyWatch(step) })
	g.calls(20_000, inOneSession)
	took := step * time.Duration(len(g.ran))
	g.logOvertime()
	if rest := g.host.rows[a].service.restUntil.Sub(g.host.env.Now); took < time.Second || rest < took/2 || rest > 2*took {
		t.Fatalf("an entry took %v, and the service rests for %v", took, rest)
	}
}

// The leader that ran the step has lost its office before it could log that.
func TestAHoldUpIsRememberedUntilItIsLoggedAndThenNamed(t *testing.T) {
	g := newBench(t)
	g.machine.Lead(false)
	g.host.Time(func() Stopwatch { return steadyWatch(3 * time.Second) })
	g.client(1, g.now, "set")
	g.host.Overtime() // which a follower drops
	g.host.Time(nil)
	g.observations = &control.Observations{Overtime: g.host.UnloggedOvertime()}
	g.wait(time.Millisecond)
	g.expect(len(g.host.UnloggedOvertime()), "0")
	g.expect(g.host.describeLoad(new(control.LoadQuestion)).Stuck, "[a has held up the group, and rests for up to 1m0s more]")
}

func TestAnElectionsEntryRunsNoHandler(t *testing.T) {
	g := newBench(t)
	g.calls(20_000, inOneSession)
	ran := len(g.ran)
	for range 10 {
		if out, err := g.machine.Apply(machine.Opened{}); err != nil || out.Wake > out.Now {
			t.Fatalf("with calls waiting, it wants an entry in %v: %v", out.Wake.Sub(out.Now), err)
		}
	}
	g.expect(len(g.ran)-ran, "0")
}

// A heavyProgram stands for an instance that holds much memory.
type heavyProgram struct {
	sandbox.Program
	bytes int
	held  *heldMemory
}

type heldMemory struct {
	sync.Mutex
	now, most int
}

func (m *heldMemory) add(bytes int) {
	m.Lock()
	defer m.Unlock()
	m.now += bytes
	m.most = max(m.most, m.now)
}

func (p heavyProgram) Bytes() (own, shared int) { return p.bytes, 0 }
func (p heavyProgram) Close()                   { p.held.add(-p.bytes) }

func TestInstancesStayWithinTheirMemoryAndLargeOnesGoFirst(t *testing.T) {
	const large, hogs = 2 * sandbox.MaxMemory, 30
	g, held, smallLoads := newBench(t), new(heldMemory), 0
	g.compile = func(code []byte) (sandbox.Program, error) {
		p := heavyProgram{g, large, held}
		if string(code) == "code" {
			p.bytes, smallLoads = 1<<20, smallLoads+1
		}
		held.add(p.bytes)
		return p, nil
	}
	g.host.Use(Parallelism{Spread: func(n int, job func(int)) {
		var all sync.WaitGroup
		for i := range n {
			all.Go(func() { job(i) })
		}
		all.Wait()
	}})
	for id := range uint32(hogs) {
		code := fmt.Append(nil, id)
		hash := sha256.Sum256(code)
		g.host.modules.Add(&control.Module{Hash: hash[:], Code: code}, g.host.lastUses)
		g.rows(&control.Row{Service: 10 + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
	}
	for n := range uint64(5) {
		calls := [][]byte{call(a, n+1, n, "set")}
		for id := range grid.ServiceID(hogs) {
			calls = append(calls, call(10+id, n+1, n, "set"))
		}
		g.stream(1, calls...)
	}
	g.expect(fmt.Sprint(len(g.ran), smallLoads), fmt.Sprint(5*(hogs+1), 1))
	g.atMost("bytes of instances", held.most, defaults.Host.ProgramBytes.Get()+large)
}

func TestOnlyHeavyWritersWaitWhileTheStoreIsBehind(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(h.Put([]byte("k"), m.Body), h.Reply(nil))
	}
	for n := range uint64(3) {
		g.clientOf(a, 1, n+1, make([]byte, sandbox.MaxValue))
	}
	g.expect(g.told(), "1 replied, 2 replied, 3 replied")
	g.observations = &control.Observations{StoreBehind: true}
	g.restart()
	g.clientOf(a, 1, 4, nil)
	g.expectServed()
	g.expect(g.host.rows[a].service.mail.Clients.Len(), "1")
	g.observations = nil
	g.wait(time.Millisecond)
	g.expect(g.told(), "4 replied")
}

func TestHandlersAreToldOfTheLargestValueThatTheirServiceHasStored(t *testing.T) {
	g, told := newBench(t), []int(nil)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		told = append(told, m.Largest)
		size, _ := strconv.Atoi(string(m.Method))
		if err := h.Put([]byte("k"), make([]byte, size)); err != nil || size == 9000 {
			return sandbox.ErrTrap
		}
		return h.Reply(nil)
	}
	for i, size := range []string{"500", "9000", "3", "3"} {
		g.client(uint64(i+1), g.now, size)
		g.restart()
	}
	g.expect(told, "[0 500 500 500]")
}

// A service counts as slow only once it has had a long step, and each of this crowd begins at once.
func TestANeighbourDoesNotWaitForALongStepOfEachOfACrowd(t *testing.T) { waitBesideACrowd(t, 0) }

// The first entry's long steps then last for longer than their services count as slow.
func TestANeighbourDoesNotWaitForACrowdOnASlowMachine(t *testing.T) { waitBesideACrowd(t, 20) }

// waitBesideACrowd has handlers take so many times as long as their fuel says.
func waitBesideACrowd(t *testing.T, slowness time.Duration) {
	const offenders, first = 280, 10
	g := newBench(t)
	hash := sha256.Sum256([]byte("code"))
	var calls [][]byte
	for id := range grid.ServiceID(offenders) {
		g.rows(&control.Row{Service: uint32(first + id), Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
		calls = append(calls, call(first+id, 1, 0, "endless"))
	}
	g.stream(1, calls...)
	var worked time.Duration
	took := func() time.Duration {
		before := worked
		worked = g.host.Work()
		return (worked - before) * slowness
	}
	g.now = g.now.Add(took())
	for g.stream(1, call(b, 1, 0, "set")); len(g.ran) == 0; {
		g.wait(time.Millisecond + took())
	}
	if t.Log("it waited for", g.host.Work()); g.host.Work() > 2*time.Second {
		t.Errorf("the neighbour waited for %v of others' handlers", g.host.Work())
	}
}
