package arrival

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// These are for a replica that fetches copies before its host asks for them. They change nothing.

// CopyFor returns the copy that a host will ask for once the move's mirror has started, but for Until.
func CopyFor(m *control.Expect) Copy {
	move := grid.MoveID(m.Move)
	return Copy{Move: move, Source: grid.GroupID(m.Source), Space: keyspace.Arrived(move), Bytes: m.Bytes, BytesPerSecond: m.BytesPerSecond, Load: m.Load}
}

// BeforeMirror is CopyFor for a move that is expected already, and whose mirror has yet to start.
func (e *End) BeforeMirror(move grid.MoveID) (Copy, bool) {
	a := e.arrivals[move]
	if a == nil || a.State >= movestate.FinishingCopy {
		return Copy{}, false
	}
	return Copy{Move: move, Source: a.source, Space: a.Space, Bytes: a.bytes, BytesPerSecond: a.bytesPerSecond, Load: a.load}, true
}

// CopySpaces sorts the arriving services' copies. The early ones have had none of the writes that come through the log.
// The lacking ones have, or are about to, and this replica has not verified them.
func (e *End) CopySpaces() (early, lacking []store.SpaceID) {
	for _, move := range movestate.InOrder(e.arrivals) {
		if a := e.arrivals[move]; a.State <= movestate.FinishingCopy {
			early = append(early, a.Space)
		} else if a.State.IsFollowing() && a.copy.state != copyVerified {
			lacking = append(lacking, a.Space)
		}
	}
	return early, lacking
}
