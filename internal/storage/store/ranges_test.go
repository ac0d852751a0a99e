package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/crashfs"
	"meridian/internal/testing/knownbug"
)

// There is no space for a compaction, so what is freed is freed by the checkpoint alone.
func TestADroppedRangeIsFreedOnAFullDisk(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Checkpoint)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	const tables, pairs = 32, 64
	for index := range uint64(tables) {
		for i := range pairs {
			_, _ = random.Read(value)
			s.Set(1, fmt.Appendf(nil, "d%02d %02d", index, i), value)
		}
		if index == 0 {
			s.Set(1, []byte("a"), []byte("before"))
		} else if index == tables-1 {
			s.Set(1, []byte("e"), []byte("after"))
		}
		checkpoint(t, s, index+1)
	}
	s.Set(1, []byte("d"), []byte("unwritten"))
	s.DropRanges(1, []Range{{[]byte("d"), []byte("e")}})
	if !s.Dropping() {
		t.Fatal("no checkpoint is wanted")
	}
	checkpoint(t, s, tables+1)
	if got := fmt.Sprint(readAll(t, space(s, 1))); got != "map[a:before e:after]" {
		t.Fatalf("the space has %.100s", got)
	}
	runs, err := s.listRuns(spaceRange(1))
	must(t, err)
	if len(runs) > 4 { // the first, the last, and both ends of the drop's own
		t.Fatalf("%d of %d tables are left", len(runs), tables)
	}
}

const dataBytes = 16 << 20

// writeAround gives a space much data between a few keys that are to be kept, in one checkpoint.
func writeAround(t *testing.T, s *Store) {
	s.Set(1, []byte("a"), []byte("before"))
	for i := range dataBytes >> 16 {
		s.Set(1, fmt.Appendf(nil, "d%03d", i), make([]byte, 1<<16))
	}
	s.Set(1, []byte("e"), []byte("after"))
	checkpoint(t, s, 1)
}

// expectDataFreed drops that data when there is no space for a compaction, and counts the bytes of the files.
func expectDataFreed(t *testing.T, s *Store, allow func(diskspace.Rank)) {
	onDisk := func() (size int64) {
		names, err := s.fs.List(s.dir)
		must(t, err)
		for _, name := range names {
			if info, err := s.fs.Stat(s.fs.PathJoin(s.dir, name)); err == nil {
				size += info.Size()
			}
		}
		return size
	}
	allow(diskspace.Checkpoint)
	before := onDisk()
	s.DropRanges(1, []Range{{[]byte("d"), []byte("e")}})
	checkpoint(t, s, 3)
	if got := fmt.Sprint(readAll(t, space(s, 1))); got != "map[a:before e:after]" {
		t.Fatalf("the space has %.100s", got)
	}
	must(t, s.Close()) // which waits until the tables have been removed
	if freed := before - onDisk(); freed < dataBytes-2*longStretchBytes {
		t.Fatalf("only %d of %d KiB were freed", freed>>10, dataBytes>>10)
	}
}

func TestTheBytesOfADroppedRangeAreFreedAfterAMoveOrARestore(t *testing.T) {
	source := openSmall(t, vfs.NewMem())
	writeAround(t, source)
	image, err := source.Pin()
	must(t, err)
	defer image.Close()
	for _, how := range []string{"move", "restore"} {
		t.Run(how, func(t *testing.T) {
			s, allow := openRankedWith(t, Options{})
			if how == "move" {
				in, err := s.Ingest(1)
				must(t, err)
				must(t, pump(in, -1, space(source, 1)))
				s.Own(1)
			} else {
				in, err := s.Restore(ImageID{Pin: 1})
				must(t, err)
				must(t, pump(in, -1, func(from []byte) (Page, error) { return image.ReadPage(from, 1<<20) }))
			}
			checkpoint(t, s, 2)
			expectDataFreed(t, s, allow)
		})
	}
}

