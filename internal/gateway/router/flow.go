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
	calls    btree.Map[uint64, *call]
	received uint64 // the highest that any of them has brought: a call that has been held passes on the latest
}

type flowID struct {
	service *service
	session grid.SessionID
}

// newFlow returns a flow with no calls. One must then be inserted.
func (r *Router) newFlow(id flowID) (f *flow) {
	if n := len(r.spareFlows); n > 0 {
		f, r.spareFlows = r.spareFlows[n-1], r.spareFlows[:n-1]
	} else {
		f = new(flow)
	}
	f.flowID, r.flows[id] = id, f
	return f
}

// call returns the call with a number, or nil. The flow may be nil too.
func (f *flow) call(number uint64) (c *call) {
	if f != nil {
		c, _ = f.calls.Get(number)
	}
	return c
}

// last returns the call with the highest number.
func (f *flow) last() *call {
	_, c, _ := f.calls.Max()
	return c
}

// before returns the call with the next lower number, or nil.
func (f *flow) before(c *call) (prev *call) {
	f.calls.Descend(c.number, func(_ uint64, other *call) bool {
		if other != c {
			prev = other
		}
		return prev == nil
	})
	return prev
}

// insert adds a call, and returns the one with the next higher number, or nil.
func (f *flow) insert(c *call) (next *call) {
	f.calls.Ascend(c.number, func(_ uint64, other *call) bool {
		next = other
		return false
	})
	f.calls.Set(c.number, c)
	return next
}

// leaveFlow takes a call out of its flow, and forgets the flow with its last call.
func (r *Router) leaveFlow(c *call) {
	f := c.flow
	if f.calls.Delete(c.number); f.calls.Len() > 0 {
		return
	}
	delete(r.flows, f.flowID)
	if !r.limits.MaxSpareCalls.Reached(len(r.spareFlows)) {
		*f = flow{}
		r.spareFlows = append(r.spareFlows, f)
	}
}
