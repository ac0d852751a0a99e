package registry

import "slices"

// Reload saves and loads all that is replicated, between two entries. That must change nothing, which a simulation checks.
func (r *Registry) Reload() error {
	saved := slices.Concat(r.Save()...)
	*r = Registry{env: r.env, limits: r.limits, authority: r.authority}
	return r.load(saved)
}
