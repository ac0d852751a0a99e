package bench

import (
	"context"
	"time"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

// KeepBusy sends a plan's traffic over and over until ctx ends, so that there is something to look at.
// Nothing is measured or checked.
func KeepBusy(ctx context.Context, plan *workload.Plan, target Target, roundsPerSecond float64) error {
	c, err := dial(ctx, target)
	if err != nil {
		return err
	}
	defer c.Close()
	for session := c.NewSession(); ctx.Err() == nil; {
		t := &traffic{
			clock: clock{time.Now()}, plan: plan, share: workload.Whole, client: c, calls: session,
			checker: history.NewChecker(plan, workload.Whole, roundsPerSecond), recorder: newRecorder(plan, workload.Whole, false),
		}
		t.run(ctx)
	}
	return nil
}
