package health

import (
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
)

// describeZones lists the zones that replicas have named. A replica that names none could be in any.
func describeZones(groups []*apiv1.GroupStatus) (zones []*apiv1.ZoneStatus) {
	byName := map[string]*apiv1.ZoneStatus{}
	for _, g := range groups {
		for _, r := range g.Replicas {
			if byName[r.Zone] == nil {
				byName[r.Zone] = &apiv1.ZoneStatus{Name: r.Zone}
			}
			if r.Ready {
				byName[r.Zone].Ready++
			}
			if g.Leader != nil && *g.Leader == r.Index {
				byName[r.Zone].Leaders++
			}
		}
	}
	delete(byName, "")
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		byName[name].NeededBy = Halted(groups, func(_ *apiv1.GroupStatus, r *apiv1.ReplicaStatus) bool { return r.Zone == name || r.Zone == "" })
		zones = append(zones, byName[name])
	}
	return zones
}
