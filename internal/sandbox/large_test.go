//go:build slow

package sandbox

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// The limits and prices that stop hostile modules must leave room for honest ones. With -v this prints how much.
func TestALargeGoModuleLoadsAndFitsItsFuel(t *testing.T) {
	code, err := guestbuild.Dir(t.Context(), "testdata/large")
	if err != nil {
		t.Fatal(err)
	}
	if err := engine.checkWithin(allowance{checkAllowance.Bytes / 2, time.Hour, checkAllowance.Initialise}, code, grid.ModuleMemory(len(code))); err != nil {
		t.Error("with half the memory:", err)
	}
	began := time.Now()
	p := load(t, code)
	own, shared := p.(Resident).Bytes()
	t.Logf("%d KiB loaded in %v, and take %d MiB", len(code)>>10, time.Since(began), (own+shared)>>20)
	for _, method := range []string{"json", "xml", "template", "regexp", "hash", "gzip"} {
		var used int64
		shortest := time.Hour
		for range 5 {
			began := time.Now()
			if used, err = p.Run(new(idle), callOf(method, "some words"), MaxFuel); err != nil {
				t.Errorf("%s: %v", method, err)
			}
			shortest = min(shortest, time.Since(began))
		}
		t.Logf("%s used %d fuel, in %v", method, used, shortest)
	}
}
