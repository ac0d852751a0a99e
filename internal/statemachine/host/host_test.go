package host

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

var defaults = limits.Default()

// Moves and faults are told as scenarios in package sim. These tests put one group under a glass, and play
// everyone else.

// A bench is group 0, which runs the services a and b. The service far is on group 1.
type bench struct {
	t            testing.TB
	store        *store.Store
	machine      *machine.Machine
	host         *Host
	now          grid.Time
	observations *control.Observations // of every entry
	numbers      map[grid.GroupID]uint64
	farIsUp      bool       // each entry brings group 1's acknowledgement of all that it has been sent
	mu           sync.Mutex // for ran
	ran          []string
	handler      func(sandbox.Host, *sandbox.Message) error // in place of the usual one
	answers      []grid.Answer
	instructions []outside.Instruction
	sent         []grid.Message
	toRegistry   []*control.Message
	toGroups     []*control.Message
	compile      func(code []byte) (sandbox.Program, error) // until the next restart
}

const a, b, far grid.ServiceID = 1, 2, 3

func newBench(t testing.TB) *bench {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	g := &bench{t: t, store: s, now: grid.Time(time.Hour), numbers: map[grid.GroupID]uint64{}}
	g.open()
	hash := sha256.Sum256([]byte("code"))
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte("code")}}}).Encode())
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Module: hash[:]}, &control.Row{Service: 2, Address: "b", Epoch: 1, Module: hash[:]},
		&control.Row{Service: 3, Address: "far", Owner: 1, Epoch: 1})
	return g
}

func (g *bench) open() {
	var err error
	g.machine, err = machine.Open(0, g.store, &defaults.Shared, func(env *machine.Env, saved []byte) (_ machine.Logic, err error) {
		g.compile = func([]byte) (sandbox.Program, error) { return g, nil }
		g.host, err = Load(env, saved, func(code []byte) (sandbox.Program, error) { return g.compile(code) })
		return g.host, err
	})
	if err != nil {
		g.t.Fatal(err)
	}
	g.machine.Lead(true)
}

func (g *bench) checkpoint() {
	c := g.machine.Cut()
	if err := c.Write(); err != nil {
		g.t.Fatal(err)
	}
	g.store.Finish(c)
}

func (g *bench) restart() {
	g.checkpoint()
	g.open()
}

// Run is every service's handler. It writes the body and replies with what was there before.
func (g *bench) Run(h sandbox.Host, m *sandbox.Message, allowed int64) (int64, error) {
	if g.handler != nil {
		return 1, g.handler(h, m)
	}
	old, _ := h.Get([]byte("k"))
	old = slices.Clone(old)
	if err := h.Put([]byte("k"), m.Body); err != nil {
		return 0, err
	}
	switch string(m.Method) {
	case "trap":
		_ = h.Call([]byte("far"), []byte("set"), nil, nil, nil, 0)
		return 1, sandbox.ErrTrap
	case "flood":
		for range 200 {
			_ = h.Call([]byte(m.Self), []byte("large"), nil, nil, nil, 0)
		}
	case "arm":
		_ = h.SetTimer([]byte("first"), m.Now+1, []byte("disarm"), []byte("a longer value"))
		_ = h.SetTimer([]byte("second"), m.Now+2, []byte("set"), nil)
	case "disarm":
		_ = h.CancelTimer([]byte("second"))
	case "relay":
		_ = h.Call([]byte("a"), []byte("set"), []byte(m.Self), nil, nil, 0)
	case "ask":
		for range 200 {
			_ = h.Call([]byte("far"), []byte("set"), nil, nil, nil, 0)
		}
	case "large":
		return 1000 * sandbox.FuelPerMicrosecond, h.Reply(make([]byte, grid.MaxBodyBytes))
	case "endless":
		return allowed, sandbox.ErrOutOfFuel
	case "stray":
		return 1000 * sandbox.FuelPerMicrosecond, h.Call([]byte("absent"), []byte("set"), nil, nil, nil, 0)
	case "slow":
		return 1000 * sandbox.FuelPerMicrosecond, h.Reply(old)
	}
	g.mu.Lock()
	g.ran = append(g.ran, m.Self+":"+string(m.Body))
	g.mu.Unlock()
	if string(m.Method) == "defer" {
		_, err := h.Defer()
		return 1, err
	}
	return 1, h.Reply(old)
}

