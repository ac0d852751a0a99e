package landscape

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// countCapped adds the calls that gateways keep out because they would lead to an overloaded group. Nobody knows which services
// those would have called, so they are taken to be like the calls that groups have refused.
func countCapped(byOwner map[uint32][]*control.Refused, excess map[grid.GroupID]float64, loads []*control.Load) {
	for group, excess := range excess {
		sent := map[string]float64{}
		for _, r := range byOwner[uint32(group)] {
			if r.Cause == control.Refused_BACKLOG && excess > 0 {
				sent[r.Address] += r.PerSecond
			}
		}
		for _, load := range loads {
			for _, s := range load.GetTop() {
				if refused, ok := sent[s.Address]; ok {
					byOwner[uint32(group)] = append(byOwner[uint32(group)], &control.Refused{
						Address: s.Address, Owner: uint32(group), Cause: control.Refused_GATEWAY, PerSecond: excess * (refused + s.CallsPerSecond),
					})
				}
			}
		}
	}
}
