package sandbox

import (
	"slices"
	"testing"

	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// Each module has so many loads from a global that it passes for a stack pointer, and then uses that to reach cold memory.
func TestAStackPointerThatRoamsPaysForItsMisses(t *testing.T) {
	const moves, leastPerMove, pointer = 100, FuelPerMicrosecond / 25, 0
	get := func() Code { return Code{}.Op(GlobalGet, pointer) }
	for name, move := range map[string]Code{
		"links":                 get().Access(I32Load, 60).Op(GlobalSet, pointer),
		"links through a local": get().Op(LocalTee, localScratch).Access(I32Load, 60).Op(GlobalSet, pointer),
		"links in a local":      get().Op(If).Op(GlobalGet, pointer).Op(LocalSet, localScratch).Op(End).Get(localScratch).Access(I32Load, 60).Op(LocalSet, localScratch),
		"long steps":            get().I32(5000).Op(I32Add).Op(GlobalSet, pointer).Op(GlobalGet, pointer).Access(I32Load, 0).Op(Drop),
	} {
		used := func(moves int) int64 {
			got := runCall(load(t, guest(slices.Repeat(move, moves), withRing, func(m *Module) {
				m.Globals = []Global{{Type: I32, Mutable: true, Init: Code{}.I32(0)}}
				m.AddFunc(Signature{}, nil, slices.Repeat(get().Access(I32Load, 0).Op(Drop), 5000))
			})), "m", "")
			if got.err != "" {
				t.Fatal(name, got.err)
			}
			return got.used
		}
		if more := used(moves) - used(0); more < (moves-1)*leastPerMove {
			t.Errorf("%s: %d moves cost %d", name, moves, more)
		}
	}
}

func TestOnlySomeFixedAddressesAreTakenToHit(t *testing.T) {
	const loads = 8000
	var body Code
	for page := range int32(loads) {
		body = body.I32(page<<12).Access(I32Load, 0).Op(Drop)
	}
	got := runCall(load(t, guest(body, func(m *Module) { m.Memory.Min = MaxMemory / PageSize })), "m", "")
	if got.err != "" || got.used < loads/2*FuelPerMicrosecond/25 {
		t.Errorf("got %+v", got)
	}
}
