package router

import (
	"github.com/tidwall/btree"

	"meridian/internal/protocol/grid"
)

// A flow is the calls under way from one session to one service, in the order of their numbers.
//
// They don't always come in that order. In an outage the oldest time out first, and their client sends them
// again, after the newer ones. Were they to stay behind, the service would be sent thousands of calls that
// can't run before the one that can. A hostile client chooses any order, so no step may walk a flow.
type flow struct {
	flowID
	highest   *call                    // nil if the flow is not in use
	lower     btree.Map[uint64, *call] // most flows never have any
	received  uint64                   // the highest that any of them has brought: a call that has been held passes on the latest
	hasParked bool                     // some call of it has been parked, so their places in the queue may be out of order
	unsent    btree.Map[uint64, *call] // those that have since been held or parked, and still are
	stride    int                      // how many parked calls may follow one toward an overloaded group. It doubles until one is turned away
}

type flowID struct {
	service *service
	session grid.SessionID
}

// flows has those of one service. One of them needs no memory of its own, and no probe of a table.
type flows struct {
	first  flow
	others map[grid.SessionID]*flow
}

// find returns nil if the session has no call under way.
func (fs *flows) find(session grid.SessionID) *flow {
	if fs.first.highest != nil && fs.first.session == session {
		return &fs.first
	}
	return fs.others[session]
}

// add returns a flow with no calls. One must then be inserted.
func (fs *flows) add(id flowID) *flow {
	f := &fs.first
	if f.highest != nil {
		if f = new(flow); fs.others == nil {
			fs.others = map[grid.SessionID]*flow{}
		}
		fs.others[id.session] = f
	}
	f.flowID, f.received, f.hasParked, f.stride = id, 0, false, 0
	return f
}

// remove takes a call out of its flow, and forgets the flow with its last call.
func (fs *flows) remove(c *call) {
	f := c.flow
	if c != f.highest {
		f.lower.Delete(c.number)
	} else if _, f.highest, _ = f.lower.PopMax(); f.highest == nil && f != &fs.first {
		delete(fs.others, f.session)
	}
}

// call returns the call with a number, or nil. The flow may be nil too.
func (f *flow) call(number uint64) (c *call) {
	switch {
	case f == nil || number > f.highest.number:
	case number == f.highest.number:
		c = f.highest
	default:
		c, _ = f.lower.Get(number)
	}
	return c
}

// above returns the call with the next higher number, or nil. The flow may be nil, or have ended.
func (f *flow) above(number uint64) (next *call) {
	if f == nil || f.highest == nil || number >= f.highest.number {
		return nil
	}
	next = f.highest
	f.lower.Ascend(number+1, func(_ uint64, other *call) bool {
		next = other
		return false
	})
	return next
}

// before returns the call with the next lower number, or nil.
func (f *flow) before(c *call) (prev *call) {
	f.lower.Descend(c.number, func(_ uint64, other *call) bool {
		if other != c {
			prev = other
		}
		return prev == nil
	})
	return prev
}

func (f *flow) insert(c *call) {
	if f.highest == nil || c.number > f.highest.number {
		c, f.highest = f.highest, c
	}
	if c != nil {
		f.lower.Set(c.number, c)
	}
}

// after returns the calls with higher numbers, in order. It is only for ending them.
func (f *flow) after(c *call) (later []*call) {
	if c == f.highest {
		return nil
	}
	f.lower.Ascend(c.number+1, func(_ uint64, other *call) bool {
		later = append(later, other)
		return true
	})
	return append(later, f.highest)
}
