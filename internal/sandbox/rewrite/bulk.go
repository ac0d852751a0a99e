package rewrite

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// The parameters of the functions that replace memory.copy and memory.fill.
const (
	bulkTo = iota
	bulkFrom
	bulkSize
)

// addTo appends the globals and functions of a to m, in the order of their indices.
func (a added) addTo(m *wasm.Module, maxPages uint32) {
	for _, name := range []string{Fuel, Stack, Credit} {
		g := m.AddGlobal(wasm.Global{Type: wasm.I64, Mutable: true, Init: wasm.Code{}.I64(0)})
		m.Exports = append(m.Exports, wasm.Export{Name: name, Kind: wasm.ExportGlobal, Index: g})
	}
	for range meter.Globals - meter.Clock {
		m.AddGlobal(wasm.Global{Type: wasm.I64, Mutable: true, Init: wasm.Code{}.I64(0)})
	}
	i32 := []wasm.Type{wasm.I32}
	bulk := wasm.Signature{Params: []wasm.Type{wasm.I32, wasm.I32, wasm.I32}}
	addBulk := func(kind uint8, body wasm.Code) {
		m.AddFunc(bulk, nil, body)
		m.Funcs[len(m.Funcs)-1].Idioms = []wasm.Idiom{{Kind: kind, To: uint32(len(body))}}
	}
	addBulk(meter.Copy, a.bulk(wasm.MemoryCopy))
	addBulk(meter.Fill, a.bulk(wasm.MemoryFill))
	m.AddFunc(wasm.Signature{Params: i32, Results: i32}, nil, a.growth(maxPages))
}

// bulk pays for a copy or a fill by its size, does it, and marks what it wrote.
func (a added) bulk(op wasm.Op) wasm.Code {
	var c wasm.Code
	c = c.Op(wasm.GlobalGet, a.fuel).Get(bulkSize).Op(wasm.I64ExtendI32U)
	c = c.Op(wasm.I64Sub).Op(wasm.GlobalSet, a.fuel)
	c = trapIfNegative(c.Op(wasm.GlobalGet, a.fuel))

	c = shifted(c, bulkTo)
	if op == wasm.MemoryCopy {
		c = shifted(c, bulkFrom)
	} else {
		c = c.Get(bulkFrom)
	}
	c = c.Get(bulkSize).Op(op)

	// The operation didn't trap, so these blocks exist.
	const block, last = bulkTo, bulkSize
	c = blockOf(c.Get(bulkTo).Get(bulkSize).Op(wasm.I32Add)).Op(wasm.LocalSet, last)
	c = blockOf(c.Get(bulkTo)).Op(wasm.LocalSet, block)
	c = setMark(c.Op(wasm.Loop).Get(block))
	c = c.Get(block).I32(1).Op(wasm.I32Add).Op(wasm.LocalTee, block)
	return c.Get(last).Op(wasm.I32LeU).Op(wasm.BrIf, 0).Op(wasm.End)
}

// shifted pushes a guest's address plus Base. One that could wrap around is out
// of bounds, and is replaced by another that is.
func shifted(c wasm.Code, address uint32) wasm.Code {
	c = c.Get(address).I32(meter.Base).Op(wasm.I32Add).I32(-1)
	return c.Get(address).I32(meter.MaxMemory).Op(wasm.I32LeU).Op(wasm.Select)
}

// growth replaces memory.grow. Within the limit it can't fail, as the host has
// reserved the addresses.
func (a added) growth(maxPages uint32) wasm.Code {
	const pages = 0
	var c wasm.Code
	c = c.Get(pages).I32(int32(maxPages)).Op(wasm.MemorySize).Op(wasm.I32Sub).Op(wasm.I32GtU)
	c = c.Op(wasm.If).I32(-1).Op(wasm.Return).Op(wasm.End)
	c = c.Op(wasm.GlobalGet, a.fuel).Get(pages).Op(wasm.I64ExtendI32U).I64(pricePage).Op(wasm.I64Mul)
	c = c.Op(wasm.I64Sub).Op(wasm.GlobalSet, a.fuel)
	c = trapIfNegative(c.Op(wasm.GlobalGet, a.fuel))
	return c.Get(pages).Op(wasm.MemoryGrow).I32(meter.BasePages).Op(wasm.I32Sub)
}

// Fragments, each of which takes its operand from the stack.

func trapIfNegative(c wasm.Code) wasm.Code {
	return c.I64(0).Op(wasm.I64LtS).Op(wasm.If).Op(wasm.Unreachable).Op(wasm.End)
}

func blockOf(c wasm.Code) wasm.Code { return c.I32(meter.BlockShift).Op(wasm.I32ShrU) }
func setMark(c wasm.Code) wasm.Code { return c.I32(1).Access(wasm.I32Store8, 0) }
