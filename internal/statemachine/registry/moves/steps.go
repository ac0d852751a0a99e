package moves

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/moves/schedule"
	"meridian/internal/statemachine/registry/record"
)

// The steps of a move, in order; control.proto shows the whole exchange. The two ends write on different
// streams, so their messages overtake one another, and any may come after an abort. Each step therefore
// checks that it is due, and that it comes from the end whose step it is.

// queue takes in a move that has been ordered.
func (c *Coordinator) queue(m *record.Move) {
	c.add(m)
	if s := c.grid.Service(m.Service); !s.Deleted {
		c.grid.SendModule(m.View.Destination, s.Module)
	}
	c.enter(m, apiv1.Phase_PHASE_QUEUED)
	c.gotOn(m)
}

// start goes on with a move that has been given room.
func (c *Coordinator) start(m *record.Move) {
	v := m.View
	m.Admitted, m.AdmittedAt = true, c.state.Clock
	switch {
	case m.Expected: // it has been held, or was staged
		c.pace(m)
	case m.Begun:
		c.expect(m)
	case v.Phase == apiv1.Phase_PHASE_QUEUED:
		c.enter(m, apiv1.Phase_PHASE_COPYING)
		begin := &control.Begin{Move: v.Id, Service: m.Service, Destination: v.Destination, Staged: v.Staged}
		begin.Throttled, begin.GivesWay = v.RateLimit != 0 || c.sparesLogs(m), givesWay(m)
		c.tell(v.Source, &control.Message{Kind: &control.Message_Begin{Begin: begin}})
	}
	c.gotOn(m)
}

// begun learns the service's real size. A move that is much larger than was thought waits for room again, before
// anything is copied.
func (c *Coordinator) begun(from uint32, b *control.Begun) {
	m, ok := c.active.Get(b.Move)
	if !ok || from != m.View.Source || m.View.Phase != apiv1.Phase_PHASE_COPYING || m.Begun {
		return
	}
	underrated := schedule.Underrated(c.limits, m.View.Bytes, b.Bytes)
	m.Begun, m.InRounds, m.View.Bytes = true, b.InRounds, max(b.Bytes, 0)
	if to := m.View.Destination; m.View.Staged && underrated {
		if err := c.VetStaging(to, c.StagedBytes()[to]); err != nil {
			c.Abort(m, "%v", err)
			return
		}
	}
	if m.Admitted = m.Admitted && !underrated; !underrated {
		c.expect(m)
	}
	c.gotOn(m)
}

func (c *Coordinator) expect(m *record.Move) {
	v := m.View
	m.Expected, m.CopiedAt = true, c.state.Clock
	c.tell(v.Destination, &control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{
		Move: v.Id, Service: m.Service, Source: v.Source, Bytes: v.Bytes, InRounds: m.InRounds, BytesPerSecond: v.RateLimit, Load: m.Load,
		Module: c.grid.Service(m.Service).Module, Staged: v.Staged, Urgent: m.Urgent,
	}}})
	if !m.Admitted || v.RateLimit != 0 {
		c.pace(m)
	}
}

// pace tells the ends how the move is to go on. One that needs room, and has none, is held like one that is paused.
func (c *Coordinator) pace(m *record.Move) {
	v := m.View
	pace := &control.Pace{
		Move: v.Id, BytesPerSecond: v.RateLimit, Paused: v.Paused || m.Expected && !m.Admitted && !v.Ready,
		Staged: v.Staged, Urgent: m.Urgent, Load: m.Load,
	}
	c.tellEnds(m, &control.Message{Kind: &control.Message_Pace{Pace: pace}})
	if pace.Paused {
		v.BytesPerSecond = 0
	}
	m.CopiedAt = c.state.Clock
	c.gotOn(m)
}

// tellEnds writes to each end that has heard of the move.
func (c *Coordinator) tellEnds(m *record.Move, message *control.Message) {
	if m.View.Phase > apiv1.Phase_PHASE_QUEUED {
		c.tell(m.View.Source, message)
	}
	if m.Expected {
		c.tell(m.View.Destination, message)
	}
}

func (c *Coordinator) progress(from uint32, p *control.Progress) {
	m, ok := c.active.Get(p.Move)
	// Nothing puts off the end of a freeze.
	if !ok || !m.Expected || m.View.Phase >= apiv1.Phase_PHASE_FROZEN {
		return
	}
	switch v := m.View; {
	case v.Ready:
		return
	case p.Stage == control.Progress_STAGED && from == v.Destination:
		c.staged(m, p.Bytes)
	case p.Stage == control.Progress_COPYING && from == v.Destination && v.Phase == apiv1.Phase_PHASE_COPYING:
		c.copied(m, p.Bytes)
	case p.Stage == control.Progress_FOLLOWING && from == v.Source:
		c.enter(m, apiv1.Phase_PHASE_FOLLOWING)
		v.Copied, m.BacklogBytes = v.Bytes, p.BacklogBytes
		v.Slowed = v.Slowed || p.Slowed
		if !m.Admitted && !v.Paused { // it was held too late: the source is recording its writes
			c.start(m)
		}
	case p.Stage == control.Progress_VERIFYING && from == v.Destination:
		m.BacklogBytes = 0
	case p.Stage == control.Progress_FROZEN && from == v.Source && v.Paused:
		c.abortPaused(m)
		return
	case p.Stage == control.Progress_FROZEN && from == v.Source:
		m.Admitted = true // if it was waiting for room after a pause, it has nothing left to wait for
		c.enter(m, apiv1.Phase_PHASE_FROZEN)
		v.Copied = v.Bytes
	default:
		return
	}
	c.gotOn(m)
}

