package departure

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// This file paces the mirrors: how fast their backlogs are sent, and how far a service's writes may run ahead of that.

// IsOutOfCredit reports whether the service must sit out its turns.
func (d *Departure) IsOutOfCredit() bool {
	return d.mirror != nil && d.credit < 0 && !(d.State.IsSending() && d.isStalled()) // see supervise
}

// isStalled reports whether the destination has stopped acknowledging.
func (d *Departure) isStalled() bool {
	return d.env.Limits.Host.Stalled.Reached(d.env.Streams.Waited(d.Destination))
}

func (e *End) firstCredit() int64 {
	return int64(e.limits.CreditWindows.Use()) * int64(e.limits.WindowBytes.Get())
}

// isHeldUp reports whether a move can send nothing, however little its service writes. Slowing the service would then gain nothing.
// Before the copies are made the stream may be idle, so only the groups that have lately been heard tell of the destination's silence.
// They also miss a healthy destination now and then, and each miss forgives a service's debt. So that counts only while the disks are roomy.
func (d *Departure) isHeldUp(reachable []uint32, roomy bool) bool {
	return d.isStalled() || d.State == movestate.Mirroring && (d.paused || roomy && !slices.Contains(reachable, uint32(d.Destination)))
}

// sharesCredit reports whether a move competes with the group's others for the time to send. One that is held up doesn't.
// Nor does one whose copy keeps to a rate, until it has used a whole credit: that copy may take hours.
// That holds only while the disks are roomy, since a service must be slowed long before fitBacklogs gives its move up.
func (e *End) sharesCredit(d *Departure, reachable []uint32, roomy bool) bool {
	if d.mirror == nil || d.isHeldUp(reachable, roomy) {
		return false
	}
	return !roomy || !d.throttled || d.State != movestate.Mirroring || d.mirror.backlog() >= e.firstCredit()
}

// roomyShare is how many times the backlogs fit in their room on disks that count as roomy.
const roomyShare = 32

// shareCredit keeps a group's backlogs so short that it can send them in seconds. The moves with long ones divide one
// first credit among them. Those that can't send yet earn a part of what the group could have sent meanwhile.
func (e *End) shareCredit(elapsed time.Duration, reachable []uint32) {
	long, sharing := int64(0), int64(0)
	stored, _ := e.storedBacklogs()
	roomy := stored <= e.disk.Usage().Room()/roomyShare
	for _, d := range e.mirroring {
		if e.sharesCredit(d, reachable, roomy) {
			sharing++
		}
	}
	for _, d := range e.mirroring {
		if e.sharesCredit(d, reachable, roomy) && d.mirror.backlog()*max(ownWindowShare, sharing) >= e.firstCredit() {
			long++
		}
	}
	for _, d := range e.mirroring {
		parts := int64(1)
		if long > 1 && e.sharesCredit(d, reachable, roomy) {
			parts = long
		}
		if d.State == movestate.Mirroring {
			if d.isHeldUp(reachable, roomy) { // enough for the next entry
				d.credit = max(d.credit, int64(e.limits.WindowBytes.Get()))
			}
			e.becomesSlowed(d)
			d.credit += d.earnedBy(e.limits.DrainBytesPerMs.Get() * min(elapsed, e.limits.ReportInterval.Get()).Microseconds() / 1000 / parts)
		}
		if d.State == movestate.Mirroring || parts > 1 {
			d.credit = min(d.credit, e.firstCredit()/parts)
		}
	}
}

// becomesSlowed notes, and reports, that a move has run out of credit for the first time.
func (e *End) becomesSlowed(d *Departure) bool {
	if d.slowed || d.credit >= 0 {
		return false
	}
	e.env.Note("slowed")
	d.slowed = true
	return true
}

// hasRoomFor reports whether the stream toward the destination can take more changes. Other services' calls and
// other moves may keep that stream full, so each move also has a small window of its own.
func (e *End) hasRoomFor(d *Departure) bool {
	if d.unacked > 0 && !e.disk.StreamPool(&e.env.Streams).Admits(e.env.Streams.Backlog(d.Destination), 0) {
		return false
	}
	window := &e.limits.WindowBytes
	return !window.Reached(e.env.Streams.Backlog(d.Destination)/e.windows) || d.unacked*ownWindowShare < int64(window.Get()*e.windows)
}

