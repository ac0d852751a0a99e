// Package simworld gives many nodes their world.World on one seeded queue of events.
//
// Everything happens on the goroutine that calls Step, in an order that only the seed decides, so a run
// can be replayed exactly. A lane's function takes no time while it runs: its service time passes before
// it starts, which leaves the other lanes free to overtake it, and a crash free to prevent it.
package simworld

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"meridian/internal/protocol/grid"
)

// A Universe is the clock, the chance and the network that its nodes share.
type Universe struct {
	Rand *rand.Rand
	// Weather applies to every link.
	Weather Weather
	// ByteTime, if set, returns how long a byte takes from one node to another, or 0 for a fast link.
	ByteTime func(from, to grid.NodeID) time.Duration
	// Tap, if set, sees each frame as it is sent.
	Tap func(from, to grid.NodeID, frame []byte)
	// Forge, if set, returns what is to be sent in place of each frame. It must not write to that.
	Forge func(from, to grid.NodeID, frame []byte) []byte

	now    time.Duration
	leapt  time.Duration // the sum of all Leaps
	spent  time.Duration // by the function that is running
	events []event       // a binary heap
	issued uint64
	steps  uint64
	trace  uint64

	lives map[grid.NodeID]*Life
	links map[link]time.Duration // when the last frame in order arrives
	cuts  []*Cut
}

type event struct {
	at     time.Duration
	number uint64
	run    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.number < other.number
}

// New returns an empty universe with a calm network.
func New(seed uint64) *Universe {
	return &Universe{
		Rand:    rand.New(rand.NewPCG(seed, 0x6d6572696469616e)),
		Weather: Calm,
		lives:   map[grid.NodeID]*Life{},
		links:   map[link]time.Duration{},
	}
}

// Now returns the true time since the start, which no node can read.
func (u *Universe) Now() time.Duration { return u.now }

// Steps returns how many events have run.
func (u *Universe) Steps() uint64 { return u.steps }

// Trace returns a digest of the time of every event and the content of every frame so far.
func (u *Universe) Trace() uint64 { return u.trace }

func (u *Universe) mix(v uint64) { u.trace = bits.RotateLeft64((u.trace^v)*0x9e3779b97f4a7c15, 29) }

// Between draws a duration on a logarithmic scale, so that short ones are as well covered as long ones.
func (u *Universe) Between(least, most time.Duration) time.Duration {
	// Integers only: floating-point functions may round differently from one processor to the next.
	low := least << u.Rand.IntN(bits.Len64(uint64(most/least)))
	return low + time.Duration(u.Rand.Int64N(int64(min(low, most-low))+1))
}

// Chance is true with probability p.
func (u *Universe) Chance(p float64) bool { return p > 0 && u.Rand.Float64() < p }

// After runs f when d has passed.
func (u *Universe) After(d time.Duration, f func()) {
	u.issued++
	u.events = append(u.events, event{u.now + min(max(d, 0), math.MaxInt64-u.now), u.issued, f})
	for i := len(u.events) - 1; i > 0 && u.events[i].before(&u.events[(i-1)/2]); i = (i - 1) / 2 {
		u.events[i], u.events[(i-1)/2] = u.events[(i-1)/2], u.events[i]
	}
}

// Step runs the next event. If none is due by the deadline, it moves the clock there and returns false.
func (u *Universe) Step(deadline time.Duration) bool {
	if len(u.events) == 0 || u.events[0].at > deadline {
		u.now = max(u.now, deadline)
		return false
	}
	next := u.pop()
	u.now = next.at
	u.steps++
	u.mix(uint64(next.at))
	next.run()
	return true
}

// pop is container/heap's, without an allocation for each event.
func (u *Universe) pop() event {
	first, last := u.events[0], len(u.events)-1
	u.events[0], u.events[last] = u.events[last], event{}
	u.events = u.events[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && u.events[child+1].before(&u.events[child]) {
			child++
		}
		if child >= last || !u.events[child].before(&u.events[i]) {
			return first
		}
		u.events[i], u.events[child] = u.events[child], u.events[i]
		i = child
	}
}
