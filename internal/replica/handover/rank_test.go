package handover

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

const stays = -1

// A group of five, led by replica 0, which doesn't reach 3 and 4.
func viewOf(change func(v *View, r []Record)) *View {
	v := &View{Records: make([]Record, 5), Reaches: 0b00111, Tenure: time.Minute}
	v.Records[3], v.Records[4] = Record{Flaws: Absent, Roomy: true}, Record{Flaws: Absent, Roomy: true}
	change(v, v.Records)
	return v
}

func TestWhoIsChosen(t *testing.T) {
	for _, c := range []struct {
		name   string
		to     int
		reason Flaws
		change func(v *View, r []Record)
	}{
		{"no flaw", stays, 0, func(*View, []Record) {}},
		{"a flaw that all have", stays, 0, func(_ *View, r []Record) { r[0].Flaws, r[1].Flaws, r[2].Flaws = LacksCopy, LacksCopy, LacksCopy }},
		{"a flaw that one lacks", 2, LacksCopy, func(_ *View, r []Record) { r[0].Flaws, r[1].Flaws = LacksCopy, LacksCopy }},
		{"the zone, and followers that lag", stays, 0, func(_ *View, r []Record) { r[0].Flaws, r[1].Lag, r[2].Lag = OutOfZone, time.Second, time.Second }},
		{"the zone, early in a term", stays, 0, func(v *View, r []Record) { r[0].Flaws, v.Tenure = OutOfZone, time.Second }},
		{"the zone, and equals", 2, OutOfZone, func(v *View, r []Record) { r[0].Flaws, v.First = OutOfZone, 7 }},
		{"unfit, and followers that lag", 2, Unfit, func(_ *View, r []Record) {
			r[0].Flaws, r[1], r[2] = Unfit, Record{Lag: time.Second, Applied: 5}, Record{Lag: time.Second, Applied: 6}
		}},
		{"stalled, and the rest are dead", stays, 0, func(v *View, r []Record) { v.Stalled, r[1].Stepped, r[1].Reaches = true, true, 0b00101 }},
		{"stalled, and one reaches more", 2, Stalled, func(v *View, r []Record) {
			v.Stalled, r[1].Reaches, r[2].Reaches, r[2].Stepped = true, 0b01101, 0b01011, true
		}},
		{"no space, and one reaches too few", stays, 0, func(v *View, r []Record) { v.LacksRoom, r[0].Roomy, r[1].ReachesRoomy = true, true, 0b01001 }},
		{"no space, and one reaches enough", 1, NoSpace, func(v *View, r []Record) { v.LacksRoom, r[0].Roomy, r[1].ReachesRoomy = true, true, 0b11001 }},
		{"no space, and that one has handed back", stays, 0, func(v *View, r []Record) {
			v.LacksRoom, r[0].Roomy, r[1].ReachesRoomy, r[1].Flaws = true, true, 0b11001, HandedBack
		}},
		{"slow, and the quickest lags", 2, Slow, func(v *View, r []Record) {
			r[0].Delay, v.Latest = Delay{CPU: 300 * ms}, Delay{CPU: 300 * ms}
			r[1], r[2] = Record{Measured: true, Lag: time.Second}, Record{Measured: true, Delay: Delay{CPU: 10 * ms}}
		}},
	} {
		choice, ok := new(Controller).Choose(viewOf(c.change), &limits.Default().Replica)
		if ok != (c.to != stays) || ok && (choice.To != c.to || choice.For != c.reason) {
			t.Errorf("%s: it gives way: %t, to %d, since it %v", c.name, ok, choice.To, choice.For)
		}
	}
}

// While the flaws stay with their replicas, the lead can't go round.
func TestASuccessorKeepsTheLead(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 2)), &limits.Default().Replica
	for range 10000 {
		v := &View{Records: make([]Record, 7), Tenure: time.Minute, First: random.IntN(48)}
		for i := range v.Records {
			v.Records[i].Flaws = Flaws(random.Uint()&random.Uint()&random.Uint()) & (Absent<<1 - 1)
		}
		first, ok := v.Best(l)
		if v.Self = first.To; !ok {
			continue
		}
		if second, again := v.Best(l); again {
			t.Fatalf("of %v, the lead goes to %d and then to %d", v.Records, first.To, second.To)
		}
	}
}

func TestALagIsTheTimeSinceTheLeaderPassed(t *testing.T) {
	var h History
	for index := range uint64(100) {
		h.Note(time.Duration(index)*tick, 10*index, time.Second)
	}
	now := 99 * tick
	if level, near, far := h.Lag(now, 990), h.Lag(now, 955), h.Lag(now, 0); level != 0 || near != 3*tick || far < time.Second || len(h.marks) > 25 {
		t.Errorf("the lags are %v, %v and %v, from %d marks", level, near, far, len(h.marks))
	}
}
