// Package queries runs read-only handlers on one replica, beside the lane that applies entries.
//
// A gateway sends each query with a *floor*: an index that is no lower than that of any call confirmed before the query (package
// readindex). The [Desk] keeps the query until the state has that entry, and then runs it on a view of the state, which later entries don't
// change. The state may be tentative, so its results go to the desk's owner, who sends them only once it is verified. Each names the
// state's index, and the gateway judges by that. So nothing here can make an answer stale, and a query that is lost is sent again.
//
// Tenants get equal time. A tenant's services take turns, a stint at a time. Within its turn, a partition's instances do, a query at a time.
// A service that is frozen, or has yet to arrive, answers nothing: its queries wait, and learn of its
// new owner from the entry that brings it. journal/queries.md has the designs that were rejected.
package queries

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// Config is what a Desk needs.
type Config struct {
	World    world.World
	Limits   *limits.Set
	Replicas int
	Guard    *Guard
	Store    *store.Store
	// State is called while the machine lane is kept out.
	State func() State
	// Load and Cached are the replica's ways to a module. Cached may be nil.
	Load   func(code []byte) (sandbox.Program, error)
	Cached func(hash [32]byte) sandbox.Template
	// Answered is given frames of results, on the desk's lane.
	Answered func(Batch)
	// Used is told, there too, the fuel that has gone on a tenant with a quota.
	Used func(tenant string, fuel int64)
}

// A State is the replica's, between two entries.
type State struct {
	Host       *host.Host // nil while there is no state
	Generation int        // changes when the state is dropped
	grid.ResultHeader
}

// An Asker is a gateway, and the way back to it.
type Asker struct {
	Gateway grid.NodeID
	Path    grid.Path
}

// A Request is a frame of queries.
type Request struct {
	Asker
	Floor        uint64
	Queries      []byte
	Steady, Wall grid.Time // the group's times when it came
}

// A Batch is a frame of results. It may be sent once the state of that generation is verified up to the index, which may be 0.
type Batch struct {
	Asker
	Frame      []byte
	Count      int
	Generation int
	Index      uint64
}

// A Desk holds a replica's queries, and runs them on a lane of its own.
type Desk struct {
	cfg    Config
	limits *limits.Queries
	lane   world.Lane
	yield  func() // or nil

	early      []*request // whose floors the state had yet to reach
	earlyBytes int
	lines      map[grid.ServiceID]*line
	ready      admission.TimeShares[string, *line] // by tenant
	aside      []*line                             // they wait for an entry, a module or the end of a rest
	bytes      int                                 // in all lines
	lastIndex  uint64                              // of the last turn

	turn     turn
	programs programs
	quotas   quotas
	outbox   outbox

	stints             int
	serving, reviewing bool // serve or review is due
	wake               func()
}

type request struct {
	Request
	came time.Duration
}

type query struct {
	grid.Query
	*request
}

// queryBytes is about what a query costs beside its body, its share of the frame included.
const queryBytes = 256

func (q *query) bytes() int { return queryBytes + len(q.Body) }

// A line is one service's queries. It is in Desk.ready or Desk.aside, or else it has the turn.
type line struct {
	service   grid.ServiceID
	tenant    string                         // or "", until the service is here
	waiting   admission.Turns[string, query] // by instance. One that rests is paused
	dormant   bool                           // it is aside only because all that it has are of instances that rest
	owedUntil time.Duration                  // when its instances' rests would end, one after another
	bytes     int
	restUntil time.Duration
	heldAt    time.Duration // when it last could not run for its service's sake, or 0
}

// New starts a desk.
func New(cfg Config) *Desk {
	d := &Desk{cfg: cfg, limits: &cfg.Limits.Queries, lane: cfg.World.NewLane("queries", world.Query), yield: world.Yielder(cfg.World), lines: map[grid.ServiceID]*line{}}
	resume := d.resume
	d.wake = func() { d.lane.Do(resume) }
	d.turn.guard, d.turn.current = cfg.Guard, cfg.State
	d.programs = programs{cfg: &d.cfg, lane: d.lane, loaded: resume, byHash: map[[32]byte]*program{}}
	d.quotas = quotas{cfg: &d.cfg, lane: d.lane, reservePaidAt: map[string]grid.Time{}}
	d.outbox = outbox{answered: cfg.Answered, frameBytes: &cfg.Limits.Router.FrameBytes}
	return d
}

// Take may be called from any lane.
func (d *Desk) Take(r Request) {
	taken := &request{r, d.cfg.World.Elapsed()}
	d.lane.Do(func() {
		if d.earlyBytes > 0 && d.limits.WaitingBytes.Reached(d.earlyBytes) {
			d.turnAway(taken)
			d.outbox.flush()
			return
		}
		d.early, d.earlyBytes = append(d.early, taken), d.earlyBytes+len(r.Queries)
		d.reviewLater()
		d.start()
	})
}

// resume follows whatever may have ended the wait of a line or a request.
func (d *Desk) resume() {
	d.readmit()
	d.start()
}

