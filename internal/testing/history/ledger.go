package history

import (
	"fmt"
	"sync"

	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A call is what has to be remembered until its answer comes.
type call struct {
	sum     uint64 // of its body
	floor   uint64 // the highest position that its callee had answered from when it was sent
	rank    uint64 // rises with the order in which its line's calls were made
	written uint64 // for a query: the version of its key that had been answered by then
	line    *line
	callee  *witness
	era     uint32
	fate    fate
}

type fate uint8

const (
	unknown fate = iota
	answered
	rejected
)

// A ledger is what one generator has seen of one callee.
type ledger struct {
	service *workload.Service
	shares  uint32

	mu        sync.Mutex
	sent      uint64
	answered  uint64
	rejected  uint64
	links     uint64
	lines     map[lineID]*line
	only      witness            // of a plain service
	instances map[int32]*witness // of a partition: those that have been called
}

// A witness is what has been seen of one history.
type witness struct {
	highest  uint64   // position
	shown    uint64   // the highest that a query has told
	recent   uint64   // bit i is set if position highest-i has been seen
	versions []uint64 // of this generator's own keys, as of the writes that were answered
}

func (l *ledger) witness(instance int32) *witness {
	w := &l.only
	if l.service.IsPartition() {
		if l.instances == nil {
			l.instances = map[int32]*witness{}
		}
		if w = l.instances[instance]; w == nil {
			w = new(witness)
			l.instances[instance] = w
		}
	}
	if w.versions == nil {
		w.versions = make([]uint64, l.service.Keys/int(l.shares)+1)
	}
	return w
}

// node is the hash of one point of a service's history.
func node(position, chain uint64) uint64 { return testservice.Mix(chain + testservice.Mix(position)) }

func (l *ledger) send(c *call, id lineID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent++
	c.callee = l.witness(id.to)
	c.floor, c.rank = c.callee.reached(), l.sent
	if c.line = l.lines[id]; c.line == nil {
		if l.lines == nil {
			l.lines = map[lineID]*line{}
		}
		c.line = newLine(id)
		l.lines[id] = c.line
	}
	c.era = c.line.enter()
}

// answer takes the receipt of a call, and says what is wrong with it, if anything is.
func (l *ledger) answer(c *call, r testservice.Receipt, wrote bool, keys []uint32) (kind Kind, text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answered++
	w, instance := c.callee, c.line.id.to
	l.links += salt(l.service, instance) * (node(r.Position, testservice.Link(r.Prior, c.sum)) - node(r.Position-1, r.Prior))
	taken := w.take(r.Position)
	other, inOrder := c.line.place(c.rank, r.Position)
	l.leave(c, answered)
	if wrote {
		for _, key := range keys {
			w.versions[key/l.shares] = max(w.versions[key/l.shares], r.Position)
		}
	}
	switch {
	case taken:
		return Forked, fmt.Sprintf("ran two calls at position %d", r.Position)
	case r.Position <= c.floor:
		return Forked, fmt.Sprintf("ran the call at position %d, though it had answered from %d before the call was sent", r.Position, c.floor)
	case !inOrder:
		return Reordered, fmt.Sprintf("ran two of that caller's calls the wrong way round, at positions %d and %d", r.Position, other)
	case !wrote:
		return l.checkRead(w, instance, keys[0], r)
	}
	return "", ""
}

// take reports whether a position has been seen before. It remembers only the latest few, to name a fork
// when it happens: the sum of the links finds any other at the end.
func (w *witness) take(position uint64) (taken bool) {
	if position > w.highest {
		w.recent <<= position - w.highest
		w.highest = position
	}
	bit := uint64(1) << (w.highest - position)
	taken = w.recent&bit != 0
	w.recent |= bit
	return taken
}

// checkRead holds a read against the last write that is known to have run before it.
func (l *ledger) checkRead(w *witness, instance int32, key uint32, r testservice.Receipt) (Kind, string) {
	version, told := ValuesOf(l.service, instance).Version(key, r.Stamp)
	written := w.versions[key/l.shares]
	switch {
	case !told || int(key) >= l.service.Keys:
	case version >= r.Position:
		return NotWhole, fmt.Sprintf("found key %d missing or damaged at position %d", key, r.Position)
	case version < written && written < r.Position:
		return NotWhole, fmt.Sprintf("read key %d at position %d, and missed the write at position %d", key, r.Position, written)
	}
	return "", ""
}

// drop ends a call that has no receipt.
func (l *ledger) drop(c *call, fate fate) {
	if c.line == nil { // a query
		c.fate = fate
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if fate == rejected {
		l.rejected++
	}
	l.leave(c, fate)
}

func (l *ledger) leave(c *call, fate fate) {
	if c.line.leave(c.era) {
		delete(l.lines, c.line.id)
		spareLines.Put(c.line)
	}
	c.line, c.fate = nil, fate
}
