package workload

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// An Order is the blocks of moves that fall due at one time.
type Order struct {
	At     time.Duration
	blocks []int
}

// Orders lists the workload's orders by time.
func (p *Plan) Orders() []Order {
	blocks := map[time.Duration][]int{}
	for i, m := range p.Moves {
		for _, at := range m.Times(p.Duration) {
			blocks[at] = append(blocks[at], i)
		}
	}
	var orders []Order
	for _, at := range slices.Sorted(maps.Keys(blocks)) {
		orders = append(orders, Order{at, blocks[at]})
	}
	return orders
}

// A Placement says where each service is, and where it was before its last move: -1 if it has made none.
type Placement struct{ Owner, Previous []int }

// Placement returns the placement at the start.
func (p *Plan) Placement() Placement {
	pl := Placement{make([]int, len(p.Services)), slices.Repeat([]int{-1}, len(p.Services))}
	for i, s := range p.Services {
		pl.Owner[i] = s.Group
	}
	return pl
}

// A Choice is one service that an order moves. The two halves of a swap follow each other.
type Choice struct {
	Service     int
	To          int
	Swap        bool
	CancelAfter *Duration
}

// Choose picks an order's services and destinations. It also returns how many more moves the order
// asks for than there are services to make them.
func (p *Plan) Choose(o Order, placement Placement) (choices []Choice, lacking int) {
	c := chooser{Plan: p, Placement: placement, at: o.At, taken: map[int]bool{}}
	for _, block := range o.blocks {
		m := &p.Moves[block]
		ranked := c.rank(m, newRandom(p.Seed, forOrders, uint64(block), uint64(o.At)))
		chosen := c.choose(m, ranked)
		for _, choice := range chosen {
			choice.CancelAfter, c.taken[choice.Service] = m.CancelAfter, true
			choices = append(choices, choice)
		}
		lacking += m.Count - len(chosen)
	}
	return choices, lacking
}

// FirstMoves returns each service's first move, as the orders choose them if every move is done. None is marked as a swap.
func (p *Plan) FirstMoves() (first []Choice) {
	placement := p.Placement()
	for _, order := range p.Orders() {
		choices, _ := p.Choose(order, placement)
		for _, c := range choices {
			if placement.Previous[c.Service] < 0 {
				first = append(first, Choice{Service: c.Service, To: c.To})
			}
			placement.Previous[c.Service], placement.Owner[c.Service] = placement.Owner[c.Service], c.To
		}
	}
	return first
}

type chooser struct {
	*Plan
	Placement
	at    time.Duration
	taken map[int]bool // by earlier blocks of the order
}

// rank lists the services of a block's class that are still free, best first.
func (c *chooser) rank(m *Moves, r random) []int {
	class := c.span(m.Class)
	var ranked []int
	merit := make([]float64, class.count)
	for i := range merit {
		s := class.first + i
		switch m.Pick {
		case "busiest":
			merit[i], _ = c.Offered(s, c.at)
		case "largest":
			merit[i] = float64(c.Services[s].Bytes())
		default:
			merit[i] = r.float()
		}
		if !c.taken[s] {
			ranked = append(ranked, s)
		}
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(merit[b-class.first], merit[a-class.first]) })
	return ranked
}

func (c *chooser) choose(m *Moves, ranked []int) (chosen []Choice) {
	to, fixed := m.To.Number()
	var best []int
	for _, s := range ranked {
		fits := (m.From == nil || c.Owner[s] == *m.From) && !(fixed && c.Owner[s] == to) && !(m.To == "back" && c.Previous[s] < 0)
		if fits && len(best) < m.Count {
			best = append(best, s)
		}
	}
	switch m.To {
	case "spread":
		return c.spread(best)
	case "swap":
		return c.swap(best, ranked, m.Count/2)
	}
	for _, s := range best {
		if !fixed {
			to = c.Previous[s]
		}
		chosen = append(chosen, Choice{Service: s, To: to})
	}
	return chosen
}

// spread deals services to the groups that none of them is leaving, or to all if there is no such group.
func (c *chooser) spread(services []int) (chosen []Choice) {
	var all, others []int
	for g := range c.Grid.Groups {
		all = append(all, g)
		if !slices.ContainsFunc(services, func(s int) bool { return c.Owner[s] == g }) {
			others = append(others, g)
		}
	}
	if len(others) == 0 {
		others = all
	}
	next := 0
	for _, s := range services {
		if others[next%len(others)] == c.Owner[s] {
			next++
		}
		chosen = append(chosen, Choice{Service: s, To: others[next%len(others)]})
		next++
	}
	return chosen
}

// swap pairs the best services across groups. Those that are left over are all on one group, and get
// the next best of the class as partners.
func (c *chooser) swap(best, ranked []int, pairs int) (chosen []Choice) {
	paired := map[int]bool{}
	pair := func(a, b int) {
		paired[a], paired[b] = true, true
		chosen = append(chosen, Choice{Service: a, To: c.Owner[b], Swap: true}, Choice{Service: b, To: c.Owner[a], Swap: true})
	}
	byGroup := make([][]int, c.Grid.Groups)
	for _, s := range best {
		byGroup[c.Owner[s]] = append(byGroup[c.Owner[s]], s)
	}
	for len(chosen) < 2*pairs {
		// Taking from the two fullest groups leaves the fewest over.
		slices.SortStableFunc(byGroup, func(a, b []int) int { return len(b) - len(a) })
		if len(byGroup[1]) == 0 {
			break
		}
		pair(byGroup[0][0], byGroup[1][0])
		byGroup[0], byGroup[1] = byGroup[0][1:], byGroup[1][1:]
	}
	left := byGroup[0]
	for _, s := range ranked {
		if len(chosen) < 2*pairs && len(left) > 0 && !paired[s] && c.Owner[s] != c.Owner[left[0]] {
			pair(left[0], s)
			left = left[1:]
		}
	}
	return chosen
}
