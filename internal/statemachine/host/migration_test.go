package host

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/storage/store"
)

func TestOnlyTheRegistryOrdersAMigration(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	order := (&control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: uint32(a), Module: hash[:], Method: "set"}}}).Encode()
	g.stream(1, order, (&grid.Message{Kind: grid.KindMigrate, To: a, From: a, Epoch: 1, Body: append(hash[:], "set"...)}).Append(nil))
	g.expect(g.ran, "[]")
	g.stream(grid.Registry, order)
	g.expect(g.ran, "[a:]")
}

// P811.
func TestAMigrationWaitsForTheClientsCallsBeforeItAndNoLonger(t *testing.T) {
	expectMigrationBehindClients(t, newBench(t))
}

// P1800.
func TestAMigrationWaitsForTheClientsCallsThoughItsServiceHasAStagedCopy(t *testing.T) {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: uint32(a), Destination: 1, Staged: true}}}).Encode())
	expectMigrationBehindClients(t, g)
}

func expectMigrationBehindClients(t *testing.T, g *bench) {
	const before = 300
	hash := sha256.Sum256([]byte("code"))
	number := uint64(0)
	next := func(_ uint64, c *grid.ClientCall) {
		number++
		c.Session[0], c.Number, c.Method = 0, number, []byte("slow")
	}
	g.calls(before, next)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: uint32(a), Module: hash[:], Method: "set"}}}).Encode())
	for i := 0; len(g.ran) == 0; i++ {
		if g.atMost("entries", i, 10*before); i%20 == 0 {
			g.restart()
		}
		g.calls(10, next)
	}
	if ran := len(g.attemptsTold(grid.Replied)); ran < before || ran > before+20 {
		t.Errorf("%d calls were waiting, and %d ran before it", before, ran)
	}
}

func TestAnExportedServiceIsDeletedOnlyIfTheExportHasAllOfIt(t *testing.T) {
	g := newBench(t)
	digest := func() uint64 { return g.host.rows[a].service.data.Digest }
	deletes := func(export *apiv1.Exported) bool {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: uint32(a), DeleteIf: export}}}).Encode())
		g.restart()
		return g.host.rows[a].service.deleted
	}
	g.client(1, g.now, "set")
	exported := digest()
	g.expect(g.client(2, g.now, "set"), "2 replied 1")
	g.expect(deletes(&apiv1.Exported{Digest: exported, DataOnly: true}), "false")
	g.expect(deletes(&apiv1.Exported{Digest: digest(), Module: []byte("an older one")}), "false")
	g.client(3, g.now, "arm")
	g.expect(deletes(&apiv1.Exported{Digest: digest()}), "false")
	g.expect(deletes(&apiv1.Exported{Digest: digest(), DataOnly: true}), "true")
	g.expect(g.client(4, g.now, "set"), "4 rejected the service has been deleted") // though its row has yet to say so
}

// L933.
func TestARevivedServiceKnowsWhichMigrationsItsDataHasHad(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	runs := 0
	g.handler = func(sandbox.Host, *sandbox.Message) error { runs++; return nil }
	migrates := func(id grid.ServiceID, run uint64) bool {
		before := runs
		g.orderMigration(id, hash, run)
		return runs > before
	}
	g.expect([]bool{migrates(a, 1), migrates(a, 2)}, "[true true]")
	g.reviveHeir()
	estate, page := g.estateOf(a)
	g.expect(g.callHeir(grid.MethodRevive, append(page, estate.LastPage()...)), "1 replied waiting")
	g.callHeir(grid.MethodResume, nil)
	g.expect([]bool{migrates(heir, 1), migrates(heir, 3), migrates(heir, 2), migrates(heir, 3)}, "[false true false false]")
}

// L4005 and L1032.
func TestAServiceRemembersItsMigrationsWhateverItsModule(t *testing.T) {
	v1, v2 := sha256.Sum256([]byte("older code")), sha256.Sum256([]byte("code"))
	for name, c := range map[string]struct {
		beforeBackup, whileLoading, afterResume []modules.Hash
		refused                                 bool
	}{
		"rolled back before the backup":        {beforeBackup: []modules.Hash{v1}, refused: true},
		"back and forward before the backup":   {beforeBackup: []modules.Hash{v1, v2}},
		"rolled back after the revival":        {afterResume: []modules.Hash{v1}, refused: true},
		"back and forward after the revival":   {afterResume: []modules.Hash{v1, v2}},
		"given its backup's code by a revival": {whileLoading: []modules.Hash{v1, v2}},
		"given rows with the same module":      {beforeBackup: []modules.Hash{v2}, afterResume: []modules.Hash{v2}},
	} {
		t.Run(name, func(t *testing.T) {
			g, runs := newBench(t), 0
			g.handler = func(sandbox.Host, *sandbox.Message) error { runs++; return nil }
			upgrade := func(id grid.ServiceID, modules ...modules.Hash) {
				for _, module := range modules {
					r := g.host.rows[id]
					g.rows(&control.Row{Service: uint32(id), Address: r.Address, Epoch: uint32(r.Epoch), Revivals: r.Revivals, Module: module[:]})
				}
			}
			g.orderMigration(a, v2, 1)
			g.orderMigration(a, v2, 2)
			upgrade(a, c.beforeBackup...)
			g.reviveHeir()
			estate, page := g.estateOf(a)
			g.callHeir(grid.MethodRevive, page)
			upgrade(heir, append(c.whileLoading, modules.Hash(estate.Module()))...)
			g.expect(g.callHeir(grid.MethodRevive, estate.LastPage()), "1 replied waiting")
			g.callHeir(grid.MethodResume, nil)
			upgrade(heir, c.afterResume...)
			for _, run := range []uint64{1, 2} {
				g.orderMigration(heir, v2, run)
				g.expect(strings.Contains(string(g.lastMigrated().Failure), "add --again"), fmt.Sprint(c.refused))
				g.expect(g.host.rows[heir].service.module == v1, fmt.Sprint(c.refused))
			}
			g.expect(runs, "2")
			for range 2 { // a fresh one runs, once
				g.orderMigration(heir, v2, 3)
				g.expect(runs, "3")
				g.expect(g.host.rows[heir].service.module == v2, "true")
			}
		})
	}
}

