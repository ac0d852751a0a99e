package replica

import (
	"meridian/internal/platform/world"
	"meridian/internal/storage/store"
)

// A prefetcher reads the state of a service that keeps missing the cache into that cache, one service at a time.
// It belongs to the machine lane, where its pages take turns with entries.
type prefetcher struct {
	a      *applier
	reader world.Lane
	active *store.Prefetch

	sweeping bool
}

// makeRoom has the records of services that have left swept out of the cache, in the time that calls leave. It is called after each entry.
func (p *prefetcher) makeRoom() {
	a := p.a
	if p.sweeping || a.host == nil || !a.r.store.MayHaveUnused() {
		return
	}
	p.sweeping = true
	p.reader.Do(func() {
		world.GiveTurn(a.r.world)
		a.lane.Do(func() {
			if p.sweeping = false; a.host != nil {
				a.r.store.SweepUnused()
				p.makeRoom()
			}
		})
	})
}

// consider is called after each entry. A replay is short, and calls are waiting for it, so it goes first.
func (p *prefetcher) consider() {
	a := p.a
	if p.active != nil || a.host == nil || a.replaying() {
		return
	}
	space, misses := a.r.store.MostMissed()
	if !a.r.limits.PrefetchAfter.Reached(misses) {
		return
	}
	if p.active = a.r.store.Prefetch(space); !a.host.Runs(space) {
		p.stop() // it is still arriving
		return
	}
	a.r.cfg.Event("prefetch begun")
	for range a.r.limits.PrefetchPages.Use() {
		p.fetchPage()
	}
}

func (p *prefetcher) fetchPage() {
	prefetch, ticket := p.active, p.active.Ticket()
	size := p.a.r.limits.PrefetchPageBytes.Use()
	if !p.a.pressed { // the group keeps up, and its calls would only wait behind the pages
		size = max(1, size/64)
	} else {
		world.Hurry(p.a.r.world)
	}
	p.reader.Do(func() {
		pairs := prefetch.Read(size)
		p.a.lane.Do(func() {
			switch {
			case p.active != prefetch:
			case pairs != nil && prefetch.Add(pairs, ticket):
				p.a.r.provideMemory()
				p.fetchPage()
			default:
				p.stop()
			}
		})
	})
}

func (p *prefetcher) stop() {
	if p.active != nil {
		p.active.End()
		p.active = nil
	}
}
