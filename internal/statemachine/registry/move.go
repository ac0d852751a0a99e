package registry

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/record"
)

// The steps of a move, in order; control.proto shows the whole exchange. The two ends write on different
// streams, so their messages overtake one another, and any may come after an abort. Each step therefore
// checks that it is due, and that it comes from the end whose step it is.

// queue takes in a move that has been ordered.
func (r *Registry) queue(m *record.Move) {
	r.moves.Set(m.View.Id, m)
	r.moving[m.Service] = m
	if s := r.services[m.Service-1]; !s.Deleted {
		r.sendModule(m.View.Destination, s.Module)
	}
	r.enter(m, apiv1.Phase_PHASE_QUEUED)
	r.gotOn(m)
}

// start goes on with a move that has been given room.
func (r *Registry) start(m *record.Move) {
	v := m.View
	m.Admitted = true
	switch {
	case m.Expected: // it has been resumed
		r.pace(m)
	case m.Begun:
		r.expect(m)
	case v.Phase == apiv1.Phase_PHASE_QUEUED:
		r.enter(m, apiv1.Phase_PHASE_COPYING)
		r.tell(v.Source, &control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: v.Id, Service: m.Service, Destination: v.Destination}}})
	}
	r.gotOn(m)
}

// begun learns the service's real size. A move that was in too small a lane waits for room again, before
// anything is copied.
func (r *Registry) begun(from uint32, b *control.Begun) {
	m, ok := r.moves.Get(b.Move)
	if !ok || from != m.View.Source || m.View.Phase != apiv1.Phase_PHASE_COPYING || m.Begun {
		return
	}
	underrated := sizeOf(r.limits, b.Bytes) > sizeOf(r.limits, m.View.Bytes)
	m.Begun, m.InRounds, m.View.Bytes = true, b.InRounds, max(b.Bytes, 0)
	if m.Admitted = m.Admitted && !underrated; !underrated {
		r.expect(m)
	}
	r.gotOn(m)
}

func (r *Registry) expect(m *record.Move) {
	v := m.View
	m.Expected, m.CopiedAt = true, r.state.Clock
	r.tell(v.Destination, &control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{
		Move: v.Id, Service: m.Service, Source: v.Source, Bytes: v.Bytes, InRounds: m.InRounds, BytesPerSecond: v.RateLimit, Load: m.Load,
		Module: r.services[m.Service-1].Module,
	}}})
	if !m.Admitted || v.RateLimit != 0 {
		r.pace(m)
	}
}

// pace tells the ends how the operator has steered the move. One that has been resumed is held until it has room again.
func (r *Registry) pace(m *record.Move) {
	v := m.View
	pace := &control.Pace{Move: v.Id, BytesPerSecond: v.RateLimit, Paused: v.Paused || m.Expected && !m.Admitted}
	r.tellEnds(m, &control.Message{Kind: &control.Message_Pace{Pace: pace}})
	if v.Paused {
		v.BytesPerSecond = 0
	}
	m.CopiedAt = r.state.Clock
	r.gotOn(m)
}

// tellEnds writes to each end that has heard of the move.
func (r *Registry) tellEnds(m *record.Move, message *control.Message) {
	if m.View.Phase > apiv1.Phase_PHASE_QUEUED {
		r.tell(m.View.Source, message)
	}
	if m.Expected {
		r.tell(m.View.Destination, message)
	}
}

func (r *Registry) progress(from uint32, p *control.Progress) {
	m, ok := r.moves.Get(p.Move)
	// Nothing puts off the end of a freeze.
	if !ok || !m.Expected || m.View.Phase >= apiv1.Phase_PHASE_FROZEN {
		return
	}
	switch v := m.View; {
	case p.Stage == control.Progress_COPYING && from == v.Destination && v.Phase == apiv1.Phase_PHASE_COPYING:
		r.copied(m, p.Bytes)
	case p.Stage == control.Progress_FOLLOWING && from == v.Source:
		r.enter(m, apiv1.Phase_PHASE_FOLLOWING)
		v.Copied, m.BacklogBytes = v.Bytes, p.BacklogBytes
		v.Slowed = v.Slowed || p.Slowed
	case p.Stage == control.Progress_VERIFYING && from == v.Destination:
		m.BacklogBytes = 0
	case p.Stage == control.Progress_FROZEN && from == v.Source && v.Paused:
		r.abortPaused(m)
		return
	case p.Stage == control.Progress_FROZEN && from == v.Source:
		m.Admitted = true // if it was waiting for room after a pause, it has nothing left to wait for
		r.enter(m, apiv1.Phase_PHASE_FROZEN)
		v.Copied = v.Bytes
	default:
		return
	}
	r.gotOn(m)
}

// copied works out the rate, smoothed over the last few reports.
func (r *Registry) copied(m *record.Move, bytes int64) {
	v := m.View
	if ms := r.since(m.CopiedAt).Milliseconds(); ms > 0 && bytes > v.Copied {
		rate := (bytes - v.Copied) * 1000 / ms
		if v.BytesPerSecond != 0 {
			rate = (rate + v.BytesPerSecond) / 2
		}
		v.BytesPerSecond = rate
	}
	v.Copied, v.Bytes, m.CopiedAt = bytes, max(v.Bytes, bytes), r.state.Clock
}

