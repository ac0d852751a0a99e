package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

const (
	short = 0
	long  = time.Second
)

// acknowledge answers each call's oldest attempt with an outcome or Taken, and a wait.
func (s *script) acknowledge(from grid.GroupID, status grid.Status, wait time.Duration, numbers ...uint64) {
	frame := []byte{byte(grid.FrameAnswers)}
	for _, n := range numbers {
		a := grid.Answer{Service: 'a', Number: n, Status: status, Route: home, Wait: wait}
		if status == grid.Taken {
			a.Attempt = s.open[n][len(s.open[n])-1]
		}
		frame = a.Append(frame)
	}
	s.receive(node(from, 0), frame)
}

func (s *script) callWith(c Call) {
	c.Address, c.Method, c.Tag, c.Timeout = []byte("a"), []byte("m"), c.Number, scriptTimeout
	s.Call([]Call{c}, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v", o.Tag, o.Code)) })
	s.pass(0)
}

// newBacklog has a window of two, with calls 3 and 4 in it, and holds 5 to 9.
func newBacklog(t testing.TB) *script {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.acknowledge(0, grid.Replied, long, 2)
	s.call("a", 5, 6, 7, 8, 9)
	s.wantAttempts("0/0@1[2 3 4]")
	s.wantOutcomes("2:replied")
	return s
}

func TestTheWindowFollowsTheWaitsThatAreReported(t *testing.T) {
	s := newBacklog(t)
	s.acknowledge(0, grid.Replied, long, 3)
	s.wantAttempts("")
	s.acknowledge(0, grid.Taken, long, 4)
	s.wantAttempts("0/0@1[5]")
	s.acknowledge(0, grid.Replied, short, 4) // it was acknowledged before
	s.wantAttempts("")
	s.acknowledge(0, grid.Replied, short, 5)
	s.wantAttempts("0/0@1[6 7]")
	s.acknowledge(0, grid.Taken, short, 6)
	s.wantAttempts("0/0@1[8 9]")
	s.acknowledge(0, grid.Replied, short, 7)
	s.call("a", 10, 11, 12, 13)
	s.wantAttempts("0/0@1[10 11 12 13]")
}

func TestANewLeaderOrOwnerGetsTheWindowAndTheTakenCalls(t *testing.T) {
	s := newBacklog(t)
	s.acknowledge(0, grid.Taken, short, 3)
	s.wantAttempts("0/0@1[5 6]")
	s.lead(node(0, 1), 1, 2)
	s.wantAttempts("0/1@1[3 4 5 6]")
	s.answer(0, grid.Moved, moved, 4)
	s.wantAttempts("1/0@2[3 4 5 6]")
	s.acknowledge(0, grid.Replied, long, 3) // the old owner's wait says nothing of the new one
	s.acknowledge(1, grid.Replied, short, 4)
	s.wantAttempts("1/0@2[7 8]")
}

func TestANewOwnerGetsAllThatTheOldOneHadNoRoomFor(t *testing.T) {
	s := newBacklog(t)
	s.answer(0, grid.Busy, home, 4)
	s.answer(0, grid.Moved, moved, 3)
	s.wantAttempts("1/0@2[3 4 5 6 7 8 9]")
}

func TestATakenCallIsSeldomResent(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.acknowledge(0, grid.Taken, short, 2)
	s.acknowledge(0, grid.Replied, short, 3)
	s.passLed(defaults.Router.TakenResend.Get() - time.Second)
	s.wantAttempts("0/0@1[2 3]")
	s.passLed(3 * time.Second / 2)
	s.wantAttempts("0/0@1[2]")
	s.acknowledge(0, grid.Taken, short, 2)
	s.passLed(defaults.Router.TakenResend.Get() - time.Second)
	s.wantAttempts("")
}

func TestTakenCallsAreResentWhenAnswersAreLostButEverMoreSeldom(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.acknowledge(0, grid.Taken, short, 2)
	s.wantAttempts("0/0@1[2]")
	sent := uint64(2) // frames of answers, with the one that newScript has had
	resendsAfter := func(d time.Duration, losing bool) (times []time.Duration) {
		for began := s.now; s.now < began+d; s.pass(100 * time.Millisecond) {
			if losing {
				sent++
			}
			s.receive(node(0, 0), grid.Leadership{Term: 1, Known: true}.FrameWithCount(sent))
			if s.attempts() != "" {
				times = append(times, (s.now - began).Round(time.Second))
				s.acknowledge(0, grid.Taken, short, 2)
				sent++
			}
		}
		return times
	}
	if times := resendsAfter(2*time.Second, false); len(times) > 0 {
		t.Fatalf("with no loss the call was resent after %v", times)
	}
	if times := fmt.Sprint(resendsAfter(12*time.Second, true)); times != "[0s 2s 6s 10s]" {
		t.Fatalf("with steady loss the call was resent after %v", times)
	}
}

func TestNothingIsResentToAPausedLeader(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.pass(2 * time.Second)
	s.passLed(defaults.Router.FirstResend.Get() / 2)
	s.wantAttempts("0/0@1[2]")
	s.passLed(defaults.Router.FirstResend.Get())
	s.wantAttempts("0/0@1[2]")
}

func TestTheNumbersBehindARefusedOneAreRefusedUntilItComesAgain(t *testing.T) {
	s := newBacklog(t)
	s.passLed(500 * time.Millisecond)
	soon := s.Now().Add(time.Second)
	s.callWith(Call{Number: 10, Deadline: soon})
	s.callWith(Call{Number: 11})
	s.callWith(Call{Number: 12, Deadline: soon})
	s.callWith(Call{Number: 1, Session: grid.SessionID{7}})
	s.wantOutcomes("10:overloaded 11:gap 12:overloaded")
	s.call("a", 10, 11)
	s.wantOutcomes("")

	s.callWith(Call{Number: 12, Deadline: soon})
	s.callWith(Call{Number: 13, Received: 12}) // another gateway has served it
	s.wantOutcomes("12:overloaded")
	s.callWith(Call{Number: 12, Deadline: soon}) // 13 now waits for it
	s.wantOutcomes("")

	s.callWith(Call{Number: 14, Deadline: soon})
	s.Backlogs(func(b []Backlog) {
		if len(b) != 1 || b[0].Address != "a" || b[0].Held != 10 || b[0].Refused != 4 {
			t.Errorf("the backlogs are %+v", b)
		}
	})
	if s.passLed(2 * defaults.Router.SurveyEvery.Get()); !s.tracker.holes.none() {
		t.Error("a hole is remembered")
	}
}

func TestAHeldCallThatMissesItsDeadlineIsDroppedOrLosesItsBody(t *testing.T) {
	s := newScript(t)
	s.call("a", 2, 3)
	s.acknowledge(0, grid.Replied, long, 2)
	soon := s.Now().Add(200 * time.Millisecond)
	s.callWith(Call{Number: 4, Deadline: soon, Body: []byte("body")})
	s.callWith(Call{Number: 5, Deadline: soon, Body: []byte("body")})
	s.passLed(300 * time.Millisecond)
	s.attempts()
	s.acknowledge(0, grid.Replied, short, 3)
	sent := s.decode(s.take(grid.FrameCalls)[0].frame)
	if len(sent) != 1 || sent[0].Number != 4 || len(sent[0].Body) != 0 || len(sent[0].Method) != 0 || sent[0].Deadline != soon {
		t.Errorf("sent %+v", sent)
	}
	s.wantOutcomes("2:replied 3:replied 5:overloaded")
	s.call("a", 5)
	s.attempts()
	s.answer(0, grid.Busy, home, 4) // the group's clock is behind
	s.pass(defaults.Router.TickEvery.Get())
	if sent = s.decode(s.take(grid.FrameCalls)[0].frame); string(sent[0].Body) != "body" {
		t.Errorf("resent %+v", sent)
	}
}

func TestAHeldCallCarriesTheLatestAcknowledgement(t *testing.T) {
	s := newBacklog(t)
	s.callWith(Call{Number: 10, Received: 2})
	s.acknowledge(0, grid.Replied, short, 3)
	if sent := s.decode(s.take(grid.FrameCalls)[0].frame); sent[0].Received != 2 {
		t.Errorf("sent %+v", sent)
	}
}

// A flood offers calls to a service of a fixed capacity, each in a session of its own, a millisecond at a time.
type flood struct {
	capacity, rate          int // calls a second
	burst                   int // calls at the start
	roundTrip               time.Duration
	waitLimit, deadline     time.Duration
	calm                    time.Duration // before it begins
	pauseAt, pause, seconds int
	inDoubt                 bool
}

// A second counts what happened in one second of a flood.
type second struct {
	reached, replied, refused, other, longestQueue int
	longestWait                                    time.Duration
}

func (f flood) run(t *testing.T) []second {
	s, seconds := newScript(t), make([]second, f.seconds+1)
	for end := s.now + f.calm; s.now < end; s.pass(time.Millisecond) {
		for _, probe := range s.take(grid.FrameProbe) {
			s.lead(probe.to, 0, 1)
		}
	}
	start := s.now
	at := func() *second { return &seconds[(s.now-start)/time.Second] }
	var queue []grid.ClientCall
	var rate admission.Queue
	for ms, calls, turns := 0, 0, 0; ms < 1000*f.seconds; ms++ {
		for ; calls < f.burst+ms*f.rate/1000; calls++ {
			c := Call{Address: []byte("a"), Session: grid.SessionID{uint64(calls + 1)}, Number: 1, Timeout: min(f.waitLimit, 10*time.Second), Patience: f.waitLimit, InDoubt: f.inDoubt}
			if f.deadline != 0 {
				c.Deadline = s.Now().Add(f.deadline)
			}
			var done func(Outcome)
			sentAt := s.now
			done = func(o Outcome) {
				switch {
				case o.Code == outcome.Replied:
					at().replied++
					at().longestWait = max(at().longestWait, s.now-sentAt)
				case o.Code == outcome.Overloaded && o.RetryAfter > 0 && strings.Contains(string(o.Body), `"a"`):
					at().refused++
				case f.pause > 0 && o.Code.Retryable():
					s.Call([]Call{c}, done)
				default:
					at().other++
				}
			}
			s.Call([]Call{c}, done)
		}
		if s.pass(time.Millisecond); ms/1000 >= f.pauseAt && ms/1000 < f.pauseAt+f.pause {
			continue
		}
		for _, probe := range s.take(grid.FrameProbe) {
			s.lead(probe.to, 0, 1)
		}
		for _, frame := range s.take(grid.FrameCalls) {
			if len(queue) == 0 {
				rate.Begin(s.now)
			}
			calls := s.decode(frame.frame)
			queue, at().reached = append(queue, calls...), at().reached+len(calls)
		}
		s.sent, at().longestQueue = nil, max(at().longestQueue, len(queue))
		answers := []byte{byte(grid.FrameAnswers)}
		for turns += f.capacity; turns >= 1000 && len(queue) > 0; queue = queue[1:] {
			a := grid.Answer{Service: 'a', Session: queue[0].Session, Number: 1, Status: grid.Rejected, Route: home}
			if queue[0].Deadline == 0 || queue[0].Deadline >= s.Now() {
				a.Status, turns = grid.Replied, turns-1000
			}
			rate.Serve(s.now)
			a.Wait = rate.Wait(s.now, len(queue)-1)
			answers = a.Append(answers)
			for ; len(queue) > 17 && defaults.Host.LongestClientsWait.Exceeded(rate.Wait(s.now, len(queue)-1)); queue = queue[:len(queue)-1] {
				newest := queue[len(queue)-1] // as in the host's returnExcess
				answers = (&grid.Answer{Service: 'a', Session: newest.Session, Number: 1, Status: grid.Busy, Attempt: newest.Attempt, Route: home}).Append(answers)
			}
		}
		if turns = min(turns, 1000); len(answers) > 1 {
			s.After(f.roundTrip, func() { s.Receive(node(0, 0), answers) })
		}
	}
	return seconds[:f.seconds]
}

func TestOverloadIsRefusedSteadilyAndTheServiceIsAlwaysFed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		flood
		steadyFrom int
	}{
		"short timeouts":      {flood{capacity: 185, rate: 300, roundTrip: 5 * ms, waitLimit: 5 * time.Second, seconds: 30}, 6},
		"ten times, deadline": {flood{capacity: 500, rate: 5000, roundTrip: 5 * ms, waitLimit: time.Minute, deadline: time.Second, seconds: 10}, 2},
		"twice, patient":      {flood{capacity: 500, rate: 1000, roundTrip: 5 * ms, waitLimit: time.Minute, seconds: 120}, 6},
		"long round trip":     {flood{capacity: 500, rate: 1000, roundTrip: 80 * ms, waitLimit: time.Minute, seconds: 30}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			for i, got := range c.run(t)[c.steadyFrom:] {
				excess := c.rate - c.capacity
				if got.replied < c.capacity*95/100 || got.reached > c.capacity*5/4 || got.other > 0 || got.longestQueue > c.capacity/3 ||
					got.refused < excess*3/4 || got.refused > excess*5/4 {
					t.Errorf("second %d: %+v", c.steadyFrom+i, got)
				}
			}
		})
	}
}

