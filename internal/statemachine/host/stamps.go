package host

import (
	"math"
	"slices"
	"sort"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// stamps is a set of clients' stamps, as a few spans in order. To stay small it takes in the gaps between those, so it may hold
// stamps that were never added. But it loses none, and it keeps the gap that a jump of the clocks leaves.
type stamps []span

type span struct{ first, last grid.Time }

// from returns the place of the first span that doesn't end before a stamp.
func (t stamps) from(stamp grid.Time) int {
	return sort.Search(len(t), func(i int) bool { return t[i].last >= stamp })
}

func (t stamps) has(stamp grid.Time) bool {
	i := t.from(stamp)
	return i < len(t) && t[i].first <= stamp
}

// addStamps returns a set with a span of positive stamps added. Gaps that are no longer than clients' clocks may differ are not kept.
func (w *shard) addStamps(t stamps, more span) stamps {
	near := grid.Time(w.env.Limits.Client.MaxStampLead.Get())
	from := t.from(more.first - near)
	to := from
	for ; to < len(t) && t[to].first-near <= more.last; to++ {
		more = span{min(more.first, t[to].first), max(more.last, t[to].last)}
	}
	if t = slices.Replace(t, from, to, more); w.limits.StampSpans.Exceeded(len(t)) {
		i := t.leastGap(w.env.Wall())
		t = slices.Replace(t, i, i+2, span{t[i].first, t[i+1].last})
	}
	return t
}

// leastGap returns the place of the span before the gap that is shortest for its distance from the wall time. The true time can
// only be in the gap of a jump while that is longer than the time since, and few gaps can be like that.
func (t stamps) leastGap(wall grid.Time) (place int) {
	least := math.Inf(1)
	for i := range len(t) - 1 {
		from, to := t[i].last, t[i+1].first
		distance := max(float64(wall)-float64(to), float64(from)-float64(wall), 1)
		if worth := float64(to-from) / distance; worth < least {
			place, least = i, worth
		}
	}
	return place
}

// see notes the stamp of a client's call, whatever is to come of that.
func (s *service) see(stamp grid.Time) {
	if stamp > 0 && !s.seen.has(stamp) {
		s.seen = s.shard.addStamps(s.seen, span{stamp, stamp})
	}
}

// forgetUpTo stops all calls whose stamps have been seen, up to this one, for ever.
func (s *service) forgetUpTo(stamp grid.Time) {
	for len(s.seen) > 0 && s.seen[0].first <= stamp {
		oldest := &s.seen[0]
		s.forgotten = s.shard.addStamps(s.forgotten, span{oldest.first, min(oldest.last, stamp)})
		if oldest.last > stamp {
			oldest.first = stamp + 1
		} else {
			s.seen = slices.Delete(s.seen, 0, 1)
		}
	}
}

func (t stamps) append(b []byte) []byte {
	b = wire.Uint(b, len(t))
	for _, one := range t {
		b = wire.Uint(wire.Uint(b, one.first), one.last-one.first)
	}
	return b
}

func readStamps(r *wire.Reader) (t stamps) {
	for range r.Count() {
		first := grid.Time(r.Uint())
		t = append(t, span{first, first + grid.Time(r.Uint())})
	}
	return t
}
