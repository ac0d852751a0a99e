package router

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// AskForBulk is AskNode for a report of megabytes. It leaves the decoding to its caller, since calls would wait for that on the router's lane.
func (r *Router) AskForBulk(node grid.NodeID, q *control.Question, timeout time.Duration, done func(report []byte, err error)) {
	body := control.Append(nil, q)
	r.do(func() {
		r.asker.begin(&exchange{node: node, backoff: timeout / 4, done: done}, grid.FrameAsk, body, timeout)
	})
}
