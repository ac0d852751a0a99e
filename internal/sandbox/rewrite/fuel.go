package rewrite

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// pricePage is the fuel for a page of new memory: the system must find and clear it.
// A byte that is copied or filled costs 1.
const pricePage = 100_000

// A call sets freeLocals to zero for nothing. The further ones have a surcharge.
const freeLocals, localsPerPrice = 64, 4

// price is the fuel for one instruction. None may rise from one release to the next, or a call that fitted its fuel would fail.
func price(in wasm.Instruction) uint32 {
	switch op := in.Op; {
	case op == wasm.Nop, op == wasm.Block, op == wasm.Loop, op == wasm.Else, op == wasm.End:
		return 0
	case op == wasm.Call:
		return 20 + uint32(in.Width)
	case op == wasm.CallIndirect:
		return 40 + uint32(in.Width)
	case op == wasm.BrTable:
		return 8
	case op.IsLoad():
		return 3
	case op.IsStore():
		return 6
	case op.In(wasm.I32DivS, wasm.I32RemU), op.In(wasm.I64DivS, wasm.I64RemU),
		op == wasm.F32Div, op == wasm.F64Div, op == wasm.F32Sqrt, op == wasm.F64Sqrt:
		return 30
	case op.In(wasm.F32Abs, wasm.F64Max), op.In(wasm.I32TruncSatF32S, wasm.I64TruncSatF64U),
		op.In(wasm.I32TruncF32S, wasm.I32TruncF64U), op.In(wasm.I64TruncF32S, wasm.F64PromoteF32):
		return 10
	case op == wasm.MemoryCopy, op == wasm.MemoryFill:
		return 100
	case op == wasm.MemoryGrow:
		return 1000
	}
	return 1
}

// surcharge is the fuel for what the next instruction's detour takes beyond the instruction's price.
func (f *function) surcharge(in wasm.Instruction) uint32 {
	switch op := in.Op; {
	case op == wasm.I32Clz, op == wasm.I64Clz:
		return 15
	case op == wasm.I32Ctz, op == wasm.I64Ctz:
		return 4
	case op == wasm.F64Copysign, f.types.selected(in) == wasm.F32, f.types.selected(in) == wasm.F64:
		return 9
	}
	return 0
}

func (f *function) paySurcharge(price uint32) {
	if f.payFromCredit(price); price > 0 {
		f.surcharges, f.slots.count = f.surcharges+price, f.slots.count+4
	}
}

// payFromCredit emits a payment from Credit, and from Fuel too once that is used up.
func (f *function) payFromCredit(price uint32) {
	if price == 0 {
		return
	}
	c := f.out.Op(wasm.GlobalGet, f.credit).I64(int64(price)).Op(wasm.I64Sub).Op(wasm.GlobalSet, f.credit)
	c = c.Op(wasm.GlobalGet, f.fuel).Op(wasm.GlobalGet, f.credit).I64(63).Op(wasm.I64ShrU).I64(int64(price)).Op(wasm.I64Mul)
	f.out = c.Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel)
}

// A stretch is a run of instructions that can be entered only at its start, and
// is paid for there in full. Branches that leave it early or skip ahead inside it
// get no refund: that overcharges a little, and needs far fewer payments than
// one for each basic block.
type stretch struct {
	number int // within its function
	begun  bool
}

// A payment is the price of a stretch, and its place in the code. The last is the current stretch's, if that has begun.
type payment struct {
	price uint32
	blank blank
}

// longStretch is the price above which a stretch ends at the next branch.
const longStretch = 96

// A scope is an open block, loop or if.
type scope struct {
	op       wasm.Op
	width    int
	stretch  int   // the number of the one in which it opened
	assigned int   // the function's count when it opened
	payment  int   // of a loop: that of its head
	joins    bool  // several paths lead to its end, or to a loop's head
	opened   int   // by the clock of the slots
	waysBack int64 // to a loop's head
}

