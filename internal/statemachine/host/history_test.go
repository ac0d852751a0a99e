package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// firstOf sends a session's first call to a, and returns what the gateway is told.
func (g *bench) firstOf(session uint64, stamp grid.Time) string {
	c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{session}, Number: 1, FirstSent: stamp, Method: []byte("set"), Body: fmt.Append(nil, session)}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	return g.told()
}

func (g *bench) setWall(ahead time.Duration) {
	g.observations = &control.Observations{Wall: new(int64(g.now.Add(ahead)))}
	g.apply(nil)
	g.observations = nil
}

// expectShelvesCounted compares a's counts with its space.
func (g *bench) expectShelvesCounted() {
	g.t.Helper()
	g.restart()
	s, bytes, all := g.host.rows[a].service, map[byte]int64{}, store.Sum{}
	g.store.Scan(s.space, nil, nil, func(key, value []byte) bool {
		bytes[key[0]] += int64(len(key) + len(value))
		all = all.Plus(store.SumOf(key, value))
		return true
	})
	g.expect(fmt.Sprint(s.sum, s.Overdue.Bytes, s.Watermarks.Bytes), fmt.Sprint(all, bytes[record.TagOverdue], bytes[record.TagWatermark]+bytes[record.TagWatermarkOrder]))
}

func TestAnUnacknowledgedOutcomeStaysUntilItsRoomIsNeeded(t *testing.T) {
	lower(t, &defaults.Host.HistoryBytes, 100<<10)
	g, runs := newBench(t), 0
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { runs++; return h.Reply(make([]byte, 30<<10)) }
	var stamps []grid.Time
	replied := func() (got []bool) {
		g.expectShelvesCounted()
		for session, stamp := range stamps {
			told := g.firstOf(uint64(session), stamp)
			if got = append(got, len(told) > 30<<10); len(told) < 30<<10 {
				g.expect(told, "1 expired")
			}
		}
		return got
	}
	for session, want := range []string{"[true]", "[true true]", "[true true true]", "[false true true true]"} {
		stamps = append(stamps, g.now)
		g.firstOf(uint64(session), g.now)
		g.passSeconds(2 * grid.SessionTTL)
		g.expect(replied(), want)
	}
	g.grant(diskspace.KeptLog, -1)
	g.passSeconds(grid.OutcomeTTL + time.Second)
	g.expect(replied(), "[false false false false]")
	g.expect(runs, "4")
}

func TestALateResendIsNotTakenForACallOfTheNextSessionWithItsName(t *testing.T) {
	g := newBench(t)
	first := g.now
	g.client(1, first, "set")
	g.client(2, first, "set")
	g.host.Deliver((&grid.ClientCall{To: a, Epoch: 1, Number: 1, Received: 1}).Append(nil))
	g.passSeconds(2 * grid.SessionTTL)
	g.told()
	g.expect(g.client(1, g.now, "set"), "1 replied 2")
	g.expect(g.client(1, first, "set"), "1 expired")
	g.expect(g.client(2, first, "set"), "2 replied 1")
	g.passSeconds(2 * grid.SessionTTL)
	g.expectShelvesCounted()
	g.expect(g.client(1, first, "set"), "1 expired")
	g.expect(g.ran, "[a:1 a:2 a:1]")
}

func TestALateCallThatNeverRanIsNotGivenTheOutcomeOfTheNextSessionWithItsName(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "set")
	g.wait(time.Second)
	late := g.now
	g.passSeconds(2 * grid.SessionTTL)
	g.client(1, g.now, "set")
	g.expect(g.client(2, g.now, "set"), "2 replied 1")
	g.expect(g.client(2, late, "set"), "2 expired")
}

// The wrong time is the only one that the group has known. Then the true time passes through the stamps of that hour.
func TestStampsFromTheFutureStopOnlyTheirOwnSessions(t *testing.T) {
	const ahead = 2 * time.Hour
	g := newBench(t)
	g.setWall(ahead)
	var stamps []grid.Time
	for session := range uint64(60) {
		stamps = append(stamps, g.now.Add(ahead))
		g.firstOf(session, stamps[session])
		g.passSeconds(time.Minute)
	}
	unsent := stamps[30]
	g.expect(g.firstOf(99, unsent), "1 expired")
	g.passSeconds(2 * grid.SessionTTL)
	g.setWall(0)
	g.expectShelvesCounted()
	for fresh := uint64(100); g.now < stamps[59]; fresh++ {
		g.ran = nil
		for session, stamp := range stamps {
			g.firstOf(uint64(session), stamp)
		}
		g.expect(g.firstOf(99, unsent), "1 expired")
		g.firstOf(fresh, g.now)
		g.expect(g.ran, fmt.Sprintf("[a:%d]", fresh))
		g.passSeconds(2 * time.Minute)
	}
}

