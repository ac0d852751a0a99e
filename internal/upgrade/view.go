package upgrade

import (
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/grid"
)

// This file is what an agent and its replica know of each other.

// A View is what a replica needs to know of rollouts. It doesn't change once it has been published.
type View struct {
	// Since is the index of the group's last halt for an earlier build, or 0. This build can use no older state.
	Since uint64
	// Arrived is the order that has brought this build, until the replica has reported SERVING. Otherwise it is 0.
	Arrived uint64

	// Order is the one that this node has yet to carry out. If it is nil, so is the rest.
	Order   *Order
	HaltNow bool  // a leader is to log the halt entry
	Halt    *Halt // of this group, once some replica has the checkpoint
	// Laggards says that a peer which was alive lately may lack the halt entry. That is worth waiting Linger for.
	Laggards bool
	Linger   time.Duration
}

var noView View

// View returns the present view. A nil agent has an empty one.
func (a *Agent) View() *View {
	if a == nil {
		return &noView
	}
	return a.view.Load()
}

// Watch has changed called whenever the view may have changed, in place of the function that was given before.
func (a *Agent) Watch(changed func()) { a.watch.Store(&changed) }

// Report says that the replica has reached a stage of an order. With STOPPED it gives its halt, without holders.
func (a *Agent) Report(order uint64, stage Stage, halt *Halt) {
	a.do(func() {
		if r := a.find(order); r != nil {
			a.reach(r, stage)
			a.countAsHolder(r, halt)
		}
	})
}

// countAsHolder adds this replica to the holders of a halt, which may be nil.
//
// One that runs the next build counts too, or its peers might wait for it for ever. Either it has known of a majority, or it has
// lost its disk. It is then like a holder that has: one of the minority that may fail, until it has fetched the state.
func (a *Agent) countAsHolder(r *tracked, halt *Halt) {
	if halt = proto.CloneOf(halt); halt == nil {
		return
	}
	if halt.Holders = 1 << a.cfg.Self.Index; r.addHalt(a.cfg.Self.Group, halt) {
		a.changed(toNeighbours)
	}
}

// Release says that the replica has no more to do in this build. Its group's halt must be final.
func (a *Agent) Release(order uint64) {
	a.do(func() {
		if r := a.find(order); r != nil {
			r.released = true
		}
	})
}

// publish makes what the agent knows readable from other lanes.
func (a *Agent) publish() {
	v, own := new(View), a.cfg.Self.Group
	var orders []*Order
	for _, r := range a.rollouts {
		if orders = append(orders, r.Order); !a.hasPassed(r) {
			continue
		}
		if v.Since = max(v.Since, r.Halt(own).GetIndex()); r.Stage(a.cfg.Self) < Stage_SERVING {
			v.Arrived = r.Order.Id
		}
	}
	if r := a.pending(); r != nil {
		v.Order, v.Halt, v.Linger = r.Order, proto.CloneOf(r.Halt(own)), a.cfg.Timing.Linger
		v.HaltNow = r.Order.ChangesFormats() && r.Phase >= Phase_HALTING && (own != grid.Registry || a.groupsHaveLogged(r))
		v.Laggards = r.find(own).awaits(Stage_LOGGED)
	}
	if r := a.last(); r != nil {
		a.latest.Store(proto.CloneOf(r.Rollout))
	}
	a.orders.Store(&orders)
	before := a.view.Swap(v)
	if changed := a.watch.Load(); changed != nil && !v.equal(before) {
		(*changed)()
	}
}

func (v View) equal(other *View) bool {
	if proto.Equal(v.Halt, other.Halt) {
		v.Halt = other.Halt
	}
	return v == *other
}
