package sim

import (
	"fmt"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// gatewayLease is that of a real gateway. Only those of wide seeds have one.
const gatewayLease = 10 * time.Second

func (s *simulation) addGroupToFew() { s.setup.groups, s.setup.replicas = max(s.setup.groups, 2)+1, 3 }

// presumeDead retires the last group as dead, though it is only cut off, paused or switched off, and it comes back at some step
// of that. One gateway, whose clients keep calling that group's services, reaches little else, and restarts with what it
// has saved or with an old disk. The group never learns that it is retired, and nobody may take its word.
func (s *simulation) presumeDead() {
	g := s.groups[len(s.groups)-1]
	s.finishMoves()
	if len(s.groups) < 2 || slices.Contains(s.servicesOn(g), s.services[0]) && !s.evacuate(g) {
		return
	}
	if s.Chance(0.3) && len(s.groups) > 2 { // a group with no services isn't waited for
		s.evacuate(s.groups[g.id-1])
	}
	s.operator.amend = func(o *apiv1.OrderRequest) { s.spareFirst(o, g) }
	defer func() { s.operator.amend = nil }()
	stop := s.bustle(1)
	s.pass(s.Between(200*time.Millisecond, time.Second))
	residents, both := s.servicesOn(g), s.Rand.Perm(len(s.gateways))
	r := &falseDeath{s: s, g: g, operator: s.gateways[both[0]], stray: s.gateways[both[1]], mend: func() {}, restless: pick(s.Rand, 0, 0, 0.4)}
	r.stray.remote = true
	s.untilOver(func() { r.over, r.stray.remote = true, false; r.mend() })
	s.often(300*time.Millisecond, func() bool {
		from := s.newSession(pick(s.Rand, append(residents, pick(s.Rand, s.services...))...))
		from.gateway = r.stray
		s.perform(from, testservice.Task{Path: []string{pick(s.Rand, append(residents, s.services[0])...).address}, Fan: 1})
		return !r.over
	})
	s.often(pick(s.Rand, 3*time.Second, 15*time.Second, time.Hour), func() bool {
		if !r.over {
			s.restartGateway(r.stray, s.Chance(0.5))
		}
		return !r.over
	})
	s.atPhase(pick(s.Rand, phases...), g, time.Second, func(*sighting) { r.vanish() })
	s.pass(s.Between(200*time.Millisecond, time.Second))
	stop()
	defer s.bustle(10)()
	defer s.jostle(s.Between(2*time.Second, 16*time.Second), named("cut between groups", "kill", "pause", "cut off")...)()

	r.retire()
	s.count("group retired that was not dead")
	for range 2 {
		r.comeBack()
		r.strand()
		s.pass(s.Between(time.Second, 6*time.Second))
	}
	s.bury(g)
}

// A falseDeath is the state of that trial.
type falseDeath struct {
	s               *simulation
	g               *group
	operator, stray *gateway
	mend            func()  // the stray gateway's links
	wake, rejoin    repair  // of the group
	restless        float64 // the chance that the stray gateway is stranded anew at a step
	over            bool
}

// vanish leaves the group to the stray gateway alone, or to nobody.
func (r *falseDeath) vanish() {
	s, g := r.s, r.g
	s.giveUp(g)
	g.destroyed = true
	r.rejoin.undo = s.sever(func(from, to grid.NodeID) bool {
		return (from.Group == g.id) != (to.Group == g.id) && from != r.stray.id && to != r.stray.id
	})
	s.untilOver(r.rejoin.make)
	switch s.Rand.IntN(4) {
	case 0:
		r.wake.undo = s.cutPower(g.members)
	case 1:
		var resume []repair
		for _, m := range g.members {
			resume = append(resume, repair{s.pause(m)})
		}
		r.wake.undo = func() {
			for i := range resume {
				resume[i].make()
			}
		}
	}
	if s.Chance(0.5) {
		r.strand()
	}
}

func (r *falseDeath) comeBack() {
	r.s.say("group %v runs again", r.g.id)
	if r.wake.make(); r.s.Chance(0.4) {
		r.s.say("group %v can be reached again", r.g.id)
		r.rejoin.make()
	}
}

// strand leaves the stray gateway with the group and perhaps some others, which may be cut off from the rest as well.
func (r *falseDeath) strand() {
	s, side, share := r.s, []grid.GroupID{r.g.id}, pick(r.s.Rand, 0, 0, 0.5, 1)
	for _, other := range s.groups {
		if s.Chance(share) {
			side = append(side, other.id)
		}
	}
	apart := s.Chance(0.5)
	s.say("FAULT gateway %v reaches only groups %v; they are cut off with it: %t", r.stray.id, side, apart)
	inside := func(n grid.NodeID) bool { return n == r.stray.id || slices.Contains(side, n.Group) }
	r.mend()
	cut := &repair{s.sever(func(from, to grid.NodeID) bool {
		return inside(from) != inside(to) && (apart || from == r.stray.id || to == r.stray.id)
	})}
	r.mend = cut.make
}

// step waits for one step of the retirement. If the stranding holds that up, it is ended after a while.
func (r *falseDeath) step(limit time.Duration, pending func() string) {
	s, done := r.s, false
	if s.Chance(r.restless) {
		r.strand()
	}
	s.After(s.Between(4*time.Second, 12*time.Second), func() {
		if !done {
			r.mend()
		}
	})
	s.await(limit, pending)
	if done = true; s.Chance(0.2) {
		r.comeBack()
	}
}

// retire takes the steps of admin.Server.retireDead, and waits for no more than that does.
func (r *falseDeath) retire() {
	s, g := r.s, r.g
	id := uint32(g.id)
	r.step(s.timeoutWithDeadGroup(), func() string {
		if s.abandon(g); len(s.servicesOn(g)) > 0 {
			s.pass(200 * time.Millisecond)
			return "the dead group's services have not been deleted"
		}
		survey := s.surveyNow()
		for _, other := range s.groups {
			if l := s.loadOf(other); slices.Contains(survey.Behind, uint32(other.id)) && l.GetVersion() < survey.Version {
				return fmt.Sprintf("group %v lacks the latest table", other.id)
			}
		}
		if s.Chance(0.8) {
			r.strand()
		}
		if err := s.obey(&request.Command{Kind: &request.Command_CondemnGroup{CondemnGroup: id}}); err != nil {
			s.pass(200 * time.Millisecond)
			return fmt.Sprintf("group %v can't be condemned: %v", g.id, err)
		}
		return ""
	})
	r.operator.saved = append(r.operator.saved, g.id)
	r.operator.router.Retire(g.id)
	informed := r.awaitHeard(func(report *control.Report) []uint32 { return append(report.GetCondemned(), report.GetRetired()...) })
	if 2*(len(s.groups)+len(s.gone)-informed) > s.setup.groups {
		r.awaitGateways()
	}
	if s.Chance(r.restless) {
		r.strand()
	}
	s.pass(gatewayLease + gatewayLease/10)

	s.say("group %v is being retired", g.id)
	g.shunnedAt = s.Now()
	if err := s.obey(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: id, Dead: true}}}); err != nil {
		s.fail("group %v is condemned, and can't be retired: %w", g.id, err)
	}
	r.awaitHeard((*control.Report).GetRetired)
	s.say("group %v is retired", g.id)
	g.retired = true
}

