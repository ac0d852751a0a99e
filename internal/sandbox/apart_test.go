package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
		err = own.checkWithin(c.allowed, c.code)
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
	if err := own.CheckApart(guest(nil)); err != nil {
		t.Error(err)
	}
}
