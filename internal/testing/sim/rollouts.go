package sim

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"meridian/internal/statemachine/registry/request"
	"meridian/internal/upgrade"
)

// A rollout seed is an ordinary one in which the operator also puts the grid on other builds, with faults aimed at the steps
// of that. Ordinary seeds draw none of this, so that each stays the run that it was.

// rollouts is what such a seed adds to its setup.
type rollouts struct {
	count  int
	faults float64        // the chance that one strikes a group when a replica takes a step
	timing upgrade.Timing // zero for the default
}

// RunRollouts is Run for a rollout seed.
func RunRollouts(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	s.setup = drawSetup(s.Universe)
	s.setup.rollouts = rollouts{count: pick(s.Rand, 1, 2, 2, 3), faults: pick(s.Rand, 0, 0.03, 0.1, 0.3)}
	if s.Chance(0.6) {
		draw := func(most time.Duration) time.Duration { return s.Between(time.Millisecond, most) }
		s.setup.rollouts.timing = upgrade.Timing{
			Resend: 20*time.Millisecond + draw(time.Second), Remind: 100*time.Millisecond + draw(2*time.Second), RollCall: draw(time.Second),
			Prepare: draw(2 * time.Second), Drain: draw(time.Second), Linger: draw(time.Second), Turn: draw(time.Second),
		}
	}
	return s.runSetup()
}

// planRollouts has the operator begin the first of some rollouts within d, and each of the others as soon as the registry lets it.
func (s *simulation) planRollouts(count int, d time.Duration) {
	if count == 0 {
		return
	}
	s.later(time.Duration(s.Rand.Int64N(int64(d))), func() {
		next, then := s.nextBuild(s.Chance(0.8)), func() { s.planRollouts(count-1, d/2) }
		s.prepareRollout(next, s.Rand.IntN(5), func(order *upgrade.Order) {
			if s.Chance(0.1) {
				s.withdrawRollout(order, then)
			} else {
				s.orderRollout(order, then)
			}
		})
	})
}

func (s *simulation) nextBuild(otherFormats bool) build {
	next := build{len(s.builds) + 1, s.ordered.formats}
	if otherFormats {
		next.formats++
	}
	s.builds[string(next.program())] = next
	return next
}

func (s *simulation) rolloutStep(step *request.RolloutStep, done func(*request.RolloutState)) {
	state := new(request.RolloutState)
	s.command(&request.Command{AsOf: s.registry.committed.index(), Kind: &request.Command_Rollout{Rollout: step}}, state, func(err error) {
		switch {
		case err == nil:
			done(state)
		case strings.Contains(err.Error(), "must finish first"):
			s.later(100*time.Millisecond, func() { s.rolloutStep(step, done) })
		default:
			s.fail("a step of a rollout was refused: %w", err)
		}
	})
}

// prepareRollout looks some times whether the moves have ended, and then has them aborted.
func (s *simulation) prepareRollout(next build, looks int, done func(*upgrade.Order)) {
	prepare := &request.RolloutStep_Prepare{Prepare: upgrade.NewOrder(next.program(), s.ordered.set(), next.set())}
	s.rolloutStep(&request.RolloutStep{Kind: prepare, AbortMoves: looks <= 0}, func(state *request.RolloutState) {
		if state.Moves == 0 {
			done(state.Order)
		} else {
			s.later(100*time.Millisecond, func() { s.prepareRollout(next, looks-1, done) })
		}
	})
}

func (s *simulation) withdrawRollout(order *upgrade.Order, done func()) {
	s.count("rollout withdrawn")
	s.rolloutStep(&request.RolloutStep{Kind: &request.RolloutStep_Withdraw{Withdraw: order.Id}}, func(*request.RolloutState) { done() })
}

func (s *simulation) orderRollout(order *upgrade.Order, done func()) {
	order.Signature, s.ordered = digestOf(order.Signed()), s.builds[string(order.Program)]
	s.say("ROLLOUT %d of build %v", order.Id, s.ordered)
	s.count(fmt.Sprint("rollout ordered, changing formats: ", order.ChangesFormats()))
	s.rolloutStep(&request.RolloutStep{Kind: &request.RolloutStep_Order{Order: order}}, func(*request.RolloutState) { done() })
}

// aimAtRollout is told of each event on a replica.
func (s *simulation) aimAtRollout(m *member, event string) {
	step, is := strings.CutPrefix(event, "rollout: ")
	if is && s.atRolloutStep != nil {
		s.atRolloutStep(m, step)
	}
	if !is || !s.Chance(s.setup.rollouts.faults) {
		return
	}
	f := pick(s.Rand, allFaults()...)
	if s.setup.losses && s.Chance(0.2) {
		f = loss
	}
	s.After(pick(s.Rand, 0, s.Between(100*time.Microsecond, 20*time.Millisecond)), func() {
		if s.hostile && s.strike(f, m.group, s.faultLength()) {
			s.count("fault at " + event)
		}
	})
}

// prolongFaults lets them go on for a while, if a rollout is under way.
func (s *simulation) prolongFaults() {
	for end := s.Now() + s.setup.duration; s.Now() < end && s.unfinishedRollout() != ""; {
		s.pass(100 * time.Millisecond)
	}
}

// unfinishedRollout names a node, other than a lost one, that has yet to serve on the last build.
func (s *simulation) unfinishedRollout() string {
	if s.setup.rollouts.count > 0 && s.operator.open > 0 {
		return s.operator.pending()
	} else if s.ordered == (build{}) {
		return ""
	}
	for _, m := range s.remaining() {
		// A group that is founded, or a disk that is replaced, after a rollout has ended is told of it only if its formats differ.
		late := m.everSpoiled || m.group != s.registry && int(m.group.id) >= s.setup.groups
		if b := m.installed.build; b.formats != s.ordered.formats || !late && (b != s.ordered || m.agent.Latest().Stage(m.id) != upgrade.Stage_SERVING) {
			return fmt.Sprintf("replica %v is on build %v, and knows: %v", m.id, b, m.agent.Latest())
		}
	}
	for _, g := range s.gateways {
		if g.installed.build != s.ordered || g.life.Ended() {
			return fmt.Sprintf("%v is on build %v, and knows: %v", g.id, g.installed.build, g.agent.Latest())
		}
	}
	return ""
}
