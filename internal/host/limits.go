package host

import (
	"time"

	"meridian/internal/sandbox"
)

// stepWork is the fuel that is charged for each message beside its handler.
const stepWork = 1 * sandbox.FuelPerMicrosecond

// fuel returns the fuel that stands for this much of handlers' time.
func fuel(d time.Duration) int64 { return d.Microseconds() * sandbox.FuelPerMicrosecond }

// How a move is paced.
const (
	changesBytes   = 256 << 10 // of one Changes message, and so of what is sent in a freeze
	changesPerMs   = 16        // keys of old journal that a group sends, beyond keeping up with new writes
	beginRecords   = 1024      // that one entry spends on beginning moves: an order of hundreds is spread over many
	maxJournalKeys = 1 << 21
	paceInterval   = 250 * time.Millisecond // between looks at whether the journal is shrinking
	maxSlowdown    = 10                     // steps, each of which halves a service's share
	lingerTime     = 35 * time.Second       // that an old copy is kept for replicas that missed it
)
