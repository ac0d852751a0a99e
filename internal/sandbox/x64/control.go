package x64

import (
	"unsafe"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
)

// Marked lists the blocks whose marks are set, so that the host needn't look for them.
type Marked struct {
	Count  uint32
	Blocks [meter.MaxMemory/meter.BlockSize + 1]uint32
}

// control is what Go and machine code share. It lies just below the address in regMeters, so the fields that code names most
// are last, where one byte of offset reaches them. Below it is the stack.
type control struct {
	marked Marked

	seal               uint64 // this control's address, mixed with sealMask
	codeFrom, codeTo   uintptr
	exit               uintptr // of routineExit
	memory             uintptr
	size               uint64 // of the guest's memory, in bytes
	fuel               int64  // while regFuel doesn't hold it
	goSP, goBP, goBack uintptr
	guestSP            uintptr

	// A guest's functions may name the rest. Go trusts none of it.
	args             [wasm.MaxArity]uint64
	pages            uint64 // the size of the guest's memory, with meter.BasePages
	clock, freeUntil int64
	credit           int64
	globals          [meter.MaxMutableGlobals]uint64 // the module's mutable ones, backward
	below, stack     int64
}

const (
	controlBytes = unsafe.Sizeof(control{})
	sealMask     = 0x6d65726964696137
)

func controlAt(offset uintptr) place { return regMeters.at(int32(offset) - int32(controlBytes)) }

var (
	atMarked    = controlAt(unsafe.Offsetof(control{}.marked.Count))
	atBlocks    = controlAt(unsafe.Offsetof(control{}.marked.Blocks))
	atPages     = controlAt(unsafe.Offsetof(control{}.pages))
	atSize      = controlAt(unsafe.Offsetof(control{}.size))
	atFuel      = controlAt(unsafe.Offsetof(control{}.fuel))
	atGoSP      = controlAt(unsafe.Offsetof(control{}.goSP))
	atGoBP      = controlAt(unsafe.Offsetof(control{}.goBP))
	atGoBack    = controlAt(unsafe.Offsetof(control{}.goBack))
	atGuestSP   = controlAt(unsafe.Offsetof(control{}.guestSP))
	atClock     = controlAt(unsafe.Offsetof(control{}.clock))
	atFreeUntil = controlAt(unsafe.Offsetof(control{}.freeUntil))
	atCredit    = controlAt(unsafe.Offsetof(control{}.credit))
	atBelow     = controlAt(unsafe.Offsetof(control{}.below))
	atStack     = controlAt(unsafe.Offsetof(control{}.stack))
)

func argPlace(n int) place { return controlAt(unsafe.Offsetof(control{}.args) + 8*uintptr(n)) }

// globalSlot returns the place among control.globals of the nth mutable global.
func globalSlot(n int) int { return meter.MaxMutableGlobals - 1 - n }
func globalPlace(n int) place {
	return controlAt(unsafe.Offsetof(control{}.globals) + 8*uintptr(globalSlot(n)))
}

// Code leaves for Go with a reason in edx: the index of an import, growReason, or minus a Trap.
const growReason = 1 << 30

// A Trap is why a function did not return.
type Trap int32

const (
	returned Trap = iota + 1
	unreachable
	outOfBounds
	badTableIndex
	badSignature
	overflow
	divisionByZero
	notANumber
	// StackOverflow can happen only if the module has counted some frame too small.
	StackOverflow
)

// The words are wazero's, since they become a call's outcome.
var trapTexts = [...]string{
	unreachable:    "unreachable",
	outOfBounds:    "out of bounds memory access",
	badTableIndex:  "invalid table access",
	badSignature:   "indirect call type mismatch",
	overflow:       "integer overflow",
	divisionByZero: "integer divide by zero",
	notANumber:     "invalid conversion to integer",
	StackOverflow:  "stack overflow",
}

func (t Trap) Error() string { return trapTexts[t] }
