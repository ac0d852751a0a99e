// Package keyspace names the spaces of a host's store. A service's space is named for what brought it, so that neither
// A → B → A nor a second attempt at a move meets old keys, or their cleanup.
package keyspace

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// The group's own spaces. They are in the store's first part, which no service's is.
const (
	Table      store.SpaceID = 1 // the registry's rows, and the tenants
	Modules    store.SpaceID = 2
	Overflow   store.SpaceID = 8
	Spill      store.SpaceID = 9
	Lookups    store.SpaceID = 360
	Migrations store.SpaceID = 361
	Secret     store.SpaceID = 362
	Deeds      store.SpaceID = 370
)

// Born is the space of a service that was deployed here.
func Born(id grid.ServiceID) store.SpaceID { return scatter(1<<48 | store.SpaceID(id)) }

// Arrived is the space of a service that a move brings.
func Arrived(move grid.MoveID) store.SpaceID { return scatter(2<<48 | store.SpaceID(move)) }

// ArrivedBy reports whether a move has brought a space.
func ArrivedBy(sp store.SpaceID, move grid.MoveID) bool {
	return InPart(sp, 0) == InPart(Arrived(move), 0)
}

// Kept is where a replica may keep a service as it arrived, for its peers.
func Kept(move grid.MoveID) store.SpaceID { return 12<<48 | store.SpaceID(move) }

// Deleted is the space for what is left of a deleted service, whose old one is given.
func Deleted(id grid.ServiceID, old store.SpaceID) store.SpaceID {
	return (3<<48 | store.SpaceID(id)).In(old.Part())
}

// Recreated is the space of a service that begins anew after its group was lost.
func Recreated(id grid.ServiceID, epoch grid.Epoch) store.SpaceID {
	return scatter(9<<48 | store.SpaceID(uint16(epoch))<<32 | store.SpaceID(id))
}

// Backlog is the space for a leaving service's writes that have yet to be sent.
func Backlog(move grid.MoveID, service store.SpaceID) store.SpaceID {
	return (4<<48 | store.SpaceID(move)).In(service.Part())
}

// InPart returns a space's name in another part of the store, and so for another shard.
func InPart(sp store.SpaceID, part int) store.SpaceID {
	return (sp - store.SpaceID(0).In(sp.Part())).In(part)
}

// scatter picks a service's part of the store, and with it its shard.
func scatter(sp store.SpaceID) store.SpaceID {
	return sp.In(1 + int(sp*0x9e3779b97f4a7c15>>32%(store.Parts-1)))
}
