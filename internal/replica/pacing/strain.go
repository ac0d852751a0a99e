package pacing

import (
	"math/bits"
	"time"
)

// A Strain tells a leader whether its group has lost capacity, and how long its inputs then wait.
//
// A majority must run each entry. So a group that is missing replicas goes at the pace of a follower that it could otherwise have
// spared, and what it is sent piles up ahead of its log, where no mailbox shows it. Unlike a pause or an election, that lasts
// until the replicas are back. The leader first spares that follower what it can, and then has calls refused.
// See journal/a-weak-majority.md.
//
// It counts its leader's ticks, and not time, so a leader that was paused finds none. The zero value has seen no tick.
type Strain struct {
	held       uint32             // a bit for each of the last ticks
	verified   [strainTicks]int64 // bytes, in each of them
	ticks      int
	spareUntil int // a tick
	spareFor   int // ticks
	strained   bool
}

const (
	// strainTicks is how far back a Strain looks.
	strainTicks = 20
	// Sparing begins when entries were held at so many of those.
	sparingHeld = 5
	// It may end the holding, so it goes on for a while. It slows every call, and the cause may have been a hiccup. So that
	// while is short at first, and grows each time that the holding comes back.
	leastSpared, mostSpared, sparedGrowth = 2 * strainTicks, 32 * strainTicks, 4
	// A strain begins when they were held at so many, and ends when they were at none.
	strainedHeld = 15
)

// Tick takes whether the group is missing replicas, whether its next entry waits for the others, and the bytes of log that
// have been verified since the last tick.
func (s *Strain) Tick(missing, held bool, verified int64) {
	if s.held = s.held << 1 & (1<<strainTicks - 1); missing && held {
		s.held |= 1
	}
	s.verified[s.ticks%strainTicks] = verified
	s.ticks++
	n := bits.OnesCount32(s.held)
	s.strained = n >= strainedHeld || s.strained && n > 0
	switch {
	case !missing:
		s.spareUntil = min(s.spareUntil, s.ticks)
		return
	case n < sparingHeld:
		return
	case s.spareFor == 0 || s.ticks-s.spareUntil > mostSpared:
		s.spareFor = leastSpared
	case !s.Sparing():
		s.spareFor = min(sparedGrowth*s.spareFor, mostSpared)
	}
	s.spareUntil = s.ticks + s.spareFor
}

// Sparing reports whether the slowest follower is to have as little to do as can be.
func (s *Strain) Sparing() bool { return s.ticks < s.spareUntil }

// Strained reports whether that has not been enough.
func (s *Strain) Strained() bool { return s.strained }

// Wait returns how long an input will wait behind so many bytes, at the pace of the last ticks.
func (s *Strain) Wait(ahead int64, tick time.Duration) time.Duration {
	var done int64
	for _, bytes := range s.verified {
		done += bytes
	}
	const longest = 64 // windows, for a group that stands still
	window := time.Duration(min(s.ticks, strainTicks)) * tick
	return time.Duration(min(float64(ahead)/float64(done+1), longest) * float64(window))
}
