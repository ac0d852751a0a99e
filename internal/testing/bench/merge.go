package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

// Ways to break a promise that don't show in the answers to calls.
const (
	stuck     history.Kind = "stuck"
	misplaced history.Kind = "misplaced"
	restless  history.Kind = "restless"
	crashed   history.Kind = "crashed"
	alarmed   history.Kind = "panicked or diverged"
)

// reliefFactor is how near to its calm p99 a group must come to count as relieved.
const reliefFactor = 1.5

// Merge adds up the parts of one run, reads the services back from the grid, and gives the verdict.
func Merge(ctx context.Context, plan *workload.Plan, target Target, parts []*Part, say func(string, ...any)) (*Report, error) {
	total, err := sum(plan, parts)
	if err != nil {
		return nil, err
	}
	owners := plan.Placement().Owner
	for _, m := range total.Moves {
		if service, ok := plan.Find(m.Address); ok && m.Committed != nil && !total.Control {
			owners[service] = m.Destination
		}
	}
	back, err := readBackAll(ctx, plan, target, owners, say)
	if err != nil {
		return nil, err
	}
	violations := &total.History.Violations
	total.History.Verify(plan, back.changes)
	for i, group := range back.groups {
		if group != owners[i] {
			violations.Add(misplaced, "%s answers from group %d, and its moves have left it on %d", plan.Services[i].Address, group, owners[i])
		}
	}
	if !total.Control {
		checkMoves(total, violations)
	}
	r := report(plan, total)
	if back.err != nil {
		r.note("%v", back.err)
	}
	r.violate(violations.Lines()...)
	r.violate(total.Violations...)
	return r, nil
}

func checkMoves(total *Part, violations *history.Violations) {
	moved := map[string]bool{}
	for _, m := range total.Moves {
		if m.Phase != "done" && m.Phase != "aborted" {
			violations.Add(stuck, "move %d of %s neither finished nor aborted: it is %s (%s)", m.ID, m.Address, m.Phase, m.Reason)
		}
		if total.Autopilot && m.Committed != nil {
			if moved[m.Address] {
				violations.Add(restless, "the autopilot moved %s again", m.Address)
			}
			moved[m.Address] = true
		}
	}
}

// sum adds up the parts. The moves and probes are those that the leading generator saw.
func sum(plan *workload.Plan, parts []*Part) (*Part, error) {
	i := slices.IndexFunc(parts, func(p *Part) bool { return p.Share != nil && p.Share.Index == 0 })
	if i < 0 {
		return nil, errors.New("the part of generator 0 is missing")
	}
	lead := parts[i]
	total := &Part{
		Share: lead.Share, Control: lead.Control, Autopilot: lead.Autopilot, Rounds: lead.Rounds, Sample: lead.Sample,
		Moves: slices.Clone(lead.Moves), Probes: lead.Probes, Refused: lead.Refused, NotOrdered: lead.NotOrdered,
		History: new(history.Digest), Stalls: map[uint64]time.Duration{}, Bystanders: map[uint64]Bystanders{},
		StallCalls: map[uint64]*SlowCall{}, Stayers: Stayers{From: lead.Stayers.From},
	}
	seen := map[int]bool{}
	for _, p := range parts {
		switch {
		case p.Workload != plan.Fingerprint():
			return nil, errors.New("a part is of another workload, seed or scale")
		case p.Start.Sub(lead.Start).Abs() > time.Second:
			return nil, errors.New("the parts have different start times")
		case p.Share == nil:
			total.Nodes, total.Hosts = append(total.Nodes, p.Nodes...), append(total.Hosts, p.Hosts...)
			total.Faults, total.Notes = append(total.Faults, p.Faults...), append(total.Notes, p.Notes...)
			total.Violations = append(total.Violations, p.Violations...)
			continue
		case p.Share.Of != lead.Share.Of || seen[p.Share.Index] || p.Control != lead.Control || p.Autopilot != lead.Autopilot:
			return nil, fmt.Errorf("part %v is given twice, or doesn't belong with the others", p.Share)
		case p.History == nil || len(p.History.Services) != len(plan.Services):
			return nil, fmt.Errorf("part %v is damaged", p.Share)
		}
		seen[p.Share.Index] = true
		total.add(p)
	}
	if len(seen) != lead.Share.Of {
		return nil, fmt.Errorf("only %d of the %d generators' parts are given", len(seen), lead.Share.Of)
	}
	return total, nil
}

