package router

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A group that has been retired while it was dead doesn't know that, and if it comes back it answers from stale copies.
// So calls are sent only for a while after someone who would know has said which groups are retired. A dead group is first
// condemned, which is the same to a router, and retired when the live groups have heard of that, and that while has passed: see admin/groups.go.
//
// The registry's word gives such a lease. When it is silent, the word of more than half of the groups renews one. But a router that
// has none may have missed any number of retirements, whatever its disk says, and so needs the word of all. Each answer
// is confirmed by a log, and a lease is counted from the question, so neither a deposed leader nor a delay lengthens it.
type lease struct {
	*env
	links    *links
	asker    *asker
	unbarred func(*group) // is told of a group that may be called again

	held       bool
	until      time.Duration
	byRegistry time.Duration // what the registry alone has given
	// denouncedAt says when a group last named another as retired. That holds only until the registry has been asked again, or one
	// stolen key could end any group for good.
	denouncedAt map[grid.GroupID]time.Duration
}

// renewals is how often a lease is asked for while it lasts.
const renewals = 5

// Lease returns for how long a router may go on calling a group, after all whom it asks know that it is retired.
func (r *Router) Lease() time.Duration { return r.cfg.Lease }

func (l *lease) renew() {
	asked, every := l.now, l.cfg.Lease/renewals
	l.after(every, l.renew)
	l.askRetired(l.links.group(grid.Registry), asked, func(retired []uint32) {
		for _, id := range retired {
			l.links.retire(grid.GroupID(id))
		}
		maps.DeleteFunc(l.denouncedAt, func(_ grid.GroupID, at time.Duration) bool { return at < asked })
		l.byRegistry = max(l.byRegistry, asked+l.cfg.Lease)
		l.extend(asked)
	})
	if l.byRegistry-l.now < l.cfg.Lease-every*3/2 { // it has left the last question unanswered
		l.askGroups(every / 2)
	}
}

// askGroups waits a little for the last groups, since any one of them may be the only one that knows.
func (l *lease) askGroups(grace time.Duration) {
	asked, answered := l.now, map[*group]bool{}
	count := func() {
		voters := slices.DeleteFunc(l.links.hosts(), func(g *group) bool { return !g.member || l.denounced(g) })
		all := len(voters)
		silent := len(slices.DeleteFunc(voters, func(g *group) bool { return answered[g] }))
		if 2*silent < all && (silent == 0 || l.held && l.now >= asked+grace) {
			l.extend(asked)
		}
	}
	l.after(grace, count)
	for _, g := range l.links.hosts() {
		l.askRetired(g, asked, func(retired []uint32) {
			answered[g] = true
			for _, id := range retired {
				l.denouncedAt[grid.GroupID(id)] = l.now
			}
			l.apply()
			count()
		})
	}
}

// askRetired calls done only with an answer, and only while that could still give a lease.
func (l *lease) askRetired(g *group, asked time.Duration, done func(retired []uint32)) {
	q := &control.Question{Kind: &control.Question_Retired{Retired: true}, Confirmed: true}
	l.asker.ask(&exchange{leaderOf: g}, q, asked+l.cfg.Lease-l.now, func(report *control.Report, err error) {
		switch {
		case err != nil:
		case report.Error == "":
			done(slices.DeleteFunc(append(report.Retired, report.Condemned...), func(id uint32) bool { return id >= grid.MaxGroups }))
			for _, id := range report.Groups { // one that no gateway probes takes them for down, and stops the time of all deferred replies
				if g.id == grid.Registry && id < grid.MaxGroups {
					l.links.group(grid.GroupID(id))
				}
			}
		case l.now-asked < l.cfg.Lease/renewals: // later, the next renewal asks
			l.after(l.limits.ProbeEvery.Get(), func() { l.askRetired(g, asked, done) })
		}
	})
}

func (l *lease) extend(asked time.Duration) {
	l.until = max(l.until, asked+l.cfg.Lease)
	l.apply()
}

// apply bars the groups that may not be called now, and resends to those that may again.
func (l *lease) apply() {
	l.held = l.now < l.until
	l.counts.unleased.Store(!l.held)
	for _, g := range l.links.ordered {
		was := g.barred
		if g.barred = l.bars(g); was && !g.barred && g.usable() {
			l.unbarred(g)
		}
	}
}

func (l *lease) bars(g *group) bool {
	return l.cfg.Lease > 0 && g.id != grid.Registry && (!l.held || l.denounced(g))
}

func (l *lease) denounced(g *group) bool {
	_, is := l.denouncedAt[g.id]
	return is
}
