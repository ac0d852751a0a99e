package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

// These are the rules, case by case. Package deploy tests them against real failures.

const minute = int64(time.Minute)

// A pair is two healthy groups of three replicas, for a case to spoil. Replica 0 leads.
type pair struct {
	groups []Observation
	survey *request.Survey
}

func newPair() *pair {
	p := &pair{survey: new(request.Survey)}
	for id := range uint32(2) {
		p.groups = append(p.groups, Observation{Group: &apiv1.Group{Group: id}, Load: new(control.Load), Replicas: []*control.Health{
			{Role: "leader", Ready: true, Term: 2}, {Role: "follower", Ready: true, Term: 2}, {Role: "follower", Ready: true, Term: 2},
		}})
	}
	return p
}

func (p *pair) kill(group int) {
	p.groups[group].Replicas, p.groups[group].Load = make([]*control.Health, 3), nil
}

func (p *pair) backlog(age, stalled int64) {
	p.groups[0].Replicas[0].Streams = []*control.Backlog{{Group: 1, Bytes: 8 << 20, AgeNanos: age, StalledNanos: stalled}}
}

func (p *pair) move(stalled bool) {
	p.survey.Stuck = []*request.StuckMoves{{Source: 0, Destination: 1, Moves: 1, Example: "move 7 waits", Stalled: stalled}}
}

func (p *pair) freeze(nanos int64) {
	p.groups[0].Load.Blocked = []*control.BlockedService{{Address: "cart", Cause: control.BlockedService_FROZEN, Nanos: nanos}}
}

func (p *pair) waitInMailbox() {
	p.groups[0].Load.LongWaits = []*control.LongWait{{Address: "cart", Calls: 9, Nanos: minute}}
}

func (p *pair) waitAtGateway() {
	p.groups[0].Replicas[0].GatewayWaits = []*control.LongWait{{Address: "cart", Calls: 7, Nanos: minute, Gateway: new(uint32(2))}}
}

