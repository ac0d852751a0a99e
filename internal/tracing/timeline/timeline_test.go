package timeline

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

const ms = grid.Time(time.Millisecond)

func recorderAt(now *grid.Time) *Recorder { return New(func() grid.Time { return *now }) }

func read(r *Recorder, q Query) []Span { return slices.Collect(Decode(r.Read(q))) }

func TestAQueryPicksItsTimeAndItsServices(t *testing.T) {
	r := recorderAt(new(grid.Time))
	elected := Span{Kind: Elected, Start: 1 * ms, End: 2 * ms}
	frozen := Span{Kind: Frozen, Start: 90 * ms, End: 300 * ms, Entry: 9, Service: 7, Peer: 3}
	applied := Span{Kind: Applied, Start: 99 * ms, End: 101 * ms, Entry: 10, Note: "cart"}
	for _, s := range []Span{elected, {Kind: Applied, End: 50 * ms}, applied, {Kind: Backlog, End: 150 * ms, Service: 8}, frozen} {
		r.Add(s)
	}
	if got := read(r, Query{From: 100 * ms, To: 200 * ms, Services: []grid.ServiceID{7}}); !slices.Equal(got, []Span{elected, frozen, applied}) {
		t.Errorf("got %+v", got)
	}
}

func TestALongReadGivesTurns(t *testing.T) {
	r, turns := recorderAt(new(grid.Time)), 0
	for len(r.rings[moveRing].blocks) < 10 {
		r.Add(Span{Kind: Moved, Service: 7})
	}
	if read(r, Query{GiveTurn: func() { turns++ }}); turns < 10 {
		t.Errorf("ten blocks were read with %d turns", turns)
	}
}

func TestAFullRingForgetsOnlyItsOwnOldestSpans(t *testing.T) {
	now := ms
	r := recorderAt(&now)
	r.Add(Span{Kind: Flushed})
	for range ringBytes[slowCallRing] / 4 {
		now += grid.Time(slowPeriod)
		r.Call(1, 2, time.Second, 0)
	}
	if bytes := len(r.rings[slowCallRing].blocks) * blockBytes; bytes > ringBytes[slowCallRing] {
		t.Errorf("the ring has grown to %d bytes", bytes)
	}
	services := []grid.ServiceID{1}
	if got := read(r, Query{To: 10_000 * ms, Services: services, SlowCalls: true}); len(got) != 1 || got[0].Kind != Forgotten {
		t.Errorf("want only word that the oldest are forgotten, got %+v", got)
	}
	if len(read(r, Query{From: now, To: now, Services: services, SlowCalls: true})) != 1 || len(read(r, Query{To: now})) != 1 {
		t.Error("the latest call or the flush is gone")
	}
}

func TestABacklogEndsWhenWhatWasWaitingHasRun(t *testing.T) {
	r := recorderAt(new(grid.Time))
	var m Mailboxes
	for i, handled := range []uint64{0, 2, 6, 12} {
		m.Note(r, grid.Time(i+1)*ms, Mailbox{Service: 1, Why: Backlog, Handled: handled, Waiting: 10})
		m.EndEntry(r, grid.Time(i+1)*ms)
	}
	m.EndEntry(r, 5*ms)
	var want []Span
	for _, times := range [][2]grid.Time{{1, 4}, {3, 5}, {4, 5}} { // too few came in the second entry to begin a span
		want = append(want, Span{Kind: Backlog, Start: times[0] * ms, End: times[1] * ms, Service: 1})
	}
	if got := read(r, Query{To: grid.Never, Services: []grid.ServiceID{1}}); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func BenchmarkAdd(b *testing.B) {
	born := time.Now()
	r := New(func() grid.Time { return grid.Time(time.Since(born)) })
	for i := uint64(0); b.Loop(); i++ {
		r.Add(Span{Kind: Sent, Peer: 3, Number: i})
	}
}

func TestWorkThatAFreezeHoldsWaitsUntilTheTakeover(t *testing.T) {
	for name, c := range map[string]struct {
		dueIn    time.Duration
		takeover Span
		want     time.Duration // of a freeze from 100 until 200
	}{
		"aborted":               {30 * time.Millisecond, Span{Entry: 8, End: 900 * ms}, 70 * time.Millisecond},
		"a slow destination":    {98 * time.Millisecond, Span{Entry: 7, End: 900 * ms}, 702 * time.Millisecond},
		"a slow source":         {0, Span{Entry: 7, End: 120 * ms}, 20 * time.Millisecond},
		"a quick takeover":      {0, Span{Entry: 7, End: 105 * ms}, 0},
		"not due in the freeze": {time.Second, Span{Entry: 7, End: 200 * ms}, 0},
	} {
		r, boxes := New(func() grid.Time { return 1000 * ms }), Mailboxes{}
		boxes.Note(r, 100*ms, Mailbox{Service: 1, Why: Frozen, Move: 7, Work: Timer, DueIn: c.dueIn})
		boxes.EndEntry(r, 200*ms)
		c.takeover.Kind, c.takeover.Service = TookOver, 1
		r.Add(c.takeover)
		var got time.Duration
		for _, wait := range Waits(read(r, Query{To: grid.Never, Services: []grid.ServiceID{1}, SlowCalls: true}), 0) {
			got += wait.Length()
		}
		if got != c.want {
			t.Errorf("%s: it waited %v, not %v", name, got, c.want)
		}
	}
}
