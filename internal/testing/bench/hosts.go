package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/testing/workload"
)

// Hosts are the machines of a hosts file, by what they are for. One may be in several lists.
type Hosts struct {
	Generators, Gateways, Registry, Replicas []string
	Plain                                    []string // whose lines have no role
}

// ParseHosts reads a hosts file. Each line has a name, and then any of generator, gateway, registry and replica.
func ParseHosts(text string) (h Hosts, err error) {
	roles := map[string]*[]string{"generator": &h.Generators, "gateway": &h.Gateways, "registry": &h.Registry, "replica": &h.Replicas}
	lines, err := provision.ParseHostLines(text)
	if err != nil {
		return h, err
	}
	for _, line := range lines {
		name := line.Host
		if slices.Contains(h.all(), name) {
			return h, fmt.Errorf("line %d: %s is listed twice", line.Number, name)
		}
		if len(line.Words) == 0 {
			h.Plain = append(h.Plain, name)
		}
		for _, role := range slices.Compact(slices.Sorted(slices.Values(line.Words))) {
			list := roles[role]
			if list == nil {
				return h, fmt.Errorf("line %d: %q is not a role: write generator, gateway, registry or replica", line.Number, role)
			}
			*list = append(*list, name)
		}
	}
	if len(h.Plain) == 0 && (len(h.Generators) == 0 || len(h.Replicas) == 0) {
		return h, errors.New("it needs a host for a generator and one for replicas, or else hosts with no role")
	}
	return h, nil
}

func (h Hosts) all() []string {
	return distinct(h.Generators, h.Gateways, h.Registry, h.Replicas, h.Plain)
}

// distinct joins lists, and keeps only the first of equal names.
func distinct(lists ...[]string) (names []string) {
	for _, name := range slices.Concat(lists...) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// place puts a plan's generators and nodes on hosts. The plain hosts take the roles that no line names. The first
// of them has the generator, and has it alone if enough are left for one group. Each replica of a group then gets a host.
// Hosts beyond those are for the gateways, which otherwise join the generators, and then for the registry, which
// otherwise joins the groups.
func (h Hosts) place(plan *workload.Plan, gateways int) (generators []string, p localgrid.Placement) {
	size, plain := plan.Grid, h.Plain
	gateways = cmp.Or(gateways, len(h.Gateways), gatewaysFor(plan))
	forGroups := 0
	if len(h.Replicas) == 0 {
		forGroups = size.Groups * size.Replicas
	}
	if len(h.Generators) == 0 {
		if h.Generators = plain[:1]; len(plain) > min(forGroups, size.Replicas) {
			plain = plain[1:]
		}
	}
	takeSpare := func(most int) (taken []string) {
		n := min(most, max(len(plain)-forGroups, 0))
		taken, plain = plain[:n], plain[n:]
		return taken
	}
	if len(h.Gateways) == 0 {
		h.Gateways = takeSpare(gateways)
	}
	if len(h.Registry) == 0 {
		h.Registry = takeSpare(size.Replicas)
	}
	if len(h.Replicas) == 0 {
		h.Replicas = plain
	}
	return h.Generators, localgrid.Placement{
		Registry: deal(size.Replicas, h.Registry, backward(h.Replicas)),
		Groups:   deal(size.Groups*size.Replicas, h.Replicas, nil),
		Gateways: deal(gateways, h.Gateways, h.Generators),
	}
}

// deal gives n nodes to hosts in turn, or to the others if there are none.
func deal(n int, hosts, others []string) []string {
	if len(hosts) == 0 {
		hosts = others
	}
	return slices.Repeat(hosts, n/len(hosts)+1)[:n]
}

// backward begins with the hosts that deal gives least to.
func backward(hosts []string) []string {
	hosts = slices.Clone(hosts)
	slices.Reverse(hosts)
	return hosts
}