func (p *Part) add(other *Part) {
	p.History.Merge(other.History)
	p.Offered, p.Probed, p.Last = p.Offered+other.Offered, p.Probed+other.Probed, max(p.Last, other.Last)
	p.Used = GeneratorUsage{p.Used.CPU + other.Used.CPU, p.Used.GCPauses + other.Used.GCPauses}
	p.Lateness.merge(other.Lateness)
	p.Ends = mergeEach(p.Ends, other.Ends, func(end *time.Duration, other time.Duration) { *end = max(*end, other) })
	p.Blocks = mergeEach(p.Blocks, other.Blocks, (*BlockSeconds).merge)
	for id, stall := range other.Stalls {
		if stall > p.Stalls[id] {
			p.Stalls[id], p.StallCalls[id] = stall, other.StallCalls[id]
		}
	}
	p.Worst = worstApart(slices.DeleteFunc(slices.Concat(p.Worst, other.Worst), func(c *SlowCall) bool { return c == nil }))
	p.Usual = slices.DeleteFunc(slices.Concat(p.Usual, other.Usual), func(c *SlowCall) bool { return c == nil })
	for id, b := range other.Bystanders {
		sum := p.Bystanders[id]
		sum.Before.merge(b.Before)
		sum.During.merge(b.During)
		p.Bystanders[id] = sum
	}
	p.Stayers.Calm.merge(other.Stayers.Calm)
	p.Stayers.Seconds = mergeEach(p.Stayers.Seconds, other.Stayers.Seconds, (*Histogram).merge)
}

func mergeEach[T any](sums, others []T, merge func(*T, T)) []T {
	sums = append(sums, make([]T, max(len(others)-len(sums), 0))...)
	for i, other := range others {
		merge(&sums[i], other)
	}
	return sums
}

// report works out the figures of a whole run.
func report(plan *workload.Plan, total *Part) *Report {
	r := &Report{Violations: []string{}, Notes: []string{}, Workload: plan.Fingerprint(), Seed: plan.Seed, Probes: total.Probes, Worst: total.Worst}
	r.Usual = usualWaits(total.Usual)
	r.addCalls(plan, total)
	r.addTraffic(total.Blocks)
	r.addMoves(plan, total)
	r.addOrders(total)
	r.addRelief(total.Stayers)
	r.addUsage(total.Nodes)
	r.addHosts(total.Hosts)
	r.addFaults(total.Faults)
	r.Healed = total.Ends.healed(r.FaultLog)
	r.Notes = append(r.Notes, total.Notes...)
	r.Generator = GeneratorReport{
		Count: total.Share.Of, LateP50: Millis(total.Lateness.quantile(0.5)), LateP99: Millis(total.Lateness.p99()),
		LateMax: Millis(total.Lateness.Max), CPUPerCall: perCall(total.Used.CPU, total.Offered),
		GCPauses: Millis(total.Used.GCPauses), Rounds: rounded(total.Rounds / 1e6),
	}
	if late := r.Generator.LateP99; late.D() > time.Millisecond && late > r.Calls.P99/4 {
		r.note("the generator was late by %s at p99, which is part of the waits: it is short of CPU", durationText(late.D()))
	}
	if total.Sample > 0 && total.Sample < 1 {
		r.note("bystanders and relief are judged from a random %.1f%% of the bursts", 100*total.Sample)
	}
	return r
}

func perCall(cpu time.Duration, calls int64) float64 {
	return rounded(float64(cpu.Microseconds()) / float64(max(calls, 1)))
}

