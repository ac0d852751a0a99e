package balance

import "math"

const (
	// warmFrom is the share of Limits.Hot from which a group is warm: three times its calls would overload it.
	warmFrom = 0.4
	// stageAboveBytes is the size above which a service can't be copied in the second or so that relief may take.
	stageAboveBytes = 32 << 20
	// stageFromShare is the share of its group's load from which a service is worth a copy.
	stageFromShare = 0.05
)

// Warm reports whether a surge could overload the group.
func (g *Group) Warm(hot float64) bool { return g.Busy >= warmFrom*hot }

// stagingRoom returns how many bytes more a group would let be staged on it, as host's reserveDisk reckons. It is negative for
// one that is low on disk, which drops the staged moves of its own services too.
func (g *Group) stagingRoom() int64 {
	if g.Disk.Size == 0 {
		return math.MaxInt64
	}
	return (g.Disk.Size - g.Disk.Used - g.Unstageable) * 4 / 5
}

// Prepare plans the moves to stage, with at most perGroup bytes staged of any one group. Nobody knows whose calls will
// surge, so these are all the large services that carry a good part of a warm group's load. Each goes where it would fit if that
// group's load grew until it was full.
//
// It also names the services whose copies the autopilot has no use for: their loads are half of what would get them staged, or less.
func (g Grid) Prepare(limits Limits, perGroup int64) (p Plan, needless []string) {
	room, copying := map[uint32]int64{}, map[uint32]int64{}
	for i := range g {
		room[g[i].ID] = g[i].stagingRoom()
		for _, s := range g[i].Services {
			if s.Staged != nil {
				copying[s.Staged.To] += s.bytesTo(s.Staged.To)
			}
		}
	}
	g = g.clone()
	for i := range g {
		from, left := &g[i], perGroup
		surged, growth := g.clone(), 1/min(max(from.Busy, warmFrom*limits.Hot), 1)
		for _, s := range from.Services {
			if s.Staged == nil {
				continue
			}
			if s.Staged.Own && (!from.Warm(limits.Hot/2) || s.Busy < stageFromShare/2*from.Busy || s.Bytes > left) {
				needless = append(needless, s.Address)
			}
			left, s.Busy = left-s.Bytes, s.Busy*growth
			surged.shift(Move{s, from.ID, s.Staged.To})
		}
		for _, s := range from.busiestFirst(func(s Service) bool {
			return from.Warm(limits.Hot) && room[from.ID] >= 0 && free(s) && s.Staged == nil && s.Bytes > stageAboveBytes && s.Busy >= stageFromShare*from.Busy
		}) {
			grown := s
			grown.Busy *= growth
			for j, to := range g {
				surged[j].Closed = to.Closed || copying[to.ID]+s.Bytes > room[to.ID]
			}
			to := surged.destination(from.ID, grown, limits.Hot*filledTo)
			if to == nil || to.Busy+grown.Busy > limits.Hot*filledTo || s.Bytes > min(left, limits.Bytes) || len(p.Moves) >= limits.Moves {
				continue
			}
			p.Moves = append(p.Moves, Move{s, from.ID, to.ID})
			surged.shift(Move{grown, from.ID, to.ID})
			g.Find(to.ID).Disk.Used += s.Bytes // groups seldom surge together, but all their copies take disk
			copying[to.ID] += s.Bytes
			left, limits.Bytes = left-s.Bytes, limits.Bytes-s.Bytes
		}
	}
	return p, needless
}
