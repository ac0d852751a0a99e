package host

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/timers"
)

// L2130. The other history may have revived the service more often than this one has.
func TestForeignCallsAndTheirOutcomesGetNumbersThatNoCallHasHad(t *testing.T) {
	const self, calleeThen, calleeNow, absent, revivals = 1, 7, 3, 8, 1
	foreign := NewForeignCalls(Counterpart{ID: self}, revivals, map[grid.ServiceID]Counterpart{calleeThen: {ID: calleeNow}})
	open := calls.Pending{Callee: calleeThen, Handler: 1, Note: []byte("ha")}
	failed := timers.Retry{Pending: calls.Pending{Callee: absent, Handler: 1, Note: []byte("hb")}, BodyBytes: 3}
	last := uint64(1) << (calls.IncarnationBits - 1)
	for _, c := range []struct {
		key, value []byte
		callee     grid.ServiceID
		note       string
	}{
		{wire.Uint([]byte{record.TagPending}, 5), open.AppendValue(nil), calleeNow, "ha"},
		{wire.Uint([]byte{record.TagRetry}, uint64(2<<calls.IncarnationBits+5)), failed.AppendValue(nil), self, "hb"},
	} {
		key, value := foreign.Rewrite(c.key, c.value)
		k, v := wire.Read(key[1:]), wire.Read(value)
		number, p := k.Uint(), calls.ReadPending(&v)
		unused := last < number && number < revivals<<calls.IncarnationBits
		if key[0] != record.TagPending || !unused || p.Callee != c.callee || string(p.Note) != c.note {
			t.Errorf("%q has become %c %d: %+v", c.note, key[0], number, p)
		}
		last = number
	}
	if key, _ := foreign.Rewrite([]byte{record.TagRetryBody, 5}, []byte("abc")); key != nil {
		t.Error("the other history's outcome is kept")
	}
}

// L4020.
func TestAForeignCallToAnInstanceKeepsItsContext(t *testing.T) {
	const self, gone, calleeThen, calleeNow = 1, 6, 7, 3
	callees := map[grid.ServiceID]Counterpart{gone: {Partition: true}, calleeThen: {ID: calleeNow, Partition: true}}
	for _, c := range []struct {
		callee           grid.ServiceID
		ofClass, hasEnds bool
	}{{gone, false, false}, {gone, true, true}, {calleeThen, false, true}} {
		open := calls.Pending{Callee: c.callee, Handler: 4, Note: []byte("paidorder-7")}
		open.NoteEnds(calls.Ends{To: []byte("alice")})
		_, value := NewForeignCalls(Counterpart{self, c.ofClass}, 1, callees).Rewrite([]byte{record.TagPending, 5}, open.AppendValue(nil))
		v := wire.Read(value)
		p := calls.ReadPending(&v)
		context := p.Note[p.Handler:]
		if c.hasEnds {
			_, context = p.Ends()
		}
		if string(p.Note[:p.Handler]) != "paid" || string(context) != "order-7" {
			t.Errorf("%+v: the note has become %q", c, p.Note)
		}
	}
}
