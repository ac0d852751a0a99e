package sandbox

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
	"meridian/internal/sandbox/x64"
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
		own, _ := NewEngine(dir)
		err := own.CheckApart(over, grid.ModuleMemory(len(over)))
		if !errors.Is(err, ErrBloated) || !errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), strconv.Itoa(grid.ModuleMemory(len(over)))) {
			t.Fatalf("with the compiler %q: %v", compiler, err)
		}
		verdicts[err.Error()] = true
		if kept, _ := filepath.Glob(filepath.Join(dir, "*"+entrySuffix)); len(kept) > 0 {
			t.Errorf("the cache keeps %v", kept)
		}
		if err := own.CheckApart(fits, grid.ModuleMemory(len(fits))); err != nil {
			t.Errorf("a third of that, with the compiler %q: %v", compiler, err)
		}
	}
	if len(verdicts) != 1 {
		t.Errorf("the compilers give different verdicts: %v", verdicts)
	}
	load(t, over) // as a replica must, if an earlier release has stored it
}

// inChildOnly returns an engine whose own compiler fails the test, and a count of its children.
func inChildOnly(t *testing.T, dir string) (*Engine, *int) {
	e, _ := NewEngine(dir)
	children := new(int)
	e.Demote = func(int) { *children++ }
	e.compile = func(*Module, *artifact, func(executable) error) ([]byte, error) {
		t.Error("the module was compiled in this process")
		return nil, errors.ErrUnsupported
	}
	return e, children
}

func TestALoadApartCompilesInOneChildWithOrWithoutACache(t *testing.T) {
	code, _ := probeCode()
	want := runCall(probe(t), "typical", "some words")
	for _, dir := range []string{t.TempDir(), "", filepath.Join(os.DevNull, "cache")} {
		e, children := inChildOnly(t, dir)
		for range 2 {
			p, err := e.LoadApart(t.Context(), code)
			if err != nil {
				t.Fatal(err)
			}
			if got := runCall(p, "typical", "some words"); got != want || *children != 1 {
				t.Errorf("with the cache %q and %d children: got %+v, want %+v", dir, *children, got, want)
			}
		}
	}
}

// A host turns ErrInvalidModule into a reject of the call, which another replica would run.
func TestOnlyWhatEveryMachineRefusesIsAnInvalidModule(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	e, _ := inChildOnly(t, "")
	code, _ := probeCode()
	_, overMemory := e.loadWithin(t.Context(), allowance{Bytes: 1, Total: time.Hour}, code)
	_, overTime := e.loadWithin(t.Context(), allowance{Bytes: 1 << 40}, code)
	_, cancelled := e.LoadApart(ended, code)
	e.Demote = func(pid int) { syscall.Kill(pid, syscall.SIGKILL) }
	_, killed := e.LoadApart(t.Context(), code)
	refused := []error{overMemory, overTime, cancelled, killed}
	if x64.Supported() {
		m, _ := rewritten(guest(nil))
		m.Funcs[0].Idioms, m.Funcs[0].Body = nil, Code{}.Op(I32Add).Op(End) // as if our compiler had a fault
		_, failed := buildOwn(m, new(artifact), nil)
		refused = append(refused, failed)
	}
	for i, err := range refused {
		if err == nil || errors.Is(err, ErrInvalidModule) {
			t.Errorf("case %d gave %v", i, err)
		}
	}
	e.Demote = nil
	for _, compiler := range []string{"", "wazero"} {
		t.Setenv(compilerVariable, compiler) // for the child
		if _, err := e.LoadApart(t.Context(), guest(Code{}.Op(I32Add))); !errors.Is(err, ErrInvalidModule) {
			t.Errorf("with the compiler %q, code that is not valid gave %v", compiler, err)
		}
	}
}

func TestAChildThatStarvesIsBegunAgainWithItsParentsPriority(t *testing.T) {
	code, _ := probeCode()
	e, _ := NewEngine("")
	demoted, verdicts := 0, []error(nil)
	e.patience, e.Demote = time.Second, func(pid int) {
		demoted++
		syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(3 * time.Second) // which is the starving itself
		syscall.Kill(pid, syscall.SIGCONT)
	}
	err := e.inChild(t.Context(), order{allowance: allowance{1 << 40, time.Hour, time.Hour}, Check: true, MaxMachineCode: 1 << 30}, code, func(c *child) error {
		verdicts = append(verdicts, c.verdict())
		return verdicts[len(verdicts)-1]
	})
	if err != nil || demoted != 1 || !slices.Equal(verdicts, []error{errStarved, nil}) {
		t.Errorf("got %v after %v, with %d children demoted", err, verdicts, demoted)
	}
}

// holding keeps so many operands across so many branches. wazero's memory grows with their product.
func holding(operands, branches int) []byte {
	var body Code
	for i := range operands {
		body = body.Get(localSize).I32(int32(i)).Op(I32Mul)
	}
	body = append(body, slices.Repeat(Code{}.Get(localSize).Op(I32Eqz).Op(If).I32(0).Get(localSize).Access(I32Store, 0).Op(End), branches)...)
	return guest(slices.Concat(body, slices.Repeat(Code{}.Op(I32Add), operands-1)).Op(LocalSet, localScratch).I32(0).Get(localScratch).Access(I32Store, 0))
}

// S4101
func TestACheckRefusesWhatOnlyTheOtherCompilerCannotTake(t *testing.T) {
	e, _ := NewEngine(t.TempDir())
	allowed, code := allowance{192 << 20, time.Hour, time.Hour}, holding(5000, 5000)
	for range 2 { // the first has left its machine code in the cache
		if err := e.checkWithin(allowed, code, MaxModule); !errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), "MiB to compile") {
			t.Errorf("got %v", err)
		}
	}
	if err := e.checkWithin(allowed, holding(100, 100), MaxModule); err != nil {
		t.Error(err)
	}
	if probe(t).(*instance).compiled.intricate {
		t.Error("an ordinary module is checked with both compilers, which takes thrice as long")
	}
}
