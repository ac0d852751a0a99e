package replica

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// An inputQueue holds what waits for a leader's next entries.
type inputQueue struct {
	batches   []batch
	bytes     int
	callBytes int // of those, in clients' calls
}

// A batch is the inputs of one entry.
type batch struct {
	inputs    machine.Inputs
	callBytes int
}

// next returns the inputs of the next entry.
func (q *inputQueue) next() machine.Inputs {
	if len(q.batches) == 0 {
		return nil
	}
	return q.batches[0].inputs
}

func (q *inputQueue) addTo(b *batch, callBytes int, encode func(machine.Inputs) machine.Inputs) {
	before := len(b.inputs)
	b.inputs, b.callBytes = encode(b.inputs), b.callBytes+callBytes
	q.bytes, q.callBytes = q.bytes+len(b.inputs)-before, q.callBytes+callBytes
}

// pop drops the first batch, which has been proposed. If it is the only one, and no larger than keepBytes, its buffer is kept.
func (q *inputQueue) pop(keepBytes int) {
	if len(q.batches) == 0 {
		return
	}
	first := q.batches[0]
	q.bytes, q.callBytes = q.bytes-len(first.inputs), q.callBytes-first.callBytes
	if len(q.batches) == 1 && cap(first.inputs) <= keepBytes {
		q.batches[0] = batch{inputs: first.inputs[:0]}
	} else {
		q.batches[0] = batch{}
		q.batches = q.batches[1:]
	}
}

// add queues an input of about this size, and reports false if there is no room.
func (l *leader) add(size int, encode func(machine.Inputs) machine.Inputs) bool {
	if l.r.limits.MaxQueuedBytes.Reached(l.queue.bytes) || l.wouldBlock(size) {
		return false
	}
	l.enqueue(size, 0, encode)
	return true
}

// wouldBlock reports whether an input is too large for what is left of our disk, or of a majority's. It would keep out all
// behind it, and with them whatever is to free space.
func (l *leader) wouldBlock(size int) bool {
	if l.r.tooLargeForLog(size) {
		return true
	}
	return l.r.large(int64(size)) && l.observations.credit != nil && int64(size) > l.observations.majorityUsage().Entries()
}

// wouldCrowd reports whether large calls, with those ahead of them, might leave our disk or a majority's no space for any other
// call. The figures may not show the latest entries yet, so all since the checkpoint count.
func (l *leader) wouldCrowd(size int) bool {
	r, usage := l.r, l.r.space.Usage()
	if int64(size) <= usage.Batch()/4 {
		return false
	} else if l.observations.credit != nil {
		usage.Available = min(usage.Available, l.observations.available)
	}
	return usage.Spare(diskspace.ClientCall) < r.log.Bytes(r.state.checkpoint)+int64(l.queue.bytes+size)
}

// wouldFlood reports whether more calls would be on their way than a majority has space for. Even those that are then refused pass through
// the logs, and no log can be cut until a later entry says that they are verified. One entry's worth is always let in.
func (l *leader) wouldFlood(size int) bool {
	majority := l.observations.majorityUsage()
	bytes := l.r.log.Bytes(l.r.state.verification.verified.index) + int64(l.queue.bytes+size)
	return l.observations.credit != nil && l.caughtUp() && bytes > max(majority.Batch()/4, majority.Spare(diskspace.ClientCall))
}

// fillsEntry reports whether a batch of this size is too large. On a small disk, that is what the log can't always take.
func (l *leader) fillsEntry(size int) bool {
	return l.r.limits.EntryBytes.Exceeded(size) || int64(size) > l.r.space.Usage().Batch()/4
}

func (l *leader) enqueue(size, callBytes int, encode func(machine.Inputs) machine.Inputs) {
	if l.queue.bytes > 0 || l.r.log.Last() > l.r.node.Commit() {
		l.proposer.pacer.Crowded(l.r.world.Elapsed())
	}
	q := &l.queue
	if n := len(q.batches); n == 0 || len(q.batches[n-1].inputs) > 0 && l.fillsEntry(len(q.batches[n-1].inputs)+size) {
		q.batches = append(q.batches, batch{})
	}
	last := &q.batches[len(q.batches)-1]
	empty := len(last.inputs) == 0
	if q.addTo(last, callBytes, encode); empty && len(last.inputs) > 0 {
		l.recordBatch()
	}
}

// hasSpareRoom reports whether the queue has enough room to be worth asking a peer for a window of slices.
func (l *leader) hasSpareRoom() bool { return l.queue.bytes <= l.r.limits.MaxQueuedBytes.Get()*3/4 }

// onCalls queues a frame of clients' calls. Clients may fill half of the room, so that they can't crowd out the
// streams. They have that half whatever the streams hold: after an outage, those keep the queue full for seconds.
func (l *leader) onCalls(gateway uint16, calls []byte) {
	if l.r.limits.MaxQueuedBytes.Reached(2*l.queue.callBytes) || l.wouldBlock(len(calls)) || l.wouldCrowd(len(calls)) || l.wouldFlood(len(calls)) {
		if calls = l.refuseCalls(gateway, calls); len(calls) == 0 {
			return
		}
	}
	encode := func(in machine.Inputs) machine.Inputs { return in.Calls(calls) }
	if q := &l.queue; len(q.batches) > 1 && !l.r.limits.SmallCallBytes.Exceeded(len(calls)) && !l.fillsEntry(q.batches[0].callBytes+1) {
		// A few small calls ride in the next entry. Their services put them in order with any that they pass.
		q.addTo(&q.batches[0], len(calls), encode)
	} else {
		l.enqueue(len(calls), len(calls), encode)
	}
}

// refuseCalls tells a gateway that calls had no room. It then sends them again as fast as others are answered,
// where it would take seconds to notice that they had been dropped. Small calls may fill another quarter of the
// room, so that a few senders of large ones don't keep everyone out: it returns those.
func (l *leader) refuseCalls(gateway uint16, calls []byte) (small []byte) {
	l.r.cfg.Event("no room for clients' calls")
	hasRoom := l.queue.callBytes < l.r.limits.MaxQueuedBytes.Get()*3/4 && !l.wouldFlood(0)
	frame := []byte{byte(grid.FrameAnswers)}
	for r := wire.Read(calls); r.More(); {
		var c grid.ClientCall
		if call := r.Bytes(); hasRoom && !l.r.limits.SmallCallBytes.Exceeded(len(call)) {
			small = wire.Bytes(small, call)
		} else if c.Decode(call) == nil {
			refusal := grid.Answer{Service: c.To, Session: c.Session, Number: c.Number, Status: grid.Busy, Attempt: c.Attempt}
			frame = refusal.Append(frame)
		}
	}
	if len(frame) > 1 {
		l.r.sendToGateway(gateway, frame)
	}
	return small
}

func (l *leader) onSubmit(gateway uint16, content []byte) {
	// Gateways refuse a larger command. Its entry might not fit a frame to the followers, and would end the log for good.
	if id, body, err := grid.DecodeExchange(content); err == nil && len(body) <= grid.MaxFrameBytes/2 {
		l.proposer.urgent = true
		l.add(len(body), func(in machine.Inputs) machine.Inputs {
			return in.Request(machine.Request{Gateway: gateway, ID: id, Body: body})
		})
	}
}
