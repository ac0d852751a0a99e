// Package consensus keeps one group's log with etcd's raft, and doesn't trust its own disk.
//
// Raft supplies elections and replication. This package adds the timers, which are seeded so that a
// simulation replays; the writes, which overlap with sending; and recovery (trust.go), because plain Raft
// loses committed entries when a replica comes back with an older disk.
//
// The log is independent of the state. A replica that is behind the leader's log is given a new base and
// goes on taking entries at once; fetching a state for that base is its owner's business, however long it
// takes. So catching up never races with the truncation of anyone's log.
package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/wal"
	"meridian/internal/tracing/timeline"
)

// Config is what a Node needs.
type Config struct {
	Self     grid.NodeID
	Replicas int
	OldDisks int // tolerated when no majority of the replicas has stayed up
	Limits   *limits.Consensus
	Vital    bool // other groups' calls wait for it, however little it has to do: see silence.go

	Log    *wal.Log
	Memory Memory // of the node that last had this log in this process, if any
	World  world.World
	Lane   world.Lane // on which all methods of the Node are called
	Disk   world.Lane // for flushes

	// Changed is called on Lane when the node has got on by itself. The owner then calls Drive.
	Changed func()
	// LogFull, if set, reports whether the log can't take entries of this size for now. The leader sends them again.
	LogFull func(bytes int) bool
	// Burdened, if set, reports whether the log has an uncommitted entry that the others may have no space for. Only a
	// leader that lacks the entry can rid the group of it, so this replica lets them stand first.
	Burdened func() bool
	// Hashed is given each hash that a follower sends. It must not call the node.
	Hashed func(from int, h StateHash)
	// Running, if set, reports whether the state machine is at work on an entry, so that its hash will be the next.
	Running func(index uint64) bool
	// Failed is called when the log can't be written or read, or with ErrUnseated.
	Failed func(error)
	Event  func(name string)
	// Timeline, if set, records flushes and elections.
	Timeline *timeline.Recorder
}

// A Node is one replica's part in its group's consensus. It only collects what it is given: nothing is
// sent or written until Drive.
type Node struct {
	Config
	raft     *raft.RawNode
	peers    []peer // by index; this node's own is unused
	trust    trust
	roster   grid.Roster
	vote     election
	promise  promise
	batching batching
	relays   relays
	growth   growth
	applied  appliedIndices
	state    ownState

	role     raft.StateType
	term     uint64
	lead     uint64 // raft's id, or 0
	commit   uint64 // raft's, or higher if we have led and a follower knew more (commit.go)
	opened   position
	floor    uint64 // every replica's log reaches this far
	eager    bool
	refused  bool // entries, since the last tick
	ticks    int
	beatenAt uint64 // the log's last index at the last heartbeat

	hashes       []StateHash // for the next envelope to the leader
	ack          ackWait
	awaited      uint64 // see AwaitCommit
	acknowledged uint64 // the last index of the last flush

	flushing  bool
	flushedAt time.Duration // when the last flush began
	flushTime time.Duration // smoothed
	lastFlush time.Duration // how long the last took
	waiting   []*pb.Message // to be delivered once all that is now in the log's view is on disk
}

// A peer is another replica as we last heard of it.
type peer struct {
	lifeStatus
	heardAt time.Duration
	bornAt  time.Duration // when we first heard of this life, if it was recovering
	seen    grid.LogEnd   // if it is recovering: see Node.seen

	candidate uint64 // the life that last asked for our vote, in a term that was not yet over
	deaf      bool   // it has campaigned since it last answered us, so it may not hear us

	// While we lead:
	id         uint64 // under which raft tracks it
	fence      uint64 // the entry whose safety will admit it, if it is recovering
	fencedAt   time.Duration
	answeredAt time.Duration // an append or a heartbeat
	sentAt     time.Duration // the same
	beaten     bool          // it was sent an empty envelope when keepPromise last ran
	flowing    bool          // its last response accepted an append
	batched    bool          // it gets its entries in batches
	keepsUp    bool          // it has taken several entries in the last tick, and so needs no heartbeat
	paired     bool          // see relays.go
	via        int           // the one of its pair that is sent the appends of both
	dawdledAt  time.Duration
	dawdles    float64     // the ticks at which it has, which fade
	held       *pb.Message // an append that has been kept back
	heldBytes  int
	awaited    uint64 // see AwaitCommit
	toldCommit uint64
	skippedAt  int    // the tick at which its log was last told to skip
	hashed     uint64 // the last entry of which it has sent a hash
	backfill
	intake
}

