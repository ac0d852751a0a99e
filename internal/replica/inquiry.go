package replica

import (
	"fmt"
	"sync"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// A copy of a state has that state's hash, so it votes with its original ever after. So a replica gives away only a state
// that is verified (verification.go), as all of its checkpoints are. An inquiry asks all peers about one index. It finds out
// who is outvoted, or that there is a tie, and whether the group can do without a state that waits for a copy.

// recentHashes holds the hash after each of the last entries. The machine lane writes it and the control
// lane reads it, so that a replica whose machine is busy isn't taken to be out of touch.
type recentHashes struct {
	mu          sync.Mutex
	first, last uint64
	ring        []uint64
	kept        *limits.Entries // its length
}

// begin forgets all but the hash of a state that has just been opened.
func (t *recentHashes) begin(m *machine.Machine) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.first, t.last = m.Index(), m.Index()
	t.ring[t.last%uint64(len(t.ring))] = m.StateHash()
}

func (t *recentHashes) add(index, hash uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.ring[index%uint64(len(t.ring))] = index, hash
}

// at returns the hash after an entry, if that has been applied and is not forgotten.
func (t *recentHashes) at(index uint64) (hash uint64, known bool) {
	found, hash := t.upTo(index)
	return hash, found == index && index != 0
}

// upTo returns the last hash at or before an index. It returns index 0 if that is forgotten.
func (t *recentHashes) upTo(limit uint64) (index, hash uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if index = min(limit, t.last); index < t.first || t.kept.Reached(t.last-index) {
		return 0, 0
	}
	return index, t.ring[index%uint64(len(t.ring))]
}

// An inquiry is what a replica has learned of its peers' hashes. It belongs to the control lane.
type inquiry struct {
	open  bool
	until time.Duration
	// Answers have been coming from since to heardAt. Only that time counts as a peer's silence: in any
	// other, it may be this replica that was paused or cut off.
	since, heardAt time.Duration
	answers        [grid.MaxReplicas]peerAnswer
	dispute        string // in words, while no majority can settle it
}

type peerAnswer struct {
	heardAt   time.Duration
	hasState  bool
	awaited   grid.MoveID // whose copy it waits for, or 0
	durable   uint64      // see Replica.durable
	agreedAt  uint64      // the last index at which its hash was ours
	differsAt uint64      // the first at which it was seen not to be, or 0
}

// inquire has the peers asked for their hashes, now and at each tick for a while.
func (r *Replica) inquire() {
	q := &r.state.inquiry
	if q.until = r.world.Elapsed() + r.limits.InquiryTTL.Use(); !q.open {
		q.open = true
		r.askPeers()
	}
}

// seekConfirmation is for a server that has pages of a state which it doesn't know to be verified.
func (r *Replica) seekConfirmation() {
	if r.inquire(); r.state.verification.verified.index < r.state.applied && !r.state.restoring {
		r.askOnce(r.state.applied)
	}
}

func (r *Replica) askPeers() {
	q := &r.state.inquiry
	if !q.open {
		return
	}
	if _, differing := q.differing(); r.state.restoring || r.world.Elapsed() > q.until && len(differing) == 0 {
		// What is verified stays so. A very slow server may come to its next fetch only now.
		if *q = (inquiry{}); r.state.restoring {
			r.server.Confirm(0)
		}
		return
	}
	for i := range uint16(r.cfg.Replicas) {
		if i != r.cfg.Self.Index {
			r.sendHash(i, hashFrame{asks: true, differs: q.answers[i].differsAt != 0, index: r.state.applied})
		}
	}
	r.weighAnswers()
}

func (r *Replica) onHashFrame(from uint16, content []byte) {
	f, err := decodeHash(content)
	if err != nil || from == r.cfg.Self.Index {
		return
	}
	r.hear(from, f)
	switch q := &r.state.inquiry; {
	case f.asks:
		r.sendHash(from, r.hashAt(f.index))
		if f.differs { // both sides must know, or ours would be served unchecked if the asker fell silent
			r.inquire()
		}
	case q.open && !r.state.restoring:
		now := r.world.Elapsed()
		if q.heardAt == 0 || now-q.heardAt > r.limits.HashTimeout.Get()/2 {
			q.since = now
		}
		q.heardAt = now
		q.answers[from].take(f, &r.hashes, r.state.applied, now)
		r.weighAnswers()
	}
}

// hashAt gives our hash at an index, or at the last before it.
func (r *Replica) hashAt(index uint64) hashFrame {
	f := hashFrame{hasState: !r.state.restoring, awaited: r.state.awaited, durable: r.durable()}
	if f.hasState {
		f.index, f.hash = r.hashes.upTo(min(index, r.state.applied))
	}
	return f
}

func (w *peerAnswer) take(f hashFrame, ours *recentHashes, applied uint64, now time.Duration) {
	w.heardAt, w.hasState, w.awaited, w.durable = now, f.hasState, f.awaited, f.durable
	switch index, hash := ours.upTo(min(f.index, applied)); {
	case !f.hasState:
		w.agreedAt, w.differsAt = 0, 0
	case index == 0 || index != f.index:
	case hash == f.hash && index >= w.differsAt:
		w.agreedAt, w.differsAt = max(w.agreedAt, index), 0
	case hash != f.hash && w.differsAt == 0:
		w.agreedAt, w.differsAt = 0, index
	}
}

