package registry

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
)

// A module passes through its group's log, which holds up the calls behind it and costs the leader a copy for each follower. An order may need
// hundreds. So a group is sent them in parts and at a pace, and no sooner than its link takes them or its compiler needs them. Small ones go together.
const (
	timePerModuleByte = 64 * time.Nanosecond // 15 MiB a second
	moduleBurst       = 16 * time.Millisecond
	// While a group has yet to compile modulesAhead, the next waits up to compilerPatience longer. One that never compiles thus stops no other.
	modulesAhead     = 2
	compilerPatience = time.Second
)

// sendModule sends a module to a group, once: now, or when its turn comes.
func (r *Registry) sendModule(group uint32, hash []byte) {
	g := r.group(group)
	if i, sent := findDelivery(g, hash); !sent {
		g.Modules = slices.Insert(g.Modules, i, &record.Delivery{Hash: hash, QueuedAt: max(r.state.Clock, 1)})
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

// deliverTo sends a group the parts that are due, and returns when the next is.
// ModulesBusyUntil is the clock at which all that were sent will have had their time. It is 0 only if none is queued.
func (r *Registry) deliverTo(g *record.Group) grid.Time {
	for {
		d, compiling := nextDelivery(g)
		if d == nil {
			break
		}
		if r.limits.ModuleWindowBytes.Exceeded(r.env.Streams.Backlog(grid.GroupID(g.Id))) {
			g.ModulesBusyUntil = max(g.ModulesBusyUntil, 1)
			return r.env.Now.Add(r.limits.TickEvery.Get()) // an acknowledgement brings an entry sooner
		}
		key, module := record.NamedKey(record.ModuleKeys, d.Hash), new(record.Module)
		r.records.Get(key, module)
		wait, more := -r.since(g.ModulesBusyUntil)-moduleBurst, int64(d.PartsSent+1)*control.ModulePartBytes < module.Bytes
		if compiling >= modulesAhead && d.PartsSent == 0 && more {
			wait += compilerPatience
		}
		if wait > 0 && g.ModulesBusyUntil != 0 {
			return r.env.Now.Add(min(wait, r.limits.TickEvery.Get()))
		}
		part := &control.Module{Hash: d.Hash, Code: r.records.GetPart(key, int(d.PartsSent)), PartsBefore: d.PartsSent, More: more}
		r.tell(g.Id, &control.Message{Kind: &control.Message_Module{Module: part}})
		g.ModulesBusyUntil = max(g.ModulesBusyUntil, r.state.Clock) + int64(len(part.Code))*int64(timePerModuleByte)
		if d.PartsSent++; !more {
			d.QueuedAt, d.PartsSent = 0, 0
		}
	}
	if r.since(g.ModulesBusyUntil) >= compilerPatience {
		g.ModulesBusyUntil = 0
	}
	return grid.Never
}

// nextDelivery returns the one that has waited longest, if any, and how many the group has been sent and has yet to compile.
func nextDelivery(g *record.Group) (next *record.Delivery, compiling int) {
	for _, d := range g.Modules {
		if d.QueuedAt == 0 && !d.Ready && !d.Dropping {
			compiling++
		} else if d.QueuedAt != 0 && (next == nil || d.QueuedAt < next.QueuedAt) {
			next = d
		}
	}
	return next, compiling
}