func TestTheBytesOfADroppedRangeAreFreedFromACheckpointsTable(t *testing.T) {
	s, allow := openRankedWith(t, Options{})
	writeAround(t, s)
	expectDataFreed(t, s, allow)
}

func TestTheBytesOfADroppedRangeAreFreedFromACompactionsTables(t *testing.T) {
	const reserve = 512 << 20 // at which all of the data fits in one table
	fs := &gauge{FS: vfs.NewMem()}
	space := diskspace.New(fs, "store", reserve, nil)
	allow := func(rank diskspace.Rank) {
		fs.free.Store(diskspace.Usage{Reserve: reserve}.Only(rank))
		space.Measure()
	}
	allow(diskspace.Growth)
	s, err := Open(fs, "store", Options{Space: space})
	must(t, err)
	defer s.Close()
	writeAround(t, s)
	s.Set(1, []byte("a"), []byte("before")) // a table that overlaps all others, so that they are merged
	s.Set(1, []byte("e"), []byte("after"))
	checkpoint(t, s, 2)
	must(t, s.db.Compact(t.Context(), wholeRange.Start, wholeRange.End, false))
	must(t, s.Close()) // which waits until the old tables have been removed
	s, err = Open(fs, "store", Options{Space: space})
	must(t, err)
	defer s.Close()
	expectDataFreed(t, s, allow)
}

// S281.
func TestTheBytesOfADroppedRangeAreFreedThoughTheyWereWrittenBitByBit(t *testing.T) {
	dropWhatWasWrittenBitByBit(t, 1)
}

// Each table also holds a pair of another space.
func TestTheBytesOfADroppedRangeAreFreedThoughANeighbourWroteBesideThem(t *testing.T) {
	if knownbug.Open(t, "S281", `KiB were freed`) {
		return
	}
	dropWhatWasWrittenBitByBit(t, 2)
}

func dropWhatWasWrittenBitByBit(t *testing.T, spaces SpaceID) {
	s, allow := openRankedWith(t, Options{})
	allow(diskspace.Checkpoint)
	if !s.scheduler.takeIfFree() {
		t.Fatal("a compaction is running")
	}
	for i := range dataBytes >> 16 {
		s.Set(1, fmt.Appendf(nil, "d%03d", i), make([]byte, 1<<16))
		if i%4 == 3 {
			s.Set(1, []byte("a"), []byte("before"))
			for sp := range spaces {
				s.Set(sp+1, []byte("e"), []byte("after"))
			}
			allow(diskspace.Checkpoint)
			checkpoint(t, s, 1)
		}
	}
	expectDataFreed(t, s, allow)
}

func TestLongStretchesAloneMakeNoPile(t *testing.T) {
	s, _ := openRankedWith(t, Options{MaxPile: 8 * pilingShare})
	for sp := range SpaceID(12) {
		for i := range 20 {
			s.Set(sp+1, []byte{'d', byte(i)}, make([]byte, 1<<16))
		}
	}
	if !s.scheduler.takeIfFree() {
		t.Fatal("a compaction is running")
	}
	checkpoint(t, s, 1)
	runs, err := s.listRuns(sharedRange)
	must(t, err)
	if len(runs) != 2+4 { // the state's, the usual one, and half of what would be a pile
		t.Fatalf("the checkpoint wrote %d tables", len(runs))
	}
}

