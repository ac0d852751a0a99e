// Package sim runs a whole grid in one goroutine, on a simulated clock, network and disks.
//
// The replicas and routers are the real ones, with their real log and store. A seed decides the size of
// the grid, its tuning and limits, the calls, the moves, the faults, and the order of every event, so a seed and a
// commit replay any failure. A run has five parts:
//
//  1. Clients call, an operator moves, creates, upgrades and deletes services, and faults strike: some at
//     random, some in ambush for one phase of a move or an event on a replica. Meanwhile replicas must agree
//     at every index, and after every step each group could lose any minority and still rebuild its state (holders.go).
//  2. In most seeds the faults end, but a minority of each group stays lost. The rest must finish all calls,
//     streams, moves and catch-ups, and new ones too.
//  3. Everything is healed.
//  4. The grid must come to rest: every call answered, move ended, stream drained and old copy freed.
//  5. The services' diaries are read through a gateway, and held against what the callers saw.
//
// Every third seed takes backups during the first part. It ends by restoring the last, and checking that grid too: see backups.go.
//
// A wide seed first has one or two troubles that last: see wide.go. A rollout seed also changes builds: see rollouts.go.
// A class seed also has the instances of a class: see classes.go. An egress seed sends requests to the outside: see egress.go.
// A topic seed publishes events: see topics.go. Every second seed has queries: see queries.go.
//
// Faults stay within what a group tolerates, and no further: see group.tolerates.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// A Result is what came of one seed.
type Result struct {
	Seed      uint64
	Grid      string         // its shape, in words
	Limits    string         // those that it changed
	Err       error          // nil if every promise held
	Trace     uint64         // a digest of all that happened; a replay has the same
	Events    uint64         // that were run
	Simulated time.Duration  // how long it all took inside
	Reached   map[string]int // how often each state, fault and ambush came about, and which limits were reached
}

// ErrInterrupted ends a seed that was not allowed to finish. It says nothing of the promises.
var ErrInterrupted = errors.New("interrupted")

// Run runs one seed. If log isn't nil, it gets the scenario of the run and the replicas' own logs.
// If ctx ends first, the run stops at its next event, with ErrInterrupted.
func Run(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	return s.run()
}

// RunWide is Run for a wide seed, which also has troubles that last: see wide.go.
func RunWide(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	s.setup = drawSetup(s.Universe)
	s.widen()
	return s.runSetup()
}

func (s *simulation) run() Result {
	s.setup = drawSetup(s.Universe)
	return s.runSetup()
}

func (s *simulation) runSetup() Result {
	return s.play(func() {
		s.boot()
		s.compactLate()
		if s.seed%4 == 3 || s.seeksDeltas() {
			s.foundTenants()
		}
		s.deploy(s.setup.services)
		if s.setup.wide != nil {
			s.undergoTrials()
		} else if s.setup.laggards {
			s.leaveHoldersBehind()
		} else if s.setup.misled {
			s.misleadFetchers()
		}
		s.planRollouts(s.setup.rollouts.count, s.setup.duration/2)
		if s.seed%3 == 2 && s.setup.wide == nil && s.setup.rollouts.count == 0 {
			s.backups = s.newBackups()
		}
		if s.hasQueries() {
			s.browse()
		}
		s.unleash(s.setup.duration)
		s.prolongFaults()
		if s.setup.losses {
			s.outliveLosses()
		}
		if s.conclude(); s.hasQueries() {
			s.readAll()
		}
		if s.backups != nil && s.backups.last != nil {
			s.backups.checkRestore((*simulation).callAll)
		}
	})
}

