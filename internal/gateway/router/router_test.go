package router

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

var (
	home  = grid.Route{Owner: 0, Epoch: 1}
	moved = grid.Route{Owner: 1, Epoch: 2}
)

func TestAMoveResendsEachCallOnceAtOnceAndInOrder(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.wantAttempts("0/0@1[2 3 4]")
	s.answer(0, grid.Moved, moved, 2)
	s.wantAttempts("1/0@2[2 3 4]")
	s.answer(0, grid.Moved, moved, 3, 4)
	s.call("a", 5)
	s.wantAttempts("1/0@2[5]")

	s.answer(0, grid.Replied, home, 2) // a saved outcome names the old route, which must not come back
	s.call("a", 6)
	s.wantAttempts("1/0@2[6]")
	s.wantOutcomes("2:replied")
}

// The last owner says nothing.
func TestAReplyMayComeFromTheNextOwner(t *testing.T) {
	s := newScript(t)
	s.pass(defaults.Router.LookupAgain.Get())
	s.call("a", 2)
	s.answer(1, grid.Replied, moved, 2)
	s.wantOutcomes("") // it has only that group's word
	s.resolved(row("a", 1, 2))
	s.answer(1, grid.Replied, moved, 2)
	s.call("a", 3)
	s.wantOutcomes("2:replied")
	s.wantAttempts("0/0@1[2] 1/0@2[2] 1/0@2[3]")
}

func TestANewLeaderGetsAllUnansweredWork(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.Submit(0, []byte("body"), time.Minute, func([]byte, error) {})
	s.pass(defaults.Router.Silence.Get() + defaults.Router.TickEvery.Get())
	first := s.take(grid.FrameSubmit)
	if probes := s.take(grid.FrameProbe); len(probes) != 3 {
		t.Fatalf("a silent group got %d probes", len(probes))
	}
	s.lead(node(0, 1), 2, 2)
	s.lead(node(0, 2), 2, 2)
	s.wantAttempts("0/0@1[2 3] 0/2@1[2 3]")
	if again := s.take(grid.FrameSubmit); len(again) != 1 || !bytes.Equal(again[0].frame, first[0].frame) {
		t.Fatalf("submitted %v, and then %v", first, again)
	}
}

func TestALostLeaderIsNotResentToOnAFollowersWord(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.Lost(node(0, 0))
	s.call("a", 3)
	s.lead(node(0, 1), 0, 1)
	s.wantAttempts("0/0@1[2]")
	s.lead(node(0, 0), 0, 1)
	s.wantAttempts("0/0@1[2 3]")
}

func TestALeaderOfALowerTermIsBelievedInTheEnd(t *testing.T) {
	s := newScript(t)
	s.lead(node(0, 0), 0, 9)
	s.Lost(node(0, 0))
	s.call("a", 2)
	s.lead(node(0, 1), 1, 3)
	s.wantAttempts("")
	s.pass(defaults.Router.LongSilence.Get())
	s.lead(node(0, 1), 1, 3)
	s.wantAttempts("0/1@1[2]")
}

func TestOnlyACallThatCannotRunIsRefused(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.pass(defaults.Router.LongSilence.Get() + time.Second)
	s.call("a", 3)
	s.pass(2 * scriptTimeout)
	s.wantOutcomes("2:timeout 3:unavailable")
}

func TestAGapIsARefusalOnceEveryAttemptIsTurnedAway(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	s.passLed(2 * time.Second)
	s.wantAttempts("0/0@1[5] 0/0@1[5]")
	s.answer(0, grid.Gap, home, 5)
	s.wantOutcomes("")
	s.answer(0, grid.Gap, home, 5)
	s.wantOutcomes("5:gap")
}

func TestAGapWithAnAttemptOpenIsUnknown(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	s.passLed(2 * time.Second)
	s.answer(0, grid.Gap, home, 5)
	s.passLed(s.tracker.closingWait() + time.Second)
	s.wantOutcomes("5:timeout")
}

func TestARefusalThatComesTwiceClosesOneAttempt(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	s.passLed(2 * time.Second)
	refusal := s.answer(0, grid.Gap, home, 5)
	s.lead(node(0, 1), 1, 2)
	s.receive(node(0, 1), refusal) // the new leader applies the same entry
	s.wantOutcomes("")
	s.answer(0, grid.Replied, home, 5)
	s.wantOutcomes("5:replied")
}

func TestARefusalOfAnEarlierRequestClosesNothing(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	s.passLed(scriptTimeout + time.Second)
	s.wantOutcomes("5:timeout")
	s.call("a", 5)
	for len(s.open[5]) > 1 {
		s.answer(0, grid.Gap, home, 5)
	}
	s.wantOutcomes("")
	s.answer(0, grid.Gap, home, 5)
	s.wantOutcomes("5:gap")
}

