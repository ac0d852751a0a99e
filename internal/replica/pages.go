package replica

import (
	"slices"

	"meridian/internal/grid"
	"meridian/internal/host"
	"meridian/internal/store"
)

// warm puts a page of a copy into whatever room the cache has free. A miss costs more than the rest of a call,
// and a service that has just moved in would miss on nearly every key. It may be called from any lane: pages
// come at the pace of the copy, so entries get in between them.
func (a *applier) warm(c host.Copy, pairs []byte) {
	a.lane.Do(func() {
		// Once the machine has begun on the copy, a page may be out of date.
		if a.pressed || !slices.ContainsFunc(a.chores.Copies, func(wanted host.Copy) bool { return wanted.Move == c.Move }) {
			return
		}
		a.r.store.Warm(c.Space, pairs)
		a.provideMemory()
	})
}

func (a *applier) provideMemory() {
	if a.r.store.WantsMemory() {
		a.r.chore.Do(a.r.store.Provide)
	}
}

// readLive reads a page of a leaving service through the cache. It may be called from any lane.
func (a *applier) readLive(move grid.MoveID, from []byte, maxBytes int, done func(pairs, next []byte, ok bool)) {
	a.lane.Do(func() {
		offer, ok := a.chores.Offers[move]
		var pairs, next []byte
		if ok {
			pairs = make([]byte, 0, min(int64(maxBytes), offer.Bytes)*9/8)
			a.r.store.Scan(offer.Space, from, nil, func(key, value []byte) bool {
				if len(pairs) > 0 && len(pairs) >= maxBytes {
					next = slices.Clone(key)
					return false
				}
				pairs = store.AppendPair(pairs, key, value)
				return true
			})
		}
		done(pairs, next, ok && a.r.store.Err() == nil)
	})
}
