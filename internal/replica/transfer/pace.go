package transfer

import "time"

// BytesPerSecond is only a ceiling, which the moves that name no rate share. Below it, a copy is slowed only
// when the disk is congested. It doesn't give way for CPU time, because that is scarcest when a move is needed most.

// catchUpSpeed is how many times as fast a whole store may be fetched, since its group is short of a replica.
const catchUpSpeed = 6

// paceOf returns where the time is kept before which a copy asks for no more, and its rate.
func (p *Puller) paceOf(l *pull) (pace *time.Duration, bytesPerSecond int64) {
	if l.BytesPerSecond != 0 {
		return &l.pace, max(l.BytesPerSecond, min(min(l.BytesPerSecond, p.BytesPerSecond)<<l.overruns(), p.BytesPerSecond))
	}
	return &p.sharedPace, p.BytesPerSecond
}

// overruns counts how often a round has had again all that it was expected to have. Each page comes from the newest checkpoint, so
// a round would never reach the last key of a service that appends faster than its move's rate. So that doubles each
// time, and the round takes at most three times as long as was planned, unless the service outruns even the ceiling.
func (l *pull) overruns() int64 {
	return min(max(0, (l.at.Bytes-l.roundBegan)/max(1, l.roundBytes, l.Copy.Bytes)-1), 24)
}

// charge puts off the next fetch by the time that some bytes take. A negative number takes back a charge.
func (p *Puller) charge(l *pull, bytes int64) {
	pace, rate := p.paceOf(l)
	if bytes > 0 {
		*pace = max(*pace, p.World.Elapsed()-p.Limits.RetryInterval.Get())
	}
	*pace += timeFor(bytes, rate)
}

// nextFetchAt returns when a copy may ask for another page.
func (p *Puller) nextFetchAt(l *pull) time.Duration {
	if pace, _ := p.paceOf(l); !l.needed {
		return max(l.dueAt, *pace)
	}
	return l.dueAt
}

func timeFor(bytes, bytesPerSecond int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / bytesPerSecond)
}

// pageSize is how much to ask for. A window's first page is small, so that it comes in time on a new connection. The others
// are larger, since each has a fixed cost at both ends.
func (p *Puller) pageSize(l *pull, w *window) int {
	if w.taken == 0 {
		return min(p.PageBytes, p.fullPageBytes(l))
	}
	return p.fullPageBytes(l)
}

// fullPageBytes lets a slow copy take four pages a second, so that it is seen to get on.
func (p *Puller) fullPageBytes(l *pull) int {
	_, rate := p.paceOf(l)
	return int(min(16*int64(p.PageBytes), maxPageBytes, rate/4+1))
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
