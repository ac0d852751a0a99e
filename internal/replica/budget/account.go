// Package budget shares a group's time between its calls and all other work: moves, catch-ups, staging and backups.
//
// Calls come first. The rest gets a share of the time, which two small types decide:
//
//   - Each replica has an Account, to which its work outside the log is charged. Its share is the time between entries, less a margin,
//     or more while a second core stays idle. It is no more than the group's.
//   - The leader's Governor sets the group's share, by the idle time of a majority and by how long entries take. That also shows
//     a full disk or link. The share rides in the entries. It also tells the registry how many moves to run, which paces their work in the log.
//
// Each kind of work has a floor, so that it ends. On one or two cores, process/turns.go also keeps it from holding up an entry.
// Rates in bytes were rejected: they take what they take, whatever a group has left. See journal/one-budget.md.
package budget

import (
	"sync"
	"time"

	"meridian/internal/platform/limits"
)

// A Class is a kind of work. Each has the time that those before it leave, or its floor.
type Class uint8

const (
	Relief  Class = iota // a move out of a group that was overloaded before its moves began
	CatchUp              // its group is short of a replica until it ends
	Order                // any other move
	Staging
	Backup
	Classes // their number
)

const (
	// Floor is the least share of any work, and pressingFloor that of relief and catch-ups.
	Floor         = 0.05
	pressingFloor = 0.5
	// margin is the part of their time that is left to entries once more, since calls come in bursts.
	margin = 0.15
	// idleMargin is how many cores work beside the entries leaves idle.
	idleMargin = 0.2
	// roomIntervals is over about how many intervals a replica's room is averaged.
	roomIntervals = 2
	// besideIntervals is the same for idle cores and for work, which are counted coarsely.
	besideIntervals = 4
	// After staleIntervals a figure says nothing any more. That is also the longest that any work waits.
	staleIntervals = 10
	// burstShare is the part of an interval, one in this many, that work may make up for after a pause.
	burstShare = 10
)

func (c Class) floor() float64 {
	if c <= CatchUp {
		return pressingFloor
	}
	return Floor
}

// An Account is one replica's. It has no clock, and any lane may use it.
type Account struct {
	limits *limits.Budget

	mu sync.Mutex
	// A class may work from the earlier of its two times.
	byShare   [Classes]time.Duration // counts its own work and that of the classes before it
	byFloor   [Classes]time.Duration // counts only its own
	group     Grant
	grantedAt time.Duration
	between   float64 // the share of the time between entries, less the margin
	beside    float64 // the share that idle cores allow
	taken     float64 // the share that work has lately had
	storeLags bool
	workedAt  time.Duration
	chargedTo time.Duration // by the clock of Charge

	measuredAt   time.Duration
	betweenClock time.Duration // then
	worked       time.Duration // since
}

// A Grant is what a leader says in each entry.
type Grant struct {
	Share      float64
	Overloaded bool // since before the group's moves began, so they are not the cause, and may be the cure
}

var unlimited = Grant{Share: 1}

// NewAccount returns one that limits nothing until it is told more.
func NewAccount(l *limits.Budget) *Account { return &Account{limits: l, group: unlimited, between: 1} }

func (a *Account) stale() time.Duration { return staleIntervals * a.limits.Interval.Get() }

// Granted takes an entry's word.
func (a *Account) Granted(now time.Duration, g Grant) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.group, a.grantedAt = g, now
}

// grant takes a group that makes no entries to have no calls.
func (a *Account) grant(now time.Duration) Grant {
	if now-a.grantedAt > a.stale() {
		return unlimited
	}
	return a.group
}

// Overloaded returns what the last Grant has said.
func (a *Account) Overloaded(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.grant(now).Overloaded
}

