package rewrite

import (
	"bytes"
	"context"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/testing/slow"
)

const plenty = 1 << 40

var engines = map[string]wazero.RuntimeConfig{
	"default":     wazero.NewRuntimeConfig(),
	"interpreter": wazero.NewRuntimeConfigInterpreter(),
}

func instantiate(t *testing.T, config wazero.RuntimeConfig, code []byte) api.Module {
	t.Helper()
	r := wazero.NewRuntimeWithConfig(t.Context(), config)
	t.Cleanup(func() { r.Close(context.Background()) })
	m, free, err := instantiateCompacted(r, code)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(free)
	return m
}

// instantiateCompacted runs a compiler's code as the sandbox does, but fails where that would fall back on the original.
func instantiateCompacted(r wazero.Runtime, code []byte) (m api.Module, free func(), err error) {
	compiled, err := r.CompileModule(context.Background(), code)
	if err != nil {
		return nil, nil, err
	}
	free = func() {}
	if fields, err := native.FieldsOf(compiled); err == nil && runtime.GOARCH == "amd64" { // the interpreter has none
		compacted, offsets, err := native.Compact(*fields.Code, *fields.Offsets)
		if err != nil {
			return nil, nil, err
		}
		mapped, err := native.Copy(bytes.NewReader(compacted), native.SumOf(compacted))
		if err != nil {
			return nil, nil, err
		}
		free = fields.Replace(mapped, offsets)
	}
	if m, err = r.InstantiateModule(context.Background(), compiled, wazero.NewModuleConfig()); err != nil {
		free()
	}
	return m, free, err
}

// rewritten returns an instance of the rewritten code, with plenty of fuel.
func rewritten(t *testing.T, config wazero.RuntimeConfig, code []byte) api.Module {
	t.Helper()
	m, err := wasm.Decode(code)
	if err == nil {
		err = Module(m, "entry")
	}
	if err != nil {
		t.Fatal(err)
	}
	instance := instantiate(t, config, m.Encode())
	instance.ExportedGlobal(Fuel).(api.MutableGlobal).Set(plenty)
	if _, err := instance.ExportedFunction(Save).Call(t.Context()); err != nil {
		t.Fatal(err)
	}
	return instance
}

// An ending is all that a generated program leaves, other than memory.
type ending struct {
	result, steps, data uint64
	trap                string
}

func runEntry(t *testing.T, m api.Module) (e ending) {
	results, err := m.ExportedFunction("entry").Call(t.Context(), 8*BlockSize-1)
	if err != nil {
		e.trap, _, _ = strings.Cut(err.Error(), "\n")
	} else {
		e.result = results[0]
	}
	e.steps, e.data = m.ExportedGlobal("steps").Get(), m.ExportedGlobal("data").Get()
	return e
}

func memoryOf(m api.Module) []byte {
	b, _ := m.Memory().Read(0, m.Memory().Size())
	return b
}

func FuzzAgainstTheOriginal(f *testing.F) {
	for seed := range slow.Size[uint64](100, 400) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		code := generate(seed).Encode()
		original := instantiate(t, engines["interpreter"], code)
		before := slices.Concat(memoryOf(original), make([]byte, 2*wasm.PageSize))
		want := runEntry(t, original)
		var fuels []uint64
		for name, config := range engines {
			m := rewritten(t, config, code)
			if got := runEntry(t, m); got != want {
				t.Fatalf("%s: got %+v, want %+v", name, got, want)
			}
			if !bytes.Equal(memoryOf(m)[Base:], memoryOf(original)) {
				t.Fatalf("%s: memory differs", name)
			}
			checkMarks(t, memoryOf(m), before)
			fuels = append(fuels, plenty-m.ExportedGlobal(Fuel).Get())
		}
		if fuels[0] != fuels[1] || fuels[0] < 4*want.steps {
			t.Fatalf("%d steps of at least 4 instructions used %v fuel", want.steps, fuels)
		}
	})
}

func checkMarks(t *testing.T, memory, before []byte) {
	after := memory[Base:]
	for block := range len(after) / BlockSize {
		from, to := block*BlockSize, (block+1)*BlockSize
		if block > 0 && memory[block-1] == 1 {
			from += Overhang
		}
		if memory[block] != 1 && !bytes.Equal(after[from:to], before[from:to]) {
			t.Fatalf("block %d changed without a mark", block)
		}
	}
}

func moduleOf(result wasm.Type, body wasm.Code) []byte {
	m := &wasm.Module{Exports: []wasm.Export{{Name: "entry"}}}
	m.AddGlobal(wasm.Global{Type: wasm.I32, Mutable: true, Init: wasm.Code{}.I32(0)})
	m.Exports = append(m.Exports, wasm.Export{Name: "count", Kind: wasm.ExportGlobal})
	m.AddFunc(wasm.Signature{Results: []wasm.Type{result}}, nil, body)
	return m.Encode()
}

func TestArithmeticGivesOneNaN(t *testing.T) {
	odd32, odd64 := wasm.Code{}.F32(0xffa12345), wasm.Code{}.F64(0xfff4000000012345)
	check := func(result wasm.Type, want uint64, operand wasm.Code, op wasm.Op) {
		code := moduleOf(result, slices.Repeat(operand, op.Operands()).Op(op))
		for name, config := range engines {
			got, err := rewritten(t, config, code).ExportedFunction("entry").Call(t.Context())
			if err != nil || got[0] != want {
				t.Errorf("%s: op %#x gave %x, %v", name, op, got, err)
			}
		}
	}
	for op := wasm.F32Ceil; op <= wasm.F32Max; op++ {
		check(wasm.F32, nan32, odd32, op)
		check(wasm.F64, nan64, odd64, op-wasm.F32Ceil+wasm.F64Ceil)
	}
	check(wasm.F32, nan32, odd64, wasm.F32DemoteF64)
	check(wasm.F64, nan64, odd32, wasm.F64PromoteF32)
	check(wasm.F64, nan64, wasm.Code{}.F64(0), wasm.F64Div)
	check(wasm.F64, math.Float64bits(3), wasm.Code{}.F64(math.Float64bits(9)), wasm.F64Sqrt)
}

func TestDepthIsGivenBack(t *testing.T) {
	// The entry calls itself a million times, one after the other. Only the first call loops.
	count := wasm.Code{}.Op(wasm.GlobalGet, 0).I32(1).Op(wasm.I32Add).Op(wasm.GlobalSet, 0).Op(wasm.GlobalGet, 0)
	body := count.I32(1).Op(wasm.I32LeU).Op(wasm.If).
		Op(wasm.Loop).Op(wasm.Call, 0).I32(1e6).Op(wasm.I32LtS).Op(wasm.BrIf, 0).Op(wasm.End).
		Op(wasm.End).Op(wasm.GlobalGet, 0)
	entry := rewritten(t, engines["default"], moduleOf(wasm.I32, body)).ExportedFunction("entry")
	for range 2 { // the second time also needs the global put back
		if got, err := entry.Call(t.Context()); err != nil || got[0] != 1e6 {
			t.Fatalf("got %v, %v", got, err)
		}
	}
}
