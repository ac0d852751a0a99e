package stall_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/testservice"
)

// These tests plant a cause in a real grid, and want it named. A loaded machine adds waits of its own, so they
// ask that the planted cause be charged a good part of what was planted, and never that the rest be short.

func TestMain(m *testing.M) { gridtest.Main(m) }

const held = time.Second

// A fixture is a grid in which "caller" runs on group 0, and "callee" on group 1.
type fixture struct {
	*testing.T
	grid   *localgrid.Grid
	client *client.Client
}

func start(t *testing.T, replicas int) *fixture {
	t.Parallel()
	f := &fixture{T: t, grid: gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: replicas})}
	code, err := testservice.Build(t.Context())
	f.must(err)
	f.client, err = client.Dial(t.Context(), client.Config{Gateways: f.grid.Gateways(), Token: f.grid.Token(), Timeout: 2 * time.Minute})
	f.must(err)
	t.Cleanup(func() { f.client.Close() })
	_, err = f.client.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module:   &apiv1.Module{Code: code},
		Services: []*apiv1.NewService{{Address: "caller", Group: new(uint32(0))}, {Address: "callee", Group: new(uint32(1))}},
	}))
	f.must(err)
	_, err = f.client.Call(t.Context(), "callee", testservice.MethodFill, testservice.FillBody(testservice.Values{Seed: 1, Bytes: 16}, 0, 1))
	f.must(err)
	f.drive(0)
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) onGroup(id grid.GroupID, do func(*localgrid.Node) error) (err error) {
	for _, n := range f.grid.Group(id) {
		err = errors.Join(err, do(n))
	}
	return err
}

func (f *fixture) slowDisks(id grid.GroupID, delay time.Duration) {
	f.must(f.onGroup(id, func(n *localgrid.Node) error { return n.DelayFlushes(delay) }))
}

// drive has the caller call the callee, which computes for some rounds. It returns the question about that call.
func (f *fixture) drive(rounds uint64) *apiv1.ExplainRequest {
	request := testservice.Request{Rounds: rounds, Keys: []uint32{0}}
	start := time.Now()
	if _, err := f.client.Call(f.Context(), "caller", testservice.MethodDrive, testservice.AppendStep(nil, "callee", 0, request.Append(nil))); err != nil {
		f.Error(err)
	}
	return &apiv1.ExplainRequest{
		Address: "caller", Start: timestamppb.New(start), Wait: durationpb.New(time.Since(start)),
		Onward: []*apiv1.CallChain{{Addresses: []string{"callee"}}},
	}
}

// driveUntil is drive, while a fault is in place that is undone after a time.
func (f *fixture) driveUntil(undo func() error) *apiv1.ExplainRequest { return f.driveFor(held, undo) }

func (f *fixture) driveFor(fault time.Duration, undo func() error) *apiv1.ExplainRequest {
	undone := make(chan error, 1)
	time.AfterFunc(fault, func() { undone <- undo() })
	defer func() { f.must(<-undone) }()
	return f.drive(0)
}

func (f *fixture) explain(request *apiv1.ExplainRequest) *apiv1.Explanation {
	response, err := f.client.Grid().Explain(f.Context(), connect.NewRequest(request))
	f.must(err)
	return response.Msg
}

func (f *fixture) slowest(request *apiv1.SlowCallsRequest) []*apiv1.Explanation {
	request.Limit = 20
	response, err := f.client.Grid().SlowCalls(f.Context(), connect.NewRequest(request))
	f.must(err)
	return response.Msg.Calls
}

// want checks that one of the explanations charges at least some time to a stage, on nodes whose names have a
// prefix, with a detail that contains some text.
func (f *fixture) want(least time.Duration, stage, node, detail string, explanations ...*apiv1.Explanation) {
	f.Helper()
	var most time.Duration
	for _, e := range explanations {
		var charged, sum time.Duration
		for _, s := range e.Shares {
			if sum += s.Time.AsDuration(); s.Stage == stage && strings.HasPrefix(s.Node, node) && strings.Contains(s.Detail, detail) {
				charged += s.Time.AsDuration()
			}
		}
		if most = max(most, charged); sum != e.Wait.AsDuration() {
			f.Errorf("the shares add up to %v, of a wait of %v", sum, e.Wait.AsDuration())
		}
		f.Logf("a wait of %v, mostly %s: %v is charged to the planted cause", sum, e.Cause, charged)
	}
	if most < least {
		f.Errorf("want %v in %s on %s (%s), got %v", least, stage, node, detail, explanations)
	}
}

