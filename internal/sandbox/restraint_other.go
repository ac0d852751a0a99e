//go:build !linux

package sandbox

import "time"

func holdProcessor(time.Duration) {}
