//go:build !linux

package process

import "time"

func (c realClocks) sinceBoot() time.Duration { return time.Since(c.born) }
