package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/testing/crashfs"
)

// A twin applies the same writes as its peer, and cuts checkpoints at other entries.
type twin struct {
	*Store
	fs    *crashfs.FS
	state map[SpaceID]map[string]string

	diesAfter int // bytes of a delta, unless that is 0
}

var errDied = errors.New("the sender has died")

// The totals of the spaces up to lastService are claimed, and the store counts the others.
const lastService, lastSpace = 4, 7

func newTwin(t testing.TB) *twin {
	w := &twin{fs: crashfs.New(), state: map[SpaceID]map[string]string{}}
	for sp := SpaceID(1); sp <= lastSpace; sp++ {
		w.state[sp] = map[string]string{}
	}
	w.open(t, w.fs)
	return w
}

func (w *twin) open(t testing.TB, fs vfs.FS) {
	s, err := Open(fs, "store", Options{CacheBytes: 4 << 20, BlockCacheBytes: 64 << 10, IngestBytes: 16 << 10, HistoryBytes: 64 << 20})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	w.Store = s
}

func (w *twin) put(sp SpaceID, key, value string) {
	if _, exists := w.state[sp][key]; exists {
		w.Set(sp, []byte(key), []byte(value))
	} else {
		w.Insert(sp, []byte(key), []byte(value)) // so that it leaves no deletion if it goes before the next checkpoint
	}
	w.state[sp][key] = value
}

func (w *twin) remove(sp SpaceID, key string) {
	if _, exists := w.state[sp][key]; exists {
		w.Unset(sp, []byte(key))
		delete(w.state[sp], key)
	}
}

func (w *twin) save(t testing.TB, index uint64) {
	var totals []Total
	for sp, pairs := range w.state {
		total := Total{Space: sp}
		for key, value := range pairs {
			total.Sum = total.Sum.Plus(SumOf([]byte(key), []byte(value)))
		}
		if sp <= lastService {
			totals = append(totals, total)
		}
	}
	c := w.Cut(index, [][]byte{fmt.Append(nil, "state ", index)})
	c.Claim(totals)
	must(t, c.Write())
	w.Finish(c)
}

// run applies the entries after one index and up to another. Each entry's writes depend only on the seed and its index.
func (w *twin) run(t testing.TB, seed, after, upTo, saveEvery uint64) {
	for index := after + 1; index <= upTo; index++ {
		rng := rand.New(rand.NewPCG(seed, index))
		for sp := SpaceID(1); sp <= lastSpace; sp++ {
			idle := index > 5 && (sp == 2 || sp == 6)
			if w.state[sp] == nil || idle {
				continue
			}
			w.put(sp, "head", fmt.Sprint(index))
			w.put(sp, fmt.Sprint("brief", index), "x")
			w.remove(sp, fmt.Sprint("brief", index-3))
			for range 1 + 200/index/index {
				w.put(sp, fmt.Sprint(rng.IntN(1000)), strings.Repeat(fmt.Sprint(rng.IntN(2)), 100))
			}
			w.remove(sp, fmt.Sprint(rng.IntN(1000)))
		}
		if index%saveEvery == 0 || index == upTo {
			w.save(t, index)
		}
	}
}

func (w *twin) sum(t testing.TB) Sum {
	snapshot, err := w.Pin()
	must(t, err)
	defer snapshot.Close()
	sum, err := snapshot.SumOfAll(nil)
	must(t, err)
	return sum
}

// pull gives an install all pages of the peer's last checkpoint, and returns their size.
func (w *twin) pull(in *Install, plan Plan) (size int, err error) {
	snapshot, err := w.Pin()
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	delta, err := snapshot.Delta(plan.Since, plan.Spared)
	if err != nil {
		return 0, err
	}
	defer delta.Close()
	if _, err := delta.ReadPage(nil, in.Outline(1<<20), 1<<20); err != nil { // all of it, in a page that is lost
		return 0, err
	}
	for next, done := in.Next(); !done; next, done = in.Next() {
		if w.diesAfter > 0 && size >= w.diesAfter {
			return size, errDied
		}
		outline := in.Outline(200)
		held := in.Held(&outline, 1400, 200)
		page, err := delta.ReadPage(next, outline, 700)
		if err != nil {
			return size, err
		}
		lacked, same, err := Abridge(page.Pairs, held)
		if size += len(lacked) + len(same); err == nil {
			page.Pairs, err = in.Expand(lacked, same)
		}
		if err == nil {
			err = in.Add(page)
		}
		if err != nil {
			return size, err
		}
	}
	return size, nil
}

