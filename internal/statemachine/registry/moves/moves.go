// Package moves is the part of the registry that takes each move from its order to its end.
//
// An order is launched here, and its moves wait until package schedule gives them room (admit.go). Each then follows the
// messages of its two ends (steps.go), unless it times out (timeouts.go). A staged move stops at a verified copy, until a later order
// finishes it (staged.go). The ledger keeps them all, and those that wait stand in lines (lines.go).
package moves

import (
	"cmp"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/moves/schedule"
	"meridian/internal/statemachine/registry/record"
)

// A Grid is all that moves need of the rest of the registry.
type Grid interface {
	Service(id uint32) *record.Service
	// Silence returns for how long a group has owed an acknowledgement.
	Silence(group uint32) time.Duration
	Compiled(group uint32, module []byte) bool
	// SinceCompiled returns how long ago a group last compiled any module.
	SinceCompiled(group uint32) time.Duration
	SendModule(group uint32, module []byte)
	// Reassign gives a service to its move's destination, in a new version of the table.
	Reassign(*record.Service, *apiv1.Move)
	// SendRows sends the changes of the table now, and not at the end of the entry.
	SendRows()
	MoveEnded(*apiv1.Move)
}

// A Coordinator drives all moves of a grid, and alone decides whether each is committed or aborted.
type Coordinator struct {
	ledger
	grid Grid
	jobs []schedule.Job // reused by admit
}

// Load returns the coordinator of the moves that are stored.
func Load(env *machine.Env, records record.Store, state *record.State, g Grid) *Coordinator {
	c := &Coordinator{grid: g, ledger: ledger{env: env, limits: &env.Limits.Registry, records: records, state: state, byService: map[uint32]*record.Move{}, lines: newLines()}}
	for m := range record.Each[record.Move](records, record.Key(record.ActiveMoveKeys), nil) {
		c.add(m)
	}
	return c
}

// Launch numbers an order, and returns a move for each that is wanted: that one, or a staged move to the same group.
// If the order only asks to stage what is staged already, it gets no number.
func (c *Coordinator) Launch(order *record.Order, wanted []*record.Move, asOf uint64) []*record.Move {
	id, launched := c.state.LastOrder+1, slices.Clone(wanted)
	order.FirstMove, c.state.ReviewedAt = c.state.LastMove+1, 0
	for i, m := range wanted {
		if why := c.WhyDropped(m, len(wanted)); why != "" {
			c.Unstage(m.Service, why)
		}
		staged := c.StagedFor(m)
		if staged == nil {
			c.state.LastMove++
			order.Moves++
			m.View.Id, m.View.Order, m.OfMany = c.state.LastMove, id, c.limits.ReviewedPerMs.Exceeded(len(wanted))
			c.queue(m)
			continue
		}
		launched[i] = staged
		staged.SteeredAsOf = max(staged.SteeredAsOf, asOf) // a cancel that was meant for the copy must not stop the move
		if m.View.Staged {
			staged.View.ByAutopilot = staged.View.ByAutopilot && m.View.ByAutopilot
			c.Steer(staged, new(false), new(cmp.Or(m.View.RateLimit, staged.View.RateLimit)))
		} else {
			order.Finished = append(order.Finished, staged.View.Id)
			c.finish(staged, m, id)
		}
	}
	if int(order.Moves) < len(launched) {
		for _, m := range launched {
			order.Answer = append(order.Answer, m.View.Id)
		}
	}
	if order.Moves > 0 || len(order.Finished) > 0 {
		c.state.LastOrder, order.Id = id, id
		c.records.Put(record.Key(record.OrderKeys, id), order)
		if order.Key != "" {
			c.records.Put(record.NamedKey(record.OrderKeyKeys, order.Key), &record.Order{Id: id, Fingerprint: order.Fingerprint})
		}
	}
	return launched
}

// Steer pauses, resumes or paces a move that is not yet frozen. What is nil stays as it is.
func (c *Coordinator) Steer(m *record.Move, paused *bool, bytesPerSecond *int64) {
	v := m.View
	if paused != nil {
		v.Paused, m.Admitted = *paused, m.Admitted && !*paused
	}
	if bytesPerSecond != nil {
		v.RateLimit = *bytesPerSecond
	}
	if v.Paused || v.Ready || m.Admitted || !m.Expected {
		c.pace(m)
	} else {
		c.gotOn(m) // the ends are told when it has room again
	}
}

// Hear takes a message from an end of a move.
func (c *Coordinator) Hear(from uint32, m *control.Message) {
	switch kind := m.Kind.(type) {
	case *control.Message_Begun:
		c.begun(from, kind.Begun)
	case *control.Message_Progress:
		c.progress(from, kind.Progress)
	case *control.Message_Prepared:
		c.commit(from, kind.Prepared)
	case *control.Message_Left:
		c.left(from, kind.Left)
	case *control.Message_Settled:
		c.settled(from, kind.Settled)
	case *control.Message_Failed:
		c.failed(from, kind.Failed)
	case *control.Message_Slowdown:
		c.slowDown(from, kind.Slowdown)
	}
}

// Release has the source of a committed move free its copy, because the destination is gone for good.
func (c *Coordinator) Release(m *record.Move) {
	c.settled(m.View.Destination, &control.Settled{Move: m.View.Id, Everyone: true})
}

// Advance ends an entry. It returns when the moves need the next, and whether any needs the registry's clock to go on.
//
// Moves that begin together share the entries and frames of all their steps. So the more moves there are, the longer is the pause between
// two reviews, and the larger the wave that each begins. An order that is new doesn't wait for that.
func (c *Coordinator) Advance() (wake grid.Time, timed bool) {
	pause := min(time.Duration(c.Len()/c.limits.ReviewedPerMs.Get())*time.Millisecond, c.env.Limits.Move.WaveInterval.Get())
	due := grid.Time(c.state.ReviewedAt).Add(pause)
	if pause > 0 && c.env.Now < due {
		c.limits.ReviewedPerMs.Use()
		return due, true
	}
	c.state.ReviewedAt = int64(c.env.Now)
	c.expire()
	blocked := c.admit()
	c.forgetOldMoves()
	return grid.Never, blocked || c.timed()
}

// Busy reports whether any move may change soon.
func (c *Coordinator) Busy() bool { return c.underWay.Len()+len(c.queued) > 0 }

// since returns how much time has surely passed since a reading of the registry's clock.
func (c *Coordinator) since(clock int64) time.Duration { return time.Duration(c.state.Clock - clock) }

func (c *Coordinator) silent(group uint32) bool {
	return c.limits.SilentAfter.Reached(c.grid.Silence(group))
}

func (c *Coordinator) tell(group uint32, m *control.Message) { c.env.Tell(grid.GroupID(group), m) }
