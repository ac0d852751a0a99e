package x64

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Each idiom here must do just what its instructions in package rewrite do. The tests there compare fuel, marks and tags.

// pay leaves the flags alone, unless the next step checks them.
func (f *function) pay(price int32) {
	must(price >= 0, "a price is too high")
	if f.next().op == opCheckFuel {
		must(len(f.stack) == 0 || f.stack[len(f.stack)-1].kind != inFlags, "a check of fuel would change an operand")
		f.withNumber(wide, sub, regFuel.place(), price)
	} else {
		f.op(wide|opAddress, regFuel, regFuel.at(-price))
	}
}

// enter is a function's Fetch, first Pay and Enter. It leaves rax alone.
func (f *function) enter(codeSize, price, frame int32) {
	look, done := f.newLabel(), f.newLabel()
	f.op(wide|compare.opcode(), regFuel, atBelow)
	f.jumpIf(less, look)
	f.bind(done)
	f.withNumber(wide, sub, atStack, frame)
	f.op(wide|opAddress, regFuel, regFuel.at(-price))
	f.op(wide|opMove, rcx, atStack)
	f.op(wide|or.opcode(), rcx, regFuel.place())
	f.jumpIf(negative, f.trap(unreachable))
	f.metered = frame

	f.switchSection()
	f.bind(look)
	f.number(rcx, int64(codeSize))
	f.number(rdx, meter.Stamps+8*int64(int(f.index)-len(f.Imports)))
	f.call(routineFetch)
	f.jump(done)
	f.switchSection()
}

// fetch is the routine that looks up a function whose size is in rcx, and whose stamp is at the offset in rdx.
func (a *assembler) fetch() {
	stamp, done := regMeters.indexed(rdx, 0), a.newLabel()
	a.op(wide|opMove, rbx, atClock)
	a.op(wide|opMove, rsi, rbx.place())
	a.op(wide|sub.opcode(), rsi, stamp)
	a.withNumber(wide, compare, rsi.place(), meter.CodeCache)
	a.jumpIf(lessOrEqual, done)
	a.op(wide|add.opcode(), rbx, rcx.place())
	a.op(wide|opMoveTo, rbx, atClock)
	a.op(wide|opMoveTo, rbx, stamp)
	a.op(wide|compare.opcode(), rbx, atFreeUntil)
	a.jumpIf(lessOrEqual, done)
	a.multiplyBy(wide, rcx, rcx.place(), meter.PriceFetch)
	a.op(wide|sub.opcode(), regFuel, rcx.place())
	a.bind(done)
	a.ret()
}

// loadSum puts the low 32 bits of a value plus a constant in a register.
func (f *function) loadSum(r reg, v value, plus uint32) {
	if v.typ = wasm.I32; v.kind != constant && v.kind != inRegister {
		f.load(r, v)
		v = computed(wasm.I32, r)
	}
	v.n = int64(int32(uint32(v.n) + plus))
	f.load(r, v)
}

func (f *function) lookUp(plus uint32) {
	f.loadSum(rcx, *f.peek(), plus)
	f.call(routineLookUp)
}

// lookUpRCX changes only rax, rcx and the fuel.
func (a *assembler) lookUpRCX() {
	const tagShift, slotShift = meter.LineShift + meter.SlotBits, meter.LineShift - meter.TagShift
	a.op(opMove, rax, rcx.place())
	a.shiftBy(0, right, rax, tagShift)
	a.withNumber(0, and, rax.place(), meter.Skews-1)
	a.multiplyBy(0, rax, rax.place(), (meter.Skews+1)<<meter.TagShift)
	a.shiftBy(0, right, rcx, slotShift)
	a.op(add.opcode(), rax, rcx.place())
	a.withNumber(0, and, rax.place(), meter.TagsBytes-1<<meter.TagShift)
	a.shiftBy(0, right, rcx, tagShift-slotShift)
	tag := regMeters.indexed(rax, meter.Tags)
	a.op(prefix66|compare.opcode(), rcx, tag)
	a.op(storeOps[2], rcx, tag)
	a.op(wide|opAddress, rax, regFuel.at(-meter.PriceMiss))
	a.op(wide|opMoveIf+opcode(notEqual), regFuel, rax.place())
}

// mark follows a store, and marks its address plus a constant.
func (f *function) mark(address value, plus uint32) {
	if address.kind != constant {
		address = computed(wasm.I32, rax) // see access
	}
	f.loadSum(rax, address, plus)
	f.call(routineMark)
}

// markRAX is the routine that marks the address in eax. It changes rax and rcx.
func (a *assembler) markRAX() {
	fresh := a.newLabel()
	a.shiftBy(0, right, rax, meter.BlockShift)
	a.withNumber(0, and, rax.place(), meter.MaxMemory/meter.BlockSize-1) // as it is already, since its store has not faulted
	a.testMark(rax)
	a.jumpIf(equal, fresh)
	a.ret()
	a.bind(fresh)
	a.setMark(rax, rcx)
	a.ret()
}

func (a *assembler) testMark(block reg) {
	const opCompareByte = 0x80
	a.op(opCompareByte, reg(compare), regMeters.indexed(block, 0))
	a.bytes(0)
}

// setMark is for a mark that is not set, so the list has room.
func (a *assembler) setMark(block, scratch reg) {
	a.storeNumber(1, regMeters.indexed(block, 0), 1)
	a.op(opMove, scratch, atMarked)
	a.op(opMoveTo, block, regMeters.indexed(scratch, atBlocks.offset).scaled(2))
	a.withNumber(0, add, atMarked, 1)
}

// markRange marks the blocks from one address to another, both included. It changes rax, rdx and the second register.
func (a *assembler) markRange(from, to reg) {
	again, marked := a.newLabel(), a.newLabel()
	a.op(opMove, rax, from.place())
	a.shiftBy(0, right, rax, meter.BlockShift)
	a.shiftBy(0, right, to, meter.BlockShift)
	a.bind(again)
	a.testMark(rax)
	a.jumpIf(notEqual, marked)
	a.setMark(rax, rdx)
	a.bind(marked)
	a.withNumber(0, add, rax.place(), 1)
	a.op(compare.opcode(), rax, to.place())
	a.jumpIf(belowOrEqual, again)
}
