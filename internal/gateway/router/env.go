package router

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// An env is what all parts of a router share.
type env struct {
	cfg    Config
	limits *limits.Router
	world  world.World
	lane   world.Lane
	wall   *world.WallClock
	now    time.Duration // when the lane's current function began
	after  func(time.Duration, func())
	counts counts
}

func (e *env) self() grid.NodeID { return grid.NodeID{Group: grid.Gateways, Index: e.cfg.Gateway} }

// backOff returns the wait that follows one after which something had to be sent again.
func (e *env) backOff(wait time.Duration) time.Duration {
	e.limits.FirstResend.Use()
	return e.limits.LastResend.Clamp(2 * wait)
}
