package gateway

import (
	"testing"

	"meridian/internal/gateway/fanout"
)

func TestTenantsTakeTurnsAtWritingAndAStuckWriteHoldsUpNobody(t *testing.T) {
	ls, ws := newListeners(), newWriters(1)
	const crowd = 50_000
	ls.places = crowd + 1
	var all []*writer
	for _, l := range append(fill(t, ls, listenerOf(crowd)), fill(t, ls, listenerOf(1))...) {
		all = append(all, ws.add(l))
	}
	stuck, lastOfCrowd, other := all[0], all[crowd-1], all[crowd]
	stuck.writing.Store(1)
	ws.free = 0 // until all wait
	for _, w := range all {
		ws.deliver(w, fanout.Delivery{})
	}
	first := ws.add(stuck.listener)
	first.hasTurn = true
	ws.endTurn(first)
	<-stuck.deliveries
	// Nobody ends a turn, so each takes turnTime.
	select {
	case <-other.deliveries:
	case <-lastOfCrowd.deliveries:
		t.Error("another tenant's listener has waited for the whole crowd")
	}
	if ws.deliver(stuck, fanout.Delivery{}); len(stuck.deliveries) == 0 {
		t.Error("a listener that is slow still waits for turns")
	}
}
