package catchup

import (
	"math"

	"meridian/internal/storage/store"
)

// keeping is the taking of one delta after another, by a follower whose machine stays closed.
type keeping struct {
	upstream int
	last     *store.Install // if that has landed, and the cache is still its own
	stopped  func()
	landed   func(Facts)
	facts    Facts
	tables   []tables // that wait for the disk to be where they begin
	inStep   bool     // with the last of those
}

type tables struct {
	from, to uint64
	data     []byte
}

// TakeTables takes a checkpoint of the donor's as it is.
func (r *Receiver) TakeTables(from, to uint64, data []byte) {
	const most = 8
	if k := r.keeping; k != nil {
		k.tables, k.inStep = append(k.tables[max(0, len(k.tables)-most):], tables{from, to, data}), false
		r.ingestTables()
	}
}

func (r *Receiver) ingestTables() {
	k := r.keeping
	for r.stage <= asking && len(k.tables) > 0 && k.tables[0].from <= k.facts.Index {
		t := k.tables[0]
		if k.tables = k.tables[1:]; t.from != 0 && t.from == k.facts.Index {
			if r.stage == asking {
				r.end()
			}
			if k.last != nil && r.Store.Rewind() != nil || r.Store.IngestTables(t.to, t.data) != nil {
				return
			}
			k.last, k.facts.Index, k.facts.Saved = nil, t.to, t.to
			k.landed(k.facts)
		}
		k.inStep = len(k.tables) == 0 && t.from != 0 && t.to == k.facts.Index
	}
}

// Keep is called at each tick. It asks a peer for its next checkpoint, and tells landed what a further keeper must know of that.
func (r *Receiver) Keep(upstream int, landed func(Facts)) {
	if r.keeping == nil {
		if r.stage != idle {
			r.end()
		}
		r.keeping = &keeping{upstream: upstream, landed: landed}
	}
	if r.keeping.upstream != upstream && r.stage <= asking {
		if r.stage == asking {
			r.end()
		}
		r.keeping.upstream, r.keeping.inStep = upstream, false
	}
	r.ingestTables()
	if history, err := r.Store.History(); err == nil && !r.keeping.inStep {
		r.restUntil = 0
		r.Seek(Ask{AtLeast: history[len(history)-1] + 1, WholeBytes: math.MaxInt64, Keeps: true})
	}
}

// StopKeeping calls done once the store is ready for a machine. A delta that is on its way spares more replay than it takes.
func (r *Receiver) StopKeeping(done func()) {
	if r.keeping != nil && r.stage == taking {
		r.keeping.stopped = done
		return
	}
	if r.keeping != nil && r.stage == asking {
		r.end()
	}
	r.keeping = nil
	done()
}

func (r *Receiver) keep(offer Offer) {
	k := r.keeping
	r.Fetch(offer, 0, func(result Result) {
		if result.Err == nil {
			k.facts = Facts{Index: offer.Index, Saved: offer.Index, Spared: offer.spared, Lacking: offer.lacking}
			k.landed(k.facts)
		} else {
			k.last = nil
		}
		if r.Kept(result); k.stopped != nil {
			r.StopKeeping(k.stopped)
		}
	})
}