// P165: by the time that the service's first waits have been reported, it has been sent minutes of work.
func TestTheFirstMomentsOfAGreatFloodAreRefusedToo(t *testing.T) {
	other := 0
	for _, got := range (flood{capacity: 10, rate: 2000, roundTrip: 5 * time.Millisecond, waitLimit: 5 * time.Second, seconds: 10}).run(t) {
		other += got.other
	}
	if other > 0 {
		t.Fatalf("%d calls were neither answered nor refused as overloaded", other)
	}
}

// P550.
func TestTheFirstCallsOfAGreatFloodDoNotWaitForSeconds(t *testing.T) {
	f := flood{capacity: 500, rate: 2500, roundTrip: 5 * time.Millisecond, waitLimit: time.Minute, calm: defaults.Router.StandingWait.Get(), seconds: 5}
	for _, got := range f.run(t) {
		if got.longestWait > time.Second {
			t.Fatalf("calls waited for %v", got.longestWait)
		}
	}
}

func TestRefusalsBeginWithinASecondOfTwiceTheCapacity(t *testing.T) {
	f := flood{capacity: 500, rate: 1000, roundTrip: 5 * time.Millisecond, waitLimit: time.Minute, calm: defaults.Router.StandingWait.Get(), seconds: 10}
	seconds := f.run(t)
	if first := seconds[0].refused; first == 0 || first > f.rate/2 {
		t.Errorf("the first second had %d refusals", first)
	}
	for i, got := range seconds[2:] {
		if got.refused < 450 || got.longestWait > 300*time.Millisecond {
			t.Errorf("second %d: %+v", 2+i, got)
		}
	}
}

