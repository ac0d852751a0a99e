package client

import (
	"bytes"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A service keeps each outcome until it is acknowledged, and takes no calls while it keeps too many. A flow's next call
// acknowledges those before it. But there may be no next call, or it may be refused for that very reason. So a flow that
// has had many bytes sends an acknowledgement of its own.
const (
	ackSoonBytes = 1 << 20   // are acknowledged at the next sweep
	ackIdleBytes = 4 << 10   // are acknowledged once the flow has been idle for ackEvery
	ackLeftBytes = 256 << 10 // are left at one service by all idle flows together. Each further flow acknowledges whatever it owes
	ackEvery     = time.Second
	// mostPinnedBytes may wait behind a call that is younger than ackEvery.
	mostPinnedBytes = 16 << 20
	// maxHurriedAcks is how often one is sent again at once, for as long as the service has more to drop.
	maxHurriedAcks = 128
	// outcomeBytes is about what a service keeps beside an outcome's body.
	outcomeBytes = 40
	// farewellTimeout is how long Close may take to write the last acknowledgements.
	farewellTimeout = 100 * time.Millisecond
)

// An ack is sent again and again until the service confirms it, or would have dropped the outcomes anyway.
type ack struct {
	record        pipeline.Call
	began, sentAt time.Duration
	answers       int
	held          bool // in pacer.heldAcks
}

// owe counts an outcome that a flow has had.
func (f *flow) owe(c *call, o *pipeline.Outcome) {
	if c.acksAll && c.number == f.number && o.Code.Ran() {
		f.owed = 0
	}
	f.owed += len(o.Body) + outcomeBytes
	if c == f.first {
		f.pinned = 0
	} else if o.Code.Ran() {
		f.pinned, f.begun = f.pinned+len(o.Body)+outcomeBytes, max(f.begun, c.number)
	}
}

// setAside takes a flow from its session, if calls whose replies are put off keep it from acknowledging many later outcomes. It reports
// whether it did. All of the flow's calls must have had their turns, so that those of the session's next flow can't overtake them.
func (l *link) setAside(f *flow) bool {
	if f.pinned < ackSoonBytes || f.last == nil || f.held != nil || f.hole != nil || f.last.number > f.begun {
		return false
	}
	if f.pinned < mostPinnedBytes && l.now-f.first.stampedAt < ackEvery { // each name costs the service a record
		return false
	}
	l.detach(f)
	return true
}

// detach leaves a flow to end its numbered calls, and frees its session to have another.
func (l *link) detach(f *flow) {
	f.session.raiseFloor(f.generation + 1)
	f.session = l.client.NewSession() // it keeps its present name
	l.flows[f.flowKey] = f
}

// acknowledge begins an ack, if the flow owes enough. What has ended behind a call that has not stays owed.
func (l *link) acknowledge(f *flow, least int) {
	upTo := f.number
	if f.first != f.held {
		upTo = f.first.number - 1
	}
	if f.owed < least || upTo <= f.acked {
		return
	}
	l.sendAck(&ack{began: l.now, record: pipeline.Call{
		Address: f.address, Session: bytes.Clone(f.name), Number: upTo, Received: upTo,
		Timeout: uint64(ackEvery.Milliseconds()), Patience: uint64(attemptTimeout.Milliseconds()),
	}})
	if f.acked = upTo; upTo == f.number {
		f.owed = 0
	} else {
		f.owed = max(ackIdleBytes, f.pinned)
	}
}

// leave takes a flow that has gone idle, and owes too little for an ack. But a program may use a new session for every call.
func (l *link) leave(f *flow) {
	if f.owed <= f.left {
		return
	}
	if more := f.owed - f.left; l.left[f.target]+more <= ackLeftBytes {
		l.left[f.target], f.left = l.left[f.target]+more, f.owed
	} else {
		l.acknowledge(f, 1)
	}
}

// sendAck makes a new attempt at an ack.
func (l *link) sendAck(a *ack) {
	a.record.Tag, a.sentAt = l.nextTag(), l.now
	if l.acks[a.record.Tag] = a; l.conn != nil && l.pacer.admitsAck(a) {
		l.write(&a.record)
	}
}

// settleAck takes the gateway's answer. A service that has dropped only some of the outcomes answers with the last.
func (l *link) settleAck(a *ack, code outcome.Code) {
	if a.answers++; code.Retryable() || code == outcome.Timeout || code.Ran() && a.answers > maxHurriedAcks {
		return
	}
	if delete(l.acks, a.record.Tag); code.Ran() {
		l.sendAck(a)
	}
}

func (l *link) resendAcks() {
	for tag, a := range l.acks {
		if a.held || l.now-a.sentAt < 2*ackEvery || l.pacer.mayHold(a.sentAt) {
			continue
		}
		if delete(l.acks, tag); l.now-a.began < grid.OutcomeTTL {
			l.sendAck(a)
		}
	}
}

// farewell acknowledges what it can on a connection that is about to be closed.
func (l *link) farewell() {
	for _, f := range l.busy {
		l.acknowledge(f, ackIdleBytes)
	}
	var batch pipeline.Batch
	for _, a := range l.acks {
		batch.AddCall(&a.record)
	}
	if batch.Len() > 0 {
		l.conn.SetWriteDeadline(time.Now().Add(farewellTimeout))
		batch.Flush(l.conn)
	}
}
