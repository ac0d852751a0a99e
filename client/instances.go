package client

import (
	"crypto/rand"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// A program may call millions of instances, and neither it nor their partitions should keep a record for each. So a flow to an instance
// lasts only while it has calls. It borrows its name, and numbers its calls under the next lease of that name: see grid.LeaseBits.
//
// The answer to a question for an instance's era names its partition, and a name is lent only within one. That is just to keep the
// records few. A name comes back only when all of its flow's calls have ended, so nothing is in doubt under an earlier lease.

// mostSpareEras is how many instances' eras a link keeps beyond those that have a flow.
const mostSpareEras = 1 << 15

// A spareName has been used by flows that have ended.
type spareName struct {
	name   []byte
	number uint64 // the last that was given out
	since  time.Duration
}

// borrowName is for a flow that has none. The name that came back last is the likeliest to have a record already.
func (l *link) borrowName(f *flow) {
	f.partition = f.era.partition
	var spare spareName
	if spares := l.spareNames[f.partition]; len(spares) > 0 {
		spare, l.spareNames[f.partition] = spares[len(spares)-1], spares[:len(spares)-1]
	}
	start, left := grid.NextLease(spare.number)
	if spare.name == nil || !left {
		spare.name = []byte(rand.Text()[:20])
	}
	f.name, f.number, f.acked = spare.name, start, start
}

// endIfIdle forgets a flow to an instance that has no calls left.
func (l *link) endIfIdle(f *flow) {
	if !f.toInstance || f.first != nil || l.flows[f.flowKey] != f {
		return
	}
	l.acknowledge(f, ackIdleBytes)
	if delete(l.flows, f.flowKey); f.name != nil && !f.closed {
		l.spareNames[f.partition] = append(l.spareNames[f.partition], spareName{f.name, f.number, l.now})
	}
	f.begin(0)
	if len(l.eras) > 2*len(l.flows)+mostSpareEras {
		l.dropSpareEras()
	}
}

func (l *link) dropSpareEras() {
	clear(l.eras)
	for key, f := range l.flows {
		l.eras[key.target] = f.era
	}
}

func (l *link) dropSpareNames() {
	for partition, spares := range l.spareNames {
		spares = slices.DeleteFunc(spares, func(s spareName) bool { return l.now-s.since >= flowTTL })
		if l.spareNames[partition] = spares; len(spares) == 0 {
			delete(l.spareNames, partition)
		}
	}
}