// beginStretch emits the payment for the current stretch.
func (f *function) beginStretch() {
	var p payment
	from := len(f.out)
	f.out, p.blank.place = f.out.Op(wasm.GlobalGet, f.fuel).I64Blank()
	f.out = f.out.Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel)
	p.blank.idiom = f.note(meter.Pay, 0, from)
	f.stretch.begun, f.payments = true, append(f.payments, p)
}

func (f *function) endStretch() { f.stretch = stretch{number: f.stretch.number + 1} }

// pay adds to the price of the current stretch.
func (f *function) pay(price uint32) {
	if price > 0 && !f.stretch.begun {
		f.beginStretch()
	}
	f.payments[len(f.payments)-1].price += price
}

// followEdges notes the paths that an instruction opens, and the variables that it sets.
func (f *function) followEdges(in wasm.Instruction) {
	switch in.Op {
	case wasm.LocalSet, wasm.LocalTee, wasm.GlobalSet:
		f.assigned++
	case wasm.Call, wasm.CallIndirect, wasm.MemoryCopy, wasm.MemoryFill, wasm.MemoryGrow:
		f.assigned += f.size.mutableGlobals // which are read again after a call
	case wasm.Br, wasm.BrIf, wasm.BrTable:
		f.addEdge(in.Index)
		for _, depth := range in.Targets {
			f.addEdge(depth)
		}
	}
}

func (f *function) addEdge(depth uint32) {
	if uint64(depth) < uint64(len(f.scopes)) { // or the engine will refuse it
		s := &f.scopes[len(f.scopes)-1-int(depth)]
		if s.joins = true; s.op == wasm.Loop {
			s.waysBack++
		}
		f.size.addEdge(s.op == wasm.Loop, s.width)
	}
}

// joinPrice is the fuel for arriving where the paths through a scope join. The engine moves each variable that the scope
// may have set. A few are in registers, and the others in memory.
func (f *function) joinPrice(s scope) uint32 {
	const inRegisters = 28
	moves := min(f.assigned-s.assigned, f.size.locals+f.size.mutableGlobals) + s.width
	return uint32(max(1, moves/8) + 2*max(0, moves-inRegisters))
}

// followBranches ends the stretch if the instruction just emitted calls for it.
func (f *function) followBranches(in wasm.Instruction) {
	var closed scope
	switch in.Op {
	case wasm.Block, wasm.Loop, wasm.If:
		f.scopes = append(f.scopes, scope{in.Op, in.Width, f.stretch.number, f.assigned, len(f.payments), in.Op == wasm.If, f.slots.clock, 0})
	case wasm.Else, wasm.End:
		s := f.scopes[len(f.scopes)-1]
		if in.Op == wasm.End {
			f.scopes, closed = f.scopes[:len(f.scopes)-1], s
		}
		// A branch may land here from another stretch. If only branches lead
		// here, ending the stretch spares the cases of a switch each other's price.
		if s.op != wasm.Loop && s.stretch != f.stretch.number || s.op == wasm.Block && f.leaves() {
			f.endStretch()
		}
	case wasm.BrIf:
	default:
		return
	}
	if in.Op == wasm.Loop {
		f.endStretch()
		f.pay(1) // a turn tests the fuel
		from := len(f.out)
		f.out = trapIfNegative(f.out.Op(wasm.GlobalGet, f.fuel))
		f.note(meter.CheckFuel, 0, from)
	} else if f.payments[len(f.payments)-1].price > longStretch && f.stretch.begun {
		f.endStretch()
	}
	switch {
	case !closed.joins || len(f.scopes) == 0:
	case closed.op == wasm.Loop:
		f.payments[closed.payment].price += f.joinPrice(closed) - 1
	default:
		f.pay(f.joinPrice(closed))
	}
}

// leaves reports whether the previous instruction never falls through.
func (f *function) leaves() bool {
	op := f.recent[0].Op
	return op == wasm.Br || op == wasm.BrTable || op == wasm.Return || op == wasm.Unreachable
}
