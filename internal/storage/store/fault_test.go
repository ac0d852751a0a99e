package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/testing/crashfs"
	"meridian/internal/testing/slow"
)

var smallOptions = Options{CacheBytes: 16 << 10, BlockCacheBytes: 64 << 10, IngestBytes: 16 << 10}

func openSmall(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(fs, "store", smallOptions)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func space(s *Store, sp SpaceID) pageSource {
	return func(from []byte) (Page, error) { return s.ReadPage(sp, from, 4<<10) }
}

// pairsAt is what space 1 holds at a checkpoint of the scenario below.
func pairsAt(index uint64) map[string]string {
	pairs := map[string]string{}
	for n := index; n < 20*index; n++ {
		pairs[fmt.Sprint(n)] = strings.Repeat(fmt.Sprint(index), 100)
	}
	return pairs
}

func writePairs(s *Store, index uint64) {
	s.Delete(1, fmt.Append(nil, index-1))
	for k, v := range pairsAt(index) {
		s.Put(1, []byte(k), []byte(v))
	}
}

func sourceStore(t *testing.T) *Store {
	s := openSmall(t, vfs.NewMem())
	writePairs(s, 20)
	checkpoint(t, s, 20)
	return s
}

// scenario checkpoints often enough to start a compaction, takes in a copy, and stops at its first error.
func scenario(fs vfs.FS, source *Store) (saved uint64, copied bool) {
	s, err := Open(fs, "store", smallOptions)
	if err != nil {
		return 0, false
	}
	defer s.Close()
	for index := uint64(1); index <= 11; index++ {
		writePairs(s, index)
		c := s.Cut(index, [][]byte{be.AppendUint64(nil, index)})
		if c.Write() != nil {
			return saved, false
		}
		s.Finish(c)
		saved = index
	}
	in, err := s.Ingest(2)
	if err != nil {
		return saved, false
	}
	defer in.Close()
	return saved, pump(in, -1, space(source, 1)) == nil
}

// Each file operation in turn fails, then the power goes. The process must survive, and the disk
// must hold a whole checkpoint no older than the last that was confirmed.
func TestEveryFileOperationFails(t *testing.T) {
	slow.Only(t)
	source := sourceStore(t)
	rng := rand.New(rand.NewPCG(1, 1))
	for target, reached := int32(1), true; reached; target++ {
		var count atomic.Int32
		mem := crashfs.New()
		saved, copied := scenario(errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if count.Add(1) == target {
				return errorfs.ErrInjected
			}
			return nil
		})), source)
		reached = count.Load() >= target

		s, err := Open(mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(target%3), RNG: rng}), "store", smallOptions)
		if err != nil {
			t.Fatalf("after operation %d failed: %v", target, err)
		}
		index, _, err := s.Saved()
		must(t, err)
		if index < saved || !maps.Equal(readAll(t, space(s, 1)), pairsAt(index)) {
			t.Fatalf("after operation %d failed: checkpoint %d is not whole, or is older than %d", target, index, saved)
		}
		in, err := s.Ingest(2)
		must(t, err)
		// The record must name exactly the pairs that the disk has.
		p, before := in.Progress(), pairsAt(20)
		maps.DeleteFunc(before, func(key, _ string) bool { return !p.Done && key >= string(p.Next) })
		if copied && !p.Done || !maps.Equal(readAll(t, space(s, 2)), before) {
			t.Fatalf("after operation %d failed: the copy doesn't match its record %+v", target, p)
		}
		must(t, pump(in, -1, space(source, 1)))
		if !maps.Equal(readAll(t, space(s, 2)), pairsAt(20)) {
			t.Fatalf("after operation %d failed: the resumed copy is wrong", target)
		}
		must(t, s.Close())
	}
}

// Each start replaces Pebble's manifest, and a crash may keep any of the directory's unsynced changes.
func TestCrashDuringOpen(t *testing.T) {
	whole := crashfs.New()
	s := openSmall(t, whole)
	writePairs(s, 1)
	checkpoint(t, s, 1)
	must(t, s.Close())

	var mu sync.Mutex
	var crashes []vfs.FS
	rng := rand.New(rand.NewPCG(1, 1))
	s = openSmall(t, errorfs.Wrap(whole, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			mu.Lock()
			defer mu.Unlock()
			for range 16 {
				crashes = append(crashes, whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
			}
		}
		return nil
	})))
	checkpoint(t, s, 1)
	must(t, s.Close())
	for _, fs := range crashes {
		must(t, verify(t, fs))
	}
}

