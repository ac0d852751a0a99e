package machine

import (
	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A restore or a revival is a loss: services go back to a backup, and forget the calls that they have run since. No resend of such a
// call may run. Two things tell it from a fresh call (host/sessions/eras.go):
//
//   - Its era. Each loss begins a new series of eras, so this needs no clock.
//   - If it has no era, its stamp, which is at most grid.MaxStampLead after the loss. That holds only if the clocks are right, which no
//     grid can tell. So until an operator has vouched for them, no call without an era runs.
//
// The registry keeps the losses, and tells each change to every group. A group hears of a loss before it gets a service that has
// had it, since both come on the registry's stream.

// A Restore is what all groups of a restored grid are told.
type Restore struct {
	At          grid.Time // by the clock of the machine that restores. The old grid has stopped
	Vouched     bool      // the operator has said that this clock is right
	Origin      *apiv1.BackupOrigin
	Retirements map[uint32][]byte // the new authority's signature for each retired group
}

// losses are the last that the registry has told.
type losses struct {
	all     *control.Losses // nil if there have been none
	revived map[grid.ServiceID]*control.Loss
}

func indexLosses(all *control.Losses) losses {
	l := losses{all, map[grid.ServiceID]*control.Loss{}}
	for _, revival := range all.GetRevivals() {
		for _, id := range revival.Services {
			l.revived[grid.ServiceID(id)] = revival
		}
	}
	return l
}

// Restored turns the state of a backup into that of a new group, whose log begins in term 1. It must then be checkpointed.
// The restore is every service's latest loss, so the earlier ones are dropped.
func (m *Machine) Restored(r Restore) {
	m.Term = 1
	m.env.keepLosses(&control.Losses{
		EraSeries: uint64(grid.NewEraSeries(r.At)),
		Restore:   &control.Loss{At: int64(r.At), Steady: int64(m.env.Now), Unvouched: !r.Vouched},
	})
	if l, ok := m.logic.(interface{ Restored(Restore) }); ok {
		l.Restored(r)
	}
}

// Losses returns nil if there have been none. The caller must not change them.
func (e *Env) Losses() *control.Losses { return e.losses.all }

// NoteLosses takes the registry's news. A restored group ignores that of the old grid, which the backup may have had on its way.
func (e *Env) NoteLosses(all *control.Losses) {
	if own := e.losses.all.GetEraSeries(); own == 0 || own == all.GetEraSeries() {
		e.keepLosses(all)
	}
}

func (e *Env) keepLosses(all *control.Losses) {
	e.losses = indexLosses(all)
	e.saveCuts()
}

// LossOf returns a service's latest loss, or nil.
func (e *Env) LossOf(id grid.ServiceID) *control.Loss {
	if revival := e.losses.revived[id]; revival != nil {
		return revival
	}
	return e.losses.all.GetRestore()
}

// EraSeries returns that of the eras which a service gives.
func (e *Env) EraSeries(id grid.ServiceID) grid.EraSeries {
	return grid.EraSeries(e.losses.all.GetEraSeries()).Plus(e.LossOf(id).GetNumber())
}
