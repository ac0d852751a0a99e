package admin

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/autopilot"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A gridAfterAMove answers for the registry and three groups. Group 1 has always just taken a service.
type gridAfterAMove struct {
	fullRegistry
	services []steadyService
	orders   chan *request.Order
	lateBy   *atomic.Int32 // so many lists of moves show only an arrival at group 0
}

type steadyService struct {
	address string
	group   grid.GroupID
	busy    float64
	isNew   bool // so averages don't show it
}

// A bubbleWorld asks the kernel for no time and no timer, so it can run under synctest.
type bubbleWorld struct {
	world.World
	born time.Time
}

type bubbleLane struct{ world.Lane }

func (w bubbleWorld) Elapsed() time.Duration { return time.Since(w.born) }

func (w bubbleWorld) NewLane(name string, work world.Work) world.Lane {
	return bubbleLane{w.World.NewLane(name, work)}
}

func (l bubbleLane) After(d time.Duration, f func()) { time.AfterFunc(d, func() { l.Do(f) }) }

func serverAfterAMove(t *testing.T, services ...steadyService) (*Server, <-chan *request.Order) {
	return serverBeforeAMove(t, 0, services)
}

func serverBeforeAMove(t *testing.T, lateBy int32, services []steadyService) (*Server, <-chan *request.Order) {
	g := gridAfterAMove{fullRegistry{make(chan *router.Router, 1)}, services, make(chan *request.Order, 1), new(atomic.Int32)}
	g.lateBy.Store(lateBy)
	w := process.New(g, new(process.Clock))
	t.Cleanup(w.Stop)
	r := router.New(router.Config{Sizes: grid.AllOf(1)}, bubbleWorld{w, time.Now()})
	g.asker <- r
	s := New(Config{Router: r, Sizes: grid.AllOf(1), Groups: []grid.GroupID{0, 1, 2}})
	s.founded.Store(true)
	for _, group := range append(s.cfg.Groups, grid.Registry) {
		g.Send(grid.NodeID{Group: group}, 0, []byte{byte(grid.FrameProbe)})
	}
	return s, g.orders
}

func (g gridAfterAMove) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	r := <-g.asker
	g.asker <- r
	id, body, _ := grid.DecodeExchange(frame[1:])
	answer := func(m proto.Message) {
		r.Receive(to, grid.AppendExchange(nil, grid.FrameResponse, id, control.Append(nil, m)))
	}
	q, c := new(control.Question), new(request.Command)
	switch kind := grid.FrameKind(frame[0]); {
	case kind == grid.FrameProbe:
		r.Receive(to, grid.Leadership{Term: 1, Known: true}.Frame())
	case kind == grid.FrameSubmit && proto.Unmarshal(body, c) == nil:
		if len(g.orders) == 0 {
			g.orders <- c.GetOrder()
		}
		answer(request.NewResponse(nil, nil))
	case kind != grid.FrameAsk || proto.Unmarshal(body, q) != nil:
	case to.Group == grid.Registry:
		answer(&control.Report{Registry: control.Append(nil, g.query(q.GetRegistry()))})
	default:
		answer(&control.Report{Load: g.load(to.Group, q.GetLoad())})
	}
}

func (g gridAfterAMove) query(encoded []byte) *request.Response {
	q := new(request.Query)
	err := proto.Unmarshal(encoded, q)
	if q.GetMoves() == nil {
		pilot := &apiv1.Autopilot{On: true, Hot: 0.7, MovesPerHour: 10, BytesPerHour: 1 << 30}
		return request.NewResponse(&request.Survey{Groups: []*apiv1.Group{{Group: 0}, {Group: 1}, {Group: 2}}, Autopilot: pilot}, err)
	}
	move := &apiv1.Move{Sequence: 2, Destination: 1, Phase: apiv1.Phase_PHASE_DONE, Receipt: new(apiv1.Receipt), Timeline: []*apiv1.Step{{At: timestamppb.Now()}}}
	if g.lateBy.Add(-1) >= 0 {
		move.Sequence, move.Destination = 1, 0
	}
	return request.NewResponse(&apiv1.ListMovesResponse{Moves: []*apiv1.Move{move}}, err)
}

