package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/storage/durable"
	"meridian/internal/testing/crashfs"
)

// In these tests spaces 1 and 5 are owned, 3 is the copy that is damaged, and 4 is another copy.
const arriving, alsoArriving = 3, 4

// copyValue is in each value of the arriving copy and in no other, so that its files can be found.
const copyValue = "arriving copy"

// between returns a store in which copies have arrived between owned spaces, and been changed together with them.
func between(t *testing.T, fs vfs.FS) *Store {
	source, s := openSmall(t, vfs.NewMem()), openSmall(t, fs)
	for n := range 300 {
		source.Set(1, fmt.Append(nil, n), bytes.Repeat([]byte(copyValue), 8))
	}
	checkpoint(t, source, 1)
	fetch(t, s, arriving, source)
	fetch(t, s, alsoArriving, sourceStore(t))
	for index := uint64(1); index <= 3; index++ {
		writePairs(s, index)
		s.Set(arriving, fmt.Append(nil, 100*index), []byte(copyValue))
		s.Set(alsoArriving, fmt.Append(nil, 100*index), nil)
		s.Set(5, fmt.Append(nil, index), nil)
		checkpoint(t, s, index)
	}
	return s
}

func compact(s *Store) error {
	return s.db.Compact(context.Background(), wholeRange.Start, wholeRange.End, false)
}

// layouts are the ways in which a copy's tables come to be written. Each returns a store that is open.
var layouts = map[string]func(*testing.T, vfs.FS) *Store{
	"by intakes and checkpoints": between,
	"by a compaction after a restart": func(t *testing.T, fs vfs.FS) *Store {
		must(t, between(t, fs).Close())
		s := openSmall(t, fs)
		must(t, compact(s))
		return s
	},
	"by a restore that was interrupted": func(t *testing.T, fs vfs.FS) (s *Store) {
		pages := image(t, between(t, vfs.NewMem()))
		for _, count := range []int{7, -1} {
			s = openSmall(t, fs)
			in, err := s.Restore(ImageID{Pin: 1})
			must(t, err)
			must(t, pump(in, count, pages))
			if in.Close(); count > 0 {
				must(t, s.Close())
			}
		}
		return s
	},
}

// readers are the ways in which damage comes to be found.
var readers = []func(*Store){
	func(s *Store) { _ = compact(s) },
	func(s *Store) { s.Scan(arriving, nil, nil, func(_, _ []byte) bool { return true }) },
	func(s *Store) {
		for n := range 300 {
			s.Get(arriving, fmt.Append(nil, n))
		}
	},
	readEverything,
	readBack,
}

// readBack reads the copy as its verification does.
func readBack(s *Store) {
	snapshot, err := s.Pin()
	for from, first := []byte(nil), true; err == nil && (first || from != nil); first = false {
		_, from, err = snapshot.Sum(arriving, from, 4<<10, nil)
	}
}

func contentsOf(t *testing.T, s *Store) contents {
	all := contents{}
	for sp := range SpaceID(6) {
		all[sp] = readAll(t, space(s, sp))
	}
	return all
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func writeFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(slices.Clone(data))
	must(t, errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(fs, "store")))
}

// tablesOf closes a store, and returns its tables' files: those with a value or the record of the arriving copy, and the rest.
func tablesOf(t *testing.T, s *Store) (ofCopy, others []string) {
	runs, err := s.listRuns(wholeRange)
	must(t, errors.Join(err, s.Close()))
	for _, r := range runs {
		if data := readFile(t, s.fs, r.path); bytes.Contains(data, []byte(copyValue)) || bytes.Contains(data, arrivalKey(arriving)) && contains(r.keys, arrivalKey(arriving)) {
			ofCopy = append(ofCopy, r.path)
		} else {
			others = append(others, r.path)
		}
	}
	return ofCopy, others
}

// use opens a store, and returns what one way of reading finds wrong with it.
func use(fs vfs.FS, read func(*Store)) error {
	s, err := Open(fs, "store", smallOptions)
	if err != nil {
		return err
	}
	defer s.Close()
	read(s)
	return s.Err()
}

func repair(fs vfs.FS) ([]SpaceID, error) {
	return Repair(fs, "store", smallOptions, func() error { return nil })
}

func expectOnlyTheCopyGone(t *testing.T, fs vfs.FS, before contents, what string) {
	t.Helper()
	s, err := Open(fs, "store", smallOptions)
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	defer s.Close()
	want := maps.Clone(before)
	want[arriving] = nil
	index, _, err := s.Saved()
	if err != nil || index != 3 || isDone(t, s, arriving) || !isDone(t, s, alsoArriving) || !maps.EqualFunc(contentsOf(t, s), want, maps.Equal) {
		t.Fatalf("%s: the store is not as it was, less the copy (%v)", what, err)
	}
	must(t, compact(s))
}

