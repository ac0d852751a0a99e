package host

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

func callHaving(number, received uint64) []byte {
	m := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: number, After: number - 1, Received: received, Method: []byte("set"), Body: fmt.Append(nil, number)}
	return m.Append(nil)
}

func (g *bench) copies(callee, caller grid.ServiceID) (n int) {
	g.host.rows[callee].service.incoming.EachRetained(caller, func(uint64, grid.Status, []byte) { n++ })
	return n
}

// expectRetained counts a's copies after a restart. Each must be in its caller's record, or in a pair that is counted.
func (g *bench) expectRetained(copies int64) {
	g.t.Helper()
	g.restart()
	s, found := g.host.rows[a].service, 0
	for caller := range s.incoming.Callers {
		found += g.copies(a, caller)
	}
	var stored, listed store.Sum
	g.store.Scan(s.space, []byte{record.TagRetained}, []byte{record.TagRetained + 1}, func(key, value []byte) bool {
		stored = stored.Plus(store.SumOf(key, value))
		return true
	})
	s.incoming.ScanStored(nil, func(key, value []byte) bool {
		listed = listed.Plus(store.SumOf(key, value))
		return true
	})
	g.expect(fmt.Sprint(found, stored, stored.Bytes), fmt.Sprint(copies, listed, s.retainedBytes))
}

func TestACalleeKeepsAnOutcomeUntilItsCallerHasIt(t *testing.T) {
	lower(t, &defaults.Host.RetainedOutcomes, 3)
	g := newBench(t)
	g.stream(1, callHaving(1, 0), callHaving(2, 0), callHaving(3, 1))
	g.expectRetained(2)
	g.sent = nil
	g.stream(1, inquiry(2, 3))
	g.expect(fmt.Sprintf("%s %s", g.sent[0].Body, g.sent[1].Body), "1 2")
	g.expect(g.outcomes(), "[2:replied 3:replied]")

	g.stream(1, callHaving(4, 1), callHaving(5, 1))
	g.expectRetained(4)
	g.sent = nil
	g.stream(1, inquiry(2, 3, 4, 5))
	g.expect(g.outcomes(), "[2:replied 3:replied 4:replied 5:replied]")

	g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: 5}).Append(nil))
	g.expectRetained(0)
	g.expect(g.host.rows[a].service.incoming.Len(), "0")
	g.expect(g.ran, "[a:1 a:2 a:3 a:4 a:5]")
}

// The first call stays unanswered, so no later one says that its caller has had anything. One outcome never arrives.
func TestCopiesAreDroppedOnlyOnTheirCallersWord(t *testing.T) {
	lower(t, &defaults.Host.RetainedOutcomes, 20)
	lower(t, &defaults.Host.HistoryBytes, 1000)
	g := newBench(t)
	g.stream(1, call(a, 1, 0, "defer"))
	answer := func(place, latest uint64) {
		g.stream(1, (&grid.Message{Kind: grid.KindLacks, To: a, Epoch: 1, From: far, Number: place, Body: append(wire.Uint(nil, latest), 1, 7)}).Append(nil))
	}
	for number := uint64(2); number <= 1000; number++ {
		g.sent = nil
		g.stream(1, callHaving(number, 0))
		if last := g.sent[len(g.sent)-1]; last.Kind == grid.KindWhichLack {
			answer(last.Number, number)
		}
		g.atMost("copies", g.copies(a, far), 20)
	}
	answer(1<<40, 999) // it may be of a record that has since been forgotten
	g.expectShelvesCounted()
	g.sent = nil
	g.stream(1, inquiry(1, 7, 1000))
	g.expect(g.outcomes(), "[7:replied 1000:replied]")
}

// Both ends are here, and there are more copies than one step drops.
func TestACallerSaysWhichOutcomesItLacks(t *testing.T) {
	lower(t, &defaults.Host.RetainedOutcomes, 5000)
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch {
		case m.Self == "a":
			for range map[string]int{"d": 1, "hundred": 100}[string(m.Method)] {
				err = errors.Join(err, h.Call([]byte("b"), m.Method, nil, nil, nil, 0))
			}
		case string(m.Method) == "d":
			_, err = h.Defer()
		}
		return err
	}
	g.client(1, g.now, "d")
	for number := range uint64(200) {
		g.expect(g.client(2+number, g.now, "hundred"), fmt.Sprint(2+number, " replied"))
		g.drain(nil)
		g.atMost("copies", g.copies(b, a), 5100)
	}
	g.expect(g.host.waitingPool().Used, "0")
}

