package host

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/departure"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
	"meridian/internal/testing/knownbug"
)

// withWritersLeaving begins a move to group 1 of each service, whose calls write 1 MiB. The moves get as far as their mirrors.
func withWritersLeaving(t *testing.T, ids ...grid.ServiceID) *bench {
	g, value := newBench(t), make([]byte, sandbox.MaxValue)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		return errors.Join(h.Put([]byte("k"), value), h.Reply(nil))
	}
	for _, id := range ids {
		g.clientOf(id, 1, 1, nil)
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: uint64(id), Service: uint32(id), Destination: 1}}}).Encode())
		g.ready(id, control.Ready_NEAR)
	}
	return g
}

func (g *bench) ready(id grid.ServiceID, stage control.Ready_Stage) {
	g.stream(1, (&control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(id), Stage: stage}}}).Encode())
}

func TestHeavyWritersShareOneCreditBeforeTheirWritesCanBeSent(t *testing.T) {
	g := withWritersLeaving(t, a, b)
	g.observations = &control.Observations{Reachable: []uint32{1}}
	g.apply(machine.Inputs{}.Ack(1, g.host.env.Streams.Mark(1)))
	for n := range uint64(100) {
		g.clientOf(a, 1, n+2, nil)
		g.clientOf(b, 1, n+2, nil)
	}
	backlog := func() (bytes int64) {
		for _, move := range []uint64{1, 2} {
			m := g.savedDeparture(move).Mirror
			bytes += m.StoredBytes + int64(len(m.Open))
		}
		return bytes
	}
	before := backlog()
	if first := int64(defaults.Move.CreditWindows.Get() * defaults.Move.WindowBytes.Get()); before < first || before > first*3/2 {
		t.Fatalf("they have written %d MiB", before>>20)
	}
	g.restart()
	for range 400 {
		g.wait(5 * time.Millisecond)
	}
	if more, earned := backlog()-before, 500*defaults.Move.DrainBytesPerMs.Get(); more < earned*4/5 || more > earned*6/5 {
		t.Fatalf("in two seconds they have written %d MiB more", more>>20)
	}
}

// No time passes, so nothing is earned. The destination has acknowledged all that it was sent.
func TestAMoveThatSendsNothingSlowsNobody(t *testing.T) {
	credit := uint64(defaults.Move.CreditWindows.Get()*defaults.Move.WindowBytes.Get()) >> 20
	for name, c := range map[string]struct {
		pace        *control.Pace
		silent      bool
		least, most uint64 // MiB that each of two services writes, of twice the credit
	}{
		"paused":                    {pace: &control.Pace{Paused: true}, least: 2 * credit, most: 2 * credit},
		"its destination is silent": {pace: &control.Pace{}, silent: true, least: 2 * credit, most: 2 * credit},
		"it waits for its rate":     {pace: &control.Pace{BytesPerSecond: 1}, least: credit - 1, most: credit + 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := withWritersLeaving(t, a, b)
			if !c.silent {
				g.observations = &control.Observations{Reachable: []uint32{1}}
			}
			g.apply(machine.Inputs{}.Ack(1, g.host.env.Streams.Mark(1)))
			for _, c.pace.Move = range []uint64{1, 2} {
				g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Pace{Pace: c.pace}}).Encode())
			}
			g.restart()
			for n := range 2 * credit {
				g.clientOf(a, 1, n+2, nil)
				g.clientOf(b, 1, n+2, nil)
			}
			for _, move := range []uint64{1, 2} {
				if written := uint64(g.savedDeparture(move).Mirror.StoredBytes) >> 20; written < c.least || written > c.most {
					t.Errorf("the service of move %d has written %d MiB, want %d to %d", move, written, c.least, c.most)
				}
			}
		})
	}
}

func TestOnlyAShortBacklogIsSentGently(t *testing.T) {
	gentle := defaults.Move.DrainBytesPerMs.Get() / departure.GentleShare
	for mebibytes, hurried := range map[uint64]bool{4: false, 28: true} {
		g := withWritersLeaving(t, a)
		for n := range mebibytes {
			g.clientOf(a, 1, n+2, nil)
		}
		g.ready(a, control.Ready_COPIED)
		if rate := g.host.departures.DrainRate(); rate < gentle || (rate > gentle) != hurried || g.savedDeparture(1).Slowed {
			t.Errorf("a backlog of %d MiB is sent at %d bytes in each millisecond", mebibytes, rate)
		}
	}
}

