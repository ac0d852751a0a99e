package router

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Package egress sends services' requests to the outside. The router only carries its messages, by the paths and frames of the calls.

// OnInstructions names the function that takes the content of each grid.FrameInstructions. It must not block.
func (r *Router) OnInstructions(f func(from grid.GroupID, instructions []byte)) {
	r.do(func() { r.instructed = f })
}

// OnRegained names a function that is told of a group's new leader or path: what was posted before may be lost. It must not block.
func (r *Router) OnRegained(f func(grid.GroupID)) { r.do(func() { r.regained = f }) }

// takeInstructions ignores a group that may have been retired. Its services may have heirs, and it must send no request for them.
func (r *Router) takeInstructions(g *group, content []byte) {
	if r.tracker.endPause(g); r.instructed != nil && !g.barred && g.id != grid.Registry {
		r.instructed(g.id, content)
	}
}

// Post sends a message, which is in two parts, to a group's leader. It may be lost.
func (r *Router) Post(to grid.GroupID, head, rest []byte) {
	r.do(func() {
		if g := r.links.group(to); g.usable() && !g.barred {
			r.tracker.post(g, head, rest)
		}
	})
}

// FindRows gives done the rows of those addresses that it can find. They may be a little old, unless it is told to ask the registry first.
func (r *Router) FindRows(addresses []string, fromRegistry bool, done func(map[string]*control.Row)) {
	r.do(func() {
		var first []*group
		if !fromRegistry {
			first = r.resolver.nextInTurn()
		}
		rows := map[string]*control.Row{}
		r.resolver.search(addresses, first, func(address string, row *control.Row) { rows[address] = row }, func([]string, bool) { done(rows) })
	})
}