// Many callers that each have one would otherwise fill the disks until they are asked for their consent.
func TestACalleeAsksAtOnceAboutALargeCopyThatHasNoRoom(t *testing.T) {
	lower(t, &defaults.Host.HistoryBytes, 1)
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self == "a" {
			return h.Call([]byte("b"), []byte("get"), nil, nil, nil, 0)
		}
		return h.Reply(make([]byte, 100<<10))
	}
	g.client(1, g.now, "ask")
	g.passSeconds(5 * time.Second)
	g.expect(fmt.Sprint(g.host.rows[b].service.incoming.LastRun(a), g.copies(b, a), g.host.rows[b].service.retainedBytes), "1 0 0")
}

func TestACalleeOnFullDisksKeepsCopiesAndGivesNoLargeReply(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "large" {
			return h.Reply(make([]byte, grid.MaxBodyBytes))
		}
		return h.Reply(m.Body)
	}
	g.grant(diskspace.ClientCall, -1)
	g.stream(1, call(a, 1, 0, "get"), call(a, 2, 1, "large"))
	g.drain(nil)
	g.expect(g.outcomes(), "[1:replied 2:rejected]")
	g.stream(1, inquiry(1, 2))
	g.expect(g.outcomes(), "[1:replied 2:rejected]")
}

// Each caller reads a batch, and has all of it but the first outcome of the first. What frees a copy needs space too.
func TestSmallCopiesDoNotUseUpTheReserve(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		return h.Reply(make([]byte, defaults.Host.SmallReplyBytes.Get()))
	}
	for from := far; from < 50; from++ {
		g.rows(&control.Row{Service: uint32(from), Address: fmt.Sprint("caller", from), Owner: 1, Epoch: 1})
		g.grant(diskspace.Write, -1)
		g.sent = nil
		for n := range uint64(calls.LeastToAsk - 1) {
			g.stream(1, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: from, Number: n + 1, After: n, Method: []byte("get")}).Append(nil))
		}
		for i := 0; i < len(g.sent); i++ {
			if m := g.sent[i]; m.Kind == grid.KindWhichLack {
				answer := grid.Message{Kind: grid.KindLacks, To: a, Epoch: 1, From: from, Number: m.Number, Body: []byte{calls.LeastToAsk - 1}}
				if from == far {
					answer.Body = append(answer.Body, 1)
				}
				g.stream(1, answer.Append(nil))
			}
			g.atMost("messages", len(g.sent), 2*calls.LeastToAsk)
		}
		g.acknowledgeAll(1)
		g.atMost("bytes of copies", int(g.host.rows[a].service.retainedBytes), defaults.Host.ReserveBytes.Get())
	}
	g.sent = nil
	g.stream(1, inquiry(1))
	g.expect(g.outcomes(), "[1:replied]")
}

// deleteWithCopies gives a 2 MB of copies, for two callers, and deletes it with so much space to spare. It returns the space that a had.
func (g *bench) deleteWithCopies(spare int64) store.SpaceID {
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 1, Epoch: 1})
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply(make([]byte, 1000)) }
	for n := uint64(1); n <= 1000; n++ {
		g.stream(1, callHaving(n, min(n-1, 2)), (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: n, After: n - 1}).Append(nil))
		g.acknowledgeAll(1)
	}
	g.expectRetained(1998)
	old := g.host.rows[a].service.space
	g.grant(diskspace.SmallOutcome, spare)
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	for g.host.rows[a].service.deletion != nil {
		g.restart()
		g.wait(time.Millisecond)
	}
	g.sent = nil
	return old
}

func TestAnOutcomeOutlivesItsCalleesDelete(t *testing.T) {
	g := newBench(t)
	g.expect(g.deleteWithCopies(3<<20) != g.host.rows[a].service.space, "true")
	g.expectRetained(1998)
	g.expectShelvesCounted()
	g.expect(g.host.disk.Usage().Allows(diskspace.SmallOutcome), "true")
	g.stream(1, callHaving(1001, 2), inquiry(3, 1000, 1001))
	g.drain(nil)
	g.expect(g.outcomes(), "[1001:rejected 3:replied 1000:replied 1001:rejected]")

	for from, last := range map[grid.ServiceID]uint64{far: 1001, 4: 1000} {
		for range 1000 {
			g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: from, Number: last}).Append(nil))
		}
	}
	g.expectRetained(0)
	g.expectShelvesCounted()
}