func (r *Report) addCalls(plan *workload.Plan, total *Part) {
	var seconds BlockSeconds
	for _, b := range total.Blocks {
		seconds.merge(b)
	}
	r.Series.CallSeries = callSeries(plan, seconds, total.Last)
	for _, b := range total.Blocks {
		r.Series.Traffic = append(r.Series.Traffic, callSeries(plan, b, total.Last))
	}
	if from, ok := coolingStart(plan, total.Autopilot); ok {
		r.Cooled = cooled(seconds.Due, from)
	}
	all := seconds.total()
	waits := &all.Waits
	r.Calls = Calls{
		Offered: total.Offered, Answered: waits.count(), Rejected: all.Rejected, Unknown: all.Unknown,
		// A grid that falls behind gets no credit for what it answers after the traffic has stopped.
		PerS: math.Round(float64(waits.count()) / max(plan.Duration.D(), total.Last).Seconds()),
		P50:  Millis(waits.quantile(0.5)), P99: Millis(waits.p99()), P999: Millis(waits.quantile(0.999)), Max: Millis(waits.Max),
		OnTime: math.Floor(1e6*float64(waits.within(100*time.Millisecond))/float64(max(total.Offered, 1))) / 1e6,
		Probes: total.Probed, Rejects: total.History.Rejects,
	}
}

// callSeries lists the seconds of the traffic, and for the outcomes also those until the last one came.
func callSeries(plan *workload.Plan, b BlockSeconds, last time.Duration) (c CallSeries) {
	seconds := int((plan.Duration.D() + time.Second - 1) / time.Second)
	for _, s := range mergeEach(make([]Second, seconds), b.Due, (*Second).merge)[:seconds] {
		c.Answered, c.Max = append(c.Answered, s.Waits.count()), append(c.Max, Millis(s.Waits.Max))
		c.P50, c.P99 = append(c.P50, Millis(s.Waits.quantile(0.5))), append(c.P99, Millis(s.Waits.p99()))
	}
	for _, o := range mergeEach(make([]Outcomes, max(seconds, int(last/time.Second)+1)), b.Came, (*Outcomes).merge) {
		c.AnsweredCame, c.RejectedCame = append(c.AnsweredCame, o.Answered), append(c.RejectedCame, o.Rejected)
	}
	return c
}

func (r *Report) addTraffic(blocks []BlockSeconds) {
	r.Traffic = make([]Block, len(blocks))
	for i := range blocks {
		b := blocks[i].total()
		answered := b.Waits.count()
		r.Traffic[i] = Block{Offered: answered + b.Rejected + b.Unknown, Answered: answered, Rejected: b.Rejected}
		if t := &r.Traffic[i]; answered > 0 {
			t.P50, t.P99, t.Max = new(Millis(b.Waits.quantile(0.5))), new(Millis(b.Waits.p99())), new(Millis(b.Waits.Max))
		}
	}
}

func (r *Report) addMoves(plan *workload.Plan, total *Part) {
	moves := &r.Moves
	*moves = Moves{Each: total.Moves, NotOrdered: total.NotOrdered, Refusals: total.Refused}
	for _, n := range total.Refused {
		moves.Refused += n
	}
	moves.Ordered = len(moves.Each) + moves.Refused
	var stalls, freezes, mirrors []Millis
	cut, outlasted := 0, 0
	for i := range moves.Each {
		m := &moves.Each[i]
		switch m.Phase {
		case "done":
			moves.Done, moves.Bytes = moves.Done+1, moves.Bytes+m.Bytes
		case "aborted":
			moves.Aborted++
		}
		if m.Slowed {
			moves.Slowed++
		}
		if m.Freeze != nil {
			freezes = append(freezes, *m.Freeze)
		}
		if m.Mirror != nil {
			mirrors = append(mirrors, *m.Mirror)
		}
		m.Probed, m.Stall, m.StallCause, m.StallCall = probed(*m, total.Probes), nil, nil, nil
		if stall := Millis(total.Stalls[m.ID]); stall > 0 && measured(plan, *m) {
			m.Stall, stalls = &stall, append(stalls, stall)
			m.StallCall, m.StallCause = total.StallCalls[m.ID], new(total.StallCalls[m.ID].cause())
			if m.Ended.D() >= plan.Duration.D() {
				outlasted++
			} else if m.Ended.D()+afterMove > plan.Duration.D() {
				cut++
			}
		}
	}
	moves.Unmeasured = len(moves.Each) - len(stalls)
	moves.StallP50, moves.StallP99, moves.StallMax = ranked(stalls, 0.5), ranked(stalls, 0.99), ranked(stalls, 1)
	moves.FreezeMax, moves.MirrorMax = ranked(freezes, 1), ranked(mirrors, 1)
	if outlasted > 0 {
		r.note("%d moves outlasted the traffic: their stalls are the longest waits until it stopped", outlasted)
	}
	if cut > 0 {
		r.note("the traffic stopped less than %v after the end of %d measured moves", afterMove, cut)
	}
	if moves.NotOrdered > 0 {
		r.note("%d moves were not ordered, because no service fitted their block", moves.NotOrdered)
	}
}

