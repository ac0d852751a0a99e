package router

import (
	"time"

	"meridian/internal/protocol/outcome"
)

// A call that has timed out may have run, and its client must resend it until it has an outcome. Only the pipeline can say that a call is such
// a resend. So the router remembers the highest number that it has left in doubt in each flow. A call with that number or a lower
// one is old work, like one that comes out of order: it waits for room (parked.go), and is not refused for want of it.
//
// That buys a hostile client no more than a high number does. See journal/bugs/S1221-a-resend-is-refused-again-and-again.md.

// doubts keeps each number for one to two times OverloadMemory. Only a call that was sent to its group adds one.
type doubts struct {
	recent, older map[flowID]uint64
	since         time.Duration // the start of recent
}

func (d *doubts) highest(id flowID) uint64 { return max(d.recent[id], d.older[id]) }

func (d *doubts) age(now, memory time.Duration) {
	if now-d.since >= memory {
		*d = doubts{older: d.recent, since: now}
	}
}

// noteDoubt takes how a call has ended.
func (t *tracker) noteDoubt(c *call, code outcome.Code) {
	d := &t.doubts
	if code != outcome.Timeout || len(c.open) == 0 || c.ack || t.limits.MaxSpareCalls.Reached(len(d.recent)) && d.recent[c.flowID] == 0 {
		return
	}
	if d.recent == nil {
		d.recent = map[flowID]uint64{}
	}
	d.recent[c.flowID] = max(d.recent[c.flowID], c.number)
}

// leftInDoubt reports whether a call is the resend of one that has timed out here, or must run before such a one.
func (t *tracker) leftInDoubt(id flowID, number uint64) bool {
	highest := t.doubts.highest(id)
	if number > highest || !t.overtakesFew(highest, number) {
		return false
	}
	hole := t.holes.find(id)
	return hole == 0 || number <= hole // else its client has to hear of the hole
}
