package rewrite

import (
	"math/rand/v2"
	"slices"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// A generator makes valid programs that end, and that lean on what the pass is
// clever about: addresses near each other, near the edges of blocks and of
// memory, locals that change under them, and jumps through a dispatch.
//
// Every function takes an i32 and returns an i64. Each counts down the global
// turns at its loops and calls, so the original needs no meter. The global
// steps counts at most a quarter of the instructions that have run.
type generator struct {
	*rand.Rand
	code   wasm.Code
	funcs  int
	depth  uint32 // of open scopes
	budget int
}

const (
	globalTurns = iota
	globalSteps
	globalData

	pages = 4

	i32Locals = 2 // the parameter and another; then a case, and an i64
	localCase = i32Locals
	localWide = i32Locals + 1
)

var unary = wasm.Signature{Params: []wasm.Type{wasm.I32}, Results: []wasm.Type{wasm.I64}}

func generate(seed uint64) *wasm.Module {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0)), funcs: 3}
	m := &wasm.Module{Memory: wasm.Limits{Min: pages, Max: pages + 2}, TableSize: 3}
	m.AddGlobal(wasm.Global{Type: wasm.I32, Mutable: true, Init: wasm.Code{}.I32(60)})
	m.AddGlobal(wasm.Global{Type: wasm.I64, Mutable: true, Init: wasm.Code{}.I64(0)})
	m.AddGlobal(wasm.Global{Type: wasm.I64, Mutable: true, Init: wasm.Code{}.I64(5)})
	for range g.funcs {
		g.code, g.budget = nil, 5+g.IntN(40)
		g.takeTurn()
		g.code = g.code.I32(g.address()).Op(wasm.LocalSet, 1)
		for g.budget > 0 {
			g.statement()
		}
		m.AddFunc(unary, []wasm.Type{wasm.I32, wasm.I32, wasm.I64}, g.code.Get(localWide))
	}
	m.Elements = []wasm.Elements{{Funcs: []uint32{0, 1, 2}}}
	m.Data = []wasm.Data{{Offset: 500, Bytes: []byte("some bytes to start with")}}
	m.Exports = []wasm.Export{
		{Name: "entry"},
		{Name: "steps", Kind: wasm.ExportGlobal, Index: globalSteps},
		{Name: "data", Kind: wasm.ExportGlobal, Index: globalData},
	}
	return m
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) op(op wasm.Op, immediates ...uint32) { g.code = g.code.Op(op, immediates...) }

func (g *generator) between(first, last wasm.Op) wasm.Op {
	return first + wasm.Op(g.IntN(int(last-first)+1))
}

// address is the last byte of a block, from where a mark reaches least far.
// There are many, so that one store's mark seldom makes up for another's.
func (g *generator) address() int32 {
	if g.IntN(200) == 0 {
		return pick[int32](g, -1, -meter.Base, pages*wasm.PageSize-4, pages*wasm.PageSize, 1<<30)
	}
	return (8+g.Int32N(pages*wasm.PageSize/meter.BlockSize/2))*meter.BlockSize - 1
}

// distance is an offset, a size, or a step from an address.
func (g *generator) distance() int32 {
	return pick[int32](g, 0, 0, 0, 1, 8, meter.Overhang-8, meter.Overhang-6, meter.Overhang, meter.BlockSize, 2*meter.BlockSize)
}

func (g *generator) i32() {
	switch g.IntN(12) {
	case 0:
		g.code = g.code.I32(g.address())
	case 1:
		g.i32()
		g.code = g.code.I32(g.distance()).Op(pick(g, wasm.I32Add, wasm.I32Sub, wasm.I32Or))
	case 2:
		g.i32()
		g.code = g.code.Op(wasm.I64ExtendI32U).I64(int64(g.distance())).Op(pick(g, wasm.I64Add, wasm.I64Sub)).Op(wasm.I32WrapI64)
	case 3:
		g.i32()
		g.op(wasm.LocalTee, g.Uint32N(i32Locals))
	default:
		g.op(wasm.LocalGet, g.Uint32N(i32Locals))
	}
}

func (g *generator) i64() {
	switch g.IntN(8) {
	case 0:
		g.i32()
		g.code = g.code.Access(pick(g, wasm.I64Load, wasm.I64Load32U), uint32(g.distance()))
	case 1:
		g.i64()
		g.i64()
		g.op(pick(g, wasm.I64Add, wasm.I64Mul, wasm.I64Or, wasm.I64ShrU))
	case 2:
		g.i32()
		g.op(wasm.I64ExtendI32U)
	case 3:
		g.op(wasm.GlobalGet, globalData)
	case 4:
		g.op(wasm.LocalGet, localWide)
	default:
		g.code = g.code.I64(g.Int64())
	}
}

