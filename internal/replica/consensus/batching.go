package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

// An entry costs each replica a wake-up, two packets and a flush, whatever its size, and only a majority's
// are waited for. So a busy leader sends each entry at once to the nearest and quickest followers, and to
// the rest in batches. To Raft that is a slow link, so it can cost time and nothing else. When answers fall
// behind, everyone is sent everything, and a follower that has dawdled changes places with another.

// spareFollowers is the number of those beyond what a commit needs, so that one hiccup costs nothing.
const spareFollowers = 1

// batching is a leader's record of this.
type batching struct {
	busy      bool
	last      uint64 // the log's last index, at the last tick
	commit    uint64
	steadiest []uint16
	sparing   bool
	waiting   bool // for the batch timer
}

// Busy reports whether this node leads, and makes entries so often that its followers get them in batches.
func (n *Node) Busy() bool { return n.batching.busy && n.Leading() }

// Steadiest returns a leader's followers that are near and in touch. Those that have gone longest without dawdling come first.
func (n *Node) Steadiest() []uint16 { return n.batching.steadiest }

// SetSparing says whether the follower that dawdles most is to be left out of those, so that it is given no work for others.
func (n *Node) SetSparing(sparing bool) { n.batching.sparing = sparing }

// dawdleTicks is over about how many ticks a follower's dawdling is counted.
const dawdleTicks = 64

// chooseBatched is called at each tick.
func (n *Node) chooseBatched() {
	t, match, now := &n.batching, n.matches(), n.World.Elapsed()
	order := t.steadiest[:0]
	for step := 1; step < n.Replicas; step++ { // as they would campaign
		i := (int(n.Self.Index) + step) % n.Replicas
		p := &n.peers[i]
		late := match[i] < t.commit || p.hashed < t.commit
		if p.dawdles -= p.dawdles / dawdleTicks; late && n.Live(i) {
			p.dawdles++
		}
		switch {
		case !n.Live(i) || !p.flowing:
			p.dawdledAt = now + 2 // the very last
		case late:
			p.dawdledAt = now + 1
		case n.far(i):
			p.dawdledAt = now
		}
		p.keepsUp = p.flowing && match[i] > t.last+1 && n.commit > t.last
		order = append(order, uint16(i))
	}
	slices.SortStableFunc(order, func(a, b uint16) int { return cmp.Compare(n.peers[a].dawdledAt, n.peers[b].dawdledAt) })
	before := t.last
	t.busy, t.last, t.commit = n.Limits.BusyEntries.Reached(max(n.Log.Last(), t.last)-t.last), n.Log.Last(), n.commit
	for rank, i := range order {
		n.peers[i].batched = t.busy && rank >= grid.Majority(n.Replicas)-1+spareFollowers
	}
	t.steadiest = slices.DeleteFunc(order, func(i uint16) bool { return !n.Live(int(i)) || n.far(int(i)) })
	if t.sparing && len(t.steadiest) > 0 {
		slowest := slices.MaxFunc(t.steadiest, func(a, b uint16) int { return cmp.Compare(n.peers[a].dawdles, n.peers[b].dawdles) })
		t.steadiest = slices.DeleteFunc(t.steadiest, func(i uint16) bool { return i == slowest })
	}
	n.chooseRelays(before)
}

// hold reports whether it has kept an append back. Otherwise it has sent whatever must go before it.
func (n *Node) hold(to int, m *pb.Message) bool {
	p := &n.peers[to]
	if held := p.held; len(held.GetEntries()) > 0 {
		if m.GetTerm() != held.GetTerm() || m.GetIndex() != endOf(held) {
			n.release(to)
		} else {
			held.Entries, held.Commit = append(held.Entries, m.Entries...), m.Commit
			p.heldBytes += entryBytes(m)
			if !n.mayBatch(to, m) {
				n.release(to)
			}
			return true
		}
	}
	p.held, p.heldBytes = nil, entryBytes(m)
	switch {
	case len(m.Entries) == 0: // it only brings the commit index, and the next entry may overtake it
		if p.flowing && !n.eager && !p.awaits(m.GetCommit()) {
			p.held = m
		}
	case n.mayBatch(to, m):
		m.Entries, p.held = slices.Clip(m.Entries), m
		n.releaseLater()
	}
	return p.held != nil
}

// mayBatch is false for a follower that is still being sent committed entries. It is behind, and Raft may send it
// nothing more until it has answered.
func (n *Node) mayBatch(to int, m *pb.Message) bool {
	p := &n.peers[to]
	behind := endOf(m) <= n.commit
	return p.batched && p.flowing && !behind && !n.eager && !n.Limits.BatchBytes.Reached(p.heldBytes) &&
		!n.Limits.BatchEntries.Reached(len(p.held.GetEntries())) && !n.answersLag()
}

// answersLag reports whether a majority's acknowledgements, or its hashes, are several entries behind.
func (n *Node) answersLag() bool {
	last, current := n.Log.Last(), 1
	for _, p := range n.others {
		if !n.Limits.HedgeEntries.Reached(last - min(last, n.commit, p.hashed)) {
			current++
		}
	}
	return current < grid.Majority(n.Replicas)
}

func entryBytes(m *pb.Message) (bytes int) {
	for _, e := range m.Entries {
		bytes += len(e.Data)
	}
	return bytes
}

func (n *Node) releaseLater() {
	if n.batching.waiting {
		return
	}
	n.batching.waiting = true
	n.Lane.After(n.Limits.BatchInterval.Use(), func() {
		n.batching.waiting = false
		for i, p := range n.others {
			if len(p.held.GetEntries()) > 0 {
				n.release(i)
			}
		}
		n.sendPaired()
	})
}

func (n *Node) releaseHeld() {
	for i := range n.others {
		n.release(i)
	}
}

func (n *Node) release(to int) {
	if p := &n.peers[to]; p.held != nil {
		n.transmit(to, p.held)
		p.held = nil
	}
}
