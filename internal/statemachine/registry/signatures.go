package registry

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// RequireSignatures has the registry refuse a replacement or a retirement that fails a check. All its replicas must have the same.
func (r *Registry) RequireSignatures(check grid.SignatureCheck) { r.authority = check }

func (r *Registry) checkSigned(statement, signature []byte, command string) error {
	if r.authority != nil && r.authority(statement, signature) != nil {
		return invalid(grid.LacksSignature+": run meridian %s, with the grid's folder as --dir", command)
	}
	return nil
}

// checkRetirementSigned comes after all other checks: see grid.LacksSignature.
func (r *Registry) checkRetirementSigned(id uint32, signature []byte) error {
	return r.checkSigned(grid.RetirementStatement(grid.GroupID(id)), signature, "retire")
}

// toRetire returns the group that is to be retired, or nil if it is retired already.
func (r *Registry) toRetire(id uint32, signature []byte) (*record.Group, error) {
	g, err := r.member(id)
	if old := r.group(id); old.GetRetired() {
		g, err = old, nil
	}
	if err == nil && (g.Retired || g.Condemned) {
		err = r.checkRetirementSigned(id, signature)
	}
	switch {
	case err != nil:
		return nil, err
	case g.Retired: // perhaps by an older build, or by the authority of the grid that this one was restored from
		g.Signature = signature
		return nil, nil
	}
	return g, nil
}
