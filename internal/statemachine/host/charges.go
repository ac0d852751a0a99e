package host

import (
	"fmt"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

// The time of the threads that run calls is charged to the service that causes it, in fuel. Charges decide the order of
// turns, and so outcomes, so they are the same on all replicas. There are three parts to it:
//
//  1. Prices. A handler pays the sandbox's. What the host does for a service beside that is charged to its ledger (package budgets), by counts and
//     sizes that are replicated, and is cut into steps of about TaskWork.
//  2. Overtime. No price can say whether a key is in this replica's cache, or a guest's code in the processor's. So each
//     step is timed. If a service takes far longer than it is charged, the leader logs that. The service then
//     owes the difference, and for a few seconds its charges are multiplied.
//  3. Long steps. A handler can't be interrupted. So a service that has had a long step counts as slow for a while, only
//     one shard runs slow services in a round, and none does until the entries have made up for the last overrun. Others
//     may be as long, so meanwhile they run on trial (trials.go).

// fuel returns the fuel that stands for this much of handlers' time.
func fuel(d time.Duration) int64 { return d.Microseconds() * sandbox.FuelPerMicrosecond }

// timeOf returns the time that fuel stands for.
func timeOf(fuel int64) time.Duration {
	return time.Duration(fuel / (sandbox.FuelPerMicrosecond / int64(time.Microsecond)))
}

// A conduct is what the group remembers of the time that a service has taken. It doesn't move with the service.
type conduct struct {
	slowUntil grid.Time // it has had a long step
	restUntil grid.Time // it has held up the group
	factor    int64     // that its charges were multiplied by at factorAt, or 0
	factorAt  grid.Time
	writtenBy grid.Time // when its recent writes will have been paid for: see ChargeWrite
	trials    int       // that have been cut short: see trials.go
}

func (c *conduct) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.slowUntil), c.restUntil), c.factor), c.factorAt), c.writtenBy)
	return wire.Uint(b, c.trials)
}

func readConduct(r *wire.Reader) conduct {
	return conduct{grid.Time(r.Uint()), grid.Time(r.Uint()), int64(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint()), int(min(r.Uint(), maxTrials))}
}

// ChargeWrite accounts for the disk's time. When a replica has too much unwritten state, it applies no entry until a
// checkpoint has been written, and every service waits. So the leader logs that its store is behind before that, and the
// services that have lately written most wait instead. At other times this charge has no effect.
func (s *service) ChargeWrite(bytes int) {
	now, l := s.shard.env.Now, s.shard.limits
	bytes *= max(1, int(s.shard.host.writePrice))
	s.writtenBy = min(max(s.writtenBy, now).Add(l.KiBWriteTime.Get()*time.Duration(bytes)>>10), now.Add(writeMemory*l.WriteBurst.Get()))
}

// writeMemory is for how many WriteBursts a service's writes count.
const writeMemory = 4

func (s *service) waitsForStore() bool {
	if !s.shard.host.storeBehind {
		return false
	}
	s.shard.limits.KiBWriteTime.Use()
	return s.shard.limits.WriteBurst.Exceeded(s.writtenBy.Sub(s.shard.env.Now))
}

// bill returns what a step that has used this much fuel is charged, and counts its load.
func (w *shard) bill(s *service, used int64) int64 {
	if used == 0 {
		return 0
	}
	now, charge := w.env.Now, used
	if s.factor > 0 {
		charge *= max(1, s.factor>>(now.Sub(s.factorAt)/w.limits.FactorHalfLife.Use()))
	}
	if took := timeOf(charge); w.host.isLong(charge) {
		s.slowUntil = max(s.slowUntil, now.Add(min(took, timeOf(sandbox.MaxFuel))*time.Duration(w.limits.SlowSteps.Use())))
		w.slowUntil = max(w.slowUntil, s.slowUntil)
	}
	load := used
	if w.watch != nil {
		load = loadOf(used, charge, w.time(s, used, charge))
	}
	s.meter.work, s.meter.fuel = s.meter.work+used, s.meter.fuel+load
	return charge
}

// loadOf returns what a step counts in its service's load. A charge that is multiplied is a guess, which one long step can have caused,
// and a plan must not move a quiet service for that. So the surcharge counts only as far as this step too has taken longer than any may.
func loadOf(used, charge int64, took time.Duration) int64 {
	return min(charge, used+max(0, fuel(took-allowedFor(used))))
}

func allowedFor(used int64) time.Duration { return tolerance*timeOf(used) + lapSlack }

// isLong reports whether so much fuel is long for a step of this entry. A leader allows an entry more when it finds
// that work takes less time than it is charged.
func (h *Host) isLong(fuel int64) bool {
	return fuel > h.round.budget/longShare && h.limits.LongStep.Exceeded(timeOf(fuel))
}

const longShare = 4

func (s *service) slow() bool { return s.shard.env.Now < s.slowUntil || s.suspect() }

// chooseSlowShard returns the one shard that may run slow services in the next round, if any may. They take turns at that.
func (h *Host) chooseSlowShard() *shard {
	for i := 1; i <= len(h.shards) && (h.overrun == 0 || h.scheduler.OneIsBehind()); i++ {
		next := (h.lastSlowShard + i) % len(h.shards)
		if w := h.shards[next]; (h.env.Now < w.slowUntil || w.suspects > 0) && w.hasSlowService() {
			h.lastSlowShard = next
			return w
		}
	}
	return nil
}

