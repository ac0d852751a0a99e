package departure

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A small service moves through the logs: the first batch of its mirror holds all its pairs. Every replica of the destination
// then has it from the log alone. So it is no copy (arrival/copy.go), but part of the group's state from its first byte: it is checked in
// the entry that brings it, shares the tables of the next checkpoint, and is recovered like any other service. It needs no file,
// no reading back and no word from the replicas, and no replica can lack it at the takeover. See journal/small-moves.md.

// pairBytes is how many bytes take as long to read and send as the handling of one more pair does.
const pairBytes = 64

// Weight is the work of moving the service through the logs, in bytes.
func (d *Departure) Weight() int64 {
	sum := d.Service.Save()
	return sum.Bytes + pairBytes*sum.Keys
}

// goesInLog reports whether the move would go through the logs if its mirror started now. Only a copy can keep to a rate, so
// a move that has one does so only if it is no more than a batch. One that gives way to calls must not hold them up for long: see starts.go.
func (e *End) goesInLog(d *Departure) bool {
	keepsToRate := d.throttled && e.limits.BatchBytes.Exceeded(int(d.Service.Save().Bytes))
	if d.offer.InRounds || keepsToRate || e.limits.SmallBytes.Exceeded(d.Weight()) {
		return false
	}
	return !d.givesWay || !e.limits.PauseForOne.Exceeded(e.pauseFor(d, d.Weight()))
}

// wentInLog is for the offer of a move whose mirror has started.
func (o Offer) wentInLog() bool { return !o.InRounds && o.Mirrored == 0 }

// sendWhole sends all of a service's pairs, as the first batch of its mirror. A drain passes hundreds of MiB a second through
// here, so it makes no garbage.
func (e *End) sendWhole(d *Departure) {
	s, sum, pairs := d.Service, d.Service.Save(), e.pairs[:0]
	e.env.Store.Scan(s.Space(), nil, nil, func(key, value []byte) bool {
		pairs = store.AppendChange(pairs, key, value, true)
		return true
	})
	batch := &control.Changes{Move: uint64(d.Move), Pairs: pairs, Through: e.env.Index, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}
	e.pairs, e.encoded = pairs, control.Append(append(e.encoded[:0], byte(grid.KindControl)), &control.Message{Kind: &control.Message_Changes{Changes: batch}})
	e.sendBatch(d, e.encoded)
}

// A headway is how many bytes of whole services have yet to be acknowledged, by destination.
type headway map[grid.GroupID]int64

func (e *End) headway() headway {
	sent := headway{}
	for _, d := range e.mirroring {
		if d.State.IsSending() && d.State != movestate.Verified && d.offer.wentInLog() {
			sent[d.Destination] += d.unacked
		}
	}
	return sent
}

// crowds reports whether another whole service has to wait for room on its stream. The seals of others would wait behind it.
func (e *End) crowds(d *Departure, sent headway) bool {
	ahead := min(sent[d.Destination], int64(e.env.Streams.Backlog(d.Destination)))
	return e.limits.WindowBytes.Reached(2 * int(ahead) / e.windows)
}