// The power goes before each sync of a checkpoint that cuts tables, beside all else that one can do to a space.
func TestACheckpointThatCutsTablesIsAllOrNothing(t *testing.T) {
	t.Parallel()
	const spaces = 6
	var mu sync.Mutex
	var crashes []vfs.FS
	var armed bool
	whole, rng := crashfs.New(), rand.New(rand.NewPCG(1, 1))
	fs := &gauge{FS: errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if armed && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			crashes = append(crashes, whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 3), RNG: rng}))
		}
		return nil
	}))}
	fs.free.Store(1 << 30)
	s, err := Open(fs, "store", Options{Space: diskspace.New(fs, "store", testReserve, nil)})
	must(t, err)
	defer s.Close()

	var want [3][spaces]map[string]string // by index and space
	write := func(index int, sp SpaceID, first byte, count, size int) {
		for i := range count {
			key, value := []byte{first, byte(i)}, append(make([]byte, size), first, byte(i), byte(index))
			s.Set(sp, key, value)
			want[index][sp][string(key)] = string(value)
		}
	}
	for sp := range SpaceID(spaces) {
		want[1][sp] = map[string]string{}
		write(1, sp, 'd', 40, 1)
		write(1, sp, 'f', 2, 1)
		want[2][sp] = maps.Clone(want[1][sp])
	}
	checkpoint(t, s, 1)

	s.Track([]Tracked{{Space: 4, KeepBytes: 1 << 30}})
	for _, sp := range []SpaceID{0, 2, 3, 4} {
		write(2, sp, 'a', 1, 1)
		write(2, sp, 'd', 20, 1<<16)
	}
	s.Drop(1)
	clear(want[2][1])
	s.DropRanges(3, []Range{{[]byte("f"), []byte("g")}})
	maps.DeleteFunc(want[2][3], func(key, _ string) bool { return key[0] == 'f' })
	write(2, 5, 'a', 1, 1)
	mu.Lock()
	armed = true
	mu.Unlock()
	checkpoint(t, s, 2)
	must(t, s.Close())

	seen := map[uint64]int{}
	for _, fs := range append(crashes, whole) {
		s, err := Open(fs, "store", Options{})
		must(t, err)
		index, _, err := s.Saved()
		must(t, err)
		for sp := range SpaceID(spaces) {
			if !maps.Equal(readAll(t, space(s, sp)), want[index][sp]) {
				t.Fatalf("space %d is not as it was at checkpoint %d", sp, index)
			}
		}
		seen[index]++
		must(t, s.Close())
	}
	if seen[1] < 8 || seen[2] == 0 {
		t.Fatalf("too few crashes, by the checkpoint that they left: %v", seen)
	}
}

// The power goes before each sync of an ingest that lands several tables at a time, and ends some in the middle of a page.
func TestACrashDuringAnIngestOfSeveralTablesIsHarmless(t *testing.T) {
	t.Parallel()
	source := openSmall(t, vfs.NewMem())
	for first, count := range map[byte]int{'a': 1, 'b': 20, 'c': 1, 'd': 36, 'e': 1} {
		for i := range count {
			source.Set(1, []byte{first, byte(i)}, append(make([]byte, 1<<16), first, byte(i)))
		}
	}
	checkpoint(t, source, 1)
	want := readAll(t, space(source, 1))
	image, err := source.Pin()
	must(t, err)
	defer image.Close()
	for _, how := range []string{"move", "restore"} {
		takeIn := func(fs vfs.FS) {
			s, err := Open(fs, "store", Options{IngestBytes: 5 << 19})
			must(t, err)
			defer s.Close()
			if how == "move" {
				in, err := s.Ingest(1)
				must(t, err)
				must(t, pump(in, -1, func(from []byte) (Page, error) { return source.ReadPage(1, from, 300<<10) }))
			} else if index, _, _ := s.Saved(); index == 0 {
				in, err := s.Restore(ImageID{Pin: 1})
				must(t, err)
				must(t, pump(in, -1, func(from []byte) (Page, error) { return image.ReadPage(from, 300<<10) }))
			}
			if !maps.Equal(readAll(t, space(s, 1)), want) {
				t.Fatalf("the %s is not whole", how)
			}
		}
		var mu sync.Mutex
		var crashes []vfs.FS
		whole, rng := crashfs.New(), rand.New(rand.NewPCG(1, 1))
		takeIn(errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 3), RNG: rng}))
			}
			return nil
		})))
		for i, fs := range crashes {
			takeIn(fs)
			crashes[i] = nil
		}
		t.Logf("%s: %d crashes", how, len(crashes))
	}
}
