package landscape

import (
	"cmp"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
)

const (
	averagesLag = 5 * time.Second // behind a move, by over 3% of its load
	freshLook   = time.Second
	briefLook   = 200 * time.Millisecond
	leastLook   = 100 * time.Millisecond
	noLoad      = 0.03             // of a group's capacity
	avoidFor    = 10 * time.Minute // a group to which a move of the autopilot's has failed
)

// ReadAfterMoves is Read, corrected for the latest moves. Just after one, that takes up to a second.
// A move that ends meanwhile shows in no reading, so it then measures once more. A group that is still taking services is avoided.
func (r Reader) ReadAfterMoves(ofInterest func(group uint32) bool, baselines map[uint32]*control.Load) (*Landscape, error) {
	measured, err := r.latestMoves()
	if err != nil {
		return nil, err
	}
	for again := false; ; again = true {
		fresh := r.freshRates(measured)
		land, err := r.Read(ofInterest, baselines)
		if err != nil {
			return nil, err
		}
		latest, err := r.latestMoves()
		if err != nil {
			return nil, err
		}
		latest.correct(land.Grid, fresh)
		missed := false
		for i, g := range land.Grid {
			if latest.lastArrival(g.ID).GetSequence() > measured.lastArrival(g.ID).GetSequence() {
				land.Grid[i].Avoided, missed = true, true
			}
		}
		if measured = latest; again || !missed {
			return land, nil
		}
	}
}

// latestMoves are what a rebalancing must allow for.
type latestMoves struct {
	moves []*apiv1.Move // in the order of their changes. Some come twice
	at    time.Time
}

// latestMoves returns those that were ordered last, and those that have changed last.
func (r Reader) latestMoves() (latestMoves, error) {
	const entries, most = 256, 1000
	ordered, err := r.Moves(new(apiv1.ListMovesRequest))
	if err != nil {
		return latestMoves{}, err
	}
	changed, err := r.Moves(&apiv1.ListMovesRequest{ChangedSince: new(max(ordered.Sequence, entries) - entries), Limit: most})
	moves := append(ordered.Moves, changed.GetMoves()...)
	slices.SortStableFunc(moves, func(a, b *apiv1.Move) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return latestMoves{moves, r.Now()}, err
}

func (l latestMoves) age(m *apiv1.Move) time.Duration {
	return l.at.Sub(m.Timeline[len(m.Timeline)-1].At.AsTime())
}

// sinceArrival returns how long ago a group last took a service, and whether its average has yet to show that.
func (l latestMoves) sinceArrival(group uint32) (age time.Duration, lags bool) {
	if m := l.lastArrival(group); m != nil {
		return l.age(m), l.age(m) < averagesLag
	}
	return 0, false
}

func (l latestMoves) lastArrival(group uint32) *apiv1.Move {
	for _, m := range slices.Backward(l.moves) {
		if m.Destination == group && m.Receipt != nil {
			return m
		}
	}
	return nil
}

// correct gives such a group its fresh load, if that is higher. And it has plans avoid a destination that may fail again.
func (l latestMoves) correct(g balance.Grid, fresh map[uint32]Rates) {
	for i := range g {
		if _, lags := l.sinceArrival(g[i].ID); lags {
			rates := fresh[g[i].ID]
			g[i].Busy, g[i].Log.Used = max(g[i].Busy, rates.Busy), max(g[i].Log.Used, rates.Log)
		}
	}
	for _, m := range l.moves {
		switch to := g.Find(m.Destination); {
		case to == nil:
		case m.Receipt != nil:
			to.Avoided = false
		case m.Phase == apiv1.Phase_PHASE_ABORTED && m.ByAutopilot:
			to.Avoided = l.age(m) < avoidFor
		}
	}
}

// freshRates measures each group that has just taken a service, over a second that begins after that. An overload waits for the
// autopilot, so that counts the time for which it has watched already, and waits for no more if the arrival has brought no load.
func (r Reader) freshRates(latest latestMoves) map[uint32]Rates {
	first, fresh := map[uint32]look{}, map[uint32]Rates{}
	var pending, unseen []Ask
	for _, m := range latest.moves {
		group := m.Destination
		if _, listed := first[group]; listed || m.Receipt == nil {
			continue
		}
		first[group] = look{}
		age, lags := latest.sinceArrival(group)
		if !lags {
			continue
		}
		ask, arrival := Ask{Group: group, Timeout: Glance}, r.Elapsed()-age
		pending = append(pending, ask)
		if i := slices.IndexFunc(r.Seen[group], func(l look) bool { return l.at > arrival }); i >= 0 {
			first[group] = r.Seen[group][i]
		} else {
			unseen = append(unseen, ask)
		}
	}
	for i, load := range r.Loads(unseen) {
		first[unseen[i].Group] = look{r.Elapsed(), load}
	}
	lengths := []time.Duration{briefLook, freshLook}
	if r.Seen == nil {
		lengths = lengths[1:]
	}
	for _, length := range lengths {
		for _, ask := range pending {
			r.Sleep(first[ask.Group].at + length - r.Elapsed())
		}
		var loaded []Ask
		for i, load := range r.Loads(pending) {
			ask := pending[i]
			rates, ok := RatesSince(first[ask.Group].load, load)
			if fresh[ask.Group] = rates; !ok || rates.Load(load) > LoadOf(load)+noLoad {
				loaded = append(loaded, ask)
			}
		}
		pending = loaded
	}
	return fresh
}

// A look is a reading of a group's load.
type look struct {
	at   time.Duration
	load *control.Load
}

// Looks are the autopilot's of the last second, by group and in order.
type Looks map[uint32][]look

// Add takes a reading, and returns the one before it, or nil.
func (ls Looks) Add(now time.Duration, group uint32, load *control.Load) (last *control.Load) {
	kept := ls[group]
	if len(kept) > 0 {
		last = kept[len(kept)-1].load
	}
	kept = append(kept, look{now, load})
	for len(kept) > 2 && now-kept[1].at >= freshLook {
		kept = kept[1:]
	}
	ls[group] = kept
	return last
}

// Rates returns a group's over all of its looks, and whether those tell.
func (ls Looks) Rates(group uint32) (Rates, bool) {
	kept := ls[group]
	if len(kept) == 0 {
		return Rates{}, false
	}
	return RatesSince(kept[0].load, kept[len(kept)-1].load)
}

// fall returns by how much a group's rates are below the averages in a reading, since the last look that is old enough to tell.
func (ls Looks) fall(now time.Duration, group uint32, load *control.Load) Rates {
	for _, l := range slices.Backward(ls[group]) {
		if now-l.at >= leastLook {
			rates, _ := RatesSince(l.load, load)
			return Rates{Busy: max(0, load.Busy-rates.Busy), Log: max(0, load.LogBytesPerSecond-rates.Log)}
		}
	}
	return Rates{}
}
