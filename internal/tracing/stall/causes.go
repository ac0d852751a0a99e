package stall

import (
	"slices"
	"sort"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// A rule charges the time from a ledger's position until a later time to its causes. Rules are built in
// layers: the stage that a call was in comes first, and each layer takes from it what some spans cover.
type rule func(l *ledger, until grid.Time)

// blame is the rule that charges all time to one cause.
func blame(stage Stage, on *node, detail string) rule {
	cause := Cause{Stage: stage, Detail: detail}
	if on != nil {
		cause.Node = on.name
	}
	return func(l *ledger, until grid.Time) {
		if until = min(until, l.end); until > l.at {
			l.times[cause] += until.Sub(l.at)
			l.at = until
		}
	}
}

// except is r, except that the time within each span is charged by that span's own rule.
func (r rule) except(all spans, ruleOf func(span) rule) rule {
	return func(l *ledger, until grid.Time) {
		until = min(until, l.end)
		for _, s := range all.from(l.at) {
			if s.Start >= until {
				break
			}
			r(l, s.Start)
			ruleOf(s)(l, min(s.End, until))
		}
		r(l, until)
	}
}

// exceptAs is except for spans that all have one stage and detail.
func (r rule) exceptAs(all spans, stage Stage, detail string) rule {
	return r.except(all, func(s span) rule { return blame(stage, s.node, detail) })
}

// exceptBusy says what the long functions of a lane were doing.
func (r rule) exceptBusy(all spans, stage Stage) rule {
	return r.except(all, func(s span) rule { return blame(stage, s.node, "busy "+activityOf(s.Note)) })
}

// exceptStopped takes out the times when a process did not run at all.
func (r rule) exceptStopped(of byKind) rule {
	return r.exceptAs(of[timeline.Stopped], NotRunning, "paused, or given no CPU")
}

// exceptProcess takes out all that delays a process which has something to do.
func (r rule) exceptProcess(of byKind) rule {
	return r.exceptAs(of[timeline.Starved], NotRunning, "its threads were waiting for CPU").
		exceptAs(of[timeline.Collected], GarbageCollection, "").exceptStopped(of)
}

// exceptLeader takes out the times when a group had no leader that could take or send anything.
func (r rule) exceptLeader(g *group, stage Stage) rule {
	return r.exceptBusy(g.leader[timeline.ControlBusy], stage).exceptAs(g.elections, Election, "").exceptProcess(g.leader)
}

// queueing charges the wait of an input for its entry to be proposed. If the leader had no room for another
// entry, the wait is charged to what the earlier ones were waiting for.
func (g *group) queueing(e *entry) rule {
	return blame(Queue, e.leader, "waiting for the next entry").exceptLeader(g, Queue).
		exceptAs(g.leader[timeline.AwaitFollowers], Apply, "waiting for a majority to apply earlier entries").
		except(g.leader[timeline.AwaitApply], func(s span) rule { return g.applying(s.node) }).
		except(g.leader[timeline.AwaitCommit], func(s span) rule { return g.committingEarlier(s.node) })
}

func (g *group) committingEarlier(leader *node) rule {
	return func(l *ledger, until grid.Time) {
		first := sort.Search(len(g.proposals), func(i int) bool { return g.proposals[i].committed > l.at })
		for _, e := range g.proposals[first:] {
			if e.proposed > l.at || l.at >= min(until, l.end) {
				break
			}
			g.committing(e)(l, min(e.committed, until))
		}
		blame(Commit, leader, "waiting for earlier entries").exceptLeader(g, Commit)(l, until)
	}
}

// committing follows an entry to the replica whose flush completed the majority, and back.
func (g *group) committing(e *entry) rule {
	flush, ok := g.decidingFlush(e)
	if !ok {
		return blame(Commit, e.leader, "waiting for a majority").exceptLeader(g, Commit)
	}
	replica := flush.node
	sending := blame(Commit, replica, "sending the entry to it").exceptProcess(g.leader).
		exceptBusy(replica.spans[timeline.ControlBusy], Commit).exceptProcess(replica.spans).
		exceptAs(replica.spans[timeline.Flushed], Flush, "").exceptStopped(replica.spans)
	acknowledging := blame(Commit, e.leader, "waiting for an acknowledgement").exceptProcess(replica.spans).exceptLeader(g, Commit)
	return func(l *ledger, until grid.Time) {
		sending(l, min(flush.End, until))
		acknowledging(l, until)
	}
}

// HandlerOf begins the only detail that names a service. The address is the rest of it.
const HandlerOf = "running a handler of "

// applying charges a wait for the leader's machine lane to whatever that lane was doing.
func (g *group) applying(leader *node) rule {
	working := blame(Apply, leader, "waiting to be applied").exceptLeader(g, Apply).
		exceptAs(g.leader[timeline.AwaitCheckpoint], Apply, "waiting for a checkpoint").
		exceptAs(g.leader[timeline.AwaitCopy], Apply, "waiting for a copy").
		exceptBusy(g.leader[timeline.MachineBusy], Apply).
		except(g.leader[timeline.Applied], func(s span) rule {
			if g.mostlyHandler(s) {
				return blame(Apply, s.node, HandlerOf+s.Note)
			}
			return blame(Apply, s.node, "applying entries")
		}).
		exceptAs(g.leader[timeline.Collected], GarbageCollection, "")
	// Only the sum of a function's waits for a CPU is known, so it is placed at the function's end.
	return working.exceptStopped(g.leader).except(g.leader[timeline.Preempted], func(s span) rule {
		return func(l *ledger, until grid.Time) {
			working(l, min(s.End-grid.Time(s.Number), until))
			blame(NotRunning, s.node, "the thread that applies entries was waiting for a CPU")(l, until)
		}
	})
}

// mostlyHandler reports whether an entry's longest handler accounts for a fair part of it. Fuel is only a rough measure of
// time, and says nothing of the time in which the thread waited for a CPU.
func (g *group) mostlyHandler(entry span) bool {
	if entry.Note == "" {
		return false
	}
	worked := entry.Length()
	for _, s := range g.leader[timeline.Preempted] {
		if s.node == entry.node && s.Start < entry.End && entry.Start < s.End {
			worked -= time.Duration(s.Number)
		}
	}
	return time.Duration(entry.Number) >= worked/8
}

// unknown charges a time in which the call's place is not known, but which ends or begins in a group.
func (r *replay) unknown(g *group, detail string) rule {
	return r.exceptOutages(blame(Unexplained, nil, detail), g)
}

// exceptOutages takes out only those faults of a group that are long beside the wait. Over a long time a
// busy leader has many short ones, and nothing shows that they held up a call that may have been elsewhere.
func (r *replay) exceptOutages(base rule, g *group) rule {
	long := byKind{}
	for _, kind := range []timeline.Kind{timeline.ControlBusy, timeline.Starved, timeline.Collected, timeline.Stopped} {
		long[kind] = slices.DeleteFunc(slices.Clone(g.leader[kind]), func(s span) bool { return s.Length() < r.call.End.Sub(r.call.Start)/10 })
	}
	return base.exceptBusy(long[timeline.ControlBusy], Queue).exceptAs(g.elections, Election, "").exceptProcess(long)
}

// outside charges the time in which a client's call, or its outcome, was not in a group's log. Of that time,
// it was on its way between the gateway and the group for as long as a span says. Only a call can be held back.
func (r *replay) outside(g *group, detail string, way, heldBack spans, direction string) rule {
	id := r.call.Service.ID
	return r.exceptOutages(blame(Unexplained, nil, detail).
		exceptAs(way, Gateway, "on its way "+direction+" "+nameOf(g)).
		exceptAs(r.gateway.spans[timeline.Resent].of(id), Gateway, "the call was held back, or sent again").
		exceptAs(heldBack, Mailbox, "behind earlier calls, which the gateway holds until the service has room").
		exceptBusy(r.gateway.spans[timeline.ControlBusy], Gateway).exceptProcess(r.gateway.spans).
		exceptAs(g.leader[timeline.Unadmitted].of(id), Mailbox, "not admitted, as the group was overloaded"), g)
}
