package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/blackbox/testservice"
)

// drills are scenarios that each aim at some promises, and judge them on the spot. Like the rare faults, they are dealt only
// in a thorough run or when they are named. They come first, while all clocks are right.
var drills = []fault{
	{"old-disks", oldDisks},
	{"deposed-export", deposedExport},
	{"edges", edges},
	{"large-replies", largeReplies},
	{"crowd", moveCrowd},
	{"flood-mover", floodMover},
	{"bystanders", bystanders},
	{"stuck-moves", stuckMoves},
	{"rolling-restart", rollingRestart},
	{"exit-codes", exitCodes},
	{"import", exportAndImport},
	{"plans", plans},
	{"autopilot", autopilot},
	{"autopilot-stages", autopilotStages},
	{"tokens", tokens},
	{"full-faults", fullFaults},
	{"staged", stagedMoves},
	{"migrations", migrations},
	{"overload", overload},
	{"tenants", tenants},
	{"restore", backUpAndRestore},
}

// lastDrills change the grid's members, and so come after all that counts on its first shape.
var lastDrills = []fault{{"old-machine", oldMachine}, {"drain", drainAndRetire}}

func isDrill(name string) bool {
	return name == oldCalls || slices.ContainsFunc(slices.Concat(drills, lastDrills), func(f fault) bool { return f.name == name })
}

// crowdServices is as many as one round of drills deploys, or more.
const crowdServices = 690

// holds reports a broken promise unless ok, and returns ok.
func (t *target) holds(ok bool, p Promise, format string, args ...any) bool {
	if !ok && t.alive.Err() == nil {
		t.broken(p, t.fault+": "+format, args...)
	}
	return ok
}

// aimed fails a drill that has missed its moment.
func (t *target) aimed(ok bool, format string, args ...any) bool {
	return t.holds(ok, Progress, "it shows nothing: "+format, args...)
}

