package x64

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Reserved is how many bytes from a guest's address 0 its code can name: an index of 32 bits, and an offset of up to MaxMemory.
// All of them beyond its memory must fault.
const Reserved = 1<<32 + meter.MaxMemory + wasm.PageSize

// access returns the place of a load or a store, which must be the next instruction. A variable address always goes through eax,
// whatever is believed of its register's upper half, so that verify can see that it stays within Reserved.
func (f *function) access(address value, offset uint32) place {
	if offset < meter.Base { // only the rewriter's own code has such an offset
		must(address.kind == constant && address.n == 0, "the meters are reached by a variable address")
		return regMeters.at(int32(offset))
	}
	distance := int64(offset - meter.Base)
	if address.kind == constant {
		return regMemory.at(int32(min(distance+int64(uint32(address.n)), meter.MaxMemory)))
	}
	f.load(rax, address)
	return regMemory.indexed(rax, int32(min(distance, meter.MaxMemory)))
}

// loadOps are in the order of WebAssembly's, from I32Load.
var loadOps = [...]opcode{
	opMove, wide | opMove, opMove, wide | opMove,
	opSigned8, opUnsigned8, opSigned16, opUnsigned16,
	wide | opSigned8, opUnsigned8, wide | opSigned16, opUnsigned16, opSigned32, opMove,
}

func (f *function) loadMemory(s *step) {
	address, op := f.pop(wasm.I32), loadOps[s.op-wasm.I32Load]
	r := f.destination(address, value{})
	f.op(op&^ofBytes, r, f.access(address, s.index))
	f.push(value{kind: inRegister, typ: s.op.Result(), reg: r, clean: op&wide == 0})
}

// stores are in the order of WebAssembly's, from I32Store.
var stores = [...]struct {
	typ   wasm.Type
	bytes int
}{{wasm.I32, 4}, {wasm.I64, 8}, {wasm.F32, 4}, {wasm.F64, 8}, {wasm.I32, 1}, {wasm.I32, 2}, {wasm.I64, 1}, {wasm.I64, 2}, {wasm.I64, 4}}

func (f *function) storeMemory(s *step) {
	kind := stores[s.op-wasm.I32Store]
	v := f.pop(kind.typ)
	address := f.pop(wasm.I32)
	stored := v
	if !v.isImmediate() {
		stored = value{kind: inRegister, typ: v.typ, reg: f.register(v, rcx)}
	}
	f.store(kind.bytes, f.access(address, s.index), stored, rcx)
	if s.marked { // the store has not faulted, so this address lies in the guest's memory
		f.mark(address, uint32(s.value))
	}
	f.release(v, address)
}

// bulk emits the whole of the function that replaces memory.copy or memory.fill.
func (f *function) bulk(op wasm.Op) {
	const to, from, size = rdi, rsi, rcx
	f.op(opMove, to, passedIn(0))
	f.op(opMove, from, passedIn(1))
	f.op(opMove, size, passedIn(2))
	f.op(wide|sub.opcode(), regFuel, size.place())
	f.jumpIf(negative, f.trap(unreachable))
	check := func(address reg) {
		f.op(wide|opAddress, rbx, address.indexed(size, 0))
		f.op(wide|compare.opcode(), rbx, atSize)
		f.jumpIf(above, f.trap(outOfBounds))
	}
	if op == opCopy {
		check(from)
	}
	check(to)
	f.markRange(to, rbx)
	f.op(wide|add.opcode(), to, regMemory.place())
	if op == opCopy {
		f.op(wide|add.opcode(), from, regMemory.place())
	} else {
		f.op(opUnsigned8, rax, from.place())
		f.number(rdx, 0x0101010101010101)
		f.op(wide|opMultiply, rax, rdx.place())
		f.op(wide|opToSSE, xmm0, rax.place())
		f.op(opRepeatLowSSE, xmm0, xmm0.place())
	}
	f.moveBytes(op == opCopy)
}

// moveBytes copies rcx bytes from rsi to rdi, which may overlap, and returns. If it is not to copy, it writes those of rax and xmm0.
func (f *function) moveBytes(copying bool) {
	const leastForString = 1024 // bytes, from which the processor's own instruction is quicker
	const repeat, copyString, fillString = 0xf3, 0xa4, 0xaa
	first, last := rax, rax
	firstSSE, lastSSE, eachSSE := xmm0, xmm0, xmm0
	if copying {
		last, lastSSE, eachSSE = rdx, xmm1, xmm2
	}
	read := func(op opcode, r reg, p place) {
		if copying {
			f.op(op, r, p)
		}
	}
	unless := func(c condition, size int32) label {
		skip := f.newLabel()
		f.withNumber(0, compare, rcx.place(), size)
		f.jumpIf(c, skip)
		return skip
	}
	// The first and the last piece are read before all else, and written after it.
	writeEnds := func() {
		f.op(opMoveSSETo, firstSSE, rdi.at(0))
		f.op(opMoveSSETo, lastSSE, rdi.indexed(rcx, -16))
		f.ret()
	}
	long := unless(aboveOrEqual, 16)
	for _, piece := range []struct {
		bytes int32
		load  opcode
	}{{8, wide | opMove}, {4, opMove}, {2, opUnsigned16}, {1, opUnsigned8}} {
		shorter := unless(below, piece.bytes)
		read(piece.load, first, rsi.at(0))
		read(piece.load, last, rsi.indexed(rcx, -piece.bytes))
		f.op(storeOps[piece.bytes], first, rdi.at(0))
		f.op(storeOps[piece.bytes], last, rdi.indexed(rcx, -piece.bytes))
		f.ret()
		f.bind(shorter)
	}
	f.ret()

	f.bind(long)
	read(opMoveSSE, firstSSE, rsi.at(0))
	read(opMoveSSE, lastSSE, rsi.indexed(rcx, -16))
	backward, forward, again := f.newLabel(), f.newLabel(), f.newLabel()
	if copying {
		f.op(wide|opMove, rbx, rdi.place())
		f.op(wide|sub.opcode(), rbx, rsi.place())
		f.op(wide|compare.opcode(), rbx, rcx.place())
		f.jumpIf(below, backward)
		f.withNumber(wide, compare, rbx.place(), -leastForString) // that instruction is slow if the two are near
		f.jumpIf(above, forward)
	}
	f.withNumber(0, compare, rcx.place(), leastForString)
	f.jumpIf(below, forward)
	if copying {
		f.bytes(repeat, copyString)
	} else {
		f.bytes(repeat, fillString)
	}
	f.ret()

	f.bind(forward)
	f.number(rbx, 16)
	f.bind(again)
	read(opMoveSSE, eachSSE, rsi.indexed(rbx, -16))
	f.op(opMoveSSETo, eachSSE, rdi.indexed(rbx, -16))
	f.withNumber(0, add, rbx.place(), 16)
	f.op(compare.opcode(), rbx, rcx.place())
	f.jumpIf(below, again)
	writeEnds()

	if copying {
		again = f.newLabel()
		f.bind(backward)
		f.op(opAddress, rbx, rcx.at(-16))
		f.bind(again)
		read(opMoveSSE, eachSSE, rsi.indexed(rbx, 0))
		f.op(opMoveSSETo, eachSSE, rdi.indexed(rbx, 0))
		f.withNumber(0, sub, rbx.place(), 16)
		f.jumpIf(above, again)
		writeEnds()
	}
}
