package sandbox

import (
	"os"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"meridian/internal/guestbuild"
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

// Package rewrite makes this comparison for random programs. This is a large, real one.
func TestGoGuestComputesWhatTheUnmodifiedModuleDoes(t *testing.T) {
	ctx, m := t.Context(), callOf("compute", "a seed")
	r := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer r.Close(ctx)
	if err := provideImports(ctx, r); err != nil {
		t.Fatal(err)
	}
	r.Module(wasi_snapshot_preview1.ModuleName).Close(ctx)
	wasi_snapshot_preview1.MustInstantiate(ctx, r)
	want := []byte(runOn(probe(t), newRecorder(), m).reply)

	code, _ := probeCode()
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
	encode(memoryAt(exportInbox), m)
	got := memoryAt(exportHandle, uint64(encodedSize(m)))
	slices.Sort(got) // the two runtimes have seeded their maps differently
	slices.Sort(want)
	if len(got) == 0 || !slices.Equal(got, want) {
		t.Errorf("the unmodified module gave %q, and the rewritten one %q", got, want)
	}
}
