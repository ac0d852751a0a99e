package localgrid

import (
	"context"
	"errors"
	"syscall"
	"time"

	"meridian/internal/platform/process"
)

const (
	throttlePeriod = 100 * time.Millisecond
	throttleQuota  = 10 * time.Millisecond
)

// Throttle lets the node run for 10 ms in each 100, as a container's CPU quota would, and returns when ctx ends.
// It outlasts a restart, and leaves a paused node paused.
func (n *Node) Throttle(ctx context.Context) error {
	// Each replica has its own part of the period, as on a machine of its own. Two throttles of one node coincide.
	offset := time.Duration(n.ID.Index) * (throttleQuota + throttleQuota/3)
	for {
		err := n.signal(syscall.SIGSTOP)
		process.Sleep(ctx, time.Until(time.Now().Add(-offset).Truncate(throttlePeriod).Add(throttlePeriod+offset)))
		if err = errors.Join(err, n.continueUnlessPaused()); err != nil || !process.Sleep(ctx, throttleQuota) {
			return err
		}
	}
}

func (n *Node) continueUnlessPaused() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if pid := n.pid(); pid > 0 && !n.paused {
		if err := syscall.Kill(pid, syscall.SIGCONT); !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}
