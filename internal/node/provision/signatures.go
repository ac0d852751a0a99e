package provision

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// SignRetirement has the authority of the grid in a folder sign a request.
func SignRetirement(dir string, q *apiv1.RetireGroupRequest) (*apiv1.RetireGroupRequest, error) {
	p, err := Open(dir)
	if err == nil {
		q.Signature, err = p.Sign(grid.RetirementStatement(grid.GroupID(q.Group)))
	}
	return q, err
}

// writePeers gives a new node the signatures of all replacements so far, so that its peers will believe it about them,
// and the members that its configuration leaves out.
func (p *Plan) writePeers(folder topology.Folder, configured *topology.Topology) (err error) {
	peers := map[topology.Name]topology.Member{}
	for _, m := range slices.Concat(p.Grid.Members, p.removals()) {
		if m.Generation > 1 {
			if peers[m.Node], err = p.authority.Vouch(m); err != nil {
				return err
			}
		} else if _, has := configured.Find(m.ID()); !has {
			peers[m.Node] = m
		}
	}
	if len(peers) == 0 {
		return nil
	}
	return topology.WriteSealed(folder.Path(topology.PeersFile), peers)
}
