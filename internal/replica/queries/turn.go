package queries

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/readonly"
	"meridian/internal/storage/store"
)

// restPerRun is how many times its excess over LongRun a service or an instance rests. A handler can't be interrupted, so on a replica with one
// core a query that loops holds up entries too. This leaves it about a quarter of the time.
const restPerRun = 3

// A turn is one line's, on one state. It is the readonly.Data of its queries.
type turn struct {
	guard   *Guard
	current func() State

	line    *line
	state   State
	subject readonly.Subject
	program *program // nil unless the first query runs a handler
	viewing bool
	view    store.View
	lost    bool // the view, so that the query at hand must run again
	runner  readonly.Runner
}

// beginTurn finds the next line that can run, and reports whether there is one.
func (d *Desk) beginTurn() bool {
	d.cfg.Guard.enter()
	defer d.cfg.Guard.leave()
	t := &d.turn
	if t.state = d.cfg.State(); t.state.Host != nil {
		d.admit(t.state.Index)
	}
	if d.lastIndex != t.state.Index {
		d.lastIndex = t.state.Index
		d.readmit()
	}
	for d.ready.Len() > 0 {
		if l := d.ready.Pop(); l.waiting.Front() == nil {
			d.putBack(l)
		} else if d.prepare(l) {
			t.line = l
			return true
		} else {
			l.heldAt, d.aside = d.cfg.World.Elapsed(), append(d.aside, l)
		}
	}
	if len(d.early)+len(d.aside) > 0 {
		d.cfg.Guard.afterNext(d.wake)
	}
	return false
}

// prepare reports whether the turn's state can answer a line.
func (d *Desk) prepare(l *line) bool {
	t := &d.turn
	if t.state.Host == nil {
		return false
	}
	t.subject, t.program, t.viewing, t.lost = t.state.Host.Subject(l.service), nil, false, false
	s := &t.subject
	if s.Frozen || s.Route.Epoch < l.waiting.Front().Epoch {
		return false
	}
	l.tenant = s.Access.GetTenant()
	if !s.Here || s.Refusal != nil {
		return true
	}
	if readonly.RunsCode(&l.waiting.Front().Query) {
		if t.program = d.programs.find(s.Module, t.state.Host); t.program == nil {
			return false
		}
	}
	t.viewing = true
	t.view.Open(d.cfg.Store, s.Space, readonly.DataTag, d.limits.ViewBytes.Get())
	return true
}

// takeTurn answers the queries of the turn's line, until the stint is over.
func (d *Desk) takeTurn(s *stint) {
	t, l := &d.turn, d.turn.line
	now, workBefore := d.cfg.World.Elapsed(), s.work
	var rest time.Duration
	var resting string
	for q := l.waiting.Front(); q != nil; q = l.waiting.Front() {
		if d.expire(l, q, now) {
			l.waiting.Pop()
			continue
		}
		if q.Epoch > t.subject.Route.Epoch {
			break
		}
		if t.viewing && t.program == nil && readonly.RunsCode(&q.Query) {
			break
		}
		result, fuel := d.answer(q, now)
		if s.work += timeOf(fuel); d.limits.LongRun.Exceeded(timeOf(fuel)) {
			rest, resting = restPerRun*(timeOf(fuel)-d.limits.LongRun.Get()), string(q.Instance)
		}
		if t.lost {
			d.limits.ViewBytes.Use()
			s.work = max(s.work, s.limit.Get())
			break
		}
		if t.program != nil && sandbox.TroubleOf(t.program.Program) != nil {
			d.outbox.refuse(q, grid.QueryLater) // so another replica is asked
			d.pop(l)
			break
		}
		d.outbox.add(q.Asker, t.state, &result)
		if q.came > l.heldAt {
			l.heldAt = 0
		}
		if d.pop(l); rest > 0 || s.isOver() {
			break
		}
	}
	if rest > 0 {
		d.rest(l, resting, rest)
	}
	d.ready.Charge(max(s.work-workBefore, d.cfg.World.Elapsed()-now))
	d.endTurn()
}

