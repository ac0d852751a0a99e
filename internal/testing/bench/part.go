package bench

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

const (
	afterMove   = 5 * time.Second // a move's window goes on this long after its end
	beforeOrder = 5 * time.Second // bystanders are compared with this long before the order
	calmStart   = 5 * time.Second // relief is a return to the waits of this long at the start
)

// A Part is what one generator, or the meter of one host, has found: a few MiB however long the run. Parts add up.
type Part struct {
	Workload string    `json:"workload"` // its fingerprint
	Start    time.Time `json:"start"`

	Share     *workload.Share `json:"share,omitempty"` // nil for a meter's
	Control   bool            `json:"control,omitempty"`
	Autopilot bool            `json:"autopilot,omitempty"`
	History   *history.Digest `json:"history,omitempty"`
	Offered   int64           `json:"offered"`
	Probed    int64           `json:"probed"`
	Blocks    []BlockSeconds  `json:"blocks"`
	Last      time.Duration   `json:"last"` // when the last outcome came
	Ends      outcomeTimes    `json:"ends"`
	Lateness  Histogram       `json:"lateness"`
	Used      GeneratorUsage  `json:"used"`
	Rounds    float64         `json:"rounds_per_second,omitempty"`
	Sample    float64         `json:"sample"` // the share of the bursts in Bystanders and Stayers

	Moves      []Move                   `json:"moves"`
	Stalls     map[uint64]time.Duration `json:"stalls"`      // by move
	StallCalls map[uint64]*SlowCall     `json:"stall_calls"` // the calls that had those waits
	Worst      []*SlowCall              `json:"worst"`
	Usual      []*SlowCall              `json:"usual"`
	Bystanders map[uint64]Bystanders    `json:"bystanders"` // by order
	Stayers    Stayers                  `json:"stayers"`
	Probes     []Probe                  `json:"probes"`
	Refused    map[string]int           `json:"refused"` // by reason
	NotOrdered int                      `json:"not_ordered"`

	// The rest is a meter's.
	Nodes      []NodeUsage   `json:"nodes,omitempty"`
	Hosts      []HostUsage   `json:"hosts,omitempty"`
	Faults     []FaultReport `json:"faults,omitempty"` // as done to the host's own nodes
	Violations []string      `json:"violations,omitempty"`
	Notes      []string      `json:"notes,omitempty"`
}

// Bystanders are the waits of the bursts that touch no moving service.
type Bystanders struct{ Before, During Histogram }

// Stayers are the waits of the calls to and from the services that stay on the first order's sources.
type Stayers struct {
	From    time.Duration
	Calm    Histogram
	Seconds []Histogram // counted from From
}

// part works out the generator's figures, now that it is known what moved when.
func (g *Generator) part(o *orderer, used GeneratorUsage) *Part {
	t := g.traffic
	p := &Part{
		Workload: g.Plan.Fingerprint(), Start: t.start, Share: &g.Share,
		Control: g.ControlOf != nil, Autopilot: g.Autopilot, History: t.checker.Digest(),
		Offered: t.offered.Load(), Probed: t.probed.Load(), Blocks: t.recorder.blocks, Last: t.recorder.last,
		Ends: t.recorder.ends, Lateness: t.lateness, Used: used, Rounds: g.RoundsPerSecond, Sample: t.recorder.sample,
		Moves: g.reportedMoves(o.due), Refused: o.refused, NotOrdered: o.notOrdered,
	}
	p.findSlowCalls(g.Plan, t.recorder)
	p.Usual = t.recorder.usualCalls(g.Plan)
	orders := ordersOf(p.Moves)
	p.Bystanders = t.recorder.bystanders(g.Plan, orders)
	if len(orders) > 0 {
		p.Stayers = t.recorder.stayers(g.Plan, orders, g.Autopilot)
	}
	return p
}

// reportedMoves returns the moves whose stalls are measured. A control has those of its run.
func (g *Generator) reportedMoves(due map[uint64]time.Duration) []Move {
	if g.ControlOf != nil {
		return g.ControlOf.Moves.Each
	}
	return g.moves(due)
}

