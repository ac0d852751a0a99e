package provision

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// Gateways come and go by generations, as replacements do. One that is added has at least the second, so the authority signs it,
// and the registry gives it out once. One that is removed is replaced by grid.NoMachine, and its index is free again.
// See journal/gateways-come-and-go.md.

// Latest returns the member that plays a node, or the removal of a gateway, or else the zero Member.
func (p *Plan) Latest(id grid.NodeID) topology.Member {
	if generation, removed := p.Removed[topology.Name(id)]; removed {
		return topology.Member{Node: topology.Name(id), Address: grid.NoMachine, Generation: generation}
	}
	m, _ := p.Grid.Find(id)
	return m
}

func (p *Plan) removals() (members []topology.Member) {
	for name := range p.Removed {
		members = append(members, p.Latest(grid.NodeID(name)))
	}
	return members
}

// put takes a member, or a removal.
func (p *Plan) put(m topology.Member) {
	if !m.Removed() {
		delete(p.Removed, m.Node)
		p.Grid.Put(m)
		return
	}
	if p.Removed == nil {
		p.Removed = map[topology.Name]uint32{}
	}
	p.Removed[m.Node] = m.Generation
	p.Grid.Members = slices.DeleteFunc(p.Grid.Members, func(old topology.Member) bool { return old.Node == m.Node })
}

// AddGateway provisions one with the lowest free index, so many generations after the last that had that. As with Replace,
// nothing is written unless approve accepts it.
func (p *Plan) AddGateway(host string, step uint32, approve func(topology.Member) error) (topology.Member, error) {
	id := grid.NodeID{Group: grid.Gateways}
	for _, m := range p.Grid.Group(grid.Gateways) { // in order
		if m.ID() == id {
			id.Index++
		}
	}
	if id.Index >= grid.MaxGateways {
		return topology.Member{}, fmt.Errorf("a grid has at most %d gateways", grid.MaxGateways)
	}
	if err := cmp.Or(p.checkTokenKey(), checkIdle(p.Folder(id))); err != nil {
		return topology.Member{}, err
	}
	m := p.place(id, host, max(p.Latest(id).Generation, 1)+step)
	if err := p.Grid.Check(); err != nil {
		return m, err
	}
	if err := approve(m); err != nil {
		return m, err
	}
	if err := p.save(); err != nil { // first, so that no generation is issued twice
		return m, err
	}
	return m, p.writeFolder(m)
}

// BegunGateway returns the gateway that has a statement, if the plan has it.
func (p *Plan) BegunGateway(statement string) (topology.Member, bool) {
	for _, m := range p.Grid.Group(grid.Gateways) {
		if string(m.Statement()) == statement {
			return m, true
		}
	}
	return topology.Member{}, false
}

// FinishGateway writes the folder that an interrupted AddGateway may have left unwritten.
func (p *Plan) FinishGateway(m topology.Member) error {
	if p.HasFolder(m) {
		return nil
	}
	return p.writeFolder(m)
}

// CheckRemoval says why a gateway can't be removed. One that has been can be again.
func (p *Plan) CheckRemoval(id grid.NodeID) error {
	var names []string
	for _, m := range p.Grid.Group(grid.Gateways) {
		names = append(names, m.ID().String())
	}
	switch m := p.Latest(id); {
	case m.Generation == 0:
		return fmt.Errorf("the grid has no %v, only %s", id, strings.Join(names, ", "))
	case !m.Removed() && len(names) == 1:
		return fmt.Errorf("%v is the last gateway, and a grid needs one: add another first", id)
	}
	return nil
}

// RemoveGateway takes a gateway out of the plan once announce has told the grid, and sets its folder aside. It may be repeated.
func (p *Plan) RemoveGateway(id grid.NodeID, step uint32, announce func(topology.Member) error) error {
	if err := p.CheckRemoval(id); err != nil {
		return err
	}
	m := p.Latest(id)
	if !m.Removed() {
		m.Address, m.Generation = grid.NoMachine, m.Generation+step
	}
	if err := announce(m); err != nil {
		return err
	}
	p.put(m)
	if err := p.save(); err != nil || checkIdle(p.Folder(id)) != nil { // one that still runs from there has yet to save that it has ended
		return err
	}
	return p.setAside(string(p.Folder(id)))
}
