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
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/workload"
)

// A saboteur injects a plan's faults into the nodes of one host, and undoes them.
//
// Every host has one, and each goes through all the faults. Which nodes a fault hits can depend on the state of the
// grid, and a host that looked for itself might see what another's part of the same fault has done: a new leader,
// for example, which it would then kill too. So the first host alone looks, and shares an observation. From that,
// the workload and the seed, all hosts work out the same victims.
type saboteur struct {
	clock
	plan     *workload.Plan
	grid     *localgrid.Grid
	team     team
	follower *follower // of the first host
	say      func(format string, args ...any)

	mu      sync.Mutex
	active  []*injury
	log     []FaultReport
	skipped []string
}

// An injury is a fault that has been injected and not yet undone. Injuries may overlap on a node.
type injury struct {
	do    string
	nodes []grid.NodeID  // on any host
	apart []grid.GroupID // of a cut; none is all
}

// An observation is the state of the grid when a fault's time has come.
type observation struct {
	Source, Destination grid.GroupID // of the move that the fault is about, if any
	Phase               string
	Leader              uint16 // of the fault's group, if the fault depends on that
	Injuries            []int  // that each replica of that group has already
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
				if s.sleep(ctx, at) {
					faults.Go(func() error { return s.inject(ctx, block, at) })
				}
			}
			return nil
		})
	}
	return faults.Wait()
}

