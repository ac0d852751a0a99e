// Package schedule says which moves run. It is one pure function of the moves, so it can't drift from them.
//
// A group has room for some moves of each class to leave it, and for some to arrive. The classes keep small moves from
// waiting for large ones or for staged ones, and those that bring relief from waiting for any. The rules:
//
//   - A small move is mirrored for as long as it runs, so only as many run as take a moment to copy. Each that ends lets another start.
//   - Their work in the log counts so many times more as its group's slowdown says (package budget). This is how that work is paced.
//   - Tiny moves have rooms of their own. They need the logs' time and copies need idle time, so neither should wait for the other.
//   - One that has been copied, or has stopped getting on, no longer counts among those. It keeps its part of a larger room, so moves arrive
//     no faster than their destination checks them, and few begin toward a group that is in trouble.
//   - A move that has a rate may take hours. Such moves have rooms of their own, in which each of a few orders may have one move beyond the bounds.
//   - Orders take turns, and one that has no move running need not wait for those of the others to end.
//   - Of one order's small moves, those go first that bring the most relief for each byte.
//   - A move takes its room at both ends in one step, and keeping it depends on no other move. So swaps and cycles can't deadlock.
//   - Later moves may pass one that has to wait, but not use the room that it waits for, so none starves. Only one waiter reserves
//     any one room; if all did, a long queue at one group would close every other.
//   - A large copy starts at once, since it is its order's longest. It is held only while a much better move at either of its groups gets on,
//     and that one is large too. One that is not urgent also waits for small ones that relieve either of its groups.
//
// See journal/admitting-moves.md and journal/short-mirrors.md.
package schedule

