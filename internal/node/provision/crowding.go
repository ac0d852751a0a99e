package provision

import (
	"fmt"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// Crowding warns of the host that has the most replicas of one group, among the groups of some members.
// It returns "" if each of their replicas has a host of its own.
func (p *Plan) Crowding(members []topology.Member) (warning string) {
	most, seen := 1, map[grid.GroupID]bool{grid.Gateways: true}
	for _, member := range members {
		group, held := member.Node.Group, map[string]int{}
		if seen[group] {
			continue
		}
		seen[group] = true
		for _, m := range p.Grid.Group(group) {
			machine := machineOf(Host(m))
			if held[machine]++; held[machine] > most {
				most, warning = held[machine], crowdingText(Host(m), group, held[machine], p.Grid.Size(group))
			}
		}
	}
	return warning
}

func crowdingText(host string, group grid.GroupID, held, replicas int) string {
	cost := "loses several"
	switch {
	case held >= grid.Majority(replicas):
		cost = "stops the group, and can lose confirmed calls"
	case replicas-held < grid.Majority(replicas):
		cost = "stops the group"
	}
	return fmt.Sprintf("Replicas of one group will share a host: %s has %d of the %d of group %v, so losing that machine %s.", host, held, replicas, group, cost)
}
