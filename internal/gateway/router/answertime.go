package router

import (
	"cmp"
	"time"
)

// A group with slow disks or busy cores takes long over every call, however few it is sent. That time is no queue, and
// sending less doesn't shorten it. So the windows (window.go, large.go) allow for it. See journal/bugs/S961-a-backlog-crawled-to-a-slow-group.md.

// An answerTime has a group's quickest answer since the last survey, and that of the interval before; 0 for none.
type answerTime struct{ recent, older time.Duration }

// note takes how long an attempt took, and the wait that its service has reported. That is only an estimate, so it takes off half at most.
func (a *answerTime) note(took, wait time.Duration) {
	took = max(1, took-wait, took/2)
	a.recent = min(took, cmp.Or(a.recent, took))
}

func (a *answerTime) age() { a.recent, a.older = 0, a.recent }

func (a *answerTime) least() time.Duration {
	return min(cmp.Or(a.older, a.recent), cmp.Or(a.recent, a.older))
}
