package sim

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/carriers"
	"meridian/internal/statemachine/stream"
)

// A phase of a move begins when its message is first seen on the network. Its sender has then committed
// it, and its receiver has not, which is when a fault can do most harm.
const (
	phaseBegin     = "begin"
	phaseBegun     = "begun"
	phaseExpect    = "expect"
	phaseCopying   = "copying"
	phaseStaged    = "staged"
	phaseFinishing = "finishing"
	phaseNear      = "near"
	phaseMirroring = "mirroring"
	phaseCopied    = "copied"
	phaseFollowing = "following"
	phaseChecked   = "checked"
	phaseFrozen    = "frozen"
	phasePrepared  = "prepared"
	phaseCommitted = "committed"
	phaseSettled   = "settled"
	phaseReleased  = "released"
	phaseAborted   = "aborted"
)

var (
	phases = []string{
		phaseBegin, phaseBegun, phaseExpect, phaseCopying, phaseNear, phaseMirroring, phaseCopied, phaseFollowing, phaseChecked,
		phaseFrozen, phasePrepared, phaseCommitted, phaseSettled, phaseReleased, phaseAborted,
	}
	allPhases = append([]string{phaseStaged, phaseFinishing}, phases...) // with those that only a staged move has
	roles     = [...]string{"source", "destination", "registry"}
)

// A watch follows the moves by listening to the streams.
type watch struct {
	moves    map[uint64]*sighting
	copying  []*sighting // those whose first fetch is awaited
	ambushes []*ambush
	promptly string // a phase whose traps never wait: a scenario needs them shut before the next
}

type sighting struct {
	move                uint64
	source, destination grid.GroupID
	phases              []string // that it has reached
	staged              bool     // when it began
	inLog               bool     // all of its state travels in the logs
}

// An ambush waits for the next move to reach a phase. It reports whether it is spent.
type ambush struct {
	phase  string
	spring func(*sighting) bool
}

// when calls f once, as the next move reaches a phase.
func (s *simulation) when(phase string, f func(*sighting)) {
	s.watch.ambushes = append(s.watch.ambushes, &ambush{phase, func(m *sighting) bool { f(m); return true }})
}

const ambushPrefix = "ambush: "

func ambushName(phase, role string, f fault) string {
	return ambushPrefix + phase + ", " + role + ", " + f.name
}

// aimedFaults are those that it makes sense to aim at any one group.
func aimedFaults() []fault {
	return slices.DeleteFunc(allFaults(), func(f fault) bool { return f.name == "diverged replica" })
}

// layAmbushes sets n faults to wait for a phase, from some moment within d.
func (s *simulation) layAmbushes(n int, d time.Duration) {
	for range n {
		phase, role, f := pick(s.Rand, allPhases...), s.Rand.IntN(len(roles)), pick(s.Rand, aimedFaults()...)
		spring := func(m *sighting) bool {
			target := s.group([...]grid.GroupID{m.source, m.destination, grid.Registry}[role])
			if !s.hostile || !s.strike(f, target, s.faultLength()) {
				return !s.hostile
			}
			s.say("that was an ambush for move %d, %s, at the %s", m.move, phase, roles[role])
			s.count(ambushName(phase, roles[role], f))
			if s.Chance(0.15) {
				s.cancelMove(m.move)
			}
			return true
		}
		s.After(time.Duration(s.Rand.Int64N(int64(d*3/4))), func() {
			s.watch.ambushes = append(s.watch.ambushes, &ambush{phase, spring})
		})
	}
	if s.Chance(0.5) {
		s.when(pick(s.Rand, allPhases...), func(m *sighting) { s.cancelMove(m.move) })
	}
}

// overhear is given every frame.
func (s *simulation) overhear(from, to grid.NodeID, frame []byte) {
	switch grid.FrameKind(frame[0]) {
	case grid.FrameSlices:
		for _, slice := range slicesOf(frame) {
			for r := wire.Read(slice); r.More(); {
				if m, err := control.Decode(r.Bytes()); err == nil {
					s.overhearControl(to.Group, m)
				}
			}
		}
	case grid.FrameParcels:
		for p := range carriers.Parcels(frame[1:]) {
			if p.From == from && len(p.Slices) > 0 {
				s.overhear(from, p.To, append([]byte{byte(grid.FrameSlices)}, p.Slices...))
			}
		}
	case grid.FrameFetch:
		s.watch.copying = slices.DeleteFunc(s.watch.copying, func(m *sighting) bool {
			fetching := m.destination == from.Group && m.source == to.Group
			if fetching {
				s.sight(m.move, phaseCopying)
			}
			return fetching
		})
	}
}

