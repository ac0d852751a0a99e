package rollout

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/program"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/testing/knownbug"
	"meridian/internal/upgrade"
)

var (
	oldProgram, newProgram = program.Sum(strings.Repeat("01", 32)), program.Sum(strings.Repeat("02", 32))
	oldFormats             = versions.Set{27, 8, 20, 7, 6, 4}
)

// A fakeGrid has group 0 and a registry, of three replicas each, and two gateways. Its nodes do at once what they are told.
type fakeGrid struct {
	apiv1connect.GridClient
	nodes    []*apiv1.NodeRollout
	troubles map[string]*apiv1.NodeRollout // a state and a detail, for a node that neither rehearses nor switches
	listed   *apiv1.DirectoryResponse
	order    *upgrade.Order
	registry apiv1.RolloutOrder
	moves    []*apiv1.Move
	sequence uint64
	// before, if set, sees each request of a rollout, and may fail it.
	before   func(*apiv1.RolloutRequest) error
	debtFile string
	replicas func() []*apiv1.ReplicaStatus // of group 0, if set
}

func inFakeGrid(t *testing.T, test func(*testing.T, *fakeGrid)) {
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGrid{troubles: map[string]*apiv1.NodeRollout{}, listed: &apiv1.DirectoryResponse{Groups: []*apiv1.Group{{}}}, debtFile: filepath.Join(t.TempDir(), "debt")}
		for _, name := range strings.Fields("0/0 0/1 0/2 registry/0 registry/1 registry/2 gateway/0 gateway/1") {
			g.nodes = append(g.nodes, &apiv1.NodeRollout{Node: name, State: apiv1.NodeRollout_STATE_IDLE, Program: oldProgram.Bytes(), Formats: oldFormats.String(), Ready: true})
		}
		test(t, g)
	})
}

func (g *fakeGrid) node(name string) *apiv1.NodeRollout {
	return g.nodes[slices.IndexFunc(g.nodes, func(n *apiv1.NodeRollout) bool { return n.Node == name })]
}

func (g *fakeGrid) stop(name string) {
	proto.Reset(g.node(name))
	g.node("").Node = name
}

func startNew(n *apiv1.NodeRollout) {
	n.Program, n.Formats = newProgram.Bytes(), formats.Current.String()
}

func (g *fakeGrid) run(ctx context.Context, tolerance Tolerance) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	return (&Rollout{
		API: g, Program: newProgram, Tolerance: tolerance, DebtFile: g.debtFile, Note: func(string, ...any) {},
		Sign: func([]byte) ([]byte, error) { return []byte("signed"), nil },
	}).Run(ctx)
}

func (g *fakeGrid) Rollout(ctx context.Context, r *connect.Request[apiv1.RolloutRequest]) (*connect.Response[apiv1.RolloutResponse], error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if g.before != nil {
		if err := g.before(r.Msg); err != nil {
			return nil, err
		}
	}
	switch step := r.Msg.Step.(type) {
	case *apiv1.RolloutRequest_Prepare:
		if g.order = new(upgrade.Order); proto.Unmarshal(step.Prepare, g.order) != nil || !g.order.IsFrom(oldFormats) {
			return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("this is no order to leave the grid's formats"))
		}
		g.order.Id, g.registry.HoldsMoves, g.registry.Moves = 1, true, 0
		g.registry.Order = control.Append(nil, g.order)
		for _, m := range g.moves {
			if m.Phase == apiv1.Phase_PHASE_COPYING && (m.Staged || r.Msg.AbortMoves) {
				g.sequence++
				m.Phase, m.AbortReason, m.Paused, m.Sequence = apiv1.Phase_PHASE_ABORTED, "the grid was about to switch to another build", false, g.sequence
			} else if m.Phase == apiv1.Phase_PHASE_COPYING || m.Phase == apiv1.Phase_PHASE_COMMITTED {
				g.registry.Moves++
			}
		}
	case *apiv1.RolloutRequest_Withdraw:
		g.registry.HoldsMoves = false
	case *apiv1.RolloutRequest_Order:
		g.registry.Ordered, g.registry.HoldsMoves = true, false
	}
	view := &apiv1.RolloutResponse{Registry: proto.CloneOf(&g.registry)}
	for _, n := range g.nodes {
		trouble := g.troubles[n.Node]
		if g.registry.Ordered && answered(n) && trouble == nil {
			startNew(n)
			n.Ready = true
		}
		said := proto.CloneOf(n)
		switch {
		case !answered(n) || r.Msg.GetStage() == nil && !g.registry.Ordered:
		case trouble != nil:
			proto.Merge(said, trouble)
		case r.Msg.GetStage() != nil:
			said.State = apiv1.NodeRollout_STATE_REHEARSED
		}
		view.Nodes = append(view.Nodes, said)
	}
	return connect.NewResponse(view), nil
}