// rest keeps an instance, or a plain service, out of the turns. Its neighbours go on. But if another's rest has yet to end, the whole
// partition rests for both, so that many instances can take little more of the lane than one.
func (d *Desk) rest(l *line, instance string, rest time.Duration) {
	l.waiting.Pause(instance)
	d.lane.After(rest, func() {
		l.waiting.Resume(instance)
		d.resume()
	})
	now := d.cfg.World.Elapsed()
	overlaps := l.owedUntil > now
	if l.owedUntil = max(l.owedUntil, now) + rest; overlaps {
		l.restUntil = l.owedUntil
		d.lane.After(l.restUntil-now, d.resume)
	}
}

func (d *Desk) endTurn() {
	t, l := &d.turn, d.turn.line
	if t.viewing {
		t.guard.enter()
		t.view.Close()
		t.guard.leave()
	}
	if t.program != nil {
		d.programs.used(t.program)
	}
	t.line, t.state, t.program = nil, State{}, nil
	d.putBack(l)
}

// putBack takes a line that is neither ready nor aside.
func (d *Desk) putBack(l *line) {
	switch {
	case l.restUntil != 0 && l.restUntil > d.cfg.World.Elapsed():
		d.aside = append(d.aside, l)
	case l.waiting.Front() != nil:
		d.ready.Push(l.tenant, l)
	case l.waiting.Idle():
		delete(d.lines, l.service)
	default:
		l.dormant, d.aside = true, append(d.aside, l)
	}
}

func (d *Desk) answer(q *query, now time.Duration) (_ grid.Result, fuel int64) {
	t, s := &d.turn, &d.turn.subject
	refusal := grid.Result{ID: q.ID, Route: s.Route}
	if !s.Here {
		refusal.Status = grid.QueryMoved
		return refusal, 0
	}
	if !q.Caller.Operator() && !s.Access.Admits(q.Caller.Tenant()) {
		refusal.Status = grid.QueryPrivate
		return refusal, 0
	}
	steady := q.Steady.Add(now - q.came)
	refusal.Wait = d.quotas.wait(s, steady)
	reserved := refusal.Wait > 0 && !readonly.RunsCode(&q.Query)
	if reserved {
		refusal.Wait = min(refusal.Wait, d.quotas.waitForReserve(s, steady))
	}
	if refusal.Wait > 0 {
		refusal.Status = grid.QueryOverQuota
		return refusal, 0
	}
	run := readonly.Run{Query: &q.Query, Subject: s, Data: t, Now: q.Wall.Add(now - q.came), Seed: d.cfg.World.Random(), ReadBytes: &d.cfg.Limits.Fanout.ReadBytes}
	if t.program != nil {
		run.Program = t.program
	}
	result, fuel := t.runner.Run(run)
	if d.quotas.charge(s, fuel); reserved {
		d.quotas.useReserve(s, steady, fuel)
	}
	return result, fuel
}

// holds reports whether the view still shows the turn's state. The machine lane must be kept out. The store of a state
// that has been dropped belongs to other lanes, so that is asked first.
func (t *turn) holds() bool {
	t.lost = t.lost || t.current().Host != t.state.Host || t.view.Broken()
	return !t.lost
}

// Get implements readonly.Data.
func (t *turn) Get(key []byte) (value []byte, found bool) {
	t.guard.enter()
	defer t.guard.leave()
	if t.holds() {
		value, found = t.view.Get(key)
	}
	if !t.holds() || !found { // the read may have failed
		return nil, false
	}
	return value, true
}

// Next implements readonly.Data.
func (t *turn) Next(from, to []byte) (key, value []byte, found bool) {
	t.guard.enter()
	defer t.guard.leave()
	if t.holds() {
		key, value, found = t.view.Next(from, to)
	}
	return key, value, t.holds() && found
}
