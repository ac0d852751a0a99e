package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// interrupt fetches so many bytes of a delta, and then cuts the power. It returns the count of the tables that are written from then on.
func (w *twin) interrupt(t *testing.T, peer twin, plan Plan, after int) *atomic.Int64 {
	in, err := w.Install(plan)
	must(t, err)
	peer.diesAfter = after
	if _, err := peer.pull(in, plan); err != nil && !errors.Is(err, errDied) {
		t.Fatal(err)
	}
	w.fs = w.fs.CrashClone(vfs.CrashCloneCfg{})
	in.Close()
	tables := new(atomic.Int64)
	w.open(t, errorfs.Wrap(w.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, stagedSuffix) {
			tables.Add(1)
		}
		return nil
	})))
	return tables
}

const grownBytes = 400 << 10

// grownTwins returns two, and the second has since written grownBytes.
func grownTwins(t *testing.T) (behind, peer *twin) {
	behind, peer = newTwin(t), newTwin(t)
	behind.run(t, 1, 0, 40, 10)
	peer.run(t, 1, 0, 40, 10)
	for n := range grownBytes >> 9 {
		peer.put(2, fmt.Sprintf("grown %04d", n), strings.Repeat(fmt.Sprintf("%04d", n), 128))
	}
	peer.save(t, 41)
	return behind, peer
}

// P4315
func TestADeltaResumesAfterAPowerCutWithALaterCheckpoint(t *testing.T) {
	for _, plan := range []Plan{{Since: 40}, {}} {
		behind, peer := grownTwins(t)
		behind.interrupt(t, *peer, plan, grownBytes/2)
		tables := behind.interrupt(t, *peer, plan, grownBytes/2)
		peer.put(2, "grown 0100", "another value")
		peer.remove(2, "grown 0200")
		peer.put(2, "grown 0300 and a half", "x")
		peer.save(t, 42)
		_, size := behind.take(t, peer, plan, behind.Install)
		if all := int64(grownBytes / behind.ingestBytes); size > grownBytes/2 || tables.Load() > all/2 {
			t.Errorf("%+v: %d bytes of %d were sent, and %d tables of %d written", plan, size, grownBytes, tables.Load(), all)
		}
		if behind.expectSame(t, peer); behind.FetchedBytes() != 0 {
			t.Errorf("%+v: %d bytes are left over", plan, behind.FetchedBytes())
		}
	}
}

func TestADeltaEndsInThePeersStateWhateverWasFetchedBefore(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		behind, peer, source := newTwin(t), newTwin(t), sourceStore(t)
		behind.run(t, seed, 0, 2, 1)
		peer.run(t, seed, 0, 2, 1)
		for index := uint64(2); index < 14; index += 3 {
			behind.ingestBytes = 1 << (9 + rng.IntN(4))
			if rng.IntN(2) == 0 {
				fetch(t, peer.Store, SpaceID(20+index), source)
			}
			peer.run(t, seed, index, index+3, 2)
			behind.interrupt(t, *peer, Plan{Since: uint64(2 * rng.IntN(2))}, 1+rng.IntN(60<<10))
		}
		if behind.FetchedBytes() == 0 {
			t.Fatal("nothing was kept")
		}
		behind.take(t, peer, Plan{Since: 2}, behind.Install)
		behind.expectSame(t, peer)
	}
}

func TestADamagedFetchedTableCostsOnlyItsFetching(t *testing.T) {
	behind, peer := grownTwins(t)
	plan := Plan{Since: 40}
	behind.interrupt(t, *peer, plan, grownBytes/2)
	file, err := behind.fs.OpenReadWrite(behind.fetched.runs[1].path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), 100)
	must(t, errors.Join(err, file.Close()))
	behind.take(t, peer, plan, behind.Install)
	behind.expectSame(t, peer)
}

// FuzzInstall gives an install any page, and a sender any outline. Neither store may fail, and no other state may be landed.
func FuzzInstall(f *testing.F) {
	peer, start := newTwin(f), newTwin(f)
	for _, w := range []*twin{peer, start} {
		for sp := SpaceID(3); sp <= 6; sp++ {
			w.put(sp, "kept", "value")
			w.put(sp, "gone", "value")
		}
		w.save(f, 1)
	}
	peer.remove(4, "gone")
	peer.put(5, "kept", "changed")
	peer.put(7, "new", "value")
	peer.save(f, 2)
	snapshot, err := peer.Pin()
	must(f, err)
	delta, err := snapshot.Delta(1, nil)
	must(f, err)
	in, err := start.Install(Plan{Since: 1})
	must(f, err)
	for _, outline := range []Page{in.Outline(1 << 20), {}} {
		page, err := delta.ReadPage(nil, outline, 1<<20)
		must(f, err)
		f.Add(page.Pairs, outline.Pairs, []byte(nil))
		f.Add(page.Pairs, outline.Pairs, appendDataKey(nil, 5, []byte("k")))
	}
	in.Close()
	f.Fuzz(func(t *testing.T, pairs, outline, from []byte) {
		_, _ = delta.ReadPage(from, Page{Pairs: outline}, 100)
		_, _, _ = Abridge(pairs, outline)
		w := new(twin)
		w.open(t, start.fs.CrashClone(vfs.CrashCloneCfg{}))
		in, err := w.Install(Plan{Since: 1})
		must(t, err)
		defer in.Close()
		_, _ = in.Expand(pairs, outline)
		if in.Add(Page{Pairs: pairs}) == nil && len(in.Wrong()) == 0 {
			must(t, in.Land())
			landed, err := w.Pin()
			must(t, err)
			totals, err := landed.Totals()
			must(t, err)
			for sp := SpaceID(1); sp <= lastSpace; sp++ {
				if sum, _, err := landed.Sum(sp, nil, 1<<20, nil); err != nil || sum != totals[sp] && !w.copies.has(sp) {
					t.Fatalf("space %d adds up to %v, not %v: %v", sp, sum, totals[sp], err)
				}
			}
		}
		must(t, errors.Join(w.Err(), peer.Err()))
	})
}
