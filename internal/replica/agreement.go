package replica

import (
	"iter"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/consensus"
)

// A replica that has diverged can't tell. So an entry is *verified* only once a majority has run it to the same trace,
// and until then nothing that follows from it leaves a replica's memory:
//
//   - A leader's answers, slices and acknowledgements wait (Replica.hold).
//   - So does any replica's answer to a question.
//   - A checkpoint is cut, but not written. Exports, moves and catch-ups read only checkpoints.
//   - The stable index passes it only once a later entry says that it is verified. So no log is cut beyond it, no source frees a
//     copy for it, and whoever is asked for a stable state can find out from the log whether it has had that.
//
// A disk thus holds a state that a majority has had, and the log since. A replica that can't get witnesses, because its
// peers differ or are gone, falls back on that: see rerun.
//
// Followers tell their leader of each trace that they reach. The leader puts what is verified in the next entry, which tells
// every replica, in any later replay too, whether it has diverged. A follower that can't wait for that asks its peers.
//
// journal/L32-a-diverged-replica-is-believed.md has the costs, and what no such rule can do.

// A mark is the trace after an entry. Its index is 0 if there is none.
type mark struct{ index, trace uint64 }

// witnessing is what a replica knows of how far its state is a majority's. It belongs to the control lane.
type witnessing struct {
	verified  mark
	logged    uint64 // the last index of which an entry that we have applied says so
	peers     [grid.MaxReplicas]testimony
	uncounted bool      // one of those has a hash that can be compared
	held      []pending // in order of index

	questionBytes int    // in held
	asked         uint64 // the last index that the peers were asked about
	told          uint64 // the last verified one of which a leader has told its followers
	stalledTicks  int    // for which something has waited, and nothing has been verified

	lastRecorded *mark     // by the log, when peers first vouched for this state: see takeFromPeers
	mismatch     *mismatch // nil unless the state has been dropped, and waits for a peer's

	cut    uint64 // the index of a checkpoint that waits to be written, or 0
	needed uint64 // the highest of which a checkpoint has been asked for from outside
}

// A testimony is what one peer has said of its traces.
type testimony struct {
	agreed uint64 // the last index at which its trace was ours
	last   mark
	// Those of its hashes whose entries we have yet to apply, oldest first.
	ahead []consensus.StateHash
}

// add keeps the oldest and the last. With only the latest ones, a peer that stays far ahead would never be compared.
func (p *testimony) add(h consensus.StateHash, most uint64) {
	n := len(p.ahead)
	for n > 0 && (p.ahead[n-1].Index >= h.Index || uint64(n) >= most) {
		n--
	}
	p.ahead = append(p.ahead[:n], h)
}

// executed returns the last entry that the peer is known to have run.
func (p *testimony) executed() uint64 {
	if n := len(p.ahead); n > 0 {
		return p.ahead[n-1].Index
	}
	return p.last.index
}

// onHash takes a peer's hash. One of an entry that was not committed counts only if that very entry comes to be.
func (r *Replica) onHash(from int, h consensus.StateHash) {
	if s := &r.state; !s.restoring {
		s.agreement.peers[from].add(h, r.limits.MaxUnverified.Get()+r.limits.MaxTravelling.Get())
		s.agreement.uncounted = s.agreement.uncounted || h.Index <= s.applied
	}
}

// A pending is something that waits for an entry to be verified.
type pending struct {
	index   uint64
	release func()
	// For a question:
	refuse func()
	bytes  int
	since  time.Duration
}

// hold calls release once an entry that we have applied is verified, and after all that was held before. It never does if
// the state is dropped first. A leader makes no entry while MaxUnverified wait, and that bounds what is held.
func (r *Replica) hold(index uint64, release func()) {
	g := &r.state.agreement
	g.insert(pending{index: index, release: release})
}

func (g *witnessing) insert(p pending) {
	i := len(g.held)
	for i > 0 && g.held[i-1].index > p.index {
		i--
	}
	g.held = slices.Insert(g.held, i, p)
}

// holdAnswer is hold for a report that was made after an entry.
func (r *Replica) holdAnswer(index uint64, bytes int, report *control.Report, done func(*control.Report)) {
	g := &r.state.agreement
	refuse := func() { done(&control.Report{Error: "no majority has confirmed this replica's state"}) }
	switch {
	case index <= g.verified.index:
		done(report)
	case r.limits.MaxQueuedBytes.Reached(g.questionBytes):
		refuse()
	default:
		g.insert(pending{index, func() { done(report) }, refuse, bytes, r.world.Elapsed()})
		g.questionBytes += bytes
		r.askOnce(index)
	}
}

// refuseHeld ends the wait of the questions for which old is true.
func (g *witnessing) refuseHeld(old func(since time.Duration) bool) {
	g.held = slices.DeleteFunc(g.held, func(p pending) bool {
		if p.refuse == nil || !old(p.since) {
			return false
		}
		g.questionBytes -= p.bytes
		p.refuse()
		return true
	})
}

// holdCheckpoint has the applier write the checkpoint that it has cut, once that may be.
func (r *Replica) holdCheckpoint(index uint64) {
	r.state.agreement.cut = index
	if r.release(); r.state.agreement.cut != 0 {
		r.askOnce(index)
	}
}