func (g *fakeGrid) Directory(context.Context, *connect.Request[apiv1.DirectoryRequest]) (*connect.Response[apiv1.DirectoryResponse], error) {
	return connect.NewResponse(g.listed), nil
}

func (g *fakeGrid) ListMoves(_ context.Context, r *connect.Request[apiv1.ListMovesRequest]) (*connect.Response[apiv1.ListMovesResponse], error) {
	list := &apiv1.ListMovesResponse{Sequence: g.sequence}
	for _, m := range g.moves {
		if r.Msg.Active && !m.Phase.Ended() || !r.Msg.Active && m.Sequence > r.Msg.GetChangedSince() {
			list.Moves = append(list.Moves, proto.CloneOf(m))
		}
	}
	return connect.NewResponse(list), nil
}

func (g *fakeGrid) Order(_ context.Context, r *connect.Request[apiv1.OrderRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	g.sequence++
	g.moves = append(g.moves, &apiv1.Move{Id: uint64(len(g.moves) + 1), Address: r.Msg.Moves[0].Address, Staged: r.Msg.Stage, Phase: apiv1.Phase_PHASE_QUEUED, Sequence: g.sequence})
	return connect.NewResponse(new(apiv1.OrderResponse)), nil
}

func (g *fakeGrid) wantRefusal(t *testing.T, tolerance Tolerance, phrase string) {
	t.Helper()
	if _, err := g.run(t.Context(), tolerance); err == nil || !strings.Contains(err.Error(), phrase) || g.registry.Ordered {
		t.Errorf("want a refusal with %q. Ordered: %v, error: %v", phrase, g.registry.Ordered, err)
	}
}

func (g *fakeGrid) wantSwitch(t *testing.T, tolerance Tolerance, behind int) {
	t.Helper()
	if result, err := g.run(t.Context(), tolerance); err != nil || !g.registry.Ordered || len(result.Behind) != behind {
		t.Errorf("ordered: %v, left behind: %q, error: %v", g.registry.Ordered, result.Behind, err)
	}
}

var missing = &apiv1.NodeRollout{State: apiv1.NodeRollout_STATE_MISSING, Detail: "the new program is missing"}

func TestNoOrderIsGivenThatARunningGatewayCannotFollow(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.troubles["gateway/1"] = missing
		g.wantRefusal(t, MinoritiesAndDeadGroups, "gateway/1")
		g.stop("gateway/1")
		g.wantSwitch(t, MinoritiesAndDeadGroups, 1)
	})
}

func TestARolloutHasNotFinishedWhileARunningGatewayIsLeftBehind(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.before = func(r *apiv1.RolloutRequest) error {
			if r.GetOrder() != nil {
				g.troubles["gateway/0"] = missing
			}
			return nil
		}
		if _, err := g.run(t.Context(), MinoritiesAndDeadGroups); err == nil || !strings.Contains(err.Error(), "gateway/0") {
			t.Errorf("the error is %v", err)
		}
		g.before, g.troubles = nil, nil
		g.wantSwitch(t, Nobody, 0)
	})
}

