package admission

import "time"

// A Controller decides whether a queue is overloaded, from one sample of it in each interval. While it is, its owner refuses
// all work that would wait longer than the target.
//
// A long queue alone is no overload. After a burst or an outage it drains by itself, and behind clients that keep a fixed number
// of calls in flight it stays as long as it is. CoDel (RFC 8289) would drop in both cases, which costs a packet a resend but
// a call its caller's work. So a long queue counts as overloaded only if
//
//   - it keeps growing: it has risen to a new peak in several intervals and has doubled, and its delay is beyond the tolerance; or
//   - its delay is very long, and it has hardly shrunk in as long a time.
//
// A queue grows when more is offered, and also when it is served more slowly: in an election, beside a copy or a catch-up, with cold
// caches. That passes, and the queue then drains. So for a while its growth counts only if most of that would be there had it been
// served all along at a rate that it has shown to be possible. No cause of slowness needs a rule of its own. That while begins
// anew whenever it is below its peak with a delay of under half of the tolerance, since a nearly full queue may be long for hours.
//
// The verdict is put off while its owner expects more capacity soon (Sample.Spared). If that ends with the queue still at its
// peak, the verdict comes at once.
//
// The overload lasts until little or nothing has had to be refused for a while. A nearly full queue is long by chance now and then, so
// it would otherwise go on refusing a load that it had carried before. The zero value is a calm queue.
type Controller struct {
	state State

	longAt    time.Duration // when the delay was last above the target
	refusedAt time.Duration
	waryUntil time.Duration
	warned    bool // since the last sample
	putOff    bool // it would have been found overloaded at its peak, had it not been spared

	talliedAt time.Duration // in an overload, when Tally was last 0
	tally     Tally

	first   Load // when its patience began
	firstAt time.Duration

	peak   Sample // at the last rise, or when the count of those began
	peakAt time.Duration
	rises  int
	roseAt time.Duration // the first of them
	floor  int           // Waiting, when that count began
}

// A State is what a Controller makes of its queue.
type State uint8

const (
	Calm       State = iota // its delay is within the target
	Long                    // its delay is not, and it may yet drain
	Overloaded              // work has to be refused
)

// A Sample describes a queue at the end of an interval.
type Sample struct {
	Delay   time.Duration  // the longest that was expected for any item in the interval
	Waits   [Kinds]float64 // the sum of the long delays that were expected for each kind, in seconds
	Waiting int            // items that are known to be in the queue
	Refused bool           // some work was, in the interval
	Spared  bool           // relief is expected in time, so no overload begins
	Tally
	// Load is that of the same senders, in all queues. If Waiting rises and Open doesn't, then a backlog is only passing from
	// one queue to another.
	Load
}

// A Tally counts the items of an interval in an overload.
type Tally struct {
	Passed     int // that are known to have been let into the queue
	TurnedAway int // of the same senders, from any queue: an item may lead to several
}

// A Policy holds a Controller's settings.
type Policy struct {
	Target    time.Duration // the delay above which a queue is long
	Tolerance time.Duration // the delay up to which a queue may grow
	Rises     int           // how many new peaks show that it keeps growing
	LeastRise int           // in items, which come and go in batches
	Standing  time.Duration // the delay above which it must shrink
	Patience  time.Duration // for how long it may grow for being served slowly
	WarmUp    time.Duration // within how long the backlog of a rise in traffic may form, while its servers come up to speed
	Linger    time.Duration // how long an overload outlasts its last refusal
	Memory    time.Duration // for how long after an overload or a warning half of Rises and of Tolerance are enough
}

const (
	// A new peak is above the last by one in riseShare and by Policy.LeastRise.
	riseShare = 8
	// A queue of under burstRises times Policy.LeastRise must have risen for burstTolerances times Policy.Tolerance.
	// Until then it may be one small burst, whose items don't all come in the same interval.
	burstRises, burstTolerances = 16, 2
	// A very long queue must shrink by one in shrinkShare in each period.
	shrinkShare = 16
	// An overload ends if less than one item is refused for so many that pass.
	passesPerRefusal = 8
)

// State returns the verdict of the last sample.
func (c *Controller) State() State { return c.state }