// askOnce saves a follower the wait for its next tick. A leader is told anyway, and a follower that has more to apply will find it there.
func (r *Replica) askOnce(index uint64) {
	if g := &r.state.agreement; r.leader == nil && g.asked < index && r.log.Last() <= index {
		g.asked = index
		r.tellPeers(traceFrame{asks: true, index: index})
	}
}

func (r *Replica) tellPeers(f traceFrame) {
	for i := range uint16(r.cfg.Replicas) {
		if i != r.cfg.Self.Index {
			r.sendTrace(i, f)
		}
	}
}

// hear takes any trace frame of a peer's.
func (r *Replica) hear(from uint16, f traceFrame) {
	if m := r.state.agreement.mismatch; m != nil {
		r.weighPeer(m, f)
	}
	if r.state.restoring {
		return
	}
	if said := (mark{f.index, f.trace}); !f.asks && f.hasState && said.index != 0 {
		r.onHash(int(from), consensus.StateHash{Index: f.index, Hash: f.trace})
		// One that has had our state may know it to be verified, by a trace that we have yet to reach.
		if same, _ := r.compare(said); same && said.index <= f.verified.index {
			r.learn(said)
		}
	}
	r.learn(f.verified)
	r.countWitnesses()
}

// compare says whether we have had a trace, or another. It says neither of an index that is ahead, or forgotten.
func (r *Replica) compare(m mark) (same, differs bool) {
	ours, known := r.traces.at(m.index)
	known = known && m.index <= r.state.applied
	return known && ours == m.trace, known && ours != m.trace
}

// learn takes a trace that a majority has had.
func (r *Replica) learn(m mark) {
	switch same, differs := r.compare(m); {
	case differs:
		r.onMismatch(m)
	case same:
		r.takeFromPeers(m)
	}
}

func (g *witnessing) advance(m mark) {
	if m.index > g.verified.index {
		g.verified, g.stalledTicks = m, 0
	}
}

// countWitnesses follows every new trace, ours or a peer's.
func (r *Replica) countWitnesses() {
	g, majority := &r.state.agreement, grid.Majority(r.cfg.Replicas)
	peers := g.peers[:r.cfg.Replicas]
	agreed := make([]uint64, 0, grid.MaxReplicas)
	peers[r.cfg.Self.Index].agreed, g.uncounted = r.state.applied, false
	for i := range peers {
		p := &peers[i]
		for len(p.ahead) > 0 && p.ahead[0].Index <= r.state.applied {
			h := p.ahead[0]
			if p.ahead = slices.Delete(p.ahead, 0, 1); h.Term != 0 && h.Term != r.committedTerm(h.Index) {
				continue
			}
			m := mark{h.Index, h.Hash}
			p.last = m
			if same, differs := r.compare(m); same {
				p.agreed = max(p.agreed, m.index)
			} else if differs && m.index > g.verified.index {
				r.inquire() // which has all peers speak of one index
				if sharing(peers, m) >= majority {
					r.onDiverged(m.index)
					return
				}
			}
		}
		agreed = append(agreed, p.agreed)
	}
	slices.Sort(agreed)
	index := agreed[len(agreed)-majority]
	if trace, known := r.traces.at(index); known && !r.state.restoring {
		r.takeFromPeers(mark{index, trace})
	}
	r.release()
}

func sharing(peers []testimony, m mark) (n int) {
	for _, p := range peers {
		if p.last == m {
			n++
		}
	}
	return n
}

// release lets go of all that need wait no longer.
func (r *Replica) release() {
	g := &r.state.agreement
	for len(g.held) > 0 && g.held[0].index <= g.verified.index {
		first := g.held[0]
		g.held[0] = pending{}
		g.held, g.questionBytes = g.held[1:], g.questionBytes-first.bytes
		first.release()
	}
	if index := g.cut; index != 0 && index <= g.verified.index {
		generation := r.state.generation
		g.cut = 0
		r.applier.lane.Do(func() { r.applier.writeHeld(generation) })
	}
}

// seekWitnesses is called at each tick. It makes up for lost frames, and for peers that are slow or gone.
func (r *Replica) seekWitnesses() {
	s, g, now := &r.state, &r.state.agreement, r.world.Elapsed()
	if g.mismatch != nil {
		r.seekSoundPeer(g.mismatch)
	}
	if s.restoring {
		return
	}
	if r.leader == nil { // otherwise there is nobody better to ask
		g.refuseHeld(func(since time.Duration) bool { return r.limits.WitnessTimeout.Reached(now - since) })
	}
	if r.leader != nil && g.told < g.verified.index && g.verified.index == r.log.Last() {
		g.told = g.verified.index // no entry is coming that would say so
		r.tellPeers(r.testify(s.applied))
	}
	_, differing := s.inquiry.differing()
	if g.verified.index >= s.applied || len(g.held)+len(differing) == 0 && g.cut == 0 {
		g.stalledTicks = 0
		return
	}
	if g.stalledTicks++; !g.stalled() {
		return
	}
	if !s.inquiry.open {
		r.tellPeers(traceFrame{asks: true, index: s.applied})
	}
	if !r.limits.WitnessTimeout.Reached(time.Duration(g.stalledTicks) * r.tickInterval()) {
		return
	}
	if g.stalledTicks%r.ticksPerSecond() == 0 {
		r.readAhead()
	}
	switch r.inquire(); {
	case !g.stalled(): // that has helped
	case g.cut != 0 && s.checkpoint < min(g.needed, g.verified.index, r.urgentlyNeeded()):
		r.rerun("a peer needs a state, and the latest has no witnesses")
	case len(differing) > 0 && r.reranFrom != g.verified.index:
		r.rerun("its state differs from a peer's, and no majority can say which is right")
	}
}

