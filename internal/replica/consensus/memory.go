package consensus

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/wal"
)

// A Memory is what a node leaves to the next one that its process opens: see trust.go. It must never outlast the process,
// since the replica may then run elsewhere (journal/restarts-that-keep-their-memory.md). It is zero unless the node was steady.
type Memory struct {
	log         wal.Mark
	incarnation grid.Incarnation // 0 from a build that had none
	roster      grid.Roster
}

// Encode is for a program that takes this process's place. That must read it once, and no other process may.
// It may be any earlier or later build, so the layout may only grow at the end.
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
func (n *Node) Memory() Memory {
	mark := n.Log.Mark()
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
}
