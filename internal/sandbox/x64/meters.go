package x64

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Each idiom here must do just what its instructions in package rewrite do. The tests there compare fuel, marks and tags.

// pay leaves the flags alone, unless the next step checks them.
func (f *function) pay(price int32) {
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

// mark follows a store to a place, and marks its address plus a constant.
func (f *function) mark(address value, stored place, plus uint32) {
	if address.kind == constant {
		at := min(uint32(address.n)+plus, meter.MaxMemory)
		f.storeNumber(1, regMeters.at(int32(at>>meter.BlockShift)), 1)
		f.storeNumber(1, regMeters.at(atRegions.offset+int32(at>>RegionShift)), 1)
		return
	}
	must(plus == 0 || min(plus, meter.MaxMemory) == uint32(stored.offset), "a mark is not that of its store")
	f.loadSum(rax, computed(wasm.I32, stored.index), plus)
	f.call(routineMark)
}

func (a *assembler) markRAX() {
	a.shiftBy(0, right, rax, meter.BlockShift)
	a.storeNumber(1, regMeters.indexed(rax, 0), 1)
	a.shiftBy(0, right, rax, RegionShift-meter.BlockShift)
	a.storeNumber(1, regMeters.indexed(rax, atRegions.offset), 1)
}

// markRange marks the blocks from one address to another, both included. It changes rax and rdx.
func (a *assembler) markRange(from, to reg) {
	again := a.newLabel()
	a.op(opMove, rdx, from.place())
	a.withNumber(0, and, rdx.place(), -meter.BlockSize)
	a.bind(again)
	a.op(opMove, rax, rdx.place())
	a.markRAX()
	a.withNumber(0, add, rdx.place(), meter.BlockSize)
	a.op(compare.opcode(), rdx, to.place())
	a.jumpIf(belowOrEqual, again)
}