func TestANodeThatRunsTheNewBuildAlreadyDoesNotSpeakForTheGrid(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		for _, name := range []string{"gateway/1", "registry/0"} {
			startNew(g.node(name))
			g.node(name).Ready = false
		}
		g.wantRefusal(t, Nobody, "registry/0")
		g.node("registry/0").Formats, g.node("registry/0").Ready = oldFormats.String(), true
		g.wantSwitch(t, Nobody, 0)
	})
}

func TestAMinorityWithBrokenMachinesIsLeftBehind(t *testing.T) {
	failed := func(detail string) *apiv1.NodeRollout {
		return &apiv1.NodeRollout{State: apiv1.NodeRollout_STATE_FAILED, Detail: "the new program has failed its rehearsal: " + detail}
	}
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.troubles["0/1"] = failed("the state can't be converted")
		g.wantRefusal(t, MinoritiesAndDeadGroups, "refuse the new program")
		g.troubles["0/1"] = failed("mkdir rehearsal: no space left on device")
		g.wantRefusal(t, Nobody, "no space left")
		g.troubles["registry/2"] = &apiv1.NodeRollout{State: apiv1.NodeRollout_STATE_WORKING, Detail: "its disk hangs"}
		g.wantSwitch(t, MinoritiesAndDeadGroups, 2)
	})
}

func TestTheRegistrySaysWhichGroupsTakePart(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		for i := range uint32(3) { // the gateway knows of group 1, which was only reserved, and has not heard of group 2
			g.nodes = append(g.nodes, &apiv1.NodeRollout{Node: fmt.Sprint("1/", i)})
			g.listed.Replicas = append(g.listed.Replicas, &apiv1.Replica{Group: "1", Index: i}, &apiv1.Replica{Group: "2", Index: i})
		}
		g.listed.Groups = append(g.listed.Groups, &apiv1.Group{Group: 2})
		g.wantRefusal(t, Nobody, "in these groups: 2\n")
		g.listed.Groups[1].Retired = true
		g.wantSwitch(t, Nobody, 0)
	})
}

var errKilled = errors.New("the command has been killed")

// killAfter makes the grid deaf to a run once it has taken so many steps, and reports whether it has come to that.
func (g *fakeGrid) killAfter(t *testing.T, steps int) bool {
	g.before = func(r *apiv1.RolloutRequest) error {
		if steps == 0 {
			return errKilled
		} else if r.Step != nil {
			steps--
		}
		return nil
	}
	_, err := g.run(t.Context(), Nobody)
	if g.before = nil; err != nil && !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	return err != nil
}

func (g *fakeGrid) startMoves() {
	g.moves = []*apiv1.Move{
		{Id: 1, Address: "staged", Staged: true, Phase: apiv1.Phase_PHASE_COPYING},
		{Id: 2, Address: "slow", Phase: apiv1.Phase_PHASE_COPYING},
		{Id: 3, Address: "paused", Paused: true, Phase: apiv1.Phase_PHASE_COPYING},
	}
}

func (g *fakeGrid) wantQueued(t *testing.T, want string) {
	t.Helper()
	var queued []string
	for _, m := range g.moves[3:] {
		queued = append(queued, fmt.Sprint(m.Address, ":", m.Staged))
	}
	if got := strings.Join(queued, " "); got != want || g.registry.HoldsMoves {
		t.Errorf("ordered again: %q, and not %q. Moves are held: %v", got, want, g.registry.HoldsMoves)
	}
}

func TestARolloutThatIsKilledAtAnyStepIsFinishedByTheNext(t *testing.T) {
	for steps, killed := 0, true; killed && !t.Failed(); steps++ {
		if 5 < steps && steps < 200 { // it only waits for the moves
			continue
		}
		inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
			g.startMoves()
			killed = g.killAfter(t, steps)
			g.wantSwitch(t, Nobody, 0)
			g.wantQueued(t, "staged:true slow:false")
		})
	}
}

