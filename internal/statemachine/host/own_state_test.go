package host

import (
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/host/keyspace"
)

func TestTheHashCoversTheGroupsOwnState(t *testing.T) {
	for name, differ := range map[string]func(g *bench, n int){
		"a row": func(g *bench, n int) {
			g.rows(&control.Row{Service: 20, Address: "new", Owner: uint32(1 + n), Epoch: 1})
		},
		"a tenant's bytes": func(g *bench, n int) {
			g.host.tenants.named("acme").quota.bytes += int64(n)
			g.callAs(ann, 10, "set", "value")
		},
	} {
		var hashes [2]uint64
		for n := range hashes {
			g := newBench(t)
			g.deployFor("acme", 10, 1)
			differ(g, n)
			hashes[n] = g.machine.StateHash()
		}
		if hashes[0] == hashes[1] {
			t.Errorf("two replicas that differ in %s have the same hash", name)
		}
	}
}

// L4000. A peer's checkpoint may be from in between, and its delta has only what this replica has written.
func TestATenantsRecordIsWrittenAgainThoughItHasChangedBack(t *testing.T) {
	g := newBench(t)
	g.deployFor("acme", 10, 1)
	g.callAs(ann, 10, "set", "short")
	g.checkpoint()
	key := []byte(tenantKeyPrefix + "acme")
	before, _ := g.store.Get(keyspace.Table, key)
	before = append([]byte(nil), before...)
	g.callAs(ann, 10, "set", "a longer value")
	g.callAs(ann, 10, "set", "short")
	g.store.TakeOwnWrites()
	g.host.saveTenants()
	after, _ := g.store.Get(keyspace.Table, key)
	g.expect([]bool{len(before) > 0, string(after) == string(before), g.store.TakeOwnWrites() != 0}, "[true true true]")
}
