package replica

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A service's calendar can't go back, so a group must not follow its replicas' clocks forward if they are wrong.
// A leader has three estimates of the wall time:
//
//   - the median of its replicas' clocks;
//   - the median of the gateways' clocks, which come with their probes;
//   - the kept time: the wall time in the log, carried forward by steady time. That is early after an outage.
//
// It takes the middle one. So any change needs both the replicas and the gateways, as after an outage or a correction of all
// clocks, and a group that hears no gateway makes none. Other groups aren't asked: they often share this group's machines.
//
// The kept time gathers small errors of its own: it loses each brief outage, and drifts with its leader's machine. So that it
// doesn't side with wrong clocks for good, a small correction needs fewer witnesses: see clockMedians.correction.
//
// A gateway that stays up times an outage: it carries on the group's last time by its monotonic clock. The kept time
// makes up what two witnesses say it has lost, so that it doesn't side with slow clocks after an outage.
//
// journal/wrong-clocks.md has the designs that were rejected.

// A wallEstimate is what a leader knows of the wall time.
type wallEstimate struct {
	// These are offsets from the leader's Elapsed.
	readings [grid.MaxReplicas]time.Duration // of each replica's clock
	// heard sums up the recent readings. In all, each replica and gateway that has none is counted as showing the kept time.
	heard, all clockMedians
	carried    time.Duration // the kept time with the outage that gateways have timed, or 0

	known         bool // a majority of the replicas has been heard from
	hearsGateways bool

	// These are offsets from steady time, or 0 if they are unknown.
	logged    time.Duration // by this leader
	kept      time.Duration // the same or, before that, as in the newest state of any replica
	keptIndex uint64        // of that state
}

// clockMedians sums up readings of clocks.
type clockMedians struct {
	replicas         time.Duration
	earliest, latest time.Duration // of the replicas
	gateways         int
	// The gateways' median. If their number is even, one replica's clock is counted with theirs, so the median
	// is early with the earliest replica and late with the latest. A tie among gateways therefore
	// lets the group jump only as far as all of its replicas agree.
	early, late time.Duration
}

func mediansOf(replicas, gateways []time.Duration) clockMedians {
	m := clockMedians{replicas: median(replicas), earliest: slices.Min(replicas), latest: slices.Max(replicas), gateways: len(gateways)}
	if len(gateways)%2 == 1 {
		m.early, m.late = median(gateways), median(gateways)
	} else {
		m.early, m.late = median(append(gateways, m.earliest)), median(append(gateways, m.latest))
	}
	return m
}

// middle returns the middle one of the three estimates.
func (m clockMedians) middle(kept time.Duration) time.Duration {
	return min(max(kept, min(m.replicas, m.early)), max(m.replicas, m.late))
}

// correction returns the time to take when the two medians disagree, if one that is near the kept time has enough witnesses.
func (m clockMedians) correction(kept time.Duration, l *limits.Clock) (time.Duration, bool) {
	if ahead := min(m.late, m.replicas); ahead > kept && l.MaxCorrection.Exceeded(kept-m.early) {
		return ahead, true // the gateways are tied, and nothing explains the time of the earlier half
	}
	gateways := min(max(kept, m.early), m.late)
	outage := gateways > kept && l.MaxCorrection.Exceeded(kept-m.replicas) // which explains the gateways' time, and nothing explains the replicas'
	if l.MaxCorrection.Exceeded((gateways - kept).Abs()) && !outage {      // the gateways are far off, and the replicas may not be
		return m.replicas, !l.MaxCorrection.Exceeded((m.replicas - kept).Abs())
	}
	// Several gateways outweigh most of the replicas, but not all.
	nearestReplica := min(max(gateways, m.earliest), m.latest)
	return gateways, m.gateways > 1 && l.MaxDrift.Exceeded(max(m.early-m.replicas, m.replicas-m.late)) && !l.MaxDrift.Exceeded((gateways - nearestReplica).Abs())
}

func (w *wallEstimate) noteLogged(offset time.Duration) { w.logged, w.kept = offset, offset }

// takeClocks takes the times in a replica's status, which has just come.
func (f *observations) takeClocks(from int, s *control.ReplicaStatus) {
	f.steady.take(s)
	w := &f.wall
	if w.logged == 0 && s.WallOffset != 0 && s.Applied >= w.keptIndex {
		w.kept, w.keptIndex = time.Duration(s.WallOffset), s.Applied
	}
	w.readings[from] = time.Duration(s.Clock) - f.heardAt[from]
	// That is early by however long the status was on its way. The replica's steady time lags the leader's, so the difference of its
	// two clocks is late, but by no delay of this status's. The reading is the time between the two that is nearest to the kept one.
	if w.kept != 0 && s.SteadyTime != 0 {
		w.readings[from] = max(w.readings[from], min(w.kept, time.Duration(s.Clock-s.SteadyTime))+f.steady.offset)
	}
	f.readClocks()
}