func (w *shard) hasSlowService() bool {
	for s := range w.turns.Plan.All {
		if s.slow() {
			return true
		}
	}
	return false
}

// A Stopwatch times the steps of one shard's rounds, on the goroutine that runs them.
type Stopwatch interface {
	Start()
	// Lap returns how long the thread has worked since Start or the last Lap. Up to the time that is allowed, it may also
	// count time in which the thread didn't run.
	Lap(allowed time.Duration) time.Duration
	Stop()
}

// A timing is how long a service's recent steps took on this replica, and what they were priced at and charged.
type timing struct {
	took, priced, charged time.Duration
	longest               time.Duration // the most that one step has taken beyond its charge, since the last overtime
}

func (t *timing) fade() { *t = timing{t.took / 2, t.priced / 2, t.charged / 2, t.longest / 2} }

const (
	// tolerance is how many times its charge a service may take before it has overtime.
	tolerance = 2
	// lapSlack is what a step may take beyond that before it is worth asking the system what the thread really did.
	lapSlack = 10 * time.Microsecond
	// restForSums is how many times its overtime a service rests at most, unless one step alone calls for more.
	restForSums = 4
	// maxFactor keeps the arithmetic of charges from overflowing.
	maxFactor = 1 << 10
)

// time notes how long the last step took, and returns that.
func (w *shard) time(s *service, used, charge int64) time.Duration {
	t, least := &s.meter.timing, &w.limits.LeastOvertime
	lap := w.watch.Lap(allowedFor(used))
	t.took, t.longest = t.took+lap, max(t.longest, lap-timeOf(charge))
	t.priced, t.charged = t.priced+timeOf(used), t.charged+timeOf(charge)
	if !least.Reached(t.took - tolerance*t.charged) {
		return lap
	}
	// One hitch in a service that has hardly run says little about its next step, so the factor is damped.
	factor := t.took / (t.priced + least.Get()/4 + 1)
	o := &control.Overtime{Service: uint32(s.id), Nanos: int64(t.took - t.charged), Factor: uint32(min(factor, maxFactor))}
	o.OthersNanos = max(o.Nanos-int64(t.longest), 0)
	if w.overtime = append(w.overtime, o); w.limits.LongHoldUp.Reached(t.took - t.charged) {
		s.unlogged = holdUp{o, w.env.Now}
	}
	t.charged, t.longest = t.took, 0
	return lap
}

// A holdUp is a step so long that the leader may have lost its office before it could log that. So every replica that has
// run the step remembers it, until the log has overtime for its service.
type holdUp struct {
	overtime *control.Overtime // or nil
	at       grid.Time
}

// UnloggedOvertime returns the recent hold-ups that no leader has logged, for a new one to do so.
func (h *Host) UnloggedOvertime() (all []*control.Overtime) {
	for s := range h.services {
		if u := s.unlogged; u.overtime != nil && h.env.Now.Sub(u.at) < h.limits.LongestRest.Get() {
			all = append(all, u.overtime)
		}
	}
	return all
}

// restingServices names those that have lately held up the group, for its status.
func (h *Host) restingServices(asker *string) (lines []string) {
	for s := range h.ownFirst(asker) {
		if left := s.restUntil.Sub(h.env.Now); left >= time.Second && !s.deleted && len(lines) < maxBlockedReported {
			lines = append(lines, fmt.Sprintf("%s has held up the group, and rests for up to %v more", h.rows[s.id].Address, left.Round(time.Second)))
		}
	}
	return lines
}

// Overtime returns what has been measured since it was last called, for the leader to put in the log.
func (h *Host) Overtime() (all []*control.Overtime) {
	for _, w := range h.shards {
		all, w.overtime = append(all, w.overtime...), nil
	}
	return all
}

func (h *Host) onOvertime(o *control.Overtime) {
	id, over := grid.ServiceID(o.Service), min(max(time.Duration(o.Nanos), 0), h.limits.LongestRest.Get())
	if !h.knows(id) || h.rows[id].service == nil {
		return
	}
	h.env.Note("overtime")
	s := h.rows[id].service
	s.debt, s.unlogged = max(s.debt, 0)+fuel(over), holdUp{}
	h.scheduler.Charge(&s.tenant.Tenant, fuel(over), 0)
	s.factor, s.factorAt = min(int64(o.Factor), maxFactor), h.env.Now
	// A debt costs nothing while the neighbours have little to do, but they have waited. A service that keeps doing
	// this gets a share of the time that falls as its steps get longer. A sum of many counts as one long step only up to a
	// point, or it would rest for so long that the resends which gather meanwhile would make it rest again.
	if least := &h.limits.HoldUp; least.Reached(over) {
		longest := min(max(time.Duration(o.Nanos-o.OthersNanos), 0), over)
		rest := h.limits.LongestRest.Clamp(over * max(longest/least.Get(), min(over/least.Get(), restForSums)))
		s.restUntil = max(s.restUntil, h.env.Now.Add(rest))
		// It is still slow when it wakes. Or several that have rested together would all run in one entry again.
		s.slowUntil = max(s.slowUntil, s.restUntil.Add(rest))
		s.shard.slowUntil = max(s.shard.slowUntil, s.slowUntil)
	}
}
