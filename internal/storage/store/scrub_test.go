package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

func scrubInSteps(s *Store, bytes, stepBytes int64) (steps int64) {
	scrub := &Scrub{Store: s, Space: arriving, Bytes: bytes}
	for more := true; more; steps++ {
		more, _ = scrub.Step(stepBytes) // its failure is the store's
	}
	return steps
}

func TestAScrubTakesAsManyStepsWhateverTheTablesAre(t *testing.T) {
	for name, write := range layouts {
		s := write(t, vfs.NewMem())
		for bytes, want := range map[int64]int64{0: 1, 1000: 1, 1001: 2, 30_000: 30} {
			if steps := scrubInSteps(s, bytes, 1000); steps != want || s.Err() != nil {
				t.Errorf("written %s, %d bytes took %d steps: %v", name, bytes, steps, s.Err())
			}
		}
	}
}

func TestAScrubReadsEveryTableWhateverItsSteps(t *testing.T) {
	for name, write := range layouts {
		sound := crashfs.New()
		tables, _ := tablesOf(t, write(t, sound))
		for _, path := range tables {
			for _, bytes := range []int64{0, 2000, 30_000} {
				fs := sound.CrashClone(vfs.CrashCloneCfg{})
				ruin(t, fs, path)
				if err := use(fs, func(s *Store) { scrubInSteps(s, bytes, 1000) }); !errors.Is(err, ErrDamaged) {
					t.Errorf("written %s, and taken for %d bytes, a copy with damage in %s gave: %v", name, bytes, path, err)
				}
			}
		}
	}
}

func TestAScrubMissesNoneOfManyTables(t *testing.T) {
	sound := crashfs.New()
	source, s := openSmall(t, vfs.NewMem()), openSmall(t, sound)
	for n := range 3000 {
		source.Set(1, fmt.Append(nil, n), bytes.Repeat([]byte(copyValue), 8))
	}
	checkpoint(t, source, 1)
	fetch(t, s, arriving, source)
	must(t, compact(s)) // or one in the background would change the tables
	tables, _ := tablesOf(t, s)
	if len(tables) <= manyTables {
		t.Fatalf("the copy has only %d tables", len(tables))
	}
	for _, path := range tables {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		ruin(t, fs, path)
		if err := use(fs, func(s *Store) { scrubInSteps(s, 30_000, 1000) }); !errors.Is(err, ErrDamaged) {
			t.Errorf("damage in %s gave: %v", path, err)
		}
	}
}
