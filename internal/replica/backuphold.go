package replica

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

// A client carries cause and effect from one group to another, and no cut's number with them. So from when a leader hears of a cut, it
// holds back what it would tell clients, until the backup says that all groups have cut. A call that follows from anything
// after one group's cut is then after every group's.
//
// No other group's trouble can make that last. The backup has first had each group commit an entry, and the hold ends by itself after
// a time. It is then the backup that fails, and makes another cut. So it does if any group has changed leaders.
// See journal/a-cut-for-clients.md.
type answerHold struct {
	cut     uint64
	longest time.Duration
	state   holdState
	held    []func()
	bytes   int
}

type holdState uint8

const (
	holdBroken  holdState = iota // it has never begun, or has ended before the backup said so
	holdPending                  // answers are held once the leader has heard of the cut
	holdKept                     // the backup has ended it
)

// tellClients calls send in its turn: at once, unless answers are being held.
func (l *leader) tellClients(bytes int, send func()) {
	h := l.answerHold
	if h == nil || h.state != holdPending || l.streamSender.cut < h.cut {
		send()
		return
	}
	if len(h.held) == 0 {
		l.r.cfg.Event("answers held for a cut")
		l.r.control.After(h.longest, func() { h.end(holdBroken) })
	}
	if h.held, h.bytes = append(h.held, send), h.bytes+bytes; l.r.limits.MaxCutHoldBytes.Reached(h.bytes) {
		h.end(holdBroken)
	}
}

// openCut returns the last cut beyond which queries may show a state. Any replica may answer those, so their gateways hold them.
// It goes by the committed state, since a leader that has been deposed may hear of a cut that its successor holds answers for.
func (l *leader) openCut() uint64 {
	h := l.answerHold
	if h == nil || h.state != holdPending || l.r.state.cut < h.cut {
		return l.r.state.cut
	}
	if len(h.held) == 0 {
		l.tellClients(0, func() {}) // so that the hold ends in time, even if no call is answered
	}
	return h.cut - 1
}

func (h *answerHold) end(state holdState) {
	if h == nil || h.state != holdPending {
		return
	}
	held := h.held
	h.state, h.held = state, nil
	for _, send := range held {
		send()
	}
}

func (h *answerHold) is(cut uint64, state holdState) bool {
	return h != nil && h.cut == cut && h.state == state
}

// stepCut takes one of the three steps of a cut. Each is answered after an entry that is newer than it. So a hold begins only once the
// leader knows of all cuts that earlier leaders have logged, and one that is reported as kept was that of the group's only leader.
func (l *leader) stepCut(q *apiv1.SnapshotRequest, done func(*control.Report)) {
	switch h := l.answerHold; {
	case q.Step == apiv1.SnapshotRequest_STEP_CUT && h.is(q.Cut, holdPending):
		l.streamSender.hearOfCut(q.Cut)
	case q.Step == apiv1.SnapshotRequest_STEP_RESUME && h.is(q.Cut, holdPending):
		h.end(holdKept)
	}
	l.afterNextEntry(readBytes, done, func() {
		wanted := holdPending
		switch h := l.answerHold; {
		case q.Step == apiv1.SnapshotRequest_STEP_RESUME:
			wanted = holdKept
		case q.Step == apiv1.SnapshotRequest_STEP_HOLD && l.streamSender.cut < q.Cut && (h == nil || h.cut < q.Cut):
			h.end(holdBroken)
			longest := l.r.limits.MaxCutHold.Clamp(max(0, q.Hold.AsDuration()))
			l.answerHold = &answerHold{cut: q.Cut, longest: longest, state: holdPending}
		}
		done(&control.Report{Snapshot: &apiv1.SnapshotResponse{Holds: l.answerHold.is(q.Cut, wanted)}})
	})
}