// differing returns the peers whose hashes aren't ours, and an index by which all of them weren't.
func (q *inquiry) differing() (index uint64, peers []int) {
	for i, w := range q.answers {
		if w.differsAt != 0 {
			index, peers = max(index, w.differsAt), append(peers, i)
		}
	}
	return index, peers
}

// outdated reports whether the group has no need of our state. The stable index is only a memory, and those who made it
// may have lost their copies since. So a majority must be in touch just now, and have a newer state among it.
// To ask for a majority of newer ones would stop a group for good that has one laggard, and has lost a minority.
//
// A state beyond the stable index may never be verified, and so never be given away. Until the takeover is stable, the
// copy has to come from the source, or from a peer.
func (r *Replica) outdated() bool {
	own, inTouch, newer := r.state.applied, 1, 0
	for _, w := range r.state.inquiry.answers {
		if w.heardAt == 0 || r.world.Elapsed()-w.heardAt >= r.limits.HashTimeout.Get()/2 {
			continue
		}
		if inTouch++; w.durable > own {
			newer++
		}
	}
	return newer > 0 && inTouch >= grid.Majority(r.cfg.Replicas) && r.node.Stable() > own
}

// A tally counts the peers by what they say of our state at one index. Those that have no state, or wait for a copy, aren't in it.
type tally struct{ agree, differ, behind, unheard int }

func (r *Replica) tally(index uint64) (t tally) {
	q := &r.state.inquiry
	for i, w := range q.answers[:r.cfg.Replicas] {
		switch {
		case i == int(r.cfg.Self.Index):
		case w.differsAt != 0:
			t.differ++
		case w.agreedAt >= index:
			t.agree++
		case r.limits.HashTimeout.Reached(q.heardAt - max(w.heardAt, q.since)):
		case w.heardAt == 0:
			t.unheard++
		case w.hasState && w.awaited == 0:
			t.behind++
		}
	}
	return t
}

// tellServerVerified tells the server how far our state may be given away. An earlier build's is in doubt while a peer's differs, whatever that
// build has verified (see machine.Build.inherit). A copy of it would only vote with it.
func (r *Replica) tellServerVerified() {
	index := r.state.verification.verified.index
	if _, differing := r.state.inquiry.differing(); len(differing) > 0 && index <= r.cfg.Upgrade.View().Since {
		index = 0
	}
	r.server.Confirm(index)
}

// weighAnswers tells the server how far our state may be given away, and reports a dispute.
func (r *Replica) weighAnswers() {
	q := &r.state.inquiry
	r.tellServerVerified()

	before := q.dispute
	q.dispute = ""
	index, peers := q.differing()
	if t := r.tally(index); t.differ > t.agree && t.differ < grid.Majority(r.cfg.Replicas) && t.behind+t.unheard == 0 {
		q.dispute = fmt.Sprintf("%s: its state differs from that of replicas %v, and no majority can say which is right. "+
			"Start any replica that is down, or else see the runbook", control.Disputed, peers)
	}
	if before == "" && q.dispute != "" {
		r.cfg.Log.Error("this replica's state is disputed, and no majority can settle it", "index", index, "peers", peers)
		r.cfg.Event("state disputed")
	}
}

// uncompared reports whether the state is an earlier build's, and no majority is known to have had it under this one.
func (r *Replica) uncompared() bool {
	since := r.cfg.Upgrade.View().Since
	return since != 0 && !r.state.restoring && r.state.verification.verified.index <= since
}

// A hashFrame asks for a peer's hash at an index, or answers with that at the index or the last before it.
type hashFrame struct {
	asks, hasState bool
	differs        bool // the asker has found the receiver's state to differ from its own
	index, hash    uint64
	durable        uint64      // in an answer: see Replica.durable
	awaited        grid.MoveID // in an answer: whose copy it waits for, or 0
	verified       entryHash   // the last that the sender knows of
}

func (r *Replica) sendHash(to uint16, f hashFrame) {
	f.verified = r.state.verification.verified
	r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: to}, grid.Urgent, f.frame())
}

func (f hashFrame) frame() []byte {
	b := wire.Bool(wire.Bool(wire.Bool([]byte{byte(grid.FrameHash)}, f.asks), f.hasState), f.differs)
	b = wire.Uint(wire.Uint(wire.Fixed(wire.Uint(b, f.index), f.hash), f.durable), f.awaited)
	return wire.Fixed(wire.Uint(b, f.verified.index), f.verified.hash)
}

func decodeHash(content []byte) (hashFrame, error) {
	r := wire.Read(content)
	return hashFrame{r.Bool(), r.Bool(), r.Bool(), r.Uint(), r.Fixed(), r.Uint(), grid.MoveID(r.Uint()), entryHash{r.Uint(), r.Fixed()}}, r.Err()
}
