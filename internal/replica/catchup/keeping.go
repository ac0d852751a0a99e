package catchup

import (
	"math"
	"time"

	"meridian/internal/storage/store"
)

// A keeper (package roles) takes one delta after another, while its machine stays closed. Each is offered, checked and installed like any
// other. But it asks only one peer, and only for a checkpoint that this has written anyway. And it keeps its cache from one to the next,
// which spares it the reading of old values, and a machine a cold start.

// Keeping says how.
type Keeping struct {
	Upstream int
	// Gap is the least time from one delta to the next.
	Gap time.Duration
	// Served is called while a delta is on its way.
	Served func()
	// Landed is told of each that has been installed, with what the next keeper must know of it.
	Landed func(Facts)
	Failed func(Result)
}

type keeping struct {
	Keeping
	peer    int            // that is being asked
	last    *store.Install // that has landed, if the cache is still its own
	dueAt   time.Duration
	stopped func()
}

// restPerDelta is how many times as long as a delta has taken a keeper rests. One of very many services would otherwise cost more than their calls.
const restPerDelta = 2

// Keep is called at each tick, once the machine has been closed and the store rewound.
func (r *Receiver) Keep(how Keeping) {
	if r.keeping == nil || r.stage == asking && r.keeping.peer != how.Upstream {
		r.stopAsking()
	}
	if r.keeping == nil {
		r.keeping = new(keeping)
	}
	k := r.keeping
	if k.Keeping = how; r.stage == taking {
		k.Served()
		return
	}
	k.peer, r.restUntil = how.Upstream, k.dueAt
	if history, err := r.Store.History(); err == nil {
		r.Seek(Ask{AtLeast: history[len(history)-1] + 1, WholeBytes: math.MaxInt64, Keeps: true})
	}
}

// StopKeeping calls done once the store is ready for a machine. A delta that is coming spares more replay than it takes, unless its sender has stopped.
func (r *Receiver) StopKeeping(done func()) {
	if k := r.keeping; k != nil && r.stage == taking {
		k.stopped = done
		return
	}
	r.stopAsking()
	r.keeping = nil
	done()
}

func (r *Receiver) stopAsking() {
	if r.stage == asking || r.stage == offered {
		r.end()
	}
}

// keep takes an offer.
func (r *Receiver) keep(offer Offer) {
	k, began := r.keeping, r.World.Elapsed()
	r.Fetch(offer, r.Limits.Memory.Get(), func(result Result) {
		now := r.World.Elapsed()
		if k.dueAt = max(began+k.Gap, now+min(restPerDelta*(now-began), r.Limits.Lag.Get())); result.Err == nil {
			k.Landed(Facts{Index: offer.Index, Saved: offer.Index, Written: offer.written, Spared: offer.spared, Lacking: offer.lacking})
		} else {
			k.last = nil
			k.Failed(result)
		}
		if k.stopped != nil {
			r.StopKeeping(k.stopped)
		}
	})
}

// awaited reports whether a machine is waiting for a keeper's delta, and has done so for too long.
func (f *fetching) awaited(now time.Duration) bool {
	return f.keeping != nil && f.keeping.stopped != nil && (f.Limits.Silence.Reached(now-f.heardAt) || f.Limits.Lag.Reached(now-f.offeredAt))
}

// install begins one with the cache of the last, if there is that.
func (k *keeping) install(s *store.Store) func(store.Plan) (*store.Install, error) {
	if k != nil && k.last != nil {
		return k.last.Again
	}
	return s.Install
}