func TestARefusalOfAnEarlierLifeOnlyTeachesTheRoute(t *testing.T) {
	for _, status := range []grid.Status{grid.Expired, grid.Moved, grid.Busy, grid.OverShare, grid.NoRoomToReply, grid.Gap, grid.UnknownSession, grid.BadStamp} {
		s := newScript(t)
		s.call("a", 5)
		s.random = 1 << 20
		s.start(s.cfg)
		s.call("a", 5)
		s.answer(0, status, moved, 5)
		s.wantAttempts("0/0@1[5] 1/0@2[5]")
		s.answer(1, grid.Gap, moved, 5)
		s.wantOutcomes("")
		s.answer(1, grid.Gap, moved, 5)
		s.wantOutcomes("5:gap")
	}
}

func TestACallWithAForgottenAttemptIsNeverRefused(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	for term := range uint64(defaults.Router.MaxOpen.Get()) {
		s.lead(node(0, 0), 0, term+2)
	}
	s.open[5] = s.open[5][1:]
	s.answer(0, grid.Gap, home, slices.Repeat([]uint64{5}, defaults.Router.MaxOpen.Get())...)
	s.wantOutcomes("5:timeout")
}

func TestNothingSentIsRefusedOnANetworkThatRepeats(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Repeats = true })
	s.call("a", 5)
	s.answer(0, grid.Gap, home, 5)
	s.wantOutcomes("5:timeout")
}

func TestAGapOfTheRoutersOwnMakingIsFilled(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.answer(0, grid.Gap, home, 3)
	s.pass(defaults.Router.TickEvery.Get())
	s.wantAttempts("0/0@1[2 3] 0/0@1[3]")
	s.answer(0, grid.Replied, home, 2, 3)
	s.wantOutcomes("2:replied 3:replied")
}

func TestASubjectThatIsOverItsShareHoldsUpNoOther(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.answer(0, grid.OverShare, home, 2)
	s.wantOutcomes("") // it is alone, so it may wait for room
	other := Call{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{1 << 32}, Number: 7, Timeout: scriptTimeout}
	s.Call([]Call{other}, func(Outcome) {})
	s.pass(defaults.Router.TickEvery.Get())
	s.wantAttempts("0/0@1[2] 0/0@1[2 7]")
	s.answer(0, grid.OverShare, home, 2)
	s.wantOutcomes("2:busy")
}

func TestACallWhoseReplyHasNoRoomHoldsUpNoOther(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.wantAttempts("0/0@1[2]")
	s.answer(0, grid.NoRoomToReply, home, 2)
	s.wantOutcomes("2:busy")
	s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{1}, Number: 7, Timeout: scriptTimeout}}, func(Outcome) {})
	s.pass(0)
	s.wantAttempts("0/0@1[7]")
}

func TestBusyIsRetriedInOrderAndEverMoreSlowly(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.answer(0, grid.Busy, home, 2, 3)
	s.call("a", 4)
	s.wantAttempts("0/0@1[2 3]")
	rounds := 0
	for range scriptTimeout/defaults.Router.ProbeEvery.Get() + 10 {
		s.passLed(defaults.Router.ProbeEvery.Get())
		if got := s.attempts(); got == "0/0@1[2 3 4]" {
			s.answer(0, grid.Busy, home, 2, 3, 4)
			rounds++
		} else if got != "" {
			t.Fatalf("sent %s", got)
		}
	}
	if limit := int(scriptTimeout/defaults.Router.LongestPause.Get()) + 6; rounds < 5 || rounds > limit {
		t.Errorf("%d rounds of resends, want 5 to %d", rounds, limit)
	}
	s.wantOutcomes("2:busy 3:busy 4:busy")
}

func TestCallsInASlowMailboxAreNotResent(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3, 4, 5, 6, 7, 8, 9)
	for n := uint64(2); n <= 9; n++ {
		s.passLed(defaults.Router.FirstResend.Get() / 2)
		s.answer(0, grid.Replied, home, n)
	}
	s.wantAttempts("0/0@1[2 3 4 5 6 7 8 9]")
}

func TestTheOutcomeOfAResentCallOvertakesNothing(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.passLed(defaults.Router.FirstResend.Get() * 3 / 4)
	s.call("a", 5)
	s.passLed(defaults.Router.FirstResend.Get() / 2)
	s.wantAttempts("0/0@1[2 3 4] 0/0@1[5] 0/0@1[2 3 4]")
	for n := uint64(2); n <= 5; n++ {
		s.answer(0, grid.Replied, home, n)
		s.passLed(defaults.Router.FirstResend.Get() / 2)
	}
	s.wantAttempts("")
}