func (w *twin) take(t *testing.T, peer *twin, plan Plan, begin func(Plan) (*Install, error)) (in *Install, size int) {
	t.Helper()
	in, err := begin(plan)
	must(t, err)
	defer in.Close()
	size, err = peer.pull(in, plan)
	if must(t, err); len(in.Wrong()) > 0 {
		t.Fatalf("spaces %v don't add up", in.Wrong())
	}
	must(t, in.Land())
	return in, size
}

// expectSame reads the disk in both ways, and the cache.
func (w *twin) expectSame(t *testing.T, peer *twin) {
	t.Helper()
	if got, want := w.sum(t), peer.sum(t); got != want {
		t.Fatalf("the store adds up to %+v, and its peer to %+v", got, want)
	}
	for sp, want := range peer.state {
		if got := readAll(t, space(w.Store, sp)); !maps.Equal(got, want) {
			t.Fatalf("a bulk read of space %d has %d pairs, not %d, or they differ", sp, len(got), len(want))
		}
		for n := range 1000 {
			for _, key := range []string{fmt.Sprint(n), fmt.Sprint("brief", n)} {
				value, present := w.Get(sp, []byte(key))
				if wanted, exists := want[key]; present != exists || string(value) != wanted {
					t.Fatalf("space %d has %q for %s, not %q", sp, value, key, wanted)
				}
			}
		}
	}
}

func TestADeltaBringsOnlyWhatHasChanged(t *testing.T) {
	for seed := range uint64(10) {
		behind, peer := newTwin(t), newTwin(t)
		behind.run(t, seed, 0, 33+seed, 7)
		behind.run(t, seed, 33+seed, 44, 100)
		behind.put(1, "unsaved", "x")
		peer.run(t, seed, 0, 60, 10)
		plan := Plan{Since: 40}
		in, size := behind.take(t, peer, plan, behind.Install)
		if all := peer.sum(t).Bytes; int64(size) > all/2 {
			t.Fatalf("%d bytes were sent of a state of %d", size, all)
		}
		peer.run(t, seed, 60, 80, 10)
		plan.Since = 60
		behind.take(t, peer, plan, in.Again)
		if behind.room.bytes.Load() == 0 {
			t.Fatal("the cache is empty")
		}
		behind.expectSame(t, peer)
	}
}

func TestADeltaWithoutAHistorySendsTheSpacesThatDiffer(t *testing.T) {
	behind, peer := newTwin(t), newTwin(t)
	behind.run(t, 1, 0, 44, 7)
	peer.run(t, 1, 0, 60, 10)
	peer.ForgetHistory(50)
	if history, err := peer.History(); err != nil || !slices.Equal(history, []uint64{50, 60}) {
		t.Fatalf("the history is %v: %v", history, err)
	}
	in, err := behind.Install(Plan{Since: 40})
	must(t, err)
	if _, err := peer.pull(in, Plan{Since: 40}); !errors.Is(err, ErrForgotten) {
		t.Fatalf("a history with a gap gave %v", err)
	}
	in.Close()
	behind.take(t, peer, Plan{}, behind.Install)
	behind.expectSame(t, peer)
}

