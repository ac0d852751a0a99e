package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"meridian/internal/testing/crashfs"
)

var smallOptions = Options{SegmentBytes: 1 << 10}

func openSmall(t *testing.T, fs vfs.FS) *Log {
	t.Helper()
	l, err := Open(fs, testDir, smallOptions)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func entry(index uint64, size int) Entry {
	return Entry{index, 1, bytes.Repeat([]byte{byte(index)}, size)}
}

// extend flushes entries one at a time, committing each.
func extend(t *testing.T, l *Log, entries int) {
	for range entries {
		l.Append([]Entry{entry(l.Last()+1, 100)})
		l.SetState(State{Term: l.Last(), Vote: 1, Commit: l.Last()})
		must(t, l.Pending().Flush())
	}
}

func edit(t *testing.T, fs vfs.FS, name string, change func([]byte)) {
	f, err := fs.OpenReadWrite(testDir+"/"+name, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	change(data)
	must(t, bufferedFile{f}.writeDurably(data, 0))
}

func rot(t *testing.T, fs vfs.FS, s slot) {
	edit(t, fs, s.segment.name, func(data []byte) { data[s.offset+s.size-1] ^= 1 })
}

func crash(fs *crashfs.FS) *crashfs.FS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func TestDamageKeepsThePrefixUntilHealed(t *testing.T) {
	whole := crashfs.New()
	original := openSmall(t, whole)
	extend(t, original, 20)
	original.Truncate(6)
	extend(t, original, 10)
	want := look(t, original)

	for i, s := range original.slots[:len(original.slots)-1] {
		fs := crash(whole)
		rot(t, fs, s)
		l := openSmall(t, fs)
		got := look(t, l)
		if !l.Damaged() || !slices.EqualFunc(got.entries, want.entries[:i], sameEntry) ||
			got.state != (State{Term: 30, Vote: 1, Commit: got.last()}) {
			t.Fatalf("with entry %d rotten, the log is %v (damaged: %v)", want.entries[i].Index, got, l.Damaged())
		}
		extend(t, l, 40)
		if fs = crash(fs); !openSmall(t, crash(fs)).Damaged() {
			t.Fatal("a restart forgot the damage")
		}
		l = openSmall(t, fs)
		l.Healed()
		must(t, l.Pending().Flush())
		if again := openSmall(t, crash(fs)); again.Damaged() || again.Last() != got.last()+40 {
			t.Fatalf("the healed log is %v (damaged: %v)", look(t, again), again.Damaged())
		}
	}
}

func TestDamageDoesNotCommitReplacedEntries(t *testing.T) {
	fs := crashfs.New()
	l := openSmall(t, fs)
	l.Append([]Entry{entry(1, 10), entry(2, 10)})
	l.SetState(State{Term: 1, Commit: 1})
	must(t, l.Pending().Flush())
	l.Append([]Entry{{Index: 2, Term: 2}})
	must(t, l.Pending().Flush())
	extend(t, l, 1)
	rot(t, fs, l.slots[1])
	if got := look(t, openSmall(t, crash(fs))); got.state.Commit != 1 {
		t.Fatalf("the log is %v", got)
	}
}

func TestLostFilesAreDamage(t *testing.T) {
	whole := crashfs.New()
	l := openSmall(t, whole)
	extend(t, l, 12)
	for _, name := range []string{labelName, l.segments[0].name, l.segments[1].name} {
		fs := crash(whole)
		must(t, fs.Remove(testDir+"/"+name))
		if !openSmall(t, fs).Damaged() || !openSmall(t, crash(fs)).Damaged() {
			t.Errorf("the loss of %s went unnoticed", name)
		}
	}
}

func TestDamageAfterOpen(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(t, fs)
	extend(t, l, 5)
	rot(t, fs, l.slots[1])
	if _, err := l.Entries(1, 5, 1<<20); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading a rotten entry: %v", err)
	}
}

// An Open that fails or crashes at any step, even while recording damage, must not hide the damage.
func TestEveryOperationOfOpenFails(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, harm := range []string{"new", "none", "entry", "label"} {
		start := crashfs.New()
		if harm != "new" {
			l := openSmall(t, start)
			extend(t, l, 10)
			if harm == "entry" {
				rot(t, start, l.slots[4])
			} else if harm == "label" {
				edit(t, start, labelName, func(data []byte) { data[20]++ })
			}
		}
		reference := openSmall(t, crash(start))
		for target, count := 1, 1; count >= target-1; target++ {
			fs := crash(start)
			count = 0
			if l, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if count++; count == target {
					return errorfs.ErrInjected
				}
				return nil
			})), testDir, smallOptions); err == nil {
				l.Close()
			}
			l := openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
			if got := look(t, l); l.Damaged() != reference.Damaged() || !got.equal(look(t, reference)) {
				t.Fatalf("%s, operation %d: the log is %v (damaged: %v)", harm, target, got, l.Damaged())
			}
		}
	}
}

