package transport

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestTheRoundTripFollowsTheDistance(t *testing.T) {
	const oneWay = 20 * time.Millisecond
	a, b := newPair(t, peerOptions{sweep: 4 * oneWay, stretch: 10})
	relay := newRelay(t, a, b)
	if got := a.RoundTrip(b.id()); got != 0 {
		t.Fatalf("the round trip to a stranger is %v", got)
	}
	await := func(what string, delay time.Duration, holds func(time.Duration) bool) {
		eventually(t, what, func() bool {
			relay.each(func(p *pipe) { p.delay.Store(int64(delay)) })
			a.Send(b.id(), grid.Bulk, []byte("x")) // b never sends, so it holds each ping until its sweep
			return holds(a.RoundTrip(b.id()))
		})
	}
	near := func(d time.Duration) bool { return d > 0 && d < oneWay }
	await("the peer was near", 0, near)
	await("the peer was far", oneWay, func(d time.Duration) bool { return d >= 2*oneWay })
	await("the peer was near again", 0, near)
}

func TestASlowSampleDoesNotCount(t *testing.T) {
	var r roundTrips
	r.add(time.Millisecond)
	for range keptSamples - 1 {
		r.add(time.Second)
	}
	for _, nonsense := range [][]byte{nil, {1}, stamped(kindPong, clock()+time.Hour).data, stamped(kindPong, -1<<63).data} {
		r.onPong(nonsense)
	}
	if got := time.Duration(r.least.Load()); got != time.Millisecond {
		t.Fatalf("the round trip is %v", got)
	}
}
