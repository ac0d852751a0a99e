package router

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A resolver has every service that has been called, and finds out where each runs.
type resolver struct {
	*env
	links    *links
	asker    *asker
	listener routeListener

	byAddress map[string]*service
	byID      map[grid.ServiceID]*service
	found     []*service // the same, in the order in which they were found
	lookups   lookups

	classes       map[string]*class
	sharedClasses sync.Map // the same, for other goroutines, which read only what never changes
}

// A routeListener is told what a resolver has found.
type routeListener interface {
	resolved(s *service, route grid.Route, first bool)
	unresolved(s *service, certain bool) // certain means that no service has the address
	learnRoute(*service, grid.Route)
	unhide(decoy *service, row *control.Row)
}

// ErrUnknownAddress means that no service has the address.
var ErrUnknownAddress = errors.New("no service has this address")

// Resolve gives done an address's row, or ErrUnknownAddress, or ErrTimeout. Like a call, it finds a row while
// the registry is down, and so that may be a little old.
func (r *Router) Resolve(address string, timeout time.Duration, done func(*control.Row, error)) {
	r.do(func() { r.resolver.resolve(address, r.now+timeout, done) })
}

func (r *resolver) resolve(address string, deadline time.Duration, done func(*control.Row, error)) {
	var found *control.Row
	r.search([]string{address}, r.nextInTurn(), func(_ string, row *control.Row) { found = row }, func(_ []string, certain bool) {
		switch {
		case found != nil:
			done(found, nil)
		case certain:
			done(nil, ErrUnknownAddress)
		case r.now >= deadline:
			done(nil, ErrTimeout)
		default:
			r.after(r.limits.TickEvery.Get(), func() { r.resolve(address, deadline, done) })
		}
	})
}

func (r *resolver) service(address []byte) *service {
	s := r.byAddress[string(address)]
	if s == nil {
		s = &service{address: string(address)}
		r.byAddress[s.address] = s
		r.lookUp(s)
	}
	return s
}

// lookups batches the addresses whose routes are wanted.
type lookups struct {
	queue   []*service
	running int
	turn    int // of the groups, at being asked first
}

func (r *resolver) mayLookUp() bool {
	return len(r.lookups.queue) > 0 && !r.limits.MaxLookups.Reached(r.lookups.running)
}

func (r *resolver) lookUp(s *service) {
	s.lookingUp, s.lookedUp = true, r.now
	r.lookups.queue = append(r.lookups.queue, s)
}

func (r *resolver) lookUpAgain(s *service) {
	if !s.lookingUp && r.limits.LookupAgain.Reached(r.now-s.lookedUp) {
		r.lookUp(s)
	}
}

func (r *resolver) startLookups() {
	for l := &r.lookups; r.mayLookUp(); {
		var addresses []string
		first := r.nextInTurn()
		for ; len(l.queue) > 0 && !r.limits.LookupAddresses.Reached(len(addresses)); l.queue = l.queue[1:] {
			if s := l.queue[0]; s.id == 0 && s.calls.first == nil && s.posts == nil {
				r.notFound(s, false) // nobody waits for it, or is charged for it, any longer
			} else {
				addresses = append(addresses, s.address)
				if s.rumours > 1 {
					s.rumours, first = 0, nil // two groups that are behind may be agreeing each time, so the registry is asked
				}
			}
		}
		l.running++
		r.search(addresses, first, r.takeRow, func(missing []string, certain bool) {
			l.running--
			for _, address := range missing {
				r.notFound(r.byAddress[address], certain)
			}
		})
	}
}

func (r *resolver) takeRow(address string, row *control.Row) {
	s := r.byAddress[address]
	if r.learnClass(row); address != row.Address {
		r.listener.unhide(s, row)
		r.notFound(s, false)
		return
	}
	first := s.id == 0
	if s.lookingUp, s.access = false, row.Access; first {
		s.id = grid.ServiceID(row.Service)
		r.byID[s.id], r.found = s, append(r.found, s)
	}
	r.listener.resolved(s, routeOf(row), first)
}

