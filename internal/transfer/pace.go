package transfer

import (
	"time"

	"meridian/internal/grid"
)

// A copy may go this many times as fast if its source is overloaded, or if it is a whole store, for want of which
// a group is short of a replica.
const urgentSpeed = 2

// sharedRate is the bytes a second that the copies which name no rate may take together.
func (p *Puller) sharedRate() int64 {
	if p.pressedAt != 0 && p.World.Elapsed()-p.pressedAt < time.Second {
		return urgentSpeed * p.BytesPerSecond
	}
	return p.BytesPerSecond
}

// charge puts off the next fetch of those copies by the time that these bytes take.
func (p *Puller) charge(bytes int64) {
	p.sharedPace = max(p.sharedPace, p.World.Elapsed()-p.Limits.RetryInterval.Get()) + timeFor(bytes, p.sharedRate())
}

// refund takes back the charge for bytes that didn't come.
func (p *Puller) refund(bytes int64) { p.sharedPace -= timeFor(bytes, p.sharedRate()) }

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
