package rollout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

// A census is one look at the grid's members.
type census struct {
	nodes    []*apiv1.NodeRollout
	laggards []laggard
	timedOut bool     // all of them have had their time
	short    []string // the groups that can't do without them, and the gateways if those can't
}

var gateways, registry = grid.Gateways.String(), grid.Registry.String()

func groupOf(n *apiv1.NodeRollout) string {
	group, _, _ := strings.Cut(n.Node, "/")
	return group
}

// members corrects a gateway's survey by the registry's directory. A gateway may not have heard of a new group, or of a retirement.
// And it knows the nodes of every group whose number was reserved, which may never run.
func members(surveyed []*apiv1.NodeRollout, listed *apiv1.DirectoryResponse) []*apiv1.NodeRollout {
	if listed == nil || len(surveyed) == 0 {
		return surveyed
	}
	belongs, named := map[string]bool{gateways: true, registry: true}, map[string]bool{}
	for _, n := range surveyed {
		belongs[groupOf(n)], named[n.Node] = belongs[groupOf(n)] || answered(n), true // one that runs may be about to join
	}
	for _, g := range listed.Groups {
		belongs[fmt.Sprint(g.Group)] = !g.Retired
	}
	nodes := slices.Clone(surveyed)
	for _, r := range listed.Replicas {
		if name := fmt.Sprintf("%s/%d", r.Group, r.Index); r.Address == grid.NoMachine {
			nodes = slices.DeleteFunc(nodes, func(n *apiv1.NodeRollout) bool { return n.Node == name })
		} else if !named[name] {
			nodes = append(nodes, &apiv1.NodeRollout{Node: name, Address: r.Address})
		}
	}
	return slices.DeleteFunc(nodes, func(n *apiv1.NodeRollout) bool { return !belongs[groupOf(n)] })
}

// gridFormats returns those of the registry's replicas that serve, or nil. Any other node may have been started with any build.
func gridFormats(nodes []*apiv1.NodeRollout) versions.Set {
	for _, n := range nodes {
		if groupOf(n) == registry && n.Ready {
			return versions.Parse(n.Formats)
		}
	}
	return nil
}

// isStray reports whether a node runs a build that can't take part in the grid as it is.
func isStray(n *apiv1.NodeRollout, grid versions.Set) bool {
	return answered(n) && !slices.Equal(versions.Parse(n.Formats), grid)
}

// avoidStrayGateways has the rest of the run use only the gateways that reach the registry, if there are any.
func (r *Rollout) avoidStrayGateways(ctx context.Context) {
	if len(r.Client.Gateways) < 2 || r.choosy {
		return
	}
	config := r.Client
	config.Gateways = slices.Clone(config.Gateways)
	var asking sync.WaitGroup
	for i, url := range config.Gateways {
		asking.Go(func() {
			if askGateway(ctx, r, url, apiv1connect.GridClient.Directory, new(apiv1.DirectoryRequest)) != nil {
				config.Gateways[i] = ""
			}
		})
	}
	asking.Wait()
	if config.Gateways = slices.DeleteFunc(config.Gateways, func(url string) bool { return url == "" }); len(config.Gateways) == 0 {
		return
	}
	if chosen, err := client.New(config); err == nil {
		context.AfterFunc(r.running, func() { chosen.Close() })
		r.API, r.choosy = chosen.Grid(), true
	}
}

func (r *Rollout) noteAlive(nodes []*apiv1.NodeRollout) {
	if r.alive == nil {
		r.alive = map[string]bool{}
	}
	for _, n := range nodes {
		r.alive[groupOf(n)] = r.alive[groupOf(n)] || answered(n)
	}
}

// shortGroups names the groups that have no majority without the laggards.
func (r *Rollout) shortGroups(nodes []*apiv1.NodeRollout, laggards []laggard) (short []string) {
	r.noteAlive(nodes)
	sizes, lagging, stranded := map[string]int{}, map[string]int{}, false
	for _, n := range nodes {
		sizes[groupOf(n)]++
	}
	// A gateway is ready only while some group is.
	nothingServes := !slices.ContainsFunc(nodes, func(n *apiv1.NodeRollout) bool {
		return groupOf(n) != gateways && groupOf(n) != registry && answered(n)
	})
	for _, l := range laggards {
		group := groupOf(l.NodeRollout)
		if l.lag == standingIn || group == gateways && l.lag == unready && nothingServes {
			continue
		}
		lagging[group]++
		stranded = stranded || group == gateways && l.lag != silent && l.lag != unready
	}
	for _, group := range slices.Sorted(maps.Keys(lagging)) {
		needed := lagging[group] > grid.Minority(sizes[group]) && (r.alive[group] || r.Tolerance != MinoritiesAndDeadGroups)
		if group == gateways { // clients leave one that is down. One that runs, and stays behind, fails all their calls
			needed = stranded || lagging[group] == sizes[group]
		}
		if needed {
			short = append(short, group)
		}
	}
	return short
}

// shortfall returns the error for a census that has short groups. Able is what too few nodes are.
func (c census) shortfall(able string) error {
	var causes []string
	if groups := slices.DeleteFunc(slices.Clone(c.short), func(group string) bool { return group == gateways }); len(groups) > 0 {
		causes = append(causes, fmt.Sprintf("no majority %s in these groups: %s", able, strings.Join(groups, ", ")))
	}
	if slices.Contains(c.short, gateways) {
		causes = append(causes, "every gateway that runs must follow, and at least one")
	}
	return fmt.Errorf("%s%s", strings.Join(causes, "; and "), indent(describe(c.laggards)))
}
