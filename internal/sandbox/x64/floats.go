package x64

import (
	"math"

	"meridian/internal/sandbox/wasm"
)

// Which NaN an instruction gives doesn't matter: the rewriter replaces it.

const (
	opAndSSE       opcode = 0x0f54
	opOrSSE        opcode = 0x0f56
	opXorSSE       opcode = 0x0f57
	opRepeatLowSSE opcode = 0x0f6c | prefix66

	// These take the prefix of their type.
	opRoot        opcode = 0x0f51
	opAddFloat    opcode = 0x0f58
	opSubFloat    opcode = 0x0f5c
	opMinFloat    opcode = 0x0f5d
	opMaxFloat    opcode = 0x0f5f
	opOtherWidth  opcode = 0x0f5a
	opFromInteger opcode = 0x0f2a
	opTruncate    opcode = 0x0f2c
)

// A floatType has what differs between the two.
type floatType struct {
	typ                    wasm.Type
	prefix, compare, round opcode
	signBit                byte
}

var (
	float32Type = &floatType{wasm.F32, prefixF3, 0x0f2e, prefix66 | 0x0f3a0a, 31}
	float64Type = &floatType{wasm.F64, prefixF2, prefix66 | 0x0f2e, prefix66 | 0x0f3a0b, 63}
)

// The operations, in the order of WebAssembly's. Copysign has a detour.
const (
	floatAbs = iota
	floatNeg
	floatCeil
	floatFloor
	floatTrunc
	floatNearest
	floatSqrt
	floatAdd
	floatSub
	floatMul
	floatDiv
	floatMin
	floatMax
)

var (
	roundings       = [...]byte{floatCeil: 2, floatFloor: 1, floatTrunc: 3, floatNearest: 0}
	floatArithmetic = [...]opcode{floatAdd: opAddFloat, floatSub: opSubFloat, floatMul: 0x0f59, floatDiv: 0x0f5e}
	// truncated are the types that each group of four truncations takes. Every second one is unsigned.
	truncated = [...]*floatType{float32Type, float32Type, float64Type, float64Type}
	// reinterpreted are the types that the reinterpretations take.
	reinterpreted = [...]wasm.Type{wasm.F32, wasm.F64, wasm.I32, wasm.I64}
)

// float emits an instruction on floats, if it is one.
func (f *function) float(op wasm.Op) bool {
	switch {
	case op.In(wasm.F32Eq, wasm.F32Ge):
		f.compareFloats(float32Type, op-wasm.F32Eq)
	case op.In(wasm.F64Eq, wasm.F64Ge):
		f.compareFloats(float64Type, op-wasm.F64Eq)
	case op.In(wasm.F32Abs, wasm.F32Max):
		f.calculate(float32Type, op-wasm.F32Abs)
	case op.In(wasm.F64Abs, wasm.F64Max):
		f.calculate(float64Type, op-wasm.F64Abs)
	case op.In(wasm.I32TruncF32S, wasm.I32TruncF64U):
		f.truncate(op, op-wasm.I32TruncF32S, false)
	case op.In(wasm.I64TruncF32S, wasm.F32ConvertI32S-1):
		f.truncate(op, op-wasm.I64TruncF32S, false)
	case op.In(wasm.I32TruncSatF32S, wasm.I64TruncSatF64U):
		f.truncate(op, (op-wasm.I32TruncSatF32S)%4, true)
	case op.In(wasm.F32ConvertI32S, wasm.F32ConvertI64S):
		f.convert(float32Type, op-wasm.F32ConvertI32S)
	case op.In(wasm.F64ConvertI32S, wasm.F64ConvertI64S):
		f.convert(float64Type, op-wasm.F64ConvertI32S)
	case op == wasm.F32DemoteF64:
		f.popFloat(xmm0, wasm.F64)
		f.op(prefixF2|opOtherWidth, xmm0, xmm0.place())
		f.pushFloat(wasm.F32)
	case op == wasm.F64PromoteF32:
		f.popFloat(xmm0, wasm.F32)
		f.op(prefixF3|opOtherWidth, xmm0, xmm0.place())
		f.pushFloat(wasm.F64)
	case op.In(wasm.I32ReinterpretF32, wasm.F64ReinterpretI64):
		f.top(reinterpreted[op-wasm.I32ReinterpretF32])[0].typ = op.Result()
	default:
		return false
	}
	return true
}

func (f *function) popFloat(to reg, t wasm.Type) {
	v := f.pop(t)
	f.op(sizeOf(t)|opToSSE, to, f.source(v, rax))
	f.release(v)
}

// pushFloat pushes xmm0.
func (f *function) pushFloat(t wasm.Type) {
	r := f.destination(value{}, value{})
	f.op(sizeOf(t)|opFromSSE, xmm0, r.place())
	f.push(computed(t, r))
}