// maxWindows bounds how many times WindowBytes a long round trip makes the window.
const maxWindows = 8

// ownWindowShare is how many times that window is smaller than the stream's.
const ownWindowShare = 8

func (e *End) sendBatch(d *Departure, batch []byte) {
	e.env.Streams.Send(d.Destination, batch)
	d.unacked, d.mark = d.unacked+int64(len(batch)), e.env.Streams.Mark(d.Destination)
}

// GentleShare is how many times slower than they could be short backlogs are sent.
const GentleShare = 8

// DrainRate returns the bytes for each millisecond that the group spares for its mirrors' backlogs. The destination's leader
// sends each byte on to all its followers, and its calls wait behind that. So there is no hurry, unless a service has been
// slowed, or the backlogs are so long that they would hold up their moves.
func (e *End) DrainRate() int64 {
	fastest, backlog := e.limits.DrainBytesPerMs.Get(), int64(0)
	for _, d := range e.mirroring {
		if d.slowed {
			return e.limits.DrainBytesPerMs.Use()
		} else if d.State.IsSending() {
			backlog += d.mirror.backlog()
		}
	}
	return min(max(backlog/e.limits.DrainTime.Use().Milliseconds(), fastest/GentleShare), fastest)
}

// sendChanges sends about this many bytes of the backlog, as far as the stream has room, and returns how many it
// sent. If that empties the backlog and all is ready, it freezes the service.
func (e *End) sendChanges(d *Departure, budget int64, ready, mayFreeze, onlyReadied bool) (sent int64) {
	m := d.mirror
	for m.hasFull() && (onlyReadied || sent < budget && e.hasRoomFor(d)) {
		sent += m.sendOldest(e.env.Store, func(batch []byte) { e.sendBatch(d, batch) })
	}
	d.credit, d.sentBytes = d.credit+d.earnedBy(sent), d.sentBytes+sent
	// The last batch needs no room. The writes that got the service ready may have taken the last, and would do so each time.
	if m.hasFull() || !mayFreeze && !e.hasRoomFor(d) {
		return sent
	}
	if d.State == movestate.Draining {
		d.State.Enter(movestate.Following)
	}
	// With new credit, a service that is about to be frozen could make a new backlog first, and do so each time.
	if !ready {
		d.credit = e.firstCredit()
	}
	through := e.env.Index
	switch {
	case mayFreeze:
		// Only the seal speaks for this entry. A late replica that has to drop this batch fetches up to the next index (fetchAnew),
		// and its peers can give it no later one than the seal's.
		through--
		e.freeze(d)
	case len(m.open) == 0 && m.delta == store.Sum{} && sent == 0 && (e.env.Now < d.reportAt || d.unacked > 0):
		// An empty batch is sent now and then, but never faster than the stream carries them. It tells a replica
		// whose copy is newer than the last write that it has nothing to wait for.
		return 0
	}
	batch := d.closeBatch(through)
	e.sendBatch(d, encodeChanges(batch))
	return sent + int64(len(batch.Pairs))
}

// earnedBy returns the credit for bytes that have been sent. A service that has been slowed has shown that it writes
// about as fast as they can be. Its callers then wait no longer if it earns little, and its move ends far sooner.
func (d *Departure) earnedBy(sent int64) int64 {
	if d.slowed {
		return sent / 4
	}
	return sent * 3 / 4
}

// storedBacklogs returns the bytes that all backlogs take on disk, and the move with the most.
func (e *End) storedBacklogs() (stored int64, longest *Departure) {
	for _, d := range e.mirroring {
		if d.mirror != nil {
			if stored += d.mirror.storedBytes; longest == nil || d.mirror.storedBytes > longest.mirror.storedBytes {
				longest = d
			}
		}
	}
	return stored, longest
}

// fitBacklogs gives up the moves with the longest backlogs, until the disks have room for the rest.
func (e *End) fitBacklogs() {
	for {
		stored, longest := e.storedBacklogs()
		if stored <= e.disk.Usage().Room() {
			return
		}
		e.env.Note("source filled up")
		e.abandon(longest, fmt.Sprintf("its disks have no room for the %d KiB of the service's writes that were waiting to be sent", longest.mirror.storedBytes>>10))
	}
}
