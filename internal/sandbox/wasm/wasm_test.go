package wasm

import (
	"bytes"
	"math"
	"os"
	"testing"
)

func TestConstants(t *testing.T) {
	for _, v := range []int64{0, 63, 64, -64, -65, math.MaxInt32, math.MinInt32, 1 << 31, math.MaxInt64, math.MinInt64} {
		code := Code{}.I64(v)
		r := reader{rest: code[1:]}
		if got := r.signed(64); got != v || r.err != nil || len(r.rest) > 0 {
			t.Errorf("%d came back as %d, %v", v, got, r.err)
		}
		r = reader{rest: code[1:]}
		if r.signed(32); (r.err == nil) != (v == int64(int32(v))) {
			t.Errorf("%d as an i32: %v", v, r.err)
		}
	}
	code, blank := Code{}.Op(Nop).I64Blank()
	code.Fill(blank, math.MaxUint32)
	if r := (reader{rest: code[blank:]}); r.signed(64) != math.MaxUint32 {
		t.Errorf("a filled blank is %x", code)
	}
}

// What is accepted must come through encoding unchanged, with every byte of its code accounted for.
func FuzzDecode(f *testing.F) {
	greeter, err := os.ReadFile("../../../examples/c-greeter/greeter.wasm")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(greeter)
	small := Module{TableSize: 1, Start: new(uint32(0)), Elements: []Elements{{Funcs: []uint32{0}}}}
	small.AddFunc(Signature{}, []Type{F64}, Code{}.Op(Block).I32(0).Op(BrTable, 1, 0, 1).Op(End))
	f.Add(small.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		again, err := Decode(m.Encode())
		if err != nil || !bytes.Equal(again.Encode(), m.Encode()) {
			t.Fatalf("encoding changed the module: %v", err)
		}
		for _, f := range m.Funcs {
			var code Code
			if m.Instructions(f, func(in Instruction) { code = append(code, in.Code...) }) == nil && !bytes.Equal(code, f.Body) {
				t.Fatalf("%x was read as %x", f.Body, code)
			}
		}
	})
}