func TestNoCallRunsAgainOnceItsMarkHasGone(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		lower(t, &defaults.Host.HistoryBytes, 500)
		g := newBench(t)
		g.setWall(0)
		first := g.now
		for session := range uint64(50) {
			g.firstOf(session, first+grid.Time(session))
		}
		g.passSeconds(2 * grid.SessionTTL)
		if s := g.host.rows[a].service; s.Watermarks.Bytes == 0 || s.Watermarks.Bytes > 500 {
			t.Fatalf("the marks take %d bytes", s.Watermarks.Bytes)
		}
		if deleted {
			g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
			g.passSeconds(time.Second)
		}
		g.expectShelvesCounted()
		g.setWall(first.Sub(g.now))
		g.expect(g.firstOf(0, first), "1 expired")
		for session := range uint64(50) {
			g.firstOf(session, first+grid.Time(session))
		}
		g.expect(len(g.ran), "50")
	}
}

// The group has been down for ten minutes, or its clock is that far ahead. Only a call's client can tell.
func TestAfterAJumpOnlyAWithdrawnCallExpires(t *testing.T) {
	const jump = 10 * time.Minute
	g := newBench(t)
	g.setWall(0)
	stamp := g.now
	withdraw := func(session uint64, stamp grid.Time) string {
		c := grid.ClientCall{To: a, Epoch: 1, Session: grid.SessionID{session}, Number: 1, FirstSent: stamp, Deadline: grid.Withdrawn, Method: []byte("set")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		return g.told()
	}
	g.expect(g.firstOf(1, stamp), "1 replied")
	g.setWall(jump)
	g.expect(withdraw(1, stamp), "1 replied")
	g.expect(g.firstOf(2, stamp), "1 bad stamp")
	g.expect(withdraw(2, stamp), "1 expired")
	g.expect(g.firstOf(3, stamp), "1 bad stamp")
	g.expect(withdraw(4, stamp.Add(time.Hour)), "1 bad stamp")
	g.expect(withdraw(5, stamp.Add(jump)), "1 rejected "+grid.ReasonDeadline)
	g.expect(g.firstOf(5, stamp.Add(jump)), "1 rejected "+grid.ReasonDeadline)

	g.setWall(0)
	g.expectShelvesCounted()
	g.expect(g.firstOf(2, stamp), "1 expired") // a stray attempt
	g.expect(g.firstOf(3, stamp), "1 replied 1")
	g.expect(g.ran, "[a:1 a:3]")
}

// A client has made a call each second through an outage, and all are in doubt. Each is too old by the time that it is the first.
func TestAnOldCallBehindOneThatHasExpiredIsToldOfTheGapOnce(t *testing.T) {
	g := newBench(t)
	g.setWall(0)
	stamp := g.now
	first := func(number uint64) string {
		c := grid.ClientCall{To: a, Epoch: 1, Number: number, Received: number - 1, FirstSent: stamp.Add(time.Duration(number) * time.Second), Method: []byte("set")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		return g.told()
	}
	g.expect(first(1), "1 replied")
	g.expect(first(2), "2 replied")
	g.passSeconds(grid.OutcomeTTL + time.Minute)
	g.expect(first(3), "3 expired")
	g.expect(first(4), "4 gap")
	g.expect(first(4), "4 expired")

	// A call that has run is never told of a gap, though its session has been forgotten.
	lower(t, &defaults.Host.HistoryBytes, 1)
	g.passSeconds(2 * grid.SessionTTL)
	g.expect(g.host.rows[a].service.sessions.Len(), "0")
	g.expect(first(2), "2 expired")
	g.expect(first(5), "5 unknown session")
	g.expect(len(g.ran), "2")
}
