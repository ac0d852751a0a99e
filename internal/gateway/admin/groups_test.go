package admin

import (
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

func TestARetirementIsRefusedIfAGatewayMightNeverHearOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		informed   []uint32
		retired    uint32 // a bit for each group
		generation uint32 // of the gateway
		refused    bool
	}{
		"one first group is left":                         {[]uint32{2}, 0, 1, false},
		"only a later group is left":                      {[]uint32{3}, 0, 1, true},
		"the other first groups are retired":              {[]uint32{3}, 0b110, 1, true},
		"an old gateway may be cut off with most of them": {[]uint32{2, 3}, 0, 2, true},
		"or with half of them":                            {[]uint32{1, 2}, 0, 2, false},
		"or with a retired one, which may still run":      {[]uint32{2, 3}, 0b0010, 2, true},
		"or with two that are retired":                    {[]uint32{2}, 0b1010, 2, true},
		"retired ones are too few to mislead it":          {[]uint32{1, 2}, 0b1000, 2, false},
	} {
		listed := &apiv1.DirectoryResponse{Replicas: []*apiv1.Replica{{Group: grid.Gateways.String(), Generation: c.generation}}}
		for id := range uint32(4) {
			listed.Groups = append(listed.Groups, &apiv1.Group{Group: id, Retired: c.retired>>id&1 == 1})
		}
		s := New(Config{Groups: []grid.GroupID{0, 1, 2}})
		if err := s.checkWarned(&apiv1.RetireGroupRequest{Dead: true}, listed, 1, c.informed); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
		if err := s.checkWarned(&apiv1.RetireGroupRequest{Dead: true, Erased: true}, listed, 1, c.informed); err != nil {
			t.Errorf("%s, and all is erased: %v", name, err)
		}
	}
}
