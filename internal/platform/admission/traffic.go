package admission

import "time"

// Traffic counts the items of some senders, in all the queues that those may reach. It knows how many usually come, and how
// fast they have lately ended. The zero value has had none.
type Traffic struct {
	Admitted, Refused, Ended int // an item that is turned away later is taken out of Admitted again

	at       time.Duration // of the last measurement
	ended    int           // by then
	lately   float64       // ends a second
	secondAt time.Duration
	admitted int        // by then
	seconds  [3]float64 // admissions in each of the last three
}

// latelyTime is about how far back the rate of ends looks.
const latelyTime = 200 * time.Millisecond

// Measure ends an interval.
func (t *Traffic) Measure(now time.Duration) {
	t.lately = (t.lately*latelyTime.Seconds() + float64(t.Ended-t.ended)) / (latelyTime + now - t.at).Seconds()
	t.at, t.ended = now, t.Ended
	if age := now - t.secondAt; age >= time.Second {
		t.seconds = [...]float64{t.seconds[1], t.seconds[2], float64(t.Admitted-t.admitted) / age.Seconds()}
		t.secondAt, t.admitted = now, t.Admitted
	}
}

// Load returns the figures as of the last measurement.
func (t *Traffic) Load() Load {
	a, b, c := t.seconds[0], t.seconds[1], t.seconds[2]
	usual := max(min(a, b), min(max(a, b), c)) // the median, which the first second of a flood doesn't change
	return Load{Offered: t.Admitted + t.Refused, Open: t.Admitted - t.Ended, Ended: t.Ended, Usual: usual, Lately: t.lately}
}

// A Load describes some senders' traffic at one moment.
type Load struct {
	Offered, Ended int     // since the beginning. Refused items are offered, and never end
	Open           int     // unfinished, wherever they are
	Usual          float64 // admitted in a second
	Lately         float64 // ended in a second
}

// floodsSince reports whether most of the backlog since an earlier load is due to more items having been offered than the queues
// have shown they can carry. That is the greater of what they were usually given then, and what they are getting done now.
// The rest is due to their having been slower than that.
func (l Load) floodsSince(before Load, elapsed time.Duration) bool {
	offered := float64(l.Offered - before.Offered)
	excess := offered - max(before.Usual, l.Lately)*elapsed.Seconds()
	return 2*excess > offered-float64(l.Ended-before.Ended)
}
