package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// changeDisk changes a key as no checkpoint would, and with a nil value deletes it.
func changeDisk(t *testing.T, s *Store, key, value []byte) {
	table := s.newTable(CategoryIngest)
	table.change(key, value, value != nil)
	must(t, s.ingest(pebble.KeyRange{}, nil, table))
}

// asOfFormat27 leaves the checkpoint only the totals that were claimed.
func (w *twin) asOfFormat27(t *testing.T) {
	changeDisk(t, w.Store, completeKey, nil)
	for sp := SpaceID(lastService + 1); sp <= lastSpace; sp++ {
		changeDisk(t, w.Store, totalKey(sp), nil)
	}
}

func expectTotals(t *testing.T, s *Store, spaces ...SpaceID) {
	t.Helper()
	snapshot, err := s.Pin()
	must(t, err)
	defer snapshot.Close()
	want := map[SpaceID]Sum{}
	for _, sp := range spaces {
		for key, value := range readAll(t, space(s, sp)) {
			want[sp] = want[sp].Plus(SumOf([]byte(key), []byte(value)))
		}
	}
	if got, err := snapshot.Totals(); err != nil || len(want) != len(spaces) || !maps.Equal(got, want) {
		t.Fatalf("the totals are %v, and the spaces add up to %v: %v", got, want, err)
	}
}

func TestEverySpaceButACopyHasATotal(t *testing.T) {
	const copied = 20
	w := newTwin(t)
	w.run(t, 1, 0, 30, 7)
	expectTotals(t, w.Store, 1, 2, 3, 4, 5, 6, 7)

	w.asOfFormat27(t)
	fetch(t, w.Store, copied, sourceStore(t))
	w.Set(copied, []byte("from the log"), nil)
	w.run(t, 1, 30, 40, 7) // which leaves space 6 alone
	expectTotals(t, w.Store, 1, 2, 3, 4, 5, 6, 7)

	w.Drop(5)
	w.DropRanges(6, []Range{{[]byte("1"), []byte("5")}})
	for key := range w.state[7] {
		w.remove(7, key)
	}
	w.Own(copied)
	piece := []byte(strings.Repeat("piece", pieceChunkBytes))
	for i, changes := range [][]Piece{{{ID: 1, Data: piece[:5000]}, {ID: 2, Data: piece[:9000]}}, {{ID: 1, OldBytes: 5000}, {ID: 2, Data: piece, OldBytes: 9000}}} {
		c := w.Cut(uint64(41+i), nil) // and nothing is claimed any more
		c.Attach([]Pile{{Number: 3, Changes: changes, Lowest: uint64(1 + i)}})
		must(t, c.Write())
		w.Finish(c)
		expectTotals(t, w.Store, 1, 2, 3, 4, 6, copied, pileSpace(3))
	}
}

// L4001
func TestAnEmptiedHistoryLeavesNoSpaceStale(t *testing.T) {
	const idle = 6
	behind, peer := newTwin(t), newTwin(t)
	behind.run(t, 1, 0, 40, 10)
	peer.run(t, 1, 0, 40, 10)
	peer.put(idle, "opened", "to all")
	peer.save(t, 41)
	must(t, peer.Close())
	must(t, peer.fs.Remove("store/40-41-0-1"+HistorySuffix))
	must(t, createEmpty(peer.fs, "store/40-41-0-1"+HistorySuffix, CategoryCheckpoint))
	peer.open(t, peer.fs)

	plan := Plan{Since: 40}
	in, err := behind.Install(plan)
	must(t, err)
	_, err = peer.pull(in, plan)
	if must(t, err); !slices.Equal(in.Wrong(), []SpaceID{idle}) {
		t.Fatalf("spaces %v don't add up", in.Wrong())
	}
	in.Close()
	plan.Whole = in.Wrong()
	behind.take(t, peer, plan, behind.Install)
	behind.expectSame(t, peer)
}

// P4316
func TestADeltaSendsOnlyTheNewKeyOfASpaceThatIsNoServices(t *testing.T) {
	const modules = 6
	behind, peer := newTwin(t), newTwin(t)
	for _, w := range []*twin{behind, peer} {
		for n := range 100 {
			w.put(modules, fmt.Sprint(n), strings.Repeat("code", 250))
		}
		w.save(t, 1)
	}
	peer.put(modules, "one more", "code")
	peer.save(t, 2)
	if _, size := behind.take(t, peer, Plan{Since: 1}, behind.Install); size > 1000 {
		t.Errorf("%d bytes were sent", size)
	}
	behind.expectSame(t, peer)
}

