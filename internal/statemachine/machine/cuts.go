package machine

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/store"
)

// A backup is a cut through all groups' logs. Cuts are numbered, and a group's state at cut N is its state before the first
// entry whose observations have a number of N or more.
//
// Every frame between two groups carries the highest number that its sender has logged or heard of, and the receiving leader logs
// that with or before anything else in the frame. So nothing that was sent after a cut is received before it: neither a slice,
// nor an acknowledgement, nor a message that goes ahead. The states at one cut are therefore a state that the grid could have had.
// What clients carry from group to group is left to replica/backuphold.go.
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

// A Restore is what all groups of a restored grid are told.
type Restore struct {
	At          grid.Time     // no call of the old grid was first sent later, by the clock of the machine that restores
	Unwaited    time.Duration // unless the operator has cut the restore's wait short, by so much, and was wrong to
	Origin      *apiv1.BackupOrigin
	Retirements map[uint32][]byte // the new authority's signature for each retired group
}

// A restoration says when a group was last restored from a backup.
type restoration struct {
	wall     grid.Time
	steady   grid.Time
	founder  bool // the group has begun with the restored grid, at that steady time
	unwaited time.Duration
	series   grid.EraSeries // 0 if a release before format 26 has restored it
}

// Restored turns the state of a backup into that of a new group, whose log begins in term 1. It must then be checkpointed.
func (m *Machine) Restored(r Restore) {
	m.Term = 1
	m.env.restored = restoration{r.At, m.env.Now, true, r.Unwaited, grid.NewEraSeries(r.At)}
	m.env.saveCuts()
	if l, ok := m.logic.(interface{ Restored(Restore) }); ok {
		l.Restored(r)
	}
}

// BeforeRestore reports whether a client's call was first sent to the grid that this one was restored from, where it may have run
// after the backup. Once such calls are all too old to run anyway it says no, so a wrong clock at the restore does no lasting harm.
func (e *Env) BeforeRestore(firstSent grid.Time) bool {
	return firstSent <= e.restoredAt() && e.Now.Sub(e.restored.steady) <= e.Limits.Client.OutcomeTTL.Get()
}

// MayBeBeforeRestore is what BeforeRestore would say if the restore had waited for all of its time. Fresh calls have such stamps too.
func (e *Env) MayBeBeforeRestore(firstSent grid.Time) bool {
	more := e.restored.unwaited
	return firstSent <= e.restoredAt().Add(more) && e.Now.Sub(e.restored.steady) <= e.Limits.Client.OutcomeTTL.Get()+more
}

// EraSeries returns that of all the eras which this grid gives.
func (e *Env) EraSeries() grid.EraSeries { return e.restored.series }

// restoredAt goes by two clocks, since either may be behind: that of the machine which has restored the grid, and the group's own.
// The restored grid began only after every stamp of the old one had passed. That moment is kept in steady time, and so follows
// any correction of the group's clock.
func (e *Env) restoredAt() grid.Time {
	if !e.restored.founder {
		return e.restored.wall
	}
	return max(e.restored.wall, e.restored.steady.Add(e.wall.offset))
}

// RecentRestore returns the times of the restore for as long as they are heeded, and then zeros.
func (e *Env) RecentRestore() (at grid.Time, unwaited time.Duration) {
	if e.restored.wall == 0 || !e.MayBeBeforeRestore(e.restored.wall) {
		return 0, 0
	}
	return e.restoredAt(), e.restored.unwaited
}

// NoteRestore tells a group that has been added since. A founder knows better: the news may be from the backup, and of an earlier restore.
func (e *Env) NoteRestore(at grid.Time, unwaited time.Duration, series grid.EraSeries) {
	if !e.restored.founder {
		e.restored = restoration{at, e.Now, false, unwaited, series}
		e.saveCuts()
	}
}

func (e *Env) saveCuts() {
	r := &e.restored
	e.Store.Set(cutSpace, cutKey, control.Append(nil, &layout.Cuts{
		Last: e.Streams.Cut, RestoredWall: int64(r.wall), RestoredSteady: int64(r.steady),
		Founder: r.founder, Unwaited: int64(r.unwaited), EraSeries: uint64(r.series),
	}))
}

func (e *Env) loadCuts() error {
	var saved layout.Cuts
	value, _ := e.Store.Get(cutSpace, cutKey)
	if err := proto.Unmarshal(value, &saved); err != nil {
		return fmt.Errorf("%w: the record of cuts: %w", store.ErrDamaged, err)
	}
	e.Streams.Cut = saved.Last
	e.restored = restoration{
		wall: grid.Time(saved.RestoredWall), steady: grid.Time(saved.RestoredSteady),
		founder: saved.Founder, unwaited: time.Duration(saved.Unwaited), series: grid.EraSeries(saved.EraSeries),
	}
	return nil
}
