package process

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Go has no priorities: it lets a goroutine keep its processor for 10 ms, and takes those that are ready in turn. On one or two
// cores a copy, a checkpoint and a compaction would each take as much time as all calls together. So they stand in one line, work in
// short stints, and begin one only while entries and the collector leave a core free. If that starves them, they all together get a ninth of the
// time, so that they end, or a third while somebody waits for one of them. See journal/background-turns.md and journal/idle-cores.md.
const (
	// With more cores than this, a call finds a free one.
	fewCores = 2
	// idleStint is how long a call that comes to an idle core may have to wait.
	idleStint = 80 * time.Microsecond
	// longStint is for starved work.
	longStint = time.Millisecond
	// patience is how much rest may gather, beyond what the stints have made up for, before work is starved. It outlasts the backlog
	// of a burst or a collection, which would otherwise drain slowly just when calls wait longest.
	patience        = 100 * time.Millisecond
	hurriedPatience = 2 * time.Millisecond
	// A stint makes up for a rest that is so many times as long.
	restPerStint        = 8
	hurriedRestPerStint = 2
	// A collection takes a quarter of the time from calls until it ends, and whatever is idle. So it goes before background
	// work, which looks this often whether it has ended.
	collectionPoll = time.Millisecond
	// hurryTime outlasts the pause between two pages of a copy.
	hurryTime = 200 * time.Millisecond
)

// turns shares a few cores between entries and background work. Its times are since born.
type turns struct {
	born        time.Time
	cores       int
	helpers     *semaphore.Weighted // of Beside, which get a quarter of the cores
	collecting  func() bool
	crowded     func() bool
	sweeps      sweepWatch
	stintEndsAt atomic.Int64
	hurriedTo   atomic.Int64
	hurried     chan struct{} // wakes the first of those that wait

	line   chan struct{} // held by the first of those that wait
	rested time.Duration // belongs to that one: see patience

	waiting   pausingClock // stands still while anybody waits in line
	computing pausingClock // and this one while a lane applies entries

	mu   sync.Mutex
	idle chan struct{} // to close when none does, or nil if nobody waits
}

// A pausingClock stands still while anybody holds it.
type pausingClock struct {
	mu        sync.Mutex
	holders   int
	heldSince time.Duration
	held      time.Duration // before that
}

// count adds a holder, or with -1 takes one away. It returns how many there are then.
func (c *pausingClock) count(now time.Duration, holders int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders > 0 {
		c.held += now - c.heldSince
	}
	c.holders, c.heldSince = c.holders+holders, now
	return c.holders
}

func (c *pausingClock) read(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders > 0 {
		now = c.heldSince
	}
	return now - c.held
}

func newTurns(cores int) *turns {
	return &turns{
		born: time.Now(), cores: cores, collecting: collecting, crowded: func() bool { return crowded(cores) }, helpers: semaphore.NewWeighted(int64(cores+1) / 4),
		line: make(chan struct{}, 1), hurried: make(chan struct{}, 1),
	}
}

var theTurns = sync.OnceValue(func() *turns { return newTurns(runtime.GOMAXPROCS(0)) })

// GiveTurn lets calls go first. Background work calls it every 100 µs or so, and must hold no lock that they need.
func GiveTurn() {
	if t := theTurns(); t.stintIsOver() {
		if t.cores == 1 {
			t.await(yield())
		} else {
			t.await(stepAside)
		}
	}
}

// GiveTurn serves world.GiveTurn.
func (*World) GiveTurn() { GiveTurn() }

// GiveTurnUnlessHurried is for the sending of what other background work has made. In a hurry that work's own third is limit enough.
func GiveTurnUnlessHurried() {
	if t := theTurns(); !t.inHurry(t.now()) {
		GiveTurn()
	}
}

// Hurry says that for the next moment callers are waiting for background work, which then has a third of the time at once.
func Hurry() { theTurns().hurry() }

// Hurry serves world.Hurry.
func (*World) Hurry() { Hurry() }

// SpareClock serves world.SpareClock.
func (*World) SpareClock() time.Duration {
	return theTurns().spareClock()
}

// BetweenEntries serves world.BetweenEntries.
func (*World) BetweenEntries() time.Duration {
	t := theTurns()
	return t.computing.read(t.now())
}

func (t *turns) now() time.Duration { return time.Since(t.born) }

func (t *turns) hurry() {
	if now := t.now(); t.hurriedTo.Swap(int64(now+hurryTime)) <= int64(now) {
		select {
		case t.hurried <- struct{}{}:
		default:
		}
	}
}

func (t *turns) inHurry(now time.Duration) bool { return int64(now) < t.hurriedTo.Load() }

// stintIsOver lets a stint go on while the other core is idle. That takes in frames, and a pause would only wake it, and move the work there.
func (t *turns) stintIsOver() bool {
	if t.cores > fewCores {
		return false
	}
	now := t.now()
	over := int64(now) >= t.stintEndsAt.Load()
	if over && t.cores > 1 && !t.crowded() {
		t.stintEndsAt.Store(int64(now + idleStint))
		return false
	}
	return over
}

// await returns when the caller's next stint begins.
func (t *turns) await(yield func()) {
	t.line <- struct{}{}
	t.waiting.count(t.now(), 1)
	defer func() {
		t.waiting.count(t.now(), -1)
		<-t.line
	}()
	for since := t.now(); ; {
		yield() // frames are taken in, and the last entry's results leave
		now, idle := t.now(), t.nextIdle()
		limit, ratio := t.terms(now)
		since = min(max(since, time.Duration(t.stintEndsAt.Load())), now) // another's stint is no rest
		t.rested, since = min(t.rested+now-since, limit+ratio*longStint), now
		collecting := t.collecting()
		free := count(idle != nil)+count(collecting) < t.cores
		if free || t.rested >= limit {
			stint := longStint
			if free {
				stint = idleStint
			}
			t.rested = max(t.rested-ratio*stint, 0)
			t.stintEndsAt.Store(int64(now + stint))
			return
		}
		wait := limit - t.rested
		if collecting {
			wait = min(wait, collectionPoll)
		}
		timer := time.NewTimer(wait)
		select {
		case <-idle:
		case <-t.hurried:
		case <-timer.C:
		}
		timer.Stop()
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// terms returns the patience of those in line, and their rest for each stint.
func (t *turns) terms(now time.Duration) (limit, ratio time.Duration) {
	if t.inHurry(now) {
		return hurriedPatience, hurriedRestPerStint
	}
	return patience, restPerStint
}

// nextIdle returns a channel that is closed when no entry is being applied, or nil if none is now.
func (t *turns) nextIdle() chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.idle == nil && t.computing.count(t.now(), 0) > 0 {
		t.idle = make(chan struct{})
	}
	return t.idle
}

// spareClock leaves out the time in which background work is kept from the cores.
func (t *turns) spareClock() time.Duration {
	if t.cores == 1 {
		return t.computing.read(t.now())
	}
	return t.waiting.read(t.now())
}

// compute counts a lane that begins to apply entries, or with -1 one that has no more.
func (t *turns) compute(lanes int) {
	if t.cores > fewCores {
		return
	} else if t.cores == 1 {
		t.sweeps.notice()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.computing.count(t.now(), lanes) == 0 && t.idle != nil {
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
