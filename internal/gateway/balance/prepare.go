package balance

import (
	"maps"
	"math"
)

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
	room := map[uint32]int64{}
	for i := range g {
		room[g[i].ID] = g[i].stagingRoom()
	}
	roomAtFirst := maps.Clone(room)
	for i := range g {
		for _, s := range g[i].Services {
			if s.Staged != nil {
				room[s.Staged.To] -= s.bytesTo(s.Staged.To)
			}
		}
	}
	d, c := g.newDraft(limits), filledMarks(limits.Hot)
	for _, from := range d.groups {
		left, load := perGroup, from.Busy
		grown := func(s *Service) *Service {
			surging := *s
			surging.Busy /= min(max(load, warmFrom*limits.Hot), 1)
			return &surging
		}
		carries := func(s *Service, share float64) bool { return from.takes(s, CPU) >= share*load }
		warm, cold := from.Warm(limits.Hot), !from.Warm(limits.Hot/2)
		for _, s := range from.busiestFirst(func(s *Service) bool { return s.Staged != nil }) {
			if s.Staged.Own && (cold || !carries(s, stageFromShare/2) || s.Bytes > left) {
				needless = append(needless, s.Address)
			}
			left -= s.Bytes
			if to := d.find(s.Staged.To); to != nil {
				d.move(grown(s), from, to)
			}
		}
		staged := len(p.Moves)
		for _, s := range from.busiestFirst(func(s *Service) bool {
			return warm && roomAtFirst[from.ID] >= 0 && s.free() && s.Staged == nil && s.Bytes > stageAboveBytes && carries(s, stageFromShare)
		}) {
			surging := grown(s)
			to := d.destination(from, surging, func(to *place) bool { return to.welcomes(from) && s.Bytes <= room[to.ID] && to.fits(surging, &c) })
			if to == nil || s.Bytes > min(left, limits.Bytes) || len(p.Moves) >= limits.Moves {
				continue
			}
			p.Moves = append(p.Moves, Move{*s, from.ID, to.ID})
			d.move(surging, from, to)
			room[to.ID] -= s.Bytes
			left, limits.Bytes = left-s.Bytes, limits.Bytes-s.Bytes
		}
		d.undo(0) // groups seldom surge together, but all their copies take disk
		for _, m := range p.Moves[staged:] {
			d.find(m.To).Disk.Used += m.Bytes
		}
	}
	return p, needless
}
