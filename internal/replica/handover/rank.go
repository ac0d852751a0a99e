package handover

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// Flaws are the ways in which a replica falls short as a leader. A graver one has a higher bit, so the smaller number is the
// better leader.
type Flaws uint

const (
	OutOfZone  Flaws = 1 << iota // it is not in the zone that leaders prefer, or that zone doesn't ask for the lead
	Slow                         // calls wait much longer for it than they would for the quickest follower
	NoSpace                      // it reaches no majority on whose disks services may grow
	HandedBack                   // it was lately given the lead for relief, and the leader has it again
	LateCopy                     // it lacks a large copy that waits only for the leader
	Behind                       // it could not serve at once
	Stalled                      // it reaches too few for a step that has long lacked a majority: to verify entries, or to fetch a copy
	LacksCopy                    // it lacks a copy that the leader lacks too, so calls would wait at that takeover
	Unfit                        // it leads, but has no usable state or too little disk space, or is about to stop
	Sluggish                     // it follows, and its CPU or disk is far slower than a majority's, or its disk far fuller
	CutOff                       // it doesn't reach another group's leader
	Absent                       // it follows, and is out of touch, has not caught up, or takes no entries
)

// mayComeBack are the flaws that every replica may have in its turn, or that can wait. A leader keeps them for LeastTenure.
const mayComeBack = OutOfZone | NoSpace | CutOff

var flawNames = [...]string{
	"is out of the preferred zone", "is slow", "reaches too few disks with space", "handed the lead back", "is late with a copy", "is behind",
	"reaches too few replicas", "lacks a copy", "is unfit", "is sluggish", "can't reach another group", "is absent",
}

// String completes the sentence "this leader ...", for the gravest flaw.
func (f Flaws) String() string {
	if f == 0 {
		return "has no flaw"
	}
	return flawNames[bits.Len(uint(f))-1]
}

func (f Flaws) gravest() Flaws { return 1 << bits.Len(uint(f)) >> 1 }

// If returns f if something is so, and otherwise none.
func (f Flaws) If(so bool) Flaws {
	if so {
		return f
	}
	return 0
}

// A Set has a bit for each replica of a group.
type Set uint64

func (s Set) Has(index int) bool { return s>>index&1 != 0 }
func (s Set) Size() int          { return bits.OnesCount64(uint64(s)) }

// A Record is all that a leader knows of one replica as a leader. A flaw of the leader's is taken to be a follower's too, until
// that one has shown otherwise.
type Record struct {
	// Flaws are those that need no comparison. The others follow from the rest of the record.
	Flaws   Flaws
	Lag     time.Duration // since the leader applied the first entry that this replica has yet to
	Applied uint64

	Roomy   bool // services may grow on its disk, or it is out of touch and so may be
	Cramped bool // it would find its own disk short beside a roomy majority's
	Stepped bool // it has taken the step that lacks a majority

	// These are from its answers to pings.
	Measured     bool
	Delay        Delay
	Reaches      Set // replicas that have a state
	ReachesRoomy Set
}

// A View is what a leader knows at one tick.
type View struct {
	Self    int
	Records []Record // by index
	Reaches Set      // the leader's links
	Tenure  time.Duration
	First   int // of equals, the first from this index on is chosen

	Stalled   bool // some step has long lacked a majority
	LacksRoom bool // services have been unable to grow on the disks that it hears, and might with the rest

	Latest       Delay         // the leader's at this tick; its record has the mean
	Denied       time.Duration // see Inputs
	Predecessor  Delay         // the present delay of the replica that gave way to this leader, if one did
	LeastBackoff int           // from Unrest
}

// A Choice is a follower that should lead, and the leader's gravest flaw that it doesn't have.
type Choice struct {
	To    int
	For   Flaws
	Cause Cause // if that is Slow
}

// Choose is called once at each tick.
func (c *Controller) Choose(v *View, l *limits.Replica) (choice Choice, giveWay bool) {
	flaws := v.flaws(l)
	in := Inputs{Tenure: v.Tenure, Own: v.Records[v.Self].Delay, Latest: v.Latest, Denied: v.Denied, Predecessor: v.Predecessor, LeastBackoff: v.LeastBackoff}
	for _, i := range v.order(flaws) {
		const graver = ^(Slow | OutOfZone)
		if v.Records[i].Measured && flaws[i]&graver <= flaws[v.Self]&graver {
			in.Followers = append(in.Followers, Follower{i, v.Records[i].Delay})
		}
	}
	d, slow := c.Step(in, l)
	for i := range flaws {
		flaws[i] |= Slow.If(slow && i != d.To.Index)
	}
	choice, giveWay = v.rank(flaws)
	choice.Cause = d.Cause
	return choice, giveWay
}

// Best is Choose for a leader that can't wait for its tick. It leaves speed aside.
func (v *View) Best(l *limits.Replica) (choice Choice, giveWay bool) { return v.rank(v.flaws(l)) }

// NoWorse reports whether a follower could lead at once, with no flaw graver than the leader's.
func (v *View) NoWorse(follower int, l *limits.Replica) bool {
	flaws := v.flaws(l)
	return follower != v.Self && flaws[follower]&^OutOfZone <= flaws[v.Self]&^OutOfZone
}

func (v *View) rank(flaws []Flaws) (choice Choice, giveWay bool) {
	order := v.order(flaws)
	if len(order) == 0 || flaws[order[0]] >= flaws[v.Self] {
		return Choice{}, false
	}
	return Choice{To: order[0], For: (flaws[order[0]] ^ flaws[v.Self]).gravest()}, true
}

// sameLag is the difference in lag that says nothing: a busy leader sends some followers their entries in batches.
const sameLag = 100 * time.Millisecond

// order returns the followers, the best first.
func (v *View) order(flaws []Flaws) (followers []int) {
	for step := range v.Records {
		if i := (v.First + step) % len(v.Records); i != v.Self {
			followers = append(followers, i)
		}
	}
	slices.SortStableFunc(followers, func(a, b int) int {
		ra, rb := &v.Records[a], &v.Records[b]
		if flaws[a] == flaws[b] && flaws[a]&Behind != 0 {
			return cmp.Compare(rb.Applied, ra.Applied)
		}
		return cmp.Or(cmp.Compare(flaws[a], flaws[b]), cmp.Compare(ra.Lag/sameLag, rb.Lag/sameLag))
	})
	return followers
}

// flaws returns all but Slow, by index.
func (v *View) flaws(l *limits.Replica) []Flaws {
	var roomy Set
	for i, r := range v.Records {
		if r.Roomy {
			roomy |= 1 << i
		}
	}
	flaws := make([]Flaws, len(v.Records))
	for i, r := range v.Records {
		follows := i != v.Self
		// Those that the leader doesn't reach are usually dead, and then no other leader would do better.
		endsStall := follows && r.Stepped && r.Reaches&^v.Reaches != 0
		findsRoom := follows && !r.Cramped && ((r.ReachesRoomy|1<<i)&roomy).Size() >= grid.Majority(len(v.Records))
		flaws[i] = r.Flaws | Stalled.If(v.Stalled && !endsStall) | NoSpace.If(v.LacksRoom && !findsRoom) |
			Behind.If(follows && l.MaxSuccessorLag.Exceeded(r.Lag))
		if flaws[i]&mayComeBack != 0 && !l.LeastTenure.Reached(v.Tenure) {
			flaws[i] &^= mayComeBack
		}
	}
	return flaws
}
