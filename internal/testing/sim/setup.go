package sim

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simworld"
)

// A setup is the shape of a run. Each seed draws its own and leaves out many kinds of fault, because a
// bug that needs one thing to happen many times is hidden by a run that does a little of everything.
type setup struct {
	groups, replicas, gateways int
	sizes                      []int // of the groups that run services, in turn, if those differ: see sizes.go
	oneOldDisk                 bool  // the operator has chosen that, in place of a whole minority
	zoning
	stubborn bool                  // a replica that diverges does so again each time that it runs the same entry
	swayed   bool                  // and it then gives other replies, and makes other calls
	noClaims bool                  // no ballast grows beyond its reserve, as if each disk had filled just too soon for that
	reloads  bool                  // one replica of each group is saved and loaded before every entry
	lockstep bool                  // see simulation.lockstep
	refusals bool                  // gateways trust that no frame is repeated, as in a wide seed, and so pass on their groups' refusals
	limits   func(*limits.Set)     // a scenario's changes to the defaults, on every node
	drawn    draw                  // a seed's
	tuning   func() replica.Tuning // each replica has its own
	weather  simworld.Weather      // while no fault is on it

	services int
	keys     int // of data, in each service
	writers  int // clients that write heavily
	duration time.Duration
	// Mean times between bursts of calls, an operator's commands, and faults.
	callGap, orderGap, faultGap time.Duration
	// Chances that a client changes gateway, that it resends too soon, and that a task never replies.
	wandering, impatience, forgetfulness float64
	// deadlines is the chance that a client gives a call a deadline, and that a task gives its own calls one.
	deadlines float64
	timeouts  float64 // the chance that a reply which a timer would give comes from its own timeout
	eras      float64 // the chance that a session uses eras
	hitches   float64 // the chance that a step takes a leader far longer than it is charged

	faults   []fault
	excluded []string // faults that never strike, not even in ambush
	ambushes int
	triggers int    // faults that wait for an event on a replica
	losses   bool   // machines are lost for good
	lossAt   string // one of recoveryEvents, at which they are most often
	sieges   int    // groups that suffer short faults, one upon another
	laggards bool   // the run begins with a move whose holders are left behind
	misled   bool   // or else with one in which some replicas fetch a wrong copy

	rollouts rollouts  // zero in an ordinary seed
	wide     *widening // nil in an ordinary seed
}

func (s setup) String() string {
	text := fmt.Sprintf("%d groups of %d, %d gateways", s.groups, s.replicas, s.gateways)
	if s.sizes != nil {
		text = fmt.Sprintf("%d groups of %v in turn, a registry of %d, %d gateways", s.groups, s.sizes, s.replicas, s.gateways)
	}
	if s.oneOldDisk {
		text += ", --old-disks 1"
	}
	if s.wide != nil {
		for _, t := range s.wide.trials {
			text += ", " + t.name
		}
	}
	return text
}

// drawSetup makes everything small, so that a few seconds see checkpoints, truncated logs, whole-store
// catch-up, bulk copies, full streams and forgotten callers.
func drawSetup(u *simworld.Universe) setup {
	r := u.Rand
	s := setup{
		groups: pick(r, 2, 3, 3, 3, 4), replicas: pick(r, 3, 3, 3, 5, 5, 7), gateways: 2 + r.IntN(2),
		drawn:    drawLimits(r),
		weather:  simworld.Weather{Delay: u.Between(200*time.Microsecond, 5*time.Millisecond)},
		services: 3 + r.IntN(8), keys: pick(r, 8, 64, 1000), writers: pick(r, 0, 0, 1),
		duration: time.Duration(4+r.IntN(5)) * time.Second,
		callGap:  u.Between(20*time.Millisecond, 100*time.Millisecond),
		orderGap: u.Between(100*time.Millisecond, 800*time.Millisecond),
		faultGap: u.Between(250*time.Millisecond, 4*time.Second),

		wandering: pick(r, 0, 0.1, 0.5), impatience: pick(r, 0, 0.05, 0.3), forgetfulness: pick(r, 0, 0, 0, 0, 0, 0.02),
		ambushes: 2 + r.IntN(6), sieges: pick(r, 0, 0, 1, 1, 2), triggers: pick(r, 0, 2, 6), losses: u.Chance(0.7), lossAt: pick(r, recoveryEvents...),
		laggards: u.Chance(0.25),
	}
	if u.Chance(0.3) {
		s.weather.Loss, s.weather.Repeat, s.weather.Stray = pick(r, 0, 0.002, 0.02), pick(r, 0, 0.02), pick(r, 0, 0.002, 0.02)
	}
	if u.Chance(0.1) { // heavy traffic, for a shorter time
		s.callGap, s.duration = u.Between(2*time.Millisecond, 10*time.Millisecond), s.duration/2
	}
	share := pick(r, 0.1, 0.3, 1)
	s.faults = slices.DeleteFunc(allFaults(), func(fault) bool { return !u.Chance(share) })
	s.tuning = func() replica.Tuning { return drawTuning(u) }
	s.deadlines = pick(r, 0, 0, 0.1, 0.5)
	s.hitches = pick(r, 0, 0, 0.002, 0.02)
	s.misled = u.Chance(0.1)
	if u.Chance(0.1) {
		s.faults = append(s.faults, sickMachineFaults()...) // more often than their share
	}
	s.oneOldDisk = u.Chance(0.5)
	s.stubborn, s.swayed = u.Chance(0.5), u.Chance(0.5)
	s.timeouts, s.eras = 0.5, 0.7
	s.reloads = s.services%2 == 1
	s.zoning = zoning{pick(r, 0, 3), pick(r, "", "a", "c")}
	return s
}

// tinyPageBytes makes each copy take a replica many seconds.
const tinyPageBytes = 128

func drawTuning(u *simworld.Universe) replica.Tuning {
	r, t := u.Rand, smallTuning()
	t.CacheBytes, t.SegmentBytes, t.Direct = pick(r, 64<<10, 256<<10, 1<<20), pick(r, 8<<10, 16<<10, 32<<10), u.Chance(0.05)
	t.CheckpointBytes, t.CheckpointAge = pick[int64](r, 16<<10, 64<<10, 1<<20), pick(r, time.Second, 5*time.Second, 20*time.Second)
	t.SpreadAbove = pick(r, 0, 1, 1, t.SpreadAbove)
	t.KeepLogBytes = pick[int64](r, 1<<10, 16<<10, 256<<10)
	t.PageBytes, t.CopyBytesPerSecond = pick(r, tinyPageBytes, 1<<10, 4<<10, 32<<10), pick[int64](r, 256<<10, 4<<20, 80<<20)
	return t
}

// smallTuning keeps a replica light enough for hundreds to share a process.
func smallTuning() replica.Tuning {
	t := replica.DefaultTuning()
	t.CacheBytes, t.BlockCacheBytes, t.SegmentBytes, t.Direct = 4<<20, 1<<20, 32<<10, false
	t.CheckpointBytes, t.KeepLogBytes, t.PageBytes = 1<<20, 256<<10, 32<<10
	t.HistoryBytes = min(t.HistoryBytes, 4<<20)
	return t
}