func (d *Desk) readmit() {
	now := d.cfg.World.Elapsed()
	d.aside = slices.DeleteFunc(d.aside, func(l *line) bool {
		if l.restUntil <= now {
			l.dormant = false
			d.ready.Push(l.tenant, l)
		}
		return l.restUntil <= now
	})
}

// start takes a view for the next turn, unless one is under way. The turn itself comes after what else the lane has been given.
func (d *Desk) start() {
	if d.serving {
		return
	}
	d.cfg.Guard.working.Store(true)
	if d.serving = d.beginTurn(); d.serving {
		d.lane.Do(d.serve)
	} else {
		d.cfg.Guard.working.Store(false)
		d.outbox.flush()
	}
}

// stintsPerFrame is how many stints' results leave together, while more queries wait. A packet costs a tenth of a stint.
const stintsPerFrame = 4

// serve is one stint.
func (d *Desk) serve() {
	s := stint{world: d.cfg.World, began: d.cfg.World.Elapsed(), limit: &d.limits.Stint}
	for d.takeTurn(&s); !s.isOver() && d.beginTurn(); {
		d.takeTurn(&s)
	}
	if d.stints++; d.ready.Len() == 0 || d.stints%stintsPerFrame == 0 || s.work >= stintsPerFrame*s.limit.Get() {
		d.outbox.flush()
	}
	if d.yield != nil && s.isOver() {
		d.yield()
	}
	d.serving = false
	d.start()
}

// A stint ends by the clock or by fuel, since a simulation's clock stands still while a function runs.
type stint struct {
	world world.World
	began time.Duration
	work  time.Duration
	limit *limits.Duration
}

func (s *stint) isOver() bool { return s.limit.Reached(max(s.work, s.world.Elapsed()-s.began)) }

func timeOf(fuel int64) time.Duration {
	return time.Duration(fuel) * time.Microsecond / sandbox.FuelPerMicrosecond
}

// admit puts in their lines the queries whose floors a state has reached.
func (d *Desk) admit(index uint64) {
	d.early = slices.DeleteFunc(d.early, func(r *request) bool {
		if r.Floor > index {
			return false
		}
		d.earlyBytes -= len(r.Queries)
		r.each(d.enqueue)
		return true
	})
}

func (r *request) each(take func(*query)) {
	q := query{request: r}
	for reader := wire.Read(r.Queries); reader.More(); {
		if q.Read(&reader); reader.Err() == nil {
			take(&q)
		}
	}
}

func (d *Desk) enqueue(q *query) {
	l := d.lines[q.To]
	if l == nil {
		l = &line{service: q.To, tenant: d.turn.state.Host.Subject(q.To).Access.GetTenant()}
		d.lines[q.To] = l
		d.ready.Push(l.tenant, l)
	}
	pool := admission.Pool{Size: d.limits.WaitingBytes.Get(), Used: d.bytes}
	if d.bytes > 0 && !pool.Admits(l.bytes, q.bytes()) {
		d.limits.WaitingBytes.Use()
		d.outbox.refuse(q, l.refusal())
		return
	}
	l.waiting.Push(string(q.Instance), *q)
	if l.bytes, d.bytes = l.bytes+q.bytes(), d.bytes+q.bytes(); l.dormant && l.waiting.Front() != nil {
		d.readmit()
	}
}

// refusal is for a query that the line can't keep. A freeze is no overload, so the gateway holds those that meet one.
func (l *line) refusal() grid.QueryStatus {
	if l.heldAt != 0 {
		return grid.QueryLater
	}
	return grid.QueryBusy
}

func (d *Desk) pop(l *line) {
	d.release(l, l.waiting.Front())
	l.waiting.Pop()
}

func (d *Desk) release(l *line, q *query) { l.bytes, d.bytes = l.bytes-q.bytes(), d.bytes-q.bytes() }

func (d *Desk) turnAway(r *request) {
	r.each(func(q *query) { d.outbox.refuse(q, grid.QueryLater) })
}

func (d *Desk) reviewLater() {
	if !d.reviewing {
		d.reviewing = true
		d.lane.After(d.limits.MaxLag.Get()/2, d.review)
	}
}

// review gives back the queries that have waited too long.
func (d *Desk) review() {
	now := d.cfg.World.Elapsed()
	d.early = slices.DeleteFunc(d.early, func(r *request) bool {
		late := d.limits.MaxLag.Reached(now - r.came)
		if late {
			d.earlyBytes -= len(r.Queries)
			d.turnAway(r)
		}
		return late
	})
	for _, id := range slices.Sorted(maps.Keys(d.lines)) {
		l := d.lines[id]
		l.waiting.Trim(func(q *query) bool { return d.expire(l, q, now) })
	}
	if d.reviewing = false; len(d.early)+len(d.lines) > 0 {
		d.reviewLater()
	}
	d.resume()
}

// expire refuses a query that has waited too long, and reports whether it has. The caller then takes it from its line.
func (d *Desk) expire(l *line, q *query, now time.Duration) bool {
	late := d.limits.MaxWait.Reached(now - q.came)
	if late {
		d.outbox.refuse(q, l.refusal())
		d.release(l, q)
	}
	return late
}