// Raft's ids are indices plus one. A leader tracks a replica that doesn't count yet as a learner.
const learnerIDs = 100

func voterID(index int) uint64 { return uint64(index) + 1 }
func indexOf(id uint64) int    { return int(id%learnerIDs) - 1 }

// Found writes the log of a founding member: every founder starts from the same base.
func Found(log *wal.Log, base uint64) error {
	log.Reset(base, foundingTerm)
	log.SetState(wal.State{Term: foundingTerm, Commit: base})
	return log.Pending().Flush()
}

// New starts a node, which trusts nothing that it finds in the log until its Memory or its peers have vouched for it.
func New(c Config) (*Node, error) {
	n := &Node{Config: c, peers: make([]peer, c.Replicas)}
	n.resume()
	state, _, _ := storage{n}.InitialState()
	n.term, n.commit = state.GetTerm(), state.GetCommit()
	messageBytes := c.Limits.MaxMessageBytes.Get()
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.id(), Storage: storage{n}, Applied: n.commit, Logger: quiet{},
		HeartbeatTick: 1, ElectionTick: c.Limits.TransferTicks.Get(), PreVote: true, AsyncStorageWrites: true,
		MaxSizePerMsg: uint64(messageBytes), MaxInflightMsgs: c.Limits.MaxInflight.Get(),
		MaxInflightBytes: uint64(max(c.Limits.MaxInflightBytes.Get(), messageBytes)), DisableProposalForwarding: true,
	})
	if err != nil {
		return nil, err
	}
	if base, _ := c.Log.Base(); base == 0 {
		c.Log.MarkDamaged() // or a restart before it has caught up would hide that its disk was empty
	}
	n.trust.blank, n.trust.age = c.Log.Damaged(), ageOf(c.Log)
	n.vote.ledAt = c.World.Elapsed()
	n.vote.at = n.vote.ledAt + time.Duration(c.Self.Index)*c.Limits.RankGap.Get()
	n.Distrust()
	return n, nil
}

func (n *Node) id() uint64 { return voterID(int(n.Self.Index)) }

// others yields the peers.
func (n *Node) others(yield func(int, *peer) bool) {
	for i := range n.peers {
		if i != int(n.Self.Index) && !yield(i, &n.peers[i]) {
			return
		}
	}
}

// Commit returns the index up to which entries may be applied.
func (n *Node) Commit() uint64 { return n.commit }

// Term returns the current term.
func (n *Node) Term() uint64 { return n.term }

// Leading reports whether this node leads.
func (n *Node) Leading() bool { return n.role == raft.StateLeader }

// Leadership returns who leads, as far as this node knows.
func (n *Node) Leadership() grid.Leadership {
	if n.lead == raft.None {
		return grid.Leadership{Term: n.term}
	}
	return grid.Leadership{Term: n.term, Index: uint16(indexOf(n.lead)), Known: true}
}

// Floor returns an index that every replica's log is known to reach.
func (n *Node) Floor() uint64 { return n.floor }

// Live reports whether a peer counts, hears us, and has been heard from lately. Only a leader hears from all.
func (n *Node) Live(index int) bool {
	if index == int(n.Self.Index) {
		return n.Trusted()
	}
	return n.Reaches(index) && !n.peers[index].recovering
}

