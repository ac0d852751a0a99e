package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/consensus"
	"meridian/internal/statemachine/machine"
)

// A replica runs an entry as soon as its log has it, beside the flush, and its acknowledgement carries the state's hash. So the
// leader has the commit and the verification after one round trip. Until its entries are committed a state is *tentative*:
//
//   - The control lane counts an entry as applied only once it is committed. All that it sends, reports or verifies goes by that
//     index. The one exception is the hash for the leader, which names its entry's term.
//   - The machine lane passes on tasks, and cuts checkpoints, only from a committed state. It waits for the commit if it must, and
//     runs no further entry meanwhile.
//   - If the log loses an entry that has been run, the state is rolled back: to its checkpoint, from which the log is replayed.
//
// A rollback takes as long as a restart, but the group doesn't wait for it. Those who elect a lost leader's successor have
// nothing in their logs that it lacks, so only a minority rolls back. That is why there is no undo log, which every write would
// pay for. testing/model has a model of these rules, and journal/one-round.md the figures.

// A result is what the control lane keeps of an entry that has been run.
type result struct {
	entryHash
	now        grid.Time
	wallOffset time.Duration
	verified   entryHash // the last that the log or the disk has said so of
	logged     uint64    // the last index that the log has
	cut        uint64
}

// A feeder follows the entries that the control lane has given to the machine lane, until they are committed and run.
type feeder struct {
	fed       uint64
	fedTerm   uint64   // of that entry, if it is not committed
	committed uint64   // of those
	executed  uint64   // of those, as far as the machine lane has said
	results   []result // of the entries after the applied one, in order

	waitsFor     uint64 // the commit without which the machine lane can't go on, or 0
	waitedTicks  int
	withheld     uint64 // an entry that has been run, and whose tasks have yet to be reported, or 0
	cautiousUpTo uint64 // up to here, entries are run only once they are committed
}

func newFeeder(index uint64) feeder { return feeder{fed: index, committed: index, executed: index} }

// runnable returns how many entries the machine lane could run now.
func (f *feeder) runnable(commit uint64) uint64 {
	if f.waitsFor == 0 {
		commit = max(commit, f.fed)
	}
	return commit - min(commit, f.executed)
}

// feed hands entries to the machine lane, and tells it of their commit.
func (r *Replica) feed() {
	s := &r.state
	if s.restoring {
		return
	}
	if term, _ := r.log.Term(s.fed); s.fed > s.committed && term != s.fedTerm {
		r.cfg.Event("rolled back")
		r.recovery.replayFromCheckpoint("a new leader has replaced an entry that it had run", rerun{})
		return
	}
	commit, term := r.switchover.committed()
	r.noteCommit(commit)
	if r.takeResults(); s.restoring {
		return
	}
	if s.waitsFor != 0 && s.waitsFor <= s.committed {
		s.waitsFor = 0
		r.applier.give(s.generation, s.committed, term, nil)
	}
	if base, _ := r.log.Base(); base > s.fed {
		if !r.deltas.mayUnstick(base) {
			r.restoreIfItFits(base, "it was behind the leader's log")
		}
		return
	}
	if r.missedCopy() {
		if !r.deltas.mayUnstick(s.applied + 1) {
			r.recovery.restore(s.applied+1, "it had missed the copy of a service that has moved in")
		}
		return
	}
	r.deltas.stuck = stuck{}
	if r.disk.starvedLong && r.spaceAdvice().GetFallBehind() {
		return
	}
	last, batch := commit, &r.limits.FeedEntries
	if s.fed < r.log.Last() && r.mayRunAhead(commit) {
		last = r.log.Last()
	}
	for s.fed < last && s.fed-s.executed < 2*batch.Get() {
		wanted := batch.Clamp(last - s.fed)
		entries, err := r.log.Entries(s.fed+1, s.fed+wanted+1, r.limits.FeedBytes.Get())
		if err != nil {
			r.fail(err)
			return
		}
		if uint64(len(entries)) < wanted {
			r.limits.FeedBytes.Use()
		}
		s.fed, s.fedTerm = s.fed+uint64(len(entries)), entries[len(entries)-1].Term
		r.noteCommit(commit)
		r.applier.give(s.generation, s.committed, term, entries)
	}
}

func (r *Replica) noteCommit(commit uint64) {
	if s := &r.state; min(commit, s.fed) > s.committed {
		if s.committed == s.applied {
			s.appliedAt = r.world.Elapsed()
		}
		if s.committed = min(commit, s.fed); s.waitsFor == 0 {
			s.waitedTicks = 0
		}
	}
}

