package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// Each of these is within the counts. The allowances are small, as if the counts were wrong again.
func TestACheckApartRefusesAModuleForWhatItReallyTakes(t *testing.T) {
	const plenty = time.Hour
	for _, c := range []struct {
		allowed allowance
		code    []byte
		want    string
	}{
		{checkAllowance, guest(nil), ""},
		{checkAllowance, guest(Code{}.Op(I32Add)), "invalid module: invalid function"},
		{allowance{48 << 20, plenty, plenty}, shuffler(100, branchesIf(2000), nil), "more than 48 MiB to compile"},
		{allowance{1 << 40, 200 * time.Millisecond, plenty}, shuffler(10, branchesIf(12_000), nil), "more than 200ms to compile"},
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