// fillSpace gives a all that a delete is to free: data, a timer, a kept outcome, a shelved outcome and a mark.
func (g *bench) fillSpace() {
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind != sandbox.KindCall {
			return sandbox.ErrTrap
		}
		return errors.Join(h.Put([]byte("k"), make([]byte, 100<<10)), h.SetTimer([]byte("t"), m.Now+int64(24*time.Hour), []byte("fire"), nil),
			h.Call([]byte("far"), []byte("get"), nil, []byte("heard"), nil, 0))
	}
	g.client(1, g.now, "fill")
	g.acknowledgeAll(1)
	g.stream(1, outcomeFromFar(1, grid.Replied, make([]byte, 100<<10)))
	g.passSeconds(defaults.Client.SessionTTL.Get() + 2*defaults.Client.OutcomeTTL.Get())
	g.expect(g.tags(), "_abcdhtu")
}

// tags returns those of a's keys, as a move would read them from the disk. It leaves out the records of its callees.
func (g *bench) tags() (tags string) {
	g.restart()
	page, err := g.store.ReadPage(g.host.rows[a].service.space, nil, 1<<30)
	g.expect(errors.Join(err, store.EachPair(page.Pairs, func(key, _ []byte) error {
		if key[0] != record.TagCallee && !strings.HasSuffix(tags, string(key[:1])) {
			tags += string(key[:1])
		}
		return nil
	})), "<nil>")
	return tags
}

// The callers are silent.
func TestCopiesThatDoNotFitDoNotKeepADeleteFromFreeingSpace(t *testing.T) {
	for _, spare := range []int64{1 << 20, -testReserve} {
		g := newBench(t)
		g.fillSpace()
		old := g.deleteWithCopies(spare)
		g.passSeconds(time.Minute)
		g.expect(g.tags(), "`hl")
		g.expect(g.host.disk.Usage().Spare(diskspace.SmallOutcome), fmt.Sprint(spare))
		g.expectRetained(1998)
		g.expectShelvesCounted()

		g.grant(diskspace.SmallOutcome, 3<<20)
		g.passSeconds(time.Minute)
		g.expectRetained(1998)
		g.expectShelvesCounted()
		g.expect(len(g.store.ScanPage(old, nil, 100).Pairs), "0")
	}
}

func TestAnOutcomeOutlivesItsCalleesDeleteOnFullDisks(t *testing.T) {
	g := newBench(t)
	g.deleteWithCopies(1 << 20)
	g.stream(1, inquiry(3))
	g.expect(g.outcomes(), "[3:replied]")
}

func TestAStrippedServiceIsBuriedWhenItsCopiesHaveGone(t *testing.T) {
	g := newBench(t)
	old := g.deleteWithCopies(-1)
	g.stream(1, callHaving(1001, 2), inquiry(3, 1001))
	g.drain(nil)
	g.expect(g.outcomes(), "[1001:rejected 3:replied 1001:rejected]")
	for from, last := range map[grid.ServiceID]uint64{far: 1001, 4: 1000} {
		for range 1000 {
			g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: from, Number: last}).Append(nil))
		}
	}
	g.passSeconds(time.Minute)
	g.expectRetained(0)
	g.expectShelvesCounted()
	g.expect(len(g.store.ScanPage(old, nil, 100).Pairs), "0")
}

// The outcomes come out of order, and calls to b lie between those to far.
func TestACallSaysWhichOutcomesItsCallerHasHad(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self == "a" {
			_ = h.Call([]byte("far"), []byte("get"), nil, nil, nil, 0)
			_ = h.Call([]byte("b"), []byte("get"), nil, nil, nil, 0)
		}
		return h.Reply(nil)
	}
	for i, step := range []struct{ ends, received uint64 }{{0, 0}, {0, 0}, {3, 0}, {1, 4}, {5, 6}} {
		g.stream(1, outcomeFromFar(step.ends, grid.Replied, nil))
		g.restart()
		g.client(uint64(i+1), g.now, "ask")
		g.wait(time.Millisecond)
		g.expect(g.sent[len(g.sent)-1].Received, fmt.Sprint(step.received))
	}
}

