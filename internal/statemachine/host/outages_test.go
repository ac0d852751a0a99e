package host

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/knownbug"
)

// passInTouch is passSeconds in which group 1 acknowledges all that it is sent.
func (g *bench) passInTouch(d time.Duration) {
	for end := g.now.Add(d); g.now < end; {
		g.stayUp(time.Second)
		g.acknowledgeAll(1)
	}
}

// The service is up for 100 s in all, a little at a time, and an outage follows each. It then gets the rest of its time, and no more than all of it.
func TestManyOutagesDoNotUseUpTheTimeForAReply(t *testing.T) {
	move := uint64(0)
	freezeFor := func(d time.Duration) func(*bench) {
		return func(g *bench) {
			move++
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: move, Service: uint32(a), Destination: 1}}}).Encode())
			g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}}
			for _, stage := range []control.Ready_Stage{control.Ready_NEAR, control.Ready_VERIFIED} {
				g.stream(1, (&control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: move, Stage: stage}}}).Encode())
			}
			g.expect(g.host.rows[a].service.frozen(), "true")
			g.wait(d)
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: move}}}).Encode())
		}
	}
	for name, outage := range map[string]func(*bench){
		"long pauses":   func(g *bench) { g.wait(time.Minute) },
		"short pauses":  func(g *bench) { g.wait(1600 * time.Millisecond) },
		"long freezes":  freezeFor(time.Minute),
		"short freezes": freezeFor(700 * time.Millisecond),
		"elections": func(g *bench) {
			if _, err := g.machine.Apply(machine.Opened{}); err != nil {
				g.t.Fatal(err)
			}
			g.restart()
			g.wait(700 * time.Millisecond)
		},
		"of a callee": func(g *bench) { g.passSeconds(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newBenchWithoutRoll(t)
			if name == "of a callee" {
				g.client(1, g.now, "ask")
				g.told()
			} else {
				g.client(1, g.now, "set")
			}
			g.client(2, g.now, "defer")
			for range 100 {
				g.acknowledgeAll(1)
				g.passInTouch(time.Second)
				outage(g)
			}
			g.expect(g.told(), "")
			g.passInTouch(grid.MaxReplyWait * 13 / 12)
			g.expect(g.told(), "2 no reply")
		})
	}
}

// Group 1 has taken the call, and goes down before it answers. The call was made by another handler, so it doesn't serve the ticket.
func TestADeferredReplyOutlastsAnOutageOfAGroupThatHasTakenACall(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.client(1, g.now, "ask")
	g.client(2, g.now, "defer")
	g.acknowledgeAll(1)
	g.passSeconds(time.Hour)
	g.expect(g.told(), "")
	g.atMost("bytes for the group that is down", g.host.env.Streams.Backlog(1), 100)
	g.passInTouch(grid.MaxReplyWait * 13 / 12)
	g.expect(g.told(), "2 no reply")
}

// chain gives the group the services "4" to "9". A call of a method "defer" is never answered, and any other is the address of a service to call that on.
func (g *bench) chain() (send func(to grid.ServiceID, method string)) {
	for id := uint32(4); id <= 9; id++ {
		g.rows(&control.Row{Service: id, Address: string(rune('0' + id)), Epoch: 1, Module: g.host.rows[a].service.module[:]})
	}
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if string(m.Method) == "defer" {
			_, err = h.Defer()
			return err
		}
		return h.Call(m.Method, []byte("defer"), nil, nil, nil, 0)
	}
	session := uint64(0)
	return func(to grid.ServiceID, method string) {
		session++
		g.calls(1, func(_ uint64, c *grid.ClientCall) { c.To, c.Session[0], c.Method = to, session, []byte(method) })
		g.wait(time.Millisecond)
		g.told()
	}
}

