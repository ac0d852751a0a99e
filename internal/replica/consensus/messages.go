package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// Every message between raft and a peer passes through here. One that goes out is put in an envelope that
// says how far we can be believed; one that comes in reaches raft only as far as its envelope allows.

func (n *Node) send(m *pb.Message) {
	to := indexOf(m.GetTo())
	p := &n.peers[to]
	if fromLeader(m.GetType()) {
		if !n.Leading() || m.GetTo() != p.id {
			return
		}
		if m.GetType() == pb.MsgApp && (n.ration(to, m) || n.hold(to, m)) || m.GetType() == pb.MsgHeartbeat && p.keepsUp {
			return
		}
	}
	if m.GetType() == pb.MsgVoteResp && p.life != p.candidate {
		return // the candidate restarted while our vote was being flushed, and its log may now be older
	}
	if m.GetTo() == n.lead && n.holdAck(m) {
		return
	}
	n.shareCommit(to, m)
	n.transmit(to, m)
	if m.GetType() == pb.MsgSnap {
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // it is only a position, so it is sent already
	}
}

func fromLeader(t pb.MessageType) bool {
	return t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgSnap || t == pb.MsgTimeoutNow
}

func (n *Node) envelop(to int, m *pb.Message) envelope {
	p := &n.peers[to]
	n.tellVoteTime(m)
	n.tellApplied(m)
	e := envelope{lifeStatus: n.trust.lifeStatus, roster: n.roster, begun: n.hasBegun(), toLife: p.life, stable: n.Stable(), message: m}
	if e.recovering {
		e.seen = n.seen()
	}
	if n.Leading() {
		e.floor, e.admitted = n.floor, p.admissible(n.trust.proven, n.trust.match[to])
		e.promised = n.promises()
		if m.GetType() == pb.MsgApp {
			p.toldCommit = m.GetCommit()
		}
	} else if n.lead == voterID(to) {
		e.awaited, e.hashes, n.hashes = n.awaited, n.hashes, n.hashes[:0]
		e.state = n.stateBeyondLog()
	}
	return e
}

func (n *Node) transmit(to int, m *pb.Message) {
	if n.trust.ended || !n.readEntries(m) {
		return
	}
	p, e := &n.peers[to], n.envelop(to, m)
	channel := grid.Urgent
	if isPulse(m) {
		channel = grid.Pulse
	}
	if fromLeader(m.GetType()) {
		p.sentAt = n.World.Elapsed()
	}
	head, rest := e.parts()
	if p.paired && m.GetType() == pb.MsgApp {
		n.relays.unsent = append(n.relays.unsent, outgoing{to, p.via, head, rest})
	} else {
		world.SendJoined(n.World, n.node(to), channel, head, rest)
	}
}

// A pulse is a heartbeat that goes round the entries which are on their way, since those may take longer than an election
// timeout to arrive. Raft copies its context into the answer.
const pulseContext = "pulse"

func isPulse(m *pb.Message) bool { return string(m.GetContext()) == pulseContext }

// pulse is called at each of a leader's ticks. It gives up in the end: the entries may never arrive, and another leader's might.
func (n *Node) pulse() {
	if n.Limits.SlowCommit.Reached(n.World.Elapsed() - n.vote.committedAt) {
		return
	}
	match := n.matches()
	for i := range n.others {
		if n.Limits.PulseBytes.Reached(n.Log.Bytes(match[i])) {
			n.transmit(i, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(n.term), Context: []byte(pulseContext)})
		}
	}
}

// Receive takes a grid.FrameConsensus without its first byte. One that is malformed is dropped.
func (n *Node) Receive(from int, content []byte) {
	if e, err := decodeEnvelope(content); err == nil && from < n.Replicas && from != int(n.Self.Index) {
		n.take(from, &e)
	}
}

func (n *Node) take(from int, e *envelope) {
	n.LearnStable(e.stable)
	if !n.hearRoster(from, e) {
		return
	}
	if e.begun {
		n.learnOfBeginning()
	}
	n.peers[from].seen = e.seen
	n.meet(from, e.lifeStatus)
	n.takeHashes(from, e)
	n.skip(from, e)
	m, p := e.message, &n.peers[from]
	if e.beat != 0 || fromLeader(m.GetType()) {
		n.vote.punctuality.noteWord(n.World.Elapsed(), max(e.beat, m.GetTerm()), e.promised, n.Limits)
	}
	if e.beat == n.term && n.following() && n.lead == voterID(from) {
		n.heardLeader(from, e.beat, e.promised)
	}
	if m == nil || e.precedes(p.lifeStatus) { // admission doesn't vouch for what a life said before it
		return
	}
	if !n.trust.accepts(m.GetType(), e.toLife) {
		n.transmit(from, nil)
		return
	}
	m.From, m.To = new(voterID(from)), new(n.id())
	n.hearVoteTime(from, m)
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		p.deaf = true
		n.onVoteRequest(from, m)
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		p.deaf = false
		n.onVote(from, m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		p.deaf = false
		if n.Leading() {
			m.From, p.answeredAt = new(p.id), n.World.Elapsed()
			if m.GetType() == pb.MsgAppResp {
				p.flowing = !m.GetReject()
			} else if m.GetTerm() == n.term {
				n.learnCommit(m.GetCommit())
			}
		}
		if !isPulse(m) { // raft would take it that its last append was lost, and send another copy
			n.step(m)
		}
		n.admit()
	default:
		if m.GetTerm() >= n.term {
			n.heardLeader(from, m.GetTerm(), e.promised)
			n.hearApplied(m)
			n.floor = e.floor
			if e.admitted && e.toLife == n.trust.life && e.roster[n.Self.Index] == n.roster[n.Self.Index] {
				n.becomeAdmitted()
			}
		}
		if taken := n.entriesThatFit(m.GetEntries()); taken < len(m.GetEntries()) {
			if n.refused {
				return // the leader answers each reply with a whole window of appends, so replies to all would multiply
			}
			n.Event("entries refused for lack of disk space")
			m.Entries, n.refused = m.Entries[:taken], true // the rest still says who leads, and what is committed
		}
		if m.GetType() != pb.MsgTimeoutNow || n.Trusted() && (n.trust.fit || p.recovering) {
			n.step(m)
		}
	}
}

// entriesThatFit returns how many of these the log has space for. An empty entry takes no more than a vote. It may be a
// fence, which after a power cut every replica must hold.
func (n *Node) entriesThatFit(entries []*pb.Entry) int {
	bytes := 0
	for i, e := range entries {
		if bytes += len(e.Data); len(e.Data) > 0 && n.LogFull != nil && n.LogFull(bytes) {
			return i
		}
	}
	return len(entries)
}

// accepts reports whether a replica may act on a message that was addressed to toLife.
func (s lifeStatus) accepts(kind pb.MessageType, toLife uint64) bool {
	switch kind {
	case pb.MsgPreVote: // it binds nobody, and its answer tells the candidate of our life
		return true
	case pb.MsgVote: // all voters that don't count must have been recovering at one moment: when they were asked
		return s.counts() || toLife == s.life
	}
	return toLife == 0 || toLife == s.life // otherwise it was meant for a life that knew more than we do
}
