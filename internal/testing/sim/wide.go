package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"meridian/internal/gateway/router"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// A wide seed is an ordinary one with more in it. It begins with trials, which are troubles that last (trials.go). Its
// handlers may trap or take long, and its network delivers no frame twice, as TCP doesn't, so its gateways can say that
// an attempt will never run. Ordinary seeds draw none of this, so that each stays the run that it was.

// A widening is what a wide seed adds to its setup.
type widening struct {
	trials   []trial
	stumbles uint64 // one handler in so many traps, after some of its writes; or 0
	dawdles  uint64 // one in so many lasts far longer than its fuel; or 0
}

func (s *simulation) widen() {
	r, shape := s.Rand, &s.setup
	w := &widening{stumbles: pick[uint64](r, 0, 0, 16, 64), dawdles: pick[uint64](r, 0, 0, 0, 500)}
	shape.wide, shape.weather.Repeat = w, 0
	shape.duration /= 2
	shape.laggards, shape.misled = false, false
	shape.callGap = max(shape.callGap, 10*time.Millisecond)
	if s.Chance(0.6) { // small limits excuse much
		maps.DeleteFunc(shape.drawn.values, func(name string, _ int64) bool { return !slices.Contains(oftenDrawn, name) })
	}
	w.trials = []trial{firstTrial(s.seed)}
	if s.Chance(0.25) {
		w.trials = append(w.trials, pick(r, allTrials()...))
	}
	for _, t := range w.trials {
		if t.shape != nil {
			t.shape(s)
		}
	}
}

// firstTrial deals the trials out in turn, so that a few seeds have them all.
func firstTrial(seed uint64) trial {
	all := allTrials()
	return all[seed%uint64(len(all))]
}

// FirstTrial names the trouble with which a wide seed begins.
func FirstTrial(seed uint64) string { return firstTrial(seed).name }

// errStumble is the trap of a handler that the seed has chosen.
var errStumble = fmt.Errorf("%w: it stumbled", sandbox.ErrTrap)

// A watched program is the witness as one replica runs it in a wide seed.
type watched struct {
	sandbox.Program
	m *member
}

func (p watched) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	s, message := p.m.s, *m
	if m.Kind == sandbox.KindCall && m.Caller == "" && len(m.Body) >= serialBytes {
		end := len(m.Body) - serialBytes
		message.Body = m.Body[:end]
		p.m.attempts = append(p.m.attempts, attemptRun{s.Steps(), binary.BigEndian.Uint32(m.Body[end:])})
	}
	if string(m.Method) == testservice.MethodRead && p.m.running() && p.m.agrees() && testservice.HasStrayed(h) {
		s.fail("promise 3: %s has kept a value that only a diverged replica wrote, on replica %v", m.Self, p.m.id)
	}
	// Every replica must choose alike, so only the message may decide.
	w, dice := s.setup.wide, m.Seed*0x9e3779b97f4a7c15>>24
	if w.stumbles != 0 && dice%w.stumbles == 0 {
		h = &stumbling{h, int(dice >> 16 % 4)}
	}
	if w.dawdles != 0 && dice>>8%w.dawdles == 0 {
		took := time.Duration(dice>>20%900) * time.Millisecond
		s.count("handler lasted long")
		s.Spend(took)
		s.unclocked += took
	}
	return p.Program.Run(h, &message, fuel)
}

// A stumbling host traps once it has taken some writes.
type stumbling struct {
	sandbox.Host
	writes int
}

func (h *stumbling) Put(key, value []byte) error {
	if h.writes--; h.writes < 0 {
		return errStumble
	}
	return h.Host.Put(key, value)
}

// Each attempt of a client's call ends with its serial number, so that a handler shows which of them has run.
const serialBytes = 4

// An attemptRun is a handler's run for an attempt, in an entry that the replica may yet abandon.
type attemptRun struct {
	step   uint64 // of the universe
	serial uint32
}

// A fate is what is known of an attempt.
type fate uint8

const (
	attemptRan fate = 1 << iota
	attemptRefused
)

// numberAttempt returns the body for another attempt of a call, and what must hear the gateway's answer to it.
func (s *simulation) numberAttempt(c *call) (body []byte, hear func(router.Outcome)) {
	if s.setup.wide == nil {
		return c.body, func(router.Outcome) {}
	}
	serial := uint32(len(s.clients.attempts))
	s.clients.attempts = append(s.clients.attempts, attempt{call: c})
	return binary.BigEndian.AppendUint32(slices.Clone(c.body), serial), func(o router.Outcome) {
		if o.Code.Kind() == code.Refusal || o.TurnedAway {
			s.count("attempt refused")
			s.clients.attempts[serial].told = o.Code
			s.noteAttempt(serial, attemptRefused)
		}
	}
}

type attempt struct {
	call *call
	fate fate
	told code.Code
}

func (s *simulation) noteAttempt(serial uint32, f fate) {
	a := &s.clients.attempts[serial]
	if a.fate |= f; a.fate == attemptRan|attemptRefused {
		s.fail("promise 1: an attempt of call %d from %s ran, though its gateway refused it as %v", a.call.number, a.call.session.name, a.told)
	}
}