// moves describes the moves of the plan's services. Due says when each order that this generator gave fell due.
func (g *Generator) moves(due map[uint64]time.Duration) (moves []Move) {
	listed, _ := g.follower.list()
	start, orders := g.traffic.start, g.Plan.Orders()
	for _, m := range listed {
		service, ok := g.Plan.Find(m.Address)
		if !ok || len(m.Timeline) == 0 {
			continue
		}
		ordered, ok := due[m.Order]
		if !ok {
			ordered = cmp.Or(m.OrderedAt, m.Timeline[0].At).AsTime().Sub(start)
			if !g.Autopilot {
				ordered = lastDue(orders, ordered)
			}
		}
		move := Move{
			ID: m.Id, Order: m.Order, Address: m.Address, Class: g.Plan.Services[service].Class,
			Source: int(m.Source), Destination: int(m.Destination), Phase: phaseName(m.Phase), Reason: m.AbortReason + m.WaitingFor,
			Bytes: m.Bytes, Slowed: m.Slowed, Staged: m.StagedOrder != 0, Ordered: Seconds(ordered), Ended: Seconds(g.traffic.now()),
		}
		if at, ok := ended(m); ok {
			move.Ended = Seconds(max(at.Sub(start), ordered))
		}
		when := func(phase apiv1.Phase) *Seconds {
			if at, ok := reached(m, phase); ok {
				return new(Seconds(at.Sub(start)))
			}
			return nil
		}
		move.Began, move.Copied, move.Committed = when(apiv1.Phase_PHASE_COPYING), when(apiv1.Phase_PHASE_FOLLOWING), when(apiv1.Phase_PHASE_COMMITTED)
		if m.Receipt != nil {
			move.Bytes = m.Receipt.Bytes
		}
		if freeze := m.Receipt.GetFreeze(); freeze != nil {
			move.Freeze, move.Mirror = new(Millis(freeze.AsDuration())), new(Millis(m.Receipt.Mirror.AsDuration()))
		}
		moves = append(moves, move)
	}
	return moves
}

// lastDue tells which order another generator gave, from when the registry took it.
func lastDue(orders []workload.Order, taken time.Duration) time.Duration {
	const clockSkew = 100 * time.Millisecond
	for _, o := range slices.Backward(orders) {
		if o.At <= taken+clockSkew {
			return o.At
		}
	}
	return taken
}

func phaseName(p apiv1.Phase) string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "PHASE_"))
}

// An order is the moves that were ordered together, and the time for which any of them ran.
type order struct {
	id       uint64
	from, to time.Duration
	moves    []Move
}

// ordersOf returns the orders by their number, which is the order in time.
func ordersOf(moves []Move) (orders []order) {
	byID := map[uint64]order{}
	for _, m := range moves {
		o := byID[m.Order]
		byID[m.Order] = order{m.Order, m.Ordered.D(), max(o.to, m.Ended.D()), append(o.moves, m)}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		orders = append(orders, byID[id])
	}
	return orders
}

func (o order) mark(plan *workload.Plan, set []bool, value bool) {
	for _, m := range o.moves {
		service, _ := plan.Find(m.Address)
		set[service] = value
	}
}

func (r *recorder) bystanders(plan *workload.Plan, orders []order) map[uint64]Bystanders {
	all := map[uint64]Bystanders{}
	for _, o := range orders {
		moving := make([]bool, len(plan.Services))
		for _, other := range orders {
			if other.from <= o.to && other.to >= o.from-beforeOrder {
				other.mark(plan, moving, true)
			}
		}
		var b Bystanders
		for burst := range r.between(o.from-beforeOrder, o.to) {
			switch {
			case burst.touching(moving) > 0:
			case burst.due < o.from:
				b.Before.add(burst.wait, len(burst.callees))
			default:
				b.During.add(burst.wait, len(burst.callees))
			}
		}
		all[o.id] = b
	}
	return all
}

func (r *recorder) stayers(plan *workload.Plan, orders []order, autopilot bool) Stayers {
	stays := make([]bool, len(plan.Services))
	for i, s := range plan.Services {
		stays[i] = slices.ContainsFunc(orders[0].moves, func(m Move) bool { return m.Source == s.Group })
	}
	for _, o := range orders {
		o.moves = slices.DeleteFunc(slices.Clone(o.moves), func(m Move) bool { return m.Committed == nil })
		o.mark(plan, stays, false)
	}
	s := Stayers{From: orders[0].from}
	if autopilot {
		s.From = overloadBefore(plan, s.From)
	}
	s.Seconds = make([]Histogram, max(plan.Duration.D()-s.From+time.Second-1, 0)/time.Second)
	for burst := range r.between(0, plan.Duration.D()) {
		calls := burst.touching(stays)
		if burst.due < calmStart {
			s.Calm.add(burst.wait, calls)
		}
		if burst.due >= s.From {
			s.Seconds[(burst.due-s.From)/time.Second].add(burst.wait, calls)
		}
	}
	return s
}

// overloadBefore returns when the load last rose before the given time.
func overloadBefore(plan *workload.Plan, order time.Duration) (at time.Duration) {
	for _, t := range plan.Traffic {
		if t.At.D() <= order {
			at = max(at, t.At.D())
		}
	}
	return at
}
