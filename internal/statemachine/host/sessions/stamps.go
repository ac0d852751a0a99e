package sessions

import (
	"math"
	"slices"
	"sort"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Stamps is a set of clients' stamps, as a few spans in order. To stay small it takes in the gaps between those, so it may hold
// stamps that were never added. But it loses none, and it keeps the gap that a jump of the clocks leaves.
type Stamps []span

type span struct{ first, last grid.Time }

// from returns the place of the first span that doesn't end before a stamp.
func (set Stamps) from(stamp grid.Time) int {
	return sort.Search(len(set), func(i int) bool { return set[i].last >= stamp })
}

func (set Stamps) has(stamp grid.Time) bool {
	i := set.from(stamp)
	return i < len(set) && set[i].first <= stamp
}

// addStamps returns a set with a span of positive stamps added. Gaps that are no longer than clients' clocks may differ are not kept.
func (t *Table) addStamps(set Stamps, more span) Stamps {
	near := grid.Time(t.ttl.MaxStampLead.Get())
	from := set.from(more.first - near)
	to := from
	for ; to < len(set) && set[to].first-near <= more.last; to++ {
		more = span{min(more.first, set[to].first), max(more.last, set[to].last)}
	}
	if set = slices.Replace(set, from, to, more); t.account.Limits.StampSpans.Exceeded(len(set)) {
		i := set.leastGap(t.env.Wall())
		set = slices.Replace(set, i, i+2, span{set[i].first, set[i+1].last})
	}
	return set
}

// leastGap returns the place of the span before the gap that is shortest for its distance from the wall time. The true time can
// only be in the gap of a jump while that is longer than the time since, and few gaps can be like that.
func (set Stamps) leastGap(wall grid.Time) (place int) {
	least := math.Inf(1)
	for i := range len(set) - 1 {
		from, to := set[i].last, set[i+1].first
		distance := max(float64(wall)-float64(to), float64(from)-float64(wall), 1)
		if worth := float64(to-from) / distance; worth < least {
			place, least = i, worth
		}
	}
	return place
}

// see notes the stamp of a client's call, whatever is to come of that.
func (t *Table) see(stamp grid.Time) {
	if stamp > 0 && !t.head.Seen.has(stamp) {
		t.head.Seen = t.addStamps(t.head.Seen, span{stamp, stamp})
	}
}

// forgetUpTo stops all calls whose stamps have been seen, up to this one, for ever.
func (t *Table) forgetUpTo(stamp grid.Time) {
	for len(t.head.Seen) > 0 && t.head.Seen[0].first <= stamp {
		oldest := &t.head.Seen[0]
		t.head.Forgotten = t.addStamps(t.head.Forgotten, span{oldest.first, min(oldest.last, stamp)})
		if oldest.last > stamp {
			oldest.first = stamp + 1
		} else {
			t.head.Seen = slices.Delete(t.head.Seen, 0, 1)
		}
	}
}

// Append encodes it.
func (set Stamps) Append(b []byte) []byte {
	b = wire.Uint(b, len(set))
	for _, one := range set {
		b = wire.Uint(wire.Uint(b, one.first), one.last-one.first)
	}
	return b
}

// ReadStamps reads what Append wrote.
func ReadStamps(r *wire.Reader) (set Stamps) {
	for range r.Count() {
		first := grid.Time(r.Uint())
		set = append(set, span{first, first + grid.Time(r.Uint())})
	}
	return set
}
