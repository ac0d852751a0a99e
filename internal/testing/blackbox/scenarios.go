package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
)

// scenarios are the faults that are held to time limits. Each runs with no other fault, under the usual load and
// moves, and after each every call must have its outcome within outcomeLimit. Those that are also in groupFaults are
// dealt there without the limits, which overlapping faults would make meaningless.
var scenarios = slices.Concat([]fault{
	{"move-written", moveWritten},
	{"ask-all-gateways", askAllGateways},
	killLeader, pauseLeader, cutLeader, stopLeader,
	{"minority-stays-down", minorityStaysDown},
	{"cut-leader-group", cutLeaderFromGroup},
	{"cut-one-way", cutOneWay},
	{"cut-gateway-link", cutGatewayLink},
	{"cut-gateway-group", cutGatewayFromGroup},
	{"restart-arriving", restartArriving},
	{"restart-loaded", restartLoaded},
	{"restart-two", restartTwo},
	{"full-disk", fullDisk},
	{"shrink-disk", shrinkDisk},
	{"full-minority", func(t *target) { fullMinority(t, false) }},
	{"full-retried", func(t *target) { fullMinority(t, true) }},
	{"full-restarts", fullRestarts},
	{"full-arrival", fullArrival},
}, copyScenarios, []fault{
	{"foreign-disk", foreignDisk},
	{"long-pause", longPause},
	{"long-freeze", longFreeze},
	// These come last, since calls may be slow for clockLimit after each.
	{"clocks-ahead", clocksAhead},
	{"clock-behind", clockBehind},
	{"clocks-days-ahead", clocksDaysAhead},
	{"clocks-stay-behind", clocksStayWrong(-time.Hour)},
	{"clocks-stay-ahead", clocksStayWrong(time.Hour)},
})

// lastScenarios come after the faults that overlap. They leave a grid that rightly doesn't call itself healthy for a long
// time, in which no other fault could show that it does so wrongly.
var lastScenarios = []fault{{"retire-dead", retireDead}, {"revive", reviveGroup}, {"rollout", rollOut}, {"clocks-all-ahead", clocksAllAhead}}

// runScenarios runs each wanted scenario Rounds times, each on a random group.
func (h *nemesis) runScenarios(list []fault) {
	rng := h.random("scenarios")
	for _, f := range list {
		h.scenariosSeen++
		for range h.Rounds {
			if t := pick(rng, h.targets[:h.Groups]); h.wants(f) && h.scenariosSeen%h.Parts == h.Part {
				t.timed = true
				t.suffer(h.alive, f, &h.turn)
				t.timed = false
			}
		}
	}
}

// asPartOf lets a scenario that was dealt to another group hurt this one too, until that scenario ends.
func (t *target) asPartOf(owner *target, hurt func()) {
	if t == owner {
		hurt()
		return
	}
	t.timed, t.struck = t.id != grid.Registry, 0 // the registry has no anchor to probe
	hurt()
	owner.struck = cmp.Or(owner.struck, t.struck)
	owner.undo = append(append(owner.undo, t.undo...), func() { t.mend(t.nodes()...) })
	t.timed, t.undo = false, nil
}

// expectServed holds the probes' calls to the target's anchor to a limit, from the given time until now.
func (t *target) expectServed(name string, client Client, from, limit time.Duration) {
	if t.timed {
		t.expect(Deadline{Name: name, From: from, Limit: limit, Client: client, Service: t.byKind[kindAnchor][t.id]})
	}
}

// stopOperators waits for all moves to end, and keeps the operators from ordering more until the scenario has.
func (t *target) stopOperators() {
	t.orders.Lock()
	t.undo = append(t.undo, t.orders.Unlock)
	t.awaitStatus(waitLimit, func(s *apiv1.StatusResponse) bool { return !s.RegistrySilent && s.MovesQueued+s.MovesRunning == 0 })
}