func TestAnOvertakenCallIsResent(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	for n := uint64(3); n < 6; n++ {
		s.passLed(defaults.Router.FirstResend.Get() / 2)
		s.call("a", n)
		s.answer(0, grid.Replied, home, n)
	}
	if got := s.attempts(); strings.Count(got, "[2]") != 2 {
		t.Fatalf("sent %s", got)
	}
}

func TestAServiceThatLeftADeadGroupIsFound(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.pass(defaults.Router.FirstResend.Get() + 2*defaults.Router.TickEvery.Get())
	s.attempts()
	s.resolved(row("a", 1, 2))
	s.wantAttempts("1/0@2[2]")
}

func TestTheSameCallTwiceGetsOneAttemptAndTwoOutcomes(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.call("a", 2)
	s.answer(0, grid.Rejected, home, 2)
	s.wantAttempts("0/0@1[2]")
	s.wantOutcomes("2:rejected 2:rejected")
}

func TestAnUnknownAddressIsConfirmedWithTheRegistry(t *testing.T) {
	s := newScript(t)
	s.call("b", 1)
	s.call("c", 7)
	if asked := s.resolved(); slices.Contains(asked, grid.Registry) {
		t.Fatalf("asked %v first", asked)
	}
	s.wantOutcomes("")
	s.resolved(row("b", 1, 1))
	s.wantAttempts("1/0@1[1]")
	s.wantOutcomes("7:unknown_address")
	if s.resolver.byAddress["c"] != nil {
		t.Error("an unknown address is remembered")
	}
}

// Groups 0 and 1 may have been retired without knowing, or the address may have just been given to a group that the router has never met.
func TestOnlyTheRegistryCanSayThatAnAddressIsUnknown(t *testing.T) {
	for _, last := range []struct {
		row                *control.Row // that the registry has, when it is back
		err                error
		attempts, outcomes string
	}{{row("b", 2, 1), nil, "2/0@1[1]", ""}, {nil, ErrUnknownAddress, "", "1:unknown_address"}} {
		s := newScript(t)
		var got []error
		s.Resolve("b", time.Minute, func(_ *control.Row, err error) { got = append(got, err) })
		s.call("b", 1)
		s.lookUpWith(map[grid.GroupID]*control.Row{0: nil, 1: nil})
		if s.wantOutcomes(""); len(got) > 0 {
			t.Fatalf("without the registry, the lookup has ended with %v", got)
		}
		s.lead(node(grid.Registry, 0), 0, 1)
		s.lookUpWith(map[grid.GroupID]*control.Row{0: nil, 1: nil, grid.Registry: last.row})
		s.lead(node(2, 0), 0, 1)
		s.wantAttempts(last.attempts)
		if s.wantOutcomes(last.outcomes); len(got) != 1 || !errors.Is(got[0], last.err) {
			t.Errorf("the lookup has ended with %v, want %v", got, last.err)
		}
	}
}

func TestWithoutTheRegistryEveryGroupIsAskedForAnAddress(t *testing.T) {
	const groups = 8
	for knows := range grid.GroupID(groups - 1) {
		s := newScript(t, func(c *Config) { c.Groups = groups })
		rows := map[grid.GroupID]*control.Row{}
		for g := range grid.GroupID(groups) {
			s.lead(node(g, 0), 0, 1)
			rows[g] = nil
		}
		rows[knows], rows[knows+1] = row("b", 1, 1), row("b", 1, 1)
		var got *control.Row
		s.Resolve("b", time.Minute, func(r *control.Row, _ error) { got = r })
		if s.lookUpWith(rows); got == nil {
			t.Errorf("groups %d and %d have the row, and it was not found", knows, knows+1)
		}
	}
}

func TestWithoutTheRegistryACallToAnUnknownAddressIsUnavailable(t *testing.T) {
	s := newScript(t)
	s.call("b", 1)
	for end := s.now + scriptTimeout + time.Second; s.now < end; {
		s.lookUpWith(map[grid.GroupID]*control.Row{0: nil, 1: nil})
	}
	if s.wantOutcomes("1:unavailable"); s.resolver.byAddress["b"] != nil {
		t.Error("the address is remembered")
	}
}

