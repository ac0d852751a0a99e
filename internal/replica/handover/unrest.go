package handover

import (
	"time"

	"meridian/internal/platform/limits"
)

const (
	// calmLeaders may take office within forgetWindows. Each further one is slower to give way, by unrestSteps.
	calmLeaders = 2
	unrestSteps = 3
)

// Unrest has the times at which a replica has seen its group's latest leaders take office, the last first.
//
// All peers send again to a new leader, which makes it slow for a while, whoever it is. A backoff that is passed on doesn't
// outlive an election, or a hand-over for another reason. So each replica also counts for itself. See journal/bugs/S630-a-hand-over-swamped-its-leader.md.
type Unrest [calmLeaders + 3]time.Duration

// Note takes a time after 0.
func (u *Unrest) Note(now time.Duration) {
	copy(u[1:], u[:])
	u[0] = now
}

// Backoff returns the least that a leader is to have now.
func (u *Unrest) Backoff(now time.Duration, l *limits.Replica) (steps int) {
	for _, at := range u[calmLeaders:] {
		if at != 0 && now-at < forgetWindows*l.DelayWindow.Get() {
			steps += unrestSteps
		}
	}
	return steps
}
