package health

import (
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

// S4120. Replica 0 of five stops.
func TestAMajorityThatStaysMustAllReachEachOther(t *testing.T) {
	for _, c := range []struct {
		name      string
		unreached map[uint32][]uint32
		spared    bool
	}{
		{"one cut link", map[uint32][]uint32{1: {2}, 2: {1}}, true},
		{"one replica is cut off", map[uint32][]uint32{1: {2, 3, 4}}, true},
		{"two pairs", map[uint32][]uint32{1: {3, 4}, 2: {3, 4}}, false},
		{"only one reaches the rest", map[uint32][]uint32{2: {3, 4}, 4: {3}}, false},
	} {
		g := new(apiv1.GroupStatus)
		for i := range uint32(5) {
			g.Replicas = append(g.Replicas, &apiv1.ReplicaStatus{Index: i, Ready: true, Unreached: c.unreached[i]})
		}
		if err := CheckSpared(g, func(r *apiv1.ReplicaStatus) bool { return r.Index == 0 }); (err == nil) != c.spared {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestOnlyAPingSinceTheCheckBeganShowsALink(t *testing.T) {
	rounds := int64(0)
	o := TryLinks(t.Context(), func() Observation {
		rounds++
		links := &control.Links{TriedAt: 100 + rounds, Answered: []int64{0, 100}} // from an earlier check
		if rounds == 3 {
			links.Answered[1] = 101
		}
		return Observation{Replicas: []*control.Health{{Ready: true, Links: links}, {Ready: true}}}
	})
	if rounds != 3 || len(o.unreachedBy(0)) > 0 {
		t.Errorf("after %d rounds, replica 0 has not reached %v", rounds, o.unreachedBy(0))
	}
}
