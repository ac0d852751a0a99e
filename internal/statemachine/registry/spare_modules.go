package registry

import (
	"cmp"
	"slices"

	"meridian/internal/statemachine/registry/record"
)

const weighedModules = 1024

// spareModules yields the modules that no service uses, for a caller that forgets each. Next is always the oldest of the sender
// that has most, so that no tenant can push out the code to which another may want to go back.
//
// It weighs only the oldest weighedModules at a time, since there may be millions of tiny ones. Each counts for at least its part of the room.
func (r *Registry) spareModules(yield func(*record.Module) bool) {
	type sender struct {
		modules []*record.Module
		bytes   int64
	}
	used := r.modulesInUse(func(uint32) bool { return true })
	least := r.limits.UnusedModuleBytes.Get() / weighedModules
	for {
		var senders []*sender
		found := 0
		for m := range record.Each[record.Module](r.records, record.Key(record.ModuleQueueKeys), nil) {
			if used[string(m.Hash)] {
				continue
			}
			i := slices.IndexFunc(senders, func(s *sender) bool {
				return slices.Equal(s.modules[0].Tenants, m.Tenants) && slices.Equal(s.modules[0].Senders, m.Senders)
			})
			if i < 0 {
				i, senders = len(senders), append(senders, new(sender))
			}
			senders[i].modules, senders[i].bytes = append(senders[i].modules, m), senders[i].bytes+max(m.Bytes, least)
			if found++; found == weighedModules {
				break
			}
		}
		for range found {
			s := slices.MaxFunc(senders, func(a, b *sender) int { return cmp.Compare(a.bytes, b.bytes) })
			m := s.modules[0]
			if s.modules, s.bytes = s.modules[1:], s.bytes-max(m.Bytes, least); !yield(m) {
				return
			}
		}
		if found < weighedModules {
			return
		}
	}
}
