package gateway

import (
	"slices"
	"testing"

	"meridian/internal/gateway/fanout"
)

func TestTenantsTakeTurnsAtWritingAndAStuckWriteHoldsUpNobody(t *testing.T) {
	ls, ws := newListeners(), newWriters(1)
	const crowd = 50_000
	ls.places = crowd + 1
	var all []*writer
	begun := make(chan *writer, crowd+2)
	for _, l := range append(fill(t, ls, listenerOf(crowd)), fill(t, ls, listenerOf(1))...) {
		w := &writer{listener: l}
		w.send = func(fanout.Delivery) { // no write ends, so each turn takes turnTime
			w.writing.Store(new([][]byte))
			begun <- w
			<-t.Context().Done()
		}
		all = append(all, w)
	}
	stuck, lastOfCrowd, other := all[0], all[crowd-1], all[crowd]
	// comeFirst reports whether some writers begin before the whole crowd has.
	comeFirst := func(wanted ...*writer) bool {
		for len(wanted) > 0 {
			w := <-begun
			if w == lastOfCrowd {
				return false
			}
			wanted = slices.DeleteFunc(wanted, func(o *writer) bool { return o == w })
		}
		return true
	}
	ws.workers = 1 // which begins once all wait
	for _, w := range all {
		ws.deliver(w, fanout.Delivery{})
	}
	stuck.writing.Store(new([][]byte))
	go ws.work()
	if !comeFirst(stuck, other) {
		t.Fatal("another tenant's listener has waited for the whole crowd")
	}
	if ws.deliver(stuck, fanout.Delivery{}); !comeFirst(stuck) {
		t.Error("a listener that is slow still waits for turns")
	}
}
