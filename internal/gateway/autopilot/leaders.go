package autopilot

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/landscape"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// SpreadEvery is the pause between a Spreader's steps.
const SpreadEvery = 5 * time.Second

const (
	// settledAfter is how long a leader is left in office, whatever has put it there.
	settledAfter = 10 * time.Second
	// handOversAtOnce bounds how many groups' callers notice one step.
	handOversAtOnce = 8
	// A group may have reasons of its own to take the lead back. So the rest after each request is twice the last, up to longestRest.
	firstRest   = 10 * time.Second
	longestRest = time.Hour
)

// Replicas is a grid whose leaders can be changed.
type Replicas interface {
	landscape.Source
	// Leaders returns what the gateway believes already, and asks nobody.
	Leaders(groups []*apiv1.Group) []grid.Leadership
	// Healths asks all replicas of each group. That of one which doesn't answer is nil.
	Healths(groups []*apiv1.Group) [][]*control.Health
	Machine(grid.NodeID) string
	HandOver(group uint32, request *control.HandOver)
}

// A Spreader spreads leaders over zones and machines. It moves no data, so it also runs while the autopilot is off.
// Gateways that see the same make the same requests, each of which holds for one term.
type Spreader struct {
	grid  Replicas
	log   *slog.Logger
	even  []grid.Leadership // the leaders that were last found to need no change
	rests map[uint32]rest
}

type rest struct{ until, length time.Duration }

// NewSpreader returns one that has seen nothing.
func NewSpreader(replicas Replicas, log *slog.Logger) *Spreader {
	return &Spreader{grid: replicas, log: log, rests: map[uint32]rest{}}
}

// Step asks a few leaders to hand over, if that spreads them better. It waits while services move, whose freezes that would lengthen.
func (s *Spreader) Step() {
	survey, err := s.grid.Survey(false)
	if err != nil || survey.MovesRunning > 0 {
		return
	}
	groups := append(slices.Clip(survey.Groups), &apiv1.Group{Group: uint32(grid.Registry)})
	leaders := s.grid.Leaders(groups)
	if slices.Equal(leaders, s.even) {
		return
	}
	healths, loads, now := s.grid.Healths(groups), s.grid.Loads(landscape.Glances(groups, landscape.Glance)), s.grid.Elapsed()
	maps.DeleteFunc(s.rests, func(_ uint32, r rest) bool { return now-r.until > longestRest })
	var teams []balance.Team
	terms, whole := map[uint32]uint64{}, true
	for i, g := range groups {
		team, led := s.teamOf(g.Group, healths[i])
		if whole = whole && led && !slices.ContainsFunc(healths[i], func(h *control.Health) bool { return !h.GetReady() }); !led {
			continue
		}
		settled := time.Duration(loads[i].GetLeading().GetMeasuredNanos()) >= settledAfter
		team.Fixed = !settled || landscape.LoadOf(loads[i]) > balance.DefaultHot || now < s.rests[g.Group].until
		teams, terms[g.Group] = append(teams, team), healths[i][team.Leader].Term
	}
	for _, h := range balance.SpreadLeaders(teams, handOversAtOnce) {
		s.log.Info("asking a leader to hand over, to spread the leaders", "group", grid.GroupID(h.Group).String(), "to", h.To)
		s.grid.HandOver(h.Group, &control.HandOver{Term: terms[h.Group], To: uint32(h.To)})
		length := min(max(2*s.rests[h.Group].length, firstRest), longestRest)
		s.rests[h.Group] = rest{now + length, length}
	}
	for i := range teams {
		teams[i].Fixed = false
	}
	if s.even = nil; whole && len(balance.SpreadLeaders(teams, 1)) == 0 {
		s.even = leaders
	}
}

// teamOf reports false for a group that has no leader.
func (s *Spreader) teamOf(group uint32, replicas []*control.Health) (team balance.Team, led bool) {
	var leader *control.Health
	for i, h := range replicas {
		if h.GetRole() == "leader" && h.Term > leader.GetTerm() {
			leader, team.Leader = h, i
		}
	}
	for i, h := range replicas {
		slow := slices.ContainsFunc(leader.GetSlow(), func(r *control.SlowReplica) bool { return r.Replica == uint32(i) })
		gaveWay := h.GetGaveWay() != nil && time.Duration(h.GaveWay.AgeNanos) < longestRest
		wanted := h.GetLeaderZone() == "" || h.Zone == h.LeaderZone
		team.Seats = append(team.Seats, balance.Seat{
			Zone: h.GetZone(), Machine: s.grid.Machine(grid.NodeID{Group: grid.GroupID(group), Index: uint16(i)}), Able: h.GetReady() && wanted && !slow && !gaveWay,
		})
	}
	team.Group = group
	return team, leader != nil
}
