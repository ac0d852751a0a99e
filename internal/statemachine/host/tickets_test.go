package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// newLatch is a bench whose services defer each call, but for "publish", which answers the first.
func newLatch(t *testing.T) *bench {
	g := newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "publish":
			return h.ReplyTo(1, []byte("news"))
		case "poll":
			_, err = h.DeferUntil(m.Now+int64(time.Hour), []byte("publish"), nil)
		default:
			_, err = h.Defer()
		}
		return err
	}
	return g
}

func (g *bench) sendToA(c grid.ClientCall) {
	c.To, c.Epoch = a, 1
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

// publish is a call in a session of its own.
func (g *bench) publish() string {
	g.sendToA(grid.ClientCall{Session: grid.SessionID{7}, Number: 1, FirstSent: g.now, Method: []byte("publish")})
	return g.told()
}

// abandon is a gateway's call, in a session of its own.
func (g *bench) abandon(number uint64, order grid.Abandon) string {
	g.sendToA(grid.ClientCall{
		Session: grid.SessionID{8}, Number: number, FirstSent: g.now, Method: []byte(grid.MethodAbandon), Body: order.Encode(),
	})
	if last := &g.answers[len(g.answers)-1]; last.Status == grid.Replied {
		done, _ := grid.DecodeAbandoned(last.Body)
		last.Body = fmt.Appendf(nil, "ended %d%s", done.Ended, strings.Repeat(" and more", int(min(done.Left, 1))))
	}
	return strings.Replace(g.told(), "replied ended", "ended", 1)
}

// overdue returns the services that the group names for old tickets, each with its count.
func (g *bench) overdue() (named []string) {
	for _, s := range g.host.describeLoad(&control.LoadQuestion{SteadyTime: int64(g.now)}).OverdueReplies.GetNamed() {
		named = append(named, fmt.Sprint(s.Address, " ", s.Replies))
	}
	return named
}

// L18. Whatever the log looks like, a ticket waits for its reply. The client asks again after each outage.
func TestNoPauseEndsADeferredReply(t *testing.T) {
	for name, c := range map[string]struct {
		times  int
		outage func(*bench)
	}{
		"pauses too short to be seen": {6000, func(g *bench) { g.wait(50 * time.Millisecond); g.wait(time.Millisecond) }},
		"pauses of a second":          {3000, func(g *bench) { g.wait(time.Second); g.wait(time.Millisecond) }},
		"pauses of a day":             {10, func(g *bench) { g.wait(24 * time.Hour); g.passSeconds(4 * time.Minute) }},
		"elections and restarts": {300, func(g *bench) {
			if _, err := g.machine.Apply(machine.Opened{}); err != nil {
				g.t.Fatal(err)
			}
			g.restart()
			g.wait(5 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newLatch(t)
			stamp := g.now
			g.client(1, stamp, "defer")
			g.stream(1, call(a, 1, 0, "defer"))
			for range c.times {
				c.outage(g)
				g.expect(g.client(1, stamp, "defer"), "")
			}
			g.expect(g.outcomes(), "[]")
			g.expect(g.publish(), "1 replied, 1 replied news")
		})
	}
}

// S1033.
func TestAForgottenReplyIsReportedAndAbandonedThoughEveryEntryIsLate(t *testing.T) {
	g := newLatch(t)
	g.stream(1, call(a, 1, 0, "defer"))
	g.client(1, g.now, "poll")
	g.passSeconds(grid.OverdueReply)
	g.expect(g.overdue(), "[]")
	g.passSeconds(30 * time.Minute)
	g.stream(1, call(a, 2, 1, "defer"))
	g.restart()
	g.expect(fmt.Sprint(g.overdue(), g.outcomes()), "[a 1] []")
	g.expect(g.abandon(1, grid.Abandon{OlderThan: time.Hour}), "1 ended 0")
	g.expect(g.abandon(2, grid.Abandon{OlderThan: time.Minute}), "2 ended 1")
	g.expect(fmt.Sprint(g.overdue(), g.sent[len(g.sent)-1].Status == grid.NoReply, len(g.outcomes())), "[] true 1")
	g.expect(g.abandon(2, grid.Abandon{}), "2 ended 1") // a resend
	g.expect(g.host.rows[a].service.tickets.Len(), "2")
	g.expect(g.publish(), "1 rejected "+sandbox.ErrNoTicket.Error())
}

func TestAnIdleGroupReportsAReplyThatHasBecomeOverdue(t *testing.T) {
	g := newLatch(t)
	g.stream(1, call(a, 1, 0, "defer"))
	g.now = g.now.Add(grid.OverdueReply + time.Second)
	g.expect(g.overdue(), "[a 1]")
}

func TestRepliesAreAbandonedInStepsAndNotByOtherServices(t *testing.T) {
	lower(t, &defaults.Host.SweepItems, 2)
	g := newLatch(t)
	g.client(1, g.now, "defer")
	g.stream(1, call(a, 1, 0, "defer"), call(a, 2, 1, grid.MethodAbandon))
	g.expect(g.outcomes(), "[]") // it is an ordinary call, which the service defers
	g.expect(g.abandon(1, grid.Abandon{OlderThan: -1}), "1 rejected not an order to abandon replies")
	g.expect(g.abandon(2, grid.Abandon{}), "1 no reply, 2 ended 2 and more")
	g.expect(g.abandon(3, grid.Abandon{}), "3 ended 1")
}

func TestAPlainTicketEndsOnceItsClientHasNotAskedForASessionsLife(t *testing.T) {
	g := newLatch(t)
	stamp := g.now
	g.client(1, stamp, "defer")
	g.client(2, stamp, "poll")
	for range 3 {
		g.passSeconds(grid.SessionTTL - time.Second)
		g.restart()
		g.expect(g.client(1, stamp, "defer"), "")
	}
	g.passSeconds(grid.SessionTTL + 3*time.Second)
	g.expect(g.told(), "1 no reply")
	g.expect(g.host.rows[a].service.tickets.Len(), "1")
}

func TestAWithdrawalEndsOnlyAPlainTicket(t *testing.T) {
	g := newLatch(t)
	g.client(1, g.now, "defer")
	g.client(2, g.now, "poll")
	for number := range uint64(2) {
		g.sendToA(grid.ClientCall{Number: number + 1, FirstSent: g.now, Deadline: grid.Withdrawn})
	}
	g.wait(time.Second)
	g.expect(g.told(), "1 no reply")
	g.expect(g.publish(), "1 rejected "+sandbox.ErrNoTicket.Error())
}

// A client withdraws its call because an outage has lasted long. The outcome's handler must still find the ticket.
func TestAWithdrawalWaitsForTheCallThatServesItsTicket(t *testing.T) {
	g := newBench(t)
	g.handler = relayOr(nil)
	stamp := g.now
	g.client(1, stamp, "relay")
	g.sendToA(grid.ClientCall{Number: 1, FirstSent: stamp, Deadline: grid.Withdrawn})
	g.passSeconds(time.Hour)
	g.stream(1, outcomeFromFar(1, grid.Replied, nil))
	g.expect(g.told(), "1 replied old")
}

// The client can't acknowledge the later outcomes while its first call is open, so they fill the service, which drops that call's record.
func TestAPlainTicketOutlastsTheOutcomesBehindIt(t *testing.T) {
	lower(t, &defaults.Host.MaxSavedBytes, 1<<20)
	g := newBench(t)
	stamp := g.now
	g.client(1, stamp, "defer")
	for n := uint64(2); !strings.HasSuffix(g.client(n, g.now, "large"), "busy"); n++ {
		g.wait(10 * time.Millisecond)
	}
	for range 10 {
		g.passSeconds(4 * time.Minute)
		g.restart()
		g.expect(g.client(1, stamp, "defer"), "")
	}
	g.expect(g.host.rows[a].service.SavedBytes, "0")
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.ReplyTo(1, []byte("news")) }
	g.expect(g.publish(), "1 replied, 1 replied news")
	g.expect(g.client(1, stamp, "defer"), "1 replied news")
}

// Its last number is a deadline, 2 minutes after it was opened, by a clock that has stood still for a day of its service's life.
func TestATicketOfFormat26KeepsItsAgeAndItsBytes(t *testing.T) {
	g := newLatch(t)
	g.client(1, g.now, "defer")
	s := g.host.rows[a].service
	s.shift, s.ticketShift = 24*time.Hour, 24*time.Hour
	s.save()
	key, deadline := tickets.ID(1).AppendKey(nil), g.now.Add(time.Minute)
	old := wire.Uint(wire.Uint(wire.Uint(append([]byte{0, 0}, make([]byte, 16)...), 1), g.now), deadline)
	s.tickets.Restore(key, old, store.SumOf(key, old))
	g.expect(string(s.tickets.Find(1).AppendValue(nil)) == string(old), "true")
	g.expect(s.ticketAge(s.tickets.Find(1), g.now), "1m0s")
	g.passSeconds(4 * time.Minute)
	g.expect(g.overdue(), "[a 1]")
	g.expect(g.publish(), "1 replied, 1 replied news")
}

// They may be in a stream when its groups are upgraded. The inquiry must not reject the second call, which is on its way.
func TestQuestionsOfFormat26AreDropped(t *testing.T) {
	g := newBench(t)
	g.stream(1, call(a, 1, 0, "set"), []byte{12, 0, 0, 0, 0, 0, 1}, []byte{13, 0, 0, 0, 0}, []byte{14, 1, 1, 3, 1})
	g.stream(1, (&grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Body: []byte{1, 2}}).Append(nil), call(a, 2, 1, "set"))
	g.expect(fmt.Sprint(g.outcomes(), len(g.host.parked)), "[1:replied 2:replied] 0")
}

