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

// writeReplacements gives a new node the signatures of all replacements so far, so that its peers will believe it about them.
func (p *Plan) writeReplacements(folder topology.Folder) (err error) {
	signed := map[topology.Name]topology.Member{}
	for _, m := range slices.Concat(p.Grid.Members, p.removals()) {
		if m.Generation > 1 {
			if signed[m.Node], err = p.authority.Vouch(m); err != nil {
				return err
			}
		}
	}
	if len(signed) == 0 {
		return nil
	}
	return topology.WriteSealed(folder.Path(topology.PeersFile), signed)
}
