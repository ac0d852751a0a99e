package moves

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A ledger keeps moves and their orders. A move's sequence is the index of the entry that last changed
// it. Ended moves are only in the store, with an index by sequence, so following changes reads only those.
type ledger struct {
	env     *machine.Env
	limits  *limits.Registry
	records record.Store
	state   *record.State

	active    btree.Map[uint64, *record.Move] // those that have not ended
	byService map[uint32]*record.Move         // the same
	lines
}

// Active returns the moves that have not ended, oldest first.
func (l *ledger) Active() []*record.Move { return l.active.Values() }

// after returns the first of those with a higher id, or nil.
func (l *ledger) after(id uint64) (next *record.Move) {
	l.active.Ascend(id+1, func(_ uint64, m *record.Move) bool {
		next = m
		return false
	})
	return next
}

// Len counts them.
func (l *ledger) Len() int { return l.active.Len() }

// Of returns the move that a service is in, or nil.
func (l *ledger) Of(service uint32) *record.Move { return l.byService[service] }

func (l *ledger) add(m *record.Move) {
	l.active.Set(m.View.Id, m)
	l.byService[m.Service] = m
	l.sort(l.limits, m)
}

// keep saves a change to a move that has not ended.
func (l *ledger) keep(m *record.Move) {
	m.View.Sequence = l.env.Index
	l.sort(l.limits, m)
	l.records.Put(record.Key(record.ActiveMoveKeys, m.View.Id), m)
}

// archive takes a move that has just ended.
func (l *ledger) archive(m *record.Move) {
	l.active.Delete(m.View.Id)
	delete(l.byService, m.Service)
	l.remove(m.View.Id)
	l.records.Delete(record.Key(record.ActiveMoveKeys, m.View.Id))
	l.state.EndedMoves++
	l.file(m)
}

func (l *ledger) file(m *record.Move) {
	v := m.View
	v.Sequence, l.state.LastFiled = l.env.Index, l.env.Index
	l.records.Put(record.Key(record.EndedMoveKeys, v.Id), m)
	l.records.PutBytes(record.Key(record.SequenceKeys, v.Sequence, v.Id), binary.BigEndian.AppendUint64(nil, v.Id))
}

// amend saves a change to a move that has ended.
func (l *ledger) amend(m *record.Move) {
	l.records.Delete(record.Key(record.SequenceKeys, m.View.Sequence, m.View.Id))
	l.file(m)
}

// KeepLongestWaits leaves the moves' sequences alone, since those who follow moves have no use for this.
func (l *ledger) KeepLongestWaits(offered *request.LongestWaits) {
	for _, w := range offered.Waits {
		m := l.move(w.Move)
		if m == nil || w.Call.GetWait().AsDuration() <= m.LongestWait.GetWait().AsDuration() {
			continue
		}
		if m.LongestWait = w.Call; m.View.Phase.Ended() {
			l.records.Put(record.Key(record.EndedMoveKeys, w.Move), m)
		} else {
			l.records.Put(record.Key(record.ActiveMoveKeys, w.Move), m)
		}
	}
}

// move returns nil for a move that there never was, or that has been forgotten.
func (l *ledger) move(id uint64) *record.Move {
	if m, ok := l.active.Get(id); ok {
		return m
	}
	if m := new(record.Move); l.records.Get(record.Key(record.EndedMoveKeys, id), m) {
		return m
	}
	return nil
}

// endedSince yields the ended moves that have changed after a sequence, in the order of their changes.
func (l *ledger) endedSince(sequence uint64) iter.Seq[*record.Move] {
	return func(yield func(*record.Move) bool) {
		if sequence >= l.state.LastFiled { // as it is for nearly every poll
			return
		}
		for _, id := range l.records.Scan(record.Key(record.SequenceKeys), record.Key(record.SequenceKeys, sequence+1)) {
			if m := l.move(binary.BigEndian.Uint64(id)); m != nil && !yield(m) {
				return
			}
		}
	}
}

