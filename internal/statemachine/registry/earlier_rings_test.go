package registry

import (
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Builds before format 26 kept one queue of each kind of memo, whose places were bare keys, and none for the audit trail.
func TestRecordsFromBeforeAccountsAreKeptAndThenForgottenFirst(t *testing.T) {
	lower(t, &defaults.Registry.MaxMemos, 10)
	lower(t, &defaults.Registry.MaxAuditRecords, 10)
	h := tenancy{newHarness(t, false), t}
	r := h.exposeLeader()
	memo := &record.Memo{Response: request.NewResponse(nil, conflict("as before"))}
	for n := uint64(1006); n <= 1015; n++ {
		r.records.Put(record.Key(record.AuditKeys, n), &apiv1.AuditRecord{Number: n, Action: "old"})
		r.records.Put(record.Key(record.MemoKeys, n), memo)
		r.records.PutBytes(record.Key(record.PlaceKeys, record.MemoKeys, n), record.Key(record.MemoKeys, n))
	}
	r.state.LastAudit, r.state.KeyMemos = 1015, []*record.Queue{{}}
	r.state.RequestMemos = []*record.Queue{{Last: 1015, Records: 10, Bytes: int64(10 * proto.Size(memo))}}

	h.flood("acme", `note{action:"new"}`, 30)
	h.apply(machine.Inputs(nil).Request(machine.Request{ID: 1011, Body: addGroup(0).Encode()}))
	_, err := request.Decode(h.responses[1011][0], nil)
	h.expectRefusal(err, "as before")
	if trail := h.trail(); trail[" old"] != 5 || trail["acme new"] != 5 {
		t.Errorf("after a tenant's flood the trail has %v", trail)
	}
	h.flood("", `key:"#" set_autopilot{on:false}`, 30)
	for _, space := range []byte{record.MemoKeys, record.CommandKeys, record.AuditKeys} {
		kept, places := 0, 0
		for range r.records.Scan(record.Key(space), nil) {
			kept++
		}
		for range r.records.Scan(record.Key(record.PlaceKeys, uint64(space)), nil) {
			places++
		}
		if kept != 10 || places != 10 || h.trail()[" old"] != 0 {
			t.Errorf("space %d has %d records and %d places, and the trail %v", space, kept, places, h.trail())
		}
	}
}
