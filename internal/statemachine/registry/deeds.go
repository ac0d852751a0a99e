package registry

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// A group is believed only about services that it has had. The registry lists those groups in each row, and signs a deed for each
// new owner. host/deeds.go has the rest.

// beginDeeds makes the registry's key from the first secret that a leader logs. An earlier build may have moved services, whose
// messages may still be with any of their owners. So each group is told of all those before it gets the key.
func (r *Registry) beginDeeds(secret []byte) {
	if len(secret) == 0 || len(r.state.DeedKey) > 0 {
		return
	}
	r.sendRows()
	seed := sha256.Sum256(append([]byte("deeds:"), secret...))
	r.state.DeedKey = ed25519.NewKeyFromSeed(seed[:])
	var moved []*control.Row
	for _, s := range r.services {
		if s.Epoch == 1 {
			continue
		}
		for then := range record.Each[record.Service](r.records, record.Key(record.HistoryKeys, uint64(s.Id)), nil) {
			addOwner(s, then.Owner)
		}
		r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
		moved = append(moved, &control.Row{Service: s.Id, Owners: s.Owners})
	}
	for _, g := range r.state.Groups {
		if g.Retired {
			continue
		}
		for rows := range slices.Chunk(moved, max(1, r.limits.RowsPerMessage.Clamp(len(moved)))) {
			r.tell(g.Id, &control.Message{Kind: &control.Message_Owners{Owners: &control.Owners{Rows: rows}}})
		}
		r.tellDeedKey(g.Id)
	}
}

// tellDeedKey is for a group that has been sent the owners of every service.
func (r *Registry) tellDeedKey(group uint32) {
	if len(r.state.DeedKey) > 0 {
		key := ed25519.PrivateKey(r.state.DeedKey).Public().(ed25519.PublicKey)
		r.tell(group, &control.Message{Kind: &control.Message_Owners{Owners: &control.Owners{Key: key}}})
	}
}

// grantDeed records that a service has changed its owner, if it has, and returns the new owner's deed.
func (r *Registry) grantDeed(s *record.Service, former uint32) []byte {
	if s.Owner == former || len(r.state.DeedKey) == 0 {
		return nil
	}
	addOwner(s, former)
	addOwner(s, s.Owner)
	return ed25519.Sign(r.state.DeedKey, grid.DeedStatement(grid.ServiceID(s.Id), grid.GroupID(s.Owner)))
}

func addOwner(s *record.Service, group uint32) {
	if !slices.Contains(s.Owners, group) {
		s.Owners = append(s.Owners, group)
	}
}

// mayHaveServed is false if a group is known never to have had a service of a tenant.
func (r *Registry) mayHaveServed(group uint32, tenant string) bool {
	return len(r.state.DeedKey) == 0 || slices.ContainsFunc(r.services, func(s *record.Service) bool {
		return s.Tenant == tenant && (s.Owner == group || slices.Contains(s.Owners, group))
	})
}
