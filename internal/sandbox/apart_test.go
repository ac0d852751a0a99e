package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// Each of these is within the counts. The allowances are small, as if the counts were wrong again.
func TestACheckApartRefusesAModuleForWhatItReallyTakes(t *testing.T) {
	const plenty = time.Hour
	large := guest(nil, func(m *Module) {
		for range 100 {
			m.AddFunc(signature("i:").parse(), nil, slices.Repeat(Code{}.Get(0).Access(I32Load, 0).Op(LocalSet, 0), 10_000))
		}
	})
	for _, c := range []struct {
		allowed allowance
		code    []byte
		want    string
	}{
		{checkAllowance, guest(nil), ""},
		{checkAllowance, guest(Code{}.Op(I32Add)), "invalid module: invalid function"},
		{allowance{48 << 20, plenty, plenty}, large, "more than 48 MiB to compile"},
		{allowance{1 << 40, 200 * time.Millisecond, plenty}, large, "more than 200ms to compile"},
		{allowance{1 << 40, plenty, time.Millisecond}, chaser(0), "its initialisation takes"},
	} {
		own, err := NewEngine(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		err = own.checkWithin(c.allowed, c.code, grid.ModuleMemory(len(c.code)))
		if c.want == "" && err != nil || c.want != "" && (!errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestACheckApartNeedsNoCache(t *testing.T) {
	own, err := NewEngine(filepath.Join(os.DevNull, "cache"))
	if err == nil {
		t.Fatal("the cache could be made")
	}
	if err := own.CheckApart(guest(nil), grid.ModuleMemory(0)); err != nil {
		t.Error(err)
	}
}

// bloated has so many calls, of 2 bytes each, with 64 arguments and results.
func bloated(calls int) []byte {
	return guest(nil, func(m *Module) {
		wide, pass := slices.Repeat([]Type{I64}, 64), Code{}
		for i := range wide {
			pass = pass.Get(uint32(i))
		}
		callee := m.AddFunc(Signature{Params: wide, Results: wide}, nil, slices.Clone(pass))
		m.AddFunc(Signature{Params: wide, Results: wide}, nil, append(pass, slices.Repeat(Code{}.Op(Call, callee), calls)...))
	})
}

func TestAModuleMayHaveNoMoreMachineCodeThanItCountsFor(t *testing.T) {
	fits, over, verdicts := bloated(500), bloated(1500), map[string]bool{}
	for _, compiler := range []string{"", "wazero"} {
		t.Setenv(compilerVariable, compiler) // for the child
		dir := t.TempDir()
		err := runCheck(checkAllowance, dir, over, grid.ModuleMemory(len(over)))
		if !errors.Is(err, ErrBloated) || !errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), strconv.Itoa(grid.ModuleMemory(len(over)))) {
			t.Fatalf("with the compiler %q: %v", compiler, err)
		}
		verdicts[err.Error()] = true
		if kept, _ := filepath.Glob(filepath.Join(dir, "*"+entrySuffix)); len(kept) > 0 {
			t.Errorf("the cache keeps %v", kept)
		}
		if err := runCheck(checkAllowance, dir, fits, grid.ModuleMemory(len(fits))); err != nil {
			t.Errorf("a third of that, with the compiler %q: %v", compiler, err)
		}
	}
	if len(verdicts) != 1 {
		t.Errorf("the compilers give different verdicts: %v", verdicts)
	}
	load(t, over) // as a replica must, if an earlier release has stored it
}