func (s *saboteur) inject(ctx context.Context, block int, at time.Duration) error {
	f, key := s.plan.Faults[block], fmt.Sprintf("observation/%d/%d", block, at)
	random := func() *rand.Rand { return rand.New(rand.NewPCG(s.plan.Seed, uint64(at)+uint64(block))) }
	var seen observation
	if s.team.first() && !s.observe(ctx, f, at, random(), &seen) {
		return nil
	}
	if err := s.team.share(ctx, key, &seen); ctx.Err() != nil {
		return nil // the traffic has ended first
	} else if err != nil {
		return err
	}
	in := s.injury(f, seen, random())
	entry := FaultReport{Block: block, Due: Seconds(at), At: Seconds(s.now()), Do: f.Do, When: f.When, Seen: seen.Phase}
	for _, n := range s.own(in) {
		entry.Nodes = append(entry.Nodes, n.ID.String())
	}
	err := s.hurt(in)
	if s.team.first() || len(entry.Nodes) > 0 {
		s.say("fault: %s %s", f.Do, strings.Trim(fmt.Sprint(in.nodes), "[]"))
	}
	if err == nil {
		err = s.sustain(ctx, in, cmp.Or(f.For, s.plan.Duration).D())
	}
	if err = errors.Join(err, s.mend(in)); err != nil {
		return fmt.Errorf("the %s at %v: %w", f.Do, at, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if entry.Undone = Seconds(s.now()); len(entry.Nodes) > 0 {
		s.log = append(s.log, entry)
	}
	return nil
}

// observe waits for the move and the leader that a fault needs, and reports whether they came.
func (s *saboteur) observe(ctx context.Context, f workload.Fault, at time.Duration, random *rand.Rand, seen *observation) bool {
	move, ok := s.awaitMove(ctx, f, at)
	if !ok {
		s.skip("the %s at %v was not injected: no move came for it", f.Do, at)
		return false
	}
	seen.Source, seen.Destination = grid.GroupID(move.GetSource()), grid.GroupID(move.GetDestination())
	if f.When != "" {
		seen.Phase = phaseName(move.Phase)
	}
	group := s.resolve(f.Group, *seen, random)
	s.mu.Lock()
	for index := range uint16(s.plan.Grid.Replicas) {
		seen.Injuries = append(seen.Injuries, len(s.injuries(grid.NodeID{Group: group, Index: index})))
	}
	s.mu.Unlock()
	if f.Who == "leader" || f.Who == "follower" {
		leader, err := s.grid.Leader(ctx, group)
		if err != nil {
			s.skip("the %s at %v was not injected: group %v had no leader", f.Do, at, group)
			return false
		}
		seen.Leader = leader.ID.Index
	}
	return true
}

// injury works out what a fault does. It gives the same result on every host.
func (s *saboteur) injury(f workload.Fault, seen observation, random *rand.Rand) *injury {
	in := &injury{do: f.Do, nodes: victims(s.resolve(f.Group, seen, random), f.Who, seen, random)}
	if f.Who == "zone" {
		in.nodes = s.firstZone()
	}
	if f.ApartFrom != "" {
		in.apart = []grid.GroupID{s.resolve(f.ApartFrom, seen, random)}
	}
	return in
}

// firstZone returns the replicas of the largest zone, in every group and in the registry.
func (s *saboteur) firstZone() (nodes []grid.NodeID) {
	for index := 0; index < s.plan.Grid.Replicas; index += s.plan.Grid.Zones {
		nodes = append(nodes, grid.NodeID{Group: grid.Registry, Index: uint16(index)})
		for group := range s.plan.Grid.Groups {
			nodes = append(nodes, grid.NodeID{Group: grid.GroupID(group), Index: uint16(index)})
		}
	}
	return nodes
}

// own returns those of an injury's nodes that are on this host.
func (s *saboteur) own(in *injury) []*localgrid.Node {
	return slices.DeleteFunc(s.grid.Nodes(), func(n *localgrid.Node) bool { return !slices.Contains(in.nodes, n.ID) })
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

func (s *saboteur) resolve(t workload.Target, seen observation, random *rand.Rand) grid.GroupID {
	switch t {
	case "source":
		return seen.Source
	case "destination":
		return seen.Destination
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
func victims(group grid.GroupID, who string, seen observation, random *rand.Rand) []grid.NodeID {
	nodes := make([]grid.NodeID, len(seen.Injuries))
	for i := range nodes {
		nodes[i] = grid.NodeID{Group: group, Index: uint16(i)}
	}
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b grid.NodeID) int { return seen.Injuries[a.Index] - seen.Injuries[b.Index] })
	switch who {
	case "all", "zone":
		return nodes
	case "majority":
		return nodes[:grid.Majority(len(nodes))]
	case "minority":
		return nodes[:len(nodes)-grid.Majority(len(nodes))]
	case "leader":
		return []grid.NodeID{{Group: group, Index: seen.Leader}}
	}
	return slices.DeleteFunc(nodes, func(n grid.NodeID) bool { return n.Index == seen.Leader })[:1]
}

func (s *saboteur) injuries(n grid.NodeID) (injuries []*injury) {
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
	return onEach(s.own(in), func(n *localgrid.Node) error {
		switch in.do {
		case "kill":
			return n.Kill()
		case "wipe":
			return n.Wipe()
		case "rewind":
			return n.Rewind()
		case "pause":
			return n.Pause()
		case "throttle":
			return nil // see sustain
		}
		return s.rewire(n)
	})
}

// sustain returns when an injury has lasted its time.
func (s *saboteur) sustain(ctx context.Context, in *injury, lasts time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	if in.do == "throttle" {
		if err := onEach(s.own(in), func(n *localgrid.Node) error { return n.Throttle(ctx) }); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

// mend undoes an injury, as far as the nodes' other injuries allow.
func (s *saboteur) mend(in *injury) error {
	s.mu.Lock()
	s.active = slices.DeleteFunc(s.active, func(other *injury) bool { return other == in })
	s.mu.Unlock()
	return onEach(s.own(in), func(n *localgrid.Node) error {
		switch {
		case in.do == "cut":
			return s.rewire(n)
		case in.do == "pause" && !s.suffers(n, "pause"):
			return n.Resume()
		case in.do != "pause" && in.do != "throttle" && !s.suffers(n, "kill", "wipe", "rewind"):
			return n.Restart()
		}
		return nil
	})
}

func (s *saboteur) suffers(n *localgrid.Node, kinds ...string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.injuries(n.ID), func(in *injury) bool { return slices.Contains(kinds, in.do) })
}

// rewire makes a node lose the links of all its cuts, and no others.
func (s *saboteur) rewire(n *localgrid.Node) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var apart []grid.GroupID
	for _, in := range s.injuries(n.ID) {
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

// addFaults joins the hosts' accounts of each fault. It lasts from the first host's injection to the last one's undoing.
func (r *Report) addFaults(accounts []FaultReport) {
	slices.SortStableFunc(accounts, func(a, b FaultReport) int { return cmp.Compare(a.At, b.At) })
	for _, f := range accounts {
		i := slices.IndexFunc(r.FaultLog, func(other FaultReport) bool { return other.Block == f.Block && other.Due == f.Due })
		if i < 0 {
			r.FaultLog = append(r.FaultLog, f)
			continue
		}
		whole := &r.FaultLog[i]
		whole.Nodes, whole.Undone = slices.Concat(whole.Nodes, f.Nodes), max(whole.Undone, f.Undone)
	}
	r.Faults = len(r.FaultLog)
	for _, f := range r.FaultLog {
		if f.Seen != f.When {
			r.note("the %s at %s came late: no move was seen %s, but one was %s by then", f.Do, durationText(f.At.D()), f.When, f.Seen)
		}
	}
}