// forgetOldMoves keeps the ledger bounded. It waits for a batch, since finding the oldest takes a scan.
func (l *ledger) forgetOldMoves() {
	kept := &l.limits.MaxEndedMoves
	if !kept.Exceeded(l.state.EndedMoves) || !l.limits.ForgetMoves.Reached(l.state.EndedMoves-kept.Get()) {
		return
	}
	var oldest []*record.Move
	for m := range l.endedSince(0) {
		if oldest = append(oldest, m); uint64(len(oldest)) == l.state.EndedMoves-kept.Get() {
			break
		}
	}
	forgotten := map[uint64]uint32{} // by order
	for _, m := range oldest {
		v := m.View
		l.records.Delete(record.Key(record.SequenceKeys, v.Sequence, v.Id))
		l.records.Delete(record.Key(record.EndedMoveKeys, v.Id))
		l.state.EndedMoves--
		if forgotten[v.Order]++; v.StagedOrder != 0 {
			forgotten[v.StagedOrder]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(forgotten)) {
		order, key := new(record.Order), record.Key(record.OrderKeys, id)
		l.records.Get(key, order)
		if order.Forgotten += forgotten[id]; order.Forgotten < order.Moves+uint32(len(order.Finished)) {
			l.records.Put(key, order)
		} else {
			l.records.Delete(key)
			l.records.Delete(record.NamedKey(record.OrderKeyKeys, order.Key))
		}
	}
}

// OfOrder returns an order, and those of its moves that have not been forgotten.
func (l *ledger) OfOrder(id uint64) (*record.Order, []*record.Move, error) {
	order := new(record.Order)
	if !l.records.Get(record.Key(record.OrderKeys, id), order) {
		return nil, nil, request.Refuse(request.Response_NOT_FOUND, "there is no order %d", id)
	}
	ids := slices.Clone(order.Finished)
	for i := range uint64(order.Moves) {
		ids = append(ids, order.FirstMove+i)
	}
	return order, l.kept(ids), nil
}

// AnswerOf is OfOrder with the moves as Launch returned them.
func (l *ledger) AnswerOf(id uint64) (*record.Order, []*record.Move, error) {
	order, moves, err := l.OfOrder(id)
	if len(order.GetAnswer()) > 0 {
		moves = l.kept(order.Answer)
	}
	return order, moves, err
}

func (l *ledger) kept(ids []uint64) (moves []*record.Move) {
	for _, id := range ids {
		if m := l.move(id); m != nil {
			moves = append(moves, m)
		}
	}
	return moves
}

// Choose returns the moves that a request names, and a refusal for each that is unknown.
// A move belongs to one order at a time, so the order that staged it no longer names it once another has finished it.
// Such a move gets a refusal too, while it is under way.
func (l *ledger) Choose(ids []uint64, order uint64) (moves []*record.Move, refusals []*apiv1.Refusal, err error) {
	switch {
	case l.limits.MaxBatch.Exceeded(len(ids)):
		return nil, nil, request.Refuse(request.Response_INVALID, "name at most %d moves", l.limits.MaxBatch.Get())
	case (len(ids) > 0) == (order != 0):
		return nil, nil, request.Refuse(request.Response_INVALID, "name either moves or an order")
	case order != 0:
		_, moves, err = l.OfOrder(order)
		for _, m := range moves {
			if v := m.View; v.Order != order && !v.Phase.Ended() {
				refusals = append(refusals, &apiv1.Refusal{Address: v.Address, Move: v.Id, Reason: fmt.Sprintf("order %d only staged move %d, and order %d has it now", order, v.Id, v.Order)})
			}
		}
		moves = slices.DeleteFunc(moves, func(m *record.Move) bool { return m.View.Order != order })
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if m := l.move(id); m != nil {
			moves = append(moves, m)
		} else {
			refusals = append(refusals, &apiv1.Refusal{Move: id, Reason: fmt.Sprintf("there is no move %d", id)})
		}
	}
	return moves, refusals, err
}
