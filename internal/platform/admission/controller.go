package admission

import "time"

// A Controller decides whether a queue is overloaded, from one sample of it in each interval. While it is, its owner refuses
// all work that would wait longer than the target.
//
// A long queue alone is no overload. After a burst or an outage it drains by itself, and behind clients that keep a fixed number
// of calls in flight it stays as long as it is. CoDel (RFC 8289) would drop in both cases, which costs a packet a resend but
// a call its caller's work. So a long queue counts as overloaded only if
//
//   - it keeps growing: it has risen to a new peak in several intervals, and its delay is beyond the tolerance; or
//   - its delay is very long, and it has hardly shrunk in as long a time.
//
// The overload lasts until nothing has had to be refused for a while. The zero value is a calm queue.
type Controller struct {
	state State

	longAt    time.Duration // when the delay was last above the target
	refusedAt time.Duration
	waryUntil time.Duration

	peak   Sample // at the last rise, or when the count of those began
	peakAt time.Duration
	rises  int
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
	Delay   time.Duration // the longest that was expected for any item in the interval
	Waiting int           // items that are known to be in the queue
	// Open counts all unfinished items of the same senders, wherever they are. If Waiting rises and Open doesn't,
	// then a backlog is only passing from one queue to another.
	Open    int
	Refused bool // some work was, in the interval
	Excused bool // the queue is suffering from an outage, so its growth says nothing of the load
}

// A Policy holds a Controller's settings.
type Policy struct {
	Target    time.Duration // the delay above which a queue is long
	Tolerance time.Duration // the delay up to which a queue may grow
	Rises     int           // how many new peaks show that it keeps growing
	LeastRise int           // in items, which come and go in batches
	Standing  time.Duration // the delay above which it must shrink
	Linger    time.Duration // how long an overload outlasts its last refusal
	Memory    time.Duration // for how long after an overload or a warning half of Rises and of Tolerance are enough
}

const (
	// A new peak is above the last by one in riseShare and by Policy.LeastRise.
	riseShare = 8
	// A very long queue must shrink by one in shrinkShare in each period.
	shrinkShare = 16
)

// State returns the verdict of the last sample.
func (c *Controller) State() State { return c.state }

// Warn tells of an overload in a queue that shares this one's bottleneck. Refusals there would stop this one from growing, and
// so leave it long for ever if it still needed all of its rises.
func (c *Controller) Warn(now time.Duration, p *Policy) { c.waryUntil = now + p.Memory }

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
		if c.Warn(now, p); now-c.refusedAt >= p.Linger {
			c.state = Calm
		}
	case !long && (c.state == Calm || now-c.longAt >= p.Tolerance):
		c.state = Calm
	case c.state == Calm || s.Excused:
		c.state, c.peak, c.peakAt, c.rises = Long, s, now, 0
	case c.keepsGrowing(now, s, p) || c.stands(now, s, p):
		c.state, c.refusedAt = Overloaded, now
	}
}

func (c *Controller) keepsGrowing(now time.Duration, s Sample, p *Policy) bool {
	if rise := c.peak.Waiting/riseShare + p.LeastRise; s.Waiting < c.peak.Waiting+rise || s.Open < c.peak.Open+rise {
		return false
	}
	c.peak, c.peakAt, c.rises = s, now, c.rises+1
	if now < c.waryUntil {
		return 2*c.rises >= p.Rises && 2*s.Delay > p.Tolerance
	}
	return c.rises >= p.Rises && s.Delay > p.Tolerance
}

// stands reports whether a very long queue has failed to shrink since its peak.
func (c *Controller) stands(now time.Duration, s Sample, p *Policy) bool {
	if now-c.peakAt < p.Standing {
		return false
	}
	before := c.peak.Waiting
	c.peak, c.peakAt, c.rises = s, now, 0 // or chance rises would add up to an overload, in a queue that is long for hours
	return s.Delay > p.Standing && s.Waiting >= before-before/shrinkShare
}
