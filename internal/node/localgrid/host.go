package localgrid

import (
	"os"
	"slices"

	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
)

// A Placement says which hosts a grid's nodes are on.
type Placement struct {
	Registry []string // the host of each replica
	Groups   []string // the same, group after group
	Gateways []string
}

// Provision writes the keys and the plan of a grid that is spread over several hosts, and takes the ports from
// the given one up. Each host starts its own nodes from a copy of dir, with Options.Host.
func Provision(dir string, p Placement, port int) error {
	const everywhere = "0.0.0.0"
	_, err := provision.Create(dir, provision.Spec{
		Groups: len(p.Groups) / len(p.Registry), Replicas: len(p.Registry),
		Hosts: slices.Concat(p.Registry, p.Groups), Gateways: p.Gateways, NoFolders: true,
		Settings: provision.Settings{
			PublicPort: port, Port: port + len(p.Gateways), DistinctPorts: true, ListenHost: everywhere, AdminHost: everywhere,
			Data: dataFolder, Cache: OwnCaches, FaultSwitch: true,
		},
	})
	return err
}

// loadHost makes the folders of this host's nodes, and notes where the other nodes are.
func (g *Grid) loadHost() (err error) {
	if g.plan, err = provision.Open(g.Dir()); err != nil {
		return err
	}
	g.client = newClient(g.plan.Authority())
	var own, lacking []topology.Member
	for _, m := range g.plan.Grid.Members {
		if provision.Host(m) != g.options.Host {
			g.elsewhere = append(g.elsewhere, &Node{ID: m.ID(), grid: g, admin: g.plan.AdminURL(m)})
			continue
		}
		own = append(own, m)
		if _, err := os.Stat(string(g.plan.Folder(m.ID()))); err != nil {
			lacking = append(lacking, m)
		}
	}
	if err := g.plan.WriteFolders(lacking); err != nil {
		return err
	}
	return g.load(own)
}