// copied works out the rate, smoothed over the last few reports.
func (c *Coordinator) copied(m *record.Move, bytes int64) {
	v := m.View
	if ms := c.since(m.CopiedAt).Milliseconds(); ms > 0 && bytes > v.Copied {
		rate := (bytes - v.Copied) * 1000 / ms
		if v.BytesPerSecond != 0 {
			rate = (rate + v.BytesPerSecond) / 2
		}
		v.BytesPerSecond = rate
	}
	v.Copied, v.Bytes, m.CopiedAt = bytes, max(v.Bytes, bytes), c.state.Clock
}

// commit gives the service to the destination. The service is frozen meanwhile, so it happens in the very
// entry that brings Prepared.
func (c *Coordinator) commit(from uint32, p *control.Prepared) {
	m, ok := c.active.Get(p.Move)
	if !ok || from != m.View.Destination || !m.Expected || !Undecided(m) {
		return
	}
	if m.View.Staged {
		c.Abort(m, "group %d froze the service, though the move was only staged", m.View.Source)
		return
	}
	if m.View.Paused {
		c.abortPaused(m)
		return
	}
	c.env.Note("registry committed")
	v, s := m.View, c.grid.Service(m.Service)
	c.grid.Reassign(s, v)

	seal := p.GetSeal()
	v.Receipt = &apiv1.Receipt{
		SourceIndex: seal.GetSourceIndex(), DestinationIndex: p.DestinationIndex, Version: s.Version, Epoch: s.Epoch,
		Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys(),
	}
	v.Bytes, v.Copied = seal.GetBytes(), seal.GetBytes()
	c.enter(m, apiv1.Phase_PHASE_FROZEN) // the source's word of it may still be on its way
	c.enter(m, apiv1.Phase_PHASE_COMMITTED)
	c.gotOn(m)
}

// left completes the receipt, also of a move that is done already.
func (c *Coordinator) left(from uint32, l *control.Left) {
	m := c.move(l.Move)
	if m == nil || from != m.View.Source || m.View.Receipt == nil || m.View.Receipt.Freeze != nil {
		return
	}
	m.View.Receipt.Freeze = durationpb.New(time.Duration(l.FreezeNanos))
	if l.MirrorNanos > 0 {
		m.View.Receipt.Mirror = durationpb.New(time.Duration(l.MirrorNanos))
	}
	switch {
	case m.View.Phase.Ended():
		c.amend(m)
	case m.Settled:
		c.end(m, apiv1.Phase_PHASE_DONE)
	default:
		c.keep(m)
	}
}

func (c *Coordinator) settled(from uint32, s *control.Settled) {
	m, ok := c.active.Get(s.Move)
	if !ok || from != m.View.Destination || Undecided(m) || m.Settled {
		return
	}
	m.Settled = true
	c.grid.SendRows() // the source has to hear of the commit first
	c.tell(m.View.Source, &control.Message{Kind: &control.Message_Release{Release: &control.Release{Move: s.Move, AtOnce: s.Everyone}}})
	if m.View.Receipt.Freeze != nil {
		c.end(m, apiv1.Phase_PHASE_DONE)
	} else {
		c.gotOn(m)
	}
}

func (c *Coordinator) failed(from uint32, f *control.Failed) {
	if m, ok := c.active.Get(f.Move); ok && Undecided(m) && (from == m.View.Source || from == m.View.Destination) {
		c.Abort(m, "group %d: %.500s", from, f.Reason)
	}
}

// Abort ends a move that has not been committed. It needs nobody's consent.
func (c *Coordinator) Abort(m *record.Move, format string, args ...any) {
	c.tellEnds(m, &control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: m.View.Id}}})
	c.env.Note("registry aborted while " + m.View.Phase.Word())
	m.View.AbortReason = fmt.Sprintf(format, args...)
	c.end(m, apiv1.Phase_PHASE_ABORTED)
}

// abortPaused keeps a pause that was granted while word of the freeze was on its way. Only a decision thaws the service.
func (c *Coordinator) abortPaused(m *record.Move) {
	c.Abort(m, "it was paused just as its service was frozen, so the service stays on group %d: order it again", m.View.Source)
}

func (c *Coordinator) end(m *record.Move, phase apiv1.Phase) {
	c.enter(m, phase)
	m.View.Paused, m.View.Ready = false, false
	c.archive(m)
	c.grid.MoveEnded(m.View)
}

// Undecided reports whether a move can still be aborted.
func Undecided(m *record.Move) bool { return m.View.Phase < apiv1.Phase_PHASE_COMMITTED }

func (c *Coordinator) enter(m *record.Move, phase apiv1.Phase) {
	if v := m.View; phase > v.Phase {
		v.Phase = phase
		v.Timeline = append(v.Timeline, &apiv1.Step{Phase: phase, At: Timestamp(c.env)})
	}
}

// Timestamp returns the wall time of the entry that is being applied.
func Timestamp(env *machine.Env) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, int64(env.Wall())))
}

// gotOn starts a move's timeout afresh.
func (c *Coordinator) gotOn(m *record.Move) {
	m.Heard, c.state.MovesHeard = c.state.Clock, c.state.Clock
	c.keep(m)
}