func TestAPausedGroupIsNamed(t *testing.T) {
	f := start(t, 1)
	f.must(f.onGroup(1, (*localgrid.Node).Pause))
	request := f.driveUntil(func() error { return f.onGroup(1, (*localgrid.Node).Resume) })
	f.want(held/2, "not running", "1/0", "paused", f.explain(request))
	f.want(held/2, "not running", "1/0", "paused", f.slowest(&apiv1.SlowCallsRequest{Address: "callee"})...)
	f.want(held/2, "not running", "1/0", "paused", f.slowest(&apiv1.SlowCallsRequest{Address: "caller"})...)
}

func TestAPausedLeaderIsNamed(t *testing.T) {
	f := start(t, 3)
	leader, err := f.grid.Leader(f.Context(), 1)
	f.must(err)
	// With a follower paused too, no election can be over before a call that is slow in group 0 has come to wait for it.
	follower := f.grid.Group(1)[(leader.ID.Index+1)%3]
	f.must(leader.Pause())
	f.must(follower.Pause())
	request := f.driveUntil(follower.Resume) // it ends when another has been elected
	e := f.explain(request)
	if f.want(held/2, "election", "1/", "", e); len(e.Unanswered) == 0 {
		t.Error("the paused leader is not among those that gave no answer")
	}
	f.must(leader.Resume())
	f.must(leader.WaitReady(f.Context()))
	f.want(held/2, "not running", leader.ID.String(), "paused", f.explain(request))
}

func TestAPausedGatewayIsNamed(t *testing.T) {
	f := start(t, 1)
	f.must(f.onGroup(grid.Gateways, (*localgrid.Node).Pause))
	request := f.driveUntil(func() error { return f.onGroup(grid.Gateways, (*localgrid.Node).Resume) })
	f.want(held/2, "not running", "gateway/0", "paused", f.explain(request))
}

func TestSlowDisksAreNamed(t *testing.T) {
	f := start(t, 3)
	f.slowDisks(1, held/2)
	var request *apiv1.ExplainRequest
	for request.GetWait().AsDuration() < held/2 { // until the nodes have read their switches
		request = f.drive(0)
	}
	f.slowDisks(1, 0)
	f.want(held/4, "flush", "1/", "", f.explain(request))
}

func TestACutStreamIsNamed(t *testing.T) {
	f := start(t, 1)
	var request *apiv1.ExplainRequest
	for request.GetWait().AsDuration() < held/2 { // a call can get through before the node has read its switch
		f.must(f.grid.Group(0)[0].Cut(1))
		request = f.driveUntil(f.grid.Group(0)[0].Heal)
	}
	f.want(held/4, "stream", "", "to group", f.explain(request))
}

// longRounds keeps a handler busy for tens of milliseconds.
const longRounds = 5_000_000

func TestALongHandlerIsNamed(t *testing.T) {
	f := start(t, 1)
	f.want(5*time.Millisecond, "apply", "1/0", "a handler of callee", f.explain(f.drive(longRounds)))
}

func TestALongMailboxIsNamed(t *testing.T) {
	f := start(t, 1)
	var calls sync.WaitGroup
	requests := make([]*apiv1.ExplainRequest, 100)
	for i := range requests {
		calls.Go(func() { requests[i] = f.drive(longRounds / 10) })
	}
	calls.Wait()
	slowest := slices.MaxFunc(requests, func(a, b *apiv1.ExplainRequest) int { return cmp.Compare(a.Wait.AsDuration(), b.Wait.AsDuration()) })
	f.want(30*time.Millisecond, "mailbox", "1/0", "behind earlier messages", f.explain(slowest))
}

