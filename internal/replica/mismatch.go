package replica

import "time"

// A replica whose state isn't the one that its log records can't tell why. Its own machine may have failed it, and then a
// peer's state puts it right. Or it runs a build that computes differently from the one that wrote the log, as its peers
// may too. Then every disk is sound, and must stay as it is until the right build is back. Two rules see to that:
//
//   - It drops only the state in its memory. It fetches another, which erases its own from the disk, once a peer has
//     reached the last state that the log records. A peer that has only a later checkpoint may be about to fail as well.
//   - While it has yet to reach that state itself, only the log can verify its own. Replicas on one wrong build agree with
//     each other, and would send, checkpoint and record results that no right build could reach again.
//
// journal/a-wrong-build.md has the alternatives.

// WrongBuild begins the Health.WaitingFor of a replica that doesn't get the results that its log records, if no peer does either.
const WrongBuild = "the build that wrote its log"

// A mismatch is the wait of such a replica for a peer that does.
type mismatch struct {
	index    uint64    // at which its state was wrong
	goal     entryHash // which a peer must reach
	final    bool      // the log is not expected to raise the goal
	began    time.Duration
	hopedAt  time.Duration // when a peer last had a state, and so might yet
	hopeless bool          // that is long ago
}

func (m *mismatch) waitingFor() string {
	if !m.hopeless {
		return "a peer with the state that its log records"
	}
	return WrongBuild + ": this one gets other results from the same entries, and no replica in touch gets the recorded ones. " +
		"Nothing has been erased. Start any replica that is down, or else go back to the last build"
}

// onMismatch takes word that a majority has had another state at an index than we have.
func (r *Replica) onMismatch(recorded entryHash) {
	if s := &r.state; s.restoring || recorded.index <= s.since || s.applied < recorded.index {
		return
	}
	r.cfg.Log.Error("this replica's state differs from the one that its group recorded", "index", recorded.index)
	r.cfg.Event("diverged")
	m := &mismatch{index: recorded.index, goal: recorded, began: r.world.Elapsed(), hopedAt: r.world.Elapsed()}
	r.leaveState()
	r.recovery.reopenState("", func(func()) {})
	r.state.verification.mismatch = m
	r.seekSoundPeer(m)
}

// seekSoundPeer is repeated at each tick.
func (r *Replica) seekSoundPeer(m *mismatch) {
	if !m.final {
		if last := r.lastRecorded(); last.index > m.goal.index {
			m.goal = last
		}
		// Until we hold an entry of the present leader's, a peer's log may record more than ours. But none may come.
		term, _ := r.log.Term(r.log.Last())
		m.final = r.known.Known && term == r.known.Term || r.limits.InquiryTTL.Reached(r.world.Elapsed()-m.began)
	}
	r.tellPeers(hashFrame{asks: true, index: m.goal.index})
	before := m.hopeless
	if m.hopeless = r.limits.HashTimeout.Reached(r.world.Elapsed() - m.hopedAt); m.hopeless && !before {
		r.cfg.Log.Error("no replica in touch gets the results that the log records, so this build may compute differently "+
			"from the one that wrote it; nothing has been erased", "index", m.index)
		r.cfg.Event("no replica matches the log")
	}
}

// weighPeer takes a peer's answer.
func (r *Replica) weighPeer(m *mismatch, f hashFrame) {
	if f.asks || !f.hasState {
		return
	}
	m.hopedAt = r.world.Elapsed()
	if longPast := f.index == 0 && f.durable >= m.goal.index; m.final && (longPast || m.goal == entryHash{f.index, f.hash}) {
		r.recovery.restore(m.index, "its state had diverged from the majority's")
	}
}

// takeFromPeers counts a state of ours as verified on the word of peers, unless the log has yet to judge it.
func (r *Replica) takeFromPeers(m entryHash) {
	s, g := &r.state, &r.state.verification
	if g.lastRecorded == nil {
		g.lastRecorded = new(r.lastRecorded())
	}
	// A replica that can't get there, for lack of a leader or of a copy, may have to give its state away first.
	onItsWay := s.applied < min(g.lastRecorded.index, r.node.Commit()) && s.awaited == 0
	if _, differs := r.compare(*g.lastRecorded); differs {
		r.onMismatch(*g.lastRecorded)
	} else if !onItsWay {
		g.advance(m)
	}
}

// lastRecorded returns the last state that an entry which we have yet to apply calls verified, if any does.
func (r *Replica) lastRecorded() (last entryHash) {
	base, _ := r.log.Base()
	for at, recorded := range r.recordedIn(max(base, r.state.applied), r.log.Last()) {
		if recorded.index > last.index { // a new leader may know less than the one before
			last = recorded
		}
		if at <= last.index+1 {
			break
		}
	}
	return last
}
