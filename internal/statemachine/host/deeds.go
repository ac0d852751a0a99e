package host

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
)

// A group knows which groups have had each service, so that it can tell who may speak for one (unproven.go). The registry's rows
// say so. But a service that has just moved may call a group that is cut off from the registry. So each commit also brings the
// new owner a deed: the registry's signature that it has had the service. It keeps that for good, and shows it when asked.

// The first byte of a key in keyspace.Deeds.
const (
	registryKeyTag = "k"
	successionsTag = "s"
	ownersTag      = "o" // and a service
	deedTag        = "d" // and a service
	unprovenTag    = "u" // and a place in the order of arrival
)

func deedSpaceKey(tag string, id grid.ServiceID) []byte {
	return binary.BigEndian.AppendUint32([]byte(tag), uint32(id))
}

// deeds is what a group knows of the services' owners, past and present.
type deeds struct {
	// key is the registry's. It comes behind the owners of all that has moved so far. Until then every group is believed.
	key    ed25519.PublicKey
	owners map[grid.ServiceID][]grid.GroupID // of the services that have moved
}

// hasHad reports whether a group is known to own a service, or to have owned it.
func (h *Host) hasHad(group grid.GroupID, id grid.ServiceID) bool {
	return h.knows(id) && h.rows[id].Owner == group || slices.Contains(h.deeds.owners[id], group)
}

func (h *Host) noteOwners(id grid.ServiceID, groups ...uint32) {
	owners := h.deeds.owners[id]
	for _, group := range groups {
		if !slices.Contains(owners, grid.GroupID(group)) {
			owners = append(owners, grid.GroupID(group))
		}
	}
	if len(owners) == len(h.deeds.owners[id]) {
		return
	}
	h.deeds.owners[id], h.value = owners, h.value[:0]
	for _, group := range owners {
		h.value = wire.Uint(h.value, group)
	}
	h.env.Store.Set(keyspace.Deeds, deedSpaceKey(ownersTag, id), h.value)
}

// noteDeed takes those parts of a row.
func (h *Host) noteDeed(change *control.Row) {
	id := grid.ServiceID(change.Service)
	if h.noteOwners(id, change.Owners...); len(change.Deed) > 0 {
		h.env.Store.Set(keyspace.Deeds, deedSpaceKey(deedTag, id), change.Deed)
	}
}

func (h *Host) onOwners(m *control.Owners) {
	for _, row := range m.Rows {
		h.noteDeed(row)
	}
	if len(m.Key) == ed25519.PublicKeySize {
		h.deeds.key = slices.Clone(m.Key)
		h.env.Store.Set(keyspace.Deeds, []byte(registryKeyTag), m.Key)
	}
	if len(m.Successions) > 0 {
		h.value = h.value[:0]
		for _, s := range m.Successions {
			h.value = wire.Bytes(wire.Bytes(h.value, s.Key), s.Signature)
		}
		h.env.Store.Set(keyspace.Deeds, []byte(successionsTag), h.value)
	}
}

// showDeed answers a group that has asked. There is no deed for the group that a service was deployed on: any row names that.
func (h *Host) showDeed(to grid.GroupID, id grid.ServiceID) {
	if signature, ok := h.env.Store.Get(keyspace.Deeds, deedSpaceKey(deedTag, id)); ok {
		deed := &control.Deed{Service: uint32(id), Signature: slices.Clone(signature)}
		successions, _ := h.env.Store.Get(keyspace.Deeds, []byte(successionsTag))
		for r := wire.Read(slices.Clone(successions)); r.More(); {
			deed.Successions = append(deed.Successions, &control.Succession{Key: r.Bytes(), Signature: r.Bytes()})
		}
		h.env.Tell(to, &control.Message{Kind: &control.Message_Deed{Deed: deed}})
	}
}

// signed reports whether a group's deed is signed by the registry's key, or by a later one that we have yet to be told of.
// Such a key is not kept: only the registry's own word comes behind the rows that replace the earlier deeds.
func (d *deeds) signed(group grid.GroupID, m *control.Deed) bool {
	key, statement := d.key, grid.DeedStatement(grid.ServiceID(m.Service), group)
	if ed25519.Verify(key, statement, m.Signature) {
		return true
	}
	later := m.Successions[:min(len(m.Successions), grid.Successions)]
	later = later[1+slices.IndexFunc(later, func(s *control.Succession) bool { return slices.Equal(s.Key, d.key) }):]
	for _, s := range later {
		if len(s.Key) != ed25519.PublicKeySize || !ed25519.Verify(key, grid.SuccessionStatement(s.Key), s.Signature) {
			return false
		}
		if key = s.Key; ed25519.Verify(key, statement, m.Signature) {
			return true
		}
	}
	return false
}

func (h *Host) onDeed(from grid.GroupID, m *control.Deed) {
	id := grid.ServiceID(m.Service)
	if h.deeds.key != nil && !h.hasHad(from, id) && h.deeds.signed(from, m) {
		h.env.Note("deed believed")
		h.noteOwners(id, uint32(from))
		h.deliverProven()
	}
}

func (h *Host) scanDeedSpace(tag string, visit func(key, value []byte)) {
	h.env.Store.Scan(keyspace.Deeds, []byte(tag), []byte{tag[0] + 1}, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

func (h *Host) loadDeeds() {
	h.scanDeedSpace(registryKeyTag, func(_, value []byte) { h.deeds.key = slices.Clone(value) })
	h.scanDeedSpace(ownersTag, func(key, value []byte) {
		id := grid.ServiceID(binary.BigEndian.Uint32(key[len(ownersTag):]))
		for r := wire.Read(value); r.More(); {
			h.deeds.owners[id] = append(h.deeds.owners[id], grid.GroupID(r.Uint()))
		}
	})
	h.scanDeedSpace(unprovenTag, h.loadUnproven)
}
