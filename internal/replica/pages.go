package replica

import (
	"meridian/internal/grid"
	"meridian/internal/store"
)

func (a *applier) provideMemory() {
	if a.r.store.WantsMemory() {
		a.r.chore.Do(a.r.store.Provide)
	}
}

// readLive reads a page of a leaving service through the cache. It may be called from any lane.
func (a *applier) readLive(move grid.MoveID, from []byte, maxBytes int, done func(page store.Page, ok bool)) {
	a.lane.Do(func() {
		offer := a.chores.Offers[move]
		if offer.Mirrored == 0 {
			done(store.Page{}, false)
			return
		}
		page := a.r.store.ScanPage(offer.Space, from, maxBytes)
		page.Index = a.machine.Index()
		done(page, a.r.store.Err() == nil)
	})
}