// mayRunAhead is true if the log ends with the present leader's entries, and that leader may be waiting for our hashes.
func (r *Replica) mayRunAhead(commit uint64) bool {
	term, _ := r.log.Term(r.log.Last())
	return r.known.Known && term == r.known.Term && r.node.Trusted() && r.fit() &&
		r.state.halted == nil && commit == r.node.Commit() && commit >= r.state.cautiousUpTo && commit >= r.state.committed
}

// takeResults counts as applied the entries that have been both run and committed.
func (r *Replica) takeResults() {
	s, n, news := &r.state, 0, false
	for ; n < len(s.results) && s.results[n].index <= s.committed && s.results[n].index != s.withheld; n++ {
		news = r.onApplied(s.results[n]) || news
	}
	if n == 0 {
		return
	}
	s.results = slices.Delete(s.results, 0, n)
	r.cfg.Observer.Committed(s.applied)
	r.noteFitness()
	if r.countHashes(); news {
		r.sendOwnStatus()
	}
}

// onApplied reports whether the leader should hear of the entry.
func (r *Replica) onApplied(e result) (news bool) {
	s, g := &r.state, &r.state.verification
	term, _ := r.log.Term(e.index)
	r.steady.Follow(e.now, term)
	news = r.audited(e.index) || r.entersTerm(e.index)
	for _, index := range s.tasks.Reached {
		news = news || s.applied < index && index <= e.index || r.leader != nil && g.logged < e.logged // a takeover may have become stable
	}
	if e.index != s.applied {
		s.appliedAt = r.world.Elapsed()
	}
	s.applied, s.hash, s.now, s.wallOffset, g.logged = e.index, e.hash, e.now, e.wallOffset, max(g.logged, e.logged)
	s.cut = e.cut
	g.advance(e.verified)
	return news
}

// running reports whether an entry is the one that the machine lane is at work on.
func (r *Replica) running(index uint64) bool {
	s := &r.state
	return r.fit() && s.waitsFor == 0 && index == s.executed+1 && index <= s.fed
}

// tellHash gives the leader the hash of the state after an entry that has just been run.
func (r *Replica) tellHash(m entryHash) {
	h := consensus.StateHash{Index: m.index, Hash: m.hash}
	if m.index > r.state.committed {
		h.Term, _ = r.log.Term(m.index)
	}
	r.sendInward() // the leader is about to be woken anyway
	r.node.TellHash(h)
}

// committedTerm returns the term of the committed entry at an index, or 0 if the log may have another there: a state may be a peer's.
func (r *Replica) committedTerm(index uint64) uint64 {
	if term, ok := r.log.Term(index); ok && index <= r.node.Commit() {
		return term
	}
	return 0
}

// limitWaitForCommit is called at each tick. A state that stays tentative can't be saved, nor given to a peer, and that peer
// may be the very one that the commit needs. And a registry that has lost its majority must be able to say what it last knew.
func (r *Replica) limitWaitForCommit() {
	s, registry := &r.state, r.cfg.Self.Group == grid.Registry
	if s.waitedTicks++; s.waitsFor == 0 && !registry || s.executed <= s.committed {
		s.waitedTicks = 0
	}
	waited := time.Duration(s.waitedTicks) * r.tickInterval()
	if !r.limits.HashTimeout.Reached(waited) {
		return
	}
	if s.checkpoint < s.verification.needed {
		r.inquire()
	}
	if registry || s.checkpoint < min(s.verification.needed, r.urgentlyNeeded()) || r.cfg.Limits.Consensus.SlowCommit.Reached(waited) {
		r.recovery.rerun("its state is needed, and the last entry that it has run is not being committed")
		r.state.cautiousUpTo = r.log.Last() + r.limits.CautiousEntries.Use()
	}
}

// The rest belongs to the machine lane.

// tentative reports whether the last entry that has been run is not known to be committed.
func (a *applier) tentative() bool { return a.machine.Index() > a.committed }

// awaitCommit has the applier run again once an entry is committed.
func (a *applier) awaitCommit(index uint64) {
	if index == a.awaitedCommit {
		return
	}
	a.awaitedCommit = index
	a.tellControl(func() {
		a.r.state.waitsFor, a.r.state.waitedTicks = index, 0
		a.r.node.AwaitCommit(index)
	})
}

// needsCommit reports whether the replica would have to do more for an entry than run it.
func (a *applier) needsCommit(entry machine.Opened) bool {
	return entry.Halt != nil || entry.Observations.GetPinImage() || entry.Observations.GetCut() > a.machine.LastCut() ||
		a.host != nil && a.host.Arrivals().Awaits(entry).Move != 0
}
