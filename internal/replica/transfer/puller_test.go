package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A tickingWorld has a clock that is later at each reading, as a real one is and the simulation's is not.
type tickingWorld struct {
	stillWorld
	now time.Duration
}

func (w *tickingWorld) Elapsed() time.Duration {
	w.now++
	return w.now
}

func (*tickingWorld) RoundTrip(grid.NodeID) time.Duration { return 0 }

// pullerOf returns a puller that has been given n copies like one.
func pullerOf(t *testing.T, n int, like host.Copy) (*Puller, *tickingWorld) {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w := &tickingWorld{now: time.Second}
	p := &Puller{
		Sizes: grid.AllOf(3), Store: s, World: w, Lane: w, PageBytes: 1 << 18, Limits: defaultLimits(), NearBytes: new(limits.DiskBytes),
		Budget: newAccount(), Progressed: func([]Status) {}, Event: func(string) {}, Failed: func(err error) { t.Fatal(err) },
	}
	t.Cleanup(func() { p.Close(); s.Close() })
	var copies []host.Copy
	for i := 1; i <= n; i++ {
		like.Move, like.Space, like.Source = grid.MoveID(i), store.SpaceID(i), 1
		copies = append(copies, like)
	}
	p.Want(copies)
	return p, w
}

// P1843: the registry aborts a move whose copy neither gets on nor is held back.
func TestACopyBehindOthersIsHeldBackOnAClockThatRuns(t *testing.T) {
	for _, staged := range []bool{false, true} {
		p, w := pullerOf(t, 100, host.Copy{Staged: staged})
		var first, last Status
		p.Progressed = func(all []Status) { first, last = all[0], all[len(all)-1] }
		w.now += p.Limits.FetchTimeout.Get()
		if p.run(); first.HeldBack || !last.HeldBack {
			t.Errorf("staged: %v. The first copy is reported as %+v, and the last as %+v", staged, first, last)
		}
	}
}

// P1843. Small copies compete for places, and large ones for the rate.
func TestEveryStagedCopyHasItsTurnThoughRefreshesAreAlwaysDue(t *testing.T) {
	const copies = 200
	for _, bytes := range []int64{0, 100 << 20} {
		p, w := pullerOf(t, copies, host.Copy{Staged: true, Bytes: bytes})
		rounds, refreshedMeanwhile := map[*pull]int{}, false
		for range 4 * copies {
			for _, l := range p.pulls {
				if l.inFlight > 0 {
					refreshedMeanwhile = refreshedMeanwhile || l.Fresh && len(rounds) < copies/2
					p.count(l, &l.window, page{})
					p.closeWindow(l)
					l.Fresh, l.matchedAt = true, w.Elapsed()
					rounds[l]++
				}
			}
			w.now += time.Second
			p.run()
		}
		if !refreshedMeanwhile {
			t.Errorf("copies of %d bytes: none was refreshed while others were being made", bytes)
		}
		for _, l := range p.pulls {
			if rounds[l] < 2 {
				t.Fatalf("copies of %d bytes: that of move %d has had %d rounds", bytes, l.Copy.Move, rounds[l])
			}
		}
	}
}

// A queueingLane keeps its work until it is drained.
type queueingLane struct {
	stillWorld
	queue []func()
}

func (q *queueingLane) Do(work func()) { q.queue = append(q.queue, work) }

func (q *queueingLane) drain() {
	for ; len(q.queue) > 0; q.queue = q.queue[1:] {
		q.queue[0]()
	}
}

// P1843. A run and a report each take time for every copy.
func TestStagedPagesThatComeTogetherShareARunAndAReport(t *testing.T) {
	p, w := pullerOf(t, 100, host.Copy{Staged: true})
	lane, reports, fresh := new(queueingLane), 0, 0
	p.Lane, p.Cached, p.Accounted = lane, func() {}, func(Account) {}
	p.Progressed = func(all []Status) {
		reports, fresh = reports+1, len(slices.DeleteFunc(all, func(s Status) bool { return !s.Fresh }))
	}
	fetching := func() []*pull {
		return slices.DeleteFunc(slices.Clone(p.pulls), func(l *pull) bool { return l.inFlight == 0 })
	}
	key, value, copied := []byte("k"), []byte("v"), 0
	for batch := range 2 {
		asked := fetching()
		if len(asked) < 2 {
			t.Fatalf("batch %d: %d copies are being fetched", batch, len(asked))
		}
		reports, copied = 0, copied+len(asked)
		for _, l := range asked {
			only := page{nonce: l.nonce, askedAt: w.now, total: store.SumOf(key, value), Page: store.Page{Index: 1, Pairs: store.AppendPair(nil, key, value)}}
			p.Receive(grid.NodeID{Group: l.Source, Index: uint16(l.replica)}, only.frame())
		}
		if len(lane.queue) != 1 || reports != 0 || len(fetching()) != 0 {
			t.Fatalf("batch %d: %d pages have queued %d runs, and caused %d reports and %d fetches", batch, len(asked), len(lane.queue), reports, len(fetching()))
		}
		if lane.drain(); reports != 1 || fresh != copied {
			t.Fatalf("batch %d: after %d reports, %d of %d copies are known to be fresh", batch, reports, fresh, copied)
		}
	}
}

// S2400. A mirror starts once a majority is near. Replicas that began with different copies would wait for each other.
func TestCopiesThatWaitForTheirMirrorsLeaveTheirPlacesToOthers(t *testing.T) {
	const copies = 10
	p, w := pullerOf(t, copies, host.Copy{Bytes: 100 << 20})
	p.Cached, p.Accounted = func() {}, func(Account) {}
	near := 0
	p.Progressed = func(all []Status) { near = len(slices.DeleteFunc(all, func(s Status) bool { return !s.Near })) }
	key, value := []byte("k"), []byte("v")
	for range copies {
		for _, l := range slices.DeleteFunc(slices.Clone(p.pulls), func(l *pull) bool { return l.inFlight == 0 }) {
			only := page{nonce: l.nonce, askedAt: w.now, total: store.SumOf(key, value), Page: store.Page{Index: 1, Pairs: store.AppendPair(nil, key, value)}}
			p.Receive(grid.NodeID{Group: l.Source, Index: uint16(l.replica)}, only.frame())
		}
		w.now += p.Limits.MirrorLead.Get()
		p.run()
	}
	if near != copies {
		t.Errorf("%d of %d copies are near their ends", near, copies)
	}
}
