package rollout

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/versions"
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

// stagingLag takes the grid's formats.
func stagingLag(n *apiv1.NodeRollout, from versions.Set) lag {
	switch {
	case !answered(n):
		return silent
	case n.State == apiv1.NodeRollout_STATE_WORKING:
		return lag{n.Detail, noTimeout}
	case n.State != apiv1.NodeRollout_STATE_REHEARSED:
		return lag{n.Detail, 0}
	case isStray(n, from) && groupOf(n) == gateways: // it serves as soon as the groups have switched
	case isStray(n, from):
		return lag{"it has been started with a build of the formats " + n.Formats + ", and takes no part in its group until that has switched", 0}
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

// machineFaults are errors that say nothing against the program. A node reports only words, and one of an earlier build can't be taught more.
var machineFaults = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EIO, syscall.EACCES, syscall.EPERM, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}

// refusesProgram reports whether a node has failed in a way that may be the program's fault. The others might then fail too, after the halt.
func refusesProgram(l laggard) bool {
	return l.State == apiv1.NodeRollout_STATE_FAILED && !slices.ContainsFunc(machineFaults, func(e syscall.Errno) bool { return strings.Contains(l.Detail, e.Error()) })
}

// awaitStaging gives the nodes an instruction until they have carried it out. Those that it may do without get patience, from when
// all the others have: one whose disk hangs never says so.
func (r *Rollout) awaitStaging(ctx context.Context, signed *apiv1.SignedStaging, from versions.Set, patience time.Duration) error {
	request, lastShort := &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Stage{Stage: signed}}, time.Now()
	_, err := r.await(ctx, request, func(n *apiv1.NodeRollout) lag { return stagingLag(n, from) }, func(c census) (bool, error) {
		if len(c.short) > 0 {
			lastShort = time.Now()
		}
		failed := slices.DeleteFunc(slices.Clone(c.laggards), func(l laggard) bool { return !refusesProgram(l) })
		switch {
		case len(failed) > 0:
			return true, fmt.Errorf("some nodes refuse the new program:%s", indent(describe(failed)))
		case !c.timedOut:
			return r.Tolerance > Nobody && len(c.short) == 0 && time.Since(lastShort) >= patience, nil
		case len(c.short) > 0:
			return true, c.shortfall("is ready")
		case len(c.laggards) > 0 && r.Tolerance == Nobody:
			return true, fmt.Errorf("%w:%s", ErrNotAll, indent(describe(c.laggards)))
		}
		return true, nil
	})
	return err
}

// awaitSwitch returns when a majority of each group serves with the order's program, as do the gateways that run, and the others have
// had their time. It describes those. One that has died meanwhile is no failure, since it follows by itself.
func (r *Rollout) awaitSwitch(ctx context.Context, order *upgrade.Order) ([]string, error) {
	lagOf := func(n *apiv1.NodeRollout) lag { return switchLag(n, order) }
	behind, err := r.await(ctx, new(apiv1.RolloutRequest), lagOf, func(c census) (bool, error) {
		hopeless := !slices.ContainsFunc(c.laggards, func(l laggard) bool {
			return l.timeout > missingTimeout && slices.Contains(c.short, groupOf(l.NodeRollout))
		})
		if c.timedOut && len(c.short) > 0 && hopeless {
			return true, c.shortfall("can switch")
		}
		return c.timedOut && len(c.short) == 0, nil
	})
	return describe(slices.DeleteFunc(behind, func(l laggard) bool { return l.lag == standingIn })), err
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