// L4008.
func TestARevivedServiceIsBornWithItsMigrationsOnlyIfItBeginsEmpty(t *testing.T) {
	for _, beginsEmpty := range []bool{true, false} {
		g, hash := newBench(t), sha256.Sum256([]byte("code"))
		g.reviveHeir()
		r, estate, page := g.host.rows[heir], Estate{}, []byte(nil)
		g.rows(&control.Row{
			Service: uint32(heir), Address: r.Address, Epoch: uint32(r.Epoch), Revivals: r.Revivals, Module: hash[:], InForce: &control.InForce{Migrations: migrations.Nameless([]uint64{7})},
		})
		if !beginsEmpty {
			estate, page = g.estateOf(a)
		}
		g.expect(g.callHeir(grid.MethodRevive, append(page, estate.LastPage()...)), "1 replied waiting")
		g.callHeir(grid.MethodResume, nil)
		g.orderMigration(heir, hash, 7)
		g.expect(g.lastMigrated().RanBefore, fmt.Sprint(beginsEmpty))
	}
}

// S4115.
func TestAMigrationThatHasNotBegunIsWithdrawn(t *testing.T) {
	for _, behindClients := range []bool{true, false} {
		g, hash := newBench(t), sha256.Sum256([]byte("new code"))
		const backlog = 300
		if behindClients {
			g.calls(backlog, func(i uint64, c *grid.ClientCall) { c.Session[0], c.Number, c.Method = 0, i+1, []byte("slow") })
		}
		fromFar := func(first, count uint64) {
			var calls [][]byte
			for n := first; n < first+count; n++ {
				calls = append(calls, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, After: n, Method: []byte("slow")}).Append(nil))
			}
			g.stream(1, calls...)
		}
		fromFar(0, backlog)
		g.orderMigration(a, hash, 1)
		fromFar(backlog, 5)
		withdraw := (&control.Message{Kind: &control.Message_WithdrawMigration{WithdrawMigration: &control.WithdrawMigration{Service: uint32(a)}}}).Encode()
		g.stream(grid.Registry, withdraw, withdraw)
		g.expect(strings.Contains(string(g.lastMigrated().GetFailure()), "was to be moved"), "true")
		s := func() *service { return g.host.rows[a].service }
		g.expect(s().mail.Queued() > 0, "true")
		for g.restart(); s().mail.Queued() > 0; {
			g.wait(time.Millisecond)
		}
		g.expect([]any{s().module == hash, s().incoming.LastRun(far), len(g.host.migrations)}, fmt.Sprint([]any{false, backlog + 5, 0}))
	}
}

func (g *bench) lastMigrated() (last *control.Migrated) {
	for _, m := range g.toRegistry {
		last = cmp.Or(m.GetMigrated(), last)
	}
	return last
}

func (g *bench) orderMigration(id grid.ServiceID, module modules.Hash, run uint64) {
	order := &control.Migrate{Service: uint32(id), Module: module[:], Method: "set", Run: run}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: order}}).Encode())
	g.restart()
}

// estateOf returns what a backup would have of a service, and the page with its records.
func (g *bench) estateOf(id grid.ServiceID) (estate Estate, page []byte) {
	g.restart()
	g.store.Scan(g.host.rows[id].service.space, nil, nil, func(key, value []byte) bool {
		if estate.Sort(key, value) == RecordPage {
			page = store.AppendPair(page, key, value)
		}
		return true
	})
	return estate, page
}

func TestAMigrationOfFormat25StillDecodes(t *testing.T) {
	hash := modules.Hash{0xff, 1}
	if order := decodeMigration(append(hash[:], "to-cents"...)); order.module != hash || string(order.method) != "to-cents" || order.run != 0 {
		t.Errorf("got %+v", order)
	}
}

// L1441.
func TestTheRegistryHearsWhetherAMigrationWasRecorded(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	g.orderMigration(a, hash, 0)
	g.orderMigration(a, hash, 1)
	var recorded []bool
	for _, m := range g.toRegistry {
		if answer := m.GetMigrated(); answer != nil {
			recorded = append(recorded, answer.Recorded)
		}
	}
	g.expect(recorded, "[false true]")
}