func (f *function) compareFloats(t *floatType, op wasm.Op) {
	const eq, ne, lt, gt, le = 0, 1, 2, 3, 4
	f.popFloat(xmm1, t.typ)
	f.popFloat(xmm0, t.typ)
	if op == lt || op == le { // a NaN counts as below
		f.op(t.compare, xmm1, xmm0.place())
	} else {
		f.op(t.compare, xmm0, xmm1.place())
	}
	switch op {
	case eq, ne:
		f.load(rax, truth(equal))
		f.load(rcx, truth(ordered))
		f.op(opTest, rax, rcx.place())
		f.push(truth(notEqual ^ condition(op)))
	case lt, gt:
		f.push(truth(above))
	default:
		f.push(truth(aboveOrEqual))
	}
}

func (f *function) calculate(t *floatType, op wasm.Op) {
	if op <= floatNeg {
		v := f.pop(t.typ)
		r := f.destination(v, value{})
		if f.load(r, v); op == floatAbs {
			f.clearBit(sizeOf(t.typ), r, t.signBit)
		} else {
			f.flipBit(sizeOf(t.typ), r, t.signBit)
		}
		f.push(computed(t.typ, r))
		return
	}
	if op >= floatAdd {
		f.popFloat(xmm1, t.typ)
	}
	switch f.popFloat(xmm0, t.typ); {
	case op < floatSqrt:
		f.op(t.round, xmm0, xmm0.place())
		f.bytes(roundings[op])
	case op == floatSqrt:
		f.op(t.prefix|opRoot, xmm0, xmm0.place())
	case op == floatMin:
		f.extreme(t, opMinFloat, opOrSSE)
	case op == floatMax:
		f.extreme(t, opMaxFloat, opAndSSE)
	default:
		f.op(t.prefix|floatArithmetic[op], xmm0, xmm1.place())
	}
	f.pushFloat(t.typ)
}

// extreme emits a minimum or a maximum. The processor's own ignores a NaN, and the sign of zero.
func (f *function) extreme(t *floatType, op, ifEqual opcode) {
	nan, differ, done := f.newLabel(), f.newLabel(), f.newLabel()
	f.op(t.compare, xmm0, xmm1.place())
	f.jumpIf(unordered, nan)
	f.jumpIf(notEqual, differ)
	f.op(ifEqual, xmm0, xmm1.place())
	f.jump(done)
	f.bind(nan)
	f.op(t.prefix|opAddFloat, xmm0, xmm1.place())
	f.jump(done)
	f.bind(differ)
	f.op(t.prefix|op, xmm0, xmm1.place())
	f.bind(done)
}

// convert takes a signed i32, an unsigned one, or a signed i64.
func (f *function) convert(t *floatType, nth wasm.Op) {
	v := f.pop([...]wasm.Type{wasm.I32, wasm.I32, wasm.I64}[nth])
	f.load(rax, v)
	f.release(v)
	f.op(opXorSSE, xmm0, xmm0.place())
	f.op([...]opcode{0, wide, wide}[nth]|t.prefix|opFromInteger, xmm0, rax.place())
	f.pushFloat(t.typ)
}

// An integerRange has the nearest floats that are outside it, and its own ends.
type integerRange struct {
	tooLow, tooHigh float64
	least, most     int64
}

var integerRanges = map[wasm.Type][2]integerRange{
	wasm.I32: {{math.MinInt32 - 1, math.MaxInt32 + 1, math.MinInt32, math.MaxInt32}, {-1, math.MaxUint32 + 1, 0, -1}},
	wasm.I64: {{math.MinInt64 - 2048, math.MaxInt64 + 1, math.MinInt64, math.MaxInt64}, {-1, math.MaxUint64 + 1, 0, -1}},
}

// truncate works on an f64, which holds any f32 exactly.
func (f *function) truncate(op, nth wasm.Op, saturate bool) {
	from, to, done := truncated[nth], op.Result(), f.newLabel()
	if f.popFloat(xmm0, from.typ); from == float32Type {
		f.op(prefixF3|opOtherWidth, xmm0, xmm0.place())
	}
	compareWith := func(x float64) {
		f.number(rax, int64(math.Float64bits(x)))
		f.op(wide|opToSSE, xmm1, rax.place())
		f.op(float64Type.compare, xmm0, xmm1.place())
	}
	outside := func(c condition, result int64, trap Trap) {
		if saturate {
			f.number(rcx, result)
			f.jumpIf(c, done)
		} else {
			f.jumpIf(c, f.trap(trap))
		}
	}
	r := integerRanges[to][nth%2]
	compareWith(r.tooLow)
	outside(unordered, 0, notANumber)
	outside(belowOrEqual, r.least, overflow)
	compareWith(r.tooHigh)
	outside(aboveOrEqual, r.most, overflow)
	f.op(wide|prefixF2|opTruncate, rcx, xmm0.place())
	if to == wasm.I64 && nth%2 == 1 {
		compareWith(1 << 63)
		f.jumpIf(below, done)
		f.op(prefixF2|opSubFloat, xmm0, xmm1.place())
		f.op(wide|prefixF2|opTruncate, rcx, xmm0.place())
		f.flipBit(wide, rcx, 63)
	}
	f.bind(done)
	f.pushCopy(value{kind: inRegister, typ: to, reg: rcx})
}