func TestNoQueueIsRefusedForItsLengthWhileItDrainsOrStaysLevel(t *testing.T) {
	for _, f := range []flood{{rate: 400, burst: 4000}, {rate: 500, burst: 1500}} {
		f.capacity, f.roundTrip, f.waitLimit, f.seconds = 500, 5*time.Millisecond, time.Minute, 30
		for i, got := range f.run(t) {
			if got.refused+got.other > 0 {
				t.Errorf("second %d of %+v: %+v", i, f, got)
			}
		}
	}
}

// P164.
func TestAMoveDoesNotLiftTheCeilingOfABacklog(t *testing.T) {
	s := newBacklog(t)
	n := uint64(9)
	for len(s.outcomes) == 0 {
		if n++; n%10 == 0 {
			s.passLed(50 * time.Millisecond)
		}
		s.callWith(Call{Number: n, Patience: time.Hour})
	}
	s.wantOutcomes(fmt.Sprint(n, ":overloaded"))
	s.answer(0, grid.Moved, moved, 3)
	for range 3 {
		s.callWith(Call{Number: n, Patience: time.Hour})
		s.wantOutcomes(fmt.Sprint(n, ":overloaded"))
		s.passLed(50 * time.Millisecond)
	}
}

func TestABacklogDrainsAfterAPauseWithNoRefusal(t *testing.T) {
	for _, pause := range []int{0, 2, 10} {
		f := flood{capacity: 1000, rate: 800, roundTrip: 5 * time.Millisecond, waitLimit: time.Minute, pauseAt: 2, pause: pause, seconds: 8 + 6*pause}
		owed := 0
		for i, got := range f.run(t) {
			if owed += f.rate - got.replied; got.refused+got.other > 0 {
				t.Errorf("second %d, with a pause of %d: %+v", i, pause, got)
			}
		}
		if owed > f.rate/10 {
			t.Errorf("%d calls still wait after a pause of %d", owed, pause)
		}
	}
}

