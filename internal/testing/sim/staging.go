package sim

import (
	"slices"
	"time"

	apiv1 "meridian/api/v1"
)

// orderWave moves most of the services at once.
func (s *simulation) orderWave() {
	o := new(apiv1.OrderRequest)
	for _, c := range s.services {
		if s.Chance(0.8) {
			o.Moves = append(o.Moves, to(c, pick(s.Rand, s.groups...).id))
		}
	}
	if len(o.Moves) > 0 {
		s.count("wave ordered")
		s.order(o, s.secondThoughts)
	}
}

// stageSome stages a few moves. What becomes of them is decided when the first is ready, or at any time.
func (s *simulation) stageSome() {
	o := &apiv1.OrderRequest{Stage: true}
	for range pick(s.Rand, 1, 1, 2, 4) {
		o.Moves = append(o.Moves, to(pick(s.Rand, s.services...), pick(s.Rand, s.groups...).id))
	}
	s.order(o, func(r *apiv1.OrderResponse) {
		if len(r.Moves) == 0 {
			return
		}
		s.secondThoughts(r)
		goOn := func() { s.After(s.Between(time.Millisecond, 4*time.Second), func() { s.disposeOfStaged(r.Moves) }) }
		if s.Chance(0.3) {
			goOn()
			return
		}
		s.watch.ambushes = append(s.watch.ambushes, &ambush{phaseStaged, func(m *sighting) bool {
			if m.move == r.Moves[0].Id {
				goOn()
			}
			return m.move == r.Moves[0].Id
		}})
	})
}

// disposeOfStaged finishes staged moves, or does to the first something that it must give way to.
func (s *simulation) disposeOfStaged(moves []*apiv1.Move) {
	i := slices.IndexFunc(s.services, func(c *service) bool { return c.address == moves[0].Address })
	if !s.hostile || i < 0 {
		return
	}
	switch c, seen, n := s.services[i], s.watch.moves[moves[0].Id], s.Rand.IntN(12); {
	case n == 0:
		s.cancelMove(moves[0].Id)
	case n == 1 && c.edition == 1:
		s.upgrade(c)
	case n == 2 && !c.doomed && i != 0:
		s.delete(c)
	case n == 3 && seen != nil:
		s.strike(fault{"full disks", (*simulation).fillDisks}, s.group(pick(s.Rand, seen.source, seen.destination)), s.faultLength())
	default:
		s.finishStaged(moves...)
	}
}

// finishStaged orders moves that have been staged. If that is refused, they are cancelled.
func (s *simulation) finishStaged(moves ...*apiv1.Move) {
	o := new(apiv1.OrderRequest)
	for _, m := range moves {
		o.Moves = append(o.Moves, &apiv1.Placement{Address: m.Address, Group: m.Destination})
	}
	s.order(o, func(r *apiv1.OrderResponse) {
		if len(r.Moves) == 0 {
			s.cancelMove(moves[0].Id)
		}
	})
}
