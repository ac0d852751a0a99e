package health

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestWrongClocksAreNamed(t *testing.T) {
	const h = time.Hour
	now := time.Unix(1_800_000_000, 0)
	reading := func(shown, followed time.Duration) *control.Clock {
		return &control.Clock{Shown: now.Add(shown).UnixNano(), Followed: now.Add(followed).UnixNano()}
	}
	for name, c := range map[string]struct {
		replicas          [3]time.Duration // the same in group 0 and in the registry
		gateway, followed time.Duration
		want              []string
	}{
		"a little drift": {replicas: [3]time.Duration{0, time.Second, -time.Second}},
		"a gateway":      {gateway: -h, want: []string{"the registry: the clock of node gateway/2 is 1h0m0s behind"}},
		"one that has just been put right": {followed: h, want: []string{
			"the registry: the clock of node gateway/2 was 1h0m0s ahead, and the node will soon follow its correction",
		}},
		"a majority": {replicas: [3]time.Duration{h, h, 0}, want: []string{
			"group 0: the clock of node 0/0 is 1h0m0s ahead", "group 0: the clock of node 0/1 is 1h0m0s ahead",
			"the registry: the clock of node registry/0 is 1h0m0s ahead", "the registry: the clock of node registry/1 is 1h0m0s ahead",
		}},
		"all, or the asker's": {replicas: [3]time.Duration{h, h, h}, gateway: h, followed: h, want: []string{
			"the registry: by the clock of the machine that asks, every replica's is wrong, and their median is 1h0m0s ahead",
		}},
	} {
		p := newPair()
		p.groups[1].Group.Group = uint32(grid.Registry)
		p.groups[1].Replicas[0].GatewayClocks = []*control.GatewayClock{{Index: 2, Clock: reading(c.gateway, c.followed)}}
		for g := range p.groups {
			p.groups[g].At = now
			for i, offset := range c.replicas {
				p.groups[g].Replicas[i].Clock = reading(offset, offset)
			}
		}
		if status := Judge(p.groups, p.survey); !slices.Equal(status.Stuck, c.want) || (status.Condition == healthy) != (c.want == nil) {
			t.Errorf("%s: %v, %q", name, status.Condition, status.Stuck)
		}
	}
}

func TestAWrongTimeIsReportedThoughEveryClockIsRight(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		group, calendar time.Duration
		want            []string
	}{
		"a little drift": {group: time.Second, calendar: time.Second},
		"the group's":    {group: -time.Hour, want: []string{"group 0: its time is 1h0m0s behind, and will be until its replicas' and the gateways' clocks are right"}},
		"some services'": {calendar: time.Hour, want: []string{
			"group 0: the time that service cart sees is 1h0m0s ahead, and that of 2 more is ahead too. It runs slow until it is right",
		}},
	} {
		p := newPair()
		g := &p.groups[0]
		g.At, g.Replicas[0].GroupTime = now, now.Add(c.group).UnixNano()
		g.Load.CalendarLead = &control.CalendarLead{Services: 3, Address: "cart", Nanos: int64(c.calendar)}
		if status := Judge(p.groups, p.survey); !slices.Equal(status.Stuck, c.want) || (status.Condition == healthy) != (c.want == nil) {
			t.Errorf("%s: %v, %q", name, status.Condition, status.Stuck)
		}
	}
}
