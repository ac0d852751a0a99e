package admission

// A Cap bounds the open calls that are expected to lead to an overloaded queue, so that the excess is refused before it costs anything.
//
// Without it each such call is refused only once it has been found to lead there, on news that is a round trip old, so work is let in
// by waves. The cap is clocked by the calls that end. It shrinks in proportion to the calls that are still refused later, as
// the window of DCTCP (RFC 8257) does with its marks. It holds only while the expectation nearly always comes true.
type Cap struct {
	Open int
	size int
	calm int // intervals in a row in which it was reached, and few calls were refused later

	// Of the interval so far.
	mostOpen     int
	reached      bool
	led, refused int
	Served       int // calls that have been through the queue

	// These fade.
	hits, misses int // of expectations
	keptOut      int
}

const (
	leastCap = 16
	// A cap needs at least this many hits for each miss, and this many in all.
	hitsPerMiss, leastHits = 8, 32
	// In one interval a cap shrinks by at most one in shrinkPart. It grows by one in growPart, or in quickGrowPart if at most one call in fewRefused was refused later.
	// That doubles with each such interval, so a cap is soon out of the way when its queue has been relieved.
	shrinkPart, growPart, quickGrowPart, fewRefused = 4, 32, 16, 32
)

// Begin starts a cap for a new overload.
func (c *Cap) Begin(size int) { *c = Cap{Open: c.Open, size: max(size, leastCap)} }

// Admits reports whether another call may be opened.
func (c *Cap) Admits() bool {
	if c.mostOpen = max(c.mostOpen, c.Open+1); c.Open < c.size || !c.trusted() {
		return true
	}
	c.reached, c.keptOut = true, c.keptOut+1
	return false
}

// Exceeded reports whether so many times its size are open. It is for a call that waits, and so is not kept out.
func (c *Cap) Exceeded(times int) bool {
	exceeded := c.Open >= times*c.size && c.trusted()
	c.reached = c.reached || exceeded
	return exceeded
}

func (c *Cap) trusted() bool { return c.hits >= max(leastHits, hitsPerMiss*c.misses) }

// Excess returns how many calls it has lately kept out, for each that it has let in.
func (c *Cap) Excess() float64 { return float64(c.keptOut) / float64(max(1, c.hits+c.misses)) }

// Judge takes what became of an expected call: whether it did lead to the queue, and whether it was refused for that.
func (c *Cap) Judge(led, refused bool) {
	if !led {
		c.misses++
		return
	}
	if c.hits, c.led = c.hits+1, c.led+1; refused {
		c.refused++
	}
}

// Adjust ends an interval. So many calls are served in some part of it, which is the wait that the queue is meant to have, that fewer
// open ones would only leave it idle (Little's law). While an old backlog drains all calls are refused, and without that floor
// the cap would be far too small afterwards.
func (c *Cap) Adjust(part float64) {
	switch {
	case c.reached && c.refused*fewRefused <= c.led:
		c.size += c.size / max(1, quickGrowPart>>c.calm)
		c.calm++
	case c.reached:
		c.size, c.calm = c.size+max(1, c.size/growPart), 0
	default:
		c.calm = 0
	}
	if c.refused > 0 && c.trusted() {
		if !c.reached { // else it would take a second to come down to where it acts
			c.size = min(c.size, 2*c.mostOpen)
		}
		c.size = max(leastCap, c.size-c.size*c.refused/c.led/shrinkPart)
	}
	c.size = max(c.size, int(part*float64(c.Served)))
	c.mostOpen, c.reached, c.led, c.refused, c.Served = 0, false, 0, 0, 0
	c.hits, c.misses, c.keptOut = c.hits*3/4, c.misses*3/4, c.keptOut*3/4
}
