package registry

import (
	"sort"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// keptEdits is how many edits of a service the history has. An edit changes only its module or its audience, and a tenant
// may make any number. The rows that begin or end a service, or change its owner, are kept for good.
const keptEdits = 32

// historyKey sorts a service's versions newest first, so that a seek finds the one in force.
func historyKey(service uint32, version uint64) []byte {
	return record.Key(record.HistoryKeys, uint64(service), ^version)
}

func (r *Registry) addToHistory(s *record.Service, edit bool) {
	edits := s.Edits
	s.Edits = nil // only the present row needs them
	r.records.Put(historyKey(s.Id, s.Version), s)
	if s.Edits = edits; edit {
		s.Edits = append(edits, s.Version)
	}
	if len(s.Edits) > keptEdits {
		r.records.Delete(historyKey(s.Id, s.Edits[0]))
		s.Edits, s.EditsFrom = s.Edits[1:], s.Edits[1]
	}
}

// maxFormerOwners is how many moves back a service's log is read.
const maxFormerOwners = 32

// owners says which groups have had a service, to one who may change it.
func (r *Registry) owners(q *request.OwnersQuery) (*request.Owners, error) {
	where, err := r.whereToChange(&request.Command{Subject: q.Subject, Tenant: q.Tenant, Operator: q.Operator}, &apiv1.WhereRequest{Address: q.Address})
	if err != nil {
		return nil, err
	}
	s := r.services[where.Service.Id-1]
	owners := &request.Owners{Service: s.Id, FirstEpoch: max(min(q.FromEpoch, s.Epoch), s.Epoch-min(s.Epoch-1, maxFormerOwners))}
	for epoch := owners.FirstEpoch; epoch < s.Epoch; epoch++ {
		began := sort.Search(int(s.Version), func(version int) bool {
			then, _ := r.asOf(s, s.Address, uint64(version))
			return then.GetEpoch() >= epoch
		})
		then, _ := r.asOf(s, s.Address, uint64(began))
		owners.Groups = append(owners.Groups, then.GetOwner())
	}
	owners.Groups = append(owners.Groups, s.Owner)
	owners.FirstRetired = r.group(owners.Groups[0]).GetRetired()
	return owners, nil
}
