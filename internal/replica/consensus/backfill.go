package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft sends a follower that has been away all that it lacks, as fast as the link carries it. That takes the whole machine of a small
// leader, though no commit waits for those entries. So while its log is growing fast, a leader rations entries that are already
// committed. Each follower gets as much as the log grows, and they divide as much again, and BackfillRate. So all of them gain.
// Other followers do most of that sending: see helpers.go.
//
// To Raft that is a slow link. If the group comes to need such a follower, its log stops growing, which ends the rationing.

// growthTicks is over about how many ticks the log's growth is averaged.
const growthTicks = 4

// growth measures that of a replica's committed log, also while it follows.
type growth struct {
	commit  uint64 // at the last tick
	perTick int64
}

// A backfill is a leader's record of one follower's ration.
type backfill struct {
	waiting []*pb.Message // each follows on from the one before, so Raft's window bounds them
	owed    int64         // bytes that have been sent beyond the ration
	help    help
}

func (b *backfill) backfilling() bool { return len(b.waiting) > 0 || b.help.active }

func (n *Node) rations() bool { return n.Limits.BusyBytes.Reached(n.growth.perTick) }

// ration reports whether it has taken an append over.
func (n *Node) ration(to int, m *pb.Message) bool {
	p := &n.peers[to]
	if k := len(p.waiting); k > 0 && endOf(p.waiting[k-1]) != m.GetIndex() {
		p.waiting = nil // Raft has given them up
	}
	if !p.backfilling() && (len(m.Entries) == 0 || endOf(m) > n.commit || !p.flowing || !n.rations()) {
		return false
	}
	if len(m.Entries) > 0 { // an empty one is sent again at each heartbeat
		n.release(to)
		p.waiting = append(p.waiting, m)
		n.sendRation(to)
	}
	return true
}

func endOf(m *pb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

func (n *Node) sendRation(to int) {
	p := &n.peers[to]
	for len(p.waiting) > 0 && p.owed <= 0 {
		m := p.waiting[0]
		bytes := int64(entryBytes(m))
		asked, wait := n.delegate(to, m)
		if wait {
			return
		}
		if p.waiting[0], p.waiting = nil, p.waiting[1:]; n.rations() {
			p.owed += bytes
		}
		if !asked {
			n.transmit(to, m)
		}
	}
}

// dealRations is called at each tick.
func (n *Node) dealRations() {
	g, grown := &n.growth, int64(0)
	if g.commit != 0 {
		grown = max(0, n.Log.Bytes(g.commit)-n.Log.Bytes(n.commit))
		g.perTick = (g.perTick*(growthTicks-1) + grown) / growthTicks
	}
	g.commit = n.commit
	behind := int64(0)
	for _, p := range n.others {
		if p.backfilling() {
			behind++
		}
	}
	rate := &n.Limits.BackfillRate
	fixed := int64(rate.Get()) * int64(n.Limits.TickInterval.Get()) / int64(time.Second)
	ration := g.perTick + (g.perTick+fixed)/max(1, behind)
	for i, p := range n.others {
		n.reviewHelp(i, fixed/max(1, behind)/2-(grown-g.perTick)) // a burst is in the rations only later
		if p.owed = max(p.owed-ration, -ration); !n.rations() {
			p.owed = 0
		}
		if n.sendRation(i); len(p.waiting) > 0 {
			rate.Use()
			n.Event("old entries rationed")
		}
	}
}
