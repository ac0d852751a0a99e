package replica

import (
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/tracing/timeline"
)

// This file records the replica's part of its node's timeline. Nothing else in the replica reads it.

// proposalTimes is a leader's record of its entries on their way to being committed.
type proposalTimes struct {
	opened    []grid.Time // when each waiting batch got its first input
	committed uint64
	wait      timeline.Wait
}

func (l *leader) recordBatch() { l.times.opened = append(l.times.opened, l.r.cfg.Timeline.Now()) }

// recordProposal takes the entry that has just been proposed, and the size of its batch of inputs.
func (l *leader) recordProposal(index uint64, batchBytes int) {
	span := timeline.Span{Kind: timeline.Proposed, Entry: index}
	if t := &l.times; batchBytes > 0 && len(t.opened) > 0 {
		span.Start, t.opened = t.opened[0], append(t.opened[:0], t.opened[1:]...)
	}
	l.r.cfg.Timeline.Add(span)
	if batchBytes > 0 {
		l.r.cfg.Timeline.Serve()
	}
}

// recordProgress notes a new commit index, and what keeps the leader from proposing.
func (l *leader) recordProgress(last, commit uint64) {
	if commit > l.times.committed {
		l.times.committed = commit
		l.r.cfg.Timeline.Add(timeline.Span{Kind: timeline.Committed, Entry: commit})
	}
	l.times.wait.Set(l.r.cfg.Timeline, l.proposer.obstacle(last, commit))
}

// recordProduced notes that an entry has added the last few slices of a link.
func (c *streamSender) recordProduced(index uint64, k *link, slices int) {
	if slices > 0 {
		first := k.acked + uint64(len(k.slices)-slices) + 1
		c.r.cfg.Timeline.Add(timeline.Span{Kind: timeline.Produced, Entry: index, Peer: k.group, Number: first})
	}
}

// recordSlices notes that a stream has come as far as a slice.
func (c *streamSender) recordSlices(step timeline.Kind, k *link, number uint64) {
	c.r.cfg.Timeline.Add(timeline.Span{Kind: step, Peer: k.group, Number: number})
}

// longApply is the time for one entry above which it is worth naming its longest handler.
const longApply = 2 * time.Millisecond

// applyTimes is the machine lane's record of the entries that it applies. It is a host.Observer.
type applyTimes struct {
	recorder  *timeline.Recorder
	now       grid.Time // the end of the entry that is being observed
	wait      timeline.Wait
	mailboxes timeline.Mailboxes
	// recent times calls more exactly than the entries' stamps, which leave out committing and applying.
	recent [1024]appliedAt
}

type appliedAt struct {
	index uint64
	at    grid.Time
}

// recordEntry takes the entry that has just been applied. Only a leader's is on the path of calls.
func (a *applier) recordEntry(took time.Duration) {
	t := &a.times
	t.now = t.recorder.Now()
	span := timeline.Span{Kind: timeline.Applied, Start: t.now.Add(-took), End: t.now, Entry: a.machine.Index()}
	t.recent[span.Entry%uint64(len(t.recent))] = appliedAt{span.Entry, t.now}
	if a.host != nil {
		if address, ran := a.host.Observe(t); took >= longApply && ran >= longApply/8 {
			span.Note, span.Number = address, uint64(ran)
		}
	}
	t.mailboxes.EndEntry(t.recorder, t.now)
	if a.leader != nil {
		t.recorder.Add(span)
	}
}

// recordWait notes what keeps the machine lane from applying the entries that it has.
func (a *applier) recordWait() {
	var kind timeline.Kind
	if a.awaited.Move != 0 {
		kind = timeline.AwaitCopy
	} else if len(a.queue) > 0 && a.machine != nil && a.overfull() {
		kind = timeline.AwaitCheckpoint
	}
	a.times.wait.Set(a.times.recorder, kind)
}

func (t *applyTimes) Moved(span timeline.Span) {
	span.End = t.now
	t.recorder.Add(span)
}

func (t *applyTimes) Held(service grid.ServiceID, held time.Duration) {
	t.recorder.Add(timeline.Span{Kind: timeline.Unadmitted, Start: t.now.Add(-held), End: t.now, Service: service})
}

func (t *applyTimes) Waiting(box timeline.Mailbox) { t.mailboxes.Note(t.recorder, t.now, box) }

func (t *applyTimes) Answered(c host.TimedCall) {
	if sent := t.recent[c.SentIn%uint64(len(t.recent))]; sent.index == c.SentIn {
		c.Wait = t.recorder.Now().Sub(sent.at)
	}
	t.recorder.Call(c.Caller, c.Callee, c.Wait-c.Deferred, c.Deferred)
}

func (t *applyTimes) Late(service grid.ServiceID, late time.Duration) {
	t.recorder.LateTimer(service, late)
}

// readTimeline answers on a lane of its own, which waits neither for calls nor for the disk.
func (r *Replica) readTimeline(q *control.TimelineQuestion, done func(*control.Report)) {
	query := timeline.Query{From: grid.Time(q.From), To: grid.Time(q.To), SlowCalls: q.SlowCalls, GiveTurn: func() { world.GiveTurn(r.world) }}
	for _, id := range q.Services {
		query.Services = append(query.Services, grid.ServiceID(id))
	}
	if r.timelineLane == nil {
		r.timelineLane = r.world.NewLane("timeline", world.Background)
	}
	r.timelineLane.Do(func() {
		done(&control.Report{Timeline: &control.Timeline{Spans: r.cfg.Timeline.Read(query), Now: int64(r.cfg.Timeline.Now())}})
	})
}
