package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

var defaults = limits.Default()

// A script is a world of one router, in which the test plays every replica and moves the clock.
type script struct {
	testing.TB
	*Router
	now       time.Duration
	events    []event // by time
	random    uint64
	roundTrip time.Duration
	sent      []sentFrame
	outcomes  []string
	open      map[uint64][]grid.AttemptID // by the call's number: those sent and not yet answered
}

type event struct {
	at time.Duration
	f  func()
}

type sentFrame struct {
	to    grid.NodeID
	frame []byte
}

func (s *script) Now() grid.Time         { return grid.Time(s.now) }
func (s *script) Elapsed() time.Duration { return s.now }
func (s *script) Random() uint64         { s.random++; return s.random }
func (s *script) Spread(int, func(int))  { panic("a router has nothing to spread") }

func (s *script) NewLane(string, world.Work) world.Lane { return s }
func (s *script) Do(f func())                           { s.After(0, f) }

func (s *script) After(d time.Duration, f func()) {
	i := slices.IndexFunc(s.events, func(e event) bool { return e.at > s.now+d })
	if i < 0 {
		i = len(s.events)
	}
	s.events = slices.Insert(s.events, i, event{s.now + d, f})
}

func (s *script) RoundTrip(grid.NodeID) time.Duration { return s.roundTrip }

func (s *script) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	s.sent = append(s.sent, sentFrame{to, frame})
	if grid.FrameKind(frame[0]) == grid.FrameCalls {
		for _, c := range s.decode(frame) {
			s.open[c.Number] = append(s.open[c.Number], c.Attempt)
		}
	}
}

func (s *script) decode(frame []byte) (calls []grid.ClientCall) {
	for r := wire.Read(frame[1:]); r.More(); {
		var c grid.ClientCall
		if message := r.Bytes(); grid.Kind(message[0]) == grid.KindTurnBack {
			continue
		} else if err := c.Decode(message); err != nil {
			s.Fatal(err)
		}
		calls = append(calls, c)
	}
	return calls
}

func (s *script) pass(d time.Duration) {
	end := s.now + d
	for len(s.events) > 0 && s.events[0].at <= end {
		e := s.events[0]
		s.events, s.now = s.events[1:], e.at
		e.f()
	}
	s.now = end
}

func node(group grid.GroupID, index uint16) grid.NodeID {
	return grid.NodeID{Group: group, Index: index}
}

// newScript has groups 0 and 1 and the registry, each led by replica 0, and the service "a" on group 0.
func newScript(t testing.TB, change ...func(*Config)) *script {
	s := &script{TB: t, now: time.Hour, open: map[uint64][]grid.AttemptID{}}
	cfg := Config{Groups: 2, Sizes: grid.AllOf(3)}
	for _, f := range change {
		f(&cfg)
	}
	s.start(cfg)
	return s
}

// start begins a life of the router, and ends the last.
func (s *script) start(cfg Config) {
	s.events, s.sent = nil, nil
	s.Router = New(cfg, s)
	s.limits.FramePause.Set(0) // so that each call is sent at once
	s.pass(0)
	for _, g := range []grid.GroupID{0, 1, grid.Registry} {
		s.lead(node(g, 0), 0, 1)
	}
	s.call("a", 1)
	s.resolved(row("a", 0, 1))
	s.answer(0, grid.Replied, grid.Route{Owner: 0, Epoch: 1}, 1)
	s.sent, s.outcomes = nil, nil
}

func row(address string, owner, epoch uint32) *control.Row {
	return &control.Row{Service: uint32(address[0]), Address: address, Owner: owner, Epoch: epoch}
}

func (s *script) receive(from grid.NodeID, frame []byte) {
	s.Receive(from, frame)
	s.pass(0)
}

func (s *script) lead(from grid.NodeID, leader uint16, term uint64) {
	s.receive(from, grid.Leadership{Term: term, Index: leader, Known: true}.Frame())
}

// passLed lets time pass while replica 0 of every group answers probes, and nothing else.
func (s *script) passLed(d time.Duration) {
	for end := s.now + d; s.now < end; {
		s.pass(defaults.Router.ProbeEvery.Get())
		for _, f := range s.take(grid.FrameProbe) {
			s.lead(f.to, 0, 1)
		}
	}
}

const scriptTimeout = 20 * time.Second

func (s *script) call(address string, numbers ...uint64) {
	var calls []Call
	for _, n := range numbers {
		calls = append(calls, Call{Address: []byte(address), Method: []byte("m"), Number: n, Tag: n, Timeout: scriptTimeout})
	}
	s.Call(calls, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v", o.Tag, o.Code)) })
	s.pass(0)
}

// answer speaks of the service "a", and of each call's oldest unanswered attempt. It returns the frame.
func (s *script) answer(from grid.GroupID, status grid.Status, route grid.Route, numbers ...uint64) []byte {
	frame := []byte{byte(grid.FrameAnswers)}
	for _, n := range numbers {
		a := grid.Answer{Service: 'a', Number: n, Status: status, Route: route}
		if status >= grid.Expired {
			a.Attempt = s.open[n][0]
		}
		s.open[n] = s.open[n][1:]
		frame = a.Append(frame)
	}
	s.receive(node(from, 0), frame)
	return frame
}

func (s *script) take(kind grid.FrameKind) (frames []sentFrame) {
	s.sent = slices.DeleteFunc(s.sent, func(f sentFrame) bool {
		if grid.FrameKind(f.frame[0]) == kind {
			frames = append(frames, f)
		}
		return grid.FrameKind(f.frame[0]) == kind
	})
	return frames
}

// resolved answers the questions asked so far with these rows, and returns the groups that were asked.
func (s *script) resolved(rows ...*control.Row) (asked []grid.GroupID) {
	report, _ := proto.Marshal(&control.Report{Rows: &control.Rows{Rows: rows}})
	for _, f := range s.take(grid.FrameAsk) {
		id, _, _ := grid.DecodeExchange(f.frame[1:])
		s.receive(f.to, grid.AppendExchange(nil, grid.FrameResponse, id, report))
		asked = append(asked, f.to.Group)
	}
	return asked
}

// attempts describes the calls sent since it was last asked, as NODE@EPOCH[NUMBERS] for each frame.
func (s *script) attempts() string {
	var frames []string
	for _, f := range s.take(grid.FrameCalls) {
		var c grid.ClientCall
		var numbers []uint64
		for _, c = range s.decode(f.frame) {
			numbers = append(numbers, c.Number)
		}
		frames = append(frames, fmt.Sprintf("%v@%d%v", f.to, c.Epoch, numbers))
	}
	return strings.Join(frames, " ")
}

func (s *script) wantAttempts(want string) {
	s.Helper()
	if got := s.attempts(); got != want {
		s.Fatalf("sent %q, want %q", got, want)
	}
}

func (s *script) wantOutcomes(want string) {
	s.Helper()
	if got := strings.Join(s.outcomes, " "); got != want {
		s.Fatalf("outcomes %q, want %q", got, want)
	}
	s.outcomes = nil
}
