package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
	"meridian/internal/localgrid"
	"meridian/internal/process"
	"meridian/internal/workload"
)

// A saboteur injects a plan's faults into a local grid, and undoes them.
type saboteur struct {
	clock
	plan     *workload.Plan
	grid     *localgrid.Grid
	follower *follower
	say      func(format string, args ...any)

	mu      sync.Mutex
	active  []*injury
	log     []FaultReport
	skipped []string
}

// An injury is a fault that has been injected and not yet undone. Injuries may overlap on a node.
type injury struct {
	do    string
	nodes []*localgrid.Node
	apart []grid.GroupID // of a cut; none is all
}

var phases = map[string]apiv1.Phase{
	"copying": apiv1.Phase_PHASE_COPYING, "frozen": apiv1.Phase_PHASE_FROZEN, "committed": apiv1.Phase_PHASE_COMMITTED,
}

// copyDisks keeps the disk of each replica that a fault may rewind. It is done before the traffic, because
// copying pauses the replica.
func (s *saboteur) copyDisks() error {
	var copies errgroup.Group
	copies.SetLimit(8)
	for _, n := range s.grid.Nodes() {
		mayRewind := slices.ContainsFunc(s.plan.Faults, func(f workload.Fault) bool {
			named, err := grid.ParseGroup(string(f.Group))
			return f.Do == "rewind" && (err == nil && n.ID.Group == named || err != nil && n.ID.Group < grid.Registry)
		})
		if mayRewind {
			copies.Go(n.CopyDisk)
		}
	}
	return copies.Wait()
}

// run returns, with everything undone, when the traffic ends.
func (s *saboteur) run(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, s.start.Add(s.plan.Duration.D()))
	defer cancel()
	faults, ctx := errgroup.WithContext(ctx)
	for block, f := range s.plan.Faults {
		faults.Go(func() error {
			for _, at := range f.Times(s.plan.Duration) {
				random := rand.New(rand.NewPCG(s.plan.Seed, uint64(at)+uint64(block)))
				if s.sleep(ctx, at) {
					faults.Go(func() error { return s.inject(ctx, f, at, random) })
				}
			}
			return nil
		})
	}
	return faults.Wait()
}

