package transfer

import (
	"time"

	"meridian/internal/grid"
)

// BytesPerSecond is only a ceiling, which the moves that name no rate share. Below it, a copy is slowed where it
// would harm calls: by its lanes when CPU time is scarce (world.Bulk), and by its writes when the disk is congested.

// catchUpSpeed is how many times as fast a whole store may be fetched, since its group is short of a replica.
const catchUpSpeed = 6

// charge puts off the next fetch of those copies by the time that these bytes take.
func (p *Puller) charge(bytes int64) {
	p.sharedPace = max(p.sharedPace, p.World.Elapsed()-p.Limits.RetryInterval.Get()) + timeFor(bytes, p.BytesPerSecond)
}

// refund takes back the charge for bytes that didn't come.
func (p *Puller) refund(bytes int64) { p.sharedPace -= timeFor(bytes, p.BytesPerSecond) }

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
