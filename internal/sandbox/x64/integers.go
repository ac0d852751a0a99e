package x64

import (
	"math"

	"meridian/internal/sandbox/wasm"
)

// comparisons are in the order of WebAssembly's, from eq.
var comparisons = [...]condition{equal, notEqual, less, below, greater, above, lessOrEqual, belowOrEqual, greaterOrEqual, aboveOrEqual}

// The binary operations, in the order of WebAssembly's. The remainders have detours.
const (
	intAdd = iota
	intSub
	intMul
	intDivS
	intDivU
	_
	_
	intAnd
	intOr
	intXor
	intShl
	intShrS
	intShrU
	intRotl
	intRotr
)

var (
	arithmetics = [...]arithmetic{intAdd: add, intSub: sub, intAnd: and, intOr: or, intXor: xor}
	shifts      = [...]shift{intShl: left, intShrS: rightSigned, intShrU: right, intRotl: rotateLeft, intRotr: rotateRight}
	// signExtensions are in the order of WebAssembly's.
	signExtensions = [...]opcode{opSigned8, opSigned16, wide | opSigned8, wide | opSigned16, opSigned32}
)

// integer emits an instruction on integers, if it is one.
func (f *function) integer(op wasm.Op) bool {
	switch {
	case op == wasm.I32Eqz:
		f.push(truth(f.test(wasm.I32).not()))
	case op == wasm.I64Eqz:
		f.push(truth(f.test(wasm.I64).not()))
	case op.In(wasm.I32Eq, wasm.I32GeU):
		f.compareIntegers(wasm.I32, comparisons[op-wasm.I32Eq])
	case op.In(wasm.I64Eq, wasm.I64GeU):
		f.compareIntegers(wasm.I64, comparisons[op-wasm.I64Eq])
	case op.In(wasm.I32Add, wasm.I32Add+intRotr):
		return f.binary(wasm.I32, op-wasm.I32Add)
	case op.In(wasm.I64Add, wasm.I64Add+intRotr):
		return f.binary(wasm.I64, op-wasm.I64Add)
	case op == wasm.I64Popcnt:
		f.unary(wide|opCountOnes, wasm.I64, wasm.I64)
	case op == wasm.I64ExtendI32S:
		f.unary(opSigned32, wasm.I32, wasm.I64)
	case op.In(wasm.I64Extend8S-2, wasm.I64Extend32S):
		f.unary(signExtensions[op-(wasm.I64Extend8S-2)], op.Result(), op.Result())
	case op == wasm.I32WrapI64:
		v := &f.top(wasm.I64)[0]
		v.typ, v.n = wasm.I32, int64(int32(v.n))
	case op == wasm.I64ExtendI32U:
		f.extend()
	default:
		return false
	}
	return true
}

func (f *function) extend() {
	v := f.pop(wasm.I32)
	switch {
	case v.kind == constant:
		v.n = int64(uint32(v.n))
	case v.kind == inFlags, v.kind == inRegister && v.clean && v.n == 0:
	default:
		r := f.destination(v, value{})
		f.load(r, v)
		v = computed(wasm.I32, r)
	}
	v.typ = wasm.I64
	f.push(v)
}

func (f *function) unary(op opcode, from, to wasm.Type) {
	v := f.pop(from)
	r := f.destination(v, value{})
	f.op(op, r, f.source(v, rax))
	f.push(computed(to, r))
}

func (f *function) compareIntegers(t wasm.Type, c condition) {
	b := f.pop(t)
	a := f.pop(t)
	switch size := sizeOf(t); {
	case b.kind == constant && b.n == 0 && a.kind != inFrame:
		r := f.register(a, rax)
		f.op(size|opTest, r, r.place())
	case b.isImmediate():
		f.withNumber(size, compare, f.source(a, rax), int32(b.n))
	default:
		f.op(size|compare.opcode(), f.register(a, rax), f.source(b, rcx))
	}
	f.release(a, b)
	f.push(truth(c))
}

func (f *function) binary(t wasm.Type, op wasm.Op) bool {
	if op > intDivU && op < intAnd {
		return false
	}
	b := f.pop(t)
	a := f.pop(t)
	commutes := op == intAdd || op == intMul || op.In(intAnd, intXor)
	if commutes && (a.kind == constant || b.kind != constant && f.owns(b) && !f.owns(a)) {
		a, b = b, a
	}
	if op <= intSub && b.kind == constant && a.kind != inFrame {
		sum := a.n + b.n
		if op == intSub {
			sum = a.n - b.n
		}
		if sum = number(t, sum).n; a.kind == constant || fits32(sum) {
			a.n = sum
			f.push(a)
			return true
		}
	}
	size, r := sizeOf(t), f.destination(a, b)
	switch {
	case op == intDivS, op == intDivU:
		f.divide(r, a, b, op == intDivS)
	case op >= intShl && b.kind == constant:
		f.load(r, a)
		f.shiftBy(size, shifts[op], r, byte(b.n))
	case op >= intShl:
		f.load(rcx, b)
		f.load(r, a)
		f.op(size|0xd3, reg(shifts[op]), r.place())
	case op == intMul && b.isImmediate():
		f.multiplyBy(size, r, f.source(a, r), int32(b.n))
	case op == intMul:
		f.load(r, a)
		f.op(size|opMultiply, r, f.source(b, rcx))
	case op == intAdd && a.kind == inRegister && b.kind == inRegister && fits32(a.n+b.n):
		f.op(size|opAddress, r, a.reg.indexed(b.reg, int32(a.n+b.n)))
	case b.isImmediate():
		f.load(r, a)
		f.withNumber(size, arithmetics[op], r.place(), int32(b.n))
	default:
		f.load(r, a)
		f.op(size|arithmetics[op].opcode(), r, f.source(b, rcx))
	}
	f.push(computed(t, r))
	return true
}

func (f *function) divide(to reg, a, b value, signed bool) {
	const opDivide, unsignedKind, signedKind, extendSign = 0xf7, 6, 7, 0x99
	size := sizeOf(a.typ)
	f.load(rcx, b)
	f.load(rax, a)
	f.op(size|opTest, rcx, rcx.place())
	f.jumpIf(equal, f.trap(divisionByZero))
	f.op(wide|opToSSE, xmm0, rdx.place()) // it may hold an operand
	if signed {
		safe := f.newLabel()
		f.withNumber(size, compare, rcx.place(), -1)
		f.jumpIf(notEqual, safe)
		if size == wide {
			f.number(rdx, math.MinInt64)
		} else {
			f.number(rdx, math.MinInt32)
		}
		f.op(size|compare.opcode(), rax, rdx.place())
		f.jumpIf(equal, f.trap(overflow))
		if f.bind(safe); size == wide {
			f.bytes(0x48)
		}
		f.bytes(extendSign)
		f.op(size|opDivide, signedKind, rcx.place())
	} else {
		f.op(xor.opcode(), rdx, rdx.place())
		f.op(size|opDivide, unsignedKind, rcx.place())
	}
	f.op(wide|opFromSSE, xmm0, rdx.place())
	f.op(size|opMove, to, rax.place())
}
