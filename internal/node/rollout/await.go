package rollout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/upgrade"
)

// How long a node is waited for, by what it lacks.
const (
	silentTimeout  = 3 * time.Second // it may be restarting
	missingTimeout = time.Second     // after an order: the operator may just have supplied the program
	unreadyTimeout = 30 * time.Second
	standInTimeout = 7 * time.Second // outlasts a gateway's idle connections, and not its long calls
	noTimeout      = time.Duration(math.MaxInt64)

	noteEvery = 10 * time.Second
)

// A lag says why a node is not where a step needs it. The zero lag means that it is.
type lag struct {
	why     string
	timeout time.Duration
}

var (
	silent     = lag{"it doesn't answer", silentTimeout}
	unready    = lag{`it is not ready: see "meridian status"`, unreadyTimeout}
	standingIn = lag{"it is ending its old connections", standInTimeout} // it serves all the same
)

type laggard struct {
	*apiv1.NodeRollout
	lag
}

func answered(n *apiv1.NodeRollout) bool { return n.State != apiv1.NodeRollout_STATE_UNSPECIFIED }

func identityLag(n *apiv1.NodeRollout) lag {
	switch {
	case !answered(n):
		return silent
	case n.Program == nil:
		return lag{n.Detail, unreadyTimeout}
	}
	return lag{}
}

func stagingLag(n *apiv1.NodeRollout) lag {
	switch {
	case !answered(n):
		return silent
	case n.State == apiv1.NodeRollout_STATE_WORKING:
		return lag{n.Detail, noTimeout}
	case n.State != apiv1.NodeRollout_STATE_REHEARSED:
		return lag{n.Detail, 0}
	case !n.Ready:
		return unready
	}
	return lag{}
}

func switchLag(n *apiv1.NodeRollout, order *upgrade.Order) lag {
	switch {
	case !answered(n):
		return silent
	case n.State == apiv1.NodeRollout_STATE_WORKING:
		return lag{n.Detail, 2 * unreadyTimeout} // between equal formats, replicas take turns
	case n.State != apiv1.NodeRollout_STATE_IDLE:
		return lag{n.Detail, missingTimeout}
	case !obeyed(n, order):
		return lag{"it runs another program", unreadyTimeout}
	case !n.Ready:
		return unready
	case n.StandingIn:
		return standingIn
	}
	return lag{}
}

// awaitStaging gives the nodes an instruction until they have carried it out. If they have been waited for before, it doesn't wait
// again for those that it may do without.
func (r *Rollout) awaitStaging(ctx context.Context, signed *apiv1.SignedStaging, waited bool) error {
	request := &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Stage{Stage: signed}}
	_, err := r.await(ctx, request, stagingLag, func(c census) (bool, error) {
		failed := slices.DeleteFunc(slices.Clone(c.laggards), func(l laggard) bool { return l.State != apiv1.NodeRollout_STATE_FAILED })
		switch {
		case len(failed) > 0:
			return true, fmt.Errorf("some nodes refuse the new program:%s", indent(describe(failed)))
		case !c.timedOut:
			return waited && r.Tolerance > Nobody && len(c.short) == 0, nil
		case len(c.short) > 0:
			return true, fmt.Errorf("no majority is ready in these groups: %s%s", strings.Join(c.short, ", "), indent(describe(c.laggards)))
		case len(c.laggards) > 0 && r.Tolerance == Nobody:
			return true, fmt.Errorf("%w:%s", ErrNotAll, indent(describe(c.laggards)))
		}
		return true, nil
	})
	return err
}

