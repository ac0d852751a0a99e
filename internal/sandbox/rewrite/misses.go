package rewrite

import (
	"encoding/binary"
	"iter"

	"meridian/internal/sandbox/wasm"
)

// A load that misses the processor's cache takes a hundred times as long as one that hits, if the next load needs its
// result. No fixed price fits both. So the module keeps a model of a direct-mapped cache, and pays for its misses in that.
//
// The model counts from a run's first load, since an entry may have thousands of short runs. It adds no branches, which
// would multiply the compiler's work. journal/bugs/S2-handlers-that-outlast-their-fuel.md has what it costs.
const (
	// The model's tags are in memory at Tags. The host clears them after each run.
	Tags      = SavedGlobals + 8*maxMutableGlobals
	TagsBytes = 1 << (slotBits + tagShift)
	slotBits  = 10
	tagShift  = 1 // a tag has 2 bytes, and says in which 64 KiB the line is
	lineShift = 6 // a line has 64
	// Each 64 KiB is shifted among the slots by one of so many amounts. Large buffers are aligned alike, and a loop over two
	// would otherwise miss at each byte. With more, the model could hold lines that a real cache can't hold together.
	skews = 32

	priceLookUp = 4
	priceMiss   = 200
)

// load emits a load. Before it comes a look-up in the model, unless its address is near an anchor or that of an earlier load.
// The processor can begin such a load without waiting for another.
func (f *function) load(in wasm.Instruction) {
	if address := f.tracker.peek(0); !near(f.tracker.loaded, address, in.Index) && !f.anchored(address, in.Index) {
		base := f.local(localAddress)
		f.out = f.out.Op(wasm.LocalTee, base).Get(base)
		if in.Index > reach {
			f.out = f.out.I32(int32(in.Index)).Op(wasm.I32Add)
			address.plus += in.Index
		}
		f.lookUp()
		f.tracker.loaded = remember(f.tracker.loaded, address)
	}
	f.out = f.out.Access(in.Op, shiftedOffset(in.Index))
}

// lookUp takes an address from the stack, pays for it, and puts its line in the model.
func (f *function) lookUp() {
	tag, slot := f.scratch(wasm.I32), f.local(localAddress)
	c := f.out.Op(wasm.LocalTee, slot).I32(lineShift+slotBits).Op(wasm.I32ShrU).Op(wasm.LocalTee, tag)
	c = c.I32(skews - 1).Op(wasm.I32And).I32((skews + 1) << tagShift).Op(wasm.I32Mul)
	c = c.Get(slot).I32(lineShift-tagShift).Op(wasm.I32ShrU).Op(wasm.I32Add).I32(TagsBytes-1<<tagShift).Op(wasm.I32And).Op(wasm.LocalSet, slot)
	c = c.Op(wasm.GlobalGet, f.fuel).I64(0).I64(priceMiss)
	c = c.Get(slot).Access(wasm.I32Load16U, Tags).Get(tag).Op(wasm.I32Eq).Op(wasm.Select).Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel)
	f.out = c.Get(slot).Get(tag).Access(wasm.I32Store16, Tags)
	f.pay(priceLookUp)
	f.addValues(2)
	f.slots.access()
}

// Loaded yields addresses that the last run has probably loaded from, given the memory below Base: those in its globals, which
// may be anchors, and those that the model holds.
func Loaded(base []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for at := SavedGlobals; at < Tags; at += 8 {
			if address := binary.LittleEndian.Uint32(base[at:]); address != 0 && !yield(address) {
				return
			}
		}
		for slot := range uint32(1 << slotBits) {
			tag := uint32(binary.LittleEndian.Uint16(base[Tags+slot<<tagShift:]))
			if line := (slot - tag%skews*(skews+1)) % (1 << slotBits); tag != 0 && !yield((tag<<slotBits|line)<<lineShift) {
				return
			}
		}
	}
}