func TestAHandlerThatIsCutShortBringsNoDroppedCopyBack(t *testing.T) {
	lower(t, &defaults.Host.Crowd, 0)
	g, cut := newBench(t), false
	g.host.env.Event = func(name string) { cut = cut || name == "trial cut short" }
	g.stream(1, callHaving(1, 0), callHaving(2, 0))
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		if !cut {
			return sandbox.ErrOutOfFuel
		}
		return h.Reply(nil)
	}
	g.host.slowUntil = g.now.Add(time.Minute)
	g.stream(1, callHaving(3, 2))
	g.passSeconds(5 * time.Second)
	g.expect(cut, "true")
	g.expectRetained(1)
	g.expectShelvesCounted()
}

// The inquiry rejects call 2, so the caller's record has to stay for ever.
func TestTheCopiesForACallerWhoseCallsWereSkippedAreFreed(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		consent := func() {
			g.sent = nil
			g.acknowledgeAll(1)
			g.passSeconds(2 * defaults.Host.ForgetAfter.Get())
			for _, m := range g.sent {
				if m.Kind == grid.KindMayForget {
					g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: m.Number}).Append(nil))
				}
			}
		}
		g.stream(1, callHaving(1, 0), inquiry(1, 2))
		g.flushTwice(restarts)
		g.expectRetained(2)
		consent()
		g.expectRetained(0)
		g.stream(1, callHaving(3, 2))
		g.expectRetained(1)
		consent()
		g.expectRetained(0)
		consent()
		g.expect(len(g.sent), "0")
		g.stream(1, callHaving(2, 0))
		g.expect(g.ran, "[a:1 a:3]")
	})
}

// The caller lacks 20 large outcomes, with a small one that it has before each. It goes on with small calls, and is one or two outcomes behind.
func TestSmallCallsOnFullDisksDoNotRewriteTheCopiesThatTheirCallerLacks(t *testing.T) {
	const held, more = 40, 300
	for behind := range uint64(3) {
		g := newBench(t)
		lacks, size := map[uint64]bool{}, 0
		g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply(make([]byte, size)) }
		for n := uint64(1); n <= held; n++ {
			if size = 10; n%2 == 0 {
				size, lacks[n] = 300<<10, true
			}
			g.stream(1, callHaving(n, 0))
			g.drain(nil)
			g.acknowledgeAll(1)
		}
		g.grant(diskspace.Write, -1)
		before := g.host.Written()
		for n := uint64(held + 1); n <= held+more; n++ {
			g.sent, size, lacks[n] = nil, 10, true
			delete(lacks, max(n-behind, held+1))
			g.stream(1, callHaving(n, 0))
			for i := 0; i < len(g.sent); i++ {
				if m := g.sent[i]; m.Kind == grid.KindWhichLack {
					g.stream(1, (&grid.Message{Kind: grid.KindLacks, To: a, Epoch: 1, From: far, Number: m.Number, Body: calls.Numbers(lacks).Append(wire.Uint(nil, n))}).Append(nil))
					g.drain(nil)
				}
				g.atMost("messages", len(g.sent), 5)
			}
			g.acknowledgeAll(1)
			g.atMost("bytes written", int(g.host.Written()-before), more*500)
			g.atMost("copies", g.copies(a, far), 3*held)
		}
		g.expectShelvesCounted()
		for _, n := range slices.Sorted(maps.Keys(lacks)) {
			g.sent = nil
			g.stream(1, inquiry(n))
			g.drain(nil)
			g.expect(g.outcomes(), fmt.Sprintf("[%d:replied]", n))
			g.acknowledgeAll(1)
		}
	}
}

