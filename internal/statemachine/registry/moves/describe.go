package moves

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

const defaultLimit = 200

// List describes the moves that match, of the tenants that are visible.
func (c *Coordinator) List(q *apiv1.ListMovesRequest, visible func(tenant string) bool) (*apiv1.ListMovesResponse, error) {
	limit := c.limits.MaxBatch.Get()
	switch {
	case q.Limit > 0:
		limit = c.limits.MaxBatch.Clamp(int(q.Limit))
	case len(q.Ids) == 0 && q.Order == 0 && !q.Active && q.ChangedSince == nil:
		limit = defaultLimit
	}
	moves, err := c.findMoves(q, limit, visible)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListMovesResponse{Sequence: c.env.Index}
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
	response.Moves = c.Views(moves)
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
func (c *Coordinator) findMoves(q *apiv1.ListMovesRequest, limit int, visible func(tenant string) bool) (moves []*record.Move, err error) {
	hidden := func(m *record.Move) bool { return !visible(c.grid.Service(m.Service).Tenant) }
	unwanted := func(m *record.Move) bool {
		v := m.View
		return q.Order != 0 && v.Order != q.Order && v.StagedOrder != q.Order || q.Active && v.Phase.Ended() || v.Sequence <= q.GetChangedSince() || hidden(m)
	}
	switch {
	case len(q.Ids) > 0:
		var unknown []*apiv1.Refusal
		if moves, unknown, err = c.Choose(q.Ids, 0); len(unknown) > 0 {
			err = request.Refuse(request.Response_NOT_FOUND, "%s", unknown[0].Reason)
		} else if i := slices.IndexFunc(moves, hidden); i >= 0 {
			err = request.Refuse(request.Response_NOT_FOUND, "there is no move %d", moves[i].View.Id)
		}
	case q.Order > c.state.LastOrder:
		err = request.Refuse(request.Response_NOT_FOUND, "there is no order %d", q.Order)
	case q.Active:
		moves = c.Active()
	case q.Order != 0 && q.GetChangedSince() == 0:
		_, moves, err = c.OfOrder(q.Order)
	case q.ChangedSince != nil:
		for m := range c.endedSince(q.GetChangedSince()) {
			if len(moves) > limit && m.View.Sequence > moves[limit-1].View.Sequence {
				break
			}
			if !unwanted(m) {
				moves = append(moves, m)
			}
		}
		moves = append(moves, c.Active()...)
	default:
		kept := c.state.EndedMoves + uint64(c.Len())
		for id := c.state.LastMove; id > 0 && c.state.LastMove-id < kept && len(moves) <= limit; id-- {
			if m := c.move(id); m != nil && !hidden(m) {
				moves = append(moves, m)
			}
		}
	}
	return slices.DeleteFunc(moves, unwanted), err
}

// Views describes moves.
func (c *Coordinator) Views(moves []*record.Move) []*apiv1.Move {
	views := make([]*apiv1.Move, len(moves))
	for i, m := range moves {
		views[i] = c.View(m)
	}
	return views
}

// View describes a move, with what follows from the rest of the state.
func (c *Coordinator) View(m *record.Move) *apiv1.Move {
	if m.View.Phase.Ended() {
		return m.View
	}
	v := proto.CloneOf(m.View)
	v.WaitingFor = c.waitingFor(m)
	if v.Phase == apiv1.Phase_PHASE_COPYING && v.BytesPerSecond > 0 && !v.Paused {
		v.TimeLeft = durationpb.New(time.Duration((v.Bytes-v.Copied)*1000/v.BytesPerSecond) * time.Millisecond)
	}
	return v
}

// waitingFor completes the sentence "the move is waiting for ...".
func (c *Coordinator) waitingFor(m *record.Move) string {
	v := m.View
	switch obstacle := c.obstacle(m); {
	case m.Settled:
		return fmt.Sprintf("group %d to say how long the freeze was", v.Source)
	case v.Phase == apiv1.Phase_PHASE_COMMITTED:
		return fmt.Sprintf("the replicas of group %d to check the state", v.Destination)
	case v.Phase == apiv1.Phase_PHASE_FROZEN:
		return fmt.Sprintf("group %d to save the last changes, with the service frozen", v.Destination)
	case obstacle == pausedByOperator:
		return "an operator to resume it"
	case v.Ready:
		return "an order to finish it"
	case obstacle == heldForRollout:
		return "a rollout to finish, or to be withdrawn"
	case obstacle == silentSource:
		return fmt.Sprintf("group %d, which doesn't answer", v.Source)
	case obstacle == silentDestination:
		return fmt.Sprintf("group %d, which doesn't answer", v.Destination)
	case obstacle == migrationUndecided:
		return fmt.Sprintf("group %d to withdraw the service's migration", v.Source)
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

// Survey counts the moves that have not ended, and lists them if asked to.
func (c *Coordinator) Survey(s *request.Survey, list bool) {
	stuck := make(map[[2]uint32]*request.StuckMoves) // by source and destination
	for _, m := range c.Active() {
		v := m.View
		var staged *request.Staged
		switch {
		case v.Staged:
			s.MovesStaged, s.StagedBytes = s.MovesStaged+1, s.StagedBytes+v.Bytes
			staged = &request.Staged{Move: v.Id, Ready: v.Ready, ByAutopilot: v.ByAutopilot}
		case v.Phase == apiv1.Phase_PHASE_QUEUED:
			if s.MovesQueued++; v.Paused {
				s.PausedQueued++
			}
		default:
			if s.MovesRunning++; v.Paused {
				s.PausedRunning++
			}
		}
		if list {
			s.Moving = append(s.Moving, &request.Moving{Service: m.Service, Source: v.Source, Destination: v.Destination, Committed: !Undecided(m), Staged: staged})
		}
		if !c.stuck(m) {
			continue
		}
		pair := stuck[[2]uint32{v.Source, v.Destination}]
		if pair == nil {
			pair = &request.StuckMoves{Source: v.Source, Destination: v.Destination}
			stuck[[2]uint32{v.Source, v.Destination}], s.Stuck = pair, append(s.Stuck, pair)
		}
		if pair.Moves++; pair.Moves == 1 || !pair.Stalled && c.Stalled(m) {
			pair.Stalled = c.Stalled(m)
			pair.Example = fmt.Sprintf("move %d of %s is %s, and waits for %s", v.Id, v.Address, v.Phase.Word(), c.waitingFor(m))
		}
	}
}

// Stalled reports whether a stuck move is a fault of the grid. One that is paused or held is not, and neither is one
// whose module is still being compiled, which has a timeout of its own.
func (c *Coordinator) Stalled(m *record.Move) bool {
	waited, _ := c.waitLimit(m) // which leaves out the time for which it has queued
	obstacle := c.obstacle(m)
	return c.limits.StalledAfter.Reached(waited) && obstacle != pausedByOperator && obstacle != heldForRollout && obstacle != moduleNotCompiled
}

// stuck reports whether an operator should hear of a move. Waiting for its turn is not being stuck.
func (c *Coordinator) stuck(m *record.Move) bool {
	if m.View.Phase == apiv1.Phase_PHASE_FROZEN {
		return c.since(m.Heard) >= c.limits.MaxFrozen.Get()/3
	}
	return c.limits.StuckAfter.Reached(c.since(m.Heard)) && (m.Admitted || c.obstacle(m) != noObstacle)
}