func routeOf(row *control.Row) grid.Route {
	return grid.Route{Owner: grid.GroupID(row.Owner), Epoch: grid.Epoch(row.Epoch)}
}

// checkRoutes holds the routes against the registry's, a batch at a time and beside the calls, and begins again a lease later.
// An owner is believed about its service, so one stolen key could else deny a move for good, or invent one that no epoch overtakes.
func (r *resolver) checkRoutes(from int) {
	if from == len(r.found) {
		r.after(r.cfg.Lease, func() { r.checkRoutes(0) })
		return
	}
	var addresses []string
	before := map[string]grid.Route{}
	for _, s := range r.found[from:min(len(r.found), from+r.limits.LookupAddresses.Get())] {
		addresses, before[s.address] = append(addresses, s.address), s.route
	}
	q := &control.Question{Kind: &control.Question_Resolve{Resolve: &control.Addresses{Addresses: addresses}}, Confirmed: true}
	r.asker.ask(&exchange{leaderOf: r.links.group(grid.Registry)}, q, r.cfg.Lease/renewals, func(report *control.Report, err error) {
		if err != nil || report.Error != "" {
			r.after(r.cfg.Lease/renewals, func() { r.checkRoutes(from) })
			return
		}
		for _, row := range report.GetRows().GetRows() {
			if had, asked := before[row.Address]; asked && had != routeOf(row) {
				s := r.byAddress[row.Address]
				if had.Epoch >= routeOf(row).Epoch { // the answer has every move that was made before the question
					s.route.Epoch = 0
				}
				r.listener.learnRoute(s, routeOf(row))
			}
		}
		r.after(r.limits.ProbeEvery.Get(), func() { r.checkRoutes(from + len(addresses)) })
	})
}

func (r *resolver) notFound(s *service, certain bool) {
	s.lookingUp = false
	r.listener.unresolved(s, certain)
	r.forgetIfUnknown(s)
}

// forgetIfUnknown keeps invented addresses from filling the router's memory.
func (r *resolver) forgetIfUnknown(s *service) {
	if s.id == 0 && s.calls.first == nil && !s.lookingUp && r.byAddress[s.address] == s {
		delete(r.byAddress, s.address)
	}
}

// A search looks for rows, widening as it fails. Every group has the table, so three of them are asked first,
// which keeps the registry off the path of calls. A row is believed from the registry, or from two groups that agree: on one
// group's word, a stolen key could draw any address's calls. If the registry is silent, all groups are asked.
//
// Only the registry can say that an address is unknown. All the groups that a router knows may be behind, or retired without
// knowing, and the owner may be one that it has never met. The registry's answer is confirmed by its log, or a leader that
// has been deposed could deny an address that its successor has created.
type search struct {
	missing []string
	found   func(address string, row *control.Row)
	claims  map[string][]claim // by address
}

// A claim is a row that only one group has given.
type claim struct {
	by  *group
	row *control.Row
}

func (r *resolver) search(addresses []string, first []*group, found func(string, *control.Row), done func(missing []string, certain bool)) {
	s := &search{addresses, found, map[string][]claim{}}
	r.consult(s, first, false, func(bool) {
		r.consult(s, []*group{r.links.group(grid.Registry)}, true, func(certain bool) {
			if certain {
				done(s.missing, true)
				return
			}
			r.consult(s, r.links.hosts(), true, func(bool) { done(s.missing, false) })
		})
	})
}

// nextInTurn returns enough groups that seem well for a row to be believed, or none. It adds one to spare if there is one,
// or a group that has just gone down would hold up calls that have nothing to do with it.
func (r *resolver) nextInTurn() (next []*group) {
	for range r.links.ordered {
		r.lookups.turn = (r.lookups.turn + 1) % len(r.links.ordered)
		if g := r.links.ordered[r.lookups.turn]; g.id != grid.Registry && g.usable() {
			if next = append(next, g); len(next) == 3 || r.believedAlone(g) {
				return next
			}
		}
	}
	if len(next) < 2 {
		return nil
	}
	return next
}

