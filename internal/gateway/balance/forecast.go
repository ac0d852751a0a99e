package balance

import (
	"cmp"
	"slices"
	"time"
)

// After returns the grid with the totals that it would have after the moves.
func (g Grid) After(moves []Move) Grid {
	after, byID := g.clone(), map[uint32]*Group{}
	for i := range after {
		byID[after[i].ID] = &after[i]
	}
	for i := range moves {
		m := &moves[i]
		if from := byID[m.From]; from != nil {
			from.add(&m.Service, -1)
			from.Busy, from.Log.Used = max(from.Busy, 0), max(from.Log.Used, 0)
		}
		if to := byID[m.To]; to != nil {
			to.add(&m.Service, 1)
		}
	}
	return after
}

// Worst returns the highest load among some groups.
func (g Grid) Worst(groups []uint32) (load float64) {
	for i := range g {
		if slices.Contains(groups, g[i].ID) {
			load = max(load, g[i].Load())
		}
	}
	return load
}

// leastGain is by what share of Limits.Hot a group's load must fall, for moves that nobody has asked for. Less is the noise of its readings.
const leastGain = 0.1

// Worthwhile drops the moves from each group that keeps up, and has a new leader or would gain too little by them. They must gain twice as
// much if they make another group hot. Otherwise they may gain less if they are all that the limits allow, since a later order can go on.
func (g Grid) Worthwhile(p Plan, limits Limits) Plan {
	after, heats := g.After(p.Moves), map[uint32]bool{}
	for _, m := range p.Moves {
		heats[m.From] = heats[m.From] || after.Find(m.To).Load() > limits.Hot
	}
	futile := map[uint32]bool{}
	for i := range g {
		from, least := &g[i], leastGain*limits.Hot
		heats, gives := heats[from.ID]
		if heats {
			least *= 2
		} else if len(p.Moves) >= limits.Moves {
			least = 0
		}
		switch load := from.Load(); {
		case !gives || from.Short() || load > 1:
		case from.Unknown:
			futile[from.ID] = true
			p.note("group %d may only be working off the calls that have waited for its leader", from.ID)
		case load-after[i].Load() < least:
			futile[from.ID] = true
			p.note("group %d stays at %.0f%%: moves would only bring it to %.0f%%", from.ID, 100*load, 100*after[i].Load())
		}
	}
	p.Moves = slices.DeleteFunc(slices.Clone(p.Moves), func(m Move) bool { return futile[m.From] })
	return p
}

// quickBytes is how much a group can give away in the second or so for which its callers can wait.
const quickBytes = 2 * stageAboveBytes

// SoonKeepsUp reports whether a group will keep up with its calls after those of the moves that have least to copy, and so end quickly.
func (g Grid) SoonKeepsUp(group uint32, moves []Move) bool {
	quick := slices.DeleteFunc(slices.Clone(moves), func(m Move) bool { return m.From != group || m.ToCopy() > stageAboveBytes })
	slices.SortStableFunc(quick, func(a, b Move) int { return cmp.Compare(a.ToCopy(), b.ToCopy()) })
	var bytes int64
	quick = slices.DeleteFunc(quick, func(m Move) bool {
		bytes += m.ToCopy()
		return bytes > quickBytes
	})
	after := g.After(quick).Find(group)
	return after != nil && after.Load() < saturated
}

// Warnings names each way in which a destination would serve the services badly.
func (g Grid) Warnings(moves []Move) []string {
	var p Plan
	usual, takes := g.usualHealth(), map[uint32]bool{}
	for _, m := range moves {
		takes[m.To] = true
	}
	for i, after := range g.After(moves) {
		if !takes[after.ID] {
			continue
		}
		before := &g[i]
		if after.Load() >= saturated && after.Load() > before.Load()+minRelief {
			p.note("group %d would be overloaded, at %.0f%%", after.ID, 100*after.Load())
		}
		for _, r := range [...]Resource{Disk, Memory} {
			if after.shortOf(r) && after.Level(r) > before.Level(r) {
				p.note("group %d would be short of %v", after.ID, r)
			}
		}
		if missing := after.Health.Missing; missing > 0 {
			p.note("group %d lacks %d of its replicas", after.ID, missing)
		}
		if after.Health.slowerThan(usual) {
			p.note("group %d is slow: its commits take %v", after.ID, after.Health.Commit.Round(time.Millisecond))
		}
		if after.Unknown {
			p.note("group %d has a new leader, so its load is not known yet", after.ID)
		}
	}
	return p.Notes
}

// Shrinkage warns of the moves that would leave services with fewer replicas.
func Shrinkage(moves []Move, replicas func(group uint32) int) []string {
	var p Plan
	seen := map[[2]uint32]bool{}
	for _, m := range moves {
		if route := [2]uint32{m.From, m.To}; !seen[route] {
			seen[route] = true
			if from, to := replicas(m.From), replicas(m.To); to < from {
				p.note("group %d has fewer replicas than group %d (%d, not %d), so the services that go there survive fewer failures", m.To, m.From, to, from)
			}
		}
	}
	return p.Notes
}

// A Pace is how fast moves go, for Duration.
type Pace struct {
	MoveBytesPerSecond  int64 // of one move
	GroupBytesPerSecond int64 // into or out of one group, unless a single move may go faster
	Slots               int   // moves at a time, at one group
	Overhead            time.Duration
}

// Duration estimates how long moves take: as long as the slowest move, or the group with most to do.
func Duration(moves []Move, pace Pace) (longest time.Duration) {
	type end struct {
		group    uint32
		arriving bool
	}
	bytes, count := make(map[end]int64), make(map[uint32]int)
	copying := func(bytes, rate int64) time.Duration {
		return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
	}
	for _, m := range moves {
		longest = max(longest, pace.Overhead+copying(m.ToCopy(), pace.MoveBytesPerSecond))
		for _, e := range []end{{m.From, false}, {m.To, true}} {
			bytes[e] += m.ToCopy()
			count[e.group]++
			waves := time.Duration((count[e.group] + pace.Slots - 1) / pace.Slots)
			longest = max(longest, waves*pace.Overhead+copying(bytes[e], max(pace.GroupBytesPerSecond, pace.MoveBytesPerSecond)))
		}
	}
	return longest
}
