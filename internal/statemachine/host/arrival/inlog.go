package arrival

import (
	"bytes"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A small service has no copy: all of it comes through the log, as departure/inlog.go explains.

// takeInLog applies a batch, and lets the source freeze the service once all of it is here and its module is loaded.
// Until then the source sends a batch now and then, even an empty one.
func (e *End) takeInLog(a *Arrival, m *control.Changes) {
	before := a.sum
	a.applySummed(e.env.Store, m.Pairs)
	if a.sum != before.Plus(deltaOf(m)) {
		e.env.Note("wrong digest")
		e.refuse(a, "the service's pairs don't add up to the source's digest")
		return
	}
	whole := a.through >= a.recordsFrom && !e.modules.HoldsUp(a.move)
	if a.State == movestate.Verifying && whole {
		e.env.Note("destination checked in the log")
		e.reach(a, movestate.AwaitingSeal, control.Ready_VERIFIED)
	}
}

// applySummed is applyChanges, but keeps the sum by what the space really holds. It stops at a malformed change.
func (a *Arrival) applySummed(st *store.Store, pairs []byte) {
	var last []byte
	fresh := a.sum.Keys == 0 // and all keys since have been in rising order, so none has an old value to look for
	if fresh {
		st.KnownEmpty(a.Space)
	}
	_ = store.EachChange(pairs, func(key, value []byte, present bool) error {
		fresh = fresh && bytes.Compare(last, key) < 0
		last = key
		if !fresh {
			a.sum = a.sum.Minus(st.Old(a.Space, key).Sum)
		}
		var sum store.Sum
		if present {
			sum = store.SumOf(key, value)
			st.SetSummed(a.Space, key, value, sum)
		} else {
			st.Unset(a.Space, key)
		}
		a.sum = a.sum.Plus(sum)
		if isResident(key) {
			a.Service.Restore(key, value, sum)
		}
		return nil
	})
}

// InLog yields, in no order, what has come of each service that is arriving through the log.
func (e *End) InLog(yield func(store.Total) bool) {
	for _, a := range e.arrivals {
		if a.inLog && !yield(store.Total{Space: a.Space, Sum: a.sum}) {
			return
		}
	}
}