func (g *bench) apply(in machine.Inputs) {
	if g.farIsUp {
		in = in.Ack(1, g.host.env.Streams.Mark(1))
	}
	entry, err := machine.OpenEntry(machine.Entry(g.now, g.observations, in))
	if err != nil {
		g.t.Fatal(err)
	}
	out, err := g.machine.Apply(entry)
	if err != nil {
		g.t.Fatal(err)
	}
	for _, f := range out.Frames {
		for r := wire.Read(f.Data[1:]); r.More(); {
			if grid.FrameKind(f.Data[0]) == grid.FrameInstructions {
				g.instructions = append(g.instructions, outside.Instruction{})
				g.instructions[len(g.instructions)-1].Read(&r)
				continue
			}
			g.answers = append(g.answers, grid.Answer{})
			g.answers[len(g.answers)-1].Read(&r)
		}
	}
	for _, u := range out.Streams {
		for _, slice := range u.Slices {
			for r := wire.Read(slice.Data); r.More(); {
				message := r.Bytes()
				if m := new(grid.Message); m.Decode(message) == nil {
					g.sent = append(g.sent, *m)
				} else if m, err := control.Decode(message); err == nil && u.Peer == grid.Registry {
					g.toRegistry = append(g.toRegistry, m)
				} else if err == nil {
					g.toGroups = append(g.toGroups, m)
				}
			}
		}
	}
}

func (g *bench) stream(from grid.GroupID, messages ...[]byte) {
	var slice []byte
	for _, m := range messages {
		slice = wire.Bytes(slice, m)
	}
	g.numbers[from]++
	g.apply(machine.Inputs{}.Slice(from, g.numbers[from], slice))
}

// acknowledgeAll has a group take all that there is for it.
func (g *bench) acknowledgeAll(by grid.GroupID) {
	for streams := &g.host.env.Streams; streams.Backlog(by) > 0; {
		g.apply(machine.Inputs{}.Ack(by, streams.Mark(by)))
	}
}

func (g *bench) rows(rows ...*control.Row) {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Rows{Rows: &control.Rows{Rows: rows}}}).Encode())
}

func (g *bench) wait(d time.Duration) {
	g.now = g.now.Add(d)
	g.apply(nil)
}

func call(to grid.ServiceID, number, after uint64, method string) []byte {
	m := grid.Message{Kind: grid.KindCall, To: to, Epoch: 1, From: far, Number: number, After: after, Method: []byte(method), Body: fmt.Append(nil, number)}
	return m.Append(nil)
}

// flood gives a service a second's work.
func (g *bench) flood(to grid.ServiceID) {
	var flood [][]byte
	for n := range uint64(1000) {
		flood = append(flood, call(to, n+1, n, "slow"))
	}
	g.stream(1, flood...)
}

// client sends a call to a, and returns what the gateway has been told since it last looked.
func (g *bench) client(number uint64, firstSent grid.Time, method string) string {
	c := grid.ClientCall{To: a, Epoch: 1, Number: number, FirstSent: firstSent, Method: []byte(method), Body: fmt.Append(nil, number)}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	return g.told()
}

func (g *bench) told() string {
	names := map[grid.Status]string{
		grid.Replied: "replied", grid.Rejected: "rejected", grid.NoReply: "no reply", grid.Expired: "expired",
		grid.Gap: "gap", grid.Busy: "busy", grid.OverShare: "busy", grid.NoRoomToReply: "busy alone", grid.UnknownSession: "unknown session", grid.BadStamp: "bad stamp",
		grid.LeaseTaken: "lease taken",
	}
	var told []string
	for _, a := range g.answers {
		if a.Status == grid.Taken {
			continue
		}
		told = append(told, strings.TrimSpace(fmt.Sprintf("%d %s %s", a.Number, names[a.Status], a.Body)))
	}
	g.answers = nil
	return strings.Join(told, ", ")
}

func (g *bench) expect(got any, want string) {
	g.t.Helper()
	if fmt.Sprint(got) != want {
		g.t.Fatalf("got %v, want %s", got, want)
	}
}

func TestAnEarlyCallWaitsForTheOneItNamesThroughARestart(t *testing.T) {
	g := newBench(t)
	g.stream(1, call(a, 3, 2, "set"), call(a, 2, 1, "set"))
	g.expect(g.ran, "[]")
	g.restart()
	g.stream(2, call(a, 1, 0, "set"))
	g.expect(g.ran, "[a:1 a:2 a:3]")
}