func TestJudge(t *testing.T) {
	for _, c := range []struct {
		name      string
		spoil     func(*pair)
		verdict   string
		firstLine string
	}{
		{"idle", func(*pair) {}, "healthy: healthy, healthy", ""},
		{"overloaded, with a stream that is far behind and advances", func(p *pair) {
			p.groups[1].Load = &control.Load{Busy: 1, Waiting: 1 << 20}
			p.backlog(minute, 1000)
		}, "degraded: healthy, degraded calls_slow", "group 1: 8388608 bytes from group 0 have waited up to 1m0s"},
		{"overloaded, with short waits", func(p *pair) {
			p.groups[1].Load = &control.Load{Busy: 1, Waiting: 1 << 20, LongWaits: []*control.LongWait{{Address: "cart", Nanos: int64(time.Second)}}}
			p.backlog(int64(time.Second), 1000)
		}, "healthy: healthy, healthy", ""},
		{"a long wait in a mailbox", func(p *pair) { p.waitInMailbox() }, "degraded: degraded calls_slow, healthy", "cart has 9 calls waiting in the group"},
		{"a long wait at a gateway", func(p *pair) { p.waitAtGateway() }, "degraded: degraded calls_slow, healthy", "cart has 7 calls waiting at gateway 2"},
		{"long waits for a frozen service", func(p *pair) { p.waitInMailbox(); p.waitAtGateway(); p.freeze(minute) },
			"stalled: stalled calls_stalled, healthy", "cart has been blocked"},
		{"a long wait for a group that is down", func(p *pair) { p.waitAtGateway(); p.groups[0].Replicas[1], p.groups[0].Replicas[2] = nil, nil },
			"down: down no_quorum, healthy", "1 of 3"},
		{"a short freeze", func(p *pair) { p.freeze(int64(time.Second)) }, "healthy: healthy, healthy", ""},
		{"a paused move", func(p *pair) { p.move(false) }, "healthy: healthy, healthy", "group 0: move 7 waits"},
		{"a migration that waits", func(p *pair) {
			p.survey.Migrations = []*request.WaitingMigration{{Group: 1, Address: "cart", Nanos: minute}}
		},
			"healthy: healthy, healthy", "group 1: cart has waited 1m0s to run its migration"},
		{"a leader that doesn't answer this gateway", func(p *pair) { p.groups[0].Replicas[0] = nil },
			"degraded: degraded replicas_missing, healthy", "2 of 3"},
		{"a group that this gateway reaches only through another", func(p *pair) {
			p.kill(1)
			p.groups[1].Relayed = &control.Health{Role: "leader", Ready: true, Live: []uint32{0, 1, 2}}
		}, "degraded: healthy, degraded replicas_missing", "through a relay"},
		{"a deposed leader's old backlog", func(p *pair) {
			p.groups[0].Replicas[2] = &control.Health{Role: "leader", Term: 1, Streams: []*control.Backlog{{Group: 1, StalledNanos: minute}}}
		}, "degraded: degraded replicas_missing, healthy", "2 of 3"},
		{"a group that says nothing", func(p *pair) { p.kill(1) }, "down: healthy, down no_quorum", "group 1: 0 of 3"},
		{"a leader without a majority", func(p *pair) { p.groups[0].Replicas[1], p.groups[0].Replicas[2].Ready = nil, false },
			"down: down no_quorum, healthy", "2 of 3 replicas answer, and 1 are ready"},
		{"a log that doesn't advance", func(p *pair) { p.groups[1].Replicas[0].StalledNanos = minute },
			"stalled: healthy, stalled calls_stalled", "has had work for 1m0s"},
		{"a leader that is held up", func(p *pair) { p.groups[1].Replicas[0].StalledNanos, p.groups[1].Load = int64(2*time.Second), nil },
			"degraded: healthy, degraded calls_slow", "too busy to answer"},
		{"a forgotten reply", func(p *pair) {
			p.groups[0].Load.OverdueReplies = &control.OverdueReplies{Services: 1, Named: []*control.OverdueReplies_Service{{Address: "cart", Replies: 2, OldestNanos: 3 * minute}}}
		}, "healthy: healthy, healthy", "group 0: cart has had 2 deferred replies open for up to 3m0s"},
		{"a long freeze", func(p *pair) { p.freeze(minute) }, "stalled: stalled calls_stalled, healthy", "cart has been blocked for 1m0s"},
		{"a stream between live groups", func(p *pair) { p.backlog(minute, minute) },
			"stalled: stalled stream_stalled, stalled stream_stalled", "8388608 bytes have waited 1m0s for group 1"},
		{"a move between live groups", func(p *pair) { p.move(true) }, "stalled: stalled move_stalled, stalled move_stalled", "move 7"},
		{"a stream and a move to a dead group", func(p *pair) { p.backlog(minute, minute); p.move(true); p.kill(1) },
			"down: degraded peer_down, down no_quorum", "group 1: 0 of 3"},
	} {
		p := newPair()
		c.spoil(p)
		status := Judge(p.groups, p.survey)
		if got := verdict(status); got != c.verdict {
			t.Errorf("%s: got %q, want %q", c.name, got, c.verdict)
		}
		if first := append(status.Stuck, "")[0]; !strings.Contains(first, c.firstLine) || c.firstLine == "" && first != "" {
			t.Errorf("%s: the first line is %q, want %q in it", c.name, first, c.firstLine)
		}
	}
}

func verdict(status *apiv1.StatusResponse) string {
	var groups []string
	for _, g := range status.Groups {
		groups = append(groups, strings.TrimSpace(fmt.Sprint(g.Condition, " ", strings.Trim(fmt.Sprint(g.Problems), "[]"))))
	}
	text := fmt.Sprint(status.Condition, ": ", strings.Join(groups, ", "))
	return strings.ToLower(strings.NewReplacer("CONDITION_", "", "PROBLEM_", "").Replace(text))
}

func TestEveryProblemHasACondition(t *testing.T) {
	for number, name := range apiv1.Problem_name {
		if p := apiv1.Problem(number); p != remark && conditionOf(p) == healthy {
			t.Errorf("%s leaves its group healthy", name)
		}
	}
}

// L4010.
func TestACondemnedGroupIsNotSaidToBeSilent(t *testing.T) {
	p := newPair()
	p.kill(1)
	p.groups[1].Group.Signature = []byte("signed")
	if status := Judge(p.groups, p.survey); status.Condition != down || !strings.Contains(fmt.Sprint(status.Stuck), "given it up") {
		t.Errorf("the grid is %v: %q", status.Condition, status.Stuck)
	}
}
