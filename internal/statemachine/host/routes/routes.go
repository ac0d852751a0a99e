// Package routes keeps a group's copy of the registry's table: which service has each address, and which group owns it.
package routes

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/layout"
)

// A Row is what the registry has said of one service.
type Row struct {
	grid.Route // Epoch is 0 until it has said anything
	Deleted    bool
	Lost       bool   // it was deleted on a group that was then retired as dead, perhaps with some of its calls
	Partition  bool   // of a class, as its address says
	Revivals   uint32 // how often it has been brought back from a backup
	Address    string
	Class      *apiv1.Class // if it is the first partition of one. The others have the ids that follow
}

// Append encodes the row.
func (r *Row) Append(b []byte) []byte {
	return control.Append(b, &layout.Row{
		Owner: uint32(r.Owner), Epoch: uint32(r.Epoch), Deleted: r.Deleted, Lost: r.Lost, Revivals: r.Revivals, Address: r.Address, Class: r.Class,
	})
}

// ReadRow reads what Append wrote.
func ReadRow(b []byte) (Row, error) {
	var saved layout.Row
	err := proto.Unmarshal(b, &saved)
	return Row{
		Route:   grid.Route{Owner: grid.GroupID(saved.Owner), Epoch: grid.Epoch(saved.Epoch)},
		Deleted: saved.Deleted, Lost: saved.Lost, Revivals: saved.Revivals, Address: saved.Address, Class: saved.Class,
	}, err
}

// An Index finds services by address, and counts them by owner. The rows themselves lie beside what else the host knows of each
// service, so that routing a message waits for one line of memory.
type Index struct {
	Version   uint64 // of the registry's table
	ids       map[string]grid.ServiceID
	classes   map[string]grid.ServiceID // their first partitions
	owned     map[grid.GroupID]int
	addresses strings.Builder // the latest block
}

// Change gives a service's row a new value. An address and a class never change.
func (x *Index) Change(id grid.ServiceID, r *Row, to Row) {
	if x.ids == nil {
		x.ids, x.classes, x.owned = map[string]grid.ServiceID{}, map[string]grid.ServiceID{}, map[grid.GroupID]int{}
	}
	if r.Epoch == 0 {
		r.Address = x.keep(to.Address)
		x.ids[r.Address] = id
	} else if x.owned[r.Owner]--; x.owned[r.Owner] == 0 {
		delete(x.owned, r.Owner)
	}
	x.owned[to.Owner]++
	class, isPartition := grid.ClassOf(r.Address)
	if to.Address, to.Partition, to.Class = r.Address, isPartition, cmp.Or(r.Class, to.Class); to.Class != nil {
		x.classes[class] = id
	}
	*r = to
}

// keep copies an address to where the others are. Every call reads three, and together they stay near the processor.
func (x *Index) keep(address string) string {
	const blockBytes = 4 << 10
	if x.addresses.Cap()-x.addresses.Len() < len(address) {
		x.addresses.Reset()
		x.addresses.Grow(blockBytes)
	}
	start := x.addresses.Len()
	x.addresses.WriteString(address)
	return x.addresses.String()[start:]
}

// Find returns the service with an address.
func (x *Index) Find(address []byte) (id grid.ServiceID, known bool) {
	id, known = x.ids[string(address)]
	return id, known
}

// FindClass returns the first partition of the class with a name.
func (x *Index) FindClass(name []byte) (first grid.ServiceID, known bool) {
	first, known = x.classes[string(name)]
	return first, known
}

// Owners counts the groups that have a service.
func (x *Index) Owners() int { return len(x.owned) }