// await reports whether a condition came to hold within the limit.
func (r *run) await(limit time.Duration, holds func() bool) bool {
	for deadline := r.now() + limit; !holds(); {
		if r.now() > deadline || !sleep(r.alive, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

func (t *target) next() *target { return t.targets[(int(t.id)+1)%t.Groups] }

// confirm makes a call that is entered in the record, through the first gateway, and returns it when it has ended.
func (r *run) confirm(service, method, args string) *Call {
	c := r.newCall(service, method, args)
	(&session{run: r, plain: true}).insist(c, r.random(c.ID), time.Now())
	return c
}

// deployCrowd deploys so many witnesses, dealt out over the given groups. It returns nil if that fails.
func (t *target) deployCrowd(count int, groups ...*target) []string {
	addresses := t.byKind[kindCrowd][t.crowdUsed:][:count]
	q := &apiv1.DeployRequest{Key: addresses[0], Module: &apiv1.Module{Hash: t.versions[0]}}
	for i, address := range addresses {
		home := uint32(groups[i%len(groups)].id)
		t.write(func(rec *Record) { rec.Services[address].Home = home })
		q.Services = append(q.Services, &apiv1.NewService{Address: address, Group: proto.Uint32(home)})
	}
	if _, err := invoke(t.alive, t.run, apiv1connect.GridClient.Deploy, q); !t.holds(err == nil, Recovery, "deploying failed: %v", err) {
		return nil
	}
	t.crowdUsed += count
	return addresses
}

// chatter has clients call the services, and those call each other, until the drill ends.
func (t *target) chatter(addresses []string, callsASecond int) {
	gap := time.Duration(len(addresses)) * time.Second / time.Duration(callsASecond)
	for _, address := range addresses {
		t.startLoad(load{service: address, window: 2, gap: gap, script: func(rng *rand.Rand) (string, string) {
			return pick(rng, []string{"note", "relay"}), pick(rng, addresses) + " 2 note"
		}})
	}
}

// owners returns the group of each service that the registry knows.
func (t *target) owners(addresses ...string) map[string]grid.GroupID {
	list, err := invoke(t.alive, t.run, apiv1connect.GridClient.ListServices, &apiv1.ListServicesRequest{Addresses: addresses})
	t.holds(err == nil, Recovery, "the services can't be listed: %v", err)
	owners := map[string]grid.GroupID{}
	for _, s := range list.GetServices() {
		if !s.Deleted {
			owners[s.Address] = grid.GroupID(s.Group)
		}
	}
	return owners
}

// awaitRest waits until none of the services is moving.
func (t *target) awaitRest(addresses ...string) {
	t.holds(t.await(waitLimit, func() bool {
		list, err := invoke(t.alive, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Active: true})
		return err == nil && !slices.ContainsFunc(list.Moves, func(m *apiv1.Move) bool { return slices.Contains(addresses, m.Address) })
	}), Progress, "its moves haven't ended after %v", waitLimit)
}

// Of the faults that overlap, these are dealt during drills. The minor ones leave each group a majority.
var (
	minorFaults = []string{"kill-leader", "pause-leader", "cut-leader", "strand-leader", "pause-minority", "bad-minority"}
	majorFaults = slices.Concat(minorFaults, []string{"hurt-some", "hurt-some", "cut-link", "cut-link", "power-cut", "power-cut", "forget-writes"})
)

// amid does some work again and again, while such faults are dealt to the target, the registry and the next group, and
// to the gateways. It returns when each of the three has had one, and the work has then been done to its end or returns false.
func (t *target) amid(names []string, work func() (again bool)) {
	stop, cancel := context.WithCancel(t.alive)
	var lanes sync.WaitGroup
	var dealt atomic.Int64
	lane := func(deal func(turn int, rng *rand.Rand)) {
		rng := rand.New(rand.NewPCG(t.rng.Uint64(), 0))
		lanes.Go(func() {
			for turn := 0; stop.Err() == nil && !t.stuck.Load(); turn++ {
				deal(turn, rng)
			}
		})
	}
	lane(func(turn int, rng *rand.Rand) {
		victim, name := []*target{t, t.targets[t.Groups], t.next()}[turn%3], pick(rng, names)
		f := groupFaults[slices.IndexFunc(groupFaults, func(f fault) bool { return f.name == name })]
		(&target{nemesis: t.nemesis, id: victim.id, name: victim.name, rng: rng}).suffer(stop, f, new(sync.Mutex))
		dealt.Add(1)
	})
	lane(func(_ int, rng *rand.Rand) {
		sleep(stop, upTo(rng, 2*spell))
		(&target{nemesis: t.nemesis, id: grid.Gateways, name: gateways, rng: rng}).suffer(stop, gatewayFault, new(sync.Mutex))
	})
	t.struck = t.now()
	going := func() bool { return dealt.Load() < 3 && t.alive.Err() == nil && !t.stuck.Load() }
	for work() && going() {
	}
	cancel()
	lanes.Wait()
}

// oldDisks lets a bare majority confirm a call, kills the group, and rewinds all of those but one. That one comes
// back only when the rest have gone on without it, as they must not, or have had the time to and have said why they wait.
func oldDisks(t *target) {
	t.cure()
	leader, followers := t.roles()
	laggards, old := followers[:t.minority()], followers[len(followers)-t.minority():]
	t.cut(laggards...)
	for _, n := range old {
		err := n.CopyDisk()
		t.mark(t.copied, t.aimed(err == nil, "the disk of %v can't be copied: %v", n.ID, err), n)
	}
	anchor := t.byKind[kindAnchor][t.id]
	confirmed := t.confirm(anchor, "note", "")
	t.kill(t.nodes()...)
	t.rewind(old...)
	t.heal(laggards...)
	t.restart(slices.Concat(laggards, old)...)

	var group *apiv1.GroupStatus
	answering := func(status *apiv1.StatusResponse) bool {
		group = status.Groups[t.id]
		return !slices.ContainsFunc(group.Replicas, func(r *apiv1.ReplicaStatus) bool {
			return r.Role == "unreachable" && r.Index != uint32(leader.ID.Index)
		})
	}
	t.aimed(t.awaitStatus(waitLimit, answering), "the restarted replicas don't answer: %v", group)
	wentOn := t.awaitStatus(2*spell, func(status *apiv1.StatusResponse) bool {
		group = status.Groups[t.id]
		return group.Condition != apiv1.Condition_CONDITION_DOWN && slices.ContainsFunc(group.Replicas, func(r *apiv1.ReplicaStatus) bool { return r.Ready })
	})
	if t.logf("%s:   it went on without %v: %v", t.name, leader.ID, wentOn); wentOn {
		// Judge would see the loss too, but only if the group can still be read at the end.
		receipt, _ := testservice.ParseReceipt(confirmed.Attempts[len(confirmed.Attempts)-1].Body)
		var read Attempt
		t.await(t.limit(outcomeLimit), func() bool {
			read = t.try(t.alive, 0, anchor, "read", fmt.Sprint(receipt.Position, " ", receipt.Position+1))
			return read.Result == Reply
		})
		t.holds(read.Result != Reply || strings.Contains(read.Body, confirmed.ID+" "), Saved, "the ledger has %q in place of %v", read.Body, confirmed)
		return
	}
	saysWhy := func(status *apiv1.StatusResponse) bool {
		group = status.Groups[t.id]
		return strings.Contains(group.String(), "trust-disks")
	}
	t.holds(t.awaitStatus(t.limit(statusLimit), saysWhy), HonestStatus, "the group waits, and status doesn't say what would let it go on: %v", group)
}

// deposedExport parts a leader and a gateway from the rest, has a call confirmed without them, and exports through that
// gateway. The export may fail. It does so with a cut, and with a pause, after which the leader may believe that it leads.
func deposedExport(t *target) {
	anchor := t.byKind[kindAnchor][t.id]
	for _, paused := range []bool{false, true} {
		leader, _ := t.roles()
		near := []*node{leader, t.grid.Group(grid.Gateways)[1]}
		far := slices.DeleteFunc(t.grid.Nodes(), func(n *node) bool {
			return slices.Contains(near, n) || n.ID.Group != t.id && n.ID.Group != grid.Gateways
		})
		t.aimed(t.await(t.limit(outcomeLimit), func() bool { return t.export(t.alive, t.api[1], anchor) }), "with no fault, no export was complete")
		began := t.now()
		if paused {
			t.pause(near...)
		}
		t.cutLinks(near, far)
		t.cutLinks(far, near)
		t.confirm(anchor, "note", "")
		t.heal(near...)
		ctx, cancel := context.WithTimeout(t.alive, spell)
		t.logf("%s:   an export beside the deposed leader was complete: %v", t.name, t.export(ctx, t.api[1], anchor))
		cancel()
		t.grid.HealLinks(near, far)
		t.grid.HealLinks(far, near)
		t.mend(t.nodes()...)
		t.write(func(rec *Record) {
			rec.Faults = append(rec.Faults, Fault{gatewayFault.name, gateways, began, t.now(), t.now()})
		})
	}
}

// largeReplies has moving witnesses give replies of up to 1 MiB to clients and to each other, while whole groups fail.
func largeReplies(t *target) {
	witnesses := t.byKind[kindWitness]
	size := func(rng *rand.Rand) string { return fmt.Sprint(maxBody >> rng.IntN(8)) }
	for _, address := range witnesses[2:6] {
		t.startLoad(load{service: address, window: 2, gap: 200 * time.Millisecond, script: func(rng *rand.Rand) (string, string) { return "shout", size(rng) }})
		t.startLoad(load{service: address, window: 4, gap: 400 * time.Millisecond, script: func(rng *rand.Rand) (string, string) {
			return "relay", fmt.Sprint(pick(rng, witnesses), " ", 1+rng.IntN(4), " shout ", size(rng))
		}})
	}
	t.amid(majorFaults, func() bool { return sleep(t.alive, time.Second) })
}

// moveCrowd gives orders of 500 moves, most of them swaps, among 600 services that call each other, while replicas fail.
func moveCrowd(t *target) {
	crowd := slices.Clone(t.deployCrowd(600, t.targets[:t.Groups]...))
	if crowd == nil {
		return
	}
	t.chatter(crowd, t.Rate)
	t.amid(minorFaults, func() bool {
		q, owners := &apiv1.OrderRequest{Key: fmt.Sprint("crowd-", t.asked.Add(1))}, t.owners(crowd...)
		t.rng.Shuffle(len(crowd), func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
		for pair := range slices.Chunk(crowd[:500], 2) {
			if owners[pair[0]] != owners[pair[1]] {
				q.Swaps = append(q.Swaps, &apiv1.Swap{A: pair[0], B: pair[1]})
				continue
			}
			for _, address := range pair {
				q.Moves = append(q.Moves, &apiv1.Placement{Address: address, Group: uint32(int(owners[address])+1+t.rng.IntN(t.Groups-1)) % uint32(t.Groups)})
			}
		}
		began := t.now()
		order, err := invoke(t.alive, t.run, apiv1connect.GridClient.Order, q)
		if !t.holds(len(order.GetMoves()) == 500, Decisions, "%d of 500 moves were accepted: %v %v", len(order.GetMoves()), order.GetRefusals(), err) {
			return false
		}
		t.glimpse(order.Moves)
		t.awaitRest(crowd...)
		moved := 0
		for address, owner := range t.owners(crowd...) {
			if owner != owners[address] {
				moved++
			}
		}
		t.logf("%s:   %d of 500 moves were done, in %v", t.name, moved, (t.now() - began).Round(time.Millisecond))
		return t.holds(moved > 0, Progress, "all 500 moves were aborted, though each group had a majority")
	})
}

// floodMover has every group call one service without rest, and moves it from group to group. All groups
// but the two ends of each move are cut off from the registry meanwhile, and so learn of it late.
func floodMover(t *target) {
	t.stopOperators()
	mover := t.deployCrowd(1, t)
	if mover == nil {
		return
	}
	for _, anchor := range t.byKind[kindAnchor] {
		t.startLoad(load{service: anchor, window: 8, gap: 2 * probeGap * time.Duration(t.Groups), script: always("relay", mover[0]+" 4 note")})
	}
	t.struck = t.now()
	for from, turn := t, 0; turn < 6; from, turn = from.next(), turn+1 {
		var late []*node
		for _, g := range t.targets[:t.Groups] {
			if g != from && g != from.next() {
				late = append(late, g.nodes()...)
			}
		}
		t.cutFrom([]grid.GroupID{grid.Registry}, late...)
		m := t.orderMove(mover[0], from.next().id)
		t.awaitMove(m, func(m *apiv1.Move) bool { return m.Phase >= apiv1.Phase_PHASE_COMMITTED })
		t.hold(time.Second)
		t.heal(late...)
		if m = t.awaitMove(m, nil); !t.holds(m.GetPhase() == apiv1.Phase_PHASE_DONE, Progress, "a move between sound groups was not done: %v", m) {
			return
		}
	}
}

// bystanders kills the registry, and then a group that the target floods. The target must serve through both, hold only so
// much for the dead group, and have no other call refused. Status, its exit code and the metrics must say what is down.
func bystanders(t *target) {
	t.stopOperators()
	senders := t.deployCrowd(4, t)
	if senders == nil {
		return
	}
	check := func() bool { _, err := t.meridian("status", "--check"); return err == nil }
	t.holds(t.await(t.limit(healingLimit), check), HonestStatus, "with no fault, status --check fails")
	for _, dead := range []*target{t.targets[t.Groups], t.next()} {
		began := t.now()
		dead.asPartOf(t, func() { dead.kill(dead.nodes()...) })
		if dead.id != grid.Registry {
			t.flood(senders, dead)
		}
		down := fmt.Sprintf("meridian_grid_group_up{group=%q} 0\n", dead.name)
		t.holds(t.await(t.limit(statusLimit), func() bool { _, page := t.get(t.gateways[0] + "/metrics"); return strings.Contains(page, down) }),
			HonestStatus, "the metrics don't say that group %s is down", dead.name)
		t.holds(!check(), HonestStatus, "status --check exits with 0, and group %s is dead", dead.name)
		_, err := t.meridian("status")
		t.holds(err == nil, HonestStatus, "status fails while group %s is dead: %v", dead.name, err)
		t.hold(spell)
		t.expectServed("bystanders: calls flow while group "+dead.name+" is down", HTTPProbe, began, failoverLimit)
		t.mend(dead.nodes()...)
		if dead.id != grid.Registry {
			t.awaitStatus(t.limit(outcomeLimit), func(s *apiv1.StatusResponse) bool { return largestBacklog(s, dead.name) < fullBacklog })
			flood := Flood{Period: Period{began, t.now()}, Sender: uint32(t.id)}
			for address, owner := range t.owners(t.addresses...) { // which no order has changed meanwhile
				if owner == dead.id {
					flood.Services = append(flood.Services, address)
				}
			}
			t.write(func(rec *Record) { rec.Floods = append(rec.Floods, flood) })
		}
	}
}

// flood has some services send a dead group large calls until its backlog grows no more. Then one of them calls a live group.
func (t *target) flood(senders []string, dead *target) {
	most := int64(32<<20 + len(senders)*(256<<10+2*bulkCallBytes)) // with what the first second of silence may add
	var stops []func()
	for _, address := range senders {
		stops = append(stops, t.startLoad(load{service: address, window: 96, gap: 4 * bulkGap,
			script: always("bulk", fmt.Sprint(t.byKind[kindBulk][dead.id], " 1 ", 2*bulkCallBytes))}))
	}
	// Such a call has an outcome only if its handler was refused.
	refused := t.awaitCall(t.limit(healingLimit), func(c *Call, _ *Attempt) bool { return c.Method == "bulk" && slices.Contains(senders, c.Service) })
	t.aimed(refused, "no call to the dead group was refused")
	held, grown := int64(0), t.now()
	t.awaitStatus(t.limit(healingLimit), func(s *apiv1.StatusResponse) bool {
		if now := largestBacklog(s, dead.name); now > held {
			held, grown = now, t.now()
		}
		return t.now()-grown > spell
	})
	for _, stop := range stops {
		stop()
	}
	t.logf("%s:   %d KiB wait for group %s", t.name, held>>10, dead.name)
	t.holds(held <= most, Limits, "%d bytes wait for a group that is down", held)

	live := dead.next()
	if o := t.confirm(senders[0], "relay", t.byKind[kindAnchor][live.id]+" 1 note").outcome(); o != nil {
		receipt, _ := testservice.ParseReceipt(o.Body)
		c, _ := t.ask(senders[0], "read", fmt.Sprint(receipt.Position+1, " ", receipt.Position+2))
		t.holds(strings.HasPrefix(c.Attempts[0].Body, testservice.Sent), NoReject, "a call to the live group %s gave %v", live.name, c)
	}
}

// stuckMoves holds one move paused for longer than a move may stall, while another's destination is dead. That one must be
// aborted in time. The paused one's service must be served meanwhile, and its move must then be done.
func stuckMoves(t *target) {
	const stallLimit = 30 * time.Second
	t.stopOperators()
	pair, dead := t.deployCrowd(2, t), t.next()
	if pair == nil {
		return
	}
	t.write(func(rec *Record) { rec.Services[pair[0]].Blocks, rec.Services[pair[1]].Blocks = 2048, 2048 })
	var moves []*arrival
	for _, address := range pair {
		t.must(t.endow(address, t.record.Services[address]))
		t.startLoad(load{service: address, window: 1, gap: 10 * probeGap, script: always("note", "")})
	}
	for _, address := range pair {
		moves = append(moves, &arrival{target: t, move: t.orderMoveAt(address, dead.id, 256<<10)})
	}
	paused, stalled := moves[0], moves[1]
	paused.copyUpTo(0)
	paused.setPaused(true)
	stalled.copyUpTo(0)
	t.aimed(stalled.move.GetPhase() == apiv1.Phase_PHASE_COPYING, "its copy is not under way: %v", stalled.move)
	dead.asPartOf(t, func() { dead.kill(dead.nodes()...) })
	stalled.reaches(apiv1.Phase_PHASE_DONE, stallLimit+t.limit(outcomeLimit))
	t.holds(aborted(stalled.move.GetPhase()), Progress, "a move whose destination is dead has not been aborted in time: %v", stalled.move)
	t.hold(spell)
	for _, address := range pair {
		t.expect(Deadline{Name: "stuck-moves: their services are served", From: t.struck, Limit: failoverLimit, Service: address})
	}
	t.mend(dead.nodes()...)
	_, err := invoke(t.alive, t.run, apiv1connect.GridClient.Steer, &apiv1.SteerRequest{Ids: []uint64{paused.move.GetId()}, Paused: proto.Bool(false), BytesPerSecond: proto.Int64(moverRate)})
	m := t.awaitMove(paused.move, nil)
	t.holds(m.GetPhase() == apiv1.Phase_PHASE_DONE, Progress, "a move that was paused for long was not done: %v %v", m, err)
	t.holds(m.GetReceipt().GetFreeze().AsDuration() < t.limit(leaderLimit), Progress, "a service was frozen for long: %v", m)
}

// callOnce makes calls that are sent once, with no identity, until end is called. They must all get replies.
func (t *target) callOnce() (end func()) {
	stop, cancel := context.WithCancel(t.alive)
	var callers sync.WaitGroup
	for _, address := range slices.Concat(t.byKind[kindAnchor], t.byKind[kindWitness][4:6]) {
		callers.Go(func() {
			for sleep(stop, 5*probeGap) {
				c := &Call{ID: fmt.Sprint("once.", t.asked.Add(1)), Service: address, Method: "note"}
				a := t.attempt(c, request{gateway: t.gateways[0], timeout: t.limit(healingLimit)})
				t.holds(a.Result == Reply, Progress, "a call failed: %v", c)
			}
		})
	}
	return func() { cancel(); callers.Wait() }
}

// rollingRestart restarts every replica in turn, as "meridian restart" does. That must fail no call.
func rollingRestart(t *target) {
	defer t.callOnce()()
	for _, group := range t.targets {
		for _, n := range group.nodes() {
			t.end("roll", []*node{n}, func(n *node) error {
				ctx, cancel := context.WithTimeout(t.alive, waitLimit)
				defer cancel()
				err := t.grid.Roll(ctx, []*node{n}, "", func(*node) {})
				t.holds(err == nil, Recovery, "%v", err)
				return nil
			})
			t.mark(t.held, false, n)
		}
	}
}

// oldMachine replaces a leader, and starts its old folder beside the new one. The old one must never be ready again, also
// when the group has to elect a leader.
func oldMachine(t *target) {
	t.cure()
	aside := filepath.Join(t.grid.Dir(), "set-aside", "*", "nodes", "*")
	earlier, _ := filepath.Glob(aside)
	old, _ := t.roles()
	readiness := old.Admin() + "/readyz"
	t.kill(old)
	t.readAlarms(old)
	t.mark(t.copied, false, old)
	ctx, cancel := context.WithTimeout(t.alive, waitLimit)
	defer cancel()
	if _, err := t.grid.Replace(ctx, old.ID); !t.holds(err == nil, Recovery, "replacing %v: %v", old.ID, err) {
		return
	}
	t.mark(t.held, false, old)
	folders, _ := filepath.Glob(aside)
	folders = slices.DeleteFunc(folders, func(f string) bool { return slices.Contains(earlier, f) })
	if !t.aimed(len(folders) == 1, "these were set aside: %v", folders) {
		return
	}
	var output []byte
	var ghost sync.WaitGroup
	var ended atomic.Bool
	ghost.Go(func() {
		output, _ = exec.CommandContext(ctx, t.Binary, "node", folders[0]).CombinedOutput()
		ended.Store(true)
	})
	answered := false
	ready := func() bool {
		status, _ := t.get(readiness)
		answered = answered || status != 0
		return status == http.StatusOK
	}
	t.await(waitLimit, func() bool { return ready() || answered || ended.Load() })
	leader, _ := t.roles()
	t.kill(leader)
	t.holds(!t.await(2*spell, ready), Access, "the old machine of %v is ready beside the new one", old.ID)
	cancel()
	ghost.Wait()
	t.logf("%s:   the old machine said: %q", t.name, output[max(0, len(output)-300):])
	t.aimed(answered || bytes.Contains(output, []byte("replaced")), "the old machine didn't start")
}
