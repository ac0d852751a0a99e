package rewrite

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero/api"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/testing/slow"
)

const plenty = 1 << 40

func instantiate(t *testing.T, e engine, m *wasm.Module) api.Module {
	t.Helper()
	instance, free, err := e(m)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(free)
	return instance
}

// everyEngine has the interpreter too.
func everyEngine() map[string]engine {
	all := maps.Clone(compilers)
	all["interpreter"] = interpreter
	return all
}

// rewritten returns an instance of the rewritten code, with plenty of fuel.
func rewritten(t *testing.T, e engine, code []byte) api.Module {
	t.Helper()
	m, err := wasm.Decode(code)
	if err == nil {
		err = Module(m, "entry")
	}
	if err != nil {
		t.Fatal(err)
	}
	instance := instantiate(t, e, m)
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
	results, err := m.ExportedFunction("entry").Call(t.Context(), 8*meter.BlockSize-1)
	if err != nil {
		e.trap, _, _ = strings.Cut(err.Error(), "\n")
	} else {
		e.result = results[0]
	}
	e.steps, e.data = m.ExportedGlobal("steps").Get(), m.ExportedGlobal("data").Get()
	return e
}

func FuzzAgainstTheOriginal(f *testing.F) {
	for seed := range slow.Size[uint64](100, 400) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		code := generate(seed).Encode()
		original := instantiate(t, interpreter, generate(seed))
		_, before := memoryOf(original, false)
		before = slices.Concat(before, make([]byte, 2*wasm.PageSize))
		want := runEntry(t, original)
		_, wantMemory := memoryOf(original, false)
		var fuels []uint64
		for name, e := range everyEngine() {
			m := rewritten(t, e, code)
			if got := runEntry(t, m); got != want {
				t.Fatalf("%s: got %+v, want %+v", name, got, want)
			}
			meters, memory := memoryOf(m, true)
			if !bytes.Equal(memory, wantMemory) {
				t.Fatalf("%s: memory differs", name)
			}
			checkMarks(t, meters, memory, before)
			fuels = append(fuels, plenty-m.ExportedGlobal(Fuel).Get())
		}
		if slices.Min(fuels) != slices.Max(fuels) || fuels[0] < 4*want.steps {
			t.Fatalf("%d steps of at least 4 instructions used %v fuel", want.steps, fuels)
		}
		checkRunningOut(t, code, 1+rand.New(rand.NewPCG(seed, 1)).Uint64N(fuels[0]))
	})
}

// checkRunningOut checks that all engines stop at the same instruction.
func checkRunningOut(t *testing.T, code []byte, fuel uint64) {
	ends := map[string]string{}
	for name, e := range everyEngine() {
		m := rewritten(t, e, code)
		m.ExportedGlobal(Fuel).(api.MutableGlobal).Set(fuel)
		ends[fmt.Sprint(runEntry(t, m), int64(m.ExportedGlobal(Fuel).Get()))] = name
	}
	if len(ends) > 1 {
		t.Fatalf("with %d fuel: %v", fuel, ends)
	}
}

func checkMarks(t *testing.T, marks, after, before []byte) {
	for block := range len(after) / meter.BlockSize {
		from, to := block*meter.BlockSize, (block+1)*meter.BlockSize
		if block > 0 && marks[block-1] == 1 {
			from += meter.Overhang
		}
		if marks[block] != 1 && !bytes.Equal(after[from:to], before[from:to]) {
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
		for name, e := range everyEngine() {
			got, err := rewritten(t, e, code).ExportedFunction("entry").Call(t.Context())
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
	for name, e := range compilers {
		entry := rewritten(t, e, moduleOf(wasm.I32, body)).ExportedFunction("entry")
		for range 2 { // the second time also needs the global put back
			if got, err := entry.Call(t.Context()); err != nil || got[0] != 1e6 {
				t.Fatalf("%s: got %v, %v", name, got, err)
			}
		}
	}
}

// Only calls and loops test the fuel, so each call that is under way can run to its end without any.
func TestCallsThatReturnCannotRunFarBeyondTheirFuel(t *testing.T) {
	const fuel = 10_000_000
	copies := slices.Repeat(wasm.Code{}.Op(wasm.LocalTee, 0).Op(wasm.GlobalSet, 0).Get(0), 10_000) // which make no values
	for _, depth := range []int32{1000, 20_000} {
		m := &wasm.Module{Exports: []wasm.Export{{Name: "entry"}}}
		m.AddGlobal(wasm.Global{Type: wasm.I32, Mutable: true, Init: wasm.Code{}.I32(0)})
		// The long arm ends the stretch, so the copies are paid for after the call.
		descend := wasm.Code{}.Get(0).Op(wasm.If).Get(0).I32(1).Op(wasm.I32Sub).Op(wasm.Call, 0).Op(wasm.Drop)
		body := slices.Concat(descend, slices.Repeat(wasm.Code{}.Get(0).Op(wasm.Drop), longStretch).Op(wasm.End).Get(0), copies)
		m.AddFunc(wasm.Signature{Params: valueTypes[:1], Results: valueTypes[:1]}, nil, body)
		for name, e := range compilers {
			instance := rewritten(t, e, m.Encode())
			instance.ExportedGlobal(Fuel).(api.MutableGlobal).Set(fuel)
			_, err := instance.ExportedFunction("entry").Call(t.Context(), uint64(depth))
			if left := int64(instance.ExportedGlobal(Fuel).Get()); left < -meter.MaxStack || depth == 1000 && err != nil {
				t.Errorf("%s, %d calls deep: %d fuel is left, and the error is %.40v", name, depth, left, err)
			}
		}
	}
}
