package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
	"meridian/internal/sandbox/x64"
)

// The locals of a fuzzed handler, after the size: three of each type, which start from the fuzzer's numbers.
var fuzzedTypes = []Type{I32, I64, F32, F64}

func fuzzedLocal(t Type, nth int) uint32 { return uint32(1 + 3*slices.Index(fuzzedTypes, t) + nth) }

// fuzzedModule loads the locals from memory, runs body, and stores them again. It replies with all that it has stored.
func fuzzedModule(body Code, a, b uint64) []byte {
	var locals []Type
	var before, after Code
	for i, t := range fuzzedTypes { // types and opcodes have one order
		for nth := range 3 {
			locals = append(locals, t)
			before = before.I32(int32(8*nth)).Access(I32Load+Op(i), 0).Op(LocalSet, fuzzedLocal(t, nth))
			after = after.I32(int32(8*len(locals))).Get(fuzzedLocal(t, nth)).Access(I32Store+Op(i), 0)
		}
	}
	numbers := Code{}.I32(0).I64(int64(a)).Access(I64Store, 0).I32(8).I64(int64(b)).Access(I64Store, 0)
	return guest(nil, func(m *Module) {
		m.TableSize, m.Elements = 3, []Elements{{Funcs: []uint32{funcHandle, funcHandle + 1}}}
		m.Funcs[0].Locals, m.Funcs[0].Body = locals, slices.Concat(numbers, before.Op(Block), body, Code{}.Op(End), after).I64(256<<32).Op(End)
	})
}

// The fuzzer changes a handler's bytes, guided by the paths that they take through the rewriter, the compiler and its verifier.
// Ours must take whatever is valid, and give what wazero's does.
func FuzzCompilers(f *testing.F) {
	if !x64.Supported() {
		f.Skip("this machine has one compiler")
	}
	for _, c := range hostile {
		if len(c.body) < 100 {
			f.Add([]byte(c.body), uint64(7), uint64(3))
		}
	}
	for _, body := range fuzzedOperations() {
		f.Add([]byte(body), uint64(1<<63|1<<31), ^uint64(0))
	}
	f.Fuzz(func(t *testing.T, body []byte, a, b uint64) {
		code := fuzzedModule(body, a, b)
		var got [2]string
		for i, compile := range []compiler{buildOwn, buildWithWazero} {
			e, _ := NewEngine("")
			e.compile = compile
			p, err := e.Load(code)
			if errors.Is(err, ErrInvalidModule) && i == 0 {
				return
			} else if err != nil {
				t.Fatalf("compiler %d: %v", i, err)
			}
			h := &tracer{recorder: newRecorder()}
			used, err := p.Run(h, callOf("m", ""), 100_000)
			got[i] = fmt.Sprintf("%d fuel, %v, %x, %q, %v", used, err, h.reply, h.effects, h.log.Stack)
			checkReset(t, p)
			p.(Resident).Close()
		}
		if got[0] != got[1] {
			t.Errorf("got\n%.1000s\nand with wazero\n%.1000s", got[0], got[1])
		}
	})
}

// fuzzedOperations has a valid body for each numeric instruction, load and store, and for each kind of branch.
func fuzzedOperations() (bodies []Code) {
	x, y, z := fuzzedLocal(I32, 0), fuzzedLocal(I32, 1), fuzzedLocal(I32, 2)
	candidates := []Code{
		Code{}.Op(Loop).Get(z).I32(1).Op(I32Add).Op(LocalTee, z).I32(9).Op(I32LeU).Op(BrIf, 0).Op(End),
		Code{}.Get(y).Get(x).Op(If).Get(y).Op(LocalSet, x).Op(Else).Get(x).Op(LocalSet, y).Op(End).Op(LocalSet, z),
		append(Code{}.Op(Block).Get(x), byte(BrTable), 1, 0, 1).Op(End).I32(1).Op(LocalSet, z),
		Code{}.Get(x).Get(y).Get(z).Op(Select).Op(GlobalSet, 0).Op(GlobalGet, 0).Op(LocalSet, z),
		Code{}.I32(1).Op(CallIndirect, 3).Op(LocalSet, fuzzedLocal(I64, 2)),
		Code{}.I32(200).Get(z).I32(16).Op(MemoryCopy).I32(220).Get(y).I32(9).Op(MemoryFill),
	}
	for _, prefix := range []Op{0, 0xfc00} {
		for op := prefix; op < prefix+256; op++ {
			for _, t := range fuzzedTypes {
				switch operands := (Code{}).Get(fuzzedLocal(t, 0)).Get(fuzzedLocal(t, 1)); {
				case op.IsLoad() && t == I32:
					candidates = append(candidates, Code{}.Get(z).Access(op, 3).Op(LocalSet, fuzzedLocal(op.Result(), 2)))
				case op.IsStore():
					candidates = append(candidates, Code{}.Get(z).Get(fuzzedLocal(t, 0)).Access(op, 200))
				case op.Operands() > 0:
					candidates = append(candidates, operands[:2*op.Operands()].Op(op).Op(LocalSet, fuzzedLocal(op.Result(), 2)))
				}
			}
		}
	}
	return slices.DeleteFunc(candidates, func(body Code) bool { return validate(fuzzedModule(body, 0, 0)) != nil })
}
