package replica

import (
	"iter"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/consensus"
)

// A replica that has diverged can't tell. So an entry is *verified* only once a majority has run it to the same hash,
// and until then nothing that follows from it leaves a replica's memory:
//
//   - A leader's answers, slices and acknowledgements wait (Replica.hold).
//   - So does any replica's answer to a question.
//   - A checkpoint is cut, but not written. Exports, moves and catch-ups read only checkpoints.
//   - The stable index passes it only once a later entry says that it is verified. So no log is cut beyond it, no source frees a
//     copy for it, and whoever is asked for a stable state can find out from the log whether it has had that.
//
// A disk thus holds a state that a majority has had, and the log since. A replica that can't get its state verified, because its
// peers differ or are gone, falls back on that: see rerun.
//
// Followers tell their leader of each hash that they reach. The leader puts what is verified in the next entry, which tells
// every replica, in any later replay too, whether it has diverged. A follower that can't wait for that asks its peers.
//
// journal/bugs/L32-a-diverged-replica-is-believed.md has the costs, and what no such rule can do.

// An entryHash is the hash after an entry. Its index is 0 if there is none.
type entryHash struct{ index, hash uint64 }

// verification is what a replica knows of how far its state is a majority's. It belongs to the control lane.
type verification struct {
	verified  entryHash
	logged    uint64 // the last index of which an entry that we have applied says so
	peers     [grid.MaxReplicas]peerHashes
	uncounted bool // one of those has a hash that can be compared
	gate      outputGate

	asked        uint64 // the last index that the peers were asked about
	told         uint64 // the last verified one of which a leader has told its followers
	stalledTicks int    // for which something has waited, and nothing has been verified

	lastRecorded *entryHash // by the log, when peers first vouched for this state: see takeFromPeers
	mismatch     *mismatch  // nil unless the state has been dropped, and waits for a peer's

	cut    uint64 // the index of a checkpoint that waits to be written, or 0
	needed uint64 // the highest of which a checkpoint has been asked for from outside
}

// A peerHashes is what one peer has said of its hashes.
type peerHashes struct {
	agreed uint64 // the last index at which its hash was ours
	last   entryHash
	// Those of its hashes whose entries we have yet to apply, oldest first.
	ahead []consensus.StateHash
}

// add keeps the oldest and the last. With only the latest ones, a peer that stays far ahead would never be compared.
func (p *peerHashes) add(h consensus.StateHash, most uint64) {
	n := len(p.ahead)
	for n > 0 && (p.ahead[n-1].Index >= h.Index || uint64(n) >= most) {
		n--
	}
	p.ahead = append(p.ahead[:n], h)
}

// executed returns the last entry that the peer is known to have run.
func (p *peerHashes) executed() uint64 {
	if n := len(p.ahead); n > 0 {
		return p.ahead[n-1].Index
	}
	return p.last.index
}

// onHash takes a peer's hash. One of an entry that was not committed counts only if that very entry comes to be.
func (r *Replica) onHash(from int, h consensus.StateHash) {
	if s := &r.state; !s.restoring {
		s.verification.peers[from].add(h, r.limits.MaxUnverified.Get()+r.limits.MaxTravelling.Get())
		s.verification.uncounted = s.verification.uncounted || h.Index <= s.applied
	}
}

// holdCheckpoint has the applier write the checkpoint that it has cut, once that may be.
func (r *Replica) holdCheckpoint(index uint64) {
	r.state.verification.cut = index
	if r.release(); r.state.verification.cut != 0 {
		r.askOnce(index)
	}
}

// askOnce saves a follower the wait for its next tick. A leader is told anyway, and a follower that has more to apply will find it there.
func (r *Replica) askOnce(index uint64) {
	if g := &r.state.verification; r.leader == nil && g.asked < index && r.log.Last() <= index {
		g.asked = index
		r.tellPeers(hashFrame{asks: true, index: index})
	}
}

func (r *Replica) tellPeers(f hashFrame) {
	for i := range uint16(r.cfg.Replicas) {
		if i != r.cfg.Self.Index {
			r.sendHash(i, f)
		}
	}
}

// hear takes any hash frame of a peer's.
func (r *Replica) hear(from uint16, f hashFrame) {
	if m := r.state.verification.mismatch; m != nil {
		r.weighPeer(m, f)
	}
	if r.state.restoring {
		return
	}
	if f.asks && f.index > r.state.applied && r.known.Known && from == r.known.Index {
		r.applier.backups.giveWay()
	}
	if said := (entryHash{f.index, f.hash}); !f.asks && f.hasState && said.index != 0 {
		r.onHash(int(from), consensus.StateHash{Index: f.index, Hash: f.hash})
		// One that has had our state may know it to be verified, by a hash that we have yet to reach.
		if same, _ := r.compare(said); same && said.index <= f.verified.index {
			r.learn(said)
		}
	}
	r.learn(f.verified)
	r.countHashes()
}

// compare says whether we have had a hash, or another. It says neither of an index that is ahead, or forgotten.
func (r *Replica) compare(m entryHash) (same, differs bool) {
	ours, known := r.hashes.at(m.index)
	known = known && m.index <= r.state.applied
	return known && ours == m.hash, known && ours != m.hash
}

