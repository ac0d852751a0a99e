package transfer

import "time"

// BytesPerSecond is only a ceiling, which the moves that name no rate share. Below it, a copy is slowed only
// when the disk is congested. It doesn't give way for CPU time, because that is scarcest when a move is needed most.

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

// pageSize is how much to ask for. With one page in flight, only larger pages fill a long link.
//
// Under the shared ceiling it goes by the shortest round trip, so that a copy which is being slowed doesn't make up for
// that with larger pages. A rate that a move names is meant to be reached, so there it goes by the last round trip.
func (p *Puller) pageSize(l *pull) int {
	usual, rate, roundTrip := int64(p.PageBytes), p.BytesPerSecond, p.roundTrips[l.Source]
	if l.BytesPerSecond != 0 {
		rate, roundTrip = l.BytesPerSecond, l.roundTrip
	}
	twoRoundTrips := rate * roundTrip.Microseconds() / 5e5
	quarterSecond := rate/4 + 1
	return int(min(max(twoRoundTrips, usual), 16*usual, quarterSecond))
}

// A bestCopy is the copy with the most relief for each byte that a sender has lately served. A source may be copied
// to several groups at once, whose replicas know nothing of each other. If those copies shared its time equally, the
// one that would cool it most would end last of all. So the others take only one page for each GiveWayTime, which
// is enough to show that they aren't stuck.
type bestCopy struct {
	relief   float64
	servedAt time.Duration
}

// outranks notes that a page of a copy is being served, and reports whether that copy should give way.
func (b *bestCopy) outranks(relief float64, now, memory time.Duration) bool {
	if relief == 0 {
		return false
	}
	if relief < b.relief && now-b.servedAt < memory {
		return true
	}
	*b = bestCopy{relief, now}
	return false
}
