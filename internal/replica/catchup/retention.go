package catchup

import (
	"time"

	"meridian/internal/platform/limits"
)

// A Retention decides how much of its history a replica keeps: that of CatchUp.Memory, or more for a peer that is away. A machine
// takes longer than that to restart, and would be sent each service whole that has changed at all.
type Retention struct {
	Limits *limits.CatchUp

	saved []savedAt // the checkpoints that the history may have, oldest first
	last  Holdings

	levelAt     time.Duration // when every replica's log last was
	from        time.Duration // the time from which Memory counts back
	heldUntil   time.Duration // for one that is back, and may wait for a sender
	unheldUntil time.Duration
}

type savedAt struct {
	index uint64
	at    time.Duration
}

// Holdings are what a Retention goes by.
type Holdings struct {
	Checkpoint uint64
	Commit     uint64
	Floor      uint64 // that every replica's log reaches
	Freed      uint64 // the last checkpoint that has dropped a space. The history may hold that service, whose room is due back (D36)
	CutOff     bool   // it knows no leader, so it may be the one that is away, whatever its last figures say
	Large      bool   // the state is worth more than the least history. A smaller one is sooner sent whole
}

// Step is called about once a second, and returns the index up to which changes are to be forgotten.
func (k *Retention) Step(now time.Duration, h Holdings) (upTo uint64) {
	memory := &k.Limits.Memory
	if h.Freed != k.last.Freed || len(k.saved) == 0 { // the history that a start finds may hold anything
		k.unheldUntil = now + 2*memory.Get() // by then all up to this checkpoint is forgotten
	}
	if n := len(k.saved); n == 0 || k.saved[n-1].index < h.Checkpoint {
		k.saved = append(k.saved, savedAt{h.Checkpoint, now})
	}
	if h.Floor >= k.last.Commit && !h.CutOff {
		if k.Limits.Lag.Exceeded(now - k.levelAt) {
			k.heldUntil = now + memory.Get()
		}
		if k.levelAt = now; now >= k.heldUntil {
			k.from = now
		}
	}
	k.last = h
	from := k.from
	if !h.Large || now < k.unheldUntil && !h.CutOff || k.Limits.Absence.Exceeded(now-from) {
		from = now
	}
	for len(k.saved) > 1 && memory.Reached(from-k.saved[1].at) {
		k.saved = k.saved[1:]
	}
	if memory.Reached(from - k.saved[0].at) {
		return k.saved[0].index
	}
	return 0
}