// Each service waits for a call that another of its handlers has made, and only the last of those is to the service that can't run.
func TestADeferredReplyOutlastsAnOutageFarDownAChain(t *testing.T) {
	for _, last := range []string{"far", "a"} {
		g := newBenchWithoutRoll(t)
		send, end := g.chain(), func() {}
		if last == "a" {
			end = g.freezeA()
		}
		send(4, "defer")
		for id, next := range []string{"5", "6", "7", "8", "9", last} {
			send(grid.ServiceID(4+id), next)
		}
		g.acknowledgeAll(1)
		for range 1200 {
			if g.stayUp(500 * time.Millisecond); last == "a" {
				g.acknowledgeAll(1)
			}
		}
		g.expect(g.told(), "")
		end()
		g.passInTouch(grid.MaxReplyWait * 13 / 12)
		g.expect(g.told(), "1 no reply")
	}
}

// They have told each other of an outage, and must not go on doing so.
func TestServicesThatHaveForgottenToAnswerEachOtherDoNotWaitForEver(t *testing.T) {
	g := newBenchWithoutRoll(t)
	send := g.chain()
	send(4, "5")
	send(5, "4")
	send(5, "far")
	g.passSeconds(time.Hour)
	g.expect(g.host.rows[4].service.tickets.Len()+g.host.rows[5].service.tickets.Len(), "2")
	g.passInTouch(grid.MaxReplyWait * 13 / 12)
	g.expect(g.host.rows[4].service.tickets.Len()+g.host.rows[5].service.tickets.Len(), "0")
}

// The callee passes back what it is told in the same entry, and each message takes half a second. The test of twins found this.
func TestWordOfAnOutageDoesNotGoRoundForEver(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.client(1, g.now, "ask")
	g.client(2, g.now, "defer")
	for left, rounds := uint64(g.host.standstill()), 0; left > 0; rounds++ {
		g.atMost("rounds", rounds, 100)
		g.acknowledgeAll(1)
		g.now, g.sent = g.now.Add(500*time.Millisecond), nil
		g.stream(1, (&grid.Message{Kind: grid.KindStandsStill, To: a, Epoch: 1, From: far, Number: left}).Append(nil),
			(&grid.Message{Kind: grid.KindAskAfter, To: a, Epoch: 1, From: far}).Append(nil))
		left = 0
		for _, m := range g.sent {
			if m.Kind == grid.KindStandsStill {
				left = m.Number
			}
		}
	}
}

// The stream carries less than the questions need, but never falls silent. The test of twins found this too.
func TestQuestionsAfterCalleesDoNotPileUpOnASlowStream(t *testing.T) {
	lower(t, &defaults.Machine.LongStreamBytes, 1)
	lower(t, &defaults.Machine.SliceBytes, 1)
	g := newBenchWithoutRoll(t)
	send, streams := g.chain(), &g.host.env.Streams
	for id := grid.ServiceID(4); id <= 9; id++ {
		send(id, "far")
		send(id, "defer")
	}
	for range 100 {
		g.now = g.now.Add(500 * time.Millisecond)
		g.apply(machine.Inputs{}.Ack(1, streams.Acked(1)+1))
	}
	g.atMost("bytes on the stream", streams.Backlog(1), 100)
}

// A group that a has left is down, and has the call.
func TestACalleeThatLacksACallSaysThatItStandsStill(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.stream(1, call(a, 1, 0, "defer"))
	for lacking := range uint64(2) {
		g.stream(1, (&grid.Message{Kind: grid.KindAskAfter, To: a, Epoch: 1, From: far, Number: 1 + lacking}).Append(nil))
		g.expect(uint64(len(g.sent)) == lacking, "true")
	}
}

func TestADeferredReplyWaitsWhileFullDisksLeaveOutcomesInTheirStreams(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.client(1, g.now, "ask")
	g.client(2, g.now, "defer")
	g.grant(diskspace.Outcome, -1)
	g.passInTouch(time.Hour)
	g.expect(g.told(), "")
}

// Each costs a millisecond. Seed 190 of the simulation found this.
func TestAForgottenReplyEndsAmongEndlessElections(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	for end := g.now.Add(grid.MaxReplyWait * 13 / 12); g.now < end; g.stayUp(time.Second) {
		if _, err := g.machine.Apply(machine.Opened{}); err != nil {
			t.Fatal(err)
		}
		g.wait(time.Millisecond)
	}
	g.expect(g.told(), "1 no reply")
}

