package roles

import (
	"time"

	"meridian/internal/platform/limits"
)

// A Lease is a follower's record of its role.
type Lease struct {
	Limits *limits.CatchUp
	Role   Role

	until     time.Duration
	restUntil time.Duration // before which it doesn't keep
	servedAt  time.Duration // when a delta last came, or it began to keep
}

// Term returns how long a role lasts. That is long enough for an election, so that a lost leader doesn't wake all keepers.
func Term(l *limits.CatchUp) time.Duration { return l.Patience.Get() / 2 }

// Grant takes the leader's word.
func (l *Lease) Grant(now time.Duration, role Role) { l.Role, l.until = role, now+Term(l.Limits) }

// Rest has the follower run its entries for a while, whatever it is told.
func (l *Lease) Rest(now, lasts time.Duration) { l.restUntil = max(l.restUntil, now+lasts) }

// Served notes that the follower has begun to keep, or that a delta is on its way.
func (l *Lease) Served(now time.Duration) { l.servedAt = now }

// Keeps reports whether the follower should. One that gets no deltas gives up, or its group would count on a state that is ever older.
func (l *Lease) Keeps(now time.Duration, keeping bool) bool {
	if keeping && l.Limits.Patience.Reached(now-l.servedAt-l.Limits.Lag.Get()) {
		l.Rest(now, l.Limits.Patience.Get())
	}
	return l.Role.Keeps && l.restUntil <= now && now < l.until
}