func TestAFailedHandlerLeavesNoEffect(t *testing.T) {
	g := newBench(t)
	g.expect(g.client(1, g.now, "set"), "1 replied")
	g.expect(g.client(2, g.now, "trap"), "2 rejected trap")
	g.expect(g.client(3, g.now, "set"), "3 replied 1")
	g.expect(len(g.sent), "0")
}

func TestAResendIsAnsweredFromItsRecordUntilThatExpires(t *testing.T) {
	lower(t, &defaults.Host.HistoryBytes, 1) // see shelf_test.go for a service with room
	g := newBench(t)
	first := g.now
	g.client(1, first, "set")
	g.expect(g.client(2, first, "set"), "2 replied 1")
	g.restart()
	g.expect(g.client(2, first, "set"), "2 replied 1")
	g.wait(grid.OutcomeTTL + time.Second)
	g.expect(g.client(2, first, "set"), "2 expired")
	g.wait(grid.SessionTTL)
	g.expect(g.host.rows[a].service.sessions.Len(), "0")
	g.expect(g.client(1, first, "set"), "1 expired")
	g.expect(g.ran, "[a:1 a:2]")
}

func TestARefusalLeavesTheNumberFree(t *testing.T) {
	g := newBench(t)
	g.expect(g.client(1, g.now.Add(time.Hour), "set"), "1 bad stamp")
	g.expect(g.client(2, g.now, "set"), "")
	g.wait(grid.MaxGapWait + time.Second)
	g.expect(g.told(), "2 unknown session")
	g.expect(g.client(2, g.now, "set"), "")
	g.expect(g.client(1, g.now, "set"), "1 replied, 2 replied 1")
}

func TestACallThatCannotWaitIsToldThatItsSessionIsUnknown(t *testing.T) {
	lower(t, &defaults.Host.WaitingBytes, 438)
	lower(t, &defaults.Host.ReserveBytes, 128)
	g := newBench(t)
	for received, want := range []string{"2 gap", "2 unknown session"} {
		c := grid.ClientCall{To: a, Epoch: 1, Number: 2, Received: uint64(received), FirstSent: g.now, Method: []byte("set")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		g.expect(g.told(), want)
	}
}

func TestARefusalNamesItsAttempt(t *testing.T) {
	g := newBench(t)
	for _, id := range []grid.AttemptID{7, 1 << 31} {
		c := grid.ClientCall{To: a, Epoch: 1, Attempt: id, Number: 2, FirstSent: g.now}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	}
	g.restart()
	g.wait(grid.MaxGapWait + time.Second)
	g.expect(g.attemptsTold(grid.Taken), "[7 2147483648]")
	g.expect(g.attemptsTold(grid.UnknownSession), "[7 2147483648]")
	g.expect(len(g.answers), "4")
}

func (g *bench) attemptsTold(status grid.Status) (attempts []grid.AttemptID) {
	for _, answer := range g.answers {
		if answer.Status == status {
			attempts = append(attempts, answer.Attempt)
		}
	}
	return attempts
}

// The other tests overlook these answers. Without them a gateway would count the call as queued, and send fewer.
func TestAGatewayIsToldOfACallThatLeavesTheQueueWithNoOutcome(t *testing.T) {
	g := newBench(t)
	for i, method := range []string{"set", "defer", "defer"} { // the last is a resend
		c := grid.ClientCall{To: a, Epoch: 1, Attempt: grid.AttemptID(i), Number: uint64(min(i+1, 2)), FirstSent: g.now, Method: []byte(method)}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	}
	g.expect(g.attemptsTold(grid.Taken), "[1 2]")
}

func TestACallWithoutItsBodyNeverRuns(t *testing.T) {
	g := newBench(t)
	c := grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: g.now, Deadline: g.now.Add(time.Second)}
	for _, want := range []string{"1 busy", "1 rejected " + grid.ReasonDeadline} {
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		g.expect(g.told(), want)
		g.wait(2 * time.Second)
	}
}

func TestADeletedServiceStillKnowsWhatRan(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "set")
	g.client(2, g.now, "set")
	g.restart()
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	g.restart()
	g.expect(g.client(2, g.now, "set"), "2 replied 1")
	g.expect(g.client(3, g.now, "set"), "3 rejected the service has been deleted")
}