// N3. A gateway sends a service only a little work at a time, so most of a long backlog waits there.
func TestABacklogAtTheGatewayIsNamed(t *testing.T) {
	f := start(t, 1)
	request := testservice.Request{Rounds: longRounds / 5, Keys: []uint32{0}}
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			for range 4 {
				if _, err := f.client.Call(f.Context(), "callee", testservice.MethodCall, request.Append(nil)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	f.want(50*time.Millisecond, "mailbox", "gateway/0", "behind earlier calls", f.slowest(&apiv1.SlowCallsRequest{Address: "callee"})...)
}

// Only the main cause of a freeze is named. So the move's receipt must show that the pause was over half of it.
func TestAFreezeThatAPausedRegistryHoldsIsNamed(t *testing.T) {
	f := start(t, 1)
	// Slow disks at the destination leave time to pause the registry between the freeze and the commit.
	for pause := held; ; {
		f.slowDisks(0, held/5)
		ordered := time.Now()
		id := f.moveUntil(apiv1.Phase_PHASE_FROZEN, f.order(0)).Id
		f.must(f.onGroup(grid.Registry, (*localgrid.Node).Pause))
		f.slowDisks(0, 0)
		// This waits out the destination's slow flushes, so that only the registry holds the freeze from then on.
		_, err := f.client.Call(f.Context(), "caller", testservice.MethodDrive, nil)
		f.must(err)
		request := f.driveFor(pause, func() error { return f.onGroup(grid.Registry, (*localgrid.Node).Resume) })
		move := f.moveUntil(apiv1.Phase_PHASE_DONE, id)
		switch freeze := move.Receipt.GetFreeze().AsDuration(); {
		case move.Phase == apiv1.Phase_PHASE_ABORTED:
			if most := limits.Default().Registry.MaxFrozen.Get(); time.Since(ordered) < most || !strings.HasPrefix(move.AbortReason, "waited "+most.String()+" for ") {
				t.Fatalf("a pause of %v has aborted the move: %v", pause, move)
			}
			pause = held
			continue
		case freeze < pause || request.Wait.AsDuration() < pause/2: // the commit came first
		case freeze >= 2*pause:
			pause *= 2
		default:
			f.want(pause/2, "freeze", "", "not running on registry/0", f.explain(request))
			f.want(pause/2, "freeze", "", "not running on registry/0", f.slowest(&apiv1.SlowCallsRequest{Period: &apiv1.SlowCallsRequest_Move{Move: id}})...)
			return
		}
		f.moveUntil(apiv1.Phase_PHASE_DONE, f.order(1))
	}
}

func (f *fixture) order(to uint32) (move uint64) { return f.orderOf("callee", to) }

func (f *fixture) orderOf(address string, to uint32) (move uint64) {
	response, err := f.client.Grid().Order(f.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address, Group: to}}}))
	f.must(err)
	if len(response.Msg.Moves) == 0 {
		f.Fatal(response.Msg.Refusals)
	}
	return response.Msg.Moves[0].Id
}

func (f *fixture) moveUntil(phase apiv1.Phase, id uint64) *apiv1.Move {
	for since := uint64(0); ; {
		request := &apiv1.ListMovesRequest{Ids: []uint64{id}, ChangedSince: &since, Wait: durationpb.New(time.Second)}
		response, err := f.client.Grid().ListMoves(f.Context(), connect.NewRequest(request))
		f.must(err)
		if moves := response.Msg.Moves; len(moves) > 0 && moves[0].Phase >= phase {
			return moves[0]
		}
		since = response.Msg.Sequence
	}
}

func TestWrongClocksAreCorrected(t *testing.T) {
	f := start(t, 1)
	f.must(f.grid.Group(1)[0].SetClock(time.Hour))
	f.must(f.grid.Group(1)[0].Stop())
	f.must(f.grid.Group(1)[0].Restart())
	f.drive(0)
	f.want(5*time.Millisecond, "apply", "1/0", "a handler of callee", f.explain(f.drive(longRounds)))
}

func TestAMovesLongestWaitOutlivesEveryTimeline(t *testing.T) {
	f := start(t, 1)
	f.slowDisks(1, held/2)
	id, done := f.order(0), make(chan struct{})
	var calling sync.WaitGroup
	calling.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				f.drive(0)
			}
		}
	})
	m := f.moveUntil(apiv1.Phase_PHASE_DONE, id)
	close(done)
	calling.Wait()
	f.slowDisks(1, 0)
	for deadline := time.Now().Add(time.Minute); m.Receipt.Freeze == nil || m.LongestWait.GetWait().AsDuration() < held/2; {
		if time.Now().After(deadline) {
			t.Fatalf("the move has no longest wait, or its receipt is not complete: %v", m)
		}
		time.Sleep(100 * time.Millisecond)
		m = f.moveUntil(apiv1.Phase_PHASE_DONE, id)
	}
	if mirror := m.Receipt.Mirror.AsDuration(); mirror < held/4 || mirror > time.Minute {
		t.Errorf("the receipt says that the mirror lasted %v", mirror)
	}
	for _, n := range f.grid.Nodes() {
		f.must(errors.Join(n.Kill(), n.Restart()))
	}
	for _, n := range f.grid.Nodes() {
		f.must(n.WaitReady(t.Context()))
	}
	f.want(held/4, "flush", "1/0", "", f.slowest(&apiv1.SlowCallsRequest{Period: &apiv1.SlowCallsRequest_Move{Move: id}})...)
}
