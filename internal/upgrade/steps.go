package upgrade

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// keptRollouts is how many orders are remembered, for a node or a group that has been down through several. It is frozen.
const keptRollouts = 8

func (a *Agent) find(order uint64) *tracked {
	if i := slices.IndexFunc(a.rollouts, func(r *tracked) bool { return r.Order.Id == order }); i >= 0 {
		return a.rollouts[i]
	}
	return nil
}

func (a *Agent) last() *tracked {
	if len(a.rollouts) == 0 {
		return nil
	}
	return a.rollouts[len(a.rollouts)-1]
}

// adopt returns the rollout of an order, which it begins if need be. It returns nil for one that is false, or of no more use.
func (a *Agent) adopt(order *Order, verify func(*Order) error) *tracked {
	if r := a.find(order.GetId()); r != nil && bytes.Equal(r.Order.Signed(), order.Signed()) {
		return r
	} else if r != nil || order.GetId() == 0 || order.Check() != nil {
		return nil
	}
	r := &tracked{Rollout: &Rollout{Order: order}, phaseAt: a.cfg.World.Elapsed()}
	all := append(slices.Clone(a.rollouts), r)
	slices.SortFunc(all, func(a, b *tracked) int { return cmp.Compare(a.Order.Id, b.Order.Id) })
	last := all[len(all)-1]
	all = slices.DeleteFunc(all, func(old *tracked) bool { return old != last && !old.Order.ChangesFormats() })
	if all = all[max(0, len(all)-keptRollouts):]; !slices.Contains(all, r) {
		return nil
	}
	if err := verify(order); err != nil {
		a.cfg.Log.Warn("ignoring an order to start another program", "order", order.Id, "error", err)
		return nil
	}
	order.ProtoReflect().SetUnknown(nil) // nobody has signed those
	a.rollouts = all
	a.changed(toAudience)
	return r
}

// merge takes a peer's account of a rollout. Only a group's own replicas can tell one of them where it has halted.
func (a *Agent) merge(r *tracked, theirs *Rollout, from grid.NodeID) {
	a.enter(r, min(theirs.Phase, Phase_DONE))
	if r.merge(theirs, func(g grid.GroupID) bool { return g != a.cfg.Self.Group || g == from.Group }) {
		a.changed(toNobody)
	}
}

// changed notes that there is something to save, and who is to hear of it at once.
func (a *Agent) changed(tell reach) { a.saver.dirty, a.gossip.due = true, max(a.gossip.due, tell) }

func (a *Agent) enter(r *tracked, phase Phase) {
	if phase > r.Phase {
		r.Phase, r.phaseAt = phase, a.cfg.World.Elapsed()
		a.changed(toAudience)
	}
}

func (a *Agent) reach(r *tracked, stage Stage) {
	if r.raise(a.cfg.Self, stage) {
		a.cfg.Log.Info("rollout", "order", r.Order.Id, "stage", stage.String())
		a.changed(toNeighbours)
	}
}

// hasPassed reports whether this build is the one that an order asks for, or a later one.
func (a *Agent) hasPassed(r *tracked) bool {
	newer := slices.Compare(versions(a.cfg.Formats), r.Order.To)
	return newer > 0 || newer == 0 && (r.Order.ChangesFormats() || bytes.Equal(a.cfg.Program, r.Order.Program))
}

// pending returns the rollout that this node has yet to carry out, or nil. Across formats that depends on the build alone,
// for a disk may have been rolled back. Among equal formats an order is obeyed once: the operator may since have chosen another build.
func (a *Agent) pending() *tracked {
	for _, r := range a.rollouts {
		obeyed := !r.Order.ChangesFormats() && (r.Phase == Phase_DONE || r.Stage(a.cfg.Self) >= Stage_SWITCHED)
		if r.Order.IsFrom(a.cfg.Formats) && !a.hasPassed(r) && !obeyed {
			return r
		}
	}
	return nil
}

func (a *Agent) isGateway() bool { return a.cfg.Self.Group == grid.Gateways }

// advance follows every event, and takes each step that has become possible.
func (a *Agent) advance() {
	if len(a.rollouts) == 0 {
		return
	}
	heard, switched := Stage_HEARD, Stage_SWITCHED
	if a.isGateway() { // it has nothing to prepare, and nothing to catch up with
		heard, switched = Stage_READY, Stage_SERVING
	}
	pending := a.pending()
	for _, r := range a.rollouts {
		if r == pending {
			a.reach(r, heard)
		} else if a.hasPassed(r) {
			if a.reach(r, switched); !a.saver.dirty && !a.saver.writing { // it may come to be the only one that knows of the halt
				a.countAsHolder(r, r.Halt(a.cfg.Self.Group))
			}
		}
		for r.Phase < Phase_DONE && a.phaseIsOver(r) {
			a.enter(r, r.Phase+1)
		}
	}
	a.publish()
	a.gossip.flush()
	if pending != nil && a.switched != pending.Order.Id && a.maySwitch(pending) {
		a.switched = pending.Order.Id
		a.saver.saveThen(func() { a.cfg.Switch(pending.Order) })
	}
}

func (a *Agent) waited(r *tracked) time.Duration { return a.cfg.World.Elapsed() - r.phaseAt }

// phaseIsOver is judged by the hubs, since only they hear from every node. The others go on without them after a timeout.
func (a *Agent) phaseIsOver(r *tracked) bool {
	t, hub := &a.cfg.Timing, isHub(a.cfg.Self)
	allReached := func(stage Stage) bool {
		return !slices.ContainsFunc(a.cfg.Members(), func(node grid.NodeID) bool { return r.Stage(node) < stage })
	}
	switch {
	case r.Phase == Phase_HALTING:
		return hub && r.Stage(a.cfg.Self) == Stage_SERVING && allReached(Stage_SERVING)
	case r.Halt(a.cfg.Self.Group) != nil: // a crash has made us forget the phase
		return true
	case r.Phase == Phase_DRAINING:
		return a.waited(r) >= t.Drain || hub && !r.find(grid.Gateways).awaits(Stage_STOPPED)
	}
	preparing := slices.ContainsFunc(r.Groups, func(g *Group) bool { return g.awaits(Stage_READY) })
	return a.waited(r) >= t.Prepare || hub && !preparing && (a.waited(r) >= t.RollCall || allReached(Stage_HEARD))
}

// groupsHaveLogged lets the registry halt. It serves for as long as a group that has a majority alive still does.
func (a *Agent) groupsHaveLogged(r *tracked) bool {
	return a.waited(r) >= a.cfg.Timing.Linger || !slices.ContainsFunc(r.Groups, func(g *Group) bool {
		return g.Id < grid.MaxGroups && g.count(Stage_HEARD) >= grid.Majority(a.cfg.Sizes(grid.GroupID(g.Id))) && g.count(Stage_LOGGED) == 0
	})
}

func (a *Agent) maySwitch(r *tracked) bool {
	switch {
	case a.isGateway():
		return r.Phase >= Phase_DRAINING
	case r.Order.ChangesFormats():
		return r.released
	}
	// Builds of equal formats share a group, so its replicas restart in turn, and it goes on serving.
	index := int(a.cfg.Self.Index)
	earlier := &Group{Stages: r.find(a.cfg.Self.Group).Stages[:index]}
	return r.Phase >= Phase_HALTING && (!earlier.awaits(Stage_SERVING) || a.waited(r) >= time.Duration(index)*a.cfg.Timing.Turn)
}
