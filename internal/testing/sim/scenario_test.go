package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

var tell = flag.Bool("tell", false, "print each scenario as it unfolds")

// Gains other delays for every scenario, which shows those that pass only by their seed. It is off so that each run is the same.
// Turn it on for a new scenario. See journal/strict-checks.md.
var shift = flag.Uint64("shift", 0, "add this to each scenario's seed")

// calm is a grid to which nothing happens but what a scenario does.
func calm(groups, replicas int) setup {
	return setup{groups: groups, replicas: replicas, gateways: 2, weather: simworld.Calm, tuning: smallTuning}
}

// withOneOldDisk is for a scenario about a group that goes on after a power cut without all of its replicas, or might.
func (s setup) withOneOldDisk() setup { s.oneOldDisk = true; return s }

// inLockstep is for a scenario that damages part of a table, or mixes the files of two disks. It would not replay otherwise.
func (s setup) inLockstep() setup { s.lockstep = true; return s }

// scenario boots a grid and runs the plot. Then it concludes as a seed does, so every promise is checked.
func scenario(t *testing.T, shape setup, plot func(s *simulation)) {
	t.Helper()
	scenarioWithSeed(t, 1, shape, plot)
}

// scenarioWithSeed is for a plot whose course depends on the delays that a seed draws.
func scenarioWithSeed(t *testing.T, seed uint64, shape setup, plot func(s *simulation)) {
	t.Helper()
	t.Parallel()
	var log io.Writer
	if *tell {
		log = os.Stdout
	}
	for try := range uint64(maxTries) {
		s := newSimulation(seed+*shift+try, log)
		s.setup = shape
		result := s.play(func() {
			s.boot()
			s.await(waitLimit, s.unreadyReplicas)
			plot(s)
			s.conclude()
		})
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		if s.reached[missedCase] == 0 {
			return
		}
	}
	t.Fatalf("none of %d seeds has brought about the scenario's case", maxTries)
}

const maxTries, missedCase = 20, "the scenario's case was missed"

// needs is for a case that comes about only with some delays. If it hasn't, the run is checked to its end all the same,
// and the scenario is then played with the next seed too. It is never for what the system promises.
func (s *simulation) needs(so bool) bool {
	if !so {
		s.count(missedCase)
	}
	return so
}

// expect ends the scenario unless something is so.
func (s *simulation) expect(so bool, format string, args ...any) {
	if !so {
		s.fail(format, args...)
		s.pass(0)
	}
}

// expectEvent makes sure that a scenario has really brought about the state that it is about.
func (s *simulation) expectEvent(name string) {
	s.await(waitLimit, func() string { return unless(s.reached["event: "+name] > 0, "no replica has seen: "+name) })
}

// ask has a service do a task, in a new session.
func (s *simulation) ask(c *service, task testservice.Task) *call {
	return s.perform(s.newSession(c), task)
}

// outcomeOf waits for a call's outcome.
func (s *simulation) outcomeOf(c *call) *outcome {
	s.await(waitLimit, func() string { return unless(c.outcome != nil, s.clients.pending()) })
	return c.outcome
}

func (s *simulation) awaitCalls() { s.await(waitLimit, s.clients.pending) }

// relay is a task that makes n calls to a service.
func relay(callee *service, n int) testservice.Task {
	return testservice.Task{Path: []string{callee.address}, Fan: n}
}

// keepCalling repeats a task until stop is called.
func (s *simulation) keepCalling(c *service, gap time.Duration, task testservice.Task) (stop func()) {
	going := true
	s.stream(c, gap, func() bool { return going }, func() testservice.Task { return task })
	return func() { going = false }
}

// give waits for the response to an order.
func (s *simulation) give(o *apiv1.OrderRequest) (response *apiv1.OrderResponse) {
	s.order(o, func(r *apiv1.OrderResponse) { response = r })
	s.await(waitLimit, func() string { return unless(response != nil, "an order has no response") })
	return response
}

// startMove returns the id of a move that has been accepted.
func (s *simulation) startMove(c *service, destination grid.GroupID) uint64 {
	response := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, destination)}})
	s.expect(len(response.Moves) == 1, "the move was refused: %v", response.Refusals)
	return response.Moves[0].Id
}

// endOf waits for a move to be done or aborted.
func (s *simulation) endOf(id uint64) (m *apiv1.Move) {
	s.await(2*waitLimit, func() string {
		m = s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
		return unless(m.Phase.Ended(), fmt.Sprint("a move has not ended: ", m))
	})
	return m
}

func (s *simulation) expectDone(id uint64) *apiv1.Move {
	m := s.endOf(id)
	s.expect(m.Phase == apiv1.Phase_PHASE_DONE, "move %d was aborted: %s", id, m.AbortReason)
	return m
}

func (s *simulation) expectAborted(id uint64) *apiv1.Move {
	m := s.endOf(id)
	s.expect(m.Phase == apiv1.Phase_PHASE_ABORTED && m.AbortReason != "", "move %d should be aborted, with a reason: %v", id, m)
	return m
}

func (s *simulation) move(c *service, destination grid.GroupID) *apiv1.Move {
	return s.expectDone(s.startMove(c, destination))
}

func (s *simulation) awaitPhase(id uint64, phase string) {
	s.await(waitLimit, func() string {
		m := s.watch.moves[id]
		return unless(m != nil && slices.Contains(m.phases, phase), "the move has not reached the phase "+phase)
	})
}

// cutLinks loses all that one group sends another.
func (s *simulation) cutLinks(from, to grid.GroupID) (mend func()) {
	return s.sever(func(a, b grid.NodeID) bool { return a.Group == from && b.Group == to })
}

// freeze starts a move, and keeps the registry from hearing that it is prepared until thaw is called.
func (s *simulation) freeze(c *service, destination grid.GroupID) (id uint64, thaw func()) {
	s.watch.promptly = phaseFrozen
	s.when(phaseFrozen, func(*sighting) { thaw = s.cutLinks(destination, grid.Registry) })
	id = s.startMove(c, destination)
	s.awaitPhase(id, phasePrepared)
	s.await(time.Second, func() string { return unless(thaw != nil, "the link is not cut") })
	return id, thaw
}

// longestWait returns that of the clients' calls to a service that have ended since the first n of all.
func (s *simulation) longestWait(c *service, n int) (longest time.Duration) {
	for _, o := range s.clients.outcomes[n:] {
		if o.callee == c {
			longest = max(longest, o.waited)
		}
	}
	return longest
}
