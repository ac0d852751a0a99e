package rewrite

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"meridian/internal/sandbox/wasm"
)

// Package x64 has its own code for these, with a case for each range of sizes and of overlaps.
func TestCopiesAndFillsOfEverySize(t *testing.T) {
	const from = 30_000
	sizes := []int{255, 256, 257, 511, 512, 513, 1023, 1024, 1025, 5000}
	for size := range 70 {
		sizes = append(sizes, size)
	}
	for _, op := range []wasm.Op{wasm.MemoryCopy, wasm.MemoryFill} {
		m := &wasm.Module{Memory: wasm.Limits{Min: 1, Max: 1}, Exports: []wasm.Export{{Name: "entry"}}}
		m.AddFunc(wasm.Signature{Params: []wasm.Type{wasm.I32, wasm.I32, wasm.I32}}, nil, wasm.Code{}.Get(0).Get(1).Get(2).Op(op))
		for name, e := range compilers {
			instance := rewritten(t, e, m.Encode())
			meters, got := memoryOf(instance, true)
			before := make([]byte, len(got))
			rand.NewChaCha8([32]byte{}).Read(before)
			for _, size := range sizes {
				for _, step := range []int{0, 1, 7, 15, 16, 17, 33, size - 1, size, size + 1, 1023, 1024, 1025, 9000, wasm.PageSize - from - size} {
					for _, to := range []int{from + step, max(0, from-step)} {
						want := bytes.Clone(before)
						if copy(got, before); op == wasm.MemoryCopy {
							copy(want[to:], before[from:][:size])
						} else {
							copy(want[to:], bytes.Repeat([]byte{from % 256}, size))
						}
						clearMarks(instance, meters)
						if _, err := instance.ExportedFunction("entry").Call(t.Context(), uint64(to), from, uint64(size)); err != nil || !bytes.Equal(got, want) {
							t.Fatalf("%s: %#x of %d bytes to %d went wrong: %v", name, op, size, to, err)
						}
						checkMarks(t, meters, got, before)
					}
				}
			}
		}
	}
}
