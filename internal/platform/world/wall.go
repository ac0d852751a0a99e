package world

import (
	"sync"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// A WallClock is a node's wall clock without its brief steps. When the world's Now jumps against its Elapsed, a
// WallClock goes on by Elapsed, and follows only if the clock stays at its new setting for StepDelay. So a clock
// that is wrong for a moment has no effect, and one that has been put right is followed after that delay.
//
// No promise rests on this: a node that starts with a wrong clock has nothing to compare it with.
// A WallClock may be read from any goroutine, and should be read every few seconds.
type WallClock struct {
	world  World
	limits *limits.Clock

	mu        sync.Mutex
	followed  time.Duration // the wall time less Elapsed, by the setting that is followed
	latest    time.Duration // the same, just after the latest step
	steppedAt time.Duration
}

// NewWallClock starts at the time that the world shows.
func NewWallClock(w World, limits *limits.Clock) *WallClock {
	setting := time.Duration(w.Now()) - w.Elapsed()
	return &WallClock{world: w, limits: limits, followed: setting, latest: setting}
}

// Now returns the time. It can still be wrong, and can still jump either way.
func (c *WallClock) Now() grid.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed := c.world.Elapsed()
	setting := time.Duration(c.world.Now()) - elapsed
	if c.limits.MaxDrift.Exceeded((setting - c.latest).Abs()) {
		c.latest, c.steppedAt = setting, elapsed
	}
	if !c.limits.MaxDrift.Exceeded((setting - c.followed).Abs()) || c.limits.StepDelay.Reached(elapsed-c.steppedAt) {
		c.followed = setting
	}
	return grid.Time(elapsed + c.followed)
}
