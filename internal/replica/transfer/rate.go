package transfer

import (
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// Copies go as fast as they can without delaying calls. Whatever a copy uses up, a link, a disk or a CPU, the effect
// is that entries take longer. So each leader times its entries (Waits) and logs a verdict, and each replica that
// fetches copies follows the verdicts of both ends (Rate). See journal/one-rate.md.

// A Rate is how fast a replica may fetch without delaying the calls of one group.
type Rate struct {
	bytesPerSecond int64
	beganAt        time.Duration // the present interval
	bytes          int64         // fetched since
}

const (
	// In each interval a rate falls or rises by this part of itself.
	rateStep = 4
	// An urgent copy goes at so many times the least rate, or faster.
	urgentRate = 4
	// After so many intervals without a page it starts afresh, and a verdict says nothing any more.
	staleIntervals = 10
)

// BytesPerSecond is never below Limits.MinBytesPerSecond, so that every move ends. It starts there, since a first burst builds a backlog that outlasts it.
func (r *Rate) BytesPerSecond(l *limits.Transfer, now time.Duration) int64 {
	if r.bytesPerSecond == 0 || now-r.beganAt > staleIntervals*l.RateInterval.Get() {
		*r = Rate{bytesPerSecond: l.MinBytesPerSecond.Get(), beganAt: now}
	}
	return r.bytesPerSecond
}

// Add counts a page that has come. A rate rises only while half of it is used, so that a fall takes effect at once.
func (r *Rate) Add(l *limits.Transfer, now time.Duration, bytes int64, delayed bool) {
	rate := r.BytesPerSecond(l, now)
	if r.bytes += bytes; !l.RateInterval.Reached(now - r.beganAt) {
		return
	}
	switch used := int64(float64(r.bytes) / (now - r.beganAt).Seconds()); {
	case delayed:
		rate = max(min(rate, max(used, rate/2))*(rateStep-1)/rateStep, l.MinBytesPerSecond.Use())
	case used >= rate/2:
		rate += rate / rateStep
	}
	*r = Rate{bytesPerSecond: rate, beganAt: now}
}

// A Gauge passes the verdict that the log has last had from the machine lane to the others.
type Gauge struct {
	last atomic.Int64 // when, with the verdict in the lowest two bits
}

// Set is given each entry's verdict.
func (g *Gauge) Set(now time.Duration, s control.Strain) { g.last.Store(int64(now)&^3 | int64(s)&3) }

func (g *Gauge) get(l *limits.Transfer, now time.Duration) control.Strain {
	if last := g.last.Load(); now-time.Duration(last) <= staleIntervals*l.RateInterval.Get() {
		return control.Strain(last & 3)
	}
	return control.Strain_CALM
}