func TestADeltaDropsReplacesAndSparesSpaces(t *testing.T) {
	const spared, lacking, arrived, copied = 20, 21, 22, 23
	behind, peer, source := newTwin(t), newTwin(t), sourceStore(t)
	behind.run(t, 1, 0, 44, 7)
	for _, sp := range []SpaceID{spared, lacking, arrived} {
		fetch(t, behind.Store, sp, source)
	}
	peer.run(t, 1, 0, 50, 10)
	fetch(t, peer.Store, copied, source)
	peer.state[arrived] = map[string]string{}
	peer.put(arrived, "only", "this")
	peer.Drop(3)
	delete(peer.state, 3)
	for key := range peer.state[5] {
		peer.remove(5, key)
	}
	peer.save(t, 51)

	behind.take(t, peer, Plan{Since: 40, Spared: []SpaceID{spared}}, behind.Install)
	if copies := behind.copies.list(); !slices.Equal(copies, []SpaceID{spared, copied}) || !isDone(t, behind.Store, spared) {
		t.Fatalf("the copies are %v", copies)
	}
	if peer.LastFreed() != 51 || behind.LastFreed() != 51 {
		t.Fatalf("spaces were last freed at %d, and by the delta at %d", peer.LastFreed(), behind.LastFreed())
	}
	must(t, behind.Discard(spared))
	behind.expectSame(t, peer)
	// A space that was only empty, and a copy that was dropped, are used again.
	behind.Set(5, []byte("new"), nil)
	checkpoint(t, behind.Store, 52)
	behind.FreeLeftovers()
	if got := readAll(t, space(behind.Store, 5)); len(got) != 1 {
		t.Fatalf("the space that was emptied has %d pairs", len(got))
	}
	if fetch(t, behind.Store, lacking, source); !isDone(t, behind.Store, lacking) {
		t.Fatal("the copy can't be fetched again")
	}
}

func TestADeltaThatDoesNotAddUpIsNotInstalled(t *testing.T) {
	behind, peer := newTwin(t), newTwin(t)
	behind.put(1, "extra", "that the peer has never had")
	behind.run(t, 1, 0, 44, 7)
	peer.run(t, 1, 0, 60, 10)
	plan := Plan{Since: 40}
	in, err := behind.Install(plan)
	must(t, err)
	_, err = peer.pull(in, plan)
	if must(t, err); !slices.Equal(in.Wrong(), []SpaceID{1}) || !in.Unexplained() {
		t.Fatalf("spaces %v don't add up", in.Wrong())
	}
	in.Close()
	plan.Whole = in.Wrong()
	behind.take(t, peer, plan, behind.Install)
	behind.expectSame(t, peer)

	peer.Set(1, []byte("behind its total"), nil)
	peer.run(t, 1, 60, 70, 10)
	before := behind.sum(t)
	in, err = behind.Install(Plan{})
	must(t, err)
	if _, err = peer.pull(in, Plan{}); !errors.Is(err, ErrWrongState) {
		t.Fatalf("a wrong state gave %v", err)
	}
	if in.Close(); behind.sum(t) != before {
		t.Fatal("the store has changed")
	}
}

func TestAPowerCutDuringAnInstallLeavesOneCheckpointOrTheOther(t *testing.T) {
	behind, peer := newTwin(t), newTwin(t)
	behind.run(t, 1, 0, 44, 7)
	fetch(t, behind.Store, 20, sourceStore(t))
	peer.run(t, 1, 0, 60, 10)
	old, found := behind.sum(t), map[Sum]int{}
	must(t, behind.Close())

	cuts := make(chan *crashfs.FS, 1<<12) // Pebble writes on its own goroutines too
	behind.open(t, errorfs.Wrap(behind.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- behind.fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})))
	behind.take(t, peer, Plan{Since: 40}, behind.Install)
	must(t, behind.Close())
	close(cuts)
	for fs := range cuts {
		w := new(twin)
		w.open(t, fs)
		found[w.sum(t)]++
		index, _, _ := w.Saved()
		if history, err := w.History(); err != nil || history[len(history)-1] != index {
			t.Fatalf("the history of checkpoint %d is %v: %v", index, history, err)
		}
		must(t, w.Close())
	}
	if len(found) != 2 || found[old] == 0 || found[peer.sum(t)] == 0 {
		t.Fatalf("the power cuts left %v", found)
	}
}

