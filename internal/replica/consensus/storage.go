package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/storage/wal"
)

// storage shows raft the log.
type storage struct{ *Node }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.Log.State()
	base, _ := s.Log.Base()
	commit := max(base, min(state.Commit, s.Log.Last())) // a damaged log may have lost what was committed
	return &pb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(commit)}, s.members(), nil
}

// members never change: a machine that replaces another takes its index.
func (s storage) members() *pb.ConfState {
	members := &pb.ConfState{AutoLeave: new(false)}
	for i := range s.Replicas {
		members.Voters = append(members.Voters, voterID(i))
	}
	return members
}

// Entries reads nothing from the disk. Raft asks for a whole window at once, and needs only the sizes. Whoever sends them calls readEntries.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if base, _ := s.Log.Base(); lo <= base {
		return nil, raft.ErrCompacted
	}
	stored, err := s.Log.Outline(lo, hi, int(min(maxSize, uint64(s.Limits.MaxInflightBytes.Get()))))
	if err != nil {
		s.Failed(err)
		return nil, raft.ErrCompacted // the one error that raft survives
	}
	if uint64(len(stored)) < hi-lo {
		s.Limits.MaxMessageBytes.Use()
	}
	entries := make([]*pb.Entry, len(stored))
	for i := range stored {
		entries[i] = &pb.Entry{Index: &stored[i].Index, Term: &stored[i].Term, Data: stored[i].Data}
	}
	return entries, nil
}

// readEntries gives a message's entries the data that storage.Entries has left out. It reports false if the log no longer has them.
func (n *Node) readEntries(m *pb.Message) bool {
	unread := m.GetEntries()
	for len(unread) > 0 && !wal.Unread(unread[len(unread)-1].Data) {
		unread = unread[:len(unread)-1]
	}
	if len(unread) == 0 {
		return true
	}
	first, last := unread[0], unread[len(unread)-1]
	base, _ := n.Log.Base()
	if term, ok := n.Log.Term(last.GetIndex()); !ok || term != last.GetTerm() || first.GetIndex() <= base {
		return false
	}
	stored, err := n.Log.Entries(first.GetIndex(), last.GetIndex()+1, math.MaxInt)
	if err != nil {
		n.Failed(err)
		return false
	}
	for i, e := range unread {
		e.Data = stored[i].Data
	}
	return true
}

func (s storage) Term(i uint64) (uint64, error) {
	if term, ok := s.Log.Term(i); ok {
		return term, nil
	}
	if i > s.Log.Last() {
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s storage) LastIndex() (uint64, error) { return s.Log.Last(), nil }

func (s storage) FirstIndex() (uint64, error) {
	base, _ := s.Log.Base()
	return base + 1, nil
}

// Snapshot holds no state, only the position from which a follower's log is to go on: the stable index.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	index := min(s.Stable(), s.commit)
	term, ok := s.Log.Term(index)
	if !ok {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: s.members()}}, nil
}

// quiet is raft's logger. The replica logs what an operator needs; a broken invariant still panics.
type quiet struct{}

func (quiet) Debug(...any)                   {}
func (quiet) Debugf(string, ...any)          {}
func (quiet) Info(...any)                    {}
func (quiet) Infof(string, ...any)           {}
func (quiet) Warning(...any)                 {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Error(...any)                   {}
func (quiet) Errorf(string, ...any)          {}
func (quiet) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (quiet) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
