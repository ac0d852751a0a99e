package registry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// The ledger keeps moves, and describes them. A move's sequence is the index of the entry that last changed
// it. Ended moves are only in the store, with an index by sequence, so following changes reads only those.

const defaultMoveLimit = 200

// keep saves a change to a move that has not ended.
func (r *Registry) keep(m *record.Move) {
	m.View.Sequence = r.env.Index
	r.shelf.put(key(activeMoveKeys, m.View.Id), m)
}

func (r *Registry) end(m *record.Move, phase apiv1.Phase) {
	v := m.View
	r.enter(m, phase)
	v.Paused = false
	r.moves.Delete(v.Id)
	delete(r.moving, m.Service)
	r.shelf.delete(key(activeMoveKeys, v.Id))
	r.state.EndedMoves++
	r.file(m)
	r.autopilotMoveEnded(v.Order)
}

func (r *Registry) file(m *record.Move) {
	v := m.View
	v.Sequence, r.state.LastFiled = r.env.Index, r.env.Index
	r.shelf.put(key(endedMoveKeys, v.Id), m)
	r.shelf.putBytes(key(sequenceKeys, v.Sequence, v.Id), binary.BigEndian.AppendUint64(nil, v.Id))
}

// amend saves a change to a move that has ended.
func (r *Registry) amend(m *record.Move) {
	r.shelf.delete(key(sequenceKeys, m.View.Sequence, m.View.Id))
	r.file(m)
}

// keepLongestWaits leaves the moves' sequences alone, since those who follow moves have no use for this.
func (r *Registry) keepLongestWaits(offered *request.LongestWaits) {
	for _, w := range offered.Waits {
		m := r.move(w.Move)
		if m == nil || w.Call.GetWait().AsDuration() <= m.LongestWait.GetWait().AsDuration() {
			continue
		}
		if m.LongestWait = w.Call; m.View.Phase.Ended() {
			r.shelf.put(key(endedMoveKeys, w.Move), m)
		} else {
			r.shelf.put(key(activeMoveKeys, w.Move), m)
		}
	}
}

// move returns nil for a move that there never was, or that has been forgotten.
func (r *Registry) move(id uint64) *record.Move {
	if m, ok := r.moves.Get(id); ok {
		return m
	}
	if m := new(record.Move); r.shelf.get(key(endedMoveKeys, id), m) {
		return m
	}
	return nil
}

// endedSince yields the ended moves that have changed after a sequence, in the order of their changes.
func (r *Registry) endedSince(sequence uint64) iter.Seq[*record.Move] {
	return func(yield func(*record.Move) bool) {
		if sequence >= r.state.LastFiled { // as it is for nearly every poll
			return
		}
		for _, id := range r.shelf.scan(key(sequenceKeys), key(sequenceKeys, sequence+1)) {
			if m := r.move(binary.BigEndian.Uint64(id)); m != nil && !yield(m) {
				return
			}
		}
	}
}

// forgetOldMoves keeps the ledger bounded. It waits for a batch, since finding the oldest takes a scan.
func (r *Registry) forgetOldMoves() {
	kept := &r.limits.MaxEndedMoves
	if !kept.Exceeded(r.state.EndedMoves) || !r.limits.ForgetMoves.Reached(r.state.EndedMoves-kept.Get()) {
		return
	}
	var oldest []*record.Move
	for m := range r.endedSince(0) {
		if oldest = append(oldest, m); uint64(len(oldest)) == r.state.EndedMoves-kept.Get() {
			break
		}
	}
	order := new(record.Order)
	for i, m := range oldest {
		v := m.View
		r.shelf.delete(key(sequenceKeys, v.Sequence, v.Id))
		r.shelf.delete(key(endedMoveKeys, v.Id))
		r.state.EndedMoves--
		if order.Id != v.Order {
			r.shelf.get(key(orderKeys, v.Order), order)
		}
		order.Forgotten++
		if i+1 == len(oldest) || oldest[i+1].View.Order != v.Order {
			r.keepOrForget(order)
		}
	}
}

func (r *Registry) keepOrForget(order *record.Order) {
	if order.Forgotten < order.Moves {
		r.shelf.put(key(orderKeys, order.Id), order)
		return
	}
	r.shelf.delete(key(orderKeys, order.Id))
	r.shelf.delete(named(orderKeyKeys, order.Key))
}

func (r *Registry) listMoves(q *apiv1.ListMovesRequest, in scope) (*apiv1.ListMovesResponse, error) {
	limit := r.limits.MaxBatch.Get()
	switch {
	case q.Limit > 0:
		limit = r.limits.MaxBatch.Clamp(int(q.Limit))
	case len(q.Ids) == 0 && q.Order == 0 && !q.Active && q.ChangedSince == nil:
		limit = defaultMoveLimit
	}
	moves, err := r.findMoves(q, limit, in)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListMovesResponse{Sequence: r.env.Index}
	switch {
	case len(moves) <= limit:
	case q.ChangedSince == nil:
		slices.SortFunc(moves, byID)
		moves, response.More = moves[len(moves)-limit:], true
	default: // the earliest changes, and all of one entry's, so that the next page misses none
		slices.SortFunc(moves, func(a, b *record.Move) int { return cmp.Compare(a.View.Sequence, b.View.Sequence) })
		response.Sequence, response.More = moves[limit-1].View.Sequence, true
		moves = slices.DeleteFunc(moves, func(m *record.Move) bool { return m.View.Sequence > response.Sequence })
	}
	slices.SortFunc(moves, byID)
	response.Moves = r.views(moves)
	for i, m := range moves {
		if len(q.Ids) > 0 && m.LongestWait != nil {
			response.Moves[i] = proto.CloneOf(response.Moves[i])
			response.Moves[i].LongestWait = m.LongestWait
		}
	}
	return response, nil
}

