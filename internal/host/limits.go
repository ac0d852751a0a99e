package host

import (
	"time"

	"meridian/internal/sandbox"
)

// stepWork is the fuel that is charged for each message beside its handler.
const stepWork = 1 * sandbox.FuelPerMicrosecond

// fuel returns the fuel that stands for this much of handlers' time.
func fuel(d time.Duration) int64 { return d.Microseconds() * sandbox.FuelPerMicrosecond }