// commit gives the service to the destination. The service is frozen meanwhile, so it happens in the very
// entry that brings Prepared.
func (r *Registry) commit(from uint32, p *control.Prepared) {
	m, ok := r.moves.Get(p.Move)
	if !ok || from != m.View.Destination || !m.Expected || !undecided(m) {
		return
	}
	if m.View.Paused {
		r.abortPaused(m)
		return
	}
	r.env.Note("registry committed")
	v, s := m.View, r.services[m.Service-1]
	if r.backedUp(v.Destination) { // the service's records may name any other, so its owner must know them all
		r.sendMissedRows(r.group(v.Destination))
	}
	r.state.Version++
	s.Owner, s.MovedAt = v.Destination, int64(r.env.Now)
	s.Epoch++
	if !s.Deleted {
		r.group(v.Source).Services--
		r.group(v.Destination).Services++
	}
	r.publish(s, v.Source).Move = v.Id

	seal := p.GetSeal()
	v.Receipt = &apiv1.Receipt{
		SourceIndex: seal.GetSourceIndex(), DestinationIndex: p.DestinationIndex, Version: s.Version, Epoch: s.Epoch,
		Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys(),
	}
	v.Bytes, v.Copied = seal.GetBytes(), seal.GetBytes()
	r.enter(m, apiv1.Phase_PHASE_FROZEN) // the source's word of it may still be on its way
	r.enter(m, apiv1.Phase_PHASE_COMMITTED)
	r.gotOn(m)
}

// left completes the receipt, also of a move that is done already.
func (r *Registry) left(from uint32, l *control.Left) {
	m := r.move(l.Move)
	if m == nil || from != m.View.Source || m.View.Receipt == nil || m.View.Receipt.Freeze != nil {
		return
	}
	m.View.Receipt.Freeze = durationpb.New(time.Duration(l.FreezeNanos))
	if l.MirrorNanos > 0 {
		m.View.Receipt.Mirror = durationpb.New(time.Duration(l.MirrorNanos))
	}
	switch {
	case m.View.Phase.Ended():
		r.amend(m)
	case m.Settled:
		r.end(m, apiv1.Phase_PHASE_DONE)
	default:
		r.keep(m)
	}
}

func (r *Registry) settled(from uint32, s *control.Settled) {
	m, ok := r.moves.Get(s.Move)
	if !ok || from != m.View.Destination || undecided(m) || m.Settled {
		return
	}
	m.Settled = true
	r.sendRows() // the source has to hear of the commit first
	r.tell(m.View.Source, &control.Message{Kind: &control.Message_Release{Release: &control.Release{Move: s.Move, AtOnce: s.Everyone}}})
	if m.View.Receipt.Freeze != nil {
		r.end(m, apiv1.Phase_PHASE_DONE)
	} else {
		r.gotOn(m)
	}
}

func (r *Registry) failed(from uint32, f *control.Failed) {
	if m, ok := r.moves.Get(f.Move); ok && undecided(m) && (from == m.View.Source || from == m.View.Destination) {
		r.abort(m, "group %d: %.500s", from, f.Reason)
	}
}

// abort ends a move that has not been committed. It needs nobody's consent.
func (r *Registry) abort(m *record.Move, format string, args ...any) {
	r.tellEnds(m, &control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: m.View.Id}}})
	r.env.Note("registry aborted while " + m.View.Phase.Word())
	m.View.AbortReason = fmt.Sprintf(format, args...)
	r.end(m, apiv1.Phase_PHASE_ABORTED)
}

// abortPaused keeps a pause that was granted while word of the freeze was on its way. Only a decision thaws the service.
func (r *Registry) abortPaused(m *record.Move) {
	r.abort(m, "it was paused just as its service was frozen, so the service stays on group %d: order it again", m.View.Source)
}

// superviseMoves ends the moves whose time is up.
func (r *Registry) superviseMoves() {
	for _, m := range r.moves.Values() {
		switch waited, waitLimit := r.waitLimit(m); {
		case waitLimit == nil || !waitLimit.Reached(waited):
		case m.Settled:
			r.end(m, apiv1.Phase_PHASE_DONE)
		default:
			r.abort(m, "waited %v for %s", waitLimit.Get(), r.waitingFor(m))
		}
	}
}

// timed reports whether time has yet to tell what becomes of a move, or if it is stuck.
func (r *Registry) timed(m *record.Move) bool {
	waited, waitLimit := r.waitLimit(m)
	return waitLimit != nil || !r.limits.StalledAfter.Reached(waited)
}

// waitLimit returns how long a move has waited, and how long it may; or nil if it may wait for ever.
func (r *Registry) waitLimit(m *record.Move) (waited time.Duration, waitLimit *limits.Duration) {
	v, waited := m.View, r.since(m.Heard)
	switch {
	case m.Settled:
		return waited, &r.limits.LeftWait
	case v.Phase == apiv1.Phase_PHASE_COMMITTED:
		return waited, nil
	case v.Phase == apiv1.Phase_PHASE_FROZEN:
		return waited, &r.limits.MaxFrozen
	case v.Paused:
		return waited, nil
	case m.Admitted:
		return waited, &r.limits.MaxIdle
	}
	switch r.obstacle(m) {
	case silentSource:
		return min(waited, r.silence(v.Source)), &r.limits.MaxIdle
	case silentDestination:
		return min(waited, r.silence(v.Destination)), &r.limits.MaxIdle
	case moduleNotCompiled:
		return waited, &r.limits.MaxCompile
	}
	return waited, nil
}

func undecided(m *record.Move) bool { return m.View.Phase < apiv1.Phase_PHASE_COMMITTED }

func (r *Registry) enter(m *record.Move, phase apiv1.Phase) {
	if v := m.View; phase > v.Phase {
		v.Phase = phase
		v.Timeline = append(v.Timeline, &apiv1.Step{Phase: phase, At: r.now()})
	}
}

func (r *Registry) now() *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, int64(r.env.Wall())))
}

// gotOn starts a move's timeout afresh.
func (r *Registry) gotOn(m *record.Move) {
	m.Heard = r.state.Clock
	r.keep(m)
}