func TestTheHistoryStaysWhileADeltaIsRead(t *testing.T) {
	w := newTwin(t)
	w.run(t, 1, 0, 30, 10)
	snapshot, err := w.Pin()
	must(t, err)
	delta, err := snapshot.Delta(10, nil)
	must(t, err)
	for _, oldest := range []uint64{0, 30} {
		w.ForgetHistory(30)
		if history, _ := w.History(); history[0] != oldest {
			t.Fatalf("the history is %v, and should begin at %d", history, oldest)
		} else if oldest == 0 {
			delta.Close()
		}
	}
}

func TestTheHistoryKeepsWithinItsBytes(t *testing.T) {
	w := newTwin(t)
	w.SetHistoryBytes(3 * leastIncrementBytes)
	w.run(t, 1, 0, 60, 10)
	names, err := w.fs.List("store")
	must(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, HistorySuffix) })
	if history, _ := w.History(); len(names) != 3 || !slices.Equal(history, []uint64{30, 40, 50, 60}) {
		t.Fatalf("the history is %v, in %v", history, names)
	}
}

// The peer was given the service by a delta, after a key of the copy had gone.
func TestAKeyOfACopyThatThePeerNeverHadIsMissedAndExplained(t *testing.T) {
	const arrived = 4
	behind, peer, source := newTwin(t), newTwin(t), sourceStore(t)
	delete(behind.state, arrived)
	delete(peer.state, arrived)
	behind.run(t, 1, 0, 40, 10)
	peer.run(t, 1, 0, 40, 10)
	fetch(t, behind.Store, arrived, source)
	behind.Adopt(arrived)
	behind.Own(arrived)
	behind.state[arrived], peer.state[arrived] = map[string]string{}, map[string]string{}
	for key, value := range readAll(t, space(behind.Store, arrived)) {
		behind.state[arrived][key] = value
	}
	behind.save(t, 41)
	peer.put(arrived, "only", "this")
	peer.save(t, 50)

	plan := Plan{Since: 40}
	in, err := behind.Install(plan)
	must(t, err)
	_, err = peer.pull(in, plan)
	if must(t, err); !slices.Equal(in.Wrong(), []SpaceID{arrived}) || in.Unexplained() {
		t.Fatalf("spaces %v don't add up, and unexplained is %v", in.Wrong(), in.Unexplained())
	}
	in.Close()
	plan.Whole = in.Wrong()
	behind.take(t, peer, plan, behind.Install)
	behind.expectSame(t, peer)
}

// A busy service's records come first in its space, and nearly all of them are soon deleted.
func TestADeltaPassesTheDeletionsAtASpacesStartOnlyOnce(t *testing.T) {
	behind, peer := newTwin(t), newTwin(t)
	var reads atomic.Int64
	peer.Close()
	peer.open(t, errorfs.Wrap(peer.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})))
	if !peer.scheduler.takeIfFree() {
		t.Fatal("a compaction runs, and might erase the deletions")
	}
	defer peer.scheduler.Done()
	record := func(n int) string { return fmt.Sprint("a record ", rand.New(rand.NewPCG(2, uint64(n))).Perm(24)) } // far more than the block cache holds
	for _, w := range []*twin{behind, peer} {
		for n := range 10000 {
			w.put(SpaceID(1+n%2), record(n), "x")
		}
		w.put(2, "value", "x")
		w.save(t, 1)
		for n := range 10000 {
			w.remove(SpaceID(1+n%2), record(n))
		}
		w.save(t, 2)
		w.save(t, 3)
	}
	const pages = 200
	for n := range pages {
		peer.put(1, fmt.Sprint("value ", n), strings.Repeat("x", 700))
	}
	peer.save(t, 4)
	reads.Store(0)
	behind.take(t, peer, Plan{Since: 3}, behind.Install)
	if reads.Load() > 10*pages {
		t.Errorf("%d pages took %d reads", pages, reads.Load())
	}
	behind.expectSame(t, peer)
}
