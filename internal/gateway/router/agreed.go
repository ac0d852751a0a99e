package router

import (
	"slices"
	"sync/atomic"
	"time"
)

// An agreedClock shows the median of the groups' times, each carried on by this process's monotonic clock. A group's time rests on
// most replicas' and gateways' clocks (replica/clocks), so no one machine can make this one wrong.
type agreedClock struct {
	offset atomic.Int64  // the time less the world's Elapsed
	known  chan struct{} // is closed once a leader has told its group's time
	// A leader's word may have been long on its way, as to a process that was paused. So the clock goes forward at once, but
	// goes back only when the groups have said so for a while.
	doubted   bool
	doubtedAt time.Duration
}

func (c *agreedClock) isKnown() bool {
	select {
	case <-c.known:
		return true
	default:
		return false
	}
}

// agreeOnTime sets the agreed clock by what the leaders have last said. This gateway's own clock only breaks a tie.
func (l *links) agreeOnTime() {
	var offsets []time.Duration
	for _, g := range l.ordered {
		if g.time.Wall != 0 && !g.retired {
			offsets = append(offsets, time.Duration(g.time.Wall)-g.timeAt)
		}
	}
	if len(offsets) == 0 {
		return
	} else if len(offsets)%2 == 0 {
		offsets = append(offsets, time.Duration(l.wall.Now())-l.now)
	}
	slices.Sort(offsets)
	c, median, limits := &l.agreed, offsets[len(offsets)/2], &l.cfg.Limits.Clock
	goesBack := c.isKnown() && limits.MaxDrift.Exceeded(time.Duration(c.offset.Load())-median)
	if !c.doubted {
		c.doubtedAt = l.now
	}
	if c.doubted = goesBack && !limits.ReadingTTL.Exceeded(l.now-c.doubtedAt); !c.doubted {
		c.offset.Store(int64(median))
	}
	if !c.isKnown() {
		close(c.known)
	}
}

// AgreedNow returns the time that the groups agree on. Until AgreedTimeKnown is closed, it returns Now. It may jump, as that may.
func (r *Router) AgreedNow() time.Time {
	if c := &r.links.agreed; c.isKnown() {
		return time.Unix(0, c.offset.Load()+int64(r.world.Elapsed()))
	}
	return r.Now()
}

// AgreedTimeKnown is closed once some group's leader has told its time.
func (r *Router) AgreedTimeKnown() <-chan struct{} { return r.links.agreed.known }