// expectHealing heals the group and starts its dead replicas. Within healingLimit, and with no operator, all of them must
// be ready at once and every call must have its outcome. It first calls also, with the time that there is.
func (t *target) expectHealing(also func(limit time.Duration)) {
	t.heal(t.nodes()...)
	t.restart(t.nodes()...)
	healed, limit := t.now(), t.limit(healingLimit)
	also(limit)
	t.expect(Deadline{Name: t.fault + ": the group heals by itself", From: healed, Limit: healingLimit})
	var replicas []*apiv1.ReplicaStatus
	ready := func(status *apiv1.StatusResponse) bool {
		replicas = status.Groups[t.id].Replicas
		return !slices.ContainsFunc(replicas, func(r *apiv1.ReplicaStatus) bool { return !r.Ready })
	}
	if !t.awaitStatus(max(healed+limit-t.now(), statusInterval), ready) && t.alive.Err() == nil {
		t.broken(Recovery, "%s: after %v not all replicas of group %s are ready: %v", t.fault, limit, t.name, replicas)
		return
	}
	t.logf("%s:   healed within %v", t.name, (t.now() - healed).Round(time.Millisecond))
}

// cutLinks cuts one direction between two sets of nodes, until the fault ends.
func (t *target) cutLinks(from, to []*node) {
	t.strike(fmt.Sprint("cut the links to ", nodeIDs(to), " from"), from, func(n *node) error { return t.grid.CutLinks([]*node{n}, to) })
	t.undo = append(t.undo, func() { t.grid.HealLinks(from, to) })
}

