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

// renewDeedKey makes the registry's key from a secret that its leader has logged, and that no state holds. A backup copies the
// key, so that ends with the entry that makes the cut, and with a restored grid's first.
//
// A group gets the new key behind all rows so far. So it needs no deed that an earlier key has signed, and believes none.
func (r *Registry) renewDeedKey(secret []byte) {
	s, former := r.state, r.state.DeedKey
	if len(secret) == 0 || r.env.Streams.Cut < s.DeedKeyEnds {
		return
	}
	r.sendRows()
	seed := sha256.Sum256(slices.Concat([]byte("deeds:"), secret, former))
	s.DeedKey, s.DeedKeyEnds = ed25519.NewKeyFromSeed(seed[:]), r.env.Streams.Cut+1
	if len(former) == 0 {
		r.tellEarlierOwners()
	} else {
		r.env.Note("key for deeds replaced")
		key := r.publicDeedKey()
		s.Successions = append(s.Successions, slices.Concat(key, ed25519.Sign(former, grid.SuccessionStatement(key))))
		s.Successions = s.Successions[max(0, len(s.Successions)-grid.Successions):]
	}
	for _, g := range s.Groups {
		if !g.Retired {
			r.sendMissedRows(g)
			r.tellDeedKey(g.Id)
		}
	}
}

func (r *Registry) publicDeedKey() []byte {
	return ed25519.PrivateKey(r.state.DeedKey).Public().(ed25519.PublicKey)
}

// tellEarlierOwners comes before the first key. An earlier build may have moved services, whose messages may still be with any
// of their owners.
func (r *Registry) tellEarlierOwners() {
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
	}
}

// tellDeedKey is for a group that has been sent the owners of every service.
func (r *Registry) tellDeedKey(group uint32) {
	if len(r.state.DeedKey) == 0 {
		return
	}
	owners := &control.Owners{Key: r.publicDeedKey()}
	for _, s := range r.state.Successions {
		owners.Successions = append(owners.Successions, &control.Succession{Key: s[:ed25519.PublicKeySize], Signature: s[ed25519.PublicKeySize:]})
	}
	r.tell(group, &control.Message{Kind: &control.Message_Owners{Owners: owners}})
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