// Answers come late, twice and out of order, and take many steps. The callee restarts between those, and its disks fill and empty.
func TestNoAnswerAboutCopiesLosesOrDoublesOneThatIsNeeded(t *testing.T) {
	lower(t, &defaults.Host.RetainedOutcomes, 3)
	work := defaults.Host.TaskWork.Get()
	t.Cleanup(func() { defaults.Host.TaskWork.Set(work) })
	defaults.Host.TaskWork.Set(time.Microsecond)
	for seed := range uint64(10) {
		lower(t, &defaults.Host.InlineOutcomesBytes, 1<<(seed%3*5))
		g, rng := newBench(t), rand.New(rand.NewPCG(seed, 0))
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			return h.Reply(append(make([]byte, rng.IntN(2)*rng.IntN(20<<10)), m.Body...))
		}
		var latest uint64
		var answers [][]byte
		lacks, given := map[uint64]bool{}, map[uint64]string{}
		answer := func(place uint64) []byte {
			return (&grid.Message{Kind: grid.KindLacks, To: a, Epoch: 1, From: far, Number: place, Body: calls.Numbers(lacks).Append(wire.Uint(nil, latest))}).Append(nil)
		}
		for range 600 {
			waiting := slices.Sorted(maps.Keys(lacks))
			switch n := rng.IntN(20); {
			case n < 8:
				latest++
				lacks[latest] = true
				g.stream(1, callHaving(latest, append(waiting, latest)[0]-1))
			case n < 14 && len(waiting) > 0:
				if number := waiting[rng.IntN(len(waiting))]; given[number] != "" {
					delete(lacks, number)
				}
			case n < 17 && len(answers) > 0:
				g.stream(1, answers[len(answers)-1-rng.IntN(1+rng.IntN(len(answers)))])
			case n == 17:
				g.grant(diskspace.Write, int64(rng.IntN(2))<<40-1)
			case n == 18:
				g.checkpoint()
			default:
				g.expectShelvesCounted()
			}
			g.acknowledgeAll(1)
			for _, m := range g.sent {
				if m.Kind == grid.KindWhichLack {
					answers = append(answers, answer(m.Number))
				} else if m.Kind == grid.KindOutcome {
					given[m.Number] = fmt.Sprint(m.Status, string(m.Body))
				}
			}
			g.sent = nil
		}
		g.grant(diskspace.Write, 1<<40)
		g.stream(1, answer(latest))
		g.drain(nil)
		g.expectRetained(int64(len(lacks)))
		g.expectShelvesCounted()
		for _, number := range slices.Sorted(maps.Keys(lacks)) {
			if given[number] == "" {
				continue // its call ran after the last look
			}
			g.acknowledgeAll(1)
			g.sent = nil
			g.stream(1, inquiry(number))
			g.drain(nil)
			again := slices.DeleteFunc(g.sent, func(m grid.Message) bool { return m.Kind != grid.KindOutcome })
			if len(again) != 1 || fmt.Sprint(again[0].Status, string(again[0].Body)) != given[number] {
				t.Fatalf("seed %d: call %d has %d outcomes, or another one", seed, number, len(again))
			}
		}
	}
}

// The callers never say that they have had an outcome, until the end.
func TestSmallCopiesStayInTheirCallersRecordsWhileThereIsMemoryForThem(t *testing.T) {
	const callers, each, size = 200, 12, 100
	g := newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) error { return h.Reply(append(make([]byte, size), m.Body...)) }
	send := func(from grid.ServiceID, n, received uint64) {
		g.stream(1, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: from, Number: n, After: n - 1, Received: received, Body: []byte{byte(n)}}).Append(nil))
	}
	for from := far; from < far+callers; from++ {
		g.rows(&control.Row{Service: uint32(from), Address: fmt.Sprint("caller", from), Owner: 1, Epoch: 1})
		for n := range uint64(each) {
			if send(from, n+1, 0); from == far && n < each/2 {
				g.expect(g.host.rows[a].service.retainedBytes, "0")
			}
		}
	}
	g.expectRetained(callers * each)
	s, inline := g.host.rows[a].service, 0
	g.store.Scan(s.space, []byte{record.TagCaller}, []byte{record.TagCaller + 1}, func(_, value []byte) bool {
		g.atMost("bytes of one caller's record", len(value), defaults.Host.InlineOutcomesBytes.Get()+budgets.PeerBytes)
		inline += len(value) / size * size
		return true
	})
	g.atMost("bytes of copies in memory", inline, defaults.Host.ReserveBytes.Get()+callers*budgets.PeerBytes)

	g.sent = nil
	g.stream(1, inquiry(1, each))
	g.expect(fmt.Sprint(g.sent[0].Body[size:], g.sent[1].Body[size:]), "[1] [12]")
	for from := far; from < far+callers; from++ {
		send(from, each+1, each-1)
	}
	g.expectRetained(callers * 2)
}