import (
	"cmp"
	"maps"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

const (
	// hotLoad is the share of a core from which moving a service counts as relief.
	hotLoad = 0.005
	// muchBetter is how many times the relief for each byte a move must bring, for a large copy to be held.
	muchBetter = 4
	// throttledOrders is how many orders with a rate can each be sure of one move in a room.
	throttledOrders = 8
)

// A Job is a move that has room, or waits for nothing else.
type Job struct {
	Index               int // by which Decide names it; an older job has a lower one
	Order               uint64
	Source, Destination uint32
	Bytes               int64
	Load                float64 // the share of a core that the service uses
	State               State
	Staged              bool // nobody waits for it
	Precopied           bool // it was staged, so little is left to copy
	Urgent              bool // its source is overloaded, so no slowdown counts
	Throttled           bool // an operator has limited its rate, so it holds up no other
	Copied              bool // its state doesn't pass through the logs
	Halting             bool // it has room, and has lately not got on
	// Behind, if set, gives the next of its Queue. Decide asks for that only when it has started a small job, so it never sees all of a long queue.
	Behind func() (Job, bool)
}

// A State is how far a job has got.
type State uint8

// The states, in order. A job that is held is Waiting again.
const (
	Waiting   State = iota
	Copying         // it has room at both ends, and can be held
	Finishing       // it has room at both ends until it is decided
	Settling        // it is committed, and its destination is checking the state
)

type class uint8

const (
	express class = iota // small or precopied, and brings relief
	tiny                 // it costs more for its messages than for its bytes
	small
	spare // small, and only staged
	large
)

func classOf(l *limits.Registry, j *Job) class {
	switch {
	case j.Precopied:
		return express
	case l.SmallMoveBytes.Exceeded(j.Bytes):
		return large
	case j.Staged:
		return spare
	case j.hot():
		return express
	case !l.MoveCostBytes.Exceeded(j.Bytes):
		return tiny
	}
	return small
}

// A Queue is the same for the jobs of an order that need the same two rooms, and take them one after another.
type Queue struct {
	order               uint64
	Source, Destination uint32
	class               class
	staged              bool // a large one lets later moves pass
	urgent, throttled   bool
}

// QueueOf returns a job's.
func QueueOf(l *limits.Registry, j *Job) Queue {
	return Queue{j.Order, j.Source, j.Destination, classOf(l, j), j.Staged, j.Urgent, j.Throttled}
}

// Shown returns how many of the queue's first jobs Decide is to be given. Large ones may pass each other.
func (q Queue) Shown(l *limits.Registry) int {
	if q.class == large {
		return l.RoomMoves.Get() + 1
	}
	return 1
}

// Worth orders a queue: the highest goes first, and among equals the oldest.
func (j *Job) Worth(l *limits.Registry) float64 {
	if classOf(l, j) == large {
		return 0
	}
	return j.Load / float64(j.cost(l))
}

func (j *Job) hot() bool { return j.Load >= hotLoad && !j.Staged }

func (j *Job) toCopy() int64 {
	if j.Precopied {
		return 0
	}
	return j.Bytes
}

func (j *Job) relief() float64 { return grid.Relief(j.Load, j.toCopy()) }

// cost stands for the work that a small move makes.
func (j *Job) cost(l *limits.Registry) int64 { return j.toCopy() + l.MoveCostBytes.Use() }

// runs reports whether a job that has room counts among the small ones that are being copied.
func (j *Job) runs(l *limits.Registry) bool {
	return classOf(l, j) != large && j.State <= Copying && !j.Halting && !j.Throttled && !j.Precopied
}

// Underrated reports whether a move is so much larger than its estimate that it has to ask for room again.
func Underrated(l *limits.Registry, estimate, bytes int64) bool {
	if l.SmallMoveBytes.Exceeded(bytes) && !l.SmallMoveBytes.Exceeded(estimate) {
		return true
	}
	return bytes > 2*estimate+l.RunningBytes.Get()/int64(l.RoomMoves.Get())
}

// A tally counts moves, and what they have to copy.
type tally struct{ moves, bytes, logged int64 }

func (t tally) with(j *Job) tally {
	if t.moves, t.bytes = t.moves+1, t.bytes+j.toCopy(); !j.Copied {
		t.logged += j.toCopy()
	}
	return t
}

// weight is what some small moves use of RunningBytes. The more they are slowed down, the more their work in the log counts.
func (t tally) weight(l *limits.Registry, slowdown int64) int64 {
	return t.bytes + (t.logged+t.moves*l.MoveCostBytes.Get())*slowdown/100
}

// A room is what the moves of one class use of a group, in one direction.
type room struct {
	tally
	running  tally    // the small ones that are being copied
	orders   []uint64 // the first two that those belong to; in a room for moves with a rate, the first throttledOrders of all
	reserved bool
}

func (r *room) fits(l *limits.Registry, j *Job, slowdown int64) bool {
	if j.Urgent {
		slowdown = 0
	}
	if j.Throttled && len(r.orders) < throttledOrders && !slices.Contains(r.orders, j.Order) {
		return true
	}
	if l.RoomMoves.Reached(int(r.moves)) || r.moves > 0 && l.RoomBytes.Exceeded(r.bytes+j.toCopy()) {
		return false
	}
	if r.running.moves == 0 || j.Precopied || !l.RunningBytes.Exceeded(r.running.with(j).weight(l, slowdown)) {
		return true
	}
	// A second order may have one move beyond that, since a move of the first may fill the room for seconds.
	return len(r.orders) == 1 && r.orders[0] != j.Order
}

func (r *room) take(l *limits.Registry, j *Job) {
	r.tally = r.with(j)
	if j.Throttled {
		r.noteOrder(j, throttledOrders)
	} else if j.runs(l) {
		r.running = r.running.with(j)
		r.noteOrder(j, 2)
	}
}

func (r *room) noteOrder(j *Job, most int) {
	if len(r.orders) < most && !slices.Contains(r.orders, j.Order) {
		r.orders = append(r.orders, j.Order)
	}
}

// reserve keeps later moves from the room that a job waits for.
func (r *room) reserve(l *limits.Registry, j *Job) {
	r.take(l, j)
	r.reserved = true
}

// rooms are those of a group in one direction.
type rooms struct{ ordinary, throttled [large + 1]room }

func (rs *rooms) of(l *limits.Registry, j *Job) *room {
	if j.Throttled {
		return &rs.throttled[classOf(l, j)]
	}
	return &rs.ordinary[classOf(l, j)]
}

type group struct {
	leaving, arriving rooms
	largeRelief       float64 // the best of the large, hot moves that need it
	urgentRelief      float64 // and of the small, urgent ones that leave it
	hotOrdered        bool    // any hot move needs it
	largeOrdered      bool    // a large move that is not staged, and has no rate, needs it
}

// outranks reports whether a large copy has to make way for the group's other moves. One that names its rate does so only for a large one.
func (g *group) outranks(j *Job) bool {
	if j.Staged {
		return g.hotOrdered || g.largeOrdered
	}
	return g.largeRelief > muchBetter*j.relief() || !j.Throttled && !j.Urgent && g.urgentRelief > muchBetter*j.relief()
}

// Decide is given the jobs, of which those that have room are oldest first, and the slowdowns in percent of those groups that have named one.
// It returns the indexes of those to hold, and of those to start.
func Decide(l *limits.Registry, jobs []Job, slowdowns map[uint32]uint32) (hold, start []int) {
	groups := claims(l, jobs)
	outranked := func(j *Job) bool {
		return classOf(l, j) == large && (groups[j.Source].outranks(j) || groups[j.Destination].outranks(j))
	}
	slowdown := func(group uint32) int64 {
		most := 100 * int64(l.MaxSlowdown.Use()-1)
		if percent, named := slowdowns[group]; named {
			return min(int64(percent), most)
		}
		return most
	}
	roomsOf := func(j *Job) (source, destination *room) {
		return groups[j.Source].leaving.of(l, j), groups[j.Destination].arriving.of(l, j)
	}
	for i := range jobs {
		j := &jobs[i]
		switch source, destination := roomsOf(j); {
		case j.State == Waiting, j.State == Settling && classOf(l, j) == large:
		case j.State == Settling:
			destination.take(l, j)
		case j.State == Copying && outranked(j):
			hold = append(hold, j.Index)
		default:
			source.take(l, j)
			destination.take(l, j)
		}
	}
	inTurn(l, jobs, func(j *Job) (started bool) {
		switch source, destination := roomsOf(j); {
		case outranked(j):
		case source.fits(l, j, slowdown(j.Source)) && destination.fits(l, j, slowdown(j.Destination)):
			source.take(l, j)
			destination.take(l, j)
			start, started = append(start, j.Index), true
		case !source.reserved && !destination.reserved:
			source.reserve(l, j)
			destination.reserve(l, j)
		}
		return started
	})
	return hold, start
}

// inTurn offers the jobs that wait a start. The large ones come first, which costs the others nothing, since they have rooms of their own.
// Of the others, the next is from the order that has the least under way.
func inTurn(l *limits.Registry, jobs []Job, offer func(*Job) (started bool)) {
	type order struct {
		id      uint64
		cost    int64 // of its moves that run
		waiting []*Job
	}
	var largeOnes []*Job
	orders := map[uint64]*order{}
	for i := range jobs {
		j := &jobs[i]
		if orders[j.Order] == nil {
			orders[j.Order] = &order{id: j.Order}
		}
		switch o := orders[j.Order]; {
		case j.State == Waiting && classOf(l, j) == large:
			largeOnes = append(largeOnes, j)
		case j.State == Waiting:
			o.waiting = append(o.waiting, j)
		case j.runs(l):
			o.cost += j.cost(l)
		}
	}
	byWorth := func(a, b *Job) int { return cmp.Or(cmp.Compare(b.Worth(l), a.Worth(l)), cmp.Compare(a.Index, b.Index)) }
	byCost := func(a, b *order) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.id, b.id)) }
	for _, j := range slices.SortedFunc(slices.Values(largeOnes), byWorth) {
		offer(j)
	}
	turn := slices.SortedFunc(maps.Values(orders), byCost)
	for _, o := range turn {
		slices.SortFunc(o.waiting, byWorth)
	}
	for len(turn) > 0 {
		o := turn[0]
		if len(o.waiting) == 0 {
			turn = turn[1:]
			continue
		}
		j := o.waiting[0]
		if o.waiting = o.waiting[1:]; !offer(j) {
			continue
		}
		if j.Behind != nil {
			if next, ok := j.Behind(); ok {
				o.waiting = insertSorted(o.waiting, &next, byWorth)
			}
		}
		o.cost += j.cost(l)
		turn = insertSorted(turn[1:], o, byCost)
	}
}

func insertSorted[T any](sorted []T, v T, compare func(a, b T) int) []T {
	i, _ := slices.BinarySearchFunc(sorted, v, compare)
	return slices.Insert(sorted, i, v)
}

// claims returns the groups by number, with what would hold a large copy at each.
func claims(l *limits.Registry, jobs []Job) (groups []group) {
	for i := range jobs {
		j := &jobs[i]
		for _, id := range [...]uint32{j.Source, j.Destination} {
			if int(id) >= len(groups) {
				groups = append(groups, make([]group, int(id)+1-len(groups))...)
			}
			if g := &groups[id]; !j.Staged && !j.Halting && j.State != Settling && !j.Throttled {
				g.largeOrdered = g.largeOrdered || classOf(l, j) == large
				if g.hotOrdered = g.hotOrdered || j.hot(); j.hot() && classOf(l, j) == large {
					g.largeRelief = max(g.largeRelief, j.relief())
				} else if j.hot() && j.Urgent && id == j.Source {
					g.urgentRelief = max(g.urgentRelief, j.relief())
				}
			}
		}
	}
	return groups
}