// Those that call it first take far more than their share will be once all have called. Group 1 takes the calls, and far answers none.
func TestACalleeThatNeverRepliesLeavesItsCallersRoomForOtherCalls(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 8<<20)
	g := newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Caller != "" {
			return nil
		}
		return h.Call(m.Method, []byte("get"), make([]byte, 32<<10), nil, nil, 0)
	}
	numbers := map[grid.ServiceID]uint64{}
	hasRoom := func(from grid.ServiceID, callee string) bool {
		numbers[from]++
		c := grid.ClientCall{To: from, Epoch: 1, Number: numbers[from], FirstSent: g.now, Method: []byte(callee)}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		g.wait(time.Millisecond)
		return g.told() == fmt.Sprint(c.Number, " replied")
	}
	const first, last = 4, 40
	for id := grid.ServiceID(first); id <= last; id++ {
		g.rows(&control.Row{Service: uint32(id), Address: fmt.Sprint(id), Epoch: 1, Module: g.host.rows[a].service.module[:]})
		for hasRoom(id, "far") {
		}
	}
	g.passSeconds(grid.OverdueReply + 2*time.Second)
	g.restart()
	for id := grid.ServiceID(first); id <= last; id++ {
		if other, stuck := hasRoom(id, "b"), hasRoom(id, "far"); !other || stuck {
			t.Fatalf("service %d has room for a call to b: %v; to far: %v", id, other, stuck)
		}
	}
}

func TestOneTenantsOverdueRepliesDoNotHideAnothers(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 2*namedOverdue)
	g.deployFor("zeta", 30, 1)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		_, err := h.Defer()
		return err
	}
	for id := range grid.ServiceID(2 * namedOverdue) {
		g.callAs(ann, 10+id, "m", "")
	}
	g.wait(time.Second)
	g.callAs(grid.NewCaller("zeta", "zoe", false), 30, "m", "")
	named := g.host.describeOverdue(g.now.Add(2*grid.OverdueReply), nil).GetNamed()
	g.expect(len(named), fmt.Sprint(namedOverdue+1))
	g.expect(named[len(named)-1].Address, "zeta:30")
}
