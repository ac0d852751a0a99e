// Package stall says where the time of a slow call went.
//
// Calls carry no trace. But every step of a call is a step of a log entry or of a stream's slice, and each
// node's timeline has the times of those. So, given when a call began and which services it went to, its
// path can be replayed: the entry that took it, the flush that committed that entry, the slice that the entry
// produced, the entry that took the slice, and so on until the reply (path.go). Each leg is charged to its
// stage, unless something more specific covers it, such as the process not running (causes.go).
//
// Two things are not recorded: which entry took a client's call, and a message's place in a mailbox. So the
// call is replayed for each likely answer, and the path is kept that ends in time and leaves least
// unexplained. Time that no path or span accounts for is reported as unexplained.
package stall

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// A Stage is a place where a call can wait. docs/stalls.md describes each.
type Stage string

// The stages.
const (
	Gateway           Stage = "gateway"
	Queue             Stage = "queue"
	Commit            Stage = "commit"
	Flush             Stage = "flush"
	Apply             Stage = "apply"
	Mailbox           Stage = "mailbox"
	Stream            Stage = "stream"
	Freeze            Stage = "freeze"
	Election          Stage = "election"
	GarbageCollection Stage = "garbage collection"
	NotRunning        Stage = "not running"
	Deferred          Stage = "deferred"
	Unexplained       Stage = "unexplained"
)

// A Cause is a stage, on a node if it was on one, with what the node was doing.
type Cause struct {
	Stage  Stage
	Node   string
	Detail string
}

// A Share is the part of a wait that had one cause.
type Share struct {
	Cause
	Time time.Duration
}

// A Service is one that a call reached, with its route as of now.
type Service struct {
	ID    grid.ServiceID
	Route grid.Route
}

// A Call is a wait that is to be explained.
type Call struct {
	Start, End grid.Time
	// Service is the one that a client called or, if FromService is set, the one that waited.
	Service     Service
	FromService bool
	// Onward lists the calls that Service waited for. In each chain, every service called the next.
	Onward [][]Service
}

// Margin is how far before and after a call the timelines are read.
const Margin = 250 * time.Millisecond

// A Source returns the timelines of all members of a group between two times, with an empty one for any that
// doesn't answer. For grid.Gateways it returns that of the call's gateway.
type Source func(group grid.GroupID, from, to grid.Time) []Timeline

// A Timeline is one node's spans, on the same clock as the call.
type Timeline struct {
	Node  grid.NodeID
	Spans []timeline.Span
}

// firstEntries is how many of the entries that followed a client's call are each tried as the one that took it.
const firstEntries = 8

// Explain divides a call's wait among its causes, the largest first. The shares add up to the wait.
func Explain(c Call, source Source) []Share {
	r := newReplay(c, source)
	reply, deferred := r.deferredReply()
	if !deferred {
		return r.explain()
	}
	r.call.End = reply.Start.Add(time.Duration(reply.Number))
	own := Share{Cause{Stage: Deferred, Detail: "the service had put off its reply"}, c.End.Sub(r.call.End)}
	return largestFirst(append(r.explain(), own))
}

// owner returns the group that ran the call's service at a time.
func (r *replay) owner(t grid.Time) *group {
	return r.group(r.group(r.call.Service.Route.Owner).ownerAt(r.call.Service, t))
}

func (r *replay) explain() []Share {
	g := r.owner(r.call.Start)
	var paths []path
	for _, guess := range []guess{{}, {late: true}, {forwarded: true}, {late: true, forwarded: true}} {
		if guess.forwarded && !r.metCopy {
			break
		}
		for _, e := range r.firstEntries(g, guess) {
			paths = append(paths, r.follow(g, e, guess))
		}
	}
	if len(paths) == 0 {
		paths = []path{{replay: r, group: g, lost: true}}
	}
	// If no path ends in time, the one that begins first is charged as far as it gets.
	best := paths[0].charge()
	fits := paths[0].endsInTime()
	for _, p := range paths[1:] {
		if !p.endsInTime() {
			continue
		}
		if shares := p.charge(); !fits || timeIn(shares, Unexplained) < timeIn(best, Unexplained) {
			best, fits = shares, true
		}
	}
	if !fits && paths[0].lost && !r.call.FromService {
		return r.allowForClock(g, best)
	}
	return best
}

