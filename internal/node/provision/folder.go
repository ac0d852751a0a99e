package provision

import (
	"cmp"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// writeFolder makes a member's folder afresh. It sets aside the old one, after whatever else is to go with it.
func (p *Plan) writeFolder(m topology.Member, with ...string) error {
	key, err := p.authority.Issue(m)
	if err != nil {
		return err
	}
	config := p.Config(m)
	files := map[string][]byte{topology.AuthorityFile: p.authority.Certificate(), topology.KeyFile: key}
	if m.Node.Group == grid.Gateways {
		files[topology.TokenKeyFile] = p.key.Encode()
	} else if m.Generation == 1 {
		files[topology.FounderFile] = nil
	}
	if config.PublicKey != "" {
		if files[publicFile], err = p.authority.IssuePublic(Host(m), "localhost", "127.0.0.1"); err != nil {
			return err
		}
	}
	folder := p.Folder(m.ID())
	if err := p.setAside(append(with, string(folder))...); err != nil {
		return err
	}
	if err := writeFiles(string(folder), files); err != nil {
		return err
	}
	if err := p.writePeers(folder, &config.Grid); err != nil {
		return err
	}
	return topology.WriteJSON(folder.Path(topology.ConfigFile), config)
}

// HasFolder reports whether a member's folder is whole, and of its generation.
func (p *Plan) HasFolder(m topology.Member) bool {
	config, err := p.Folder(m.ID()).Config() // which is written last
	if err != nil {
		return false
	}
	there, _ := config.Grid.Find(m.ID())
	return there.Generation == m.Generation
}

// FinishGroup writes what an interrupted AddGroup has left unwritten.
func (p *Plan) FinishGroup(group grid.GroupID) error {
	if err := p.WriteFolders(slices.DeleteFunc(slices.Clone(p.Grid.Group(group)), p.HasFolder)); err != nil {
		return err
	}
	return p.save()
}

// Config returns the configuration that a member's folder begins with.
func (p *Plan) Config(m topology.Member) *topology.Config {
	host, portText, _ := net.SplitHostPort(m.Address)
	port, _ := strconv.Atoi(portText)
	listenHost := cmp.Or(p.ListenHost, host)
	c := &topology.Config{
		Format: topology.ConfigFormat, Node: m.Node, Listen: address(listenHost, port),
		Cache: cmp.Or(p.Cache, "cache"), FaultSwitch: p.FaultSwitch, Tuning: p.Tuning, Grid: p.gridOf(m),
		Zone: p.ZoneOf(m), LeaderZone: p.LeaderZone,
	}
	if m.Node.Group == grid.Gateways {
		c.Public = address(listenHost, p.publicPort(m))
		if !topology.Loopback(listenHost) {
			c.PublicCertificate, c.PublicKey = publicFile, publicFile
		}
		return c
	}
	c.Admin, c.OperatorDigest, c.Data = address(p.AdminHost, port+1), topology.Digest(p.admin), "data"
	if p.Data != "" {
		c.Data = filepath.Join(p.Data, topology.FolderName(m.ID()))
	}
	return c
}

// gridOf leaves out the groups of other sizes that were added later, unless one is the member's own. A host may still start its
// nodes with a program that can't read those sizes, and that must get as far as starting the grid's. The list of peers has these groups.
func (p *Plan) gridOf(m topology.Member) topology.Topology {
	t := p.Grid
	t.Members, t.OtherSizes = slices.Clone(t.Members), maps.Clone(t.OtherSizes)
	groups := t.Groups()
	for _, group := range groups[min(t.FirstGroups, len(groups)):] {
		if group != m.Node.Group && t.Size(group) != t.DefaultSize {
			delete(t.OtherSizes, group)
			t.Members = slices.DeleteFunc(t.Members, func(other topology.Member) bool { return other.Node.Group == group })
		}
	}
	return t
}

// publicPort depends on a gateway's index alone, so that a replacement on the same host keeps its URL.
func (p *Plan) publicPort(m topology.Member) int { return p.PublicPort + int(m.Node.Index) }

// Endpoints returns the gateways' URLs.
func (p *Plan) Endpoints() (urls []string) {
	for _, m := range p.Grid.Group(grid.Gateways) {
		urls = append(urls, p.AdminURL(m))
	}
	return urls
}

// AdminURL returns where a member serves its health, metrics and profiles, if it listens at its host's name.
func (p *Plan) AdminURL(m topology.Member) string {
	config, scheme := p.Config(m), "http://"
	if config.PublicKey != "" {
		scheme = "https://"
	}
	_, port, _ := net.SplitHostPort(cmp.Or(config.Admin, config.Public))
	return scheme + net.JoinHostPort(Host(m), port)
}