// The destination has nothing more to report once it has verified its copies.
func TestAVerifiedMoveReportsItsProgressAndFreezesAServiceThatNeverRests(t *testing.T) {
	g := withWritersLeaving(t, a)
	g.ready(a, control.Ready_COPIED)
	g.ready(a, control.Ready_VERIFIED)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Put([]byte("k"), make([]byte, 100<<10)) }
	var calls [][]byte
	for n := range uint64(5000) {
		calls = append(calls, call(a, n+1, n, "set"))
	}
	g.stream(2, calls...)
	g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}, MayFreeze: true, WorkMicros: 48_000}
	s, streams := g.host.rows[a].service, &g.host.env.Streams
	for !s.frozen() {
		if s.mail.Services.Len() == 0 {
			t.Fatal("it is not frozen while it has calls")
		}
		reports, sending := streams.Mark(grid.Registry), g.savedDeparture(1).Mirror.StoredBytes > 0
		g.now = g.now.Add(defaults.Move.ReportInterval.Get())
		g.apply(machine.Inputs{}.Ack(1, streams.Mark(1)))
		if sending && streams.Mark(grid.Registry) == reports {
			t.Fatal("the registry has not been told of what was sent")
		}
	}
}

func TestRecordsAreMirroredOnceForAllTheTimeInWhichNothingCanBeSent(t *testing.T) {
	g := withWritersLeaving(t, a)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply(nil) }
	heads := func() (n int) {
		_ = store.EachChange(g.savedDeparture(1).Mirror.Open, func(key, _ []byte, _ bool) error {
			if key[0] == record.TagHead {
				n++
			}
			return nil
		})
		return n
	}
	for n := range uint64(50) {
		if g.clientOf(a, 1, n+2, nil); n == 20 {
			g.restart()
		}
	}
	g.expect(heads(), "0")
	g.wait(defaults.Move.NoteRecordsTime.Get())
	g.expect(heads(), "1")
	g.clientOf(a, 1, 52, nil)
	g.expect(heads(), "2")
}

// departure returns nil if no service is leaving by that move.
func (g *bench) departure(move grid.MoveID) *departure.Departure {
	for s := range g.host.services {
		if s.leaving != nil && s.leaving.Move == move {
			return s.leaving
		}
	}
	return nil
}

// savedDeparture returns what a checkpoint would hold of a move, which is all of it.
func (g *bench) savedDeparture(move uint64) *layout.Departure {
	var saved layout.Host
	g.host.departures.Save(&saved)
	return saved.Departures[slices.IndexFunc(saved.Departures, func(d *layout.Departure) bool { return d.Move == move })]
}

func TestCopiesWithARateShareOneCreditBeforeTheirBacklogsFillTheDisks(t *testing.T) {
	g := withWritersLeaving(t, a, b)
	g.observations = &control.Observations{Reachable: []uint32{1}}
	g.apply(machine.Inputs{}.Ack(1, g.host.env.Streams.Mark(1)))
	for _, move := range []uint64{1, 2} {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Pace{Pace: &control.Pace{Move: move, BytesPerSecond: 1}}}).Encode())
	}
	g.host.disk.Limit = g.host.disk.Written + 280<<20 // room for one credit, and not for two
	for n := range uint64(40) {
		g.observations = &control.Observations{Reachable: []uint32{1}[:n%2]} // the destination is often missed
		g.clientOf(a, 1, n+2, nil)
		g.clientOf(b, 1, n+2, nil)
	}
	for _, move := range []uint64{1, 2} {
		if d := g.savedDeparture(move); d.GetMirror() == nil || !d.Slowed {
			t.Errorf("move %d was not slowed in time", move)
		}
	}
}

func TestASilentDestinationSlowsNobodyOnSmallDisks(t *testing.T) {
	if knownbug.Open(t, "S4112", `the service was slowed`) {
		return
	}
	g := withWritersLeaving(t, a, b)
	g.apply(machine.Inputs{}.Ack(1, g.host.env.Streams.Mark(1)))
	g.host.disk.Limit = g.host.disk.Written + 1<<30
	for n := range uint64(24) {
		g.clientOf(a, 1, n+2, nil)
		g.clientOf(b, 1, n+2, nil)
	}
	if g.savedDeparture(1).Slowed {
		t.Error("the service was slowed")
	}
}
