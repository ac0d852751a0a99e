package sim

import "meridian/internal/protocol/grid"

// zoning deals each group's replicas to zones in turn.
type zoning struct {
	zones      int
	leaderZone string
}

func (z zoning) zoneOf(id grid.NodeID) string {
	if z.zones == 0 {
		return ""
	}
	return string(rune('a' + int(id.Index)%z.zones))
}

func (z zoning) preferred(id grid.NodeID) bool { return z.zones > 0 && z.zoneOf(id) == z.leaderZone }
