package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/testing/crashfs"
)

// The simulation's power cuts leave an unsynced table empty. Here one keeps some of its blocks, whether a checkpoint or a compaction writes it.
func TestAPowerCutThatTearsATableIsHarmless(t *testing.T) {
	type crash struct {
		fs    vfs.FS
		saved uint64
	}
	var (
		mu        sync.Mutex
		crashes   []crash
		saved     uint64
		compacted bool
	)
	mem, rng := crashfs.New(), rand.New(rand.NewPCG(1, 1))
	options := smallOptions
	options.Lockstep = func(uint64) uint64 { return 1 }
	s, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isTable := strings.HasSuffix(op.Path, ".sst")
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && (isTable || strings.HasSuffix(op.Path, ".staged")) {
			mu.Lock()
			defer mu.Unlock()
			compacted = compacted || isTable
			for range 8 {
				crashes = append(crashes, crash{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rng}), saved})
			}
		}
		return nil
	})), "store", options)
	must(t, err)
	for index := uint64(1); index <= 16; index++ {
		writePairs(s, index)
		checkpoint(t, s, index)
		mu.Lock()
		saved = index
		mu.Unlock()
	}
	if must(t, s.Close()); !compacted {
		t.Fatal("no compaction has written a table")
	}
	for _, c := range crashes {
		s, err := Open(c.fs, "store", smallOptions)
		must(t, err)
		index, _, err := s.Saved()
		if must(t, err); index < c.saved || !maps.Equal(readAll(t, space(s, 1)), pairsAt(index)) {
			t.Errorf("checkpoint %d is not whole, or is older than %d", index, c.saved)
		}
		must(t, s.Close())
	}
}

// The simulation damages part of a table only between compactions. One that is under way must not make a sound table of wrong values.
func TestDamageDuringACompactionGivesNoWrongValue(t *testing.T) {
	rng, met := rand.New(rand.NewPCG(1, 1)), 0
	for range 40 {
		mem := vfs.NewMem()
		fs := stallingFS{mem, make(chan struct{}, 1), make(chan struct{})}
		s := openSmall(t, fs)
		for index := uint64(1); len(fs.stalled) == 0; index++ {
			writePairs(s, index)
			checkpoint(t, s, index)
		}
		names, err := mem.List("store")
		must(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") && rng.IntN(3) == 0 {
				flipByte(t, mem, "store/"+name, rng)
			}
		}
		close(fs.proceed)
		s.lockstep = true
		if s.keepLockstep(); errors.Is(s.Err(), ErrDamaged) {
			met++
		}
		_ = s.Close() // which fails if the compaction has met the damage
		if err := verify(t, mem); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	}
	if met == 0 {
		t.Error("no compaction has met the damage")
	}
}