// The group is up for a tenth of a second between pauses, none of which is long enough for an election.
func TestManyHitchesDoNotUseUpTheTimeForAReply(t *testing.T) {
	for _, hitch := range []time.Duration{150, 400, 900, 1400} {
		g := newBenchWithoutRoll(t)
		g.client(1, g.now, "defer")
		for range 600 {
			g.wait(hitch * time.Millisecond)
			g.wait(100 * time.Millisecond)
		}
		g.expect(g.told(), "")
	}
}

func TestThousandsOfHitchesDoNotUseUpTheTimeForAReply(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	for range 3000 {
		g.wait(time.Second)
		g.wait(time.Millisecond)
	}
	g.expect(g.told(), "")
}

// A sound group with 40 calls a second has the same log.
func TestPausesTooShortToBeSeenDoNotUseUpTheTimeForAReply(t *testing.T) {
	if knownbug.Open(t, "L18", `got 1 no reply, want`) {
		return
	}
	g := newBenchWithoutRoll(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	for range 3000 {
		g.wait(50 * time.Millisecond)
		g.wait(time.Millisecond)
	}
	g.expect(g.told(), "")
}

func TestAForgottenReplyEndsThoughEveryPulseIsLate(t *testing.T) {
	if knownbug.Open(t, "S1033", `got , want 1 no reply`) {
		return
	}
	expectNoReplyAmongLateEntries(t, nil)
}

func TestAForgottenReplyEndsThoughEveryEntryIsASecondsWork(t *testing.T) {
	expectNoReplyAmongLateEntries(t, &control.Observations{ReplayMicros: 1e6})
}

func expectNoReplyAmongLateEntries(t *testing.T, observations *control.Observations) {
	g := newBenchWithoutRoll(t)
	g.farIsUp, g.observations = true, observations
	g.client(1, g.now, "defer")
	for range grid.MaxReplyWait * 13 / 12 / (defaults.Host.ReplyGap.Get() / momentsPerGap) {
		g.wait(time.Second)
	}
	g.expect(g.told(), "1 no reply")
}

// A line is several groups. In each, a has put off a reply, and another of its handlers has called a in the next group, which it knows
// as "next". To that one it is "far". Only the questions after callees, roll calls and their answers are carried.
type line struct {
	groups []*bench
	paused *bench
	circle bool          // the last calls the first
	link   time.Duration // that a message takes
	ways   map[*bench][]carried
	now    grid.Time
}

type carried struct {
	at      grid.Time
	from    grid.GroupID
	message []byte
	caller  *bench // of the roll
}

const next grid.ServiceID = 4

// newLine leaves the last service with no ticket, unless it is a circle.
func newLine(t *testing.T, length int, circle bool, link time.Duration) *line {
	l := &line{circle: circle, link: link, ways: map[*bench][]carried{}}
	for i := range length {
		g := newBench(t)
		g.rows(&control.Row{Service: uint32(next), Address: "next", Owner: 2, Epoch: 1})
		g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
			switch string(m.Method) {
			case "defer":
				_, err = h.Defer()
			case "ask":
				err = h.Call([]byte("next"), []byte("get"), nil, nil, nil, 0)
			}
			return err
		}
		if g.stream(1, call(a, 1, 0, "get")); circle || i < length-1 {
			g.client(1, g.now, "ask")
			g.client(2, g.now, "defer")
		}
		l.groups, l.now = append(l.groups, g), g.now
	}
	return l
}

