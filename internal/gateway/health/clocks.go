package health

import (
	"fmt"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// clockTolerance is how far a wall clock may be off. It is well above the time that an answer takes, and well
// below the minute at which calls are refused for their stamps.
const clockTolerance = 10 * time.Second

// checkClocks names the nodes whose clocks are wrong, and says if the group's own time is. Most of a grid's clocks may
// be wrong together, so they are held against the asker's, unless no replica agrees with that.
func checkClocks(v *view, g *group) {
	reference, agreed := v.referenceClock()
	report := func(node grid.NodeID, clock *control.Clock) {
		switch shown, followed := g.offset(clock.GetShown())-reference, g.offset(clock.GetFollowed())-reference; {
		case clock == nil:
		case shown.Abs() > clockTolerance:
			g.report(apiv1.Problem_PROBLEM_WRONG_CLOCK, "the clock of node %v is %s", node, describeOffset(shown))
		case followed.Abs() > clockTolerance:
			g.report(apiv1.Problem_PROBLEM_WRONG_CLOCK, "the clock of node %v was %s, and the node will soon follow its correction", node, describeOffset(followed))
		}
	}
	for i, h := range g.Replicas {
		report(grid.NodeID{Group: grid.GroupID(g.Group.Group), Index: uint16(i)}, h.GetClock())
	}
	if at := g.leader().GetGroupTime(); at != 0 && (g.offset(at)-reference).Abs() > clockTolerance {
		g.report(apiv1.Problem_PROBLEM_WRONG_CLOCK, "its time is %s, and will be until its replicas' and the gateways' clocks are right",
			describeOffset(g.offset(at)-reference))
	}
	if grid.GroupID(g.Group.Group) != grid.Registry {
		return
	}
	leader, _ := g.directLeader() // every gateway probes it about once a second
	for _, c := range leader.GetGatewayClocks() {
		report(grid.NodeID{Group: grid.Gateways, Index: uint16(c.Index)}, c.Clock)
	}
	if !agreed {
		g.report(apiv1.Problem_PROBLEM_WRONG_CLOCK, "by the clock of the machine that asks, every replica's is wrong, and their median is %s", describeOffset(reference))
	}
}

// checkCalendars finds the services that have run while a group's time was ahead. What they see as the time
// can't go back, so it stays wrong long after every clock is right.
func checkCalendars(_ *view, g *group) {
	lead := g.Load.GetCalendarLead()
	if time.Duration(lead.GetNanos()) <= clockTolerance {
		return
	}
	others := ""
	if lead.Services > 1 {
		others = fmt.Sprintf(", and that of %d more is ahead too", lead.Services-1)
	}
	g.report(apiv1.Problem_PROBLEM_WRONG_CLOCK, "the time that service %s sees is %s%s. It runs slow until it is right",
		lead.Address, describeOffset(time.Duration(lead.Nanos)), others)
}

// offset returns how far a reading of a clock is ahead of the asker's.
func (o Observation) offset(clock int64) time.Duration { return time.Unix(0, clock).Sub(o.At) }

// referenceClock returns 0 if any replica agrees with the asker's clock, and otherwise their median offset from it.
func (v *view) referenceClock() (offset time.Duration, agreed bool) {
	var offsets []time.Duration
	for _, g := range v.groups {
		for _, h := range g.Replicas {
			if h.GetClock() == nil {
				continue
			}
			if offset = g.offset(h.Clock.Shown); offset.Abs() <= clockTolerance {
				return 0, true
			}
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return 0, true
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2], false
}

func describeOffset(d time.Duration) string {
	if d < 0 {
		return fmt.Sprint(-d.Round(time.Second), " behind")
	}
	return fmt.Sprint(d.Round(time.Second), " ahead")
}