// learn takes a hash that a majority has had.
func (r *Replica) learn(m entryHash) {
	switch same, differs := r.compare(m); {
	case differs:
		r.onMismatch(m)
	case same:
		r.takeFromPeers(m)
	}
}

func (g *verification) advance(m entryHash) {
	if m.index > g.verified.index {
		g.verified, g.stalledTicks = m, 0
	}
}

// countHashes follows every new hash, ours or a peer's.
func (r *Replica) countHashes() {
	g, majority := &r.state.verification, grid.Majority(r.cfg.Replicas)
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
			m := entryHash{h.Index, h.Hash}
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
	if hash, known := r.hashes.at(index); known && !r.state.restoring {
		r.takeFromPeers(entryHash{index, hash})
	}
	r.release()
}

func sharing(peers []peerHashes, m entryHash) (n int) {
	for _, p := range peers {
		if p.last == m {
			n++
		}
	}
	return n
}

// release lets go of all that need wait no longer.
func (r *Replica) release() {
	g := &r.state.verification
	g.gate.open(g.verified.index)
	if (r.state.inquiry.open || len(r.state.tasks.Offers) > 0) && !r.state.restoring {
		r.tellServerVerified()
	}
	if index := g.cut; index != 0 && index <= g.verified.index {
		generation := r.state.generation
		g.cut = 0
		r.applier.lane.Do(func() { r.applier.writeHeld(generation) })
	}
}

// seekHashes is called at each tick. It makes up for lost frames, and for peers that are slow or gone.
func (r *Replica) seekHashes() {
	s, g, now := &r.state, &r.state.verification, r.world.Elapsed()
	if g.mismatch != nil {
		r.seekSoundPeer(g.mismatch)
	}
	if s.restoring {
		return
	}
	if r.leader == nil { // otherwise there is nobody better to ask
		g.gate.refuse(func(since time.Duration) bool { return r.limits.HashTimeout.Reached(now - since) })
	}
	if r.leader != nil && g.told < g.verified.index && g.verified.index == r.log.Last() {
		g.told = g.verified.index // no entry is coming that would say so
		r.tellPeers(r.hashAt(s.applied))
	}
	_, differing := s.inquiry.differing()
	if g.verified.index >= s.applied || g.gate.empty() && len(differing) == 0 && g.cut == 0 {
		g.stalledTicks = 0
		return
	}
	if g.stalledTicks++; !g.stalled() {
		return
	}
	if !s.inquiry.open {
		r.tellPeers(hashFrame{asks: true, index: s.applied})
	}
	if !r.limits.HashTimeout.Reached(time.Duration(g.stalledTicks) * r.tickInterval()) {
		return
	}
	if g.stalledTicks%r.ticksPerSecond() == 0 {
		r.readAhead()
	}
	switch r.inquire(); {
	case !g.stalled(): // that has helped
	case g.cut != 0 && s.checkpoint < min(g.needed, g.verified.index, r.urgentlyNeeded()):
		r.recovery.rerun("a peer needs a state, and the latest is not verified")
	case len(differing) > 0 && r.recovery.reranFrom != g.verified.index:
		r.recovery.rerun("its state differs from a peer's, and no majority can say which is right")
	}
}

// urgentlyNeeded returns up to which index a checkpoint that is asked for can't wait for peers, who may only be slow.
// A peer with no state may be the very one whose hash is missing, and with no leader none may come.
func (r *Replica) urgentlyNeeded() uint64 {
	stateless := func(w peerAnswer) bool { return w.heardAt != 0 && !w.hasState }
	switch {
	case !r.known.Known:
		return r.state.applied
	case slices.ContainsFunc(r.state.inquiry.answers[:], stateless):
		return r.node.Stable()
	}
	return 0
}

// stalled reports whether something has waited to be verified for a whole tick.
func (g *verification) stalled() bool { return g.stalledTicks > 1 }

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
	g := &r.state.verification
	for at, recorded := range r.recordedIn(max(g.logged, r.node.Stable()), min(index, r.log.Last())) {
		if g.logged = max(g.logged, recorded.index); at <= g.logged+1 {
			return
		}
	}
}

// recordedIn yields the index of each entry from the last back to the one after another, with what it says is verified.
func (r *Replica) recordedIn(after, last uint64) iter.Seq2[uint64, entryHash] {
	return func(yield func(uint64, entryHash) bool) {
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

func loggedIn(observations *control.Observations) entryHash {
	return entryHash{observations.GetVerifiedIndex(), observations.GetVerifiedHash()}
}

// checkLogged reports false if an entry says that a majority has had another hash than ours.
func (a *applier) checkLogged(observations *control.Observations) bool {
	logged := loggedIn(observations)
	a.logged = max(a.logged, logged.index)
	hash, known := a.r.hashes.at(logged.index)
	if known && hash == logged.hash && logged.index > a.verified.index {
		a.verified = logged
	}
	return !known || hash == logged.hash
}
