package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A leader is its group's busiest machine, and every follower has the same committed entries. So while it rations those (backfill.go),
// it has a sound follower, the helper, read and send them in its place. The leader still makes each append and takes its answer. Two logs
// that agree on an entry's term agree up to that entry, so the receiver gets just what the leader would have sent. To Raft that is a slower link.
//
// The helper may lack the entries, or a good link. So the leader sends them itself for a while if the receiver doesn't gain, and then tries another.
//
// A grid.FrameBackfill holds the receiver's index, the index and term of the append's last entry, and the receiver's envelope without entries.
// The helper makes a grid.FrameAppends of it. See journal/bugs/S964-returning-followers-stall-a-busy-leader.md.

// help is a leader's record of who sends one follower its old entries.
type help struct {
	active   bool
	helper   int
	through  uint64        // the last entry that the helper was asked for
	reviewAt time.Duration // when the helper is judged, or another may be chosen
	mayLack  int64         // bytes of the log, at that review
	failures int           // in a row
}

// delegate reports whether a helper has been asked to send an append. If not, wait says that it would overtake those that a helper is sending.
func (n *Node) delegate(to int, m *pb.Message) (asked, wait bool) {
	h, end, now := &n.peers[to].help, endOf(m), n.World.Elapsed()
	old := n.rations() && end <= n.commit && n.Log.Bytes(end) > growthTicks*n.growth.perTick
	if old && !h.active && now >= h.reviewAt {
		n.chooseHelper(to, end)
	}
	if !h.active {
		return false, false
	}
	switch match := n.matches(); {
	case old && match[h.helper] >= end:
		h.through = end
		n.askHelper(h.helper, to, m)
		return true, false
	case match[to] < h.through:
		return false, true
	}
	*h = help{reviewAt: now + n.Limits.HelperReview.Get()}
	return false, false
}

// chooseHelper takes one of the followers that help fewest. The least steady comes first, since commits seldom wait for it.
func (n *Node) chooseHelper(to int, end uint64) {
	var helped [grid.MaxReplicas]int
	for _, p := range n.others {
		if p.help.active {
			helped[p.help.helper]++
		}
	}
	h, match := &n.peers[to].help, n.matches()
	able := slices.DeleteFunc(slices.Clone(n.Steadiest()), func(i uint16) bool {
		return int(i) == to || match[i] < end || n.peers[i].backfilling()
	})
	if len(able) == 0 {
		return
	}
	slices.Reverse(able)
	slices.SortStableFunc(able, func(a, b uint16) int { return helped[a] - helped[b] })
	h.active, h.helper = true, int(able[h.failures%len(able)])
	h.reviewAt, h.mayLack = n.World.Elapsed()+n.Limits.HelperReview.Use(), n.Log.Bytes(match[to])
}

// reviewHelp is called at each tick, with the bytes that the follower should at least have gained in it.
func (n *Node) reviewHelp(to int, gain int64) {
	h, now, interval := &n.peers[to].help, n.World.Elapsed(), n.Limits.HelperReview.Get()
	if h.active = h.active && n.rations() && n.Live(h.helper); !h.active {
		return
	}
	if h.mayLack -= gain; now < h.reviewAt {
		return
	}
	if lacks := n.Log.Bytes(n.matches()[to]); lacks <= h.mayLack {
		h.reviewAt, h.mayLack, h.failures = now+interval, lacks, 0
		return
	}
	n.Event("helper given up")
	*h = help{reviewAt: now + interval<<n.Limits.HelperBackoff.Clamp(h.failures), failures: h.failures + 1}
}

func (n *Node) askHelper(helper, to int, m *pb.Message) {
	last := m.Entries[len(m.Entries)-1]
	m.Entries = nil
	e := n.envelop(to, m)
	head, _ := e.parts()
	frame := wire.Uint(wire.Uint(wire.Uint([]byte{byte(grid.FrameBackfill)}, to), last.GetIndex()), last.GetTerm())
	n.World.Send(n.node(helper), grid.Urgent, append(frame, head[1:]...))
}

// ReceiveBackfill takes a grid.FrameBackfill without its first byte. One that is malformed is dropped, and so is one for entries that our log lacks.
func (n *Node) ReceiveBackfill(from int, content []byte) {
	r := wire.Read(content)
	to, last, lastTerm := r.Uint(), r.Uint(), r.Uint()
	e, err := decodeEnvelope(r.Rest())
	m := e.message
	if r.Err() != nil || err != nil || to >= uint64(n.Replicas) || to == uint64(n.Self.Index) || m.GetType() != pb.MsgApp {
		return
	}
	base, _ := n.Log.Base()
	if term, ok := n.Log.Term(last); !ok || term != lastTerm || m.GetIndex() < base || m.GetIndex() >= last || m.GetTerm() != n.term || n.lead != voterID(from) {
		return
	}
	if m.Entries, err = (storage{n}).Entries(m.GetIndex()+1, last+1, grid.MaxFrameBytes); err != nil || !n.readEntries(m) {
		return
	}
	n.Event("old entries sent for the leader")
	head, rest := e.parts()
	n.sendAppends(int(to), grid.Bulk, from, outgoing{to: int(to), head: head, rest: rest}, nil) // no vote may queue behind them
}