// Measure is given, at each tick, a clock that stands still while entries are applied, and world.IdleCores.
//
// Idle cores alone would say too little: a group with few calls spends them on many small entries, which cost nothing to give up.
// Beside entries, work may have what it has just had, and what was still idle. So its share settles where only the margin is idle,
// however much of its cost no lane sees, and however much of a lane's time is a wait for a CPU.
func (a *Account) Measure(now, betweenClock time.Duration, idleCores func() float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	passed := now - a.measuredAt
	if !a.limits.Interval.Reached(passed) {
		return
	}
	approach := func(share *float64, to, intervals float64) { *share = min(max(*share+(to-*share)/intervals, Floor), 1) }
	busy, worked := 1-float64(betweenClock-a.betweenClock)/float64(passed), float64(a.worked)/float64(passed)
	approach(&a.between, 1-busy*(1+margin), roomIntervals)
	if a.used(now) && a.between < 1 { // asking has a cost
		approach(&a.beside, worked+idleCores()-idleMargin, besideIntervals)
	} else {
		a.beside = 0
	}
	a.taken += (worked - a.taken) / besideIntervals
	a.measuredAt, a.betweenClock, a.worked = now, betweenClock, 0
}

func (a *Account) used(now time.Duration) bool { return a.workedAt != 0 && now-a.workedAt <= a.stale() }

func (a *Account) room() float64 {
	if a.storeLags {
		return Floor
	}
	return max(a.between, a.beside)
}

// SetStoreLags says whether a checkpoint is due while the last is still being written. Checkpoints are the calls' work, but stand in
// one line with copies, for the core and for the disk. No entry's wait shows that they fall behind, until services have to sit out their turns.
func (a *Account) SetStoreLags(lags bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.storeLags = lags
}

// Taken returns the share that work has lately had.
func (a *Account) Taken() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.taken
}

// RoomInLog returns the share that entries leave of their own lane, which no other core can add to.
func (a *Account) RoomInLog() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.between
}

// Room returns the share that this replica's calls leave, and whether any work has lately been charged.
func (a *Account) Room(now time.Duration) (share float64, used bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.room(), a.used(now)
}

// Share returns the share that work now has here.
func (a *Account) Share(now time.Duration) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.share(now)
}

func (a *Account) share(now time.Duration) float64 {
	return max(min(a.room(), a.grant(now).Share), Floor)
}

// Charge takes some work that has just ended, by world.SpareClock. Lanes that run side by side mostly wait for each other,
// so no time is charged twice.
func (a *Account) Charge(now time.Duration, c Class, began, ended time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	took := max(ended-max(began, a.chargedTo), 0)
	a.chargedTo = max(a.chargedTo, ended)
	a.putOff(now, now-(ended-began), c, took)
}

// Reserve charges the least time that some bytes take, before they are asked for, so that copies side by side can't overshoot
// together. A negative number takes that back.
func (a *Account) Reserve(now time.Duration, c Class, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.putOff(now, now, c, time.Duration(float64(a.limits.LeastMiBTime.Use())*float64(bytes)/(1<<20)))
}

func (a *Account) putOff(now, began time.Duration, c Class, work time.Duration) {
	a.workedAt, a.worked = now, a.worked+work
	earliest, latest := began-a.limits.Interval.Get()/burstShare, now+a.stale()
	later := func(due *time.Duration, share float64) {
		*due = min(max(*due, earliest)+time.Duration(float64(work)/share), latest)
	}
	later(&a.byFloor[c], c.floor())
	share := a.share(now)
	for lower := c; lower < Classes; lower++ {
		if share < 1 || lower > c { // with all of the time, a class has no reason to wait for itself
			later(&a.byShare[lower], share)
		}
	}
}

// Rest returns how long one who asks for pieces of work should leave between them, now that one has been charged. That is never less
// than the piece's own due. Otherwise a sender that is level would be asked for a whole window at once, and then for nothing for too long.
func (a *Account) Rest(now time.Duration, c Class, took time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	rest := max(min(a.byShare[c], a.byFloor[c])-now, 0)
	if share := max(a.share(now), c.floor()); share < 1 {
		rest = max(rest, min(time.Duration(float64(took)/share), a.stale()))
	}
	return rest
}

// DueAt returns when a class may next work.
func (a *Account) DueAt(c Class) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(a.byShare[c], a.byFloor[c])
}
