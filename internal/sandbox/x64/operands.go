package x64

import (
	"math/bits"

	"meridian/internal/sandbox/wasm"
)

// A value is an operand. No code is emitted for it until it is used, so it may be a constant, or stand for a local.
// The upper half of a value of 32 bits is undefined, except in a local's home.
type value struct {
	kind valueKind
	typ  wasm.Type
	reg  reg
	// clean says that the register's upper half is zero.
	clean     bool
	condition condition
	slot      int32 // an offset in the frame
	n         int64 // the constant, with its sign extended; or what is still to be added to the register, which fits 32 bits
}

type valueKind uint8

const (
	constant valueKind = iota
	inRegister
	inFrame
	inFlags // 1 or 0. Only the top operand can be
)

// unsettledOperands is how many of the top operands may stand for something else. It bounds the work of one step.
const unsettledOperands = 16

func isWide(t wasm.Type) bool { return t == wasm.I64 || t == wasm.F64 }

func sizeOf(t wasm.Type) opcode {
	if isWide(t) {
		return wide
	}
	return 0
}

func number(t wasm.Type, n int64) value {
	if !isWide(t) {
		n = int64(int32(n))
	}
	return value{kind: constant, typ: t, n: n}
}

// computed is the value of a register that an instruction of the type's size has written.
func computed(t wasm.Type, r reg) value {
	return value{kind: inRegister, typ: t, reg: r, clean: !isWide(t)}
}

func truth(c condition) value { return value{kind: inFlags, typ: wasm.I32, condition: c} }

func (v value) isImmediate() bool { return v.kind == constant && fits32(v.n) }
func (v value) uses(r reg) bool   { return v.kind == inRegister && v.reg == r }

// operands is the stack, and the registers and the frame that hold it.
type operands struct {
	stack       []value
	floor       int     // of the innermost scope
	slots       []int32 // of each depth, or -1
	frame       int32   // its size so far
	spare, free uint16  // the registers that are no local's home, and those of them that hold no operand
}

func (o *operands) newSlot() int32 {
	o.frame += 8
	return o.frame - 8
}

// slotAt returns the slot of a depth. Where paths join, each operand is in its own, or is a constant from before they parted.
func (o *operands) slotAt(depth int) int32 {
	for len(o.slots) <= depth {
		o.slots = append(o.slots, -1)
	}
	if o.slots[depth] < 0 {
		o.slots[depth] = o.newSlot()
	}
	return o.slots[depth]
}

func (o *operands) owns(v value) bool { return v.kind == inRegister && o.spare>>v.reg&1 != 0 }

func (o *operands) release(values ...value) {
	for _, v := range values {
		if o.owns(v) {
			o.free |= 1 << v.reg
		}
	}
}

// unsettled returns the depth below which all operands are constants or in their slots.
func (o *operands) unsettled() int { return max(0, len(o.stack)-unsettledOperands) }

// push may change rax.
func (f *function) push(v value) {
	if f.stack = append(f.stack, v); len(f.stack) > unsettledOperands {
		f.settle(f.unsettled() - 1)
	}
}

func (f *function) pushSlots(types []wasm.Type) {
	for _, t := range types {
		f.push(value{kind: inFrame, typ: t, slot: f.slotAt(len(f.stack))})
	}
}

// top returns the top operands, which must have these types.
func (f *function) top(types ...wasm.Type) []value {
	must(len(f.stack)-len(types) >= f.floor, "an operand is missing")
	top := f.stack[len(f.stack)-len(types):]
	for i, t := range types {
		must(top[i].typ == t, "an operand has the wrong type")
	}
	return top
}

func (f *function) peek() *value {
	must(len(f.stack) > f.floor, "an operand is missing")
	return &f.stack[len(f.stack)-1]
}

// pop leaves it to the caller to release the operand's register.
func (f *function) pop(t wasm.Type) value {
	v := f.top(t)[0]
	f.stack = f.stack[:len(f.stack)-1]
	return v
}

func (f *function) dropTo(depth int) {
	f.release(f.stack[depth:]...)
	f.stack = f.stack[:depth]
}

// None of the following changes the flags.

// load puts a value in a register, clean if it has 32 bits.
func (f *function) load(to reg, v value) {
	switch size := sizeOf(v.typ); {
	case v.kind == constant && size == 0:
		f.number(to, int64(uint32(v.n)))
	case v.kind == constant:
		f.number(to, v.n)
	case v.kind == inFrame:
		f.op(size|opMove, to, rsp.at(v.slot))
	case v.kind == inFlags:
		f.op(opSetIf+opcode(v.condition), 0, to.place())
		f.op(opUnsigned8, to, to.place())
	case v.n != 0:
		f.op(size|opAddress, to, v.reg.at(int32(v.n)))
	case v.reg != to || size == 0 && !v.clean:
		f.op(size|opMove, to, v.reg.place())
	}
}

