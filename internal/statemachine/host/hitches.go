package host

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// A hitch is a span in which a group could not run. If it is short, other groups can't tell it from a long link. So a group that
// hears the roll called has a pulse, finds its hitches by that, and names them in its answers.
//
// The group that has called the roll hears of a hitch when the time has already counted. So it owes that time to its tickets, and
// refunds it at the next pulses. Time in which several groups had a hitch is owed once. Nobody passes on another's hitches, so no circle
// keeps them up. And a little of each pulse's time is never refunded, so a forgotten reply ends however many groups have hitches.
type hitch struct{ from, to grid.Time }

// hitches are in steady time and in order, and don't overlap.
type hitches []hitch

// add returns how much of the span is new.
func (hs *hitches) add(from, to grid.Time) (added time.Duration) {
	added, merged, first := to.Sub(from), hitch{from, to}, 0
	for first < len(*hs) && (*hs)[first].to < from {
		first++
	}
	end := first
	for ; end < len(*hs) && (*hs)[end].from <= to; end++ {
		old := (*hs)[end]
		added -= min(old.to, to).Sub(max(old.from, from))
		merged = hitch{min(merged.from, old.from), max(merged.to, old.to)}
	}
	*hs = slices.Replace(*hs, first, end, merged)
	return added
}

// age makes all hitches older, and forgets those that have then ended before a time.
func (hs *hitches) age(by time.Duration, before grid.Time) {
	for i, h := range *hs {
		(*hs)[i] = hitch{h.from.Add(-by), h.to.Add(-by)}
	}
	*hs = slices.DeleteFunc(*hs, func(h hitch) bool { return h.to < before })
}

// A watch is a group's own pulse. It has one while it calls the roll, or hears it called.
type watch struct {
	until      grid.Time     // or 0 if it has none
	lookedAt   grid.Time     // the last entry
	wallOffset time.Duration // from steady time, in that entry
	own        hitches
	settled    hitches       // the time that is not to be owed again: any group's hitches, and standstills
	owed       time.Duration // to all tickets
	refund     time.Duration // what they get back at the latest pulse
}

// hitchMemory is for how long a hitch is named. It outlasts an answer that is dropped, and a further pause.
func (h *Host) hitchMemory() time.Duration { return 2 * h.standstill() }

// keepWatch starts the group's pulse, or keeps it going.
func (h *Host) keepWatch() {
	if h.lookForHitch(); h.watch.until == 0 {
		h.watch = watch{lookedAt: h.env.Now, wallOffset: h.env.Wall().Sub(h.env.Now)}
		h.watch.settled.add(h.env.Now.Add(-h.hitchMemory()), h.env.Now) // it has had no ticket
	}
	h.watch.until = h.env.Now.Add(h.standstill())
}

// nextWatch returns the time of the group's next pulse.
func (h *Host) nextWatch() grid.Time {
	if h.watch.until == 0 {
		return grid.Never
	}
	return h.desk().pulsesAround(h.watch.lookedAt).next
}

// lookForHitch brings the watch up to the entry being applied. Doing so again changes nothing.
func (h *Host) lookForHitch() {
	w, now, moment := &h.watch, h.env.Now, h.moment()
	if w.until == 0 {
		return
	}
	// Steady time stands still while all replicas are down. Only the wall time shows that, by a step forward.
	offset, p := h.env.Wall().Sub(now), h.desk().pulsesAround(w.lookedAt)
	down := min(offset-w.wallOffset, h.standstill())
	if w.lookedAt, w.wallOffset = now, offset; down <= moment {
		if down = 0; now < p.next {
			return
		}
	}
	w.own.age(down, now.Add(-h.hitchMemory()))
	w.settled.age(down, now.Add(-h.hitchMemory()))
	if down > 0 {
		w.own.add(now.Add(-down), now)
		w.settled.add(now.Add(-down), now)
	}
	switch {
	case now < p.next:
	case now.Sub(p.next) > moment: // the services excuse that themselves
		w.refund = 0
		if w.settled.add(p.last.Add(-down), now); now.Sub(h.env.RanUntil) > moment { // work is no hitch
			w.own.add(p.last.Add(-down), now)
		}
	default:
		passed := p.next.Sub(p.last)
		w.refund = min(w.owed, passed-passed/momentsPerGap)
		w.owed -= w.refund
	}
	if p.last >= w.until {
		*w = watch{}
	}
}

// ownHitches returns how long ago the group's latest hitches began and ended, or nil.
func (h *Host) ownHitches() (ages []byte) {
	for _, one := range h.watch.own {
		ages = wire.Uint(wire.Uint(ages, h.env.Now.Sub(one.from)), h.env.Now.Sub(one.to))
	}
	return ages
}

// takeHitches takes another group's ownHitches.
func (h *Host) takeHitches(ages []byte) {
	h.lookForHitch()
	ago := func(age uint64) grid.Time { return h.env.Now.Add(-time.Duration(min(age, uint64(h.hitchMemory())))) }
	for w, r := &h.watch, wire.Read(ages); r.More() && w.until != 0; {
		if from, to := ago(r.Uint()), ago(r.Uint()); to.Sub(from) > h.moment() { // which bounds their number
			h.env.Note("another group had a hitch")
			w.owed = min(w.owed+w.settled.add(from, to), h.hitchMemory())
		}
	}
}

const watchSpace store.SpaceID = 1600

var watchKey = []byte("watch")

func (h *Host) saveWatch() {
	if w := &h.watch; w.until != 0 {
		b := wire.Int(wire.Uint(wire.Uint(nil, w.until), w.lookedAt), int64(w.wallOffset))
		h.env.Store.Set(watchSpace, watchKey, wire.Uint(wire.Uint(w.settled.append(w.own.append(b)), w.owed), w.refund))
	} else if h.savedWatch {
		h.env.Store.Unset(watchSpace, watchKey)
	}
	h.savedWatch = h.watch.until != 0
}

func (h *Host) loadWatch() {
	var value []byte
	if value, h.savedWatch = h.env.Store.Get(watchSpace, watchKey); h.savedWatch {
		r := wire.Read(value)
		h.watch = watch{
			until: grid.Time(r.Uint()), lookedAt: grid.Time(r.Uint()), wallOffset: time.Duration(r.Int()),
			own: readHitches(&r), settled: readHitches(&r), owed: time.Duration(r.Uint()), refund: time.Duration(r.Uint()),
		}
	}
}

func (hs hitches) append(b []byte) []byte {
	b = wire.Uint(b, len(hs))
	for _, one := range hs {
		b = wire.Uint(wire.Uint(b, one.from), one.to)
	}
	return b
}

func readHitches(r *wire.Reader) (hs hitches) {
	for range r.Count() {
		hs = append(hs, hitch{grid.Time(r.Uint()), grid.Time(r.Uint())})
	}
	return hs
}
