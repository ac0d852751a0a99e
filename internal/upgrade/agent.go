// Package upgrade takes a running grid from one build to the next, whatever their formats.
//
// A build runs only its own log entries. So each group logs a halt entry, its replicas checkpoint exactly there, and the next
// build converts that checkpoint (replica/switchover.go, machine/build.go). Builds of different formats share no other message
// than this package's exchange, in which every node's Agent gossips the order, each group's halt, and how far each node is.
//
// Safety rests on two rules, and on no timeout:
//
//   - A halt is published only by a replica whose checkpoint there is on disk, which a majority has therefore verified.
//   - No replica leaves the old build until a majority has that checkpoint. Until then the old build can repair the group as
//     it always does. From then on the new one can, whichever minority is lost.
//
// The phases (steps.go) only make the groups stop together, and briefly. internal/testing/model checks the rules, and
// journal/upgrades-across-formats.md has the designs that were rejected.
package upgrade

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Config is what an Agent needs of its node. The functions may be called from any goroutine.
type Config struct {
	Self   grid.NodeID
	Sizes  grid.Sizes
	World  world.World
	Log    *slog.Logger // may be nil
	Timing Timing       // zero for the default

	Formats []int  // of this build
	Program []byte // its SHA-256

	// Members returns the nodes of the grid, with its gateways.
	Members func() []grid.NodeID
	// Verify checks an order's signature.
	Verify func(*Order) error
	// Save replaces what the next agent on this disk gets as Saved, durably. It is not called until there is an order.
	Save  func([]byte) error
	Saved []byte
	// Switch tells the node to start the order's program in place of this one. It is called once for an order, and must not block.
	Switch func(*Order)
}

// Timing holds an agent's timeouts. Each is waited out only when a node or a frame has been lost, and any value is safe.
type Timing struct {
	Resend   time.Duration // between the frames to its group, while a node has yet to finish
	Remind   time.Duration // between those to the other nodes that have yet to
	RollCall time.Duration // after which a node that hasn't answered the order is taken to be down
	Prepare  time.Duration // the longest that PREPARING lasts
	Drain    time.Duration // the longest that DRAINING does; new calls wait meanwhile
	Linger   time.Duration // the longest wait for a group, or a replica, that has yet to log its halt
	Turn     time.Duration // between builds of equal formats: the longest wait for each replica that restarts earlier
}

// DefaultTiming is what a real grid runs with.
func DefaultTiming() Timing {
	return Timing{
		Resend: 100 * time.Millisecond, Remind: time.Second, RollCall: time.Second,
		Prepare: 10 * time.Second, Drain: time.Second, Linger: 300 * time.Millisecond, Turn: 5 * time.Second,
	}
}

// An Agent is one process's part in rollouts. It does nothing until it hears of one. Its methods may be called from any goroutine.
type Agent struct {
	cfg    Config
	lane   world.Lane
	latest atomic.Pointer[Rollout]
	orders atomic.Pointer[[]*Order]
	view   atomic.Pointer[View]
	watch  atomic.Pointer[func()]

	// These belong to the lane.
	rollouts []*tracked // by id
	switched uint64     // the last order for which Switch was, or is about to be, called
	gossip   gossip
	saver    saver
}

// A tracked rollout has what only this process knows of it.
type tracked struct {
	*Rollout
	phaseAt  time.Duration // when it learned of the phase
	released bool          // its replica has no more to do in this build
}

// NewAgent goes on from what the last agent on this disk has saved.
func NewAgent(cfg Config) *Agent {
	cfg.Log, cfg.Timing = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), cmp.Or(cfg.Timing, DefaultTiming())
	a := &Agent{cfg: cfg, lane: cfg.World.NewLane("upgrade", world.Brief)}
	a.gossip.Agent, a.saver.Agent, a.saver.disk = a, a, cfg.World.NewLane("upgrade-disk", world.Sync)
	a.saver.load()
	if a.publish(); len(a.rollouts) > 0 {
		a.do(func() { a.gossip.due = toNeighbours })
	}
	return a
}

// do runs f on the lane, and then whatever that has made possible.
func (a *Agent) do(f func()) {
	a.lane.Do(func() {
		f()
		a.advance()
	})
}

// Receive takes a whole grid.FrameUpgrade, from an authenticated peer of any formats.
func (a *Agent) Receive(from grid.NodeID, frame []byte) {
	e := new(Exchange)
	if len(frame) == 0 || proto.Unmarshal(frame[1:], e) != nil || len(e.Rollouts) > keptRollouts {
		return
	}
	a.lane.Do(func() {
		for _, theirs := range e.Rollouts {
			if r := a.adopt(theirs.Order, a.cfg.Verify); r != nil {
				a.merge(r, theirs, from)
			}
		}
		if a.advance(); e.WantsReply {
			a.gossip.send(false, from)
		}
	})
}

// Greet tells a peer all that is known. It is for one that turns out to have other formats.
func (a *Agent) Greet(peer grid.NodeID) { a.lane.Do(func() { a.gossip.send(true, peer) }) }

// AskGroup is for a replica that has caught up. Its disk may be new, and only its peers can tell it where their group has halted.
// It may come to be the only one left to tell a peer that returns on an old build. The agent may be nil.
func (a *Agent) AskGroup() {
	if a == nil {
		return
	}
	question := control.Append([]byte{byte(grid.FrameUpgrade)}, &Exchange{WantsReply: true})
	for i := range uint16(a.cfg.Sizes(a.cfg.Self.Group)) {
		if i != a.cfg.Self.Index {
			a.cfg.World.Send(grid.NodeID{Group: a.cfg.Self.Group, Index: i}, grid.Urgent, question)
		}
	}
}

// Follow takes an order that the registry has committed. There is no way back from it.
func (a *Agent) Follow(order *Order) {
	order = proto.CloneOf(order)
	a.do(func() { a.adopt(order, a.cfg.Verify) })
}

// Drained says that this gateway, having been told to switch, needs nothing more of the old groups.
func (a *Agent) Drained() {
	a.do(func() {
		if r := a.find(a.switched); r != nil {
			a.reach(r, Stage_STOPPED)
		}
	})
}

// Latest returns what is known of the last order, or nil if there has been none. The caller must not change it.
func (a *Agent) Latest() *Rollout { return a.latest.Load() }

// Orders returns those that are remembered, the oldest first. The caller must not change them.
func (a *Agent) Orders() []*Order { return *a.orders.Load() }
