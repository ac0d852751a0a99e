//go:build !linux

package process

import "time"

func afterFunc(d time.Duration, f func()) { time.AfterFunc(d, f) }
