package registry

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// A module passes through its group's log, and holds up the calls behind it for some milliseconds. An order may need hundreds.
// So a group is sent them at a pace, which is still several times that of its compiler. Small ones go together.
const (
	timePerModuleByte = 64 * time.Nanosecond // 15 MiB a second
	moduleBurst       = 16 * time.Millisecond
)

// sendModule sends a module to a group, once: now, or when its turn comes.
func (r *Registry) sendModule(group uint32, hash []byte) {
	g := r.group(group)
	if i, sent := findDelivery(g, hash); !sent {
		g.Modules = slices.Insert(g.Modules, i, &record.Delivery{Hash: hash, Queued: true})
		r.deliverTo(g)
	}
}

// deliverModules ends an entry, and returns when it wants the next.
func (r *Registry) deliverModules() grid.Time {
	wake := grid.Never
	for _, g := range r.state.Groups {
		if g.GetModulesBusyUntil() != 0 {
			wake = min(wake, r.deliverTo(g))
		}
	}
	return wake
}

// deliverTo sends a group the modules that are due, and returns when the next is.
// ModulesBusyUntil is the clock at which all that were sent will have had their time. It is 0 only if none is queued.
func (r *Registry) deliverTo(g *record.Group) grid.Time {
	for _, d := range g.Modules {
		if !d.Queued {
			continue
		}
		if wait := -r.since(g.ModulesBusyUntil) - moduleBurst; wait > 0 {
			return r.env.Now.Add(min(wait, r.limits.TickEvery.Get()))
		}
		code := r.records.GetLong(record.NamedKey(record.ModuleKeys, d.Hash))
		r.tell(g.Id, &control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: d.Hash, Code: code}}})
		d.Queued, g.ModulesBusyUntil = false, max(g.ModulesBusyUntil, r.state.Clock)+int64(len(code))*int64(timePerModuleByte)
	}
	if g.ModulesBusyUntil <= r.state.Clock {
		g.ModulesBusyUntil = 0
	}
	return grid.Never
}
