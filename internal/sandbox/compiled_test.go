package sandbox

import (
	"fmt"
	"testing"

	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// prepare returns the rewritten module.
func prepare(code []byte) ([]byte, error) {
	m, err := rewritten(code)
	if err != nil {
		return nil, err
	}
	return m.Encode(), nil
}

func TestAnInstanceFromASnapshotRunsAsOneThatInitialisedItself(t *testing.T) {
	restored := probe(t)
	code, _ := probeCode()
	var plain Program
	_, _, err := buildArtifact(code, engine.compile, func(c *compiled) (p *instance, err error) {
		if plain, err = newInstance(c); err != nil || c.start != nil || restored.(*instance).compiled.start == nil {
			t.Fatal("there are not two kinds of instance:", err)
		}
		compareRuns(t, restored, plain) // while its code is there
		return newInstance(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func compareRuns(t *testing.T, restored, plain Program) {
	for _, method := range []string{"empty", "world", "panic", "recurse", "typical", "allocate", "churn", "compute", "store", "hoard"} {
		if got, want := runCall(restored, method, "x"), runCall(plain, method, "x"); got != want {
			t.Errorf("%s gave %+v, want %+v", method, got, want)
		}
	}
}

func TestALargeImageOfASmallModuleIsNotKept(t *testing.T) {
	p := load(t, guest(nil, func(m *Module) {
		m.Memory.Min = MaxMemory / PageSize
		m.Start = new(m.AddFunc(Signature{}, nil, Code{}.I32(0).I32(1).I32(MaxMemory).Op(MemoryFill)))
	})).(*instance)
	defer p.Close()
	if own, shared := p.Bytes(); own < 2*MaxMemory || shared > 1<<20 {
		t.Errorf("the instance counts %d bytes, and its module %d", own, shared)
	}
}

func TestAnInstanceCountsThePagesThatItHasWritten(t *testing.T) {
	const size = 8 << 20
	p := load(t, guest(Code{}.I32(0).I32(1).I32(size).Op(MemoryFill), func(m *Module) { m.Memory.Min = 2 * size / PageSize })).(*instance)
	defer p.Close()
	var mib []int
	for range 3 {
		own, _ := p.Bytes()
		mib = append(mib, own>>20)
		runCall(p, "m", "")
	}
	if fmt.Sprint(mib) != "[0 8 8]" {
		t.Errorf("before each run it counts %v MiB", mib)
	}
}