func (g *generator) store() {
	op := g.between(wasm.I32Store, wasm.I64Store32)
	g.i32()
	switch storedType(op) {
	case wasm.I32:
		g.i32()
	case wasm.I64:
		g.i64()
	case wasm.F32:
		g.code = g.code.F32(g.Uint32N(1 << 30)).F32(1 + g.Uint32N(1<<30)).Op(g.between(wasm.F32Sqrt+1, wasm.F32Max))
	case wasm.F64:
		g.code = g.code.F64(g.Uint64N(1 << 62)).Op(g.between(wasm.F64Abs, wasm.F64Sqrt))
	}
	g.code = g.code.Access(op, uint32(g.distance()))
}

// takeTurn returns from the function if no turns are left.
func (g *generator) takeTurn() {
	g.code = g.code.Op(wasm.GlobalGet, globalTurns).Op(wasm.I32Eqz).Op(wasm.If).I64(0).Op(wasm.Return).Op(wasm.End).
		Op(wasm.GlobalGet, globalTurns).I32(1).Op(wasm.I32Sub).Op(wasm.GlobalSet, globalTurns)
}

func (g *generator) statements() {
	for range g.IntN(5) {
		g.statement()
	}
}

func (g *generator) scope(op wasm.Op, inside func()) {
	g.op(op)
	g.depth++
	inside()
	g.depth--
	g.op(wasm.End)
}

func (g *generator) condition() {
	g.code = g.code.Op(wasm.GlobalGet, globalSteps).Op(wasm.I32WrapI64).I32(pick[int32](g, 1, 2, 3)).Op(wasm.I32And)
}

func (g *generator) step(n int64) {
	g.code = g.code.Op(wasm.GlobalGet, globalSteps).I64(n).Op(wasm.I64Add).Op(wasm.GlobalSet, globalSteps)
}

func (g *generator) statement() {
	g.step(1)
	if g.budget--; g.budget > 0 && g.IntN(3) == 0 {
		g.control()
		return
	}
	switch g.IntN(12) {
	case 0:
		g.code = g.code.I32(g.address()).Op(wasm.LocalSet, g.Uint32N(i32Locals))
	case 1:
		local := g.Uint32N(i32Locals)
		g.code = g.code.Get(local).I32(g.distance()).Op(pick(g, wasm.I32Add, wasm.I32Sub)).Op(wasm.LocalSet, local)
	case 5: // so long that skipping its payment can't hide behind other overcharges
		g.code = append(g.code, slices.Repeat(wasm.Code{}.I32(0).Op(wasm.Drop), 1000)...)
		g.step(500)
	case 2:
		g.i64()
		g.op(wasm.GlobalSet, globalData)
	case 3:
		g.i32()
		g.i32()
		g.code = g.code.I32(g.distance()).Op(pick(g, wasm.MemoryCopy, wasm.MemoryFill))
	case 4:
		g.code = g.code.I32(pick[int32](g, 0, 1, 3, -1)).Op(wasm.MemoryGrow).Op(wasm.MemorySize).Op(wasm.I32Add).
			Op(wasm.I64ExtendI32U).Op(wasm.LocalSet, localWide)
	default:
		g.store()
	}
}

func (g *generator) control() {
	switch g.IntN(8) {
	case 0:
		g.scope(wasm.Block, func() { g.condition(); g.op(wasm.BrIf, 0); g.statements() })
	case 1:
		g.store()
		g.scope(wasm.Loop, func() { g.store(); g.takeTurn(); g.statements(); g.condition(); g.op(wasm.BrIf, 0) })
	case 2:
		g.condition()
		g.scope(wasm.If, g.statements)
	case 3:
		g.condition()
		g.scope(wasm.If, func() { g.statements(); g.op(wasm.Else); g.statements() })
	case 4:
		g.i32()
		if callee := g.Uint32N(uint32(g.funcs)); g.IntN(2) == 0 {
			g.op(wasm.Call, callee)
		} else {
			g.code = g.code.I32(int32(callee)).Op(wasm.CallIndirect, 0)
		}
		g.op(wasm.LocalSet, localWide)
	case 5:
		g.scope(wasm.Loop, g.dispatch)
	default:
		if g.depth > 0 {
			g.condition()
			g.op(wasm.BrIf, g.Uint32N(g.depth))
		}
	}
}

// dispatch makes the inside of a dispatch loop, or of something that looks like one.
func (g *generator) dispatch() {
	const cases = 4
	loop := g.depth
	for range cases {
		g.op(wasm.Block)
		g.depth++
	}
	if g.IntN(4) == 0 {
		g.store()
	}
	g.code = g.code.Get(localCase).Op(wasm.BrTable, cases, 0, g.Uint32N(cases), 2, 3, g.Uint32N(cases))
	for range cases {
		g.depth--
		g.op(wasm.End)
		g.takeTurn()
		g.statements()
		g.condition()
		g.scope(wasm.If, func() {
			g.code = g.code.I32(g.Int32N(cases+2)-1).Op(wasm.LocalSet, pick[uint32](g, localCase, localCase, localCase, 1))
			g.op(wasm.Br, g.depth-loop)
		})
	}
}