// pass gives each group that isn't paused an entry whenever a message or a pulse is due, to within 50 ms.
func (l *line) pass(d time.Duration) {
	for end := l.now.Add(d); l.now < end; {
		l.now = l.now.Add(50 * time.Millisecond)
		for i, g := range l.groups {
			if g == l.paused {
				continue
			}
			for g.now = l.now; len(l.ways[g]) > 0 && l.ways[g][0].at <= l.now; l.ways[g] = l.ways[g][1:] {
				c, sent := l.ways[g][0], len(g.sent)
				g.stream(c.from, c.message)
				for _, m := range g.sent[sent:] {
					if m.To == 0 && m.Kind == grid.KindStandsStill {
						l.carry(c.caller, 2, &m, nil)
					}
				}
			}
			if g.host.nextAlarm() <= l.now {
				g.apply(nil)
			}
			before, after := l.groups[(i+len(l.groups)-1)%len(l.groups)], l.groups[(i+1)%len(l.groups)]
			if g.acknowledgeAll(1); after != l.paused {
				g.acknowledgeAll(2)
			}
			if slices.ContainsFunc(g.sent, func(m grid.Message) bool { return m.To == 0 && m.Kind == grid.KindAskAfter }) {
				for _, other := range slices.Concat(l.groups[:i], l.groups[i+1:]) {
					l.carry(other, 1, &grid.Message{Kind: grid.KindAskAfter, Body: wire.Uint(nil, 1)}, g)
				}
			}
			for _, m := range g.sent {
				if m.To == 0 {
					continue
				}
				switch m.To, m.From = a, far; m.Kind {
				case grid.KindAskAfter:
					l.carry(after, 1, &m, nil)
				case grid.KindStandsStill:
					m.From = next
					l.carry(before, 2, &m, nil)
				}
			}
			g.sent = nil
		}
	}
}

func (l *line) carry(to *bench, from grid.GroupID, m *grid.Message, caller *bench) {
	l.ways[to] = append(l.ways[to], carried{l.now.Add(l.link), from, m.Append(nil), caller})
}

// hitch pauses the last group so many times, and has it up for a tenth of a second after each.
func (l *line) hitch(times int, length time.Duration) {
	last := l.groups[len(l.groups)-1]
	for i := range times {
		l.paused = last
		l.pass(length)
		l.paused = nil
		if l.pass(100 * time.Millisecond); i%50 == 0 {
			last.restart()
		}
	}
}

// The hitches take 150 s in all. The first service then gets the rest of its time, and no more than all of it.
func TestManyHitchesOfACalleesGroupDoNotUseUpTheTimeForAReply(t *testing.T) {
	for _, c := range []struct {
		groups      int
		circle      bool
		link, hitch time.Duration
	}{{2, false, 0, 900}, {2, false, 0, 400}, {2, false, 300, 900}, {4, false, 50, 900}, {2, true, 0, 900}, {3, true, 500, 900}} {
		l := newLine(t, c.groups, c.circle, c.link*time.Millisecond)
		first := l.groups[0]
		l.hitch(int(150_000/c.hitch), c.hitch*time.Millisecond)
		first.expect(first.told(), "")
		l.pass(grid.MaxReplyWait * 13 / 12)
		first.expect(first.told(), "2 no reply")
		l.pass(grid.MaxReplyWait / 12)
		for _, g := range l.groups {
			g.expect(g.host.rows[a].service.nextPulse() == grid.Never && g.host.nextWatch() == grid.Never, "true")
		}
	}
}

// For the second ticket, the callee's group is asked when it has had no entry for half an hour. The caller has been calling the roll
// for some time by then: it would be owed nothing from before that.
func TestALongLinkIsNoHitch(t *testing.T) {
	l := newLine(t, 2, false, 600*time.Millisecond)
	caller, both := l.groups[0], l.groups
	l.pass(grid.MaxReplyWait * 13 / 12)
	caller.expect(caller.told(), "2 no reply")
	caller.expect(caller.host.rows[a].service.stoodStill, "0s")

	l.pass(time.Minute)
	l.groups = both[:1]
	l.pass(time.Hour / 2)
	caller.client(1, caller.now, "defer") // in a new session
	l.pass(grid.MaxReplyWait / 4)
	l.groups = both
	l.pass(grid.MaxReplyWait * 10 / 12)
	caller.expect(caller.told(), "1 no reply")
	caller.expect(caller.host.rows[a].service.stoodStill, "0s")
}

// Several callees may between them always be in a hitch.
func TestAForgottenReplyEndsThoughItsCalleesAlwaysHaveHitches(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	word := grid.Message{Kind: grid.KindStandsStill, Body: wire.Uint(wire.Uint(nil, time.Hour), 0)}
	for range grid.MaxReplyWait * 13 / 12 / (defaults.Host.ReplyGap.Get() / momentsPerGap) {
		g.stayUp(time.Second)
		g.stream(1, word.Append(nil))
	}
	g.expect(g.told(), "1 no reply")
}

