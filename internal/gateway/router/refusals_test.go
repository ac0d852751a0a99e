package router

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// refuseLatest turns away a call's newest attempt, and leaves the others open.
func (s *script) refuseLatest(status grid.Status, number uint64) {
	last := len(s.open[number]) - 1
	a := grid.Answer{Service: 'a', Number: number, Status: status, Route: home, Attempt: s.open[number][last]}
	s.open[number] = s.open[number][:last]
	s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

// L817, L818.
func TestARefusedResendEndsNoCallThatHasAnAttemptOpen(t *testing.T) {
	for _, status := range []grid.Status{grid.OverQuota, grid.Private, grid.NoRoomToReply, grid.BadStamp, grid.Overloaded} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			s, refused := newScript(t), 0
			s.call("a", 2)
			for end := s.now + scriptTimeout - 2*time.Second; s.now < end; {
				if s.passLed(time.Second / 2); len(s.open[2]) > 1 {
					s.refuseLatest(status, 2)
					refused++
				}
			}
			if s.wantOutcomes(""); refused < 2 {
				t.Errorf("the call was sent again %d times, though its first attempt may be lost", refused)
			}
			s.answer(0, grid.Replied, home, 2)
			s.wantOutcomes("2:replied")
		})
	}
}

// P812.
func TestNoCallWaitsForANumberThatWasRefusedForTheQuota(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.wantAttempts("0/0@1[2 3 4]")
	s.answer(0, grid.OverQuota, home, 2)
	s.call("a", 5)
	s.wantOutcomes("2:overloaded 5:gap")
	s.answer(0, grid.OverQuota, home, 3)
	s.wantOutcomes("3:overloaded")
	taken := grid.Answer{Service: 'a', Number: 4, Status: grid.Taken, Route: home, Attempt: s.open[4][0]}
	s.receive(node(0, 0), taken.Append([]byte{byte(grid.FrameAnswers)}))
	s.wantOutcomes("4:timeout")
	s.call("a", 2, 3)
	s.wantAttempts("0/0@1[2 3]")
}

// resendTo is call for a client that has its own identity.
func (s *script) resendTo(address string, number uint64) {
	c := Call{Address: []byte(address), Method: []byte("m"), Number: number, Tag: number, FirstSent: 1, Timeout: scriptTimeout}
	s.Call([]Call{c}, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v", o.Tag, o.Code)) })
	s.pass(0)
}

// tellFate answers lookups with a row, and then the question about one stranger's call.
func (s *script) tellFate(r *control.Row, fate control.Fate) {
	report, _ := proto.Marshal(&control.Report{Rows: &control.Rows{Rows: []*control.Row{r}}, Fates: []control.Fate{fate}})
	for range 2 {
		for _, f := range s.take(grid.FrameAsk) {
			id, _, _ := grid.DecodeExchange(f.frame[1:])
			s.receive(f.to, grid.AppendExchange(nil, grid.FrameResponse, id, report))
		}
	}
}

func closed(address string) *control.Row {
	r := row(address, 0, 1)
	r.Access = &control.Access{Tenant: "acme", WasOpen: true}
	return r
}

// L819.
func TestAStrangersCallIsSentOnlyIfItHasRun(t *testing.T) {
	for _, first := range []bool{true, false} { // whether the call comes before the router has the row
		s := newScript(t)
		if !first {
			s.resendTo("b", 9)
			s.tellFate(closed("b"), control.Fate_FATE_SHUT_OUT)
			s.wantOutcomes("9:unknown_address")
		}
		s.resendTo("b", 1)
		for _, fate := range []control.Fate{control.Fate_FATE_UNSURE, control.Fate_FATE_WAITING} {
			s.tellFate(closed("b"), fate)
			s.passLed(defaults.Router.LookupTimeout.Get())
			s.wantAttempts("")
			s.wantOutcomes("")
		}
		s.tellFate(closed("b"), control.Fate_FATE_RAN)
		s.wantAttempts("0/0@1[1]")
		s.resendTo("b", 1) // it joins that
		reply := grid.Answer{Service: 'b', Number: 1, Route: home}
		s.receive(node(0, 0), reply.Append([]byte{byte(grid.FrameAnswers)}))
		s.wantOutcomes("1:replied 1:replied")
	}
}

func TestACallThatMayWaitInAClosedServiceIsNotToldThatThereIsNone(t *testing.T) {
	for fate, want := range map[control.Fate]string{
		control.Fate_FATE_WAITING: "2:timeout", control.Fate_FATE_UNSURE: "2:unavailable", control.Fate_FATE_SHUT_OUT: "2:unknown_address",
	} {
		s := newScript(t)
		s.resendTo("a", 2)
		s.answer(0, grid.Private, home, 2)
		for end := s.now + scriptTimeout + time.Second; s.now < end; s.passLed(100 * time.Millisecond) {
			s.tellFate(closed("a"), fate)
		}
		s.wantOutcomes(want)
	}
}
