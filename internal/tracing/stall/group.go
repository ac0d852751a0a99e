package stall

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// A span is a timeline.Span with the node that recorded it.
type span struct {
	timeline.Span
	node *node
}

// spans are in the order of their ends.
type spans []span

func (all spans) sort() {
	slices.SortStableFunc(all, func(a, b span) int { return cmp.Compare(a.End, b.End) })
}

// from returns those that end at t or later.
func (all spans) from(t grid.Time) spans {
	return all[sort.Search(len(all), func(i int) bool { return all[i].End >= t }):]
}

func (all spans) first(wanted func(span) bool) (span, bool) {
	if i := slices.IndexFunc(all, wanted); i >= 0 {
		return all[i], true
	}
	return span{}, false
}

func (all spans) of(service grid.ServiceID) spans {
	return slices.DeleteFunc(slices.Clone(all), func(s span) bool { return s.Service != service })
}

// byKind holds spans by their kind.
type byKind map[timeline.Kind]spans

type node struct {
	name  string
	index uint64
	spans byKind
}

func newNode(t Timeline) *node {
	n := &node{name: t.Node.String(), index: uint64(t.Node.Index), spans: byKind{}}
	var counts [math.MaxUint8 + 1]int
	for i := range t.Spans {
		counts[t.Spans[i].Kind]++
	}
	var sorted [len(counts)]spans
	for _, s := range t.Spans {
		if sorted[s.Kind] == nil {
			sorted[s.Kind] = make(spans, 0, counts[s.Kind])
		}
		sorted[s.Kind] = append(sorted[s.Kind], span{s, n})
	}
	for kind, all := range &sorted {
		if all != nil {
			all.sort()
			n.spans[timeline.Kind(kind)] = all
		}
	}
	return n
}

// An entry is one that a leader applied. If that leader didn't propose it, or did so before the timelines
// begin, it has no times before applying.
type entry struct {
	index                                          uint64
	leader                                         *node
	opened, proposed, committed, applying, applied grid.Time
	verified                                       grid.Time // 0 if that is not on record
}

// A group joins its replicas' timelines.
type group struct {
	id       grid.GroupID
	replicas []*node
	// leader has the spans of each replica for as long as it led, and so those that calls waited for.
	leader    byKind
	elections spans
	moves     spans    // as the first replica to apply each recorded it
	entries   []*entry // in order
	proposals []*entry // those that have all their times
}

func newGroup(id grid.GroupID, timelines []Timeline) *group {
	g := &group{id: id, leader: byKind{}}
	for _, t := range timelines {
		n := newNode(t)
		g.replicas = append(g.replicas, n)
		g.elections = append(g.elections, n.spans[timeline.Elected]...)
		g.moves = append(g.moves, n.spans[timeline.Moved]...)
	}
	g.elections.sort()
	g.moves.sort()
	for i, elected := range g.elections {
		until := grid.Never
		if i+1 < len(g.elections) {
			until = g.elections[i+1].End
		}
		g.addTerm(elected.node, elected.End, until)
	}
	return g
}

// addTerm takes what a replica recorded from its election until the next. A leader that was paused goes on
// for a moment when it resumes, and that is left out. So are its pauses as a follower, in case its successor's timeline is missing.
func (g *group) addTerm(leader *node, from, until grid.Time) {
	term := byKind{}
	deposed, ended := leader.spans[timeline.Deposed].first(func(s span) bool { return s.End > from })
	for kind, all := range leader.spans {
		all = all.from(from)
		within := make(spans, 0, len(all)-len(all.from(until)))
		for _, s := range all {
			pause := kind == timeline.Stopped || kind == timeline.Starved
			if pause && ended && s.Start >= deposed.End {
				continue
			}
			if s.Start < until && (s.End <= until || pause) {
				s.Start, s.End = max(s.Start, from), min(s.End, until)
				within = append(within, s)
			}
		}
		if term[kind] = within; len(g.leader[kind]) == 0 {
			g.leader[kind] = within
		} else {
			g.leader[kind] = append(g.leader[kind], within...)
		}
	}
	proposed := make(map[uint64]span, len(term[timeline.Proposed]))
	for _, s := range term[timeline.Proposed] {
		proposed[s.Entry] = s
	}
	verified := make(map[uint64]grid.Time, len(term[timeline.Verified]))
	for _, s := range term[timeline.Verified] {
		verified[s.Entry] = s.End
	}
	commits := term[timeline.Committed]
	for _, s := range term[timeline.Applied] {
		e := &entry{index: s.Entry, leader: leader, applying: s.Start, applied: s.End, verified: verified[s.Entry]}
		g.entries = append(g.entries, e)
		for len(commits) > 0 && commits[0].Entry < e.index {
			commits = commits[1:]
		}
		if p, ok := proposed[e.index]; ok && len(commits) > 0 {
			e.opened, e.proposed, e.committed = p.Start, p.End, commits[0].End
			g.proposals = append(g.proposals, e)
		}
	}
}

// appliedFrom returns the first entry that was applied at t or later, or nil.
func (g *group) appliedFrom(t grid.Time) *entry {
	if i := sort.Search(len(g.entries), func(i int) bool { return g.entries[i].applied >= t }); i < len(g.entries) {
		return g.entries[i]
	}
	return nil
}

// entryFrom returns the first entry with an index that is not lower than the given one, or nil.
func (g *group) entryFrom(index uint64) *entry {
	if i := slices.IndexFunc(g.entries, func(e *entry) bool { return e.index >= index }); i >= 0 {
		return g.entries[i]
	}
	return nil
}

// proposedFrom returns the entries from the one that would have taken an input which arrived at t. If several
// batches were waiting then, that is the last of them.
func (g *group) proposedFrom(t grid.Time) []*entry {
	entries := g.proposals[sort.Search(len(g.proposals), func(i int) bool { return g.proposals[i].proposed >= t }):]
	for len(entries) > 1 && entries[1].opened <= t && entries[1].opened < entries[0].proposed {
		entries = entries[1:]
	}
	return entries
}

// route returns a service's route as this group knew it after an entry.
func (g *group) route(s Service, index uint64) grid.Route {
	if next, ok := g.moves.first(func(m span) bool { return m.Service == s.ID && m.Entry > index }); ok {
		return grid.Route{Owner: next.Peer, Epoch: grid.Epoch(next.Number) - 1}
	}
	return s.Route
}

// ownerAt returns a service's owner as this group knew it at a time.
func (g *group) ownerAt(s Service, t grid.Time) grid.GroupID {
	var index uint64
	for _, m := range g.moves {
		if m.End <= t {
			index = max(index, m.Entry)
		}
	}
	return g.route(s, index).Owner
}

// decidingFlush returns the flush that gave an entry its majority, if enough replicas have told of theirs.
func (g *group) decidingFlush(e *entry) (span, bool) {
	var flushes spans
	for _, n := range g.replicas {
		if f, ok := n.spans[timeline.Flushed].from(e.proposed).first(func(f span) bool { return f.Entry >= e.index }); ok {
			flushes = append(flushes, f)
		}
	}
	flushes.sort()
	if i := grid.Majority(len(g.replicas)) - 1; i < len(flushes) && flushes[i].Start <= e.committed {
		return flushes[i], true
	}
	return span{}, false
}