func TestAnExchangeTakesOnlyItsOwnGroupsResponse(t *testing.T) {
	s := newScript(t)
	var got []error
	s.Submit(grid.Registry, nil, time.Second, func(_ []byte, err error) { got = append(got, err) })
	s.pass(0)
	id, _, _ := grid.DecodeExchange(s.take(grid.FrameSubmit)[0].frame[1:])
	s.receive(node(0, 0), grid.AppendExchange(nil, grid.FrameResponse, id, nil))
	s.pass(2 * time.Second)
	if !slices.Equal(got, []error{ErrTimeout}) {
		t.Fatalf("got %v", got)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add((&grid.Answer{Service: 'a', Number: 2, Status: grid.Moved, Route: moved}).Append([]byte{byte(grid.FrameAnswers)}))
	f.Add(grid.Leadership{Term: 9, Index: 1, Known: true}.Frame())
	f.Add(grid.AppendExchange(nil, grid.FrameResponse, 2, control.Append(nil, &control.Report{Rows: &control.Rows{Rows: []*control.Row{row("b", 1, 1)}}})))
	f.Fuzz(func(t *testing.T, frame []byte) {
		s := newScript(t)
		s.call("a", 2)
		s.call("b", 1)
		s.receive(node(0, 0), frame)
		s.receive(node(1, 0), frame)
		s.pass(scriptTimeout + time.Second)
		if len(s.outcomes) != 2 || slices.ContainsFunc(s.resolver.found, func(to *service) bool { return to.flows.find(grid.SessionID{}) != nil }) {
			t.Fatalf("two calls had the outcomes %v", s.outcomes)
		}
	})
}

func TestACallThatIsSentAgainGoesBeforeHigherNumbers(t *testing.T) {
	s := newScript(t)
	s.call("a", 4, 6, 2, 5, 3)
	s.wantAttempts("0/0@1[4 6 2 5 3]")
	s.lead(node(0, 1), 1, 2)
	s.wantAttempts("0/1@1[2 3 4 5 6]")
}

func TestANewLeaderGetsTheSmallestBacklogFirst(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.call("b", 9)
	s.resolved(row("b", 0, 1))
	s.attempts()
	s.lead(node(0, 2), 2, 2)
	s.wantAttempts("0/2@1[9 2 3 4]")
}

// The leader's queue is longer than a client waits. It drains only if the router stops adding to it.
func TestACallIsNotResentWhileAttemptsThatWereGivenUpAreBeingRefused(t *testing.T) {
	s := newScript(t)
	s.call("a", 5)
	s.passLed(scriptTimeout + time.Second)
	s.wantOutcomes("5:timeout")
	givenUp := len(s.open[5])
	s.attempts()
	s.call("a", 5)
	s.wantAttempts("0/0@1[5]")
	for range givenUp {
		s.passLed(defaults.Router.FirstResend.Get() / 2)
		s.answer(0, grid.Expired, home, 5)
	}
	s.wantAttempts("")
	s.wantOutcomes("")

	s.passLed(defaults.Router.FirstResend.Get() * 3 / 2) // now the silence may be a loss
	s.wantAttempts("0/0@1[5]")
	s.answer(0, grid.Expired, home, 5)
	s.wantOutcomes("5:expired")
}

// L432. An expired call may never have run, or have run before a move.
func TestAnExpiredCallIsNotSaidToHaveRunAnywhere(t *testing.T) {
	s := newScript(t)
	var got []Outcome
	s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Number: 5, Timeout: scriptTimeout}}, func(o Outcome) { got = append(got, o) })
	s.pass(0)
	s.attempts()
	s.answer(0, grid.Expired, home, 5)
	if len(got) != 1 || got[0].Code != outcome.Expired || got[0].Route != (grid.Route{}) {
		t.Fatalf("got %+v", got)
	}
}

func TestASurveyProbesEachLeaderAndOneFollowerInTurn(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Sizes = grid.AllOf(7) })
	survey := func(answered bool) (probed []uint16) {
		s.pass(defaults.Router.SurveyEvery.Get())
		for _, f := range s.take(grid.FrameProbe) {
			if answered {
				s.lead(f.to, 0, 1)
			}
			if f.to.Group == 1 {
				probed = append(probed, f.to.Index)
			}
		}
		return probed
	}
	var got [][]uint16
	for i := range 9 {
		got = append(got, survey(i < 7))
	}
	if fmt.Sprint(got) != "[[0 1] [0 2] [0 3] [0 4] [0 5] [0 6] [0] [0 1] [0 1 2 3 4 5 6]]" {
		t.Errorf("the surveys probed %v", got)
	}
}

func TestADistantLeaderIsNotTakenForSilent(t *testing.T) {
	s := newScript(t)
	s.roundTrip = 300 * time.Millisecond
	s.lead(node(0, 0), 0, 1)
	s.call("a", 2)
	if s.pass(s.roundTrip); len(s.take(grid.FrameProbe)) > 0 {
		t.Error("it was probed before it could have answered")
	}
	if s.pass(2 * defaults.Router.Silence.Get()); len(s.take(grid.FrameProbe)) == 0 {
		t.Error("its silence went unnoticed")
	}
}
