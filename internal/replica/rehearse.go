package replica

import (
	"fmt"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry"
	"meridian/internal/storage/store"
)

// Rehearse does with a copy of any checkpoint what this build would do on succeeding one with the formats from: it converts
// the state, loads it, and compiles the modules that its services use. Of cfg it needs Self, Load and Convert.
func Rehearse(cfg Config, s *store.Store, from []int) error {
	if _, restoring := s.Restoring(); restoring {
		return nil // it holds no checkpoint
	}
	var h *host.Host
	_, err := cfg.build().Rehearse(from, cfg.Self.Group, s, &cfg.Limits.OrDefault().Shared, func(env *machine.Env, saved []byte) (_ machine.Logic, err error) {
		if cfg.Self.Group == grid.Registry {
			return registry.Load(env, saved)
		}
		h, err = host.Load(env, saved, cfg.Load)
		return h, err
	})
	if err != nil || h == nil {
		return formatError(err)
	}
	for _, hash := range h.ModulesInUse() {
		program, err := cfg.Load(h.Modules().Code(hash))
		if err != nil && s.Err() == nil {
			return fmt.Errorf("module %x, which %s runs: %w", hash, h.UserOf(hash), err)
		} else if resident, ok := program.(sandbox.Resident); ok {
			resident.Close()
		}
	}
	return s.Err()
}

// WantCheckpoint has a checkpoint written soon after an index has been applied. Health shows when that is done.
func (r *Replica) WantCheckpoint(index uint64) { r.applier.needCheckpoint(index) }
