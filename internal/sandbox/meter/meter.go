// Package meter says where a rewritten module keeps its meters, and names the code that works them. Package rewrite adds
// that code, and package x64 has a quicker way to do the same.
//
// The guest's memory is moved up by Base, and the meters lie below it:
//
//	0       SavedGlobals    Tags   Stamps   Base
//	| marks | saved globals | tags | stamps | the guest's memory, from its address 0 ...
package meter

import "meridian/internal/sandbox/wasm"

// The layout of memory, in bytes.
const (
	// MaxMemory is the most memory that a guest may have.
	MaxMemory = 64 << 20
	// Byte i of memory is 1 if the guest may have written to its addresses from
	// i*BlockSize up to (i+1)*BlockSize+Overhang. The overhang lets one mark
	// serve a store that straddles two blocks, and all the fields of a small frame.
	BlockShift = 9
	BlockSize  = 1 << BlockShift
	Overhang   = 128

	SavedGlobals = MaxMemory/BlockSize + 8
	Tags         = SavedGlobals + 8*MaxMutableGlobals
	TagsBytes    = 1 << (SlotBits + TagShift)
	Stamps       = Tags + TagsBytes

	// Base is where the guest's address 0 is.
	Base      = BasePages * wasm.PageSize
	BasePages = (Stamps+8*wasm.MaxFuncs)/wasm.PageSize + 1
)

const (
	// MaxStack is what Stack starts from, in bytes. wazero allows 50 MB.
	MaxStack = 32 << 20
	// MaxNativeStack is more than a run can use while frames are counted rightly, and less than wazero allows.
	MaxNativeStack = MaxStack + 8<<20
	// MaxFrame is the most that one call may take from it.
	MaxFrame          = 8 << 20
	MaxMutableGlobals = 64
)

// The globals that are added, after the module's own. All are i64.
const (
	Fuel      = iota
	Stack     // what is left of MaxStack
	Credit    // fuel that only surcharges may use
	Clock     // of the model of code
	FreeUntil // that clock's time, up to which fetching is free
	Below     // that model runs while the fuel is less
	Globals
)

// The models of caches, which rewrite/misses.go explains.
const (
	SlotBits  = 10
	TagShift  = 1 // a tag has 2 bytes, and says in which 64 KiB the line is
	LineShift = 6 // a line has 64
	// Each 64 KiB is shifted among the slots by one of so many amounts. Large buffers are aligned alike, and a loop over two
	// would otherwise miss at each byte. With more, the model could hold lines that a real cache can't hold together.
	Skews     = 32
	PriceMiss = 200

	CodeCache  = 512 << 10
	PriceFetch = 4 // times the size
)

// The kinds of wasm.Idiom. N is the idiom's number.
const (
	Pay       = iota + 1 // takes N from Fuel
	CheckFuel            // traps if Fuel is negative
	Fetch                // looks the function up in the model of code; N is its size
	Enter                // takes N from Stack, and traps if that or Fuel is negative
	Return               // after a call, gives back what the callee took from Stack
	LookUp               // looks the top operand plus N up in the model of data, and leaves the operand
	Store                // makes the one store that has an offset from Base up, and marks its address plus N
	Copy                 // is a function's whole body: memory.copy, paid for and marked
	Fill                 // likewise memory.fill
)
