package transfer

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A passerBench is a passer in a group of three, whose frames are kept.
type passerBench struct {
	stillWorld
	*Passer
	lane    queueingLane
	drawn   uint64
	now     time.Duration
	fetches []fetch
	pages   [][]byte
}

var testSource = grid.NodeID{Group: 0, Index: 1}

func newPasserBench() *passerBench {
	b := new(passerBench)
	b.Passer = &Passer{
		Self: grid.NodeID{Group: 1}, Replicas: 3, World: b, Lane: &b.lane, Limits: defaultLimits(), Budget: newAccount(),
		Leading: func() bool { return false }, Event: func(string) {}, Loopback: func(frame []byte) { b.pages = append(b.pages, frame) },
	}
	return b
}

func (b *passerBench) Elapsed() time.Duration { return b.now }

func (b *passerBench) Random() uint64 {
	b.drawn += 2
	return b.drawn
}

func (b *passerBench) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	if f, _ := decodeFetch(frame[1:]); to == testSource {
		b.fetches = append(b.fetches, f)
	} else {
		b.pages = append(b.pages, frame)
	}
}

// ask has a peer ask for a stripe, which has one page, and the source answer at once if it is asked.
func (b *passerBench) ask(peer int, since uint64, from string) (got page, reachedSource bool, err error) {
	b.fetches, b.pages = nil, nil
	f := fetch{nonce: b.Random() | pullersNonce, pages: 1, move: 1, since: since, from: []byte(from)}
	b.Receive(grid.NodeID{Group: 1, Index: uint16(peer)}, f.passFrame(testSource))
	b.lane.drain()
	for _, f := range b.fetches {
		end := append(f.from, '+')
		b.Receive(testSource, (&page{nonce: f.nonce, from: f.from, end: end, Page: store.Page{Next: end, Pairs: fmt.Append(nil, f.since)}}).frame())
	}
	b.lane.drain()
	got, err = decodePage(b.pages[len(b.pages)-1][1:])
	return got, len(b.fetches) > 0, err
}

func TestAPasserSharesOnlyThePagesOfOneRound(t *testing.T) {
	b := newPasserBench()
	for _, step := range []struct {
		peer    int
		since   uint64
		fetched bool
	}{{1, 5, true}, {2, 4, true}, {0, 5, false}, {1, 4, false}} {
		if got, fetched, err := b.ask(step.peer, step.since, "a"); err != nil || fetched != step.fetched || string(got.Pairs) != fmt.Sprint(step.since) {
			t.Errorf("%+v: it was given %q, %v; the source was asked: %v", step, got.Pairs, err, fetched)
		}
	}
}

func TestDamageInAPassersMemoryShows(t *testing.T) {
	b := newPasserBench()
	b.ask(1, 0, "a")
	b.feeds[0].pages[0].Pairs[0]++
	if got, _, err := b.ask(2, 0, "a"); err == nil {
		t.Errorf("the pairs %q have passed their check", got.Pairs)
	}
}

func TestAPasserKeepsItsPeersNearTheMajority(t *testing.T) {
	b := newPasserBench()
	b.Limits.LeadStripes.Set(2)
	for _, step := range []struct {
		peer int
		from string
		want verdict
	}{
		{1, "b", served}, {1, "c", served}, {1, "d", tooEarly},
		{2, "b", served}, {1, "d", served}, {1, "e", tooEarly},
		{0, "a", tooLate}, {0, "b", served}, {0, "b", tooLate}, // all three have had it
	} {
		if got, _, err := b.ask(step.peer, 0, step.from); err != nil || got.verdict != step.want {
			t.Errorf("%+v: the verdict is %d, %v", step, got.verdict, err)
		}
	}
}

func TestAPasserKeepsLittleAndNotForLong(t *testing.T) {
	b := newPasserBench()
	b.Limits.PassedBytes.Set(1000)
	for n := range 100 {
		b.ask(1, uint64(n), "a")
		b.ask(2, uint64(n), "a")
	}
	if b.bytes == 0 || b.bytes > 1000 {
		t.Errorf("it keeps %d bytes", b.bytes)
	}
	b.now += b.Limits.KeepPassedTime.Get()
	if b.sweep(); b.bytes != 0 || len(b.feeds)+len(b.fronts) > 0 || b.sweeping.Load() {
		t.Errorf("it still has %d bytes, %d feeds and %d fronts", b.bytes, len(b.feeds), len(b.fronts))
	}
}

// Such a passer answers a first fetch at once, and may have a thin link.
func TestOnlyTheReplicaThatMadeAStripeSlowIsLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		usual, waited, held  time.Duration
		passerOut, senderOut bool
	}{
		"the passer":          {10 * time.Millisecond, 300 * time.Millisecond, 10 * time.Millisecond, true, false},
		"the sender":          {10 * time.Millisecond, 300 * time.Millisecond, 290 * time.Millisecond, false, true},
		"all are as slow":     {150 * time.Millisecond, 400 * time.Millisecond, 200 * time.Millisecond, false, false},
		"nobody would notice": {time.Millisecond, 50 * time.Millisecond, time.Millisecond, false, false},
	} {
		p, _ := pullerOf(t, 1, host.Copy{})
		l, origin := p.pulls[0], grid.NodeID{Group: 1, Index: 2}
		for range 20 {
			p.judge(l, &window{taken: 1, route: route{passer: 2, waited: 2 * c.usual, held: c.usual}}, grid.NodeID{Group: 1})
		}
		peers, source := &p.end(p.Self.Group).roster, &p.end(1).roster
		peers.probeAt, source.probeAt = roster{}.probeAt, roster{}.probeAt
		p.judge(l, &window{taken: 1, route: route{passer: 1, waited: c.waited, held: c.held}}, origin)
		if passerOut, senderOut := peers.probeAt[1] != 0, source.probeAt[2] != 0; passerOut != c.passerOut || senderOut != c.senderOut {
			t.Errorf("%s: the passer is out: %v, and the sender: %v", name, passerOut, senderOut)
		}
	}
}

// S5201: the next passer may be dead, and a takeover may be waiting for the copy.
func TestAStripeThatMetAPauseDoesNotMakeTheWaitForAPasserLong(t *testing.T) {
	p, _ := pullerOf(t, 1, host.Copy{})
	p.judge(p.pulls[0], &window{taken: 1, route: route{passer: 2, waited: 10 * time.Minute}}, grid.NodeID{Group: 1})
	if got := p.passersPatience(); got > p.longestUsualWait() {
		t.Errorf("a silent passer is given %v", got)
	}
}