func TestUnknownFormat(t *testing.T) {
	fs := vfs.NewMem()
	must(t, openSmall(t, fs).Close())
	edit(t, fs, labelName, func(label []byte) {
		label[8]++
		le.PutUint64(label, xxh3.Hash(label[8:24]))
	})
	if _, err := Open(fs, testDir, smallOptions); !errors.Is(err, ErrFormat) {
		t.Fatal(err)
	}
}

func TestCommitAloneIsNotWritten(t *testing.T) {
	l := openSmall(t, vfs.NewMem())
	if l.SetState(State{Commit: 1}); l.Pending() != nil {
		t.Fatal("a batch was made")
	}
}

// All three lanes run at once, on a real disk, whose use must stay bounded.
func TestLanesOnRealDisk(t *testing.T) {
	dir := t.TempDir()
	o := Options{SegmentBytes: 64 << 10, TailBytes: 16 << 10, Direct: true}
	l, err := Open(vfs.Default, dir, o)
	must(t, err)
	batches, spare := make(chan *Batch, 2), make(chan struct{}, 1)
	var lanes sync.WaitGroup
	lanes.Go(func() {
		for b := range batches {
			if err := b.Flush(); err != nil {
				t.Error(err)
			}
		}
	})
	lanes.Go(func() {
		for range spare {
			if err := l.Prepare(); err != nil {
				t.Error(err)
			}
		}
	})
	for index := uint64(1); index <= 300; index++ {
		size := int(index * 37)
		if index == 100 {
			size = 20 << 20
		}
		l.Append([]Entry{entry(index, size)})
		l.Truncate(max(index, 30) - 30)
		batches <- l.Pending()
		if base, _ := l.Base(); index%10 == 0 {
			_, err := l.Entries(base+1, index+1, 1<<30)
			must(t, err)
		}
		if l.NeedsSpare() && len(spare) == 0 {
			spare <- struct{}{}
		}
	}
	close(batches)
	close(spare)
	lanes.Wait()
	want := look(t, l)
	must(t, l.Close())
	if names, _ := vfs.Default.List(dir); len(names) > 25 {
		t.Errorf("%d files are left", len(names))
	}
	for _, o.Direct = range []bool{true, false} {
		l, err = Open(vfs.Default, dir, o)
		must(t, err)
		if got := look(t, l); !got.equal(want) || l.Damaged() {
			t.Errorf("the log is %v, want %v", got, want)
		}
		must(t, l.Close())
	}
}

// FuzzSegment reseals the first header, so that the fuzzer gets past its checksum.
func FuzzSegment(f *testing.F) {
	seed := make([]byte, 512)
	first := encodeFrame(seed, 0, header{Number: 1, Oldest: 1, FirstIndex: 1}, []Entry{entry(1, 9), entry(2, 0)})
	encodeFrame(seed[256:], 0, header{Number: 2, Previous: 1, Link: first.Seal, Oldest: 1, OldestSeal: uint64(first.Seal), FirstIndex: 2}, []Entry{entry(2, 5)})
	f.Add(seed)
	f.Add(seed[:130])
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		must(t, openSmall(t, fs).Close())
		edit(t, fs, labelName, func(label []byte) {
			clear(label[16:])
			le.PutUint64(label, xxh3.Hash(label[8:24]))
		})
		if data = bytes.Clone(data); len(data) >= headerBytes {
			le.PutUint64(data, xxh3.HashSeed(data[8:headerBytes], 0))
		}
		must(t, (&disk{fs: fs, dir: testDir}).writeFile("00000001.segment", data))
		l := openSmall(t, fs)
		if base, _ := l.Base(); base < 1<<63 {
			look(t, l)
		}
	})
}
