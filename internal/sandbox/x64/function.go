package x64

import (
	"fmt"
	"slices"

	"meridian/internal/sandbox/wasm"
)

// A function is the state of one function's compilation. Its memory is reused for the next.
type function struct {
	*module
	assembler
	body
	locals
	operands

	index     uint32
	params    int
	at        int // the step
	reachable bool
	inAside   bool  // the section is the other one
	floors    []int // of the scopes around the innermost
	metered   int32 // what it takes from the Stack meter
	traps     [StackOverflow]label
	tails     []func() // emit code that goes at the very end
}

// compile assembles a function, and returns the size of its frame.
func (f *function) compile(index uint32) (frame int32) {
	f.reset()
	if int(index) < len(f.Imports) { // for the table, and for exports
		f.leaveFor(int32(index))
		f.fixed[index] = true
		return 0
	}
	source := f.Funcs[int(index)-len(f.Imports)]
	params := f.Signatures[source.Signature].Params
	f.read(f.Module, source)
	f.analyse(&f.body, slices.Concat(params, source.Locals))
	f.operands = operands{stack: f.stack[:0], slots: f.slots[:0]}
	for _, r := range allocatable[len(f.housed):] {
		f.spare |= 1 << r
	}
	f.index, f.params, f.free, f.reachable, f.metered = index, len(params), f.spare, true, 0
	f.floors, f.tails, f.traps = append(f.floors[:0], 0), f.tails[:0], [StackOverflow]label{}
	for i := range f.scopes {
		f.scopes[i].target = f.newLabel()
	}

	if op := f.steps[0].op; op == opCopy || op == opFill {
		f.bulk(op)
		f.fixed[index] = true
	} else {
		for f.prologue(); f.at < len(f.steps); f.at++ {
			f.emit(&f.steps[f.at])
		}
	}
	f.switchSection()
	for i := 0; i < len(f.tails); i++ {
		f.tails[i]()
	}
	f.switchSection()
	must(f.metered == 0 || f.frame+8 <= f.metered, "a frame is larger than its meter says")
	return f.frame
}

func (f *function) later(emit func()) { f.tails = append(f.tails, emit) }

// trap returns a label that ends the run.
func (f *function) trap(t Trap) label {
	if f.traps[t] == 0 {
		f.traps[t] = f.newLabel()
		f.later(func() {
			f.bind(f.traps[t])
			f.assembler.call(routineTraps - routine(t)) // so the stack says where
		})
	}
	return f.traps[t]
}

// prologue works the meters before it touches the frame. Then it takes the arguments, and sets the other locals to zero.
func (f *function) prologue() {
	f.link(link{kind: openFrame})
	if f.at = 0; f.steps[0].op == opFetch { // as in all but the functions that the rewriter adds
		must(f.steps[1].op == opPay && f.steps[2].op == opEnter, "a function has no prologue")
		f.enter(int32(f.steps[0].value), int32(f.steps[1].value), int32(f.steps[2].value))
		f.at = 3
	}
	var zeroFrom int32
	for i := range f.all {
		l, live := &f.all[i], f.isLive(uint32(i), f.atEntry)
		if l.home == rax && l.weight > 0 && (live || i < f.params) {
			l.slot = f.newSlot()
		}
		if i < f.params {
			zeroFrom = f.frame
		}
	}
	zeroTo := f.frame
	for i := range f.all {
		if l := &f.all[i]; l.home == rax && l.weight > 0 && l.slot < 0 {
			l.slot = f.newSlot()
		}
	}
	f.zeroSlots(zeroFrom, zeroTo)
	for i := range f.all {
		switch l := &f.all[i]; {
		case !f.isLive(uint32(i), f.atEntry):
		case i >= f.params && l.home != rax:
			f.op(xor.opcode(), l.home, l.home.place())
		case i >= f.params:
		case l.home != rax:
			f.op(sizeOf(l.typ)|opMove, l.home, passedIn(i))
		case i == 0:
			f.op(wide|opMoveTo, rax, rsp.at(l.slot))
		default:
			f.op(sizeOf(l.typ)|opMove, rcx, passedIn(i))
			f.op(wide|opMoveTo, rcx, rsp.at(l.slot))
		}
	}
}

