package replica

import (
	"cmp"
	"time"

	"meridian/internal/protocol/grid"
)

// backupWaits tells a backup whether it delays a leader's callers (backup/pace.go). It is stricter than the verdict that copies
// follow, since a move may be a cure, and a backup never is. See journal/the-pace-of-a-backup.md.
type backupWaits struct {
	usual      time.Duration
	known      time.Duration // the number of entries of which that is the mean
	total      time.Duration // since the last question
	entries    time.Duration
	askedUntil time.Duration
}

const (
	// The usual wait is the mean of so many entries, and during a backup of so many questions.
	usualEntries   = 1024
	usualQuestions = 16
	// backupSilence is how long after its last question a backup is taken to have ended. It asks none while it makes its cut.
	backupSilence = 5 * time.Second
)

// timeForBackups is called when an entry's results may leave.
func (l *leader) timeForBackups(index uint64, proposed grid.Time) {
	if index > l.first+1 { // the election's entry has the stamp of the one before it, which may be of any age
		l.backupWaits.add(l.r.world.Elapsed(), max(0, l.observations.steady.now().Sub(proposed)))
	}
}

func (w *backupWaits) add(now, wait time.Duration) {
	if now < w.askedUntil {
		w.total, w.entries = w.total+wait, w.entries+1
		return
	}
	w.total, w.entries, w.known = 0, 0, min(w.known+1, usualEntries)
	w.usual += (wait - w.usual) / w.known
}

// ask reports whether the entries since the last question have taken a quarter longer than usual. The load may change during a
// backup. But a longer wait becomes usual only while the backup is at its slowest, or a long one would get used to its own harm.
func (w *backupWaits) ask(now time.Duration, slowest bool) (delayed bool) {
	if w.entries > 0 {
		mean := w.total / w.entries
		w.usual = cmp.Or(w.usual, mean)
		if delayed = mean > w.usual*5/4; slowest || mean < w.usual*2/3 {
			w.usual += (mean - w.usual) / usualQuestions
		}
	}
	w.total, w.entries, w.askedUntil = 0, 0, now+backupSilence
	return delayed
}
