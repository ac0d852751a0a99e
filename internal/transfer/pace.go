package transfer

import (
	"time"

	"meridian/internal/grid"
)

const (
	// A copy is paced so that nobody notices it, unless its source is overloaded, or it is a whole store,
	// for want of which a group is short of a replica. Then it may go this many times as fast.
	urgentSpeed    = 6
	adjustInterval = 50 * time.Millisecond

	// Its speed is in hundredths of Puller.BytesPerSecond.
	leastSpeed = 12
	firstSpeed = 25 // an order starts many copies at once, on many replicas, and most are over in a moment
	usualSpeed = 100
	mostSpeed  = 300
)

// Strain is how much slower the log's flushes are than they were before the copies began.
type Strain uint32

const (
	Unfelt  Strain = iota // a copy may go faster than usual
	Felt                  // it may go at the usual speed
	Harmful               // it must back off
)

// StrainOf compares the time of a flush with what it was.
func StrainOf(flush, calm time.Duration) Strain {
	switch {
	case flush > 2*calm+500*time.Microsecond:
		return Harmful
	case flush > calm*5/4+100*time.Microsecond:
		return Felt
	}
	return Unfelt
}

// sharedRate is the bytes a second that the copies which name no rate may take together.
func (p *Puller) sharedRate() int64 {
	if p.pressedAt != 0 && p.World.Elapsed()-p.pressedAt < time.Second {
		return urgentSpeed * p.BytesPerSecond
	}
	return max(1, p.BytesPerSecond*max(p.speed, leastSpeed)/100)
}

// charge puts off the next fetch of those copies by the time that these bytes take.
func (p *Puller) charge(bytes int64) {
	if now := p.World.Elapsed(); p.speed == 0 || now-p.sharedPace > time.Second {
		p.speed, p.adjustedAt = firstSpeed, now
	} else if now-p.adjustedAt >= adjustInterval {
		p.speed, p.adjustedAt = adjusted(p.speed, p.Strain()), now
	}
	p.sharedPace = max(p.sharedPace, p.World.Elapsed()-p.Limits.RetryInterval.Get()) + timeFor(bytes, p.sharedRate())
}

// refund takes back the charge for bytes that didn't come.
func (p *Puller) refund(bytes int64) { p.sharedPace -= timeFor(bytes, p.sharedRate()) }

func adjusted(speed int64, strain Strain) int64 {
	switch {
	case strain == Harmful:
		return max(speed*15/16, leastSpeed)
	case speed < usualSpeed:
		return speed + 2
	case strain == Felt:
		return max(speed*15/16, usualSpeed)
	}
	return min(speed+2, mostSpeed)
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
