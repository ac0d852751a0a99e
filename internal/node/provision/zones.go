package provision

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// ErrZoneLoss means that a group would not survive the loss of a zone.
var ErrZoneLoss = errors.New("the loss of one zone would stop a group")

// Zoning says which hosts can fail together. Each node gets its own zone in its configuration, and tells the others.
type Zoning struct {
	// Zones has the zone of each host, by machineOf. It is empty in a grid without zones.
	Zones map[string]string `json:"zones,omitempty"`
	// LocalZones, on a grid of one machine, deals the nodes of each group to so many zones, which are named a, b, and so on.
	LocalZones int `json:"local_zones,omitempty"`
	// LeaderZone is the one whose replicas lead, while they are well.
	LeaderZone string `json:"leader_zone,omitempty"`
	// AllowZoneLoss lets one command place a group that the loss of a zone would stop. That gains a grid on two zones, or a
	// replacement while its zone is down. It is off because that group can then lose confirmed calls. See journal/zones.md.
	AllowZoneLoss bool `json:"-"`
}

// SetZone records a host's zone. An empty one changes nothing.
func (z *Zoning) SetZone(host, zone string) error {
	switch known := z.Zones[machineOf(host)]; {
	case zone == "":
	case known != "" && known != zone:
		return fmt.Errorf("host %s is in zone %s, and can't be in %s too", host, known, zone)
	case z.Zones == nil:
		z.Zones = map[string]string{machineOf(host): zone}
	default:
		z.Zones[machineOf(host)] = zone
	}
	return nil
}

// ZoneOf returns "" for a member that has no zone.
func (z *Zoning) ZoneOf(m topology.Member) string {
	if z.LocalZones > 0 {
		return string(rune('a' + int(m.Node.Index)%z.LocalZones))
	}
	return z.Zones[machineOf(Host(m))]
}

// Add takes the zones that a command was given.
func (z *Zoning) Add(given Zoning) (err error) {
	z.AllowZoneLoss = given.AllowZoneLoss
	for host, zone := range given.Zones {
		err = errors.Join(err, z.SetZone(host, zone))
	}
	return err
}

// LearnZones takes the running replicas' word for their zones, which an operator may have set since they were provisioned.
// It takes their leader zone if all name the same. Those of earlier builds name none. It reports whether any replica has answered.
func (p *Plan) LearnZones(status *apiv1.StatusResponse) (heard bool) {
	var leaderZones []string
	for _, g := range status.Groups {
		for _, r := range g.Replicas {
			heard = heard || r.Role != "unreachable"
			if m, ok := p.Grid.Find(grid.NodeID{Group: grid.GroupID(g.Group), Index: uint16(r.Index)}); ok && r.Zone != "" {
				delete(p.Zones, machineOf(Host(m)))
				_ = p.SetZone(Host(m), r.Zone)
				leaderZones = append(leaderZones, r.LeaderZone)
			}
		}
	}
	if named := slices.Compact(leaderZones); len(named) == 1 {
		p.LeaderZone = cmp.Or(named[0], p.LeaderZone)
	}
	return heard
}

// placeGroup gives each of a new group's replicas a host. Without zones they are dealt in turn, from hosts[turn] on.
func (p *Plan) placeGroup(group grid.GroupID, replicas int, hosts []string, turn int) error {
	if err := p.needZones(hosts...); err != nil {
		return err
	}
	inZone, onHost, nodes := map[string]int{}, map[string]int{}, map[string]int{}
	for _, m := range p.Grid.Members {
		nodes[machineOf(Host(m))]++
	}
	// The worst first: a zone that the group can't lose, a host that has one of its replicas, uneven zones, a busy host.
	cost := func(host string) []int {
		machine := machineOf(host)
		held := inZone[p.Zones[machine]]
		return []int{max(0, held+1-grid.Minority(replicas)), onHost[machine], held, nodes[machine]}
	}
	if err := topology.CheckSize(replicas); err != nil {
		return err
	}
	p.Grid.SetSize(group, replicas)
	for i := range replicas {
		host := hosts[(turn+i)%len(hosts)]
		if len(p.Zones) > 0 {
			host = slices.MinFunc(hosts, func(a, b string) int { return slices.Compare(cost(a), cost(b)) })
		}
		inZone[p.Zones[machineOf(host)]]++
		onHost[machineOf(host)]++
		p.place(grid.NodeID{Group: group, Index: uint16(i)}, host, 1)
	}
	return p.checkZones(group, slices.Sorted(maps.Keys(inZone))...)
}

// needZones refuses a host without a zone in a grid that has them: it could be in any.
func (p *Plan) needZones(hosts ...string) error {
	for _, host := range hosts {
		if len(p.Zones) > 0 && p.Zones[machineOf(host)] == "" {
			return fmt.Errorf(`host %s has no zone, though other hosts have: write "%[1]s zone=NAME"`, host)
		}
	}
	return nil
}

// checkZones refuses a group that can't lose one of these zones. As in status, a replica whose zone is unknown counts as in each.
func (p *Plan) checkZones(group grid.GroupID, zones ...string) error {
	in := func(zone string) []topology.Member {
		return slices.DeleteFunc(p.Grid.Group(group), func(m topology.Member) bool { return p.ZoneOf(m) != zone })
	}
	unknown, doubt, size := in(""), "", p.Grid.Size(group)
	if len(unknown) > 0 {
		doubt = fmt.Sprintf(" (counting %d whose zone is unknown, such as %v)", len(unknown), unknown[0].ID())
	}
	for _, zone := range zones {
		held := len(in(zone)) + len(unknown)
		if zone != "" && held > grid.Minority(size) && !p.AllowZoneLoss {
			return fmt.Errorf("%w: zone %s would have %d of the %d replicas of group %v, which can spare %d%s",
				ErrZoneLoss, zone, held, size, group, grid.Minority(size), doubt)
		}
	}
	return nil
}

// checkReplacementsZone lets a replacement stay in its predecessor's zone, since that makes nothing worse. Even the old host needs
// a known zone: its dead node may have had one that the new folder would lack.
func (p *Plan) checkReplacementsZone(old, m topology.Member) error {
	if m.Node.Group == grid.Gateways || p.ZoneOf(m) != "" && p.ZoneOf(m) == p.ZoneOf(old) {
		return nil
	}
	return cmp.Or(p.needZones(Host(m)), p.checkZones(m.Node.Group, p.ZoneOf(m)))
}

func (p *Plan) checkLeaderZone() error {
	if p.LeaderZone != "" && !slices.ContainsFunc(p.Grid.Members, func(m topology.Member) bool { return p.ZoneOf(m) == p.LeaderZone }) {
		return fmt.Errorf("leaders can't prefer zone %q, since no host is in it", p.LeaderZone)
	}
	return nil
}

// GatewayZoneWarning returns "" unless all gateways are known to be in one zone.
func (p *Plan) GatewayZoneWarning() string {
	gateways := slices.CompactFunc(p.Grid.Group(grid.Gateways), func(a, b topology.Member) bool { return p.ZoneOf(a) == p.ZoneOf(b) })
	if len(gateways) != 1 || p.ZoneOf(gateways[0]) == "" {
		return ""
	}
	return fmt.Sprintf("All gateways are in zone %s, so no client can call while that is down.", p.ZoneOf(gateways[0]))
}