func nodeIDs(nodes []*node) (ids []grid.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// minorityStaysDown kills a minority with the leader. Before any of them returns, the largest service must move to or
// from the group, and every call must have its outcome.
func minorityStaysDown(t *target) {
	leader, followers := t.roles()
	t.ambush()
	t.kill(append(followers[:t.minority()-1], leader)...)
	t.hold(spell)
	m, _ := t.moveLargest()
	if m = t.awaitMove(m, nil); m != nil && aborted(m.Phase) {
		t.broken(Progress, "with only a minority of group %s down, a move was aborted: %v", t.name, m)
	}
	t.expect(Deadline{Name: "minority-stays-down: calls end without it", From: t.struck, Limit: outcomeLimit})
}

// cutLeaderFromGroup cuts the leader off from another group, which its followers still reach. Calls between the two
// groups must go on meanwhile.
func cutLeaderFromGroup(t *target) {
	other, anchors := t.targets[(int(t.id)+1)%t.Groups], t.byKind[kindAnchor]
	t.startLoad(load{service: anchors[t.id], client: RelayProbe, window: 1, gap: probeGap, script: always("relay", anchors[other.id]+" 1 note")})
	leader, _ := t.roles()
	t.ambush()
	t.cutFrom([]grid.GroupID{other.id}, leader)
	t.hold(2 * spell)
	t.expectServed("cut-leader-group: calls reach the other group", RelayProbe, t.struck, failoverLimit)
}

// cutOneWay lets the leader, or a minority with it, only send or only receive: within its group, or with every
// other replica of the grid. The rest of the group is a majority, and must go on serving meanwhile.
func cutOneWay(t *target) {
	leader, followers := t.roles()
	size := t.rng.IntN(t.minority())
	minority, others := append([]*node{leader}, followers[:size]...), followers[size:]
	if t.rng.IntN(2) == 0 {
		others = slices.DeleteFunc(t.grid.Nodes(), func(n *node) bool { return n.ID.Group == grid.Gateways || slices.Contains(minority, n) })
	}
	t.ambush()
	if t.rng.IntN(2) == 0 {
		t.cutLinks(minority, others)
	} else {
		t.cutLinks(others, minority)
	}
	t.hold(2 * spell)
	t.expectServed("cut-one-way: the majority serves", HTTPProbe, t.struck, failoverLimit)
}

// cutGatewayLink cuts the link between the leader and the first gateway, in one direction or both.
func cutGatewayLink(t *target) {
	leader, _ := t.roles()
	ends, ways := [2][]*node{{leader}, t.grid.Group(grid.Gateways)[:1]}, t.rng.IntN(4)
	if ways != 0 {
		t.cutLinks(ends[0], ends[1])
	}
	if ways != 1 {
		t.cutLinks(ends[1], ends[0])
	}
	t.hold(2 * spell)
	t.expectServed("cut-gateway-link: that gateway serves the group", HTTPProbe, t.struck, failoverLimit)
	t.expectServed("cut-gateway-link: Go clients are served", GoProbe, t.struck, failoverLimit)
}

// cutGatewayFromGroup cuts one gateway off from all of the group. Go clients must turn to another.
func cutGatewayFromGroup(t *target) {
	gateway := []*node{pick(t.rng, t.grid.Group(grid.Gateways)[1:])} // the first is the one that is asked for the status
	t.cutLinks(gateway, t.nodes())
	t.cutLinks(t.nodes(), gateway)
	t.hold(2 * spell)
	t.expectServed("cut-gateway-group: Go clients use another gateway", GoProbe, t.struck, failoverLimit)
}

// restartLoaded kills the whole group under heavy traffic, and restarts it when the streams toward it are full.
func restartLoaded(t *target) {
	if t.id != grid.Registry {
		restartUnderLoad("restart-loaded", t)
	}
}

// restartTwo does the same to two groups at once. In a grid of two, the second is the registry.
func restartTwo(t *target) {
	other := t.targets[(int(t.id)+1)%t.Groups]
	if t.Groups == 2 {
		other = t.targets[t.Groups]
	}
	other.asPartOf(t, func() { restartUnderLoad("restart-two", t, other) })
}

func restartUnderLoad(name string, groups ...*target) {
	t := groups[0]
	var ids []grid.GroupID
	for _, g := range groups {
		g.cure()
		ids = append(ids, g.id)
	}
	t.startBulkTraffic(ids...)
	t.hold(2 * time.Second)
	t.ambush()
	for _, g := range groups {
		g.kill(g.nodes()...)
	}
	t.awaitFullBacklog()
	t.hold(spell)
	var all sync.WaitGroup
	for _, g := range groups {
		all.Go(func() { g.restartAndServe(name) })
	}
	all.Wait()
}

// restartAndServe restarts a group that is down, which status must have noticed, and expects it to serve.
func (t *target) restartAndServe(name string) {
	down := func(status *apiv1.StatusResponse) bool {
		return status.Groups[t.id].Condition == apiv1.Condition_CONDITION_DOWN
	}
	if t.timed && !t.awaitStatus(t.limit(statusLimit), down) && t.alive.Err() == nil {
		t.broken(HonestStatus, "all of group %s has been dead for over %v, and status doesn't call it down", t.name, t.limit(statusLimit))
	}
	// The time counts from when the last process exists. Restart returns later, since it also syncs a file.
	nodes := t.nodes()
	var restart sync.WaitGroup
	restart.Go(func() { t.restart(nodes...) })
	for slices.ContainsFunc(nodes, func(n *node) bool { return !n.Running() }) && sleep(t.alive, 5*time.Millisecond) {
	}
	restarted := t.now()
	restart.Wait()
	sleep(t.alive, time.Second) // so that the limit also covers calls that are sent as it comes up
	t.expectServed(name+": the restarted group serves", HTTPProbe, restarted, failoverLimit)
}

// moveWritten moves the largest service while it is written as fast as one client can. With no fault, the move must succeed.
func moveWritten(t *target) {
	m, _ := t.moveLargest()
	t.struck = t.now()
	if m = t.awaitMove(m, nil); m != nil && aborted(m.Phase) {
		t.broken(Progress, "with no fault, the move of a service that is being written was aborted: %v", m)
	}
}

// askAllGateways sends each of some calls through all gateways at once, to services that put off the reply and may move
// meanwhile. With no fault, once one gateway has had the outcome the others must have it too.
func askAllGateways(t *target) {
	t.struck = t.now()
	var all sync.WaitGroup
	for _, address := range slices.Concat(t.byKind[kindAnchor], t.byKind[kindWitness]) {
		all.Go(func() {
			for range 5 {
				t.askThroughAll(address)
			}
		})
	}
	all.Wait()
}

func (t *target) askThroughAll(address string) {
	name := fmt.Sprint("check.", t.asked.Add(1))
	c := &Call{ID: name, Service: address, Method: "later", Args: "1000", Session: name, Number: 1}
	q := request{identity: c.identity(time.Now()), timeout: waitLimit}
	var all sync.WaitGroup
	for _, gateway := range t.gateways {
		q := q
		q.gateway = gateway
		all.Go(func() { t.attempt(c, q) })
	}
	all.Wait()
	late := func(a Attempt) bool { return !a.Result.isOutcome() || a.Ended-c.end() > t.limit(failoverLimit) }
	if slices.ContainsFunc(c.Attempts, late) && t.alive.Err() == nil {
		t.broken(Progress, "with no fault, a gateway was without an outcome %v after another had it: %v", t.limit(failoverLimit), c)
	}
}

// restartArriving kills all replicas of a group when most of the largest service has been copied to it.
func restartArriving(t *target) {
	var m *apiv1.Move
	var destination *target
	// At full speed the copy would be complete at its first report. On a busy machine even a slow one may be.
	for _, seconds := range []int{6, 24} {
		m, destination = t.moveLargestAt(int64(t.Largest / seconds))
		m = t.awaitMove(m, func(m *apiv1.Move) bool { return m.Copied > 0 && m.Copied >= m.Bytes*2/3 })
		if m.GetPhase() == apiv1.Phase_PHASE_COPYING {
			break
		}
		t.logf("%s:   the copy has ended too soon: %v", t.name, m)
	}
	if m.GetPhase() != apiv1.Phase_PHASE_COPYING && t.alive.Err() == nil {
		t.broken(Progress, "%s shows nothing: its copy is not under way: %v", t.fault, m)
	}
	t.logf("%s:   the move is %v, with %d of %d MiB copied", t.name, m.GetPhase(), m.GetCopied()>>20, m.GetBytes()>>20)
	destination.asPartOf(t, func() {
		destination.kill(destination.nodes()...)
		destination.restartAndServe("restart-arriving")
	})
}

// moveLargest starts writing to the largest service, and orders it to the target, or to the next group if it is there.
func (t *target) moveLargest() (*apiv1.Move, *target) { return t.moveLargestAt(0) }

// moveLargestAt also limits the rate of the copy, unless that is 0.
func (t *target) moveLargestAt(bytesPerSecond int64) (*apiv1.Move, *target) {
	largest := t.byKind[kindWitness][0]
	t.startWriter(largest)
	for {
		for _, to := range []*target{t, t.targets[(int(t.id)+1)%t.Groups]} {
			if m := t.orderMoveAt(largest, to.id, bytesPerSecond); m != nil {
				return m, to
			}
		}
		t.cancelMovesOf(largest) // an operator's
		if !sleep(t.alive, 20*time.Millisecond) {
			return nil, t
		}
	}
}

func (t *target) cancelMovesOf(address string) {
	resp, _ := invoke(t.alive, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Active: true})
	for _, m := range resp.GetMoves() {
		if m.Address == address {
			_, _ = invoke(t.alive, t.run, apiv1connect.GridClient.Cancel, &apiv1.CancelRequest{Ids: []uint64{m.Id}}) // it may be too late
		}
	}
}

