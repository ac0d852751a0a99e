package x64

import (
	"sort"
	"testing"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/wasm"
)

// The handler of faults writes to the guest's stack. The Stack meter leaves it room, but this module has no meters.
func TestAFaultWhenTheStackIsExactlyFullIsATrap(t *testing.T) {
	if !Supported() {
		t.Skip("this machine can't run the code")
	}
	m := &wasm.Module{Globals: make([]wasm.Global, meter.Globals)}
	body := wasm.Code{}.Get(0).Op(wasm.If).Get(0).I32(1).Op(wasm.I32Sub).Op(wasm.Call, 0).Op(wasm.End)
	m.AddFunc(wasm.Signature{Params: []wasm.Type{wasm.I32}}, nil, body.I32(0).Access(wasm.I32Load, meter.Base).Op(wasm.Drop))
	compiled, layout, err := Compile(m)
	if err != nil || layout.Frames[0] != 0 {
		t.Fatal(err, layout.Frames)
	}
	code, err := native.CopyOf(compiled)
	if err != nil {
		t.Fatal(err)
	}
	defer code.Close()
	memory, err := NewMemory()
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	w, err := Take(&Guest{Code: code.Bytes(), Layout: &layout, Memory: memory})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Release()
	defer w.FreeStack()
	fit := sort.Search(stackBytes, func(depth int) bool {
		w.Args()[0] = uint64(depth)
		err := w.Call(0)
		if err != outOfBounds && err != StackOverflow {
			t.Fatalf("a depth of %d gave %v", depth, err)
		}
		return err == StackOverflow
	})
	if want := int(stackBytes-controlBytes)/8 - 1; fit != want {
		t.Errorf("%d calls fit, want %d", fit, want)
	}
}