// zeroSlots leaves rax alone.
func (f *function) zeroSlots(from, to int32) {
	if from == to {
		return
	}
	f.op(opXorSSE, xmm0, xmm0.place())
	if (to-from)%16 != 0 {
		f.op(wide|opFromSSE, xmm0, rsp.at(from))
		from += 8
	}
	for ; from < to; from += 16 {
		f.op(opMoveSSETo, xmm0, rsp.at(from))
	}
}

// epilogue returns the top operands.
func (f *function) epilogue() {
	f.pass(f.top(f.scopes[0].Results...))
	if f.metered > 0 {
		f.withNumber(wide, add, atStack, f.metered)
	}
	f.link(link{kind: closeFrame})
	f.ret()
}

// next returns the step after this one.
func (f *function) next() step {
	if f.at+1 < len(f.steps) {
		return f.steps[f.at+1]
	}
	return step{}
}

// keepsFlags reports whether a step can take its operand from the flags, or leave it there.
func keepsFlags(op wasm.Op) bool {
	switch op {
	case wasm.If, wasm.BrIf, wasm.Select, wasm.TypedSelect, wasm.I32Eqz, wasm.I64Eqz, wasm.I32WrapI64, wasm.I64ExtendI32U,
		wasm.LocalSet, wasm.LocalTee, wasm.Drop, wasm.Nop, opPay:
		return true
	}
	return false
}

func (f *function) emit(s *step) {
	if !f.reachable && !s.op.In(wasm.Block, wasm.End) {
		return
	}
	if n := len(f.stack); n > 0 && f.stack[n-1].kind == inFlags && !keepsFlags(s.op) {
		r := f.allocate()
		f.load(r, f.stack[n-1])
		f.stack[n-1] = value{kind: inRegister, typ: f.stack[n-1].typ, reg: r, clean: true}
	}
	switch op := s.op; {
	case op == wasm.Nop:
	case op <= wasm.Return:
		f.branch(s)
	case op == wasm.Call:
		f.callFunction(s)
	case op == wasm.CallIndirect:
		f.callIndirect(s)
	case op == wasm.Drop:
		f.release(f.pop(f.peek().typ))
	case op == wasm.Select, op == wasm.TypedSelect:
		f.choose()
	case op == wasm.LocalGet:
		f.getLocal(&f.all[s.index])
	case op == wasm.LocalSet:
		f.setLocal(&f.all[s.index])
	case op == wasm.LocalTee:
		f.setLocal(&f.all[s.index])
		f.getLocal(&f.all[s.index])
	case op == wasm.GlobalGet:
		f.getGlobal(s.index)
	case op == wasm.GlobalSet:
		f.setGlobal(s.index)
	case op.IsLoad():
		f.loadMemory(s)
	case op.IsStore():
		f.storeMemory(s)
	case op == wasm.MemorySize:
		r := f.destination(value{}, value{})
		f.op(opMove, r, atPages)
		f.push(computed(wasm.I32, r))
	case op == wasm.MemoryGrow:
		f.callAs(s, wasm.Signature{Params: []wasm.Type{wasm.I32}, Results: []wasm.Type{wasm.I32}}, func() { f.callGo(growReason) })
	case op.In(wasm.I32Const, wasm.F64Const):
		f.push(number(op.Result(), s.value))
	case op == opPay:
		f.pay(int32(s.value))
	case op == opCheckFuel: // the payment before it has set the flags
		must(f.steps[f.at-1].op == opPay, "a check of fuel follows no payment")
		f.jumpIf(negative, f.trap(unreachable))
	case op == opLookUp:
		f.lookUp(uint32(s.value))
	case f.integer(op), f.float(op):
	default:
		panic(fmt.Sprintf("instruction %#x should have been rewritten", uint16(op)))
	}
}

func (f *function) getGlobal(index uint32) {
	g := f.Globals[index]
	if !g.Mutable {
		f.push(number(g.Type, int64(f.InitialValue(index))))
		return
	}
	r := f.destination(value{}, value{})
	f.op(sizeOf(g.Type)|opMove, r, f.globals[index])
	f.push(computed(g.Type, r))
}

func (f *function) setGlobal(index uint32) {
	must(f.Globals[index].Mutable, "it sets a constant")
	v := f.pop(f.Globals[index].Type)
	f.keep(f.globals[index], v, rax)
	f.release(v)
}