// Reaches is Live, whether or not the replica counts.
func (n *Node) Reaches(index int) bool {
	return index == int(n.Self.Index) || n.InTouch(index) && !n.peers[index].deaf
}

// InTouch reports whether a peer has been heard from lately, whether or not it counts.
func (n *Node) InTouch(index int) bool {
	p := &n.peers[index]
	return p.life != 0 && n.World.Elapsed()-p.heardAt < n.Limits.ElectionTimeout.Get()
}

// SetEager says whether all followers should be sent each entry, and hear of each commit, at once.
func (n *Node) SetEager(eager bool) {
	n.eager = eager
	if eager {
		n.releaseHeld()
	}
}

// FlushTime returns how long this replica's disk has lately taken for a flush.
func (n *Node) FlushTime() time.Duration {
	return max(n.flushTime, n.FlushingFor()/2)
}

// FlushingFor returns the age of the flush that is under way, or 0.
func (n *Node) FlushingFor() time.Duration {
	if !n.flushing {
		return 0
	}
	return n.World.Elapsed() - n.flushedAt
}

// Propose appends an entry, and reports false if this node can't just now.
func (n *Node) Propose(data []byte) bool {
	if n.raft.Propose(data) != nil {
		return false
	}
	if n.Vital {
		n.makePromise(vitalTimeouts * n.Limits.ElectionTimeout.Get())
	}
	return true
}

// Tick lets time pass. It is to be called every Limits.TickInterval.
func (n *Node) Tick() {
	n.refused = false
	n.timeSelf()
	n.vote.tickedAt = n.World.Elapsed()
	n.measureDistance()
	n.dealRations()
	if n.Leading() {
		n.learnCommit(n.knownCommit())
		spared := slices.ContainsFunc(n.peers, func(p peer) bool { return p.keepsUp })
		n.chooseBatched()
		for i, p := range n.others {
			if !p.keepsUp {
				n.release(i)
			}
		}
		// An idle group beats half as often: that is most of what it costs.
		n.ticks++
		if n.ticks%2 == 0 || spared || n.beatenAt != n.Log.Last() || n.floor != n.beatenAt {
			n.beatenAt = n.Log.Last()
			n.beat()
		}
		n.pulse()
		n.reviewPromise()
		n.dropVainHandOver()
		n.checkQuorum()
		n.admit()
		n.findFloor()
		return
	}
	n.releaseAck()
	n.countVotes()
	n.maybeCampaign()
	// Replicas whose ticks coincide would split their votes again and again, if they campaigned only at ticks.
	if wait := n.vote.at - n.World.Elapsed(); wait > 0 && wait < n.Limits.TickInterval.Get() {
		n.campaignAfter(wait)
	}
}

// beat sends a heartbeat. Raft also counts these to time a hand-over.
func (n *Node) beat() {
	handingOver := n.raft.BasicStatus().LeadTransferee != raft.None
	if n.raft.Tick(); handingOver && n.raft.BasicStatus().LeadTransferee == raft.None {
		n.Limits.TransferTicks.Use()
	}
}

// noteFullWindow records which limit has made Raft stop sending to a follower, if one has.
func (n *Node) noteFullWindow(p *tracker.Progress) {
	if p.State == tracker.StateReplicate && p.MsgAppFlowPaused && !n.Limits.MaxInflight.Reached(int(p.Next-1-p.Match)) {
		n.Limits.MaxInflightBytes.Use()
	}
}

func (n *Node) findFloor() {
	match := n.matches()
	n.floor = n.commit
	for i, p := range n.others {
		n.floor = min(n.floor, match[i])
		p.intake.follow(n.World.Elapsed(), match[i], n.commit)
	}
}