func (g gridAfterAMove) load(group grid.GroupID, q *control.LoadQuestion) *control.Load {
	load := &control.Load{Leading: &control.Leading{MeasuredNanos: int64(time.Hour)}, Totals: &control.ApplyTotals{ElapsedNanos: time.Now().UnixNano()}}
	for id, s := range g.services {
		if s.group != group {
			continue
		}
		listed := &control.ServiceLoad{Service: uint32(id), Address: s.address, Fuel: int64(s.busy * float64(load.Totals.ElapsedNanos))}
		if !s.isNew {
			listed.Busy = s.busy
		}
		load.Services++
		load.Busy += listed.Busy
		load.Totals.BusyNanos += listed.Fuel
		if q.All && (q.Tenant == nil || *q.Tenant == grid.Prefix(s.address)) {
			load.Top = append(load.Top, listed)
		}
	}
	return load
}

// Group 0 is hot. By the averages group 1 is idle, but only group 2 has room.
var filledJustNow = []steadyService{{"a", 0, 0.3, false}, {"b", 0, 0.5, false}, {"arrived", 1, 0.6, true}, {"c", 2, 0.1, false}}

func expectOneMoveToGroup2(t *testing.T, moves []*apiv1.Placement) {
	if t.Helper(); len(moves) != 1 || moves[0].Group != 2 {
		t.Errorf("the moves are %v, want one to group 2", moves)
	}
}

func rebalanceAs(t *testing.T, s *Server, role token.Role) *apiv1.PlanResponse {
	plan, err := s.Plan(WithCaller(t.Context(), token.Claims{Role: role}), connect.NewRequest(&apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Rebalance_{}}))
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
	return plan.Msg
}

// P1506.
func TestARebalancingDoesNotOverfillAGroupThatHasJustTakenAService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverAfterAMove(t, filledJustNow...)
		expectOneMoveToGroup2(t, rebalanceAs(t, s, token.Operate).Moves)
	})
}

// P1862.
func TestARebalancingDoesNotOverfillAGroupThatTakesAServiceWhileItMeasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverBeforeAMove(t, 2, filledJustNow)
		expectOneMoveToGroup2(t, rebalanceAs(t, s, token.Operate).Moves)
	})
}

// P1633. It has had no look since the arrival.
func TestTheAutopilotDoesNotOverfillAGroupThatHasJustTakenAService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, orders := serverAfterAMove(t, filledJustNow...)
		pilot := autopilot.New(s.source(WithCaller(t.Context(), token.Claims{Subject: "autopilot"})), slog.New(slog.DiscardHandler))
		if _, err := pilot.Relieve(map[uint32]*control.Load{0: nil}, 0); err != nil {
			t.Fatal(err)
		}
		expectOneMoveToGroup2(t, (<-orders).Request.Moves)
	})
}

// P1631.
func TestAViewersPlanDoesNotBlameItsServicesForATenantsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverAfterAMove(t, []steadyService{{"acme:busy", 1, 0.8, false}, {"a", 1, 1e-6, false}, {"b", 1, 1e-6, false}, {"arrived", 1, 1e-6, true}}...)
		if plan := rebalanceAs(t, s, token.View); len(plan.Moves) > 0 || !strings.Contains(fmt.Sprint(plan.Notes), "group 1 stays at 80%: it has other tenants' services") {
			t.Errorf("it plans %v, and says %q", plan.Moves, plan.Notes)
		}
	})
}

func TestAnEmptyGroupIsFilledOnlyIfThatIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverAfterAMove(t, []steadyService{{"a", 0, 0.1, false}, {"b", 0, 0.1, false}, {"c", 1, 0.1, false}}...)
		plan := func(even apiv1.PlanRequest_Even) (*connect.Response[apiv1.PlanResponse], error) {
			goal := &apiv1.PlanRequest_Rebalance_{Rebalance: &apiv1.PlanRequest_Rebalance{Even: even}}
			return s.Plan(WithCaller(t.Context(), token.Claims{Role: token.Operate}), connect.NewRequest(&apiv1.PlanRequest{Goal: goal}))
		}
		if plain := rebalanceAs(t, s, token.Operate); len(plain.Moves) > 0 || !strings.Contains(fmt.Sprint(plain.Notes), "group 2 is empty") {
			t.Errorf("a plain rebalancing has the moves %v, and says %q", plain.Moves, plain.Notes)
		}
		filled, err := plan(apiv1.PlanRequest_EVEN_SERVICES)
		if err != nil {
			t.Fatal(err)
		}
		expectOneMoveToGroup2(t, filled.Msg.Moves)
		if _, err := plan(9); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("an unknown measure gives %v", err)
		}
	})
}
