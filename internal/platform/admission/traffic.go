package admission

import "time"

// Kinds is into how many kinds a Traffic sorts its items. Those of different kinds may differ in cost, so more of a cheap kind must
// neither look like a flood of a dear one nor hide it.
const Kinds = 16

// Traffic counts the items of some senders, in all the queues that those may reach. For each kind it knows how many usually come, and how
// fast they have lately ended. The zero value has had none.
type Traffic struct {
	Of [Kinds]Counts

	at, secondAt time.Duration // of the last measurement, and of the last that ended a second
}

// Counts are those of one kind of item.
type Counts struct {
	Admitted, Refused, Ended int // an item that is turned away later is taken out of Admitted again

	ended    int        // at the last measurement
	lately   float64    // ends a second
	admitted int        // at the end of the last second
	seconds  [3]float64 // admissions in each of the last three
}

// latelyTime is about how far back the rate of ends looks.
const latelyTime = 200 * time.Millisecond

// Measure ends an interval.
func (t *Traffic) Measure(now time.Duration) {
	age := now - t.secondAt
	for i := range t.Of {
		c := &t.Of[i]
		c.lately, c.ended = (c.lately*latelyTime.Seconds()+float64(c.Ended-c.ended))/(latelyTime+now-t.at).Seconds(), c.Ended
		if age >= time.Second {
			c.seconds, c.admitted = [...]float64{c.seconds[1], c.seconds[2], float64(c.Admitted-c.admitted) / age.Seconds()}, c.Admitted
		}
	}
	if t.at = now; age >= time.Second {
		t.secondAt = now
	}
}

// Load returns the figures as of the last measurement.
func (t *Traffic) Load() (l Load) {
	for i, c := range t.Of {
		x, y, z := c.seconds[0], c.seconds[1], c.seconds[2]
		usual := max(min(x, y), min(max(x, y), z)) // the median, which the first second of a flood doesn't change
		l.Of[i] = Flow{Offered: c.Admitted + c.Refused, Ended: c.Ended, Usual: usual, Lately: c.lately}
		l.Open += c.Admitted - c.Ended
	}
	return l
}

// A Load describes some senders' traffic at one moment.
type Load struct {
	Open int // unfinished items, wherever they are
	Of   [Kinds]Flow
}

// EndsIn returns how many items end in some time, at the latest rate.
func (l *Load) EndsIn(d time.Duration) int {
	var rate float64
	for _, f := range l.Of {
		rate += f.Lately
	}
	return int(rate * d.Seconds())
}

// A Flow describes the traffic of one kind.
type Flow struct {
	Offered, Ended int     // since the beginning. Refused items are offered, and never end
	Usual          float64 // admitted in a second
	Lately         float64 // ended in a second
}

// floodsSince reports whether most of the backlog since an earlier time is due to more items having been offered than the queues
// have shown they can carry. That is the greater of what they were usually given then, and what they are getting done now.
// The rest is due to their having been slower than that.
//
// Queues that have just sped up have not yet shown what they can carry. So for some time they may owe as much as
// their gain in speed would do in the rest of that time. A great flood uses that up at once.
func (f Flow) floodsSince(before Flow, elapsed, warming time.Duration) bool {
	offered := float64(f.Offered - before.Offered)
	excess := offered - max(before.Usual, f.Lately)*elapsed.Seconds()
	backlog := max(0, offered-float64(f.Ended-before.Ended))
	return 2*excess > backlog && backlog >= (f.Lately-before.Usual)*warming.Seconds()
}
