package router

import "time"

// timerSlots is enough for the longest timeout at the default tick. A later timer is looked at once in each revolution.
const timerSlots = 8192

// timers is a hashed timing wheel (Varghese and Lauck, 1987) with one timer for each call. Setting and stopping one
// take constant time, and a tick touches only the calls that are due.
type timers struct {
	grain time.Duration
	slots [timerSlots]list
	done  int64 // the slots up to this one, counted from time 0, have been served
}

// set has a call returned by next once its time has come, rounded up to the grain.
func (t *timers) set(c *call, at time.Duration) {
	t.stop(c)
	slot := max(int64((at+t.grain-1)/t.grain), t.done+1)
	c.due, c.timer = at, &t.slots[min(slot, t.done+timerSlots-1)%timerSlots]
	c.timer.insert(byTimer, c, nil)
}

func (t *timers) stop(c *call) {
	if c.timer != nil {
		c.timer.remove(byTimer, c)
		c.timer = nil
	}
}

// next returns a call that is due and stops its timer, or returns nil.
func (t *timers) next(now time.Duration) *call {
	last := int64(now / t.grain)
	for t.done = max(t.done, last-timerSlots); ; t.done++ {
		for slot := &t.slots[t.done%timerSlots]; slot.first != nil; {
			c := slot.first
			if c.due <= now {
				t.stop(c)
				return c
			}
			t.set(c, c.due)
		}
		if t.done >= last {
			return nil
		}
	}
}