func TestATimerThatAFullDiskPutsOffIsNotOvertaken(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "arm")
	g.host.disk = g.credit(diskspace.Growth, -1)
	g.wait(time.Millisecond)
	g.restart()
	g.wait(time.Minute)
	g.expect(g.ran, "[a:1]")
	g.host.disk = g.credit(diskspace.Growth, 0)
	g.wait(time.Minute)
	g.expect(g.ran, "[a:1 a:a longer value]")
}

func TestABusyServiceDoesNotStarveItsNeighbour(t *testing.T) {
	g := newBench(t)
	g.flood(a)
	g.stream(1, call(b, 1001, 0, "set"))
	g.expect(g.ran, "[b:1001]")
	if waiting := g.host.rows[a].service.mail.Services.Len(); waiting < 990 {
		t.Errorf("only %d of the slow calls are left: the entries overran their budget", waiting)
	}
}

func TestLongHandlersGetNoMoreThanTheirShareFromAnotherShard(t *testing.T) {
	g := newBench(t)
	hog, neighbour := g.host.rows[a].service, g.host.rows[b].service
	if hog.shard == neighbour.shard {
		t.Fatal("the two services share a crew")
	}
	var calls [][]byte
	for n := range uint64(100) {
		calls = append(calls, call(a, 2000+n, 0, "endless"))
	}
	g.flood(b)
	g.stream(1, calls...)
	for range 100 {
		g.wait(time.Millisecond)
	}
	if hog.meter.fuel > neighbour.meter.fuel+2*sandbox.MaxFuel {
		t.Fatalf("one service has had %d of fuel, and its neighbour %d", hog.meter.fuel, neighbour.meter.fuel)
	}
}

// Any order of the shards, and so any number of cores, must give the same state and the same output.
func TestShardsSideBySideAgreeWithShardsInTurn(t *testing.T) {
	const services = 40
	run := func(parallelism Parallelism) string {
		g := newBench(t)
		hash := sha256.Sum256([]byte("code"))
		for id := range uint32(services) {
			g.rows(&control.Row{Service: 4 + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
		}
		g.host.Use(parallelism)
		for entry := range uint64(50) {
			var calls [][]byte
			for id := range uint64(services) {
				method := []string{"set", "trap", "ask", "relay", "defer"}[(entry+id)%5]
				calls = append(calls, call(grid.ServiceID(4+id), entry*services+id+1, 0, method))
			}
			g.stream(1, calls...)
		}
		return fmt.Sprint(g.machine.StateHash(), len(g.sent), len(g.ran))
	}
	sideBySide := Parallelism{Spread: func(n int, job func(int)) {
		var all sync.WaitGroup
		for i := range n {
			all.Go(func() { job(i) })
		}
		all.Wait()
	}}
	if got, want := run(sideBySide), run(Parallelism{}); got != want {
		t.Fatalf("side by side gives %s, and in turn %s", got, want)
	}
}

func TestOnlyTheRegistryChangesTheTable(t *testing.T) {
	g := newBench(t)
	rows := &control.Rows{Rows: []*control.Row{{Service: 1, Address: "a", Owner: 1, Epoch: 2}}}
	g.stream(1, (&control.Message{Kind: &control.Message_Rows{Rows: rows}}).Encode())
	g.expect(g.client(1, g.now, "set"), "1 replied")
}

// FuzzInputs holds that nothing another group or a gateway sends can stop the group, or its restart.
func FuzzInputs(f *testing.F) {
	f.Add(call(a, 1, 0, "set"))
	f.Add(call(b, 5, 4, "defer"))
	f.Add((&grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 1, From: far, Number: 1}).Append(nil))
	f.Add((&grid.ClientCall{To: a, Epoch: 1, Number: 1, FirstSent: grid.Time(time.Hour), Method: []byte(grid.MethodImport)}).Append(nil))
	f.Add((&control.Message{Kind: &control.Message_Changes{Changes: &control.Changes{Move: 1, Pairs: []byte{1, 'h'}}}}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		g := newBench(t)
		g.stream(1, input, input)
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, input)))
		g.restart()
		g.wait(time.Hour)
	})
}

func FuzzLoad(f *testing.F) {
	g := newBench(f)
	g.stream(1, call(a, 2, 1, "set"))
	g.client(2, g.now, "set")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: 2, Destination: 1}}}).Encode())
	f.Add(slices.Concat(g.host.Save()...))
	f.Fuzz(func(t *testing.T, saved []byte) {
		_, _ = Load(&machine.Env{Store: g.store, Limits: &defaults.Shared}, saved, nil)
	})
}
