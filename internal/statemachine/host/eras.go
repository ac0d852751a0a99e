package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// eras tells a gateway what to put in the identities of first calls. It gives only eras that have begun, so a replica that is
// behind may answer too.
func (h *Host) eras(q *control.EraQuestion) *control.Eras {
	answer := &control.Eras{Eras: make([]uint64, len(q.Services)), SteadyTime: int64(h.env.Now)}
	for i, id := range q.Services {
		if !h.knows(grid.ServiceID(id)) {
			continue
		}
		if r := &h.rows[id]; r.service != nil {
			answer.Eras[i] = uint64(r.service.presentEra())
		} else {
			answer.Elsewhere = append(answer.Elsewhere, &control.Row{Service: id, Owner: uint32(r.Owner), Epoch: uint32(r.Epoch)})
		}
	}
	return answer
}

// presentEra is the era that the service would give if it had a turn now. Its head may be much older.
func (s *service) presentEra() grid.Era {
	if s.frozen() { // its next owner goes on from the clock in its head
		return s.sessions.Era()
	}
	clock, _ := s.times()
	return s.sessions.EraAt(clock)
}