// awaitHeard returns how many groups list ours. It passes over one that is silent and owns no service.
func (r *falseDeath) awaitHeard(list func(*control.Report) []uint32) (informed int) {
	s := r.s
	left := slices.DeleteFunc(s.surveyNow().Groups, func(g *apiv1.Group) bool { return g.Group == uint32(r.g.id) })
	r.step(waitLimit, func() string {
		left = slices.DeleteFunc(left, func(g *apiv1.Group) bool {
			report := r.ask(func(q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
				r.operator.router.Ask(grid.GroupID(g.Group), q, timeout, done)
			})
			if slices.Contains(list(report), uint32(r.g.id)) {
				informed++
				return true
			}
			return report == nil && g.Services == 0
		})
		return unless(len(left) == 0, fmt.Sprint("these have not heard of the retirement: ", left))
	})
	return informed
}

// awaitGateways is for when the groups that may never know could give a lease. An old disk then breaks the promise (L34), so none goes back beyond this.
func (r *falseDeath) awaitGateways() {
	r.s.count("retirement waited for the gateways")
	for _, w := range r.s.gateways {
		r.step(waitLimit, func() string {
			knows := w == r.operator || slices.Contains(r.ask(func(q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
				r.operator.router.AskNode(w.id, q, timeout, done)
			}).GetRetired(), uint32(r.g.id))
			w.backup = slices.Clone(w.saved)
			return unless(knows, fmt.Sprintf("gateway %v has not heard of the retirement", w.id))
		})
	}
}

// ask returns nil if nobody says which groups are retired.
func (r *falseDeath) ask(by func(*control.Question, time.Duration, func(*control.Report, error))) (report *control.Report) {
	ended := false
	by(&control.Question{Kind: &control.Question_Retired{Retired: true}, Confirmed: true}, 2*time.Second, func(got *control.Report, _ error) {
		report, ended = got, true
	})
	r.s.await(waitLimit, func() string { return unless(ended, "a question has outlasted its timeout") })
	return report
}

func (s *simulation) restartGateway(g *gateway, oldDisk bool) {
	s.say("FAULT gateway %v restarts; with an old disk: %t", g.id, oldDisk)
	g.life.End()
	if s.hangUp(g.id); oldDisk {
		g.saved = slices.Clone(g.backup)
	}
	s.startGateway(g)
}

// checkNotStale is given what a gateway says of an attempt. One that was made after a dead group's services may have got an
// heir must not be answered by that group.
func (s *simulation) checkNotStale(c *call, madeAt time.Duration, said router.Outcome) {
	ran := said.Code == code.Replied || said.Code == code.Rejected || said.Code == code.NoReply
	for _, g := range s.gone {
		if !ran || said.Route.Owner != g.id {
			continue
		}
		if s.count("group answered that was thought dead"); g.shunnedAt != 0 && madeAt > g.shunnedAt {
			s.fail("promise 3: call %d from %s to %s was answered by group %v, which is retired", c.number, c.session.name, c.session.service.address, g.id)
		}
	}
}

// checkNoStaleReplies wants no service to have heard a reply that a group gave after its retirement was over.
func (s *simulation) checkNoStaleReplies(outcomes []*outcome) {
	for _, o := range outcomes {
		mark, err := testservice.DecodeMark(o.body)
		if o.status == grid.Replied && err == nil && o.route.Epoch == 0 && s.stale[lineID{o.callee.address, mark.Line}] {
			s.fail("promise 3: %v was answered by a group that was retired", o)
		}
	}
}
