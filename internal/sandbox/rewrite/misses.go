package rewrite

import (
	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// A load that misses the processor's cache takes a hundred times as long as one that hits, if the next load needs its
// result. No fixed price fits both. So the module keeps a model of a direct-mapped cache, and pays for its misses in that.
//
// The model counts from a run's first load, since an entry may have thousands of short runs. It adds no branches, which
// would multiply the compiler's work. journal/bugs/S2-handlers-that-outlast-their-fuel.md has what it costs.
//
// The host clears the model's tags after each run.
const priceLookUp = 4

// load emits a load. Before it comes a look-up in the model, unless its address is near an anchor or that of an earlier load.
// The processor can begin such a load without waiting for another.
func (f *function) load(in wasm.Instruction) {
	if address := f.tracker.peek(0); !near(f.tracker.loaded, address, in.Index) && !f.anchored(address, in.Index) {
		from, base := len(f.out), f.local(localAddress)
		f.out = f.out.Op(wasm.LocalTee, base).Get(base)
		plus := f.addDistant(in.Index)
		address.plus += plus
		f.lookUp()
		f.note(meter.LookUp, plus, from)
		f.tracker.loaded = remember(f.tracker.loaded, address)
	}
	f.out = f.out.Access(in.Op, shiftedOffset(in.Index))
}

// lookUp takes an address from the stack, pays for it, and puts its line in the model.
func (f *function) lookUp() {
	tag, slot := f.scratch(wasm.I32), f.local(localAddress)
	c := f.out.Op(wasm.LocalTee, slot).I32(meter.LineShift+meter.SlotBits).Op(wasm.I32ShrU).Op(wasm.LocalTee, tag)
	c = c.I32(meter.Skews - 1).Op(wasm.I32And).I32((meter.Skews + 1) << meter.TagShift).Op(wasm.I32Mul)
	c = c.Get(slot).I32(meter.LineShift-meter.TagShift).Op(wasm.I32ShrU).Op(wasm.I32Add).I32(meter.TagsBytes-1<<meter.TagShift).Op(wasm.I32And).Op(wasm.LocalSet, slot)
	c = c.Op(wasm.GlobalGet, f.fuel).I64(0).I64(meter.PriceMiss)
	c = c.Get(slot).Access(wasm.I32Load16U, meter.Tags).Get(tag).Op(wasm.I32Eq).Op(wasm.Select).Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel)
	f.out = c.Get(slot).Get(tag).Access(wasm.I32Store16, meter.Tags)
	f.pay(priceLookUp)
	f.addValues(2)
	f.slots.access()
}

// Code misses the cache too: megabytes of it run thirty times as slowly as a small loop. So the module also keeps a model of a
// cache of whole functions, which leave it in the order that they came. A function's size is about the price of all its stretches.
// A clock advances by the size of each that is fetched, and each has a stamp of when that was. Filling the cache once is free,
// since every message must. Most handlers end before that, so the model begins only once a run has used unmodelledFuel.
const (
	unmodelledFuel = 50_000

	sizeOfStretch = 10 // beside its price: a jump may land there
	sizeOfBranch  = 4
	// Even an empty function has its look-up and a prologue, and may lie in a page of its own. Adding that to every size
	// would push honest loops out of the model.
	leastSize = 768
)

// A codeModel has the indices of the model's globals.
type codeModel struct {
	clock, freeUntil uint32
	below            uint32 // the model runs while the fuel is less
}

// emptyCodeCache appends what begins a message. Until the first, the clock stands still and nothing is fetched.
func (a added) emptyCodeCache(c wasm.Code) wasm.Code {
	c = c.Op(wasm.GlobalGet, a.fuel).I64(unmodelledFuel).Op(wasm.I64Sub).Op(wasm.GlobalSet, a.code.below)
	c = c.Op(wasm.GlobalGet, a.code.clock).I64(meter.CodeCache+1).Op(wasm.I64Add).Op(wasm.GlobalSet, a.code.clock)
	return c.Op(wasm.GlobalGet, a.code.clock).I64(meter.CodeCache).Op(wasm.I64Add).Op(wasm.GlobalSet, a.code.freeUntil)
}

// fetch emits the look-up of the function, which is the module's nth.
func (f *function) fetch(nth int) (size blank) {
	from := len(f.out)
	stamp, own, zero, clock := uint32(meter.Stamps+8*nth), f.scratch(wasm.I64), f.scratch(wasm.I32), f.code.clock
	c := f.out.Op(wasm.GlobalGet, f.fuel).Op(wasm.GlobalGet, f.code.below).Op(wasm.I64LtS).Op(wasm.If)
	c = c.I64(meter.CodeCache).Op(wasm.GlobalGet, clock).Get(zero).Access(wasm.I64Load, stamp).Op(wasm.I64Sub).Op(wasm.I64LtS).Op(wasm.If)
	c, size.place = c.Op(wasm.GlobalGet, clock).I64Blank()
	c = c.Op(wasm.LocalTee, own).Op(wasm.I64Add).Op(wasm.GlobalSet, clock)
	c = c.Get(zero).Op(wasm.GlobalGet, clock).Access(wasm.I64Store, stamp)
	c = c.Op(wasm.GlobalGet, f.fuel).Get(own).I64(meter.PriceFetch).Op(wasm.I64Mul).I64(0)
	c = c.Op(wasm.GlobalGet, f.code.freeUntil).Op(wasm.GlobalGet, clock).Op(wasm.I64LtS).Op(wasm.Select)
	f.out = c.Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel).Op(wasm.End).Op(wasm.End)
	size.idiom = f.note(meter.Fetch, 0, from)
	return size
}
