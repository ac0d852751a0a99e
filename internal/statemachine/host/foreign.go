package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/timers"
)

// ForeignCalls rewrites a service's unfinished calls, in a backup that may be of another history, so that each ends as Lost.
//
// This grid may have given their numbers to other calls. So each gets a number that no call has had, from the upper half of the
// lost incarnation's. The inquiry at the resume then finds no outcome, and can't take the call to have never run (retire.go). It
// also has the callee drop all calls of the lost incarnation, so none runs after its caller has been told.
type ForeignCalls struct {
	self    Counterpart
	last    uint64
	callees map[grid.ServiceID]Counterpart
}

// A Counterpart is what this grid has for one of the backup's services.
type Counterpart struct {
	ID        grid.ServiceID // of the service with the same address, or 0
	Partition bool
}

// NewForeignCalls is for one pass over the pairs of a service that has had so many revivals, with this one. Every pass gives the same
// numbers. callees has all of the backup's services, by their numbers in it.
func NewForeignCalls(self Counterpart, revivals uint32, callees map[grid.ServiceID]Counterpart) *ForeignCalls {
	return &ForeignCalls{self, uint64(revivals)<<calls.IncarnationBits - 1<<(calls.IncarnationBits-1), callees}
}

// Rewrite returns the pair to revive the service with in place of one, or nil for none.
func (f *ForeignCalls) Rewrite(key, value []byte) (_, _ []byte) {
	var p calls.Pending
	switch v := wire.Read(value); key[0] {
	case record.TagPending:
		p = calls.ReadPending(&v)
	case record.TagRetry: // its outcome has come, but perhaps of a call that this grid has never run
		p = timers.ReadRetry(&v).Pending
	case record.TagRetryBody, record.TagRequest:
		return nil, nil
	default:
		return key, value
	}
	callee := f.callees[p.Callee]
	if callee.ID == 0 { // nobody can run the call, so the service answers its own inquiry
		if callee.Partition && !f.self.Partition {
			p.DropEnds()
		}
		callee = f.self
	}
	p.Callee = callee.ID
	f.last++
	return wire.Uint([]byte{record.TagPending}, f.last), p.AppendValue(nil)
}
