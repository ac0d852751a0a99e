package stall

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// maxForwards bounds how often one message is followed to a service's next owner.
const maxForwards = 8

// A path is one way in which a call may have gone through the grid.
type path struct {
	*replay
	guess
	legs []leg
	// The path has come to the end of this entry, or is lost in this group: the timelines show no next step.
	group *group
	entry *entry
	lost  bool
}

// A guess stands in for what the timelines don't say of a message.
type guess struct {
	// late takes it to have been last in its mailbox. Otherwise it was as early as it could have been.
	late bool
	// forwarded takes it to have left a frozen service's source only after the commit. Otherwise a copy followed the seal.
	forwarded bool
}

// A leg lasts from the end of the one before.
type leg struct {
	until grid.Time
	rule  rule
}

func (p *path) add(until grid.Time, r rule) { p.legs = append(slices.Clip(p.legs), leg{until, r}) }

func (p path) end() grid.Time {
	if p.lost {
		return grid.Never
	}
	return p.entry.applied
}

func (p path) endsInTime() bool { return p.end() <= p.call.End }

func (p path) charge() []Share {
	rest := p.outside(p.group, "waiting for other services, or between the gateway and the client", p.wayOut(p.group), nil, "from")
	if p.lost || p.call.FromService {
		rest = p.unknown(p.group, nameOf(p.group)+" has no record of the next step")
	} else {
		p.waitForMajority()
	}
	return p.chargeWith(rest)
}

// chargeWith charges the legs, and what is left of the wait by another rule.
func (p path) chargeWith(rest rule) []Share {
	l := &ledger{at: p.call.Start, end: p.call.End, times: map[Cause]time.Duration{}}
	for _, leg := range p.legs {
		leg.rule(l, leg.until)
	}
	rest(l, l.end)
	return l.shares()
}

// follow replays the call from its first entry, along the chain of onward calls that ends last.
func (r *replay) follow(g *group, first *entry, guess guess) path {
	p := path{replay: r, guess: guess, group: g, entry: first}
	door := r.call.Service
	if r.call.FromService {
		p.add(first.applied, r.unknown(g, "before the first entry on record"))
	} else {
		way, arrived := r.wayIn(g), first.opened
		if way != nil {
			arrived = max(arrived, min(way[0].End, first.proposed))
		}
		p.add(arrived, r.outside(g, "between the client and the gateway, or in a later frame to "+nameOf(g), way, r.held, "to"))
		p.through(first)
		if !p.run(door, 0) {
			p.deliver(door, p.redirect)
		}
	}
	slowest := p
	for _, chain := range r.call.Onward {
		branch := p
		for _, callee := range chain {
			branch.deliver(callee, branch.stream)
		}
		for _, caller := range slices.Backward(append([]Service{door}, chain...)[:len(chain)]) {
			branch.deliver(caller, branch.stream)
		}
		if branch.end() > slowest.end() {
			slowest = branch
		}
	}
	return slowest
}

// deliver takes a message from the path's entry to the one in which a service handles it.
func (p *path) deliver(to Service, travel func(*group)) {
	for range maxForwards {
		if p.lost {
			return
		}
		route := p.group.route(to, p.entry.index)
		if route.Owner != p.group.id {
			travel(p.replay.group(route.Owner))
		}
		if p.run(to, route.Epoch) {
			return
		}
	}
}

// redirect takes a client's call to its service's new owner, by way of the gateway.
func (p *path) redirect(to *group) {
	p.add(p.entry.committed, p.group.committing(p.entry))
	answered := max(p.entry.applied, p.entry.committed)
	if entries := to.proposedFrom(answered); len(entries) > 0 {
		p.add(entries[0].opened, blame(Gateway, p.gateway, "redirected to "+nameOf(to)).exceptLeader(to, Queue).exceptProcess(p.gateway.spans))
	}
	p.enter(to, answered)
}

// stream follows the slice that the path's entry produced for a group into that group's log.
func (p *path) stream(to *group) {
	if p.lost {
		return
	}
	from, e := p.group, p.entry
	produced, ok := from.leader[timeline.Produced].from(e.applied).first(func(s span) bool { return s.Peer == to.id && s.Entry >= e.index })
	if p.lost = !ok; p.lost {
		return
	}
	if p.waitForMajority(); produced.Entry > e.index {
		p.add(produced.End, p.unknown(from, nameOf(from)+" sent it in a later entry than expected"))
	}
	sending := blame(Stream, produced.node, "waiting to be sent to "+nameOf(to)).exceptAs(to.elections, Election, "").
		exceptStopped(to.leader).exceptLeader(from, Stream)
	sent, ok := from.leader[timeline.Sent].from(produced.End).first(func(s span) bool { return s.Peer == to.id && s.Number >= produced.Number })
	if !ok {
		sent.End = grid.Never
	}
	p.add(sent.End, sending)
	received, ok := to.leader[timeline.Received].first(func(s span) bool { return s.Peer == from.id && s.Number >= produced.Number })
	if !ok {
		received.End = grid.Never
	}
	p.add(received.End, blame(Stream, produced.node, "on its way to "+nameOf(to)).exceptLeader(from, Stream).exceptLeader(to, Stream))
	p.enter(to, received.End)
}

// enter follows an input that reached a group at a time, through the entry that took it.
func (p *path) enter(g *group, at grid.Time) {
	entries := g.proposedFrom(at)
	if p.group, p.lost = g, len(entries) == 0; !p.lost {
		p.through(entries[0])
	}
}

func (p *path) through(e *entry) {
	p.add(e.proposed, p.group.queueing(e))
	p.add(min(e.committed, e.applying), p.group.committing(e))
	p.add(e.applied, p.group.applying(e.leader))
	p.entry = e
}

