package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// A handler whose code has left the processor's caches takes ten times as long. So in a group of many modules, the first
// few services of each go to one shard, which then runs a seventh of the modules, and each several times in a round. Other
// services are scattered, so that those of one module can use all cores. journal/many-modules.md has the figures.

// affinity counts the services of each module, in an entry that brings new ones.
type affinity struct {
	index    uint64
	services map[moduleHash]int
}

func (h *Host) hasManyModules() bool { return h.limits.ManyModules.Reached(len(h.residences.byHash)) }

// placeByModule returns a new service's space, which may then be in another shard's part of the store. An arriving one's must not
// depend on the state, since a replica that is behind fetches its copy ahead of that: see CopyFor.
func (h *Host) placeByModule(scattered store.SpaceID, module []byte) store.SpaceID {
	if len(module) != len(moduleHash{}) || !h.hasManyModules() {
		return scattered
	}
	a, hash := &h.affinity, moduleHash(module)
	if a.services == nil || a.index != h.env.Index {
		*a = affinity{h.env.Index, map[moduleHash]int{}}
		for s := range h.services {
			if !s.deleted {
				a.services[s.module]++
			}
		}
	}
	if a.services[hash]++; h.limits.ServicesTogether.Exceeded(a.services[hash]) {
		return scattered
	}
	return withoutPart(scattered).In(1 + int(moduleID(hash)%(store.Parts-1)))
}

func withoutPart(sp store.SpaceID) store.SpaceID { return sp - store.SpaceID(0).In(sp.Part()) }

// arrivedBy reports whether a move has brought a space.
func arrivedBy(sp store.SpaceID, move grid.MoveID) bool {
	return withoutPart(sp) == withoutPart(arrivedSpace(move))
}