// clockError is how far behind ours a node's timeline may be. A round trip can't show less than it takes itself.
const clockError = 10 * time.Millisecond

// allowForClock is for a call whose trail was lost. The entry that took it may seem to come just before its start.
func (r *replay) allowForClock(g *group, best []Share) []Share {
	for _, e := range g.proposedFrom(r.call.Start.Add(-clockError)) {
		if e.proposed >= r.call.Start {
			break
		}
		if p := r.follow(g, e, guess{}); p.endsInTime() && timeIn(p.charge(), Unexplained) < timeIn(best, Unexplained) {
			best = p.charge()
		}
	}
	return best
}

// MainStage returns the stage that took most time, over all nodes.
func MainStage(shares []Share) Stage {
	main := Unexplained
	for _, s := range shares {
		if timeIn(shares, s.Stage) > timeIn(shares, main) {
			main = s.Stage
		}
	}
	return main
}

func timeIn(shares []Share, stage Stage) (sum time.Duration) {
	for _, s := range shares {
		if s.Stage == stage {
			sum += s.Time
		}
	}
	return sum
}

// A replay holds what all paths of one call share.
type replay struct {
	call    Call
	gateway *node
	held    spans // see heldBack
	source  Source
	groups  map[grid.GroupID]*group
	freezes map[freezeKey]string // the detail of each
	metCopy bool                 // some path has followed the copy of a held message
}

func newReplay(c Call, source Source) *replay {
	r := &replay{call: c, source: source, groups: map[grid.GroupID]*group{}, freezes: map[freezeKey]string{}}
	r.gateway = r.group(grid.Gateways).replicas[0]
	r.held = r.heldBack()
	return r
}

func (r *replay) group(id grid.GroupID) *group {
	if r.groups[id] == nil {
		r.groups[id] = newGroup(id, r.source(id, r.call.Start.Add(-Margin), r.call.End.Add(Margin)))
	}
	return r.groups[id]
}

// firstEntries returns the entries in which the call may have begun. For a client's call these are the
// first few after its start, those after its frame's arrival or its hold at the gateway and, in case it was held up
// elsewhere, the first from which it would have ended as late as it did.
func (r *replay) firstEntries(g *group, guess guess) []*entry {
	if r.call.FromService {
		const tolerance = 100 * time.Microsecond
		if e := g.appliedFrom(r.call.Start.Add(-tolerance)); e != nil {
			return []*entry{e}
		}
		return nil
	}
	entries := g.proposedFrom(r.call.Start)
	first := slices.Clone(entries[:min(len(entries), firstEntries)])
	for _, before := range []spans{r.wayIn(g), r.held} {
		if len(before) == 0 {
			continue
		}
		later := g.proposedFrom(before[len(before)-1].End)
		for _, e := range later[:min(len(later), firstEntries)] {
			if !slices.Contains(first, e) {
				first = append(first, e)
			}
		}
	}
	end := func(i int) grid.Time { return r.follow(g, entries[i], guess).end() }
	if n := sort.Search(len(entries), func(i int) bool { return end(i) > r.call.End }); n > firstEntries {
		latest := end(n - 1)
		first = append(first, entries[sort.Search(n-1, func(i int) bool { return end(i) >= latest })])
	}
	return first
}

// A ledger adds up the time from a call's start to its end. It only moves forward, so nothing is counted twice.
type ledger struct {
	at, end grid.Time
	times   map[Cause]time.Duration
}

func (l *ledger) shares() []Share {
	var shares []Share
	for cause, time := range l.times {
		shares = append(shares, Share{cause, time})
	}
	return largestFirst(shares)
}

func largestFirst(shares []Share) []Share {
	slices.SortFunc(shares, func(a, b Share) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Detail, b.Detail))
	})
	return shares
}
