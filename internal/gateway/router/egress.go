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

// A post is a message for a service, in two parts.
type post struct{ head, rest []byte }

// Post sends a message, which is in two parts, to the service at an address. It may be lost. It goes to the group that last spoke for
// the service, which passes it on after a move. If that group is down or retired, it goes by the route that a call would take, unless
// the address is empty.
func (r *Router) Post(address string, last grid.GroupID, head, rest []byte) {
	r.do(func() {
		g := r.links.group(last)
		if reachable := g.usable() && !g.barred; reachable && (address == "" || !r.links.broken(g)) {
			r.tracker.post(g, head, rest)
		} else if address != "" {
			s := r.resolver.service([]byte(address))
			if s.posts = append(s.posts, post{head, rest}); !s.reachable() || r.links.broken(s.group) {
				r.resolver.lookUpAgain(s)
			}
			if !s.lookingUp {
				r.tracker.sendPosts(s)
			}
		}
	})
}

// sendPosts sends those that have waited for a lookup, or drops them if it has found no way.
func (t *tracker) sendPosts(s *service) {
	for _, p := range s.posts {
		if s.reachable() {
			t.post(s.group, p.head, p.rest)
		}
	}
	s.posts = nil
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