func TestNoCatchUpTakesAnySpaceThatThePeersDiskHasWrong(t *testing.T) {
	for name, c := range map[string]struct{ key, value []byte }{
		"another value":             {appendDataKey(nil, 6, []byte("head")), []byte("wrong")},
		"another saved state":       {[]byte{tagSaved, 0, 0, 0, 0}, []byte("state 31")},
		"a pair too few":            {appendDataKey(nil, 7, []byte("head")), nil},
		"a space that has no total": {appendDataKey(nil, 8, []byte("head")), []byte("wrong")},
	} {
		t.Run(name, func(t *testing.T) {
			behind, peer := newTwin(t), newTwin(t)
			behind.run(t, 1, 0, 1, 10)
			peer.run(t, 1, 0, 20, 10)
			changeDisk(t, peer.Store, c.key, c.value)
			peer.run(t, 1, 20, 30, 10) // which must not make it right

			if c.key[0] == tagSaved { // each checkpoint replaces that
				changeDisk(t, peer.Store, c.key, c.value)
			}

			in, err := behind.Install(Plan{})
			must(t, err)
			if _, err = peer.pull(in, Plan{}); !errors.Is(err, ErrWrongState) {
				t.Errorf("a delta gave %v", err)
			}
			in.Close()

			snapshot, err := peer.Pin()
			must(t, err)
			for done := false; err == nil && !done; { // it resumes after every few pages
				var restore *Ingest
				restore, err = behind.Restore(ImageID{Pin: 1})
				must(t, err)
				err = pump(restore, 30, func(from []byte) (Page, error) { return snapshot.ReadPage(from, 700) })
				done = restore.Progress().Done
				restore.Close()
			}
			if !errors.Is(err, ErrWrongState) {
				t.Errorf("a restore gave %v", err)
			}
		})
	}
}

func TestTheStateOfAnEarlierBuildIsRestoredAndDigestedWithoutItsTotals(t *testing.T) {
	w := newTwin(t)
	w.run(t, 1, 0, 20, 10)
	digest := func(s *Store) uint64 {
		d, err := s.OwnDigest()
		must(t, err)
		return d
	}
	want := digest(w.Store)
	w.asOfFormat27(t)
	snapshot, err := w.Pin()
	must(t, err)
	s := openSmall(t, vfs.NewMem())
	in, err := s.Restore(ImageID{Pin: 1})
	must(t, err)
	if must(t, pump(in, -1, func(from []byte) (Page, error) { return snapshot.ReadPage(from, 700) })); digest(s) != want {
		t.Error("the same pairs have another digest")
	}
	if changeDisk(t, s, appendDataKey(nil, 6, []byte("head")), []byte("stale")); digest(s) == want {
		t.Error("a stale pair has the same digest")
	}
}

// BenchmarkCensus writes checkpoints of a group with 3,000 services, in which so many keys of a space of 100,000 have changed.
func BenchmarkCensus(b *testing.B) {
	for _, changed := range []int{10, 10000} {
		for _, claimed := range []bool{true, false} {
			b.Run(fmt.Sprintf("keys=%d/claimed=%v", changed, claimed), func(b *testing.B) {
				s, err := Open(vfs.NewMem(), "store", Options{})
				must(b, err)
				defer s.Close()
				var totals []Total
				for sp := range SpaceID(3000) {
					totals = append(totals, Total{Space: ownSpacesEnd + sp})
				}
				if claimed {
					totals = append(totals, Total{Space: 1})
				}
				index, value := uint64(0), make([]byte, 100)
				save := func(keys int) {
					index++
					for n := range uint64(keys) {
						s.Set(1, be.AppendUint64(nil, (index+n*7919)%100000), value)
					}
					c := s.Cut(index, nil)
					c.Claim(totals)
					must(b, c.Write())
					s.Finish(c)
				}
				save(100000)
				for b.Loop() {
					save(changed)
				}
			})
		}
	}
}