func TestAnInterruptedRolloutStagesAgainWhatItHasAborted(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.startMoves()
		ctx, cancel := context.WithTimeout(t.Context(), movesTimeout/2)
		defer cancel()
		if _, err := g.run(ctx, Nobody); err == nil {
			t.Fatal("it has not waited for the moves")
		}
		g.wantQueued(t, "staged:true")
	})
}

func TestAPreparedRolloutIsEndedThoughTheNodesHaveGotTheProgramInAnotherWay(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.startMoves()
		if g.killAfter(t, 3); !g.registry.HoldsMoves {
			t.Fatal("no rollout is prepared")
		}
		for _, n := range g.nodes {
			startNew(n)
		}
		if _, err := g.run(t.Context(), Nobody); err != nil {
			t.Fatal(err)
		}
		g.wantQueued(t, "staged:true")
	})
}

func TestEachGatewayIsTriedBeforeTheGridCountsAsSilent(t *testing.T) {
	for silent := range 4 {
		synctest.Test(t, func(t *testing.T) {
			r, tried := new(Rollout), 0
			r.Client.Gateways = []string{"a", "b", "c"}
			inTurn := func(ctx context.Context, _ *connect.Request[apiv1.RolloutRequest]) (*connect.Response[apiv1.RolloutResponse], error) {
				if tried++; tried > silent {
					return connect.NewResponse(new(apiv1.RolloutResponse)), nil
				}
				<-ctx.Done()
				time.Sleep(time.Millisecond) // as on a real clock
				return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
			}
			if _, err := retry(t.Context(), r, inTurn, new(apiv1.RolloutRequest)); (err == nil) != (silent < 3) {
				t.Errorf("with %d of 3 gateways silent, the error is %v", silent, err)
			}
		})
	}
}

// commitMoveToDeadGroup adds group 1, which is down, a committed move to it, and a move that is still copying.
func (g *fakeGrid) commitMoveToDeadGroup() {
	g.nodes, g.listed.Groups = append(g.nodes, &apiv1.NodeRollout{Node: "1/0"}), append(g.listed.Groups, &apiv1.Group{Group: 1})
	g.moves = []*apiv1.Move{
		{Id: 1, Address: "stuck", Destination: 1, Phase: apiv1.Phase_PHASE_COMMITTED},
		{Id: 2, Address: "slow", Phase: apiv1.Phase_PHASE_COPYING},
	}
}

func TestARolloutNamesACommittedMoveToADeadGroupAndGivesUp(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.commitMoveToDeadGroup()
		began := time.Now()
		g.wantRefusal(t, MinoritiesAndDeadGroups, "move 1 of stuck is committed, and can't end while group 1 is down")
		if took := time.Since(began); took > 2*movesTimeout || g.registry.HoldsMoves || g.moves[1].Phase.Ended() {
			t.Errorf("it took %v. Moves are held: %v. The other move is %v", took, g.registry.HoldsMoves, g.moves[1].Phase)
		}
	})
}

func TestARolloutWaitsForACommittedMoveWhoseGroupHasComeBack(t *testing.T) {
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.commitMoveToDeadGroup()
		began := time.Now()
		g.before = func(*apiv1.RolloutRequest) error {
			if g.registry.HoldsMoves {
				g.node("1/0").State = apiv1.NodeRollout_STATE_IDLE
			}
			if time.Since(began) > 5*movesTimeout {
				g.moves[0].Phase = apiv1.Phase_PHASE_DONE
			}
			return nil
		}
		g.wantSwitch(t, MinoritiesAndDeadGroups, 0)
	})
}

func TestARolloutPassesOverADeadGroupThatAMoveIsCommittedTo(t *testing.T) {
	if knownbug.Open(t, "S1849", `can't end while group 1 is down`) {
		return
	}
	inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
		g.commitMoveToDeadGroup()
		g.wantSwitch(t, MinoritiesAndDeadGroups, 1)
	})
}
