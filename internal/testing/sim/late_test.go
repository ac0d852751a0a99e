package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Each scenario here retells a trace from the model in package consensus. A leader has been replaced and doesn't
// know it, and the network delivers old frames to it.

// A staleLeader is a leader that has been cut off from its group. It doesn't step down, because the network
// keeps repeating frames that its followers sent before the cut.
type staleLeader struct {
	*member
	received map[*member][][]byte // the consensus frames that each peer has sent it, cut or not
	repeated map[*member][]byte
	closed   map[[2]*member]bool // links, from and to
}

func (s *simulation) strandLeader(g *group) *staleLeader {
	l := &staleLeader{g.leader(), map[*member][][]byte{}, map[*member][]byte{}, map[[2]*member]bool{}}
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		if to == l.id && from.Group == g.id && grid.FrameKind(frame[0]) == grid.FrameConsensus {
			l.received[g.members[from.Index]] = append(l.received[g.members[from.Index]], frame)
		}
	}
	s.pass(time.Second)
	for _, m := range l.peers() {
		l.repeated[m] = l.received[m][len(l.received[m])-1]
		l.closed[[2]*member{l.member, m}], l.closed[[2]*member{m, l.member}] = true, true
	}
	s.sever(func(from, to grid.NodeID) bool {
		return from.Group == g.id && to.Group == g.id && l.closed[[2]*member{g.members[from.Index], g.members[to.Index]}]
	})
	s.often(100*time.Millisecond, func() bool {
		for _, m := range l.peers() {
			if frame := l.repeated[m]; frame != nil {
				l.replica.Receive(m.id, frame)
			}
		}
		return len(l.repeated) > 0
	})
	return l
}

func (l *staleLeader) peers() []*member { return except(l.group.members, l.member) }

// side puts a replica in touch with the stale leader alone, or with all that are on the other side.
func (l *staleLeader) side(m *member, stale bool) {
	delete(l.repeated, m)
	for _, other := range except(l.group.members, m) {
		onStaleSide := other == l.member || !l.closed[[2]*member{l.member, other}]
		l.closed[[2]*member{m, other}], l.closed[[2]*member{other, m}] = stale != onStaleSide, stale != onStaleSide
	}
}

// successor waits for the leader of a later term.
func (l *staleLeader) successor() *member {
	l.s.await(waitLimit, func() string { return unless(l.group.leader() != l.member, "no new leader has been elected") })
	return l.group.leader()
}

func (s *simulation) awaitReady(m *member) {
	s.await(waitLimit, func() string { return unless(m.wasReady, m.String()) })
}

// A replica votes for a new leader, forgets that with its disk, and acknowledges an entry of the old leader as
// a learner. The new leader admits it. If the old one hears of that first, it must not count the acknowledgement.
func TestAnAcknowledgementFromBeforeAdmissionCommitsNothing(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		s.takeBackups(g.members)
		old := s.strandLeader(g)
		loyal := old.peers()[0]
		old.side(loyal, true)
		s.ask(keeper, testservice.Task{Writes: 1})
		forgetful := except(old.peers(), loyal, old.successor())[0]
		commit := old.replica.Health().Commit

		old.side(forgetful, true)
		old.received[forgetful] = nil
		s.rewind(forgetful)()
		s.pass(time.Second)
		late := old.received[forgetful]

		old.side(loyal, false)
		old.side(forgetful, false)
		old.closed[[2]*member{forgetful, old.member}] = false
		s.awaitReady(forgetful)
		for _, frame := range late {
			old.replica.Receive(forgetful.id, frame)
		}
		s.pass(time.Second)
		h := old.replica.Health()
		s.expect(h.Role == "leader", "the old leader has stepped down too soon for this story")
		s.expect(h.Commit == commit, "the old leader has committed up to %d, after it was replaced at %d", h.Commit, commit)
		clear(old.repeated)
	})
}

// Three replicas restart, but never all at once, and a majority is up throughout. That is no power cut.
func TestRestartsOneAfterAnotherDoNotMakeAPowerCut(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		s.deployOn(0)
		g := s.groups[0]
		s.takeBackups(g.members)
		old := s.strandLeader(g)
		first := old.peers()[0]

		// The new leader proves the first one's fence, but can't tell it yet.
		old.side(first, true)
		for _, m := range except(old.peers(), first) {
			old.closed[[2]*member{first, m}] = false
		}
		s.killOne(first)()
		rest := except(old.peers(), first, old.successor())
		second, third := rest[0], rest[1]
		s.pass(time.Second)

		old.side(second, true)
		s.rewind(second)()
		s.pass(250 * time.Millisecond) // not so long that the new leader steps down
		old.side(first, false)
		s.awaitReady(first)

		old.side(third, true)
		s.rewind(third)()
		s.pass(5 * time.Second)
		s.expect(old.replica.Health().Role == "leader", "the old leader has stepped down too soon for this story")
		s.expect(!second.wasReady, "a replica with an old disk was admitted by a leader that had been replaced")
		clear(old.repeated)
	})
}
