package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/crashfs"
)

// A replicaOfSource applies the same writes as its peers, and checkpoints at moments of its own.
type replicaOfSource struct {
	*Store
	fs    *crashfs.FS
	saved uint64
}

const trackedSpace = 5

func (r *replicaOfSource) save(t *testing.T, index uint64) {
	checkpoint(t, r.Store, index)
	r.saved = index
}

// The copy takes each page from any of three replicas, and any of the four stores may lose power in between.
func TestRoundsFromSeveralReplicasAddUpToTheSource(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 1))
		restart := func(r *replicaOfSource) {
			r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
			r.Store = openSmall(t, r.fs)
			r.Track([]Tracked{{Space: trackedSpace, KeepBytes: math.MaxInt64}})
		}
		var all [4]*replicaOfSource
		for i := range all {
			all[i] = &replicaOfSource{fs: crashfs.New()}
			restart(all[i])
		}
		sources, destination := all[:3], all[3]
		want, index := map[string]string{}, uint64(0)
		write := func() {
			index++
			for range 20 {
				key, value := fmt.Sprint(rng.IntN(500)), strings.Repeat(fmt.Sprint(index), rng.IntN(60))
				deletes := rng.IntN(4) == 0
				if want[key] = value; deletes {
					delete(want, key)
				}
				for _, r := range sources {
					r.Set(trackedSpace-1, []byte(key), nil) // its neighbours' tables must stay apart
					r.Set(trackedSpace+1, []byte(key), nil)
					if r.Set(trackedSpace, []byte(key), []byte(value)); deletes {
						r.Unset(trackedSpace, []byte(key))
					}
				}
			}
		}
		for range 40 {
			write()
		}
		const last = 100
		in, err := destination.Ingest(9)
		must(t, err)
		for caching := CacheValues; !in.Progress().Done; {
			if seed%2 == 1 {
				caching = Caching(rng.IntN(int(CacheHotKeys) + 1))
			}
			in.Warm(caching)
			if index < last {
				write()
			}
			in.KeepSum()
			r, at := sources[rng.IntN(len(sources))], in.Progress()
			if r.saved < index && (r.saved == 0 || r.saved < at.Since || rng.IntN(3) == 0) {
				if r.save(t, index); rng.IntN(8) == 0 {
					restart(r)
				}
			}
			page, err := r.ReadPage(trackedSpace, at.Next, 3000)
			if at.Since != 0 {
				page, err = r.ReadChanges(trackedSpace, at.Since, at.Oldest*uint64(min(1, len(at.Next))), at.Next, nil, 3000)
			}
			must(t, err)
			must(t, in.Add(page, last))
			if rng.IntN(20) == 0 {
				restart(destination)
				in, err = destination.Ingest(9)
				must(t, err)
			}
		}
		if got := readAll(t, space(destination.Store, 9)); !maps.Equal(got, want) {
			t.Fatalf("seed %d: the copy has %d pairs, the source %d, or they differ", seed, len(got), len(want))
		}
		var sum Sum
		for key, value := range want {
			sum = sum.Plus(SumOf([]byte(key), []byte(value)))
		}
		if kept, err := destination.Arrived(9); err != nil || !kept.HasSum || kept.Sum != sum {
			t.Fatalf("seed %d: the copy adds up to %+v, and its record is %+v: %v", seed, sum, kept, err)
		}
		// The cache that the ingest filled must agree, and go when its space does.
		destination.Adopt(9)
		adopted := len(destination.parts) > Parts
		for n := range 500 {
			value, ok := destination.Get(9, fmt.Append(nil, n))
			if wanted, present := want[fmt.Sprint(n)]; ok != present || string(value) != wanted {
				t.Fatalf("seed %d: the cache has %q for key %d, not %q", seed, value, n, wanted)
			}
		}
		destination.Drop(9)
		if checkpoint(t, destination.Store, 1); adopted && destination.room.bytes.Load() != 0 {
			t.Fatalf("seed %d: the cache still counts %d bytes", seed, destination.room.bytes.Load())
		}
	}
}

