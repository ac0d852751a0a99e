package host

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

func TestAModuleThatComesInPartsIsWholeOrLeavesNothing(t *testing.T) {
	code := make([]byte, 3*control.ModulePartBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(code)
	hash, parts := sha256.Sum256(code), slices.Collect(slices.Chunk(code, control.ModulePartBytes))
	send := func(g *bench, from, end int) {
		for i := from; i < end; i++ {
			part := &control.Module{Hash: hash[:], Code: parts[i], PartsBefore: uint32(i), More: i < len(parts)-1}
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: part}}).Encode())
		}
	}
	for name, c := range map[string]struct {
		rest  func(*bench)
		whole bool
	}{
		"the rest follows": {func(g *bench) { send(g, 2, 4) }, true},
		"it is taken back": {func(g *bench) {
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_DropModule{DropModule: &control.DropModule{Hash: hash[:]}}}).Encode())
		}, false},
		"one part finds no space": {func(g *bench) {
			g.grant(diskspace.Growth, 1000)
			send(g, 2, 3)
			g.grant(diskspace.Growth, 8<<20)
			send(g, 3, 4)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newBench(t)
			send(g, 0, 2)
			g.restart()
			g.expect(fmt.Sprint(g.host.modules.WasGiven(hash), slices.Contains(g.host.modules.Compiling(), hash)), "false false")
			c.rest(g)
			g.expect(fmt.Sprint(g.host.modules.WasGiven(hash), slices.Contains(g.host.modules.Compiling(), hash)), fmt.Sprint(c.whole, c.whole))
			if got := g.host.modules.Code(hash); c.whole && !bytes.Equal(got, code) || !c.whole && len(got) > 0 {
				t.Errorf("the group has %d bytes of %d", len(got), len(code))
			}
		})
	}
}
