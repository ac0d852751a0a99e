package rewrite

import "meridian/internal/sandbox/wasm"

// pricePage is the fuel for a page of new memory: the system must find and clear it.
// A byte that is copied or filled costs 1.
const pricePage = 100_000

// price is the fuel for one instruction, with the code that is added to it.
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
	case op.In(wasm.F32Abs, wasm.F64Max), op.In(wasm.I32TruncSatF32S, wasm.I64TruncSatF64U):
		return 10
	case op == wasm.MemoryCopy, op == wasm.MemoryFill:
		return 100
	case op == wasm.MemoryGrow:
		return 1000
	}
	return 1
}

// A stretch is a run of instructions that can be entered only at its start, and
// is paid for there in full. Branches that leave it early or skip ahead inside it
// get no refund: that overcharges a little, and needs far fewer payments than
// one for each basic block.
type stretch struct {
	number int // within its function
	begun  bool
	price  uint32
	blank  wasm.Blank
}

// longStretch is the price above which a stretch ends at the next branch.
const longStretch = 96

// A scope is an open block, loop or if.
type scope struct {
	op      wasm.Op
	width   int
	stretch int // the number of the one in which it opened
}

// beginStretch emits the payment for the current stretch.
func (f *function) beginStretch() {
	f.out, f.stretch.blank = f.out.Op(wasm.GlobalGet, f.fuel).I64Blank()
	f.out = f.out.Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel)
	f.stretch.begun = true
}

func (f *function) endStretch() {
	if f.stretch.begun {
		f.out.Fill(f.stretch.blank, f.stretch.price)
	}
	f.stretch = stretch{number: f.stretch.number + 1}
}

// payFor adds an instruction that is about to be emitted to the current stretch.
func (f *function) payFor(in wasm.Instruction) {
	p := price(in)
	if p > 0 && !f.stretch.begun {
		f.beginStretch()
	}
	f.stretch.price += p
}

// followBranches ends the stretch if the instruction just emitted calls for it.
func (f *function) followBranches(in wasm.Instruction) {
	switch in.Op {
	case wasm.Block, wasm.Loop, wasm.If:
		f.scopes = append(f.scopes, scope{in.Op, in.Width, f.stretch.number})
	case wasm.Else, wasm.End:
		s := f.scopes[len(f.scopes)-1]
		if in.Op == wasm.End {
			f.scopes = f.scopes[:len(f.scopes)-1]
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
		f.beginStretch()
		f.stretch.price = 1 + uint32(len(f.locals)/8) // a turn tests the fuel, and may have to move every local
		f.out = trapIfNegative(f.out.Op(wasm.GlobalGet, f.fuel))
	} else if f.stretch.price > longStretch {
		f.endStretch()
	}
}

// leaves reports whether the previous instruction never falls through.
func (f *function) leaves() bool {
	op := f.recent[0].Op
	return op == wasm.Br || op == wasm.BrTable || op == wasm.Return || op == wasm.Unreachable
}
