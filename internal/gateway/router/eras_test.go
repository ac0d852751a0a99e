package router

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// wantEras checks the eras of the attempts that have been sent, and returns those.
func (s *script) wantEras(want string) (sent []grid.ClientCall) {
	s.Helper()
	var eras []grid.Era
	for _, f := range s.take(grid.FrameCalls) {
		for _, c := range s.decode(f.frame) {
			sent, eras = append(sent, c), append(eras, c.Era)
		}
	}
	if fmt.Sprint(eras) != want {
		s.Fatalf("the attempts have the eras %v, want %s", eras, want)
	}
	return sent
}

func (s *script) askForEra(c grid.ClientCall, era grid.Era) {
	a := grid.Answer{Service: c.To, Number: c.Number, Attempt: c.Attempt, Status: grid.Expired, Route: home, Era: era}
	if c.Era > era {
		a.Status = grid.BadStamp
	}
	s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

func TestARouterGivesErasOnlyToIdentitiesOfItsOwn(t *testing.T) {
	s := newScript(t)
	s.callWith(Call{Number: 2, Eras: RoutersEra})
	s.wantEras("[]")
	s.giveEras("0[a]", &control.Eras{Eras: []uint64{60}})
	s.askForEra(s.wantEras("[60]")[0], 70)
	s.wantEras("[70]")
	s.wantOutcomes("")

	s.callWith(Call{Number: 3, Eras: RoutersEra})
	s.callWith(Call{Number: 4, Eras: ClientsEra, Era: 5})
	s.callWith(Call{Number: 5, Eras: ClientsEra})
	s.callWith(Call{Number: 6})
	for _, c := range s.wantEras("[70 5 0 0]")[1:] {
		s.askForEra(c, 71)
	}
	s.wantEras("[]")
	s.wantOutcomes("4:stale_era 5:stale_era 6:expired")
}

func TestACallGetsNoNewEraWhileAnAttemptMayHaveRun(t *testing.T) {
	for eras, want := range map[EraSource][2]string{RoutersEra: {"[70]", ""}, ClientsEra: {"[]", "2:stale_era"}} {
		s := newScript(t)
		s.learnEra(60)
		s.callWith(Call{Number: 2, Eras: eras, Era: 60})
		s.lead(node(0, 1), 1, 2)
		sent := s.wantEras("[60 60]")
		s.askForEra(sent[1], 70)
		s.wantEras("[]")
		s.wantOutcomes("")
		s.askForEra(sent[0], 70)
		s.wantEras(want[0])
		s.wantOutcomes(want[1])
	}
}

func TestACallWithAnEraFromTheFutureIsToldTheServicesEra(t *testing.T) {
	s := newScript(t)
	var got Outcome
	s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Number: 2, Eras: ClientsEra, Era: 99, Timeout: scriptTimeout}}, func(o Outcome) { got = o })
	s.pass(0)
	if s.askForEra(s.wantEras("[99]")[0], 70); got.Code != outcome.BadStamp || got.Era != 70 {
		t.Fatalf("it is told %v, with the era %d", got.Code, got.Era)
	}
}

