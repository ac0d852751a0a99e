package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian/internal/testing/workload"
	"meridian/internal/tracing/stall"
)

const (
	worstWaits = 80 // that a report explains, beside the stalls
	// inGenerator is the stage of a call that is due, and has not been sent.
	inGenerator = "generator"
)

// A SlowCall is one wait, with the grid's account of it. The wait is the generator's own measurement.
type SlowCall struct {
	Due     Seconds    `json:"due_s"`
	Wait    Millis     `json:"wait_ms"`
	Address string     `json:"address"`          // that the generator called
	Onward  [][]string `json:"onward,omitempty"` // the chains of calls that this service was driven to make
	Cause   string     `json:"cause"`            // the stage that took most time
	Shares  []Share    `json:"shares"`           // the largest first; they add up to the wait

	late time.Duration // in being sent
}

// A Share is the part of a wait that had one cause.
type Share struct {
	Stage  string `json:"stage"`
	Node   string `json:"node,omitempty"`
	Detail string `json:"detail,omitempty"`
	Time   Millis `json:"ms"`
}

func slowCallOf(plan *workload.Plan, b traced) *SlowCall {
	c := &SlowCall{Due: Seconds(b.due), Wait: Millis(b.wait), late: b.late}
	if b.caller == workload.Client {
		c.Address, b.callees = plan.Services[b.callees[0]].Address, b.callees[1:]
	} else {
		c.Address = plan.Services[b.caller].Address
	}
	for callees := range slices.Chunk(b.callees, b.depth) {
		var chain []string
		for _, callee := range callees {
			chain = append(chain, plan.Services[callee].Address)
		}
		c.Onward = append(c.Onward, chain)
	}
	c.setShares(Share{Stage: string(stall.Unexplained), Detail: "the grid was not asked in time", Time: Millis(b.wait - b.late)})
	return c
}

// setShares takes the shares of the time after the call was sent.
func (c *SlowCall) setShares(shares ...Share) {
	c.Shares = append(shares, Share{Stage: inGenerator, Detail: "sent late", Time: Millis(c.late)})
	slices.SortStableFunc(c.Shares, func(a, b Share) int { return cmp.Compare(b.Time, a.Time) })
	c.Cause = c.stages()[0].Stage
}

// cause takes nil for a call that was not traced.
func (c *SlowCall) cause() string {
	if c == nil {
		return string(stall.Unexplained)
	}
	return c.Cause
}

// stages adds up the shares of each stage, the largest first. Each has the node and detail of its largest share.
func (c *SlowCall) stages() (stages []Share) {
	for _, s := range c.Shares {
		if i := slices.IndexFunc(stages, func(sum Share) bool { return sum.Stage == s.Stage }); i >= 0 {
			stages[i].Time += s.Time
		} else {
			stages = append(stages, s)
		}
	}
	slices.SortStableFunc(stages, func(a, b Share) int { return cmp.Compare(b.Time, a.Time) })
	return stages
}

// findSlowCalls finds each move's stall, and picks from the trace the call that set it, and the worst waits of the run.
func (p *Part) findSlowCalls(plan *workload.Plan, r *recorder) {
	p.Stalls, p.StallCalls = map[uint64]time.Duration{}, map[uint64]*SlowCall{}
	for _, m := range p.Moves {
		service, _ := plan.Find(m.Address)
		p.Stalls[m.ID] = r.longest(service, m.Ordered.D(), m.Ended.D()+afterMove)
		if b, ok := r.find(service, m.Ordered.D(), m.Ended.D()+afterMove, p.Stalls[m.ID]); ok {
			p.StallCalls[m.ID] = slowCallOf(plan, b)
		}
	}
	var calls []*SlowCall
	for _, b := range r.worstOfEachSecond() {
		calls = append(calls, slowCallOf(plan, b))
	}
	p.Worst = worstApart(calls)
}

// worstApart returns the longest waits, leaving out any that overlaps a longer one, as it probably had the
// same cause.
func worstApart(calls []*SlowCall) []*SlowCall {
	worst := []*SlowCall{}
	for _, c := range longestFirst(calls) {
		overlaps := func(o *SlowCall) bool { return c.Due.D() < o.Due.D()+o.Wait.D() && o.Due.D() < c.Due.D()+c.Wait.D() }
		if len(worst) < worstWaits && !slices.ContainsFunc(worst, overlaps) {
			worst = append(worst, c)
		}
	}
	return worst
}

func longestFirst(calls []*SlowCall) []*SlowCall {
	return slices.SortedStableFunc(slices.Values(calls), func(a, b *SlowCall) int { return cmp.Compare(b.Wait, a.Wait) })
}

// summarise gives a line with the stages, and one for each of the largest shares.
func (c *SlowCall) summarise(line func(label, format string, args ...any)) {
	if c == nil {
		return
	}
	var stages []string
	for _, s := range c.stages() {
		if s.Time >= c.Wait/50 {
			stages = append(stages, s.Stage+" "+durationText(s.Time))
		}
	}
	line("", "due at %.3f s: %s", c.Due.D().Seconds(), strings.Join(stages, ", "))
	for _, s := range c.Shares[:min(len(c.Shares), 3)] {
		if s.Time >= c.Wait/10 {
			line("", "  %8s  %v", durationText(s.Time), s)
		}
	}
}

func (s Share) String() string {
	text := s.Stage
	if s.Node != "" {
		text += " on " + s.Node
	}
	if s.Detail != "" {
		text = fmt.Sprintf("%s: %s", text, s.Detail)
	}
	return text
}
