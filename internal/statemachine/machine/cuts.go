package machine

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// A backup is a cut through all groups' logs. Cuts are numbered, and a group's state at cut N is its state before the first
// entry whose observations have a number of N or more.
//
// Every frame between two groups carries the highest number that its sender has logged or heard of, and the receiving leader logs
// that with or before anything else in the frame. So nothing that was sent after a cut is received before it: neither a slice,
// nor an acknowledgement, nor a message that goes ahead. The states at one cut are therefore a state that the grid could have had.
//
// journal/backups.md compares this with the designs that were rejected.

// cutSpace is used by no Logic. It is empty until the first cut.
const cutSpace store.SpaceID = 340

var cutKey = []byte("cuts")

// LastCut returns the number of the last cut that the machine has passed.
func (m *Machine) LastCut() uint64 { return m.env.Streams.Cut }

// passCut begins an entry.
func (e *Env) passCut(number uint64) {
	if number > e.Streams.Cut {
		e.Streams.Cut = number
		e.AddToHash(number)
		e.saveCuts()
	}
}

// A restoration says when a group was last restored from a backup.
type restoration struct {
	wall   grid.Time // the same in all groups
	steady grid.Time
}

// Restored turns the state of a backup into that of a new group, whose log begins in term 1. It must then be checkpointed.
func (m *Machine) Restored(at grid.Time) {
	m.Term = 1
	m.env.NoteRestore(at)
	if l, ok := m.logic.(interface{ Restored() }); ok {
		l.Restored()
	}
}

// BeforeRestore reports whether a client's call was first sent to the grid that this one was restored from, where it may have run
// after the backup. Once such calls are all too old to run anyway it says no, so a wrong clock at the restore does no lasting harm.
func (e *Env) BeforeRestore(firstSent grid.Time) bool {
	return firstSent <= e.restored.wall && e.Now.Sub(e.restored.steady) <= e.Limits.Client.OutcomeTTL.Get()
}

// RecentRestore returns the time of the restore, for as long as BeforeRestore heeds it.
func (e *Env) RecentRestore() (at grid.Time, ok bool) {
	return e.restored.wall, e.restored.wall != 0 && e.BeforeRestore(e.restored.wall)
}

// NoteRestore takes the time at which the grid was restored.
func (e *Env) NoteRestore(at grid.Time) {
	e.restored = restoration{at, e.Now}
	e.saveCuts()
}

func (e *Env) saveCuts() {
	e.Store.Set(cutSpace, cutKey, wire.Uint(wire.Uint(wire.Uint(nil, e.Streams.Cut), e.restored.wall), e.restored.steady))
}

func (e *Env) loadCuts() {
	if value, ok := e.Store.Get(cutSpace, cutKey); ok {
		r := wire.Read(value)
		e.Streams.Cut, e.restored = r.Uint(), restoration{grid.Time(r.Uint()), grid.Time(r.Uint())}
	}
}
