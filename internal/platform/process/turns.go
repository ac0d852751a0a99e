package process

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Go has no priorities: it lets a goroutine keep its processor for 10 ms, and takes those that are ready in turn. On one or two
// cores a copy, a checkpoint and a compaction would each take as much time as all calls together. So they work in short stints, and
// begin one only while no entry is being applied. They keep a ninth of a core that is never idle, so that they end, and a third
// while callers are waiting for them (Hurry). See journal/background-turns.md.
const (
	// With more cores than this, a call finds a free one.
	fewCores = 2
	// A stint is as short as this while there is idle time.
	shortestStint = 250 * time.Microsecond
	// With a second core, which takes in frames meanwhile, it is this long. Each pause there costs two changes of thread.
	shortestStintOfTwo = time.Millisecond
	// Go would take the processor away after this long anyway.
	longestStint = 10 * time.Millisecond
	// longestRest is how long background work waits for idle time. Its next stint is an eighth of its rest.
	longestRest  = 32 * time.Millisecond
	restPerStint = 8
	// In a hurry it doesn't wait for that, and its stint is half of its rest.
	hurriedRestPerStint = 2
	// With a second core a yield returns at once, so there it does wait, for this long.
	hurriedRestOfTwo = 4 * time.Millisecond
	// hurryTime outlasts the pause between two pages of a copy.
	hurryTime = 200 * time.Millisecond
)

// turns shares a few cores between entries and background work.
type turns struct {
	born        time.Time
	few, two    bool                // cores
	helpers     *semaphore.Weighted // of Beside, which get a quarter of the cores
	stintEndsAt atomic.Int64        // since born
	hurriedTo   atomic.Int64

	mu        sync.Mutex
	computing int           // lanes
	idle      chan struct{} // to close when none is, or nil if nobody waits
}

var theTurns = sync.OnceValue(func() *turns {
	cores := runtime.GOMAXPROCS(0)
	return &turns{born: time.Now(), few: cores <= fewCores, two: cores == 2, helpers: semaphore.NewWeighted(int64(cores+1) / 4)}
})

// GiveTurn lets calls go first. Background work calls it every 100 µs or so, and must hold no lock that they need.
func GiveTurn() { theTurns().give(false) }

// ShareTurn is GiveTurn for work that has a pace of its own, and must keep it even on a full core. It waits for no idle time.
func ShareTurn() { theTurns().give(true) }

// Hurry says that for the next moment callers are waiting for background work, which then no longer waits for idle time.
func Hurry() { theTurns().hurry() }

// Hurry serves world.Hurry.
func (*World) Hurry() { Hurry() }

func (t *turns) now() int64 { return int64(time.Since(t.born)) }

func (t *turns) hurry() { t.hurriedTo.Store(t.now() + int64(hurryTime)) }

func (t *turns) give(hurried bool) {
	if !t.few {
		return
	}
	if began := t.now(); began >= t.stintEndsAt.Load() {
		if yield()(); t.rest(began, hurried) && !t.two {
			yield()() // the entry's results leave first
			t.stintEndsAt.Store(t.now() + int64(shortestStint))
		}
	}
}

func (t *turns) shortestStint() time.Duration {
	if t.two {
		return shortestStintOfTwo
	}
	return shortestStint
}

// rest ends a pause that began with a yield, and sets the next stint. It reports whether it has waited for the last entry to end.
func (t *turns) rest(began int64, hurried bool) (idle bool) {
	divisor := time.Duration(hurriedRestPerStint)
	if !hurried && began >= t.hurriedTo.Load() {
		idle, divisor = t.awaitIdle(longestRest-time.Duration(t.now()-began)), restPerStint
	} else if t.two {
		idle = t.awaitIdle(hurriedRestOfTwo - time.Duration(t.now()-began))
	}
	now := t.now()
	t.stintEndsAt.Store(now + int64(min(max(time.Duration(now-began)/divisor, t.shortestStint()), longestStint)))
	return idle
}

func (t *turns) awaitIdle(limit time.Duration) bool {
	t.mu.Lock()
	if t.computing > 0 && t.idle == nil {
		t.idle = make(chan struct{})
	}
	idle := t.idle
	t.mu.Unlock()
	if idle == nil {
		return false
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-idle:
		return true
	case <-timer.C:
		return false
	}
}

// compute counts a lane that begins to apply entries, or with -1 one that has no more.
func (t *turns) compute(lanes int) {
	if !t.few {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.computing += lanes; t.computing == 0 && t.idle != nil {
		close(t.idle)
		t.idle = nil
	}
}

// Beside serves world.Beside.
func (*World) Beside(a, b func()) {
	t := theTurns()
	if !t.helpers.TryAcquire(1) {
		a()
		b()
		return
	}
	defer t.helpers.Release(1)
	var other sync.WaitGroup
	other.Go(b)
	a()
	other.Wait()
}