func TestEachTimerComesOnceAndOnTime(t *testing.T) {
	wheel := timers{grain: 1}
	calls := make([]call, 100)
	const start = 5 * timerSlots // the wheel has stood still for long
	for i := range calls {
		wheel.set(&calls[i], time.Duration(start+i*i*3))
	}
	seen := 0
	for now := time.Duration(start); now < start+4*timerSlots; now++ {
		for c := wheel.next(now); c != nil; c = wheel.next(now) {
			if seen++; c.due != now {
				t.Fatalf("the timer for %d came at %d", c.due, now)
			}
		}
	}
	if seen != len(calls) {
		t.Errorf("%d timers came", seen)
	}
}

// BenchmarkTick takes the same time for any number of calls that wait. Each tick also brings one call, and an
// answer that releases one.
func BenchmarkTick(b *testing.B) {
	for _, c := range []struct{ services, calls int }{{1, 100}, {1, 100_000}, {2500, 5000}, {2500, 200_000}} {
		b.Run(fmt.Sprintf("services=%d/calls=%d", c.services, c.calls), func(b *testing.B) {
			s := newScript(b, func(c *Config) {
				c.Limits = c.Limits.OrDefault()
				c.Limits.Router.FirstResend.Set(never / 4)
				c.Limits.Router.StandingWait.Set(never / 4)
			})
			var services []*service
			call := func(to *service, number uint64) {
				s.tracker.accept(&Call{Address: []byte(to.address), Number: number, Timeout: never / 4}, func(Outcome) {})
			}
			for i := range c.services {
				to := &service{address: fmt.Sprint(i), id: grid.ServiceID(1000 + i), route: home, group: s.links.group(0), groupQueue: s.admitter.tenant("").queue(0)}
				to.window.Size, s.resolver.byAddress[to.address], s.resolver.byID[to.id] = 1, to, to
				services = append(services, to)
			}
			for i := range c.calls {
				call(services[i%c.services], uint64(i/c.services+1))
			}
			busy := services[0]
			for b.Loop() {
				s.do(func() {
					call(busy, busy.calls.last.number+1)
					s.tracker.takeAnswer(busy.group, &grid.Answer{Service: busy.id, Number: busy.calls.first.number, Wait: long})
					busy.group.heard = s.now
				})
				s.pass(defaults.Router.TickEvery.Get())
				s.sent = s.sent[:0]
				clear(s.open)
			}
		})
	}
}
