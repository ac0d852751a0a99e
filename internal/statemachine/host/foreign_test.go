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
	foreign := NewForeignCalls(self, revivals, map[grid.ServiceID]grid.ServiceID{calleeThen: calleeNow})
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
