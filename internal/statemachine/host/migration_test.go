package host

import (
	"crypto/sha256"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestOnlyTheRegistryOrdersAMigration(t *testing.T) {
	g, hash := newBench(t), sha256.Sum256([]byte("code"))
	order := (&control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: uint32(a), Module: hash[:], Method: "set"}}}).Encode()
	g.stream(1, order, (&grid.Message{Kind: grid.KindMigrate, To: a, From: a, Epoch: 1, Body: append(hash[:], "set"...)}).Append(nil))
	g.expect(g.ran, "[]")
	g.stream(grid.Registry, order)
	g.expect(g.ran, "[a:]")
}