func TestDamageToACopyCostsOnlyThatCopy(t *testing.T) {
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole, rng, tried, noticed := crashfs.New(), rand.New(rand.NewPCG(1, 1)), 0, 0
			s := layout(t, whole)
			before := contentsOf(t, s)
			files, _ := tablesOf(t, s)
			try := func(what string, damage func(vfs.FS)) {
				fs := whole.CrashClone(vfs.CrashCloneCfg{})
				damage(fs)
				tried++
				found := use(fs, readers[rng.IntN(len(readers))])
				if found == nil { // that reader has no use for the block, but a verification must miss nothing
					found = use(fs, readBack)
				}
				erased, err := repair(fs)
				if found == nil && err == nil && len(erased) == 0 {
					return // the bit is in a footer's padding
				}
				if noticed++; !errors.Is(found, ErrDamaged) {
					t.Fatalf("%s: reading gave %v", what, found)
				}
				if err != nil || !slices.Equal(erased, []SpaceID{arriving}) {
					t.Fatalf("%s: erased %v: %v", what, erased, err)
				}
				expectOnlyTheCopyGone(t, fs, before, what)
			}
			for _, path := range files {
				data := readFile(t, whole, path)
				try(path+" is missing", func(fs vfs.FS) { must(t, fs.Remove(path)) })
				for _, length := range []int{0, len(data) / 2, len(data) - 1} {
					try(fmt.Sprint(path, " is cut at ", length), func(fs vfs.FS) { writeFile(t, fs, path, data[:length]) })
				}
				// The steps grow from the end, where the footer, the properties, the index and the filter are.
				for back := 1; back <= len(data); back += 1 + rng.IntN(2+back/8) {
					try(fmt.Sprint(path, " has a bit flipped at ", len(data)-back), func(fs vfs.FS) {
						flipped := slices.Clone(data)
						flipped[len(data)-back] ^= 1 << rng.IntN(8)
						writeFile(t, fs, path, flipped)
					})
				}
			}
			if t.Logf("%d files, %d faults, %d noticed", len(files), tried, noticed); noticed < tried*3/4 {
				t.Fatal("too few were noticed")
			}
		})
	}
}

// ruin flips a bit in a table's first block.
func ruin(t *testing.T, fs vfs.FS, path string) {
	data := readFile(t, fs, path)
	data[5] ^= 1
	writeFile(t, fs, path, data)
}

func readEverything(s *Store) {
	if snapshot, err := s.Pin(); err == nil {
		_, _ = snapshot.ReadPage(nil, 1<<30)
	}
}

func TestARepairLeavesDamageToAnOwnedSpaceToBeReported(t *testing.T) {
	for name, layout := range layouts {
		whole := crashfs.New()
		s := layout(t, whole)
		s.Own(alsoArriving)
		checkpoint(t, s, 4)
		ofCopy, others := tablesOf(t, s)
		for _, path := range others {
			for _, both := range []bool{false, true} {
				fs := whole.CrashClone(vfs.CrashCloneCfg{})
				if ruin(t, fs, path); both {
					ruin(t, fs, ofCopy[0])
				}
				erased, err := repair(fs)
				if err == nil {
					err = use(fs, readEverything)
				}
				if !errors.Is(err, ErrDamaged) || slices.Contains(erased, alsoArriving) || !both && len(erased) > 0 {
					t.Fatalf("%s: with %s damaged, %v were erased, and then: %v", name, path, erased, err)
				}
			}
		}
	}
}

func TestACrashDuringARepairIsHarmless(t *testing.T) {
	whole := crashfs.New()
	s := between(t, whole)
	before := contentsOf(t, s)
	files, _ := tablesOf(t, s)
	ruin(t, whole, files[0])

	var mu sync.Mutex
	var crashes []vfs.FS
	rng := rand.New(rand.NewPCG(1, 1))
	_, err := repair(errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for percent := 0; percent <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
			crashes = append(crashes, whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
		}
		return nil
	})))
	must(t, err)
	for i, fs := range crashes {
		_, err := repair(fs)
		must(t, err)
		expectOnlyTheCopyGone(t, fs, before, fmt.Sprint("crash ", i))
	}
}

// Whenever the power goes, a repair must not take a space for a copy that the checkpoint on the disk owns.
func TestASpaceThatACheckpointOwnsIsNeverListedAsACopy(t *testing.T) {
	whole := crashfs.New()
	must(t, between(t, whole).Close())
	var mu sync.Mutex
	var crashes []vfs.FS
	rng := rand.New(rand.NewPCG(1, 1))
	s := openSmall(t, errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
		}
		mu.Unlock()
		return nil
	})))
	s.Own(arriving)
	s.Drop(alsoArriving)
	checkpoint(t, s, 4)
	must(t, s.Close())
	for i, fs := range append(crashes, whole) {
		s := openSmall(t, fs)
		index, _, err := s.Saved()
		must(t, err)
		if index == 4 && len(s.copies.list()) > 0 || isDone(t, s, arriving) != (index == 3) || len(readAll(t, space(s, arriving))) < 300 {
			t.Fatalf("crash %d: checkpoint %d has the copies %v", i, index, s.copies.list())
		}
		must(t, s.Close())
	}
}

func TestADroppedCopyLeavesNoTableToBeDamaged(t *testing.T) {
	s := between(t, vfs.NewMem())
	s.Drop(arriving)
	checkpoint(t, s, 4)
	runs, err := s.listRuns(spaceRange(arriving))
	if must(t, err); len(runs) > 0 {
		t.Fatalf("%d tables are left", len(runs))
	}
}
