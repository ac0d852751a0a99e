package host

import (
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/storage/store"
)

// A handler whose code has left the processor's caches takes ten times as long. So in a group of many modules, the first
// few services of each go to one shard, which then runs a seventh of the modules, and each several times in a round. Other
// services are scattered, so that those of one module can use all cores. journal/many-modules.md has the figures.

// affinity counts the services of each module, in an entry that brings new ones.
type affinity struct {
	index    uint64
	services map[modules.Hash]int
}

func (h *Host) hasManyModules() bool { return h.limits.ManyModules.Reached(h.modules.Len()) }

// placeByModule returns a new service's space, which may then be in another shard's part of the store. An arriving one's must not
// depend on the state, since a replica that is behind fetches its copy ahead of that: see CopyFor.
func (h *Host) placeByModule(scattered store.SpaceID, module []byte) store.SpaceID {
	if len(module) != len(modules.Hash{}) || !h.hasManyModules() {
		return scattered
	}
	a, hash := &h.affinity, modules.Hash(module)
	if a.services == nil || a.index != h.env.Index {
		*a = affinity{h.env.Index, map[modules.Hash]int{}}
		for s := range h.services {
			if !s.deleted {
				a.services[s.module]++
			}
		}
	}
	if a.services[hash]++; h.limits.ServicesTogether.Exceeded(a.services[hash]) {
		return scattered
	}
	return keyspace.InPart(scattered, 1+int(modules.ID(hash)%(store.Parts-1)))
}