// awaitSwitch returns when a majority of each group serves with the order's program, and the others have had their time. It
// describes those. One that has died meanwhile is no failure, since it follows by itself.
func (r *Rollout) awaitSwitch(ctx context.Context, order *upgrade.Order) ([]string, error) {
	lagOf := func(n *apiv1.NodeRollout) lag { return switchLag(n, order) }
	behind, err := r.await(ctx, new(apiv1.RolloutRequest), lagOf, func(c census) (bool, error) {
		hopeless := !slices.ContainsFunc(c.laggards, func(l laggard) bool { return l.timeout > missingTimeout })
		if c.timedOut && len(c.short) > 0 && hopeless {
			return true, fmt.Errorf("no majority can switch in these groups: %s%s", strings.Join(c.short, ", "), indent(describe(c.laggards)))
		}
		return c.timedOut && len(c.short) == 0, nil
	})
	return describe(slices.DeleteFunc(behind, func(l laggard) bool { return l.lag == standingIn })), err
}

// A census is one look at the nodes.
type census struct {
	nodes    []*apiv1.NodeRollout
	laggards []laggard
	timedOut bool     // all of them have had their time
	short    []string // the groups that have no majority without them
}

// await repeats a request until judge says that the wait is over.
func (r *Rollout) await(ctx context.Context, request *apiv1.RolloutRequest, lagOf func(*apiv1.NodeRollout) lag, judge func(census) (bool, error)) ([]laggard, error) {
	type cause struct{ node, why string }
	var c census
	for since, noted := map[cause]time.Time{}, time.Now(); ; process.Sleep(ctx, poll) {
		view, err := r.ask(ctx, request)
		if err != nil && len(c.laggards) > 0 {
			err = errors.Join(err, fmt.Errorf("it was waiting for:%s", indent(describe(c.laggards))))
		}
		if err != nil {
			return nil, err
		}
		c = census{nodes: view.Nodes, laggards: findLaggards(view.Nodes, lagOf), timedOut: true}
		c.short = r.shortGroups(view.Nodes, c.laggards)
		now, before := time.Now(), since
		since = map[cause]time.Time{}
		for _, l := range c.laggards {
			key := cause{l.Node, l.why}
			if since[key] = before[key]; since[key].IsZero() {
				since[key] = now
			}
			c.timedOut = c.timedOut && now.Sub(since[key]) >= l.timeout
		}
		if over, err := judge(c); over {
			return c.laggards, err
		}
		if now.Sub(noted) >= noteEvery {
			noted = now
			for _, line := range describe(c.laggards) {
				r.Note("Waiting for %s", line)
			}
		}
	}
}

func findLaggards(nodes []*apiv1.NodeRollout, lagOf func(*apiv1.NodeRollout) lag) (laggards []laggard) {
	for _, n := range nodes {
		if l := lagOf(n); l != (lag{}) {
			laggards = append(laggards, laggard{n, l})
		}
	}
	return laggards
}

func groupOf(n *apiv1.NodeRollout) string {
	group, _, _ := strings.Cut(n.Node, "/")
	return group
}

func (r *Rollout) shortGroups(nodes []*apiv1.NodeRollout, laggards []laggard) (short []string) {
	if r.alive == nil {
		r.alive = map[string]bool{}
	}
	sizes, lagging := map[string]int{}, map[string]int{}
	for _, n := range nodes {
		sizes[groupOf(n)]++
		r.alive[groupOf(n)] = r.alive[groupOf(n)] || answered(n)
	}
	for _, l := range laggards {
		lagging[groupOf(l.NodeRollout)]++
	}
	for _, group := range slices.Sorted(maps.Keys(lagging)) {
		excused := group == grid.Gateways.String() || !r.alive[group] && r.Tolerance == MinoritiesAndDeadGroups
		if lagging[group] > grid.Minority(sizes[group]) && !excused {
			short = append(short, group)
		}
	}
	return short
}

// describe returns a line for each cause, with the nodes that have it and their hosts.
func describe(laggards []laggard) (lines []string) {
	nodes := map[string][]string{}
	for _, l := range laggards {
		host, _, _ := net.SplitHostPort(l.Address)
		nodes[l.why] = append(nodes[l.why], fmt.Sprintf("%s on %s", l.Node, host))
	}
	for why, names := range nodes {
		lines = append(lines, strings.Join(names, ", ")+": "+why)
	}
	slices.Sort(lines)
	return lines
}

func indent(lines []string) string { return strings.Join(append([]string{""}, lines...), "\n  ") }
