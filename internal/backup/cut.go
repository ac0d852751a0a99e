package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

const (
	pollInterval = 25 * time.Millisecond
	// preparePolls bounds the wait for a replica's checkpoint before the cut, which only spares it a pause at the cut.
	preparePolls = 200
	// describePolls bounds the wait for a snapshot. A follower may be far behind, and have much to write.
	describePolls = 4800
	// sparePolls is for how long the usual replica is waited for, though the spare may have its snapshot.
	sparePolls    = 200
	renewInterval = 5 * time.Second
	// cleanupTimeout bounds what a backup does after it has been interrupted.
	cleanupTimeout = 3 * time.Second
	// groupsAtOnce is how many groups are asked at once, while nothing large is read.
	groupsAtOnce = 32
	// hurriedAtOnce takes its place while clients' answers are being held.
	hurriedAtOnce = 128
	// firstHold is the longest that they are held for a backup's first cut. It doubles after each that wasn't made in its time.
	firstHold = time.Second
)

// A cut is the snapshots that replicas hold for one backup.
type cut struct {
	grid    Grid
	number  uint64
	workers int
	holds   bool // the grid can hold answers
	lessons *lessons
	groups  []*cutGroup   // the registry last
	steps   atomic.Uint64 // pages and objects since the last renewal

	withTimeout func(context.Context, time.Duration) (context.Context, context.CancelFunc) // see Options.WithTimeout
}

// lessons are what a backup's failed cuts tell its next.
type lessons struct {
	hold    time.Duration
	laggard sync.Map // has as keys the replicas that have not reached a cut in time
	pages   window
}

type cutGroup struct {
	id       grid.GroupID
	replicas int
	snapshot *apiv1.GroupSnapshot

	mu      sync.Mutex
	holders []uint32 // the replicas that have a snapshot, or are to have one. The first is read, and the other is a spare
}

func newCut(g Grid, begun *apiv1.BackupResponse, o Options, learned *lessons) *cut {
	c := &cut{grid: g, number: begun.Status.LastCut, workers: groupsAtOnce, withTimeout: o.WithTimeout}
	if c.holds, c.lessons = begun.HoldsAnswers, learned; o.Workers == 1 {
		c.workers = 1
	}
	for i, id := range append(begun.Groups, uint32(grid.Registry)) {
		g := &cutGroup{id: grid.GroupID(id), replicas: int(begun.Replicas)}
		if i < len(begun.GroupReplicas) {
			g.replicas = int(cmp.Or(begun.GroupReplicas[i], begun.Replicas))
		}
		c.groups = append(c.groups, g)
	}
	return c
}

func (g *cutGroup) holding() []uint32 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.holders)
}

func (g *cutGroup) setHolders(holders []uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holders = holders
}

func (c *cut) ask(ctx context.Context, g *cutGroup, replica uint32, step apiv1.SnapshotRequest_Step) (*apiv1.SnapshotResponse, error) {
	return c.grid.Snapshot(ctx, &apiv1.SnapshotRequest{Group: uint32(g.id), Replica: replica, Cut: c.number, Step: step})
}

// make returns when each group has a snapshot. No group may hear of the cut until all have their holders, since it tells the others.
func (c *cut) make(ctx context.Context) error {
	err := c.eachGroup(ctx, c.workers, c.prepare)
	if err == nil {
		err = c.log(ctx)
	}
	if err == nil {
		err = c.eachGroup(ctx, c.workers, c.describe)
	}
	if err != nil {
		return setback{err}
	}
	return c.check()
}

func (c *cut) eachGroup(ctx context.Context, workers int, step func(context.Context, *cutGroup) error) error {
	return each(ctx, workers, len(c.groups), func(ctx context.Context, i int) error { return step(ctx, c.groups[i]) })
}

func (g *cutGroup) node(replica uint32) grid.NodeID {
	return grid.NodeID{Group: g.id, Index: uint16(replica)}
}

