package fanout

import (
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/outcome"
)

// Heartbeats keep a listener at its gateway, so a gateway that is cut off must let its listeners go. But while a group is down for all
// gateways they do best to stay: elsewhere they would be refused, and a page's EventSource then gives up. A read that has had no answer
// can't tell the two apart. So the gateway asks whether the rest of the grid still hears it.

// noteUnread takes a topic whose read has had no answer. All such topics share one such question.
func (h *Hub) noteUnread(t *topic) {
	asking := len(h.unread) > 0
	if h.unread[t] = struct{}{}; !asking {
		h.router.CutOff(h.limits.Patience.Get(), func(cutOff bool) { h.lane.Do(func() { h.judgeUnread(cutOff) }) })
	}
}

func (h *Hub) judgeUnread(cutOff bool) {
	for _, t := range h.unread.sorted() {
		if cutOff && t.refusals > 0 && t.listeners > 0 {
			t.fail(&router.Outcome{Code: outcome.Unavailable})
		}
	}
	clear(h.unread)
}