func TestChangesThatAreNotKeptAreNotPassedOffAsComplete(t *testing.T) {
	fs := vfs.NewMem()
	s := openSmall(t, fs)
	for index := uint64(1); index <= 6; index++ {
		if index == 3 {
			s.Track([]Tracked{{Space: 1, KeepBytes: 2 * leastIncrementBytes}})
		}
		writePairs(s, index)
		checkpoint(t, s, index)
	}
	for since, kept := range map[uint64]bool{1: false, 3: false, 4: true, 6: true, 7: false} {
		if _, err := s.ReadChanges(1, since, 0, nil, nil, 1<<20); errors.Is(err, ErrForgotten) == kept {
			t.Errorf("the changes since %d: %v", since, err)
		}
	}
	s.Track(nil)
	checkpoint(t, s, 7)
	names, err := fs.List("store")
	if must(t, err); strings.Contains(strings.Join(names, " "), IncrementSuffix) {
		t.Errorf("files are left: %v", names)
	}
}

// An inodeDisk has a size, and may have no inode left for an increment.
type inodeDisk struct {
	vfs.FS
	bytes     uint64
	exhausted bool
}

func (d *inodeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.bytes, AvailBytes: 1 << 30}, nil
}

func (d *inodeDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, IncrementSuffix) && d.exhausted {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func (d *inodeDisk) increments(t *testing.T) int {
	names, err := d.List("store")
	must(t, err)
	return strings.Count(strings.Join(names, " "), IncrementSuffix)
}

// openWithStaged tracks the spaces from 1 on.
func (d *inodeDisk) openWithStaged(t *testing.T, spaces SpaceID) *Store {
	s, err := Open(d, "store", Options{Space: diskspace.New(d, "store", testReserve, nil)})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	var tracked []Tracked
	for sp := range spaces {
		tracked = append(tracked, Tracked{Space: sp + 1, KeepBytes: 64 << 20, Staged: true})
	}
	s.Track(tracked)
	return s
}

// S1801.
func TestASpaceThatDoesNotChangeKeepsOneIncrement(t *testing.T) {
	d := &inodeDisk{FS: vfs.NewMem(), bytes: 1 << 30}
	s := d.openWithStaged(t, 2)
	for index := uint64(1); index <= 20; index++ {
		if index == 10 {
			s.Set(1, []byte("key"), nil)
		}
		checkpoint(t, s, index)
	}
	if files := d.increments(t); files != 3+1 {
		t.Errorf("there are %d increments", files)
	}
	must(t, s.Close())
	s = d.openWithStaged(t, 2)
	for since := uint64(1); since <= 20; since++ {
		if page, err := s.ReadChanges(1, since, 0, nil, nil, 1<<20); err != nil || page.Index != 20 || len(page.Pairs) > 0 != (since < 10) {
			t.Errorf("the changes since %d are %+v: %v", since, page, err)
		}
	}
}

func TestStagedSpacesKeepNoMoreIncrementsThanTheirDiskHasRoomFor(t *testing.T) {
	const most = 40
	d := &inodeDisk{FS: vfs.NewMem(), bytes: most * leastIncrementBytes}
	s := d.openWithStaged(t, 10)
	for index := uint64(1); index <= 20; index++ {
		for sp := range SpaceID(10) {
			s.Set(sp+1, []byte("key"), []byte{byte(index)})
		}
		checkpoint(t, s, index)
	}
	if files := d.increments(t); files > most {
		t.Errorf("there are %d increments", files)
	}
	for since, kept := range map[uint64]bool{15: false, 16: true} {
		if _, err := s.ReadChanges(1, since, 0, nil, nil, 1<<20); errors.Is(err, ErrForgotten) == kept {
			t.Errorf("the changes since %d: %v", since, err)
		}
	}
}

func TestACheckpointLandsThoughItsIncrementsDoNotFit(t *testing.T) {
	d := &inodeDisk{FS: vfs.NewMem(), bytes: 1 << 30}
	s := d.openWithStaged(t, 2)
	for index := uint64(1); index <= 4; index++ {
		d.exhausted = index == 3
		s.Set(1, []byte("key"), []byte{byte(index)})
		if checkpoint(t, s, index); d.exhausted && d.increments(t) > 0 {
			t.Errorf("%d increments are left", d.increments(t))
		}
	}
	for since, kept := range map[uint64]bool{1: false, 2: false, 3: true} {
		if _, err := s.ReadChanges(1, since, 0, nil, nil, 1<<20); errors.Is(err, ErrForgotten) == kept {
			t.Errorf("the changes since %d: %v", since, err)
		}
	}
}