// prepare names two followers, but no more than the group can do without. They are the same each time if possible, since
// only a replica that has been read before can tell what is unchanged without reading it.
// If no follower will do it names the leader, and only then a replica that may not reach the cut.
func (c *cut) prepare(ctx context.Context, g *cutGroup) (err error) {
	enlist := func(replica uint32) {
		if _, err = c.ask(ctx, g, replica, apiv1.SnapshotRequest_STEP_PREPARE); err == nil {
			g.setHolders(append(g.holding(), replica))
		}
	}
	var leaders, doubtful []uint32
	wanted := min(2, max(1, grid.Minority(g.replicas)))
	for turn := 0; turn < g.replicas && len(g.holding()) < wanted; turn++ {
		replica := uint32((int(g.id) + g.replicas - 1 - turn) % g.replicas)
		_, lagged := c.lessons.laggard.Load(g.node(replica))
		var role *apiv1.SnapshotResponse
		switch role, err = c.ask(ctx, g, replica, apiv1.SnapshotRequest_STEP_UNSPECIFIED); {
		case err != nil || role.Unready || lagged:
			doubtful = append(doubtful, replica)
		case role.Leads:
			leaders = append(leaders, replica)
		default:
			enlist(replica)
		}
	}
	for _, replica := range append(leaders, doubtful...) {
		if len(g.holding()) > 0 {
			break
		} else if _, err = c.ask(ctx, g, replica, apiv1.SnapshotRequest_STEP_UNSPECIFIED); err == nil { // which gives up sooner on one that is dead
			enlist(replica)
		}
	}
	if len(g.holding()) == 0 {
		return fmt.Errorf("no replica of group %v can take part: %w", g.id, err)
	}
	for _, replica := range g.holding() {
		for range preparePolls {
			if err := c.grid.Sleep(ctx, pollInterval); err != nil {
				return err
			} else if state, _ := c.ask(ctx, g, replica, apiv1.SnapshotRequest_STEP_PREPARE); !state.GetBusy() {
				break
			}
		}
	}
	return nil
}

// log has all groups log the cut while no client hears from one that has: see replica/backuphold.go.
func (c *cut) log(ctx context.Context) error {
	if !c.holds {
		return c.eachGroup(ctx, c.workers, func(ctx context.Context, g *cutGroup) error {
			_, err := c.ask(ctx, g, 0, apiv1.SnapshotRequest_STEP_CUT)
			return err
		})
	}
	hold, hurried := c.lessons.hold, hurriedAtOnce
	if c.workers == 1 {
		hurried = 1
	}
	step := func(step apiv1.SnapshotRequest_Step) func(context.Context, *cutGroup) error {
		return func(ctx context.Context, g *cutGroup) error {
			state, err := c.grid.Snapshot(ctx, &apiv1.SnapshotRequest{Group: uint32(g.id), Cut: c.number, Step: step, Hold: durationpb.New(hold)})
			if err == nil && !state.Holds {
				err = fmt.Errorf("group %v %w: that took over %v, or its leader has changed, or another backup has begun", g.id, errNotHeld, hold)
			}
			return err
		}
	}
	err := c.eachGroup(ctx, c.workers, step(apiv1.SnapshotRequest_STEP_HOLD))
	if err != nil {
		return err // no answer waits for a cut that isn't logged
	}
	if err = c.eachGroup(ctx, hurried, step(apiv1.SnapshotRequest_STEP_CUT)); err != nil {
		var cancel func()
		ctx, cancel = c.withTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
	}
	failures := make([]error, len(c.groups)) // one group's mustn't keep the others' clients waiting
	interrupted := each(ctx, hurried, len(c.groups), func(ctx context.Context, i int) error {
		failures[i] = step(apiv1.SnapshotRequest_STEP_RESUME)(ctx, c.groups[i])
		return nil
	})
	if err = cmp.Or(err, cmp.Or(failures...), interrupted); errors.Is(err, errNotHeld) {
		c.lessons.hold *= 2
	}
	return err
}

var errNotHeld = errors.New("has not held its clients' answers until all groups had cut")

