package host

import (
	"math"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/programs"
)

// This file joins the services to their modules. Package modules decides which are loaded, and package programs holds their instances.

// Modules is for the replica to read, between entries.
func (h *Host) Modules() *modules.Table { return &h.modules }

// Programs is for the replica to fill, from any lane.
func (h *Host) Programs() *programs.Pool { return h.programs }

// program returns an instance of a module, which the shard keeps until the end of its round.
func (w *shard) program(hash *modules.Hash) (sandbox.Program, error) {
	if p := w.loans.Find(hash); p != nil {
		return p, nil
	}
	p, evicted, err := w.host.programs.Lend(&w.loans, *hash, w.host.modules.Code)
	// A service pays for loading its module again, but not for the first time, or for another shard's loading.
	if w.watch != nil && !evicted {
		w.watch.Lap(math.MaxInt64)
	}
	return p, err
}

// missingModule returns the service's module if that is not loaded, or else nil.
func (s *service) missingModule() *modules.Module {
	if m := s.shard.host.modules.Missing(&s.module); m != nil && !s.deleted {
		return m
	}
	return nil
}

// waitsForModule also asks for the module.
func (s *service) waitsForModule() bool {
	m := s.missingModule()
	if m != nil && m.IsUnloaded() {
		s.shard.wanted = append(s.shard.wanted, m)
	}
	return m != nil
}

// paused reports whether the service's calls wait for a freeze or for its module. Fewer calls would wait as long, so that is no backlog.
func (s *service) paused() bool { return s.frozen() || s.missingModule() != nil }

// noteCompiled ends the wait of the services whose modules have been loaded again.
func (h *Host) noteCompiled(observations *control.Observations) {
	for _, hash := range h.modules.Observe(observations) {
		for s := range h.services {
			if s.module == hash {
				s.mail.ForgetPace(h.env.Now)
			}
		}
	}
}

// reloadModules ends an entry, and returns when it wants the next.
func (h *Host) reloadModules() grid.Time {
	var wanted []*modules.Module
	for _, w := range h.shards {
		wanted, w.wanted = append(wanted, w.wanted...), nil
	}
	return h.modules.Advance(wanted, h.lastUses)
}

// lastUses is a modules.LastUses.
func (h *Host) lastUses() map[modules.Hash]grid.Time {
	usedAt := map[modules.Hash]grid.Time{}
	for s := range h.services {
		if !s.deleted {
			usedAt[s.module] = max(usedAt[s.module], s.clock.Add(-s.shift))
		}
	}
	return usedAt
}

// LoadedModules returns the modules that the next entries may run: first those of the services that have work.
func (h *Host) LoadedModules() []modules.Hash {
	busy := map[modules.Hash]bool{}
	for s := range h.services {
		busy[s.module] = busy[s.module] || s.inTurns
	}
	return h.modules.Ready(busy)
}

// ModulesInUse returns the hash of each module that some service here runs.
func (h *Host) ModulesInUse() (hashes []modules.Hash) {
	seen := map[modules.Hash]bool{}
	for s := range h.services {
		if !s.deleted && !seen[s.module] {
			seen[s.module], hashes = true, append(hashes, s.module)
		}
	}
	return hashes
}

// UserOf returns the address of a service that runs a module, or "".
func (h *Host) UserOf(hash modules.Hash) string {
	for s := range h.services {
		if !s.deleted && s.module == hash {
			return h.rows[s.id].Address
		}
	}
	return ""
}

func (h *Host) describeModules() *control.ModuleLoad {
	return h.modules.Describe(func(yield func(modules.Hash, bool) bool) {
		for s := range h.services {
			if !s.deleted && !yield(s.module, s.mail.Queued() > 0) {
				return
			}
		}
	})
}