// A simulation is one grid, and everyone who uses it or harms it.
type simulation struct {
	*simworld.Universe
	seed     uint64
	setup    setup
	log      io.Writer
	shared   *limits.Shared // as all nodes have them
	coverage *limits.Coverage
	// interruption, if set, returns an error once the run is to stop.
	interruption func() error
	// load compiles modules other than the witness, if the run has any.
	load func(code []byte) (sandbox.Program, error)
	// wrap, if set, is put around the witness.
	wrap func(sandbox.Program) sandbox.Program

	groups   []*group // those that run services, by number
	gone     []*group // those that were the last of them, and have been destroyed or retired
	registry *group
	gateways []*gateway
	services []*service
	clients  clients
	operator operator
	watch    watch
	triggers []*trigger
	web      *web      // nil unless services send requests to the outside
	audience *audience // nil unless they publish events
	backups  *backups  // nil unless the run takes some
	origin   *backups  // nil unless the grid is restored from the last of those

	builds        map[string]build             // by program
	ordered       build                        // the last
	atRolloutStep func(m *member, step string) // may be nil

	hostile   bool          // faults may strike
	lively    bool          // clients call and machines may be lost, until a second after that
	repairs   []*repair     // undo the faults that have
	steppedAt grid.Time     // the true time at which a clock was first stepped, or 0
	mayLead   time.Duration // how far ahead of the true time the steps so far may have put a handler's

	gatewayStepped bool          // some gateway's clock has been wrong
	lastLead       time.Duration // how far ahead the last handler's time was
	diskShort      bool          // a disk has been nearly full
	readyAt        time.Duration // when settle last found the replicas ready, or 0

	unclocked time.Duration   // that handlers have lasted since a stopwatch was last read
	handled   map[callID]bool // see audit
	deadlines deadlines
	quotas    *quotaHistory
	lines     map[lineID]authorship
	undone    map[callID]bool   // the calls of which a run was undone, for an overload
	lostLines map[lostLine]bool // those that a service wrote before it was revived, which a replay writes again
	setbacks  map[string]uint64 // how often each service has gone back to a backup
	callsFrom map[handlerID]uint64
	stale     map[lineID]bool // those that a retired group wrote
	stopped   atomic.Bool     // some replica has asked to be stopped
	reached   map[string]int
	err       error
}

func newSimulation(seed uint64, log io.Writer) *simulation {
	s := &simulation{
		Universe: simworld.New(seed), seed: seed, log: log, coverage: limits.NewCoverage(),
		deadlines: deadlines{of: map[callID]grid.Time{}}, lines: map[lineID]authorship{}, reached: map[string]int{}, handled: map[callID]bool{},
		quotas: newQuotaHistory(),
		undone: map[callID]bool{}, lostLines: map[lostLine]bool{}, setbacks: map[string]uint64{}, callsFrom: map[handlerID]uint64{},
		builds: map[string]build{}, stale: map[lineID]bool{}, watch: watch{moves: map[uint64]*sighting{}}, operator: operator{aborted: map[uint64]bool{}},
	}
	s.Tap = s.overhear
	return s
}

// errHalt unwinds a scenario that has failed.
var errHalt = errors.New("halted")

// play runs a scenario, and turns its first failure, or a panic in any replica, into the result.
func (s *simulation) play(scenario func()) (result Result) {
	defer func() {
		if cause := recover(); cause != nil && cause != errHalt {
			s.fail("panic: %v\n%s", cause, debug.Stack())
		} else {
			s.shutDown() // after a panic, locks may be held and Close would hang
		}
		for _, spec := range limits.Specs() {
			if s.coverage.Has(spec.Name) {
				s.count(limitPrefix + spec.Name)
			}
		}
		result = Result{s.seed, s.setup.String(), s.setup.drawn.String(), s.err, s.Trace(), s.Steps(), s.Now(), s.reached}
	}()
	scenario()
	return result
}

func (s *simulation) fail(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %w", s.Now().Round(time.Microsecond), fmt.Errorf(format, args...))
		s.say("FAILED %v", s.err)
	}
}

func (s *simulation) say(format string, args ...any) {
	if s.log != nil {
		fmt.Fprintf(s.log, "%10.6f %s\n", s.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (s *simulation) count(state string) { s.reached[state]++ }

// pass lets time pass. It is where a failure ends the scenario.
func (s *simulation) pass(d time.Duration) {
	for deadline := s.Now() + d; s.err == nil && s.Step(deadline); {
		if s.stopped.Load() {
			s.reopenStopped()
		}
		if s.interruption != nil && s.interruption() != nil {
			s.fail("%w", ErrInterrupted)
		}
	}
	if s.err != nil {
		panic(errHalt)
	}
}

// await lets time pass until nothing is pending, and fails if something still is after the limit.
func (s *simulation) await(limit time.Duration, pending func() string) {
	for began := s.Now(); ; {
		what := pending()
		if what == "" {
			return
		}
		if s.Now()-began > limit {
			s.fail("no progress: after %v, %s\n%s", limit, what, s.describe())
		}
		s.pass(min(time.Millisecond+(s.Now()-began)/16, 250*time.Millisecond))
	}
}

// unless is for await: it returns what, unless done.
func unless(done bool, what string) string {
	if done {
		return ""
	}
	return what
}

// often runs f at random moments, mean apart on average, for as long as it returns true.
func (s *simulation) often(mean time.Duration, f func() bool) {
	s.After(time.Duration(s.Rand.Int64N(int64(2*mean))), func() {
		if f() {
			s.often(mean, f)
		}
	})
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

type lineID struct {
	service string
	line    uint64
}

type lostLine struct {
	lineID
	authorship
}

// authorship is where a line of a diary was first written.
type authorship struct {
	group grid.GroupID
	mark  testservice.Mark
}
