package process

import (
	"context"
	"time"
)

// Sleep is for code that has a goroutine of its own, and no lane. It reports whether ctx has outlasted d.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
