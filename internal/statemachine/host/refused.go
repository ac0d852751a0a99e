package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Each replica counts the calls that it turns away, for operators. None of this is replicated.

// maxRefusedNamed bounds the entries of one report that name a service. The rest are summed by group and cause.
const maxRefusedNamed = 512

// A refusal is counted against the service whose limit was reached. That may be a callee on another group.
type refusal struct {
	service grid.ServiceID
	cause   control.Refused_Cause
}

func (w *shard) countRefusal(service grid.ServiceID, cause control.Refused_Cause) {
	if w.refused == nil {
		w.refused = map[refusal]int{}
	}
	w.refused[refusal{service, cause}]++
}

// sampleRefused turns the shards' counts into rates. They aren't smoothed, so a report stops naming a service as soon as
// it is no longer refused.
func (h *Host) sampleRefused(period time.Duration) {
	counts := map[refusal]int{}
	for _, w := range h.shards {
		for key, n := range w.refused {
			if h.meters.refusals += uint64(n); h.knows(key.service) {
				counts[key] += n
			}
		}
		w.refused = nil
	}
	mostFirst := func(a, b refusal) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a.service, b.service), cmp.Compare(a.cause, b.cause))
	}
	var named, rest []*control.Refused
	for _, key := range slices.SortedFunc(maps.Keys(counts), mostFirst) {
		row := &h.rows[key.service]
		r := &control.Refused{Owner: uint32(row.Owner), Cause: key.cause, PerSecond: float64(counts[key]) / period.Seconds()}
		alike := func(o *control.Refused) bool { return o.Owner == r.Owner && o.Cause == r.Cause }
		if len(named) < maxRefusedNamed {
			r.Address, named = row.Address, append(named, r)
		} else if i := slices.IndexFunc(rest, alike); i >= 0 {
			rest[i].PerSecond += r.PerSecond
		} else {
			rest = append(rest, r)
		}
	}
	h.meters.refused = append(named, rest...)
}