// describe waits until the group's first holder has its snapshot. It drops one that fails, or that is far behind the spare.
func (c *cut) describe(ctx context.Context, g *cutGroup) error {
	for polls := range describePolls {
		holders := g.holding()
		state, err := c.ask(ctx, g, holders[0], apiv1.SnapshotRequest_STEP_DESCRIBE)
		switch {
		case err != nil && !c.dropHolder(ctx, g):
			return err
		case err == nil && state.Snapshot == nil && polls >= sparePolls && len(holders) > 1:
			if spare, _ := c.ask(ctx, g, holders[1], apiv1.SnapshotRequest_STEP_DESCRIBE); spare.GetSnapshot() != nil {
				c.dropHolder(ctx, g)
			}
		case state.GetSnapshot() == nil:
		case g.snapshot != nil && g.snapshot.Index != state.Snapshot.Index:
			return fmt.Errorf("the replicas of group %v have cut at the indices %d and %d", g.id, g.snapshot.Index, state.Snapshot.Index)
		default:
			g.snapshot = state.Snapshot
			return nil
		}
		if err := c.grid.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	for _, replica := range g.holding() {
		c.lessons.laggard.Store(g.node(replica), nil)
	}
	return fmt.Errorf("replica %v has not reached the cut in %v", g.node(g.holding()[0]), describePolls*pollInterval)
}

// dropHolder releases a group's first holder, and reports whether there is another.
func (c *cut) dropHolder(ctx context.Context, g *cutGroup) bool {
	holders := g.holding()
	if len(holders) > 0 {
		ctx, cancel := c.withTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		g.setHolders(holders[1:])
		_, _ = c.ask(ctx, g, holders[0], apiv1.SnapshotRequest_STEP_RELEASE) // or its lease runs out
	}
	return len(holders) > 1
}

func (c *cut) release(ctx context.Context, g *cutGroup) {
	for c.dropHolder(ctx, g) {
	}
}

// hold renews the snapshots' leases until its result is called, which releases them.
func (c *cut) hold(ctx context.Context) (release func()) {
	renewing, stop := context.WithCancel(ctx)
	if c.workers > 1 {
		go c.renew(renewing)
	}
	return func() {
		stop()
		_ = each(context.WithoutCancel(ctx), c.workers, len(c.groups), func(ctx context.Context, i int) error {
			c.release(ctx, c.groups[i])
			return nil
		})
	}
}

func (c *cut) renew(ctx context.Context) {
	for still := time.Duration(0); c.grid.Sleep(ctx, renewInterval) == nil; still += renewInterval {
		if c.steps.Swap(0) > 0 {
			still = 0
		} else if still >= maxStandstill {
			continue
		}
		_ = each(ctx, c.workers, len(c.groups), func(ctx context.Context, i int) error {
			for _, replica := range c.groups[i].holding() {
				_, _ = c.ask(ctx, c.groups[i], replica, apiv1.SnapshotRequest_STEP_PREPARE) // whoever reads it meets any error again
			}
			return nil
		})
	}
}

// check makes sure that the snapshots fit together: every slice of every stream is in its sender's, in its receiver's, or in both.
func (c *cut) check() error {
	var ids []uint32
	positions := map[[2]grid.GroupID]*apiv1.StreamPosition{}
	for _, g := range c.groups {
		ids = append(ids, uint32(g.id))
		for _, s := range g.snapshot.Streams {
			positions[[2]grid.GroupID{g.id, grid.GroupID(s.Peer)}] = s
		}
	}
	if last := len(c.groups) - 1; !slices.Equal(ids[:last], c.groups[last].snapshot.Groups) {
		return setback{errors.New("a group was added or retired as the backup began")}
	}
	for _, from := range c.groups {
		for _, to := range c.groups {
			out, received := positions[[2]grid.GroupID{from.id, to.id}], positions[[2]grid.GroupID{to.id, from.id}].GetReceived()
			if received < out.GetAcknowledged() || received > out.GetSent() {
				return fmt.Errorf("%w: group %v has received %d slices from group %v, which has sent %d and dropped %d",
					ErrInconsistent, to.id, received, from.id, out.GetSent(), out.GetAcknowledged())
			}
		}
	}
	return c.checkRevivals()
}

// checkRevivals refuses a cut that lacks a revived service's state. Only an earlier backup has that, which this one would let be pruned.
func (c *cut) checkRevivals() error {
	registry := c.groups[len(c.groups)-1]
	for _, g := range c.groups {
		if unloaded := g.snapshot.Unloaded; len(unloaded) > 0 {
			return fmt.Errorf("%w: %q has yet to be loaded. Let \"meridian revive\" end, or run it again. If it can't load that service, delete it", errReviving, unloaded[0])
		} else if g.snapshot.Revivals < registry.snapshot.Revivals {
			return setback{fmt.Errorf("%w: group %v has yet to hear of it from the registry", errReviving, g.id)}
		}
	}
	return nil
}

var errReviving = errors.New("no backup is taken in the middle of a revival")

// ErrInconsistent means that the groups' snapshots don't fit together, which is a bug.
var ErrInconsistent = errors.New("the cut is not consistent")