// readClocks finds the medians of the recent readings.
func (f *observations) readClocks() {
	w, now, life := &f.wall, f.r.world.Elapsed(), &f.r.cfg.Limits.Clock.ReadingTTL
	var replicas, gateways []time.Duration
	for i, s := range f.statuses {
		if s != nil && !life.Exceeded(now-f.heardAt[i]) {
			replicas = append(replicas, w.readings[i])
		}
	}
	if len(replicas) < grid.Majority(len(f.statuses)) {
		return
	}
	allGateways, witnesses := 0, []time.Duration{slices.Max(replicas)} // one replica may be the second
	for _, g := range f.r.gatewayClocks() {
		gateways = append(gateways, time.Duration(g.Clock.Followed)-now)
		allGateways = max(allGateways, len(gateways), int(min(g.Clock.Gateways, maxGateways)))
		if lost := f.lostTime(g.Clock); lost > 0 {
			witnesses = append(witnesses, w.kept+f.steady.offset+lost)
		}
	}
	if w.carried = 0; len(witnesses) > 1 {
		slices.Sort(witnesses)
		w.carried = witnesses[len(witnesses)-2]
	}
	padded := func(readings []time.Duration, n int) []time.Duration {
		return append(readings, slices.Repeat([]time.Duration{w.kept + f.steady.offset}, n-len(readings))...)
	}
	w.heard, w.known, w.hearsGateways = mediansOf(replicas, gateways), true, len(gateways) > 0
	w.all = mediansOf(padded(replicas, len(f.statuses)), padded(gateways, allGateways))
}

// lostTime returns how much the kept time has lost, by both of a gateway's clocks. Its word doesn't count if the group
// has gone back since it last heard of that.
func (f *observations) lostTime(c *control.Clock) time.Duration {
	l, kept := &f.r.cfg.Limits.Clock, f.wall.kept
	lost := grid.Time(min(c.Carried, c.Followed)).Sub(f.steady.now().Add(kept))
	if c.Carried == 0 || kept == 0 || !f.steady.known || !l.MaxDrift.Exceeded(lost) || l.MaxCorrection.Exceeded(time.Duration(c.CarriedOffset)-kept) {
		return 0
	}
	return lost
}

// median returns the earlier of two middle values, which does less harm.
func median(values []time.Duration) time.Duration {
	sorted := append(make([]time.Duration, 0, grid.MaxReplicas), values...)
	slices.Sort(sorted)
	return sorted[(len(values)-1)/2]
}

// wallOffset returns the wall time less steady time.
func (l *leader) wallOffset() time.Duration {
	w, steady := &l.observations.wall, l.observations.steady.offset
	if !w.hearsGateways {
		return cmp.Or(w.kept, w.heard.replicas-steady) // a new group has no time to keep
	}
	kept := w.kept + steady
	if w.carried != 0 {
		kept = max(kept, w.carried)
	}
	if corrected, ok := w.heard.correction(kept, &l.r.cfg.Limits.Clock); ok {
		return corrected - steady
	}
	return w.heard.middle(kept) - steady
}

// needsGatewayClock reports whether following the replicas' clocks would be a jump. For a new group it always
// is, since a kept time of 0 is long ago. So that group starts with the earlier of the two medians.
func (l *leader) needsGatewayClock() bool {
	w := &l.observations.wall
	return l.r.cfg.Limits.Clock.MaxDrift.Exceeded((w.heard.replicas - l.observations.steady.offset - w.kept).Abs())
}

// awaitsClocks reports whether a new leader should wait for more readings before it stamps an entry. It waits for the
// first gateway's, since after an outage handlers would otherwise run for a moment with the time at which the outage
// began. And it waits before a jump that the nodes which it has yet to hear could outvote, since the first that it hears
// may be the wrong ones. A node that is still silent after ReadingTTL is taken for dead.
func (l *leader) awaitsClocks() bool {
	w, limits := &l.observations.wall, &l.r.cfg.Limits.Clock
	kept := w.kept + l.observations.steady.offset
	return l.needsGatewayClock() && (!w.hearsGateways || limits.MaxDrift.Exceeded((w.heard.middle(kept) - w.all.middle(kept)).Abs())) &&
		!limits.ReadingTTL.Exceeded(l.r.world.Elapsed()-l.since)
}

// wallChange returns how far the wall time in the log is from the leader's.
func (l *leader) wallChange() time.Duration {
	return (l.wallOffset() - l.observations.wall.logged).Abs()
}

// wallTime returns the group's wall time, or 0 if this leader has not logged it yet.
func (l *leader) wallTime() grid.Time {
	if l.observations.wall.logged == 0 {
		return 0
	}
	return l.observations.steady.now().Add(l.observations.wall.logged)
}
