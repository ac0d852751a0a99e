package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// An envelope is a raft message, with what recovery needs to know of both ends. It is encoded by hand so
// that a follower's entries can alias the frame that brought them.
type envelope struct {
	lifeStatus
	roster   grid.Roster
	seen     grid.LogEnd // from a life that is recovering: see roster.go
	begun    bool        // see trust.begun
	toLife   uint64      // the receiver's, as the sender knows it, or 0
	stable   uint64      // see stable.go
	admitted bool        // from a leader: that life's fence is proven
	floor    uint64      // from a leader
	promised bool        // from a leader: see silence.go
	beat     uint64      // from a leader: its term, if the envelope only says that it is there
	awaited  uint64      // to a leader: see AwaitCommit
	state    uint64      // to a leader: see skip.go
	hashes   []StateHash // to a leader
	message  *pb.Message
}

// parts returns the envelope's frame in two parts. The second is the data of its last entry, which is so not copied for each follower.
func (e *envelope) parts() (head, rest []byte) {
	m := e.message
	size := 112 + grid.MaxRosterBytes + 24*len(e.hashes)
	for _, entry := range m.GetEntries() {
		size, rest = size+16+len(rest), entry.Data
	}
	b := append(make([]byte, 0, size), byte(grid.FrameConsensus))
	b = wire.Bool(wire.Bool(wire.Uint(wire.Bool(wire.Bool(wire.Fixed(b, e.life), e.recovering), e.blank), e.age), e.steady), e.vouched)
	b = e.roster.Append(wire.Fixed(b, uint64(e.incarnation)))
	b = wire.Bool(wire.Uint(wire.Uint(b, e.seen.Term), e.seen.Index), e.begun)
	b = wire.Uint(wire.Bool(wire.Uint(wire.Fixed(b, e.toLife), e.stable), e.admitted), e.floor)
	b = wire.Uint(wire.Bool(b, e.promised), e.beat)
	b = wire.Uint(wire.Uint(wire.Uint(b, e.awaited), e.state), len(e.hashes))
	for _, h := range e.hashes {
		b = wire.Uint(wire.Fixed(wire.Uint(b, h.Index), h.Hash), h.Term)
	}
	if m == nil {
		return b, nil
	}
	index, logTerm := m.GetIndex(), m.GetLogTerm()
	if m.Snapshot != nil {
		index, logTerm = m.Snapshot.Metadata.GetIndex(), m.Snapshot.Metadata.GetTerm()
		b = wire.Uint(wire.Uint(b, int(pb.MsgSnap)), len(m.Snapshot.Metadata.ConfState.Voters))
	} else {
		b = wire.Uint(b, int(m.GetType()))
	}
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, m.GetTerm()), index), logTerm), m.GetCommit())
	b = wire.Bytes(wire.Uint(wire.Bool(b, m.GetReject()), m.GetRejectHint()), m.Context)
	for i, entry := range m.Entries {
		if b = wire.Uint(wire.Uint(b, entry.GetTerm()), len(entry.Data)); i < len(m.Entries)-1 {
			b = append(b, entry.Data...)
		}
	}
	return b, rest
}

// fields holds what a decoded message points to, in one allocation.
type fields struct {
	message                            pb.Message
	kind                               pb.MessageType
	term, index, logTerm, commit, hint uint64
	reject                             bool
}

func decodeEnvelope(content []byte) (envelope, error) {
	r := wire.Read(content)
	e := envelope{
		lifeStatus: lifeStatus{
			life: r.Fixed(), recovering: r.Bool(), blank: r.Bool(), age: logAge(r.Uint()), steady: r.Bool(), vouched: r.Bool(),
			incarnation: grid.Incarnation(r.Fixed()),
		},
		roster: grid.ReadRoster(&r), seen: grid.LogEnd{Term: r.Uint(), Index: r.Uint()}, begun: r.Bool(),
		toLife: r.Fixed(), stable: r.Uint(), admitted: r.Bool(), floor: r.Uint(),
		promised: r.Bool(), beat: r.Uint(), awaited: r.Uint(), state: r.Uint(),
	}
	for n := r.Uint(); n > 0 && r.Err() == nil; n-- {
		e.hashes = append(e.hashes, StateHash{r.Uint(), r.Fixed(), r.Uint()})
	}
	if e.life == 0 {
		r.Fail()
	}
	if !r.More() {
		return e, r.Err()
	}
	f := &fields{kind: pb.MessageType(r.Uint())}
	m := &f.message
	switch f.kind {
	case pb.MsgSnap:
		members := &pb.ConfState{AutoLeave: new(false)}
		for i := range int(min(r.Uint(), grid.MaxReplicas)) {
			members.Voters = append(members.Voters, voterID(i))
		}
		m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &f.index, Term: &f.logTerm, ConfState: members}}
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
	default:
		r.Fail()
	}
	f.term, f.index, f.logTerm, f.commit, f.reject, f.hint = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Bool(), r.Uint()
	m.Type, m.Term, m.Index, m.LogTerm, m.Commit, m.Reject, m.RejectHint = &f.kind, &f.term, &f.index, &f.logTerm, &f.commit, &f.reject, &f.hint
	m.Context = r.Bytes()
	if f.term == 0 && f.kind != pb.MsgPreVoteResp {
		r.Fail() // raft would take it for one of its own
	}
	for index := f.index + 1; r.More(); index++ {
		m.Entries = append(m.Entries, &pb.Entry{Index: new(index), Term: new(r.Uint()), Data: r.Bytes()})
	}
	e.message = m
	return e, r.Err()
}