func (s *saboteur) inject(ctx context.Context, f workload.Fault, at time.Duration, random *rand.Rand) error {
	move, ok := s.awaitMove(ctx, f, at)
	if !ok {
		s.skip("the %s at %v was not injected: no move came for it", f.Do, at)
		return nil
	}
	group := s.resolve(f.Group, move, random)
	nodes, err := s.victims(ctx, group, f.Who, random)
	if err != nil {
		s.skip("the %s at %v was not injected: group %v had no leader", f.Do, at, group)
		return nil
	}
	in := &injury{do: f.Do, nodes: nodes}
	if f.ApartFrom != "" {
		in.apart = []grid.GroupID{s.resolve(f.ApartFrom, move, random)}
	}
	entry := FaultReport{At: Seconds(s.now()), Do: f.Do, When: f.When}
	for _, n := range nodes {
		entry.Nodes = append(entry.Nodes, n.ID.String())
	}
	if f.When != "" {
		entry.Seen = phaseName(move.Phase)
	}
	err = s.hurt(in)
	s.say("fault: %s %s", f.Do, strings.Join(entry.Nodes, ", "))
	if err == nil {
		process.Sleep(ctx, cmp.Or(f.For, s.plan.Duration).D())
	}
	if err = errors.Join(err, s.mend(in)); err != nil {
		return fmt.Errorf("the %s at %v: %w", f.Do, at, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	entry.Undone = Seconds(s.now())
	s.log = append(s.log, entry)
	return nil
}

func (s *saboteur) skip(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.skipped = append(s.skipped, fmt.Sprintf(format, args...))
}

// awaitMove returns the move that a fault is about, if it is about any.
func (s *saboteur) awaitMove(ctx context.Context, f workload.Fault, at time.Duration) (move *apiv1.Move, ok bool) {
	ofMove := func(t workload.Target) bool { return t == "source" || t == "destination" }
	if f.When == "" && !ofMove(f.Group) && !ofMove(f.ApartFrom) {
		return nil, true
	}
	ok = s.follower.await(ctx, func(moves []*apiv1.Move) bool {
		if f.When == "" {
			move = latest(moves)
		} else {
			move = inPhase(moves, phases[f.When], s.start.Add(at))
		}
		return move != nil
	})
	return move, ok
}

// latest returns a move that is under way, or else the last one.
func latest(moves []*apiv1.Move) *apiv1.Move {
	for _, m := range slices.Backward(moves) {
		if underWay(m) && m.Phase != apiv1.Phase_PHASE_QUEUED {
			return m
		}
	}
	if len(moves) == 0 {
		return nil
	}
	return moves[len(moves)-1]
}

// inPhase returns a move that is in a phase. Failing that it returns one that has passed the phase since
// the given time: a freeze can be over before news of it arrives, and the fault should still come.
func inPhase(moves []*apiv1.Move, phase apiv1.Phase, since time.Time) (passed *apiv1.Move) {
	for _, m := range moves {
		if m.Phase == phase {
			return m
		}
		if at, ok := reached(m, phase); ok && !at.Before(since) && (passed == nil || m.Phase < passed.Phase) {
			passed = m
		}
	}
	return passed
}

func (s *saboteur) resolve(t workload.Target, move *apiv1.Move, random *rand.Rand) grid.GroupID {
	switch t {
	case "source":
		return grid.GroupID(move.Source)
	case "destination":
		return grid.GroupID(move.Destination)
	case "registry":
		return grid.Registry
	case "random":
		return grid.GroupID(random.IntN(s.plan.Grid.Groups))
	}
	n, _ := t.Number()
	return grid.GroupID(n)
}

// victims picks replicas of a group. A minority is the largest there is and a majority the smallest, and
// either may hold the leader. Replicas that are not hurt already go first.
func (s *saboteur) victims(ctx context.Context, group grid.GroupID, who string, random *rand.Rand) ([]*localgrid.Node, error) {
	nodes := slices.Clone(s.grid.Group(group))
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	s.mu.Lock()
	slices.SortStableFunc(nodes, func(a, b *localgrid.Node) int { return len(s.injuries(a)) - len(s.injuries(b)) })
	s.mu.Unlock()
	switch who {
	case "all":
		return nodes, nil
	case "majority":
		return nodes[:grid.Majority(len(nodes))], nil
	case "minority":
		return nodes[:len(nodes)-grid.Majority(len(nodes))], nil
	}
	leader, err := s.grid.Leader(ctx, group)
	if err != nil || who == "leader" {
		return []*localgrid.Node{leader}, err
	}
	return slices.DeleteFunc(nodes, func(n *localgrid.Node) bool { return n == leader })[:1], nil
}

func (s *saboteur) injuries(n *localgrid.Node) (injuries []*injury) {
	for _, in := range s.active {
		if slices.Contains(in.nodes, n) {
			injuries = append(injuries, in)
		}
	}
	return injuries
}

func (s *saboteur) hurt(in *injury) error {
	s.mu.Lock()
	s.active = append(s.active, in)
	s.mu.Unlock()
	return onEach(in.nodes, func(n *localgrid.Node) error {
		switch in.do {
		case "kill":
			return n.Kill()
		case "wipe":
			return n.Wipe()
		case "rewind":
			return n.Rewind()
		case "pause":
			return n.Pause()
		}
		return s.rewire(n)
	})
}

// mend undoes an injury, as far as the nodes' other injuries allow.
func (s *saboteur) mend(in *injury) error {
	s.mu.Lock()
	s.active = slices.DeleteFunc(s.active, func(other *injury) bool { return other == in })
	s.mu.Unlock()
	return onEach(in.nodes, func(n *localgrid.Node) error {
		switch {
		case in.do == "cut":
			return s.rewire(n)
		case in.do == "pause" && !s.suffers(n, "pause"):
			return n.Resume()
		case in.do != "pause" && !s.suffers(n, "kill", "wipe", "rewind"):
			return n.Restart()
		}
		return nil
	})
}

func (s *saboteur) suffers(n *localgrid.Node, kinds ...string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.injuries(n), func(in *injury) bool { return slices.Contains(kinds, in.do) })
}

// rewire makes a node lose the links of all its cuts, and no others.
func (s *saboteur) rewire(n *localgrid.Node) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var apart []grid.GroupID
	for _, in := range s.injuries(n) {
		if in.do == "cut" && len(in.apart) == 0 {
			return n.Cut()
		}
		apart = append(apart, in.apart...)
	}
	if len(apart) == 0 {
		return n.Heal()
	}
	return n.Cut(apart...)
}

func onEach(nodes []*localgrid.Node, f func(*localgrid.Node) error) error {
	var all errgroup.Group
	for _, n := range nodes {
		all.Go(func() error { return f(n) })
	}
	return all.Wait()
}

// addTo adds what was done to a report.
func (s *saboteur) addTo(r *Report) {
	slices.SortFunc(s.log, func(a, b FaultReport) int { return cmp.Compare(a.At, b.At) })
	r.Faults, r.FaultLog, r.Notes = len(s.log), s.log, append(r.Notes, s.skipped...)
	for _, f := range s.log {
		if f.Seen != f.When {
			r.note("the %s at %s came late: no move was seen %s, but one was %s by then", f.Do, durationText(f.At.D()), f.When, f.Seen)
		}
	}
}