func byID(a, b *record.Move) int { return cmp.Compare(a.View.Id, b.View.Id) }

// findMoves returns the moves that match, or at least more than limit of those that would be listed first.
func (r *Registry) findMoves(q *apiv1.ListMovesRequest, limit int, in scope) (moves []*record.Move, err error) {
	hidden := func(m *record.Move) bool { return !in.has(r.services[m.Service-1].Tenant) }
	unwanted := func(m *record.Move) bool {
		v := m.View
		return q.Order != 0 && v.Order != q.Order || q.Active && v.Phase.Ended() || v.Sequence <= q.GetChangedSince() || hidden(m)
	}
	switch {
	case len(q.Ids) > 0:
		var unknown []*apiv1.Refusal
		if moves, unknown, err = r.choose(q.Ids, 0); len(unknown) > 0 {
			err = notFound("%s", unknown[0].Reason)
		} else if i := slices.IndexFunc(moves, hidden); i >= 0 {
			err = notFound("there is no move %d", moves[i].View.Id)
		}
	case q.Order > r.state.LastOrder:
		err = notFound("there is no order %d", q.Order)
	case q.Active:
		moves = r.moves.Values()
	case q.Order != 0 && q.GetChangedSince() == 0:
		_, moves, err = r.movesOf(q.Order)
	case q.ChangedSince != nil:
		for m := range r.endedSince(q.GetChangedSince()) {
			if len(moves) > limit && m.View.Sequence > moves[limit-1].View.Sequence {
				break
			}
			if !unwanted(m) {
				moves = append(moves, m)
			}
		}
		moves = append(moves, r.moves.Values()...)
	default:
		kept := r.state.EndedMoves + uint64(r.moves.Len())
		for id := r.state.LastMove; id > 0 && r.state.LastMove-id < kept && len(moves) <= limit; id-- {
			if m := r.move(id); m != nil && !hidden(m) {
				moves = append(moves, m)
			}
		}
	}
	return slices.DeleteFunc(moves, unwanted), err
}

func (r *Registry) views(moves []*record.Move) []*apiv1.Move {
	views := make([]*apiv1.Move, len(moves))
	for i, m := range moves {
		views[i] = r.view(m)
	}
	return views
}

// view describes a move, with what follows from the rest of the state.
func (r *Registry) view(m *record.Move) *apiv1.Move {
	if m.View.Phase.Ended() {
		return m.View
	}
	v := proto.CloneOf(m.View)
	v.WaitingFor = r.waitingFor(m)
	if v.Phase == apiv1.Phase_PHASE_COPYING && v.BytesPerSecond > 0 && !v.Paused {
		v.TimeLeft = durationpb.New(time.Duration((v.Bytes-v.Copied)*1000/v.BytesPerSecond) * time.Millisecond)
	}
	return v
}

// waitingFor completes the sentence "the move is waiting for ...".
func (r *Registry) waitingFor(m *record.Move) string {
	v := m.View
	switch obstacle := r.obstacle(m); {
	case m.Settled:
		return fmt.Sprintf("group %d to say how long the freeze was", v.Source)
	case v.Phase == apiv1.Phase_PHASE_COMMITTED:
		return fmt.Sprintf("the replicas of group %d to check the state", v.Destination)
	case v.Phase == apiv1.Phase_PHASE_FROZEN:
		return fmt.Sprintf("group %d to save the last changes, with the service frozen", v.Destination)
	case obstacle == pausedByOperator:
		return "an operator to resume it"
	case obstacle == heldForRollout:
		return "a rollout to finish, or to be withdrawn"
	case obstacle == silentSource:
		return fmt.Sprintf("group %d, which doesn't answer", v.Source)
	case obstacle == silentDestination:
		return fmt.Sprintf("group %d, which doesn't answer", v.Destination)
	case obstacle == moduleNotCompiled:
		return fmt.Sprintf("group %d to compile the module", v.Destination)
	case !m.Admitted:
		return fmt.Sprintf("room among the moves of groups %d and %d", v.Source, v.Destination)
	case !m.Begun:
		return fmt.Sprintf("group %d to begin", v.Source)
	case v.Phase == apiv1.Phase_PHASE_COPYING:
		return fmt.Sprintf("the replicas of group %d to copy the state", v.Destination)
	case m.BacklogBytes > 0:
		return fmt.Sprintf("group %d to send the last %d KiB of the service's writes", v.Source, (m.BacklogBytes+1023)>>10)
	}
	return fmt.Sprintf("the replicas of group %d to verify their copies", v.Destination)
}