// orderMove returns nil if the move is refused.
func (t *target) orderMove(address string, to grid.GroupID) *apiv1.Move {
	return t.orderMoveAt(address, to, 0)
}

// orderMoveAt also limits the rate of the copy, unless that is 0.
func (t *target) orderMoveAt(address string, to grid.GroupID, bytesPerSecond int64) *apiv1.Move {
	q := &apiv1.OrderRequest{Key: fmt.Sprint("scenario-", t.asked.Add(1)), BytesPerSecond: bytesPerSecond, Moves: []*apiv1.Placement{{Address: address, Group: uint32(to)}}}
	resp, err := invoke(t.alive, t.run, apiv1connect.GridClient.Order, q)
	if err != nil || len(resp.Moves) == 0 {
		return nil
	}
	t.logf("%s:   move %d takes %s to group %v", t.name, resp.Moves[0].Id, address, to)
	return resp.Moves[0]
}

// awaitMove follows a move until it ends or meets the condition, which may be nil, and returns it as it was last seen.
func (t *target) awaitMove(m *apiv1.Move, holds func(*apiv1.Move) bool) *apiv1.Move {
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	for m != nil && m.Phase != apiv1.Phase_PHASE_DONE && !aborted(m.Phase) && (holds == nil || !holds(m)) {
		resp, err := invoke(ctx, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Ids: []uint64{m.Id}})
		if err != nil || len(resp.Moves) == 0 || !sleep(ctx, 10*time.Millisecond) {
			t.broken(Progress, "a move hasn't ended after %v (%v): %v", waitLimit, err, m)
			break
		}
		m = resp.Moves[0]
	}
	return m
}
