package rewrite

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"

	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/testing/slow"
)

type frameSizes struct{ estimated, compiled int64 }

// framesOf returns those of each of a module's own functions.
func framesOf(t *testing.T, code []byte) []frameSizes {
	t.Helper()
	m, err := wasm.Decode(code)
	if err != nil {
		t.Fatal(err)
	}
	frames, stack := make([]frameSizes, len(m.Funcs)), uint32(len(m.Globals)+1)
	m.Exports = []wasm.Export{{Name: "entry", Index: uint32(len(m.Imports))}}
	if err := Module(m, "entry"); err != nil {
		t.Fatal(err)
	}
	r := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigCompiler())
	defer r.Close(t.Context())
	compiled, err := r.CompileModule(t.Context(), m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	fields, err := native.FieldsOf(compiled)
	if err != nil {
		t.Fatal(err)
	}
	for i := range frames {
		var last wasm.Instruction
		m.Instructions(m.Funcs[i], func(in wasm.Instruction) {
			if last.Op == wasm.GlobalGet && last.Index == stack {
				frames[i].estimated = in.Value
			}
			last = in
		})
		frames[i].compiled = reservedBy(t, (*fields.Code)[(*fields.Offsets)[i]:])
	}
	return frames
}

// reservedBy reads from a function's prologue for how many bytes it checks the stack.
func reservedBy(t *testing.T, code []byte) int64 {
	le := binary.LittleEndian
	if runtime.GOARCH == "amd64" {
		switch string(code[:7]) { // push rbp; mov rbp, rsp; sub rsp, N
		case "\x55\x48\x89\xe5\x48\x83\xec":
			return int64(code[7])
		case "\x55\x48\x89\xe5\x48\x81\xec":
			return int64(le.Uint32(code[7:]))
		}
	} else {
		var n int64
		for at := 0; at < 64; at += 4 {
			switch in := int64(le.Uint32(code[at:])); {
			case in&0xff800000 == 0xd2800000: // movz
				n = in >> 5 & 0xffff << (in >> 21 & 3 * 16)
			case in&0xff800000 == 0xf2800000: // movk
				n |= in >> 5 & 0xffff << (in >> 21 & 3 * 16)
			case in&0xffc003e0 == 0xb24003e0: // mov of a run of ones
				n = int64(bits.RotateLeft64(2<<(in>>10&63)-1, -int(in>>16&63)))
			case in&0xff8003ff == 0xd10003fb: // sub x27, sp, N
				return in >> 10 & 0xfff << (in >> 22 & 1 * 12)
			case in&0xffe003ff == 0xcb2003fb: // sub x27, sp, a register
				return n
			}
		}
	}
	t.Fatalf("an unknown prologue: %x", code[:64])
	return 0
}

// Run it on each kind of processor, as CONTRIBUTING.md says.
func TestNoFrameIsLargerThanItsEstimate(t *testing.T) {
	var closest float64
	check := func(name string, code []byte) {
		for i, f := range framesOf(t, code) {
			if closest = max(closest, float64(f.compiled)/float64(f.estimated)); f.compiled > f.estimated {
				t.Errorf("%s, function %d: %+v", name, i, f)
			}
		}
	}
	for n := range cmp.Or(*calculations, slow.Size[uint64](quickSet/5, quickSet)) {
		seed := *firstCalculation + n
		check(fmt.Sprint("calculation ", seed), generateCalculation(seed).module(false))
		check(fmt.Sprint("program ", seed), generate(seed).Encode())
	}
	for _, scope := range []wasm.Op{wasm.Block, wasm.Loop} {
		for _, nested := range []bool{false, true} {
			check(fmt.Sprintf("rotations in %#x, nested: %v", scope, nested), rotations(scope, nested))
		}
	}
	code, err := guestbuild.Dir(t.Context(), "../testdata/programs/go")
	if err != nil {
		t.Fatal(err)
	}
	check("Go", code)
	t.Logf("the closest frame took %.0f%% of its estimate", 100*closest)
}

// rotations returns a module whose frame is nearly all for locals where paths join. It rotates them before each branch.
func rotations(scope wasm.Op, nested bool) []byte {
	const locals, scopes, branches = 200, 6, 3
	var c, ends wasm.Code
	for i := range uint32(locals) {
		c = c.I32(0).Access(wasm.I64Load, 8*i).Op(wasm.LocalSet, i)
	}
	for range scopes {
		c = c.Op(scope)
		for range branches {
			c = c.Get(0)
			for i := range uint32(locals - 1) {
				c = c.Get(i+1).Op(wasm.LocalSet, i)
			}
			c = c.Op(wasm.LocalTee, locals-1).Op(wasm.I32WrapI64).Op(wasm.BrIf, 0)
		}
		if nested {
			ends = ends.Op(wasm.End)
		} else {
			c = c.Op(wasm.End)
		}
	}
	c = append(c, ends...).I64(0)
	for i := range uint32(locals) {
		c = c.Get(i).Op(wasm.I64Add)
	}
	m := &wasm.Module{Memory: wasm.Limits{Min: 1, Max: 1}}
	m.AddFunc(wasm.Signature{Results: []wasm.Type{wasm.I64}}, slices.Repeat([]wasm.Type{wasm.I64}, locals), c)
	return m.Encode()
}
