package router

import (
	"fmt"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// firstPartition is that of the class c, which has no other.
func firstPartition(secret string) *control.Row {
	r := row("c#0", 0, 1)
	r.Class = &apiv1.Class{Partitions: 1, Secret: []byte(secret)}
	return r
}

func (s *script) sentToInstances() (calls []grid.ClientCall, text string) {
	for _, f := range s.take(grid.FrameCalls) {
		for _, c := range s.decode(f.frame) {
			calls, text = append(calls, c), text+fmt.Sprintf("%s%d ", c.Instance, c.Number)
		}
	}
	return calls, strings.TrimSpace(text)
}

func (s *script) replyTo(c grid.ClientCall) {
	a := grid.Answer{Service: c.To, Session: c.Session, Number: c.Number, Route: home, Wait: long}
	s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

func TestOneSessionsCallsToTwoInstancesAreApartThoughTheirClassIsNotKnown(t *testing.T) {
	s := newScript(t)
	s.call("c@x", 1, 2)
	s.call("c@y", 1)
	s.resolved(firstPartition("secret"))
	s.resolved(firstPartition("secret"))
	calls, text := s.sentToInstances()
	if text != "x1 y1 x2" || calls[0].Session == calls[1].Session || calls[0].Session != calls[2].Session {
		t.Fatalf("sent %s: %v", text, calls)
	}
}

func TestAClassIsBelievedOnlyFromGroupsThatAgree(t *testing.T) {
	s := &search{missing: []string{"c@"}, claims: map[string][]claim{}, found: func(string, *control.Row) {}}
	s.take(new(group), false, []*control.Row{firstPartition("secret")})
	if s.take(new(group), false, []*control.Row{firstPartition("forged")}); len(s.missing) == 0 {
		t.Fatal("two secrets have seconded each other")
	}
	if s.take(new(group), false, []*control.Row{firstPartition("secret")}); len(s.missing) > 0 {
		t.Fatal("two groups that agree are not believed")
	}
}

func TestAnInstancePassesTheBacklogOfAnother(t *testing.T) {
	s := newScript(t)
	s.call("c@hot", 1, 2, 3)
	s.resolved(firstPartition("secret"))
	s.resolved(firstPartition("secret"))
	flying, _ := s.sentToInstances()
	s.replyTo(flying[0]) // with a long wait, which closes the window
	for n := range uint64(50) {
		s.call("c@hot", 4+n)
	}
	s.call("c@cold", 1)
	var sent []string
	for flying = flying[1:]; len(sent) < 3; flying = flying[1:] {
		s.replyTo(flying[0])
		if calls, text := s.sentToInstances(); text != "" {
			flying, sent = append(flying, calls...), append(sent, text)
		}
	}
	if got := strings.Join(sent, " "); got != "hot4 cold1 hot5" {
		t.Errorf("sent %s", got)
	}
}

func TestACallDoesNotJoinAnotherInstancesOrTakeItsAnswer(t *testing.T) {
	s := newScript(t)
	s.call("c@x", 1<<grid.LeaseBits+1)
	s.call("c@y", 1<<grid.LeaseBits+1)
	s.resolved(firstPartition("secret"))
	s.resolved(firstPartition("secret"))
	calls, text := s.sentToInstances()
	if len(calls) != 2 || calls[0].Session == calls[1].Session {
		t.Fatalf("sent %s: %v", text, calls)
	}
	x, _ := calls[0].Session.Lent()
	if y, _ := calls[1].Session.Lent(); x != y {
		t.Errorf("one session's leases have the records %x and %x", x, y)
	}
}
