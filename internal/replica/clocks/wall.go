package clocks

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
	readings []reading // by replica

	// These are offsets from the leader's Elapsed.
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

// A reading is what a replica's last status has said of its clock.
type reading struct {
	heard  bool
	at     time.Duration
	offset time.Duration // from the leader's Elapsed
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

// NoteLogged says that the wall time of the last Stamp is in the log.
func (c *Leader) NoteLogged() {
	offset := c.wallOffset()
	c.wall.logged, c.wall.kept = offset, offset
}

func (c *Leader) takeWall(from int, s *control.ReplicaStatus, at time.Duration) {
	w := &c.wall
	if w.logged == 0 && s.WallOffset != 0 && s.Applied >= w.keptIndex {
		w.kept, w.keptIndex = time.Duration(s.WallOffset), s.Applied
	}
	offset := time.Duration(s.Clock) - at
	// That is early by however long the status was on its way. The replica's steady time lags the leader's, so the difference of its
	// two clocks is late, but by no delay of this status's. The reading is the time between the two that is nearest to the kept one.
	if w.kept != 0 && s.SteadyTime != 0 {
		offset = max(offset, min(w.kept, time.Duration(s.Clock-s.SteadyTime))+c.offset)
	}
	w.readings[from] = reading{true, at, offset}
}

// MaxGateways is how many gateways a grid may have.
const MaxGateways = 1024

// Review finds the medians of the replicas' recent readings, and of what the gateways' clocks show now.
func (c *Leader) Review(gatewayClocks []*control.GatewayClock) {
	w, now, life := &c.wall, c.world.Elapsed(), &c.limits.ReadingTTL
	var replicas, gateways []time.Duration
	for _, r := range w.readings {
		if r.heard && !life.Exceeded(now-r.at) {
			replicas = append(replicas, r.offset)
		}
	}
	if len(replicas) < grid.Majority(len(w.readings)) {
		return
	}
	allGateways, witnesses := 0, []time.Duration{slices.Max(replicas)} // one replica may be the second
	for _, g := range gatewayClocks {
		gateways = append(gateways, time.Duration(g.Clock.Followed)-now)
		allGateways = max(allGateways, len(gateways), int(min(g.Clock.Gateways, MaxGateways)))
		if lost := c.LostTime(g.Clock); lost > 0 {
			witnesses = append(witnesses, w.kept+c.offset+lost)
		}
	}
	if w.carried = 0; len(witnesses) > 1 {
		slices.Sort(witnesses)
		w.carried = witnesses[len(witnesses)-2]
	}
	padded := func(readings []time.Duration, n int) []time.Duration {
		return append(readings, slices.Repeat([]time.Duration{w.kept + c.offset}, n-len(readings))...)
	}
	w.heard, w.known, w.hearsGateways = mediansOf(replicas, gateways), true, len(gateways) > 0
	w.all = mediansOf(padded(replicas, len(w.readings)), padded(gateways, allGateways))
}

// LostTime returns how much the kept time has lost, by both of a gateway's clocks. Its word doesn't count if the group
// has gone back since it last heard of that.
func (c *Leader) LostTime(g *control.Clock) time.Duration {
	l, kept := c.limits, c.wall.kept
	lost := grid.Time(min(g.Carried, g.Followed)).Sub(c.Now().Add(kept))
	if g.Carried == 0 || kept == 0 || !c.known || !l.MaxDrift.Exceeded(lost) || l.MaxCorrection.Exceeded(time.Duration(g.CarriedOffset)-kept) {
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
func (c *Leader) wallOffset() time.Duration {
	w, steady := &c.wall, c.offset
	if !w.hearsGateways {
		return cmp.Or(w.kept, w.heard.replicas-steady) // a new group has no time to keep
	}
	kept := w.kept + steady
	if w.carried != 0 {
		kept = max(kept, w.carried)
	}
	if corrected, ok := w.heard.correction(kept, c.limits); ok {
		return corrected - steady
	}
	return w.heard.middle(kept) - steady
}

// needsGatewayClock reports whether following the replicas' clocks would be a jump. For a new group it always
// is, since a kept time of 0 is long ago. So that group starts with the earlier of the two medians.
func (c *Leader) needsGatewayClock() bool {
	w := &c.wall
	return c.limits.MaxDrift.Exceeded((w.heard.replicas - c.offset - w.kept).Abs())
}

// awaitsClocks reports whether a new leader should wait for more readings before it stamps an entry. It waits for the
// first gateway's, since after an outage handlers would otherwise run for a moment with the time at which the outage
// began. And it waits before a jump that the nodes which it has yet to hear could outvote, since the first that it hears
// may be the wrong ones. A node that is still silent after ReadingTTL is taken for dead.
func (c *Leader) awaitsClocks(since time.Duration) bool {
	w := &c.wall
	kept := w.kept + c.offset
	return c.needsGatewayClock() && (!w.hearsGateways || c.limits.MaxDrift.Exceeded((w.heard.middle(kept) - w.all.middle(kept)).Abs())) &&
		!c.limits.ReadingTTL.Exceeded(c.world.Elapsed()-since)
}

// WallChange returns how far the wall time in the log is from the leader's.
func (c *Leader) WallChange() time.Duration {
	return (c.wallOffset() - c.wall.logged).Abs()
}

// HasLoggedTime is false until the log has about the time that the leader finds. After an outage it first has the time at which that began.
func (c *Leader) HasLoggedTime() bool {
	return c.wall.logged != 0 && !c.limits.MaxDrift.Exceeded(c.WallChange())
}

// WallTime returns the group's wall time, or 0 if this leader has not logged it yet.
func (c *Leader) WallTime() grid.Time {
	if c.wall.logged == 0 {
		return 0
	}
	return c.Now().Add(c.wall.logged)
}
