package sim

import (
	"encoding/json"
	"slices"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// In every second seed clients also make queries. Each is held against what had been confirmed, or shown to another query, when it was
// sent. What it shows must be a line that its service has committed, in a state that no replica has made by diverging.

// A reading is one query, and what has come of it.
type reading struct {
	router.Outcome
	ended bool
	mark  testservice.Mark
}

func (s *simulation) hasQueries() bool { return s.seed%2 == 0 }

// browse has clients query services at random, for as long as they call.
func (s *simulation) browse() {
	s.often(s.setup.callGap, func() bool {
		to := pick(s.Rand, s.services...)
		for range pick(s.Rand, 1, 1, 2, 8) {
			s.read(pick(s.Rand, s.gateways...), to, s.Between(100*time.Millisecond, 8*time.Second))
		}
		return s.lively
	})
}

// read makes one query. Its gateway may die with it.
func (s *simulation) read(through *gateway, to *service, timeout time.Duration) *reading {
	r, floor, revivals, sentAt := new(reading), max(to.confirmed, to.shown), to.revivals, s.Now()
	query := router.Query{Address: []byte(to.address), Method: []byte(testservice.MethodHead), Caller: to.caller(), Timeout: timeout}
	through.router.Query([]router.Query{query}, func(o router.Outcome) {
		r.Outcome, r.ended = o, true
		s.count("query " + o.Code.String())
		mayBeLost := to.revivals != revivals || s.operator.reviving
		for _, g := range s.gone {
			if o.Code.Ran() && o.Route.Owner == g.id && g.shunnedAt != 0 && sentAt > g.shunnedAt {
				s.fail("promise 3: a query to %s was answered by group %v, which is retired", to.address, g.id)
			}
		}
		switch r.mark, _ = testservice.DecodeMark(o.Body); {
		case o.Code.Kind() == code.Unknown && o.Returned == nil:
			s.fail("a query to %s has ended with %v", to.address, o.Code)
		case o.Code == code.Rejected && !to.doomed && !mayBeLost:
			s.fail("a query to %s was rejected: %s", to.address, o.Body)
		case o.Code != code.Replied || mayBeLost:
		case r.mark.Line < floor:
			s.fail("a query to %s is stale: it shows line %d, and line %d had been seen before it was sent at %v", to.address, r.mark.Line, floor, sentAt)
		case r.mark.Line > 0:
			to.shown = max(to.shown, r.mark.Line)
			s.checkCommitted(to, r.mark, s.group(o.Route.Owner))
		}
	})
	return r
}

// checkCommitted wants a line to be known already. But none is taken from a replica that has been made to stray, though that has no effect
// if its handler is undone. It may be the only one that knows of the commit, and then the check waits for its peers.
func (s *simulation) checkCommitted(to *service, shown testservice.Mark, by *group) {
	committed, known := s.lines[lineID{to.address, shown.Line}]
	strayed := !known && slices.ContainsFunc(by.strayLines, func(d draft) bool { return d.service == to.address && d.head == shown })
	if revivals := to.revivals; strayed && slices.ContainsFunc(by.members, func(m *member) bool { return m.stray.since != 0 }) {
		s.count("query waits for a strayed replica's peers")
		s.After(time.Millisecond, func() {
			if to.revivals == revivals {
				s.checkCommitted(to, shown, by)
			}
		})
	} else if committed.mark != shown && (known || !s.wroteBeforeRevival(to, shown)) {
		s.fail("a query to %s shows a line %d that has not been committed", to.address, shown.Line)
	}
}

// wroteBeforeRevival is true of the line with which a revived service begins again. If that is one which its backup lacks,
// a later query is stale.
func (s *simulation) wroteBeforeRevival(c *service, line testservice.Mark) bool {
	return slices.ContainsFunc(slices.Concat(s.groups, s.gone), func(g *group) bool {
		return s.lostLines[lostLine{lineID{c.address, line.Line}, authorship{g.id, line}}]
	})
}

// readAll wants a healed grid to answer queries to every service.
func (s *simulation) readAll() {
	for _, to := range s.services {
		var r *reading
		s.await(waitLimit, func() string {
			if r == nil || r.ended && !r.Code.Ran() {
				r = s.read(pick(s.Rand, s.gateways...), to, waitLimit/4)
			}
			return unless(r.Code.Ran() && r.ended || to.doomed, "a query to "+to.address+" has had no result")
		})
	}
}

// A herdWatch is what queries to one instance must show.
type herdWatch struct {
	destroys, destroying int    // calls that have been made for that, and those with no outcome yet
	confirmed            string // a call that has run after all of those, or ""
}

// watch notes a call to an instance, and returns what is to be told its outcome.
func (h *herd) watch(c *herdCall) func() {
	w := h.watches[c.address]
	if w == nil {
		w = new(herdWatch)
		h.watches[c.address] = w
	}
	if c.method == testservice.InstanceDestroy {
		w.destroys, w.destroying, w.confirmed = w.destroys+1, w.destroying+1, ""
		return func() { w.destroying-- }
	}
	destroys, clear := w.destroys, w.destroying == 0
	return func() {
		if clear && w.destroys == destroys && c.status == grid.Replied {
			w.confirmed = c.ID
		}
	}
}

// read queries an instance. That rejects it if it finds another's keys, or data of the wrong edition.
func (h *herd) read(address string) *reading {
	s, r, before := h.s, new(reading), herdWatch{}
	if w := h.watches[address]; w != nil {
		before = *w
	}
	query := router.Query{Address: []byte(address), Method: []byte(testservice.InstanceRead), Timeout: 8 * time.Second}
	pick(s.Rand, s.gateways...).router.Query([]router.Query{query}, func(o router.Outcome) {
		r.Outcome, r.ended = o, true
		s.count("query to an instance " + o.Code.String())
		var life testservice.Life
		switch {
		case !o.Code.Ran():
		case o.Code != code.Replied || json.Unmarshal(o.Body, &life) != nil || len(life.Calls) > 0 && life.Address != address:
			s.fail("a query to %s has ended with %v: %s", address, o.Code, o.Body)
		case before.confirmed != "" && h.watches[address].destroys == before.destroys && !slices.Contains(life.Calls, before.confirmed):
			s.fail("a query to %s is stale: it lacks %s", address, before.confirmed)
		}
	})
	return r
}