// question asks for some services' eras at once. Their outcomes are noted as ADDRESS:CODE/ERA.
func (s *script) question(addresses ...string) {
	var calls []Call
	for _, address := range addresses {
		calls = append(calls, Call{Address: []byte(address), Eras: AsksForEra, Tag: uint64(address[0]), Timeout: scriptTimeout})
	}
	s.Call(calls, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%c:%v/%d", rune(o.Tag), o.Code, o.Era)) })
	s.pass(0)
}

// giveEras checks the questions for eras that have been sent, as GROUP[SERVICES] with a ! if one is confirmed, and answers them.
func (s *script) giveEras(want string, answer *control.Eras) {
	s.Helper()
	got := ""
	for _, f := range s.take(grid.FrameAsk) {
		var q control.Question
		_, body, _ := grid.DecodeExchange(f.frame[1:])
		if proto.Unmarshal(body, &q); q.GetEras() == nil {
			continue
		}
		if got += fmt.Sprintf("%d%c", f.to.Group, q.GetEras().Services); q.Confirmed {
			got += "!"
		}
		s.respond(f, &control.Report{Eras: answer})
	}
	if got != want {
		s.Fatalf("asked %q, want %q", got, want)
	}
}

func (s *script) learnEra(era uint64) {
	s.Helper()
	s.question("a")
	s.giveEras("0[a]", &control.Eras{Eras: []uint64{era}})
	s.wantOutcomes(fmt.Sprint("a:replied/", era))
}

func TestOneQuestionServesManyServicesAndIsRememberedBriefly(t *testing.T) {
	s := newScript(t)
	s.question("b", "c", "b")
	s.resolved(row("b", 1, 1), row("c", 1, 1))
	s.giveEras("1[b c]", &control.Eras{Eras: []uint64{60, 70}})
	s.wantOutcomes("b:replied/60 b:replied/60 c:replied/70")
	s.question("c")
	s.wantOutcomes("c:replied/70")

	s.passLed(grid.SessionTTL/cachedEraShare + time.Second)
	s.question("c")
	s.giveEras("1[c]", &control.Eras{Eras: []uint64{101}})
	s.wantOutcomes("c:replied/101")
	s.wantAttempts("")
}

func TestAQuestionFollowsItsServiceAndWaitsForItsRow(t *testing.T) {
	s := newScript(t)
	s.question("a")
	s.giveEras("0[a]", &control.Eras{Eras: []uint64{0}, Elsewhere: []*control.Row{row("a", 1, 2)}})
	s.giveEras("1[a]", &control.Eras{Eras: []uint64{0}, Elsewhere: []*control.Row{row("a", 0, 1)}})
	s.giveEras("", nil)
	s.pass(defaults.Router.TickEvery.Get())
	s.giveEras("1[a]", &control.Eras{Eras: []uint64{60}})
	s.wantOutcomes("a:replied/60")
}

func TestALongIdleGroupMakesAnEntryBeforeItGivesEras(t *testing.T) {
	s := newScript(t)
	s.links.groups[0].time.Steady = grid.Time(time.Hour)
	s.question("a")
	s.giveEras("0[a]", &control.Eras{Eras: []uint64{60}, SteadyTime: int64(time.Minute)})
	s.giveEras("0[a]!", &control.Eras{Eras: []uint64{3600}, SteadyTime: int64(time.Hour)})
	s.wantOutcomes("a:replied/3600")
}

func TestTheEraOfAServiceWhoseGroupIsDownIsNotGiven(t *testing.T) {
	s := newScript(t)
	s.learnEra(60)
	s.Retire(0)
	s.question("a")
	s.pass(time.Second)
	s.wantOutcomes("")
	s.resolved(row("a", 1, 2)) // it has been revived
	s.lead(node(1, 0), 0, 1)
	s.giveEras("1[a]", &control.Eras{Eras: []uint64{9000}})
	s.wantOutcomes("a:replied/9000")

	s.Retire(1)
	s.question("a")
	s.pass(scriptTimeout + time.Second)
	s.wantOutcomes("a:unavailable/0")
}

func TestAQuestionShowsNothingOfAPrivateService(t *testing.T) {
	for _, down := range [][]grid.GroupID{nil, {grid.Registry}, {0}, {1}, {0, grid.Registry}} {
		var seen [2]string
		for i, address := range []string{"b", "b-unused"} {
			s, listed := newScript(t), neverOpened("b")
			s.probeAddress("b", listed)
			seen[i] = s.probeWith(func() { s.question(address) }, listed, down...)
		}
		if seen[0] != seen[1] {
			t.Errorf("with %v down, a private address gives %s, and an unused one %s", down, seen[0], seen[1])
		}
	}

	// The second question comes after the lookup, and so stays in the queue of a service that was once open.
	s, closed := newScript(t), row("b", 0, 1)
	closed.Access = &control.Access{Tenant: "acme", WasOpen: true}
	s.question("b")
	s.pass(time.Millisecond)
	s.question("b")
	s.resolved(closed)
	s.giveEras("0[b]", &control.Eras{Eras: []uint64{60}})
	s.resolved(closed)
	s.wantOutcomes("b:unknown_address/0 b:unknown_address/0")
}

// H2211. No group judges a question, so nothing but a lookup tells the router of a close.
func TestAQuestionForAServiceThatHasBeenClosedFindsNoAddress(t *testing.T) {
	s, listed := newScript(t), row("b", 0, 1)
	listed.Access = &control.Access{Tenant: "acme", OpenToAll: true}
	s.question("b")
	s.resolved(listed)
	s.giveEras("0[b]", &control.Eras{Eras: []uint64{60}})
	s.wantOutcomes("b:replied/60")

	s.question("b")
	s.resolved(listed)
	s.wantOutcomes("b:replied/60")

	s.question("b") // with no answer to the lookup, the last row holds
	s.pass(scriptTimeout)
	s.take(grid.FrameAsk)
	s.wantOutcomes("b:replied/60")

	listed.Access = &control.Access{Tenant: "acme", WasOpen: true}
	s.question("b")
	s.resolved(listed)
	s.wantOutcomes("b:unknown_address/0")
}
