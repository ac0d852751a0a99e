package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"meridian/internal/testing/history"
)

// introduce has every group call every other once, so that their leaders are connected when the traffic starts, as they are in
// a grid that has been running. These calls are checked like all others, and are in no figure.
func (g *Generator) introduce(ctx context.Context) error {
	t := g.traffic
	calls, ctx := errgroup.WithContext(ctx)
	for _, bursts := range g.Plan.Introductions() {
		calls.Go(func() error {
			for _, b := range bursts {
				f, caller := &history.Flight{Burst: b}, &g.Plan.Services[b.Caller]
				method, body := t.checker.Send(f)
				reply, err := callUntilTaken(ctx, t.calls.Call, caller.AddressOf(b.Instance), method, body)
				if err != nil {
					return fmt.Errorf("having group %d call the others: %w", caller.Group, err)
				}
				t.checker.Replied(f, reply.Body)
			}
			return nil
		})
	}
	return calls.Wait()
}
