// Package health judges a grid from what a gateway has been able to observe of it. The command "meridian status",
// the console and the alert rules all show this one judgement, and have no thresholds of their own.
//
// Three rules hold for every check:
//
//   - Silence is evidence. The groups come from the registry's list, so one that answers nothing is down, not absent.
//     A stream is judged by its sender and a move by the registry, so neither needs the word of the end that is stuck.
//   - A stall is work that waits and makes no progress. The length or the age of a queue is never enough, so a
//     group that is overloaded is not stalled, nor is one that is idle. It is degraded once its calls wait long.
//   - A fault is reported where it is. Groups that only wait for one that is down are degraded, and not stalled.
//
// To add a check, write it in checks.go and list it there. If it finds a new kind of problem, add that to
// groups.proto and to problems below; it then shows in the status, the console and the metrics.
package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

const (
	healthy  = apiv1.Condition_CONDITION_HEALTHY
	degraded = apiv1.Condition_CONDITION_DEGRADED
	stalled  = apiv1.Condition_CONDITION_STALLED
	down     = apiv1.Condition_CONDITION_DOWN

	// remark marks a finding that an operator may want to know of, and that leaves its group healthy.
	remark = apiv1.Problem_PROBLEM_UNSPECIFIED
)

// problems gives the condition that each problem puts its group in.
var problems = map[apiv1.Problem]apiv1.Condition{
	apiv1.Problem_PROBLEM_NO_QUORUM:           down,
	apiv1.Problem_PROBLEM_CALLS_STALLED:       stalled,
	apiv1.Problem_PROBLEM_STREAM_STALLED:      stalled,
	apiv1.Problem_PROBLEM_MOVE_STALLED:        stalled,
	apiv1.Problem_PROBLEM_REPLICAS_MISSING:    degraded,
	apiv1.Problem_PROBLEM_WRONG_CLOCK:         degraded,
	apiv1.Problem_PROBLEM_MODULES_OVER_BUDGET: degraded,
	apiv1.Problem_PROBLEM_PEER_DOWN:           degraded,
	apiv1.Problem_PROBLEM_CALLS_SLOW:          degraded,
	apiv1.Problem_PROBLEM_REPLICA_SLOW:        degraded,
}

// Problems lists every kind of problem.
func Problems() []apiv1.Problem { return slices.Sorted(maps.Keys(problems)) }

func conditionOf(p apiv1.Problem) apiv1.Condition { return cmp.Or(problems[p], healthy) }

// worstFirst orders conditions.
func worstFirst(a, b apiv1.Condition) int {
	order := []apiv1.Condition{down, stalled, degraded, healthy}
	return slices.Index(order, a) - slices.Index(order, b)
}

// A group is one that is being judged.
type group struct {
	Observation
	findings []finding
}

type finding struct {
	problem apiv1.Problem
	text    string
}

func (g *group) report(p apiv1.Problem, format string, args ...any) {
	g.findings = append(g.findings, finding{p, fmt.Sprintf(format, args...)})
}

// A view is all that the checks may look at.
type view struct {
	groups []*group
	survey *request.Survey // nil if the registry has not answered
}

// find returns nil for a group that was not observed.
func (v *view) find(id uint32) *group {
	if i := slices.IndexFunc(v.groups, func(g *group) bool { return g.Group.Group == id }); i >= 0 {
		return v.groups[i]
	}
	return nil
}

// Judge returns the status of the groups that were observed, in the same order. The survey may be nil.
func Judge(observed []Observation, survey *request.Survey) *apiv1.StatusResponse {
	v := &view{survey: survey}
	for _, o := range observed {
		v.groups = append(v.groups, &group{Observation: o})
	}
	for _, check := range checks {
		for _, g := range v.groups {
			check(v, g)
		}
	}
	status := v.totals()
	for _, g := range v.groups {
		status.Groups = append(status.Groups, g.status())
	}
	v.addRefusals(status)
	status.Zones = describeZones(status.Groups)
	byCondition := func(a, b *apiv1.GroupStatus) int { return worstFirst(a.Condition, b.Condition) }
	for _, g := range slices.SortedStableFunc(slices.Values(status.Groups), byCondition) {
		status.Condition = cmp.Or(status.Condition, g.Condition)
		for _, line := range g.Stuck {
			status.Stuck = append(status.Stuck, nameOf(g.Group)+": "+line)
		}
	}
	return status
}

// totals takes its figures from the registry or, without that, from the groups.
func (v *view) totals() *apiv1.StatusResponse {
	status := &apiv1.StatusResponse{
		Version: v.survey.GetVersion(), Autopilot: v.survey.GetAutopilot().GetOn(),
		MovesQueued: v.survey.GetMovesQueued(), MovesRunning: v.survey.GetMovesRunning(), RegistrySilent: v.survey == nil,
		PausedQueued: v.survey.GetPausedQueued(), PausedRunning: v.survey.GetPausedRunning(),
		MovesStaged: v.survey.GetMovesStaged(), StagedBytes: v.survey.GetStagedBytes(),
	}
	for _, g := range v.groups {
		if v.survey == nil && g.Load != nil {
			status.Services += g.Load.Services
			status.Version = max(status.Version, g.Load.Version)
		} else {
			status.Services += g.Group.Services
		}
	}
	return status
}

func (g *group) status() *apiv1.GroupStatus {
	status := g.describe()
	status.Condition = healthy
	slices.SortStableFunc(g.findings, func(a, b finding) int { return worstFirst(conditionOf(a.problem), conditionOf(b.problem)) })
	if len(g.findings) > 0 {
		status.Condition = conditionOf(g.findings[0].problem)
	}
	for _, f := range g.findings {
		if f.problem != remark && !slices.Contains(status.Problems, f.problem) {
			status.Problems = append(status.Problems, f.problem)
		}
		status.Stuck = append(status.Stuck, f.text)
	}
	return status
}

func nameOf(group uint32) string {
	if grid.GroupID(group) == grid.Registry {
		return "the registry"
	}
	return fmt.Sprint("group ", group)
}