// believedAlone is true of the registry, and of a grid's only group.
func (r *resolver) believedAlone(g *group) bool {
	return g.id == grid.Registry || g.member && !slices.ContainsFunc(r.links.ordered, func(other *group) bool { return other != g && other.member && !other.retired })
}

// consult asks groups for what is missing. It calls done as soon as nothing is, or else says whether all of them answered.
// The first groups that a search asks get no patience, since there are others.
func (r *resolver) consult(s *search, groups []*group, patient bool, done func(all bool)) {
	if len(s.missing) == 0 || len(groups) == 0 {
		done(len(s.missing) == 0)
		return
	}
	addresses := make([]string, len(s.missing))
	for i, address := range s.missing {
		addresses[i], _ = trueAddress(address)
	}
	missing := &control.Question_Resolve{Resolve: &control.Addresses{Addresses: addresses}}
	left, all := len(groups), true
	var asked []*exchange
	for _, g := range groups {
		q := &control.Question{Kind: missing, Confirmed: g.id == grid.Registry}
		timeout := r.limits.LookupTimeout.Get()
		if patient && g.usable() {
			timeout *= 4 // which allows for the registry's commit
		}
		asked = append(asked, &exchange{leaderOf: g})
		r.asker.ask(asked[len(asked)-1], q, timeout+2*g.roundTrip, func(report *control.Report, err error) {
			if errors.Is(err, ErrTimeout) {
				r.limits.LookupTimeout.Use()
			}
			if r.noteRumours(report.GetRows().GetRows()); left == 0 {
				return
			}
			all = all && err == nil && report.Error == ""
			s.take(g, r.believedAlone(g), report.GetRows().GetRows())
			if left--; left == 0 || len(s.missing) == 0 {
				left = 0
				done(all)
			} else if !patient && err == nil { // the rest have had their time, if their leaders are missing
				for _, e := range asked {
					e.impatient = true
				}
			}
		})
	}
}

func (r *resolver) noteRumours(rows []*control.Row) {
	for _, row := range rows {
		if s := r.byAddress[row.Address]; s != nil && s.id != 0 && grid.Epoch(row.Epoch) > s.route.Epoch {
			s.rumours++
		}
	}
}

func (s *search) take(from *group, believed bool, rows []*control.Row) {
	byAddress := make(map[string]*control.Row, len(rows))
	for _, row := range rows {
		if row.Service != 0 && row.Epoch != 0 && row.Owner < grid.MaxGroups {
			byAddress[row.Address] = row
		}
	}
	var missing []string
	for _, address := range s.missing {
		asked, decoy := trueAddress(address)
		row := byAddress[asked]
		_, forClass := cutClass(address)
		wanted := row != nil && !(decoy && row.Access.NeverOpened()) && (!forClass || describesClass(row))
		if wanted && (believed || s.seconds(from, address, row)) {
			s.found(address, row)
		} else {
			missing = append(missing, address)
		}
	}
	s.missing = missing
}

// seconds reports whether another group has given the same row, and otherwise keeps it.
func (s *search) seconds(from *group, address string, row *control.Row) bool {
	for _, c := range s.claims[address] {
		same := c.row.Service == row.Service && c.row.Owner == row.Owner && c.row.Epoch == row.Epoch && proto.Equal(c.row.Class, row.Class)
		if c.by != from && same && admitAlike(c.row.Access, row.Access) {
			if c.row.Access.GetWasOpen() {
				row.Access = c.row.Access
			}
			return true
		}
	}
	s.claims[address] = append(s.claims[address], claim{from, row})
	return false
}

// admitAlike passes over WasOpen. If an earlier build has closed the service, only the groups that were added since have that.
func admitAlike(a, b *control.Access) bool {
	return a.GetTenant() == b.GetTenant() && a.GetOpenToAll() == b.GetOpenToAll() && slices.Equal(a.GetOpenTo(), b.GetOpenTo())
}