// strandOutcome has a come from group 2, which took the outcome of its call to b, and went down before it had passed that on. The
// outcome is to bring a reply that another handler has put off. It returns what the client is told.
func (g *bench) strandOutcome(deleteCallee bool) string {
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "defer":
			_, err = h.Defer()
		case "ask":
			err = h.Call([]byte("b"), []byte("get"), nil, []byte("heard"), nil, 0)
		case "heard":
			err = h.ReplyTo(1, nil)
		}
		return err
	}
	g.client(1, g.now, "defer")
	g.host.rows[b].service.restUntil = g.now.Add(time.Millisecond)
	g.expect(g.client(2, g.now, "ask"), "2 replied")
	g.host.rows[a].Owner = 2
	g.wait(time.Millisecond)
	g.expect(g.outcomes(), "[1:replied]")
	g.acknowledgeAll(2)
	if deleteCallee { // and take its copy: only the stand-in for a destroyed one has none
		callee := g.host.rows[b].service
		callee.incoming.Begin(&grid.Message{From: a, Number: 1, Received: 1}, callee.askCallerAt())
		g.rows(&control.Row{Service: 2, Address: "b", Epoch: 1, Deleted: true})
		g.expect(g.copies(b, a), "0")
	}
	g.host.rows[a].Route = grid.Route{Epoch: 2}
	g.passSeconds(2 * grid.MaxReplyWait)
	return g.told()
}

func TestADeferredReplyOutlastsAnOutageOfAGroupThatItsServiceHasLeft(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.expect(g.strandOutcome(false), "1 replied")
}

func TestADeferredReplyOutlastsThatOutageThoughTheCalleeHasNoCopy(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.expect(g.strandOutcome(true), "")
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 2})
	g.restart()
	g.passSeconds(2 * grid.MaxReplyWait)
	g.stream(2, (&grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 2, From: b, Number: 1, Status: grid.Replied}).Append(nil))
	g.expect(g.told(), "1 replied")
}

// The callee has moved. It has put off its reply to one call, and has answered the other, by a group that is now down.
func TestTheTimeForAReplyStandsStillOnlyWhileAGivenOutcomeIsOnItsWay(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if string(m.Method) == "defer" {
			_, err = h.Defer()
			return err
		}
		return h.Call([]byte("far"), []byte("get"), nil, nil, nil, 0)
	}
	g.client(1, g.now, "ask")
	g.client(2, g.now, "ask")
	g.client(3, g.now, "defer")
	g.rows(&control.Row{Service: 3, Address: "far", Owner: 1, Epoch: 3})
	g.passInTouch(10 * time.Second)
	g.expect(len(slices.DeleteFunc(g.sent, func(m grid.Message) bool { return m.Kind != grid.KindInquiry })), "1")
	given := (&grid.Message{Kind: grid.KindGiven, To: a, Epoch: 1, From: far, Number: 2, Body: []byte{1}}).Append(nil)
	g.stream(1, given, given)
	g.passInTouch(2 * grid.MaxReplyWait)
	g.expect(g.told(), "")
	g.stream(2, outcomeFromFar(2, grid.Replied, nil))
	g.passInTouch(grid.MaxReplyWait * 13 / 12)
	g.expect(g.told(), "3 no reply")
}

// Each has put off its reply to the other, and says so when it is asked after the move.
func TestServicesThatHaveMovedAndForgottenEachOtherDoNotWaitForEver(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.farIsUp = true
	send := g.chain()
	send(4, "5")
	send(5, "4")
	g.host.rows[4].Epoch, g.host.rows[5].Epoch = 2, 3
	g.passSeconds(grid.MaxReplyWait * 13 / 12)
	g.expect(g.host.rows[4].service.tickets.Len()+g.host.rows[5].service.tickets.Len(), "0")
}

// The second call is on its way. The question must not be taken for an inquiry, which would reject it.
func TestAskingForCopiesSettlesNoCall(t *testing.T) {
	g := newBenchWithoutRoll(t)
	g.stream(1, call(a, 1, 0, "set"))
	g.stream(1, (&grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Body: []byte{1, 2}}).Append(nil), call(a, 2, 1, "set"))
	g.expect(g.outcomes(), "[1:replied 1:replied 2:replied]")
}
