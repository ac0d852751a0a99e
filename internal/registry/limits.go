package registry

import (
	"math"
	"time"
)

// All of these decide what the registry does, so every replica must have the same.

// Times, on the registry's own clock.
const (
	tickEvery = 250 * time.Millisecond // between entries, while any deadline runs
	maxTick   = time.Second            // the most that one entry moves the clock

	silentAfter = 2 * time.Second  // a group that acknowledges nothing is given no new work
	stuckAfter  = 5 * time.Second  // a move that doesn't get on shows in the status
	maxIdle     = 30 * time.Second // a move that doesn't get on is aborted
	maxFrozen   = 3 * time.Second  // a move whose service is frozen is aborted
	maxCompile  = time.Minute      // for a group to compile a module
	leftWait    = time.Second      // for the source's figure for the freeze, before a move is done without it
	ownerWait   = 20 * time.Second // for an owner to acknowledge a command's rows
	othersWait  = time.Second      // for all other groups to
)

// laneSizes is the room for moves at each group, for those that leave and those that arrive together.
var laneSizes = [...]struct {
	moveBytes    int64 // a move goes in the first lane that takes its size
	slots, bytes int64
}{
	{moveBytes: 16 << 20, slots: 64, bytes: 256 << 20},
	{moveBytes: 256 << 20, slots: 8, bytes: 512 << 20},
	{moveBytes: math.MaxInt64, slots: 1, bytes: math.MaxInt64}, // two would only share one disk and one link
}

// Bounds on what the registry takes in and keeps.
const (
	maxBatch        = 50_000 // services or moves, in one command or one answer
	maxServices     = 1 << 20
	maxActiveMoves  = 50_000
	maxEndedMoves   = 100_000
	maxPending      = 4096
	maxAskers       = 4 // of one pending command
	maxMemos        = 100_000
	maxMemoBytes    = 64 << 20
	maxAuditRecords = 100_000
	maxTokens       = 10_000
	maxModuleBytes  = 1 << 30 // of all modules
	maxNameBytes    = 256     // of a key, a subject, a token's id or a replica's address

	rowsPerMessage  = 4096
	maxBacklogBytes = 32 << 20 // to one group; beyond it the group is sent only what it has to act on
)