func probed(m Move, probes []Probe) bool {
	return slices.ContainsFunc(probes, func(p Probe) bool { return p.Address == m.Address && slices.Contains(p.Orders, m.Ordered) })
}

// measured reports whether enough calls went to or from a service, from the order until the end of its
// move or of the traffic, to show a stall.
func measured(plan *workload.Plan, m Move) bool {
	service, _ := plan.Find(m.Address)
	return m.Probed || plan.LeastRate(service, m.Ordered.D(), m.Ended.D()) >= measurableRate
}

// ranked returns a quantile by nearest rank, or nil if there are no values.
func ranked(values []Millis, q float64) *Millis {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return new(values[int(math.Ceil(q*float64(len(values))))-1])
}

func (r *Report) addOrders(total *Part) {
	for _, o := range ordersOf(total.Moves) {
		b := total.Bystanders[o.id]
		before, during := b.Before.p99(), b.During.p99()
		r.Orders = append(r.Orders, OrderReport{Seconds(o.from), Seconds(o.to - o.from), len(o.moves), b.During.count(), Millis(before), Millis(during)})
		r.Moves.SlowestOrder = max(r.Moves.SlowestOrder, Seconds(o.to-o.from))
		if before == 0 || during == 0 {
			continue
		}
		if ratio := rounded(float64(during) / float64(before)); r.BystanderRatio == nil || ratio > *r.BystanderRatio {
			r.BystanderRatio = &ratio
		}
	}
}

func (r *Report) addRelief(s Stayers) {
	calm, troubled := s.Calm.p99(), 0 // seconds, up to the last that was not calm
	r.Series.StayersFrom, r.Series.StayersCalm = Seconds(s.From), Millis(calm)
	for i, waits := range s.Seconds {
		r.Series.StayersP99 = append(r.Series.StayersP99, Millis(waits.p99()))
		if float64(waits.p99()) > reliefFactor*float64(calm) {
			troubled = i + 1
		}
	}
	calledSince := slices.ContainsFunc(s.Seconds[troubled:], func(h Histogram) bool { return h.count() > 0 })
	if calm > 0 && calledSince {
		r.Relief = new(Seconds(time.Duration(troubled) * time.Second))
	}
}

// AddControl completes r with the report of its control.
func (r *Report) AddControl(control *Report) error {
	if !slices.EqualFunc(r.Moves.Each, control.Moves.Each, func(a, b Move) bool { return a.ID == b.ID && a.Ended == b.Ended }) {
		return errors.New("the control is of another run")
	}
	var stalls []Millis
	for i := range r.Moves.Each {
		m := &r.Moves.Each[i]
		m.ControlCall = control.Moves.Each[i].StallCall
		if m.Control = control.Moves.Each[i].Stall; m.Control != nil {
			stalls = append(stalls, *m.Control)
		}
	}
	r.Moves.ControlP99, r.Moves.ControlMax = ranked(stalls, 0.99), ranked(stalls, 1)
	if r.Moves.StallP99 != nil && r.Moves.ControlP99 != nil {
		r.Moves.AboveControl = new(*r.Moves.StallP99 - *r.Moves.ControlP99)
	}
	r.Control = &Control{control.Calls, control.Traffic, control.BystanderRatio, control.Relief, control.Cooled, control.CPUPerCall, control.Series, control.Worst, control.Nodes, control.Hosts}
	for _, note := range control.Notes {
		if !slices.Contains(r.Notes, note) {
			r.note("in the control, %s", note)
		}
	}
	for _, line := range control.Violations {
		r.violate("in the control, " + line)
	}
	return nil
}