// Warn tells of an overload in a queue that shares this one's bottleneck. Refusals there would stop this one from growing, and
// so leave it long for ever if it still needed all of its rises, or one more.
func (c *Controller) Warn(now time.Duration, p *Policy) { c.waryUntil, c.warned = now+p.Memory, true }

// Declare begins an overload, which then ends like any other.
func (c *Controller) Declare(now time.Duration) {
	c.state, c.refusedAt, c.talliedAt, c.tally = Overloaded, now, now, Tally{}
}

// Observe takes the next sample.
func (c *Controller) Observe(now time.Duration, s Sample, p *Policy) {
	long := s.Delay > p.Target
	if long {
		c.longAt = now
	}
	if s.Refused {
		c.refusedAt = now
	}
	switch {
	case c.state == Overloaded:
		if c.Warn(now, p); c.refusesLittle(now, s, p) || now-c.refusedAt >= p.Linger {
			c.state = Calm
		}
	case !long && (c.state == Calm || now-c.longAt >= p.Tolerance):
		c.state = Calm
	case c.state == Calm:
		c.state, c.first, c.firstAt = Long, s.Load, now
		c.countFrom(now, s)
	case c.keepsGrowing(now, s, p) || c.stands(now, s, p) || c.putOff && s.Waiting >= c.peak.Waiting:
		if c.putOff = s.Spared; !s.Spared {
			c.Declare(now)
		}
	case 2*s.Delay <= p.Tolerance && s.Waiting < c.peak.Waiting:
		c.first, c.firstAt = s.Load, now
	}
	c.warned = false
}

func (c *Controller) refusesLittle(now time.Duration, s Sample, p *Policy) bool {
	sum := Tally{c.tally.Passed + s.Passed, c.tally.TurnedAway + s.TurnedAway}
	if c.tally = sum; now-c.talliedAt < p.Linger {
		return false
	}
	c.talliedAt, c.tally = now, Tally{}
	return sum.TurnedAway*passesPerRefusal < sum.Passed
}

func (c *Controller) countFrom(now time.Duration, s Sample) {
	c.peak, c.peakAt, c.rises, c.floor, c.putOff = s, now, 0, s.Waiting, false
}

func (c *Controller) keepsGrowing(now time.Duration, s Sample, p *Policy) bool {
	if rise := c.peak.Waiting/riseShare + p.LeastRise; s.Waiting >= c.peak.Waiting+rise && s.Open >= c.peak.Open+rise {
		if c.peak, c.peakAt, c.rises = s, now, c.rises+1; c.rises == 1 {
			c.roseAt = now
		}
	} else if !c.warned {
		return false
	}
	elapsed, wary := now-c.firstAt, now < c.waryUntil
	warming := max(0, p.WarmUp-elapsed)
	if wary {
		warming = 0
	}
	if elapsed < p.Patience && !c.flooded(s, elapsed, warming) {
		return false
	}
	if wary {
		return 2*c.rises >= p.Rises && 2*s.Delay > p.Tolerance
	}
	mayBeBurst := s.Waiting < burstRises*p.LeastRise && now-c.roseAt < burstTolerances*p.Tolerance
	return !mayBeBurst && c.rises >= p.Rises && s.Waiting >= 2*c.floor && s.Delay > p.Tolerance
}

// flooded reports whether the kinds that flood have most of the waits.
func (c *Controller) flooded(s Sample, elapsed, warming time.Duration) bool {
	var balance float64
	for kind, waits := range s.Waits {
		if s.Of[kind].floodsSince(c.first.Of[kind], elapsed, warming) {
			balance += waits
		} else {
			balance -= waits
		}
	}
	return balance > 0
}

// stands reports whether a very long queue has failed to shrink since its peak.
func (c *Controller) stands(now time.Duration, s Sample, p *Policy) bool {
	if now-c.peakAt < p.Standing {
		return false
	}
	before := c.peak
	c.countFrom(now, s) // or chance rises would add up to an overload, in a queue that is long for hours
	shrink := before.Waiting / shrinkShare
	return s.Delay > p.Standing && s.Waiting >= before.Waiting-shrink && s.Open >= before.Open-shrink
}
