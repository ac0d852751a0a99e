package router

import (
	"cmp"
	"slices"

	"meridian/internal/grid"
)

// A flow is the calls under way from one session to one service, in the order of their numbers.
//
// They don't always come in that order. In an outage the oldest time out first, and their client sends them
// again, after the newer ones. Were they to stay behind, the service would be sent thousands of calls that
// can't run before the one that can.
type flow struct {
	flowID
	calls    []*call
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

func (f *flow) search(number uint64) (i int, found bool) {
	return slices.BinarySearchFunc(f.calls, number, func(c *call, n uint64) int { return cmp.Compare(c.number, n) })
}

// call returns the call with a number, or nil. The flow may be nil too.
func (f *flow) call(number uint64) *call {
	if f != nil {
		if i, found := f.search(number); found {
			return f.calls[i]
		}
	}
	return nil
}

// before returns the call with the next lower number, or nil.
func (f *flow) before(c *call) *call {
	if i, _ := f.search(c.number); i > 0 {
		return f.calls[i-1]
	}
	return nil
}

// insert adds a call, and returns the one with the next higher number, or nil.
func (f *flow) insert(c *call) (next *call) {
	i, _ := f.search(c.number)
	if i < len(f.calls) {
		next = f.calls[i]
	}
	f.calls = slices.Insert(f.calls, i, c)
	return next
}

// leaveFlow takes a call out of its flow, and forgets the flow with its last call.
func (r *Router) leaveFlow(c *call) {
	f := c.flow
	// Calls end roughly in order, so the gap is closed from the front.
	if i, _ := f.search(c.number); len(f.calls) > 1 {
		copy(f.calls[1:], f.calls[:i])
		f.calls[0], f.calls = nil, f.calls[1:]
		return
	}
	delete(r.flows, f.flowID)
	if !r.limits.MaxSpareCalls.Reached(len(r.spareFlows)) {
		f.calls[0] = nil
		*f = flow{calls: f.calls[:0]}
		r.spareFlows = append(r.spareFlows, f)
	}
}