// register returns one that holds a value. It may load the scratch register for that.
func (f *function) register(v value, scratch reg) reg {
	if v.kind == inRegister && v.n == 0 {
		return v.reg
	}
	f.load(scratch, v)
	return scratch
}

// source is register for an instruction that can also read memory.
func (f *function) source(v value, scratch reg) place {
	if v.kind == inFrame {
		return rsp.at(v.slot)
	}
	return f.register(v, scratch).place()
}

// store writes a value's low bytes to memory.
func (f *function) store(bytes int, to place, v value, scratch reg) {
	if v.isImmediate() {
		f.storeNumber(bytes, to, int32(v.n))
	} else {
		f.op(storeOps[bytes], f.register(v, scratch), to)
	}
}

// keep writes a whole value to memory.
func (f *function) keep(to place, v value, scratch reg) {
	if isWide(v.typ) {
		f.store(8, to, v, scratch)
	} else {
		f.store(4, to, v, scratch)
	}
}

// copyToSlot may change rax.
func (f *function) copyToSlot(depth int, v value) {
	if slot := f.slotAt(depth); v.kind != inFrame || v.slot != slot {
		f.keep(rsp.at(slot), v, rax)
	}
}

// settle moves an operand to its slot, unless it is a constant. It changes rax only if the operand stands for a local.
func (f *function) settle(depth int) {
	v := f.stack[depth]
	if v.kind == constant {
		return
	}
	if f.owns(v) {
		f.keep(rsp.at(f.slotAt(depth)), v, v.reg)
	} else {
		f.copyToSlot(depth, v)
	}
	f.release(v)
	f.stack[depth] = value{kind: inFrame, typ: v.typ, slot: f.slotAt(depth)}
}

func (f *function) settleBelow(end int) {
	for depth := f.unsettled(); depth < end; depth++ {
		f.settle(depth)
	}
}

// allocate returns a register for an operand.
func (f *function) allocate() reg {
	for depth := f.unsettled(); f.free == 0; depth++ {
		if f.owns(f.stack[depth]) {
			f.settle(depth)
		}
	}
	r := reg(bits.TrailingZeros16(f.free))
	f.free &^= 1 << r
	return r
}

// destination returns a register for the step's result, and releases its operands. It may be the first operand's, and is
// not the second's. If the next step sets a local, that one's home may do.
func (f *function) destination(first, second value) (r reg) {
	next := f.next()
	if next.op == wasm.LocalSet || next.op == wasm.LocalTee {
		r = f.all[next.index].home
	}
	switch {
	case r != rax && !second.uses(r) && f.standIn(&f.all[next.index]) < 0:
		f.release(first)
	case f.owns(first):
		r = first.reg
	default:
		r = f.allocate()
	}
	f.release(second)
	return r
}

// standIn returns the depth of an operand that stands for a local, or -1.
func (f *function) standIn(l *local) int {
	for depth := f.unsettled(); depth < len(f.stack); depth++ {
		if v := f.stack[depth]; l.home != rax && v.uses(l.home) || v.kind == inFrame && v.slot == l.slot {
			return depth
		}
	}
	return -1
}

// pushCopy pushes a value that can't stay where it is, in a register of its own.
func (f *function) pushCopy(v value) {
	r := f.destination(v, value{})
	f.load(r, v)
	f.push(computed(v.typ, r))
}

func (f *function) getLocal(l *local) {
	if l.home != rax {
		f.push(computed(l.typ, l.home))
	} else {
		must(l.slot >= 0, "a local has no slot")
		f.push(value{kind: inFrame, typ: l.typ, slot: l.slot})
	}
}

func (f *function) setLocal(l *local) {
	v := f.pop(l.typ)
	for depth := f.standIn(l); depth >= 0; depth = f.standIn(l) {
		if f.free == 0 {
			f.settle(depth)
		} else {
			r, old := f.allocate(), f.stack[depth]
			f.load(r, old)
			f.stack[depth] = computed(old.typ, r)
		}
	}
	if l.home != rax {
		f.load(l.home, v)
	} else {
		f.keep(rsp.at(l.slot), v, rax)
	}
	f.release(v)
}