// Drive sends and writes all that is ready.
func (n *Node) Drive() {
	for {
		n.skipApply()
		if !n.raft.HasReady() {
			if !n.flush() {
				n.sendPaired()
				return
			}
			continue
		}
		ready := n.raft.Ready()
		if ready.HardState != nil && ready.HardState.GetTerm() != n.term {
			n.term = ready.HardState.GetTerm()
			n.vote.slow.beginTerm(n.World.Elapsed())
		}
		for _, m := range ready.Messages {
			if m.GetTo() == raft.LocalAppendThread {
				n.write(m)
			}
		}
		if ready.SoftState != nil {
			n.changeRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				n.send(m)
			}
		}
	}
}

// skipApply tells raft that whatever is committed has been applied. The owner reads entries from the log
// at its own pace, and need not wait for this replica's disk to do so.
func (n *Node) skipApply() {
	if status := n.raft.BasicStatus(); status.GetCommit() > status.Applied {
		n.step(&pb.Message{
			Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*pb.Entry{{Index: status.Commit}},
		})
	}
}

// step ignores errors: they mean that a message came too late to matter.
func (n *Node) step(m *pb.Message) { _ = n.raft.Step(m) }

func (n *Node) write(m *pb.Message) {
	if m.Snapshot != nil {
		n.Event("log rebased")
		n.Log.Reset(m.Snapshot.Metadata.GetIndex(), m.Snapshot.Metadata.GetTerm())
		n.Distrust()
	}
	if len(m.Entries) > 0 {
		entries := make([]wal.Entry, len(m.Entries))
		for i, e := range m.Entries {
			entries[i] = wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.Data}
		}
		n.Log.Append(entries)
	}
	if m.Term != nil {
		n.commit = max(n.commit, m.GetCommit())
		n.Log.SetState(wal.State{Term: m.GetTerm(), Vote: m.GetVote(), Commit: n.commit, Stable: n.Stable()})
	}
	n.waiting = append(n.waiting, m.Responses...)
}

// flush starts the next write, if none is under way. It reports whether it delivered anything instead.
func (n *Node) flush() bool {
	if n.flushing {
		return false
	}
	batch, responses := n.Log.Pending(), n.waiting
	n.waiting = nil
	if batch == nil {
		n.deliver(responses)
		return len(responses) > 0
	}
	n.flushing, n.flushedAt = true, n.World.Elapsed()
	heals := n.trust.healing
	span := timeline.Span{Kind: timeline.Flushed, Start: n.Timeline.Now(), Entry: n.Log.Last()}
	n.Disk.Do(func() {
		if err := batch.Flush(); err != nil {
			n.Failed(err)
			return
		}
		n.Timeline.Add(span)
		n.Lane.Do(func() {
			n.flushing, n.trust.healing = false, n.trust.healing && !heals
			n.lastFlush = n.World.Elapsed() - n.flushedAt
			n.flushTime += (n.lastFlush - n.flushTime) / 8
			n.acknowledged = span.Entry
			n.deliver(responses)
			n.admit()
			n.Changed()
		})
	})
	return false
}

func (n *Node) deliver(responses []*pb.Message) {
	for _, m := range responses {
		if m.GetTo() == n.id() {
			n.step(m)
		} else {
			n.send(m)
		}
	}
}

func (n *Node) changeRole(state *raft.SoftState) {
	began := state.RaftState == raft.StateLeader
	if n.role == raft.StateLeader && !began {
		n.Timeline.Add(timeline.Span{Kind: timeline.Deposed})
	}
	n.role, n.lead, n.ack.held = state.RaftState, state.Lead, nil
	for _, p := range n.others {
		p.held, p.toldCommit, p.keepsUp, p.paired, p.backfill = nil, 0, false, false, backfill{}
	}
	if began {
		n.Event("elected")
		n.Timeline.Add(timeline.Span{Kind: timeline.Elected, Start: n.Timeline.Now().Add(n.vote.ledAt - n.World.Elapsed())})
		n.takeOffice()
	}
}
