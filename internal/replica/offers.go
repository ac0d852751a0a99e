package replica

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A destination needs a service as it was when its mirror started, or later. A checkpoint would cost the whole group's unwritten
// state, and the mirror would last while that is written. So each replica of the source sets aside just that service's unwritten
// records, and its server lays them over the pages of the last checkpoint. See journal/short-mirrors.md.

// prepareOffers gets ready for the fetches that new or changed offers will bring.
func (a *applier) prepareOffers(offers map[grid.MoveID]host.Offer) {
	unwritten := map[grid.MoveID]*store.Unwritten{} // the server shares the old map
	for move, offer := range offers {
		if !offer.InRounds && offer.Mirrored == 0 {
			continue
		}
		u := a.unwritten[move]
		// Most moves in a replay are long over. The destination of one that isn't asks for a checkpoint itself.
		if offer != a.tasks.Offers[move] && !a.replaying() {
			if u = a.setAside(offer); u == nil && a.leader == nil {
				a.needed = max(a.needed, offer.Since, offer.Mirrored)
			}
		}
		if u != nil && u.Index > a.saved {
			unwritten[move] = u
		}
	}
	a.unwritten = unwritten
}

// setAside returns nil if only a checkpoint will do. Rounds begin with one, since they are made of what checkpoints write.
func (a *applier) setAside(offer host.Offer) *store.Unwritten {
	if offer.Mirrored == 0 || offer.InRounds && a.saved < offer.Since || a.leader != nil && a.r.cfg.Replicas > 1 {
		return nil
	}
	return a.r.store.Unwritten(offer.Space, a.saved, a.machine.Index(), 2*a.r.cfg.Limits.Transfer.UnwrittenBytes.Use())
}

// measureUnwritten tells the server how much a round that ended now would leave behind.
func (a *applier) measureUnwritten() {
	bytes := map[grid.MoveID]int64{}
	for move, offer := range a.tasks.Offers {
		if offer.InRounds {
			bytes[move] = a.r.store.UnwrittenBytes(offer.Space)
		}
	}
	a.r.server.SetUnwritten(bytes)
}
