package handover

import "time"

// A History has how far a leader had applied at its latest ticks, and so turns a follower's index into a time.
type History struct{ marks []mark }

type mark struct {
	index uint64
	at    time.Duration // when that was first seen
}

// Note forgets what lags by more than the span, apart from one mark.
func (h *History) Note(now time.Duration, applied uint64, span time.Duration) {
	if len(h.marks) == 0 || applied > h.marks[len(h.marks)-1].index {
		h.marks = append(h.marks, mark{applied, now})
	}
	for len(h.marks) > 1 && now-h.marks[1].at > span {
		h.marks = h.marks[1:]
	}
}

// Lag returns for how long the leader has been beyond an index. A lag that is longer than the span may be understated, but not below that.
func (h *History) Lag(now time.Duration, applied uint64) time.Duration {
	for _, m := range h.marks {
		if m.index > applied {
			return now - m.at
		}
	}
	return 0
}