func TestRestoreResumesAfterCrash(t *testing.T) {
	snap, err := sourceStore(t).Pin()
	must(t, err)
	pages := func(from []byte) (Page, error) { return snap.ReadPage(from, 4<<10) }

	fs := crashfs.New()
	s := openSmall(t, fs)
	s.Put(9, []byte("old"), nil)
	checkpoint(t, s, 1)
	stale := s.Cut(2, nil)
	in, err := s.Restore(ImageID{Pin: 7})
	must(t, err)
	if err := stale.Write(); !errors.Is(err, ErrClosed) {
		t.Fatalf("a checkpoint from before the restore was written: %v", err)
	}
	s.Finish(stale)
	must(t, pump(in, 7, pages))
	in.Close()

	for id, resumes := range map[uint64]bool{7: true, 8: false} {
		s := openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		index, _, err := s.Saved()
		if got, ok := s.Restoring(); err != nil || index != 0 || !ok || got.Pin != 7 {
			t.Fatalf("mid-restore: saved %d (%v), restoring %d (%v)", index, err, got, ok)
		}
		in, err := s.Restore(ImageID{Pin: id})
		must(t, err)
		if (in.Progress().Next != nil) != resumes {
			t.Fatalf("restore %d starts from %+v", id, in.Progress())
		}
		must(t, pump(in, -1, pages))
		index, _, err = s.Saved()
		must(t, err)
		if _, old := s.Get(9, []byte("old")); old || index != 20 || !maps.Equal(readAll(t, space(s, 1)), pairsAt(20)) {
			t.Fatalf("restore %d ended at index %d with the wrong pairs", id, index)
		}
	}
}

func TestSnapshotOutlivesChanges(t *testing.T) {
	s := sourceStore(t)
	snap, err := s.Pin()
	must(t, err)
	s.Drop(1)
	checkpoint(t, s, 21)
	pairs := readAll(t, func(from []byte) (Page, error) { return snap.ReadSpace(1, from, 999) })
	value, _, err := snap.Get(1, []byte("20"))
	must(t, err)
	state, err := snap.State()
	must(t, err)
	if be.Uint64(state) != 20 || !maps.Equal(pairs, pairsAt(20)) || string(value) != pairs["20"] {
		t.Fatal("the snapshot changed")
	}
	must(t, s.Close())
	if _, err := snap.ReadPage(nil, 1); !errors.Is(err, ErrClosed) {
		t.Fatalf("reading a closed store's snapshot: %v", err)
	}
}

func TestIngestRacingDropLeavesNothing(t *testing.T) {
	source, s := sourceStore(t), openSmall(t, vfs.NewMem())
	for sp := range SpaceID(30) {
		var wg sync.WaitGroup
		started := make(chan struct{})
		wg.Go(func() {
			in, err := s.Ingest(sp)
			if err == nil {
				defer in.Close()
				err = pump(in, int(sp)/2, space(source, 1))
			}
			if close(started); err == nil {
				err = pump(in, -1, space(source, 1))
			}
			if err != nil && !errors.Is(err, ErrDropped) {
				t.Error(err)
			}
		})
		<-started
		s.Drop(sp)
		checkpoint(t, s, 1)
		wg.Wait()
		if _, err := s.Ingest(sp); !errors.Is(err, ErrDropped) {
			t.Fatalf("a late intake: %v", err)
		}
		if _, _, found, _ := s.readProgress(arrivalKey(sp)); found || len(readAll(t, space(s, sp))) > 0 {
			t.Fatalf("space %d was left behind", sp)
		}
	}
}

func TestDropReturnsTheDisk(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{IngestBytes: 1 << 20})
	must(t, err)
	defer s.Close()
	fillSpace(t, s, 1, 2*exciseBytes/benchValueBytes)
	s.Get(1, benchKey(nil, 0))
	s.Drop(1)
	checkpoint(t, s, 1)
	if live := s.db.Metrics().Total().TablesSize; live > exciseBytes/16 {
		t.Fatalf("%d bytes are still live", live)
	}
}

func TestBadPagesAreRefused(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	in, err := s.Ingest(1)
	must(t, err)
	defer in.Close()
	pair := func(page []byte, key string) []byte { return AppendPair(page, []byte(key), nil) }
	must(t, in.Add(Page{Pairs: pair(nil, "b"), Next: []byte("d")}, 0))
	for name, page := range map[string][]byte{
		"before the start": pair(nil, "c"),
		"past the next":    pair(nil, "x"),
		"repeated":         pair(pair(nil, "e"), "e"),
		"cut short":        pair(nil, "e")[:2],
	} {
		if err := in.Add(Page{Pairs: page, Next: []byte("x")}, 0); !errors.Is(err, ErrBadPage) {
			t.Errorf("%s: %v", name, err)
		}
	}
	must(t, in.Add(Page{Pairs: pair(nil, "d")}, 0))
	if p, err := s.Arrived(1); err != nil || !p.Done || len(readAll(t, space(s, 1))) != 2 {
		t.Fatalf("arrived: %+v, %v", p, err)
	}
}

