package consensus

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/wal"
)

// A Memory is what a node leaves to the next one that is opened on its machine: see trust.go. It must never be written to a disk,
// with which it could roll back. It is zero unless the node was steady.
type Memory struct {
	log         wal.Mark
	incarnation grid.Incarnation // 0 from a build that had none
	roster      grid.Roster
}

// Encode is for another program on this machine, which may be any earlier or later build. So its layout may only grow at the end.
func (m Memory) Encode() []byte {
	return m.log.Encode(m.roster.Append(wire.Fixed(nil, uint64(m.incarnation)))...)
}

// DecodeMemory returns the zero Memory for anything that Encode has not written.
func DecodeMemory(encoded []byte) Memory {
	mark, more := wal.DecodeMark(encoded)
	if len(more) == 0 {
		return Memory{log: mark}
	}
	r := wire.Read(more)
	if m := (Memory{mark, grid.Incarnation(r.Fixed()), grid.ReadRoster(&r)}); r.Err() == nil {
		return m
	}
	return Memory{}
}

// Memory must be called once the node's lanes have stopped, and before its log is closed.
func (n *Node) Memory() Memory { return n.memoryAt(n.Log.Mark()) }

func (n *Node) memoryAt(mark wal.Mark) Memory {
	if !n.trust.counts() || n.trust.ended || mark == (wal.Mark{}) {
		return Memory{}
	}
	return Memory{mark, n.trust.incarnation, n.roster}
}

// resume makes this life steady from its start, if the last one was and the log is as that left it.
func (n *Node) resume() {
	if n.trust.steady = n.Log.Resume(n.Config.Memory.log); n.trust.steady {
		n.Event("log remembered")
		n.trust.incarnation, n.roster = n.Config.Memory.incarnation, n.Config.Memory.roster
	}
	n.flushed, n.remembered = n.Log.Mark(), n.Config.Memory
}

// remember keeps the owner's copy of the Memory current, since a process may be killed at any moment. It is called
// when a flush has ended, and before anything is sent. So that copy has every vote, entry and seat that anyone has been told of.
func (n *Node) remember() {
	if n.Remember == nil {
		return
	}
	if m := n.memoryAt(n.flushed.WithVote(n.Log.State())); m != n.remembered {
		n.remembered = m
		n.Remember(m)
	}
}
