package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/simworld"
)

func storeAt(t testing.TB, index uint64) *store.Store {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	s.Set(1, []byte("key"), []byte{byte(index)})
	checkpoint := s.Cut(index, nil)
	if err := checkpoint.Write(); err != nil {
		t.Fatal(err)
	}
	s.Finish(checkpoint)
	return s
}

// onlyPage returns the body of all of a delta to index 20.
func onlyPage(t testing.TB) []byte {
	snapshot, err := storeAt(t, 20).Pin()
	if err != nil {
		t.Fatal(err)
	}
	delta, err := snapshot.Delta(0, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer delta.Close()
	read, err := delta.ReadPage(nil, store.Page{}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	m, _ := Decode(page{fetch: 1, last: true, Page: read}.frame(0)[1:])
	return m.body
}

// receive answers the ask of a follower at index 10 with the bodies of an offer and a page. It returns the index that it has been told is installed.
func receive(t testing.TB, audits bool, offer, page []byte, beforeFetch ...func(*store.Store)) (installed uint64, events []string) {
	life := simworld.New(1).NewLife(grid.NodeID{}, &simworld.Hardware{})
	r := &Receiver{
		Replicas: 3, Store: storeAt(t, 10), World: life, Lane: life.NewLane("pull", world.Background), Limits: &limits.Default().CatchUp, PageBytes: 1 << 10,
		Spurned: func() {}, Cached: func() {}, Installed: func(index uint64) { installed = index }, Event: func(name string) { events = append(events, name) }, Audits: audits,
	}
	r.Offered = func(o Offer) {
		for _, f := range beforeFetch {
			f(r.Store)
		}
		r.Fetch(o, time.Second, func(Result) {})
	}
	defer r.Close()
	r.Seek(Ask{})
	r.Receive(r.node(), Message{kindOffer, r.nonce, offer})
	r.Receive(r.node(), Message{kindPage, r.nonce, page})
	if saved, _, _ := r.Store.Saved(); installed != 0 && installed != saved {
		t.Errorf("it has installed %d, and reports %d", saved, installed)
	}
	return installed, events
}

func TestAnOffersAuditEndsNoProcess(t *testing.T) {
	for _, audits := range []bool{false, true} {
		installed, events := receive(t, audits, Offer{Index: 20, audit: 1}.encode(), onlyPage(t))
		if installed != 20 || slices.Contains(events, "delta installed another state") != audits {
			t.Errorf("with audits %v it has installed %d, and reported %q", audits, installed, events)
		}
	}
}

// Its log would skip to the index that was offered.
func TestPagesOfAnotherCheckpointThanWasOfferedAreRefused(t *testing.T) {
	if installed, _ := receive(t, false, Offer{Index: 30}.encode(), onlyPage(t)); installed != 0 {
		t.Errorf("it has installed %d", installed)
	}
}

// L5120
func TestACopyThatIsFinishedJustAfterAnOfferIsKept(t *testing.T) {
	const space = 7
	installed, _ := receive(t, false, Offer{Index: 20, lacking: []store.SpaceID{space}}.encode(), onlyPage(t), func(s *store.Store) {
		in, err := s.Ingest(space)
		if err == nil {
			err = in.Add(store.Page{Pairs: store.AppendPair(nil, []byte("key"), nil), Index: 5}, 5)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	if installed != 0 {
		t.Error("it has installed a state without the copy")
	}
}

func TestChangesAreOfferedOnlyToAPeerThatHasRoomForThem(t *testing.T) {
	answer, facts := answerer(t), Facts{Index: 20, Saved: 20, StateBytes: 1 << 30}
	if k := answer(1, Ask{oldest: 5, saved: 10, WholeBytes: 1 << 30, roomBytes: 1 << 29}, facts); k != kindRefusal {
		t.Errorf("the answer is %d", k)
	}
}

func FuzzReceiver(f *testing.F) {
	f.Add(Offer{Index: 20}.encode(), onlyPage(f))
	f.Add(Offer{Index: 20, history: []uint64{10, 20}, spared: []store.SpaceID{1}, lacking: []store.SpaceID{2}, audit: 1}.encode(), onlyPage(f))
	f.Fuzz(func(t *testing.T, offer, page []byte) { receive(t, false, offer, page) })
}

func FuzzSender(f *testing.F) {
	m, _ := Decode(fetch{number: 1, pages: 2, pageBytes: 10, held: store.AppendPair(nil, []byte("key"), []byte("digest"))}.frame(1)[1:])
	f.Add(Ask{sampled: true}.encode(), m.body)
	s := storeAt(f, 20)
	f.Fuzz(func(t *testing.T, ask, fetch []byte) {
		life := simworld.New(1).NewLife(grid.NodeID{}, &simworld.Hardware{})
		sender := &Sender{Store: s, World: life, Lane: life.NewLane("serve", world.Background), Limits: &limits.Default().CatchUp, NeedCheckpoint: func(uint64) {}}
		sender.Asked(grid.NodeID{Index: 1}, Message{kindAsk, 1, ask}, Facts{Index: 20, Saved: 20})
		sender.Receive(grid.NodeID{Index: 1}, Message{kindFetch, 1, fetch})
		if sender.Close(); s.Err() != nil {
			t.Fatal(s.Err())
		}
	})
}
