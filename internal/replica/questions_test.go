package replica

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// A steppedLane runs its work in order, on a clock that only that work and its timers move.
type steppedLane struct {
	now    time.Duration
	queue  []func()
	timers []func()
}

func (l *steppedLane) Do(f func()) { l.queue = append(l.queue, f) }

func (l *steppedLane) After(d time.Duration, f func()) {
	due := l.now + d
	l.timers = append(l.timers, func() { l.now = max(l.now, due); f() })
}

func (l *steppedLane) run() {
	for len(l.queue)+len(l.timers) > 0 {
		from := &l.queue
		if len(l.queue) == 0 {
			from = &l.timers
		}
		f := (*from)[0]
		*from = (*from)[1:]
		f()
	}
}

// questioning has questions that each take 10 ms to answer.
type questioning struct {
	steppedLane
	questions questionQueue
	answered  []uint64
}

func newQuestioning() *questioning {
	q := new(questioning)
	q.questions = questionQueue{lane: q, elapsed: func() time.Duration { return q.now }, limits: &limits.Default().Replica}
	return q
}

func (q *questioning) ask(account string, id uint64, patience time.Duration) {
	answer := func() { q.now, q.answered = q.now+10*time.Millisecond, append(q.answered, id) }
	q.Do(func() {
		q.questions.add(&control.Question{Asker: &control.Asker{Account: account, Id: id, PatienceNanos: int64(patience)}}, answer, func(*control.Report) {})
	})
}

func TestOneAccountsQuestionsHoldUpNeitherEntriesNorOtherAccounts(t *testing.T) {
	q := newQuestioning()
	for id := range uint64(100) {
		q.ask("acme", 1000+id, time.Hour)
	}
	q.ask("zeta", 1, time.Hour)
	q.ask("", 2, time.Hour)
	var entryAt time.Duration
	q.Do(func() { entryAt = q.now })
	q.run()
	if entryAt > 10*time.Millisecond || slices.Index(q.answered, 2) > 1 || slices.Index(q.answered, 1) > 2 || len(q.answered) != 102 {
		t.Errorf("an entry waited %v, and the answers were %v", entryAt, q.answered)
	}
	if q.now < 4*time.Second {
		t.Errorf("a second of tenants' answers took all of %v", q.now)
	}
}

func TestCopiesAndQuestionsThatNobodyWaitsForAreDropped(t *testing.T) {
	q := newQuestioning()
	q.ask("", 1, time.Hour)
	q.ask("", 2, 5*time.Millisecond)
	q.ask("", 3, time.Hour)
	q.ask("", 3, time.Hour)
	if q.run(); !slices.Equal(q.answered, []uint64{1, 3}) || q.questions.bytes != 0 || len(q.questions.byID) != 0 {
		t.Errorf("the answers were %v, and %d bytes are left", q.answered, q.questions.bytes)
	}
}
