package budgets

import "time"

// loadMemory is over about how long a Load is averaged. It outlasts the pause between two bursts of calls.
const loadMemory = 500 * time.Millisecond

// A Load is the share of a core that a group's calls have lately taken. It is counted in fuel, so all replicas agree on it,
// and nothing else that they do adds to it.
type Load struct {
	RecentMicros int64 // of work, which fades as time passes
}

// Add takes the work of an entry, and the time since the one before it.
func (l *Load) Add(work, elapsed time.Duration) {
	kept := loadMemory - min(elapsed, loadMemory)
	l.RecentMicros = l.RecentMicros*kept.Microseconds()/loadMemory.Microseconds() + work.Microseconds()
}

// Permille returns the share in thousandths.
func (l *Load) Permille() uint32 { return uint32(l.RecentMicros / loadMemory.Milliseconds()) }