// waitForMajority is the last leg in a group, for what leaves it. An entry is usually applied before it is committed.
func (p *path) waitForMajority() {
	p.add(p.entry.committed, p.group.committing(p.entry))
	p.add(p.entry.verified, blame(Apply, p.entry.leader, "waiting for a majority to get the same result").exceptLeader(p.group, Apply))
}

// waitFor moves the path to a later entry of its group.
func (p *path) waitFor(e *entry, r rule) {
	if p.lost = e == nil; p.lost {
		p.add(grid.Never, r)
		return
	}
	p.add(e.applied, r)
	p.entry = e
}

// run follows a message with an epoch's stamp from its arrival in the path's entry until its service handles
// it. It reports false if the service has left, so that the message goes on, or its copy has.
func (p *path) run(s Service, stamp grid.Epoch) bool {
	if p.lost {
		return true
	}
	g := p.group
	p.waitForRow(s, stamp, blame(Freeze, p.entry.leader, "waiting to hear of the move's commit").exceptStopped(g.leader))
	if !p.lost && g.route(s, p.entry.index).Owner == g.id {
		arrived := p.entry.applied
		if p.waitInMailbox(s.ID); !p.lost {
			p.waitWhileFrozen(s, arrived)
		}
	}
	return p.lost || p.group == g && g.route(s, p.entry.index).Owner == g.id
}

// waitForRow moves the path to the entry in which its group learns of a service's epoch, unless it knows of that already.
func (p *path) waitForRow(s Service, epoch grid.Epoch, r rule) {
	g := p.group
	if row, ok := g.moves.first(func(m span) bool { return m.Service == s.ID && m.Number >= uint64(epoch) }); ok && g.route(s, p.entry.index).Epoch < epoch {
		p.waitFor(g.entryFrom(row.Entry), r)
	}
}

// waitInMailbox places a message among the spans of a backlog. Each ends when all that was waiting at its
// start has run. So the message ran after the end of the last span that began before it came, and by the end
// of the next.
func (p *path) waitInMailbox(service grid.ServiceID) {
	g, t := p.group, p.entry.applied
	slowed := g.leader[timeline.Slowed].of(service)
	all := append(g.leader[timeline.Backlog].of(service), slowed...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.Start, b.Start) })
	i, exact := slices.BinarySearchFunc(all, t, func(s span, t grid.Time) int { return cmp.Compare(s.Start, t) })
	until := t
	if i > 0 {
		until = max(t, all[i-1].End)
	}
	switch {
	case !p.late:
	case exact:
		until = all[i].End
	case i > 0 && i < len(all) && all[i].Start <= until:
		before, next := all[i-1], all[i]
		until += grid.Time(float64(next.End-before.End) * float64(t-before.Start) / float64(next.Start-before.Start))
	}
	if until <= t {
		return
	}
	p.waitFor(g.appliedFrom(until), blame(Mailbox, p.entry.leader, "behind earlier messages").
		exceptAs(slowed, Mailbox, "slowed by its move").exceptStopped(g.leader))
}

// waitWhileFrozen follows a held message until the source hears the decision, or its copy until the destination does.
func (p *path) waitWhileFrozen(s Service, arrived grid.Time) {
	g, t := p.group, p.entry.applied
	// A message that came in the entry that froze its service had run by then, unless it was behind others.
	freeze, ok := g.leader[timeline.Frozen].of(s.ID).first(func(f span) bool { return arrived < f.End && (f.Start < t || f.Start == t && arrived < t) })
	if !ok || t >= freeze.End {
		return
	}
	// A copy can run long before the source hears of the commit, so that entry may be beyond the call's time.
	decided := g.appliedFrom(freeze.End)
	if aborted := decided != nil && g.route(s, decided.index).Owner == g.id; aborted || p.forwarded {
		p.waitFor(decided, blame(Freeze, freeze.node, p.freezeDetail(g.id, freeze, g.id)))
		return
	}
	p.metCopy = true
	next, to := g.route(s, p.entry.index).Epoch+1, p.replay.group(freeze.Peer)
	if p.stream(to); !p.lost {
		p.waitForRow(s, next, blame(Freeze, freeze.node, p.freezeDetail(g.id, freeze, to.id)))
	}
}

// A freezeKey names a freeze by its start, and the group at which a message waited for its end.
type freezeKey struct {
	start grid.Time
	at    grid.GroupID
}

// freezeDetail says what held a freeze longest. It follows the seal to the destination, the destination's
// word to the registry, and the registry's decision to the group at which the message waited.
func (r *replay) freezeDetail(source grid.GroupID, freeze span, at grid.GroupID) string {
	key := freezeKey{freeze.Start, at}
	if detail, ok := r.freezes[key]; ok {
		return detail
	}
	detail := "waiting for the move's commit"
	seal := path{replay: newReplay(Call{Start: freeze.Start, End: freeze.End}, r.source)}
	seal.group = seal.replay.group(source)
	if seal.entry = seal.group.entryFrom(freeze.Entry); seal.entry != nil {
		for _, next := range []grid.GroupID{freeze.Peer, grid.Registry, at} {
			seal.stream(seal.replay.group(next))
		}
		seal.call.End = min(seal.call.End, seal.end())
		shares := seal.chargeWith(seal.unknown(seal.group, ""))
		if main := MainStage(shares); main != Unexplained {
			detail += fmt.Sprintf(", itself mostly %s on %s", main, shares[slices.IndexFunc(shares, func(s Share) bool { return s.Stage == main })].Node)
		}
	}
	r.freezes[key] = detail
	return detail
}

func nameOf(g *group) string {
	if g.id == grid.Registry {
		return "the registry"
	}
	return "group " + g.id.String()
}
