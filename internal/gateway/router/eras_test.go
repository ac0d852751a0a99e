package router

import (
	"fmt"
	"testing"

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
	s.askForEra(s.wantEras("[0]")[0], 70)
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
		s.callWith(Call{Number: 2, Eras: eras})
		s.lead(node(0, 1), 1, 2)
		sent := s.wantEras("[0 0]")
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
