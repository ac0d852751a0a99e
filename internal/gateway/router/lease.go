package router

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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
	held       bool
	until      time.Duration
	byRegistry time.Duration // what the registry alone has given
	// denounced says when a group last named another as retired. That holds only until the registry has been asked again, or one
	// stolen key could end any group for good.
	denounced map[grid.GroupID]time.Duration
}

// renewals is how often a lease is asked for while it lasts.
const renewals = 5

// Lease returns for how long a router may go on calling a group, after all whom it asks know that it is retired.
func (r *Router) Lease() time.Duration { return r.cfg.Lease }

func (r *Router) renewLease() {
	asked, every := r.now, r.cfg.Lease/renewals
	r.after(every, r.renewLease)
	r.askRetired(r.group(grid.Registry), asked, func(retired []uint32) {
		for _, id := range retired {
			r.retire(grid.GroupID(id))
		}
		maps.DeleteFunc(r.lease.denounced, func(_ grid.GroupID, at time.Duration) bool { return at < asked })
		r.lease.byRegistry = max(r.lease.byRegistry, asked+r.cfg.Lease)
		r.extendLease(asked)
	})
	if r.lease.byRegistry-r.now < r.cfg.Lease-every*3/2 { // it has left the last question unanswered
		r.askGroupsForLease(every / 2)
	}
}

// askGroupsForLease waits a little for the last groups, since any one of them may be the only one that knows.
func (r *Router) askGroupsForLease(grace time.Duration) {
	asked, answered := r.now, map[*group]bool{}
	count := func() {
		voters := slices.DeleteFunc(r.hosts(), func(g *group) bool { return !g.member || r.denounced(g) })
		all := len(voters)
		silent := len(slices.DeleteFunc(voters, func(g *group) bool { return answered[g] }))
		if 2*silent < all && (silent == 0 || r.lease.held && r.now >= asked+grace) {
			r.extendLease(asked)
		}
	}
	r.after(grace, count)
	for _, g := range r.hosts() {
		r.askRetired(g, asked, func(retired []uint32) {
			answered[g] = true
			for _, id := range retired {
				r.lease.denounced[grid.GroupID(id)] = r.now
			}
			r.applyLease()
			count()
		})
	}
}

// askRetired calls done only with an answer, and only while that could still give a lease.
func (r *Router) askRetired(g *group, asked time.Duration, done func(retired []uint32)) {
	q := &control.Question{Kind: &control.Question_Retired{Retired: true}, Confirmed: true}
	r.ask(&exchange{leaderOf: g}, q, asked+r.cfg.Lease-r.now, func(report *control.Report, err error) {
		switch {
		case err != nil:
		case report.Error == "":
			done(slices.DeleteFunc(append(report.Retired, report.Condemned...), func(id uint32) bool { return id >= grid.MaxGroups }))
			for _, id := range report.Groups { // one that no gateway probes takes them for down, and stops the time of all deferred replies
				if g.id == grid.Registry && id < grid.MaxGroups {
					r.group(grid.GroupID(id))
				}
			}
		case r.now-asked < r.cfg.Lease/renewals: // later, the next renewal asks
			r.after(r.limits.ProbeEvery.Get(), func() { r.askRetired(g, asked, done) })
		}
	})
}

func (r *Router) extendLease(asked time.Duration) {
	r.lease.until = max(r.lease.until, asked+r.cfg.Lease)
	r.applyLease()
}

// applyLease bars the groups that may not be called now, and resends to those that may again.
func (r *Router) applyLease() {
	r.lease.held = r.now < r.lease.until
	r.counts.unleased.Store(!r.lease.held)
	for _, g := range r.ordered {
		was := g.barred
		if g.barred = r.bars(g); was && !g.barred && g.usable() {
			r.resendGroup(g)
		}
	}
}

func (r *Router) bars(g *group) bool {
	return r.cfg.Lease > 0 && g.id != grid.Registry && (!r.lease.held || r.denounced(g))
}

func (r *Router) denounced(g *group) bool {
	_, is := r.lease.denounced[g.id]
	return is
}

// Gateways returns how many there are.
func (r *Router) Gateways() int { return r.cfg.Gateways }

// takeFromGateway serves the one question that gateways put to each other: which groups has it given up, also
// after a restart? That is for when so many are retired that they could give it a lease by themselves.
func (r *Router) takeFromGateway(from grid.NodeID, frame []byte) {
	switch id, _, err := grid.DecodeExchange(frame[1:]); {
	case err != nil:
	case grid.FrameKind(frame[0]) == grid.FrameResponse:
		if e := r.exchanges[id]; e != nil && e.node == from {
			r.takeResponse(from.Group, frame[1:])
		}
	case grid.FrameKind(frame[0]) == grid.FrameAsk && r.cfg.Keep != nil:
		var groups []grid.GroupID
		report := new(control.Report)
		for _, g := range r.ordered {
			if g.retired {
				groups, report.Retired = append(groups, g.id), append(report.Retired, uint32(g.id))
			}
		}
		if body, err := proto.Marshal(report); err == nil && r.cfg.Keep(groups) {
			r.world.Send(from, grid.Urgent, grid.AppendExchange(nil, grid.FrameResponse, id, body))
		}
	}
}
