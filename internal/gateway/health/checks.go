package health

import (
	"fmt"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// stallAfter is how long calls or a stream may make no progress. It is above the 3 s within which a group replaces
// a leader that is lost or cut off, and within which the registry ends a freeze.
const stallAfter = 5 * time.Second

// checks are run for each group. A check may also report on another group that it finds at fault.
var checks = []func(*view, *group){
	checkQuorum,
	checkLog,
	checkSlowReplicas,
	checkServices,
	checkStreams,
	checkMoves,
	checkMigrations,
	checkSlowServices,
	checkSlowStreams,
	checkModules,
	checkClocks,
	checkCalendars,
	checkReplies,
	checkWaits,
}

func checkQuorum(_ *view, g *group) {
	ready, all := g.ready(), len(g.Replicas)
	switch {
	case !g.HasQuorum() && len(g.Group.Signature) > 0:
		g.report(apiv1.Problem_PROBLEM_NO_QUORUM, "gateways have given it up, whether it runs or not: run the revive or retire --dead that began this again. %s", g.effectOfOutage())
	case !g.HasQuorum():
		g.report(apiv1.Problem_PROBLEM_NO_QUORUM, "%d of %d replicas answer, and %d are ready; it needs %d, and a leader. %s",
			g.answering(), all, ready, grid.Majority(all), g.effectOfOutage())
	case ready < all && g.Relayed != nil:
		g.report(apiv1.Problem_PROBLEM_REPLICAS_MISSING, "this gateway reaches its leader only through a relay, and %d of %d replicas directly", g.answering(), all)
	case ready < all:
		g.report(apiv1.Problem_PROBLEM_REPLICAS_MISSING, "%d of %d replicas are ready", ready, all)
	}
}

func (g *group) effectOfOutage() string {
	switch {
	case grid.GroupID(g.Group.Group) == grid.Registry:
		return "Deploys and moves wait for it, and so do calls to any service that a move had frozen"
	case g.Group.Services > 0:
		return "Calls to its services wait"
	}
	return "It is not known to own a service"
}

// checkLog finds a leader that can't commit or apply entries, as when a majority's disks hang, or that is held up by
// handlers. The checks of a group's load would miss that, since it is too busy to tell them.
func checkLog(_ *view, g *group) {
	switch waited := g.leader().GetStalledNanos(); {
	case !g.HasQuorum():
	case waited >= int64(stallAfter):
		g.report(apiv1.Problem_PROBLEM_CALLS_STALLED, "its leader has had work for %v, and has not got through it", seconds(waited))
	case waited >= int64(time.Second) && g.Load == nil:
		g.report(apiv1.Problem_PROBLEM_CALLS_SLOW, "its leader has had work for %v, and is too busy to answer for its load", seconds(waited))
	}
}

var blockedBecause = map[control.BlockedService_Cause]string{
	control.BlockedService_NOT_SCHEDULED: "its group gives it no turn",
	control.BlockedService_FROZEN:        "it is frozen, and waits for the registry to decide its move",
	control.BlockedService_OUT_OF_ORDER:  "its callers' earlier calls have not arrived",
	control.BlockedService_UNKNOWN_ROUTE: "the registry's latest word on it has not arrived",
	control.BlockedService_DISK_FULL:     "the outcomes of its calls wait for disk space",
}

func checkServices(_ *view, g *group) {
	for _, b := range g.Load.GetBlocked() {
		if b.Nanos < int64(stallAfter) {
			continue
		}
		name := b.Address
		if name == "" {
			name = fmt.Sprint("service ", b.Service)
		}
		g.report(apiv1.Problem_PROBLEM_CALLS_STALLED, "%s has been blocked for %v, with %d waiting: %s", name, seconds(b.Nanos), b.Calls, blockedBecause[b.Cause])
	}
}

// checkStreams judges the streams that a group sends. If both ends have a quorum, nothing tells which is at fault,
// so both are stalled.
func checkStreams(v *view, g *group) {
	for _, b := range g.leader().GetStreams() {
		if b.StalledNanos < int64(stallAfter) || !g.HasQuorum() {
			continue
		}
		receiver, waited := v.find(b.Group), seconds(b.StalledNanos)
		if receiver != nil && !receiver.HasQuorum() {
			g.report(apiv1.Problem_PROBLEM_PEER_DOWN, "%d bytes have waited %v for %s, which is down", b.Bytes, waited, nameOf(b.Group))
			continue
		}
		g.report(apiv1.Problem_PROBLEM_STREAM_STALLED, "%d bytes have waited %v for %s to take them", b.Bytes, waited, nameOf(b.Group))
		if receiver != nil {
			receiver.report(apiv1.Problem_PROBLEM_STREAM_STALLED, "it has taken nothing for %v of what %s has for it", waited, nameOf(g.Group.Group))
		}
	}
}

// checkMoves judges the moves that leave a group or arrive in it.
func checkMoves(v *view, g *group) {
	for _, m := range v.survey.GetStuck() {
		if id := g.Group.Group; id != m.Source && id != m.Destination {
			continue
		}
		text := m.Example
		if m.Moves > 1 {
			text += fmt.Sprintf("; %d moves from group %d to group %d are waiting", m.Moves, m.Source, m.Destination)
		}
		source, destination := v.find(m.Source), v.find(m.Destination)
		switch {
		case !g.HasQuorum() || source == nil || destination == nil:
		case m.Stalled && source.HasQuorum() && destination.HasQuorum():
			g.report(apiv1.Problem_PROBLEM_MOVE_STALLED, "%s", text)
		case m.Stalled:
			g.report(apiv1.Problem_PROBLEM_PEER_DOWN, "%s", text)
		case g == source || !source.HasQuorum():
			g.report(remark, "%s", text)
		}
	}
}

func checkMigrations(v *view, g *group) {
	for _, m := range v.survey.GetMigrations() {
		if m.Group == g.Group.Group {
			g.report(remark, "%s has waited %v to run its migration, and can't be moved or upgraded until it has", m.Address, seconds(m.Nanos))
		}
	}
}

// checkReplies names the services that may have forgotten a reply. That is no problem of their group's.
func checkReplies(_ *view, g *group) {
	const mostOverdue = 8 // the group names so many of each tenant's
	overdue := g.Load.GetOverdueReplies()
	named := overdue.GetNamed()[:min(len(overdue.GetNamed()), mostOverdue)]
	for _, s := range named {
		replies := fmt.Sprint(s.Replies, " deferred replies open for up to")
		if s.Replies == 1 {
			replies = "a deferred reply open for"
		}
		g.report(remark, `%s has had %s %v, with no timeout: see "meridian inspect", and "meridian abandon"`, s.Address, replies, seconds(s.OldestNanos))
	}
	if more := overdue.GetServices() - int64(len(named)); more > 0 {
		g.report(remark, "more of its services have old deferred replies with no timeout: %d in all", overdue.Services)
	}
}

// checkWaits passes on what the group says of itself, and says each thing once, however many replicas wait for it.
func checkWaits(_ *view, g *group) {
	for _, line := range g.Load.GetStuck() {
		g.report(remark, "%s", line)
	}
	waiters := make(map[string][]int)
	for i, h := range g.Replicas {
		waiters[h.GetWaitingFor()] = append(waiters[h.GetWaitingFor()], i)
	}
	for i, h := range g.Replicas {
		switch who := waiters[h.GetWaitingFor()]; {
		case h.GetWaitingFor() == "" || who[0] != i:
		case len(who) == 1:
			g.report(remark, "replica %d waits for %s", i, h.WaitingFor)
		default:
			g.report(remark, "replicas %v wait for %s", who, h.WaitingFor)
		}
	}
}

func seconds(nanos int64) time.Duration { return time.Duration(nanos).Round(time.Second) }
