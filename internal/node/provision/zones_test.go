package provision

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// zoned provisions groups of 7 on hosts whose first letters are their zones.
func zoned(t *testing.T, hosts string, z Zoning) (*Plan, error) {
	for host := range strings.FieldsSeq(hosts) {
		if err := z.SetZone(host, host[:1]); err != nil {
			t.Fatal(err)
		}
	}
	settings := Settings{Port: 8100, PublicPort: 7100, Zoning: z}
	return Create(t.TempDir(), Spec{Groups: 8, Replicas: 7, Hosts: strings.Fields(hosts), Gateways: []string{"gw"}, NoFolders: true, Settings: settings})
}

func TestEachGroupIsSpreadOverZonesAndHosts(t *testing.T) {
	for hosts, want := range map[string]string{
		"a1 a2 a3 b1 b2 b3 c1 c2 c3":    "at most 3 in a zone and 1 on a host; 7 to 7 on each",
		"a1 a2 a3 a4 a5 a6 b1 b2 c1 c2": "at most 3 in a zone and 1 on a host; 4 to 9 on each",
		"a1 a2 a3 a4 a5 b1 c1":          "at most 3 in a zone and 2 on a host; 5 to 18 on each",
		"a1 a2 b1 b2 c1 c2 d1":          "at most 2 in a zone and 1 on a host; 9 to 9 on each",
	} {
		p, err := zoned(t, hosts, Zoning{})
		if err != nil {
			t.Fatal(hosts, err)
		}
		inZone, onHost, nodes := map[string]int{}, map[string]int{}, map[string]int{}
		for _, m := range p.Grid.Members {
			if m.Node.Group != grid.Gateways {
				inZone[fmt.Sprint(m.Node.Group, p.Config(m).Zone)]++
				onHost[fmt.Sprint(m.Node.Group, Host(m))]++
				nodes[Host(m)]++
			}
		}
		values := func(m map[string]int) []int { return slices.Collect(maps.Values(m)) }
		got := fmt.Sprintf("at most %d in a zone and %d on a host; %d to %d on each",
			slices.Max(values(inZone)), slices.Max(values(onHost)), slices.Min(values(nodes)), slices.Max(values(nodes)))
		if got != want {
			t.Errorf("%s: %s, want %s", hosts, got, want)
		}
	}
}

func TestWhatCannotLoseAZoneIsRefusedUnlessAllowed(t *testing.T) {
	if _, err := zoned(t, "a1 a2 a3 a4 b1 b2 b3", Zoning{}); !errors.Is(err, ErrZoneLoss) {
		t.Errorf("two zones: %v", err)
	}
	if _, err := zoned(t, "a1 a2 a3 a4 b1 b2 b3", Zoning{AllowZoneLoss: true}); err != nil {
		t.Error(err)
	}
	if _, err := zoned(t, "a1 b1 c1", Zoning{LeaderZone: "d"}); err == nil {
		t.Error("leaders may prefer a zone without hosts")
	}
	p, _ := zoned(t, "a1 a2 a3 b1 b2 c1 c2", Zoning{})
	inB := grid.NodeID{Group: 0, Index: 1}
	for _, c := range []struct{ host, want string }{{"a4 zone=a", "zone a would have 4 of the 7"}, {"x", "x has no zone"}, {"c3 zone=C", "<nil>"}} {
		p, _ = Open(p.dir)
		hosts, _ := p.AddHosts(c.host)
		if _, err := p.Replace(inB, hosts[0], nil); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("replacing on %s: %v", c.host, err)
		}
	}
	if _, err := p.AddGroup([]string{"a1", "a2", "b1"}, nil); !errors.Is(err, ErrZoneLoss) {
		t.Errorf("adding a group in two zones: %v", err)
	}
}

func TestAPlanLearnsTheZonesThatNodesWereGivenLater(t *testing.T) {
	p, _ := zoned(t, "a1 b1 c1", Zoning{})
	p.LearnZones(&apiv1.StatusResponse{Groups: []*apiv1.GroupStatus{{Replicas: []*apiv1.ReplicaStatus{{Zone: "moved"}, {Index: 1}}}}})
	if group := p.Grid.Group(0); p.ZoneOf(group[0]) != "moved" || p.ZoneOf(group[1]) == "" {
		t.Errorf("the zones are %v", p.Zones)
	}
}

func TestADeadHostsUnknownZoneIsNotTakenForNone(t *testing.T) {
	first, _ := zoned(t, "a1 a2 a3 b1 b2 c1 c2", Zoning{})
	on := func(host string) grid.NodeID {
		group := first.Grid.Group(0)
		return group[slices.IndexFunc(group, func(m topology.Member) bool { return Host(m) == host })].ID()
	}
	for _, c := range []struct{ old, host, want string }{
		{"a3", "a3", "a3 has no zone"},
		{"b1", "a4 zone=a", "zone a would have 4 of the 7"},
		{"a3", "a3 zone=a", "<nil>"},
	} {
		p, _ := Open(first.dir)
		delete(p.Zones, "a3") // as if the others had been learned from their replicas
		hosts, _ := p.AddHosts(c.host)
		if _, err := p.Replace(on(c.old), hosts[0], nil); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("replacing %s on %s: %v", c.old, c.host, err)
		}
	}
}

func TestAllSpellingsOfAHostShareItsPorts(t *testing.T) {
	p, err := Create(t.TempDir(), Spec{Groups: 1, Replicas: 3, Hosts: []string{"Db1"}, Gateways: []string{"DB1"}, Settings: Settings{Port: 8100, PublicPort: 7100}})
	if err != nil {
		t.Fatal(err)
	}
	_, replaceErr := p.Replace(grid.NodeID{}, "db1.", nil)
	_, addErr := p.AddGroup([]string{"Db1"}, nil)
	if err := errors.Join(replaceErr, addErr); err != nil {
		t.Fatal(err)
	}
	taken := map[string]bool{}
	for _, m := range p.Grid.Members {
		port := strings.TrimPrefix(m.Address, Host(m))
		if taken[port] {
			t.Errorf("node %v has another's port: %s", m.ID(), m.Address)
		}
		taken[port] = true
	}
}
