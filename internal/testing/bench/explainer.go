package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

const (
	// explainAfter is the age at which a slow call is explained while the traffic goes on. Busy nodes remember their
	// timelines for a minute or less. Asking sooner would load the grid during the order, and about calls that longer
	// ones are about to replace.
	explainAfter = 15 * time.Second
	explainEvery = 3 * time.Second
	maxExplained = 100 // in each explainEvery; one costs its gateway about 4 ms
	// explainTime bounds the asking about all calls together, after the traffic. The longest waits are asked about first.
	explainTime = 20 * time.Second
)

// An explainer asks the grid about slow calls, and keeps the answers.
type explainer struct {
	g     *Generator
	known map[callKey][]Share
}

// A callKey tells the slow calls of one generator apart.
type callKey struct {
	due     Seconds
	wait    Millis
	address string
}

func (c *SlowCall) key() callKey { return callKey{c.Due, c.Wait, c.Address} }

// keepUp explains, one at a time, the calls that the report would name if the run ended now.
func (x *explainer) keepUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, explainEvery)
	defer cancel()
	t, p := x.g.traffic, &Part{Moves: x.g.reportedMoves(nil)}
	p.findSlowCalls(x.g.Plan, t.recorder)
	old := slices.DeleteFunc(x.unknown(p), func(c *SlowCall) bool { return t.now() < c.Due.D()+explainAfter })
	_ = x.ask(ctx, old[:min(len(old), maxExplained)], 1) // what is left is asked about again
}

// finish gives a part's slow calls their explanations. One that the grid says nothing about stays unexplained.
func (x *explainer) finish(ctx context.Context, p *Part) {
	ctx, cancel := context.WithTimeout(ctx, explainTime)
	defer cancel()
	if err := x.ask(ctx, x.unknown(p), 8); err != nil {
		x.g.Say("some slow calls stay unexplained: %v", err)
	}
	for _, c := range p.slowCalls() {
		if shares, ok := x.known[c.key()]; ok {
			c.setShares(slices.Clone(shares)...)
		}
	}
}

func (p *Part) slowCalls() []*SlowCall {
	return slices.AppendSeq(slices.Concat(p.Worst, p.Usual), maps.Values(p.StallCalls))
}

// unknown returns a part's slow calls that have no explanation yet, the longest first. One burst may set many moves' stalls.
func (x *explainer) unknown(p *Part) []*SlowCall {
	calls := map[callKey]*SlowCall{}
	for _, c := range p.slowCalls() {
		if _, ok := x.known[c.key()]; !ok {
			calls[c.key()] = c
		}
	}
	return longestFirst(slices.Collect(maps.Values(calls)))
}

func (x *explainer) ask(ctx context.Context, calls []*SlowCall, atOnce int) error {
	answers := make([]*apiv1.Explanation, len(calls))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, c := range calls {
		request := &apiv1.ExplainRequest{
			Address: c.Address, Start: timestamppb.New(x.g.traffic.start.Add(c.Due.D() + c.late)), Wait: durationpb.New(c.Wait.D() - c.late),
		}
		for _, chain := range c.Onward {
			request.Onward = append(request.Onward, &apiv1.CallChain{Addresses: chain})
		}
		asking.Go(func() (err error) {
			answers[i], err = insist(ctx, explainTime, x.g.admin.Grid().Explain, request)
			return err
		})
	}
	err := asking.Wait()
	for i, c := range calls {
		for _, s := range answers[i].GetShares() {
			x.known[c.key()] = append(x.known[c.key()], Share{s.Stage, s.Node, s.Detail, Millis(s.Time.AsDuration())})
		}
	}
	return err
}
