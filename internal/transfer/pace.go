package transfer

import (
	"time"

	"meridian/internal/grid"
)

const (
	// A copy is paced so that nobody notices it, unless its source is overloaded, or it is a whole store,
	// for want of which a group is short of a replica. Then it may go this many times as fast.
	urgentSpeed    = 6
	adjustInterval = 250 * time.Millisecond
	rampTime       = 3 * time.Second // over which the pace rises from a quarter
)

// sharedRate is the bytes a second that the copies which name no rate may take together.
func (p *Puller) sharedRate() int64 {
	if p.pressedAt != 0 && p.World.Elapsed()-p.pressedAt < time.Second {
		return urgentSpeed * p.BytesPerSecond
	}
	// An order starts many copies at once, on many replicas, and most are over in a moment.
	ramp := min(p.World.Elapsed()-p.busySince, rampTime)
	return p.BytesPerSecond/4 + p.BytesPerSecond*3/4*int64(ramp/time.Millisecond)/rampTime.Milliseconds() + p.bonus
}

// charge puts off the next fetch of those copies by the time that these bytes take.
func (p *Puller) charge(bytes int64) {
	if now := p.World.Elapsed(); now-p.sharedPace > time.Second {
		p.busySince, p.bonus = now, 0
	} else if now-p.busySince > rampTime && now-p.adjustedAt > adjustInterval {
		// A long copy goes faster still for as long as the log doesn't feel it.
		p.adjustedAt = now
		p.bonus = min(p.bonus+p.BytesPerSecond/16, 2*p.BytesPerSecond)
		if p.Strained() {
			p.bonus /= 2
		}
	}
	p.sharedPace = max(p.sharedPace, p.World.Elapsed()-retryInterval) + timeFor(bytes, p.sharedRate())
}

func timeFor(bytes, bytesPerSecond int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / bytesPerSecond)
}

// pageSize is how much to ask of a source. With one page in flight, only larger pages fill a long link.
func (p *Puller) pageSize(source grid.GroupID, rate int64) int {
	usual := int64(p.PageBytes)
	twoRoundTrips := rate * p.roundTrips[source].Microseconds() / 5e5
	quarterSecond := rate/4 + 1
	return int(min(max(twoRoundTrips, usual), 16*usual, quarterSecond))
}