// Whichever file rots, the store says so or gives right answers. The exception is the manifest's
// last record, which looks like a crash before the last checkpoint.
func TestDamageIsReported(t *testing.T) {
	whole := crashfs.New()
	s := openSmall(t, whole)
	for index := uint64(1); index <= 4; index++ {
		writePairs(s, index)
		checkpoint(t, s, index)
	}
	must(t, s.Close())
	names, err := whole.List("store")
	must(t, err)
	rng, reported := rand.New(rand.NewPCG(1, 1)), 0
	for _, name := range names {
		for round := range 20 {
			fs := whole.CrashClone(vfs.CrashCloneCfg{})
			if round > 0 {
				flipByte(t, fs, "store/"+name, rng)
			} else {
				must(t, fs.Remove("store/"+name))
			}
			if err := verify(t, fs); errors.Is(err, ErrDamaged) {
				reported++
			} else if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
	if reported == 0 {
		t.Fatal("no damage was noticed")
	}
}

func flipByte(t *testing.T, fs vfs.FS, path string, rng *rand.Rand) {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	if len(data) > 0 {
		data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
		_, err = f.WriteAt(data, 0)
		must(t, err)
	}
}

func verify(t *testing.T, fs vfs.FS) error {
	s, err := Open(fs, "store", smallOptions)
	if err != nil {
		return err
	}
	defer s.Close()
	index, _, err := s.Saved()
	if err != nil {
		return err
	}
	for k, v := range pairsAt(index) {
		if got, _ := s.Get(1, []byte(k)); s.Err() == nil && string(got) != v {
			t.Fatalf("key %s has the wrong value", k)
		}
	}
	return s.Err()
}

func TestOpenRefuses(t *testing.T) {
	fs := vfs.NewMem()
	s := openSmall(t, fs)
	if _, err := Open(fs, "store", smallOptions); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("opening a store that is in use: %v", err)
	}
	must(t, s.Close())
	must(t, fs.Rename("store/"+formatName, "store/"+formatPrefix+"99"))
	if _, err := Open(fs, "store", smallOptions); !errors.Is(err, ErrFormat) {
		t.Fatalf("opening a later format: %v", err)
	}
}

func TestAStoreOfTheFormerFormatIsOpenedAndMarkedAnew(t *testing.T) {
	fs := vfs.NewMem()
	must(t, openSmall(t, fs).Close())
	must(t, fs.Rename("store/"+formatName, "store/"+formerFormat))
	must(t, openSmall(t, fs).Close())
	if names, _ := fs.List("store"); !slices.Contains(names, formatName) || slices.Contains(names, formerFormat) {
		t.Errorf("the folder has %v", names)
	}
}

func TestLargeStateOnRealDisk(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(vfs.Default, dir, Options{})
	must(t, err)
	parts := [][]byte{bytes.Repeat([]byte("a"), statePieceBytes+1), bytes.Repeat([]byte("b"), 2*statePieceBytes-1)}
	must(t, s.Cut(5, parts).Write())
	must(t, s.Close())
	s, err = Open(vfs.Default, dir, Options{})
	must(t, err)
	defer s.Close()
	if index, state, err := s.Saved(); err != nil || index != 5 || !bytes.Equal(state, bytes.Join(parts, nil)) {
		t.Fatalf("saved %d with %d bytes: %v", index, len(state), err)
	}
}

func FuzzPage(f *testing.F) {
	f.Add(AppendPair(AppendPair(nil, nil, []byte("v")), []byte("k"), nil), []byte("l"))
	f.Add(AppendPair(nil, savedKey, []byte("short")), []byte{})
	f.Add(bytes.Repeat([]byte{0xff}, 12), []byte{})
	f.Fuzz(func(t *testing.T, page, next []byte) {
		s := openSmall(t, vfs.NewMem())
		in, err := s.Restore(ImageID{Pin: 1})
		must(t, err)
		defer in.Close()
		if len(next) == 0 {
			next = nil
		}
		if err := in.Add(Page{Pairs: page, Next: next}, 0); err != nil && !errors.Is(err, ErrBadPage) {
			t.Fatal(err)
		}
		if _, _, err := s.Saved(); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		_, _, _ = decodeProgress(page)
	})
}
