package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// S1580: a client makes 30 calls at once, acknowledges each reply, and begins again when it has them all.
func TestAcknowledgementsDoNotMakeAnOverloadOfAFixedNumberOfCalls(t *testing.T) {
	const ms, width, rounds = time.Millisecond, 30, 5
	for _, each := range []time.Duration{20 * ms, 100 * ms, 300 * ms, time.Second, 2 * time.Second} {
		t.Run(fmt.Sprint(each), func(t *testing.T) {
			s, made, replied := newScript(t), 0, 0
			var round func()
			round = func() {
				for range width {
					made++
					c := Call{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{uint64(made)}, Number: 1, Timeout: 3 * time.Minute}
					s.Call([]Call{c}, func(o Outcome) {
						if o.Code != outcome.Replied {
							t.Fatalf("after %d replies, a call was told %v", replied, o.Code)
						}
						s.Call([]Call{{Address: c.Address, Session: c.Session, Number: 1, Received: 1, Timeout: time.Minute}}, func(Outcome) {})
						if replied++; replied == made && made < width*rounds {
							round()
						}
					})
				}
			}
			round()
			service := slowService{each: each}
			for replied < width*rounds {
				s.pass(10 * ms)
				service.step(s)
			}
		})
	}
}

// A slowService rests for some time after each call, and answers acknowledgements in their turn at no cost.
type slowService struct {
	each, freeAt time.Duration
	mailbox      []grid.ClientCall
	rate         admission.Queue
}

func (v *slowService) step(s *script) {
	for _, probe := range s.take(grid.FrameProbe) {
		s.lead(probe.to, 0, 1)
	}
	for _, frame := range s.take(grid.FrameCalls) {
		if len(v.mailbox) == 0 {
			v.rate.Begin(s.now)
		}
		v.mailbox = append(v.mailbox, s.decode(frame.frame)...)
	}
	for s.sent = nil; len(v.mailbox) > 0 && s.now >= v.freeAt; v.mailbox = v.mailbox[1:] {
		c := v.mailbox[0]
		a := grid.Answer{Service: 'a', Session: c.Session, Number: c.Number, Status: grid.Expired, Attempt: c.Attempt, Route: home}
		if c.Received < c.Number {
			a.Status, a.Attempt, v.freeAt = grid.Replied, 0, s.now+v.each
		}
		v.rate.Serve(s.now)
		a.Wait = v.rate.Wait(s.now, len(v.mailbox)-1)
		s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
	}
}

// S1580.
func TestAnAcknowledgementPassesABacklogAndTakesNoPlaceInTheWindow(t *testing.T) {
	s := newBacklog(t)
	s.callWith(Call{Number: 2, Received: 2})
	s.wantAttempts("0/0@1[2]")
	s.acknowledge(0, grid.Replied, short, 3)
	s.wantAttempts("0/0@1[5 6]")
}

// S960.
func TestUnansweredAcknowledgementsLeaveAnIdleServiceNoWindow(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.acknowledge(0, grid.Replied, long, 2)
	for n := uint64(10); n < 40; n++ {
		s.callWith(Call{Number: n, Received: n})
	}
	s.acknowledge(0, grid.Replied, long, 3)
	s.passLed(10 * time.Second)
	s.attempts()
	s.call("a", 40, 41, 42)
	s.wantAttempts("0/0@1[40 41 42]")
	s.wantOutcomes("2:replied 3:replied")
}