// Code misses the cache too: megabytes of it run thirty times as slowly as a small loop. So the module also keeps a model of a
// cache of whole functions, which leave it in the order that they came. A function's size is about the price of all its stretches.
// A clock advances by the size of each that is fetched, and each has a stamp of when that was. Filling the cache once is free,
// since every message must. Most handlers end before that, so the model begins only once a run has used unmodelledFuel.
const (
	unmodelledFuel = 50_000

	codeStamps = Tags + TagsBytes
	// While the global Watch is Watched, each of the guest's functions sets its byte at Ran to 1. That takes no fuel. It shares
	// the model's test, and so takes no time in other short runs. Long ones set some bytes too.
	Ran     = codeStamps + 8*wasm.MaxFuncs
	Watched = unmodelledFuel + 1
	codeEnd = Ran + wasm.MaxFuncs + AddedFuncs

	codeCache     = 512 << 10
	sizeOfStretch = 10 // beside its price: a jump may land there
	sizeOfBranch  = 4
	priceFetch    = 4 // times the size
	// Even an empty function has its look-up and a prologue, and may lie in a page of its own. Adding that to every size
	// would push honest loops out of the model.
	leastSize = 768
)

// A codeModel has the indices of the model's globals.
type codeModel struct {
	watch            uint32
	clock, freeUntil uint32
	below            uint32 // the model runs while the fuel plus watch is less
}

// codeModelGlobals are those that are not exported.
const codeModelGlobals = 3

// emptyCodeCache appends what begins a message. Until the first, the clock stands still and nothing is fetched.
func (a added) emptyCodeCache(c wasm.Code) wasm.Code {
	c = c.Op(wasm.GlobalGet, a.fuel).I64(unmodelledFuel).Op(wasm.I64Sub).Op(wasm.GlobalGet, a.code.watch).Op(wasm.I64Add).Op(wasm.GlobalSet, a.code.below)
	c = c.Op(wasm.GlobalGet, a.code.clock).I64(codeCache+1).Op(wasm.I64Add).Op(wasm.GlobalSet, a.code.clock)
	return c.Op(wasm.GlobalGet, a.code.clock).I64(codeCache).Op(wasm.I64Add).Op(wasm.GlobalSet, a.code.freeUntil)
}

// fetch emits the look-up of the function, which is the module's nth.
func (f *function) fetch(nth int) (size wasm.Blank) {
	stamp, own, zero, clock := uint32(codeStamps+8*nth), f.scratch(wasm.I64), f.scratch(wasm.I32), f.code.clock
	c := f.out.Op(wasm.GlobalGet, f.fuel).Op(wasm.GlobalGet, f.code.below).Op(wasm.I64LtS).Op(wasm.If)
	c = c.Get(zero).I32(1).Access(wasm.I32Store8, uint32(Ran+nth))
	c = c.Op(wasm.GlobalGet, f.fuel).Op(wasm.GlobalGet, f.code.watch).Op(wasm.I64Add).Op(wasm.GlobalGet, f.code.below).Op(wasm.I64LtS)
	c = c.I64(codeCache).Op(wasm.GlobalGet, clock).Get(zero).Access(wasm.I64Load, stamp).Op(wasm.I64Sub).Op(wasm.I64LtS).Op(wasm.I32And).Op(wasm.If)
	c, size = c.Op(wasm.GlobalGet, clock).I64Blank()
	c = c.Op(wasm.LocalTee, own).Op(wasm.I64Add).Op(wasm.GlobalSet, clock)
	c = c.Get(zero).Op(wasm.GlobalGet, clock).Access(wasm.I64Store, stamp)
	c = c.Op(wasm.GlobalGet, f.fuel).Get(own).I64(priceFetch).Op(wasm.I64Mul).I64(0)
	c = c.Op(wasm.GlobalGet, f.code.freeUntil).Op(wasm.GlobalGet, clock).Op(wasm.I64LtS).Op(wasm.Select)
	f.out = c.Op(wasm.I64Sub).Op(wasm.GlobalSet, f.fuel).Op(wasm.End).Op(wasm.End)
	return size
}
