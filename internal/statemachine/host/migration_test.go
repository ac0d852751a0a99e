package host

import (
	"crypto/sha256"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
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
	const before = 300
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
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
		before, order := runs, &control.Migrate{Service: uint32(id), Module: hash[:], Method: "set", Run: run, UnlessRecorded: id == heir}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: order}}).Encode())
		g.restart()
		return runs > before
	}
	g.expect([]bool{migrates(a, 1), migrates(a, 2)}, "[true true]")
	g.reviveHeir()
	var estate Estate
	var page []byte
	g.store.Scan(g.host.rows[a].service.space, nil, nil, func(key, value []byte) bool {
		if estate.Sort(key, value) == grid.MethodRevive {
			page = store.AppendPair(page, key, value)
		}
		return true
	})
	g.expect(g.callHeir(grid.MethodRevive, append(page, estate.LastPage()...)), "1 replied waiting")
	g.callHeir(grid.MethodResume, nil)
	g.expect([]bool{migrates(heir, 1), migrates(heir, 3), migrates(heir, 2), migrates(heir, 3)}, "[false true false false]")
}

func TestAMigrationOfFormat25StillDecodes(t *testing.T) {
	hash := moduleHash{0xff, 1}
	if order := decodeMigration(append(hash[:], "to-cents"...)); order.module != hash || string(order.method) != "to-cents" || order.run != 0 || order.unlessRecorded {
		t.Errorf("got %+v", order)
	}
}
