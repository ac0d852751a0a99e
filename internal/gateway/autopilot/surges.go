package autopilot

import (
	"slices"
	"time"

	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Steps find an overload in about the time after which calls are refused. To be sooner, a Pilot listens between its steps for the long
// waits that leaders report, and looks closely at those groups. It also tells the router which groups it expects to relieve, whose calls
// then wait for that. See journal/cool-before-refusing.md.

const (
	listenEvery = 10 * time.Millisecond // this asks nobody
	followEvery = 25 * time.Millisecond
	// reliefWait is how long a call may wait for relief before others are refused.
	reliefWait = time.Second
	// announcedFor outlasts a step in which some groups don't answer.
	announcedFor = 2 * time.Second
	// unhelpedFor outlasts the pause between two tries.
	unhelpedFor = 3 * longestRetry
)

// Listen makes the pause after a step, in which it relieves the groups that have a surge. It reports false if that was cut short for good.
func (p *Pilot) Listen() bool {
	var followed grid.GroupSet // each only once, since waits may be long for hours
	suspects := func() []*suspect {
		long := p.grid.LongWaits() &^ followed
		followed |= long
		return p.suspects(long)
	}
	for end := p.grid.Elapsed() + LookEvery; p.grid.Elapsed() < end; {
		if !p.grid.Sleep(listenEvery) {
			return false
		}
		if p.relieveEarly(p.follow(suspects)) {
			break // the survey is out of date
		}
	}
	return true
}

// A suspect is a group that may have a surge.
type suspect struct {
	balance.Surge
	id       uint32
	baseline *control.Load // with all services, from the first rise
}

func (p *Pilot) suspects(long grid.GroupSet) (suspects []*suspect) {
	for _, g := range p.survey.GetGroups() {
		id, w := g.Group, p.watches[g.Group]
		if !long.Has(grid.GroupID(id)) || w == nil || w.pauses(p.grid.Elapsed()) || slices.Contains(p.survey.Cooling, id) {
			continue
		}
		if usual, known := p.reader.Seen.Rates(id); known {
			suspects = append(suspects, &suspect{Surge: balance.Surge{Peak: w.Backlog(), UsualLoad: usual.Busy, UsualWork: usual.Work}, id: id})
		}
	}
	return suspects
}

// follow looks at the suspects until some have a surge, or none can have. It returns the baselines of those that do.
func (p *Pilot) follow(further func() []*suspect) map[uint32]*control.Load {
	surging, end := map[uint32]*control.Load{}, p.grid.Elapsed()+LookEvery
	for suspects := further(); len(suspects) > 0; {
		next := p.grid.Elapsed() + followEvery
		suspects = p.lookClosely(suspects, surging)
		if len(surging) > 0 || len(suspects) == 0 || !p.grid.Sleep(next-p.grid.Elapsed()) {
			break
		}
		if p.grid.Elapsed() < end { // or the next step might never come
			suspects = append(suspects, further()...)
		}
	}
	return surging
}

// lookClosely adds the suspects that have a surge to surging, and returns those that need another look.
func (p *Pilot) lookClosely(suspects []*suspect, surging map[uint32]*control.Load) (unsure []*suspect) {
	asks := make([]landscape.Ask, len(suspects))
	for i, s := range suspects {
		asks[i] = landscape.Ask{Group: s.id, Timeout: LookEvery}
	}
	loads := p.grid.Loads(asks)
	held := p.grid.Held()
	var risen []*suspect
	var ids []uint32
	for i, s := range suspects {
		load := loads[i]
		if load == nil {
			continue
		}
		reading := balance.SurgeReading{Backlog: held.Backlog(s.id, load)}
		if rates, ok := landscape.RatesSince(s.baseline, load); ok {
			reading.Load, reading.Work = rates.Load(load), rates.Work
			reading.Span = time.Duration(load.Totals.ElapsedNanos - s.baseline.Totals.ElapsedNanos)
		} else if s.Rising() { // it has given no baseline, or has another leader since
			continue
		}
		switch s.Look(reading, p.survey.Autopilot.Hot) {
		case balance.Lasting:
			surging[s.id] = s.baseline
		case balance.Unsure:
			unsure = append(unsure, s)
			if s.Rising() && s.baseline == nil {
				risen, ids = append(risen, s), append(ids, s.id)
			}
		}
	}
	for i, load := range p.reader.Baselines(ids) {
		risen[i].baseline = load
	}
	if len(risen) > 0 {
		p.lookAround()
	}
	return unsure
}

// lookAround lets a plan see what the other groups have done since a surge began. It may have come from one of them.
func (p *Pilot) lookAround() {
	for i, load := range p.grid.Loads(landscape.Glances(p.survey.Groups, 2*followEvery)) {
		if load != nil {
			p.reader.Seen.Add(p.grid.Elapsed(), p.survey.Groups[i].Group, load)
		}
	}
}

// relieveEarly gives an order only if that would soon end a surge. A longer copy gains little by these tenths of a second, and
// the surge may be over by then. It reports whether it has tried to.
func (p *Pilot) relieveEarly(baselines map[uint32]*control.Load) (tried bool) {
	if len(baselines) == 0 {
		return false
	}
	for id := range baselines {
		p.watches[id].tended = true
	}
	p.announce()
	defer p.announce()
	land, plan, err := p.plan(baselines)
	if err != nil {
		return false
	}
	plan.Moves = slices.DeleteFunc(plan.Moves, func(m balance.Move) bool { return p.unhelped(m.From) })
	if len(plan.Moves) == 0 {
		p.log.Info("the autopilot can't end a surge at once", "notes", plan.Notes)
		return false
	}
	if _, err := p.order(land, plan, p.survey.Autopilot.LastOrder); err != nil {
		p.log.Info("the autopilot gave no order for a surge", "reason", err)
	}
	return true
}

func (p *Pilot) unhelped(group uint32) bool {
	at, found := p.unhelpedAt[group]
	return found && p.grid.Elapsed()-at < unhelpedFor
}

// announce tells the router which groups' calls should wait for relief: those that may need it or are getting it, unless a plan has
// shown that it won't come in time.
func (p *Pilot) announce() {
	var groups []grid.GroupID
	for _, g := range p.survey.GetGroups() {
		if w := p.watches[g.Group]; w != nil && w.tended && !p.unhelped(g.Group) {
			groups = append(groups, grid.GroupID(g.Group))
		}
	}
	p.grid.ExpectRelief(router.Relief{Groups: groups, Wait: reliefWait, Lasts: announcedFor})
}