func (s *simulation) overhearControl(to grid.GroupID, message *control.Message) {
	switch m := message.Kind.(type) {
	case *control.Message_Begin:
		// A restored grid may give another move the number of one that was ordered after its backup.
		if seen := s.watch.moves[m.Begin.Move]; seen == nil || seen.source != to || seen.destination != grid.GroupID(m.Begin.Destination) {
			s.watch.moves[m.Begin.Move] = &sighting{move: m.Begin.Move, source: to, destination: grid.GroupID(m.Begin.Destination), staged: m.Begin.Staged}
		}
		s.sight(m.Begin.Move, phaseBegin)
	case *control.Message_Begun:
		s.sight(m.Begun.Move, phaseBegun)
	case *control.Message_Expect:
		s.sightFinishing(m.Expect.Move, m.Expect.Staged)
		if s.sight(m.Expect.Move, phaseExpect) {
			s.watch.copying = append(s.watch.copying, s.watch.moves[m.Expect.Move])
		}
	case *control.Message_Ready:
		s.sight(m.Ready.Move, [...]string{phaseNear, phaseCopied, phaseChecked, phaseStaged}[m.Ready.Stage])
	case *control.Message_Pace:
		s.sightFinishing(m.Pace.Move, m.Pace.Staged)
	case *control.Message_Mirror:
		if s.sight(m.Mirror.Move, phaseMirroring) && m.Mirror.NoCopy {
			s.watch.moves[m.Mirror.Move].inLog = true
			s.watch.awaitNoFetch(m.Mirror.Move)
		}
	case *control.Message_Changes:
		if m.Changes.Seal != nil {
			s.sight(m.Changes.Move, phaseFrozen)
		} else {
			s.sight(m.Changes.Move, phaseFollowing)
		}
	case *control.Message_Prepared:
		s.sight(m.Prepared.Move, phasePrepared)
	case *control.Message_Rows:
		for _, row := range m.Rows.Rows {
			s.sight(row.Move, phaseCommitted)
		}
	case *control.Message_Settled:
		s.sight(m.Settled.Move, phaseSettled)
	case *control.Message_Release:
		s.sight(m.Release.Move, phaseReleased)
	case *control.Message_Abort:
		s.sight(m.Abort.Move, phaseAborted)
		s.watch.awaitNoFetch(m.Abort.Move)
	}
}

func (s *simulation) sightFinishing(move uint64, stillStaged bool) {
	if m := s.watch.moves[move]; m != nil && m.staged && !stillStaged {
		s.sight(move, phaseFinishing)
	}
}

func (w *watch) awaitNoFetch(move uint64) {
	w.copying = slices.DeleteFunc(w.copying, func(m *sighting) bool { return m.move == move })
}

// sight springs the ambushes for a phase, and reports whether this is the first that is seen of it.
func (s *simulation) sight(move uint64, phase string) bool {
	m := s.watch.moves[move]
	if m == nil || slices.Contains(m.phases, phase) {
		return false
	}
	if phase == phaseMirroring && m.staged && !slices.Contains(m.phases, phaseFinishing) {
		s.fail("move %d is only staged, and its mirror has started", move)
	}
	m.phases = append(m.phases, phase)
	s.say("move %d: %s", move, phase)
	// The sender is in the middle of a function, so the trap shuts just after it, or a moment later.
	delay := pick(s.Rand, 0, 0, s.Between(100*time.Microsecond, 5*time.Millisecond))
	if phase == s.watch.promptly {
		delay = 0
	}
	s.After(delay, func() {
		for _, a := range slices.Clone(s.watch.ambushes) {
			if a.phase == phase && a.spring(m) {
				s.watch.ambushes = slices.DeleteFunc(s.watch.ambushes, func(other *ambush) bool { return other == a })
			}
		}
	})
	return true
}

// slicesOf returns the slices in a grid.FrameSlices.
func slicesOf(frame []byte) (slices [][]byte) {
	r := wire.Read(frame[1:])
	stream.ReadHeader(&r)
	for r.More() {
		slices = append(slices, r.Bytes())
	}
	return slices
}
