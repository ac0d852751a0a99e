//go:build !linux

package process

import "time"

// threadDelays knows nothing on this system.
type threadDelays struct{}

func (*threadDelays) read() (thread int, delay time.Duration) { return 0, 0 }

func (*threadDelays) close() {}
