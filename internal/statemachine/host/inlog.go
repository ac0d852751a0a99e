package host

import (
	"bytes"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A small service moves through the logs: the first batch of its mirror holds all its pairs. Every replica of the destination
// then has it from the log alone. So it is no copy (copy.go), but part of the group's state from its first byte: it is checked in
// the entry that brings it, shares the tables of the next checkpoint, and is recovered like any other service. It needs no file,
// no reading back and no word from the replicas, and no replica can lack it at the takeover. See journal/small-moves.md.

// pairBytes is how many bytes take as long to read and send as the handling of one more pair does.
const pairBytes = 64

// weight is the work of moving the service through the logs, in bytes.
func (s *service) weight() int64 {
	sum := s.savedSum()
	return sum.Bytes + pairBytes*sum.Keys
}

// goesInLog reports whether the move would go through the logs if its mirror started now. Only a copy can keep to a rate, so
// a move that has one does so only if it is no more than a batch.
func (e *sourceEnd) goesInLog(d *departure) bool {
	keepsToRate := d.throttled && e.limits.BatchBytes.Exceeded(int(d.service.savedSum().Bytes))
	return !d.offer.InRounds && !keepsToRate && !e.limits.SmallBytes.Exceeded(d.service.weight())
}

// wentInLog is for the offer of a move whose mirror has started.
func (o Offer) wentInLog() bool { return !o.InRounds && o.Mirrored == 0 }

// sendWhole sends all of a service's pairs, as the first batch of its mirror. A drain passes hundreds of MiB a second through
// here, so it makes no garbage.
func (e *sourceEnd) sendWhole(d *departure) {
	s, sum, pairs := d.service, d.service.savedSum(), e.pairs[:0]
	e.env.Store.Scan(s.space, nil, nil, func(key, value []byte) bool {
		pairs = store.AppendChange(pairs, key, value, true)
		return true
	})
	batch := &control.Changes{Move: uint64(d.move), Pairs: pairs, Through: e.env.Index, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}
	e.pairs, e.encoded = pairs, control.Append(append(e.encoded[:0], byte(grid.KindControl)), &control.Message{Kind: &control.Message_Changes{Changes: batch}})
	e.sendBatch(d, e.encoded)
}

// A headway is how many bytes of whole services have yet to be acknowledged, by destination.
type headway map[grid.GroupID]int64

func (e *sourceEnd) headway() headway {
	sent := headway{}
	for _, d := range e.mirroring {
		if d.state.IsSending() && d.state != movestate.Verified && d.offer.wentInLog() {
			sent[d.destination] += d.unacked
		}
	}
	return sent
}

// crowds reports whether another whole service has to wait for room on its stream. The seals of others would wait behind it.
func (e *sourceEnd) crowds(d *departure, sent headway) bool {
	ahead := min(sent[d.destination], int64(e.env.Streams.Backlog(d.destination)))
	return e.limits.WindowBytes.Reached(2 * int(ahead) / e.windows)
}

// takeInLog applies a batch, and lets the source freeze the service once all of it is here and its module is loaded.
// Until then the source sends a batch now and then, even an empty one.
func (e *destinationEnd) takeInLog(a *arrival, m *control.Changes) {
	s := a.service
	before := s.sum
	s.applySummed(m.Pairs)
	if s.sum != before.Plus(deltaOf(m)) {
		e.env.Note("wrong digest")
		e.refuseArrival(a, "the service's pairs don't add up to the source's digest")
		return
	}
	whole := a.through >= a.recordsFrom && e.host.residences.awaitedBy(a.move) == nil
	if a.state == movestate.Verifying && whole {
		e.env.Note("destination checked in the log")
		e.reach(a, movestate.AwaitingSeal, control.Ready_VERIFIED)
	}
}

// applySummed is applyChanges, but keeps the sum by what the space really holds. It stops at a malformed change.
func (s *service) applySummed(pairs []byte) {
	st := s.shard.store
	var last []byte
	fresh := s.sum.Keys == 0 // and all keys since have been in rising order, so none has an old value to look for
	_ = store.EachChange(pairs, func(key, value []byte, present bool) error {
		fresh = fresh && bytes.Compare(last, key) < 0
		last = key
		if !fresh {
			s.sum = s.sum.Minus(st.Old(s.space, key).Sum)
		}
		var sum store.Sum
		if present {
			sum = store.SumOf(key, value)
			st.SetSummed(s.space, key, value, sum)
		} else {
			st.Unset(s.space, key)
		}
		s.sum = s.sum.Plus(sum)
		if isResident(key) {
			s.restore(key, value, sum)
		}
		return nil
	})
}

// arrivingInLog yields the services that are arriving through the log, in no order.
func (e *destinationEnd) arrivingInLog(yield func(*service) bool) {
	for _, a := range e.arrivals {
		if a.inLog && !yield(a.service) {
			return
		}
	}
}
