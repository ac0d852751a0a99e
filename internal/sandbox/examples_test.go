package sandbox

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"meridian/internal/sandbox/guestbuild"
)

func greeterCode(t testing.TB) []byte {
	code, err := os.ReadFile("../../examples/c-greeter/greeter.wasm")
	if err != nil {
		t.Fatal(err)
	}
	return code
}

func TestCGuest(t *testing.T) {
	p, h := load(t, greeterCode(t)), newRecorder()
	for _, want := range []string{"hello, Ann", "welcome back, Ann"} {
		if got := runOn(p, h, callOf("greet", "Ann")); got.reply != want {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
	if got := runCall(p, "wave", ""); got.err != "unknown method" {
		t.Errorf("got %+v", got)
	}
	checkReset(t, p)
}

func TestCounterAsAModule(t *testing.T) {
	code, err := guestbuild.Dir(t.Context(), "../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	p, one, other := load(t, code), newRecorder(), newRecorder()
	runOn(p, one, callOf("add", "40"))
	runOn(p, other, callOf("add", "7"))
	if got := runOn(p, one, callOf("add", "2")); got.reply != "42" {
		t.Errorf("got %+v", got)
	}
}

// interpreted returns a function that gives a message to a module which is not rewritten, in the engine's interpreter.
func interpreted(t *testing.T, code []byte) func(*Message) (reply []byte) {
	ctx := t.Context()
	r := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	t.Cleanup(func() { r.Close(context.Background()) })
	if err := provideImports(ctx, r); err != nil {
		t.Fatal(err)
	}
	r.Module(wasi_snapshot_preview1.ModuleName).Close(ctx)
	wasi_snapshot_preview1.MustInstantiate(ctx, r)
	plain, err := r.InstantiateWithConfig(ctx, code, wazero.NewModuleConfig().WithStartFunctions(exportInitialize))
	if err != nil {
		t.Fatal(err)
	}
	memoryAt := func(export string, args ...uint64) []byte {
		results, err := plain.ExportedFunction(export).Call(ctx, args...)
		if err != nil {
			t.Fatal(err)
		}
		b, _ := plain.Memory().Read(unpack(results[0]))
		return b
	}
	return func(m *Message) []byte {
		encode(memoryAt(exportInbox), m)
		return memoryAt(exportHandle, uint64(encodedSize(m)))
	}
}

// Package rewrite makes this comparison for random programs. This is a large, real one.
func TestGoGuestComputesWhatTheUnmodifiedModuleDoes(t *testing.T) {
	m := callOf("compute", "a seed")
	want := []byte(runOn(probe(t), newRecorder(), m).reply)
	code, _ := probeCode()
	got := interpreted(t, code)(m)
	slices.Sort(got) // the two runtimes have seeded their maps differently
	slices.Sort(want)
	if len(got) == 0 || !slices.Equal(got, want) {
		t.Errorf("the unmodified module gave %q, and the rewritten one %q", got, want)
	}
}