// urgentlyNeeded returns up to which index a checkpoint that is asked for can't wait for witnesses, who may only be slow.
// A peer with no state may be the very witness that is missing, and with no leader none may come.
func (r *Replica) urgentlyNeeded() uint64 {
	stateless := func(w witness) bool { return w.heardAt != 0 && !w.hasState }
	switch {
	case !r.known.Known:
		return r.state.applied
	case slices.ContainsFunc(r.state.inquiry.witnesses[:], stateless):
		return r.node.Stable()
	}
	return 0
}

// stalled reports whether something has waited for witnesses for a whole tick.
func (g *witnessing) stalled() bool { return g.stalledTicks > 1 }

// readAhead learns what the entries that aren't known to be committed say is verified, which is true whether or not they are.
func (r *Replica) readAhead() {
	for _, recorded := range r.recordedIn(r.node.Commit(), r.log.Last()) {
		r.learn(recorded)
	}
	r.release()
}

// readBack learns what the entries up to an applied index say is verified. A state that came from a checkpoint has not run
// them, and followers with full logs may take no other entry until its leader has made those stable.
func (r *Replica) readBack(index uint64) {
	g := &r.state.agreement
	for at, recorded := range r.recordedIn(max(g.logged, r.node.Stable()), min(index, r.log.Last())) {
		if g.logged = max(g.logged, recorded.index); at <= g.logged+1 {
			return
		}
	}
}

// recordedIn yields the index of each entry from the last back to the one after another, with what it says is verified.
func (r *Replica) recordedIn(after, last uint64) iter.Seq2[uint64, mark] {
	return func(yield func(uint64, mark) bool) {
		for index := last; index > after; index-- {
			entries, err := r.log.Entries(index, index+1, 0)
			if err != nil {
				r.fail(err)
				return
			}
			if entry, err := r.build.OpenEntry(entries[0].Data); err == nil && !yield(index, loggedIn(entry.Observations)) {
				return
			}
		}
	}
}

func loggedIn(observations *control.Observations) mark {
	return mark{observations.GetVerifiedIndex(), observations.GetVerifiedTrace()}
}

// A rerun is a replay of the log from the checkpoint on disk, which a fault that doesn't repeat leaves no trace in.
type rerun struct {
	target mark // the last that is verified, of which a checkpoint is cut
	former mark // how far the state that was dropped had got
}

const rerunEvent = "log run again"

// rerun drops all that is not on disk. Of two states that differ neither is chosen, so no guess can lose the sound one.
// If they differ again, the checkpoint lets a third replica run the same entries, and break the tie.
func (r *Replica) rerun(why string) {
	s := &r.state
	r.reranFrom = s.agreement.verified.index
	r.replayFromCheckpoint(why, rerun{s.agreement.verified, mark{s.applied, s.trace}})
}

func (r *Replica) replayFromCheckpoint(why string, again rerun) {
	r.cfg.Log.Warn("running the log again from the last checkpoint", "why", why, "checkpoint", r.state.checkpoint, "index", r.state.applied)
	r.reopenState(rerunEvent, func(done func()) {
		if err := r.store.Rewind(); err != nil {
			r.fail(err)
			return
		}
		r.applier.lane.Do(func() { r.applier.rerun = again })
		done()
	})
}

// checkRerun follows each entry.
func (a *applier) checkRerun(now mark) {
	r := a.r
	if now.index == a.rerun.former.index && now != a.rerun.former {
		a.tellControl(func() {
			r.cfg.Log.Error("this replica's state had diverged: the same entries have now given another", "index", now.index)
			r.cfg.Event("diverged")
			r.lastRepair = "its state had diverged, and it ran the log again"
		})
	}
	if now == a.rerun.target {
		a.verified = now
	} else if now.index == a.rerun.target.index {
		recorded := a.rerun.target
		a.rerun.target = mark{}
		a.report(nil, nil)
		a.tellControl(func() { r.onMismatch(recorded) })
	}
}

// checkLogged reports false if an entry says that a majority has had another trace than ours.
func (a *applier) checkLogged(observations *control.Observations) bool {
	logged := loggedIn(observations)
	a.logged = max(a.logged, logged.index)
	trace, known := a.r.traces.at(logged.index)
	if known && trace == logged.trace && logged.index > a.verified.index {
		a.verified = logged
	}
	return !known || trace == logged.trace
}
