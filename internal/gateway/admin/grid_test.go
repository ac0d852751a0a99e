package admin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

type bearer string

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+string(b))
	return http.DefaultTransport.RoundTrip(r)
}

type procedure[Q, A any] func(context.Context, *connect.Request[Q]) (*connect.Response[A], error)

func ask[Q, A any](t *testing.T, p procedure[Q, A], q *Q) *A {
	t.Helper()
	response, err := p(t.Context(), connect.NewRequest(q))
	if err != nil {
		t.Fatalf("%T: %v", q, err)
	}
	return response.Msg
}

func refused[Q, A any](t *testing.T, code connect.Code, p procedure[Q, A], q *Q) {
	t.Helper()
	if _, err := p(t.Context(), connect.NewRequest(q)); connect.CodeOf(err) != code {
		t.Errorf("%T: got %v, want %v", q, err, code)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A day is an operator's, on a grid of real processes. Each part begins where the last has ended.
type day struct {
	apiv1connect.GridClient
	grid *localgrid.Grid
}

func signed(t *testing.T, g *localgrid.Grid, q *apiv1.RetireGroupRequest) *apiv1.RetireGroupRequest {
	q, err := provision.SignRetirement(g.Dir(), q)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func TestAnOperatorsDay(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 3, Replicas: 3})
	d := day{apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[0]), g}
	_ = t.Run("deploy", d.deploy) && t.Run("move", d.move) && t.Run("export", d.export) &&
		t.Run("drain", d.drain) && t.Run("audit", d.audit) && t.Run("lose the registry", d.loseRegistry)
}

func (d day) expect(t *testing.T, address, total string, group uint32) {
	t.Helper()
	if reply := ask(t, d.Call, &apiv1.CallRequest{Address: address, Method: "get"}); string(reply.Body) != total || reply.Group != group {
		t.Errorf("%s has %s on group %d, want %s on %d", address, reply.Body, reply.Group, total, group)
	}
}

// follow waits until all moves of an order are done.
func (d day) follow(t *testing.T, order *apiv1.OrderResponse) {
	t.Helper()
	if len(order.Refusals) > 0 {
		t.Fatal(order.Refusals)
	}
	for done, since := make(map[uint64]bool), order.Sequence; len(done) < len(order.Moves); {
		list := ask(t, d.ListMoves, &apiv1.ListMovesRequest{Order: order.Order, ChangedSince: &since, Wait: durationpb.New(time.Second)})
		for _, m := range list.Moves {
			if m.Phase == apiv1.Phase_PHASE_ABORTED {
				t.Fatal(m)
			} else if m.Phase == apiv1.Phase_PHASE_DONE {
				done[m.Id] = true
			}
		}
		since = list.Sequence
	}
}

func (d day) deploy(t *testing.T) {
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	request := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("not a module")}}
	for i := range 9 {
		request.Services = append(request.Services, &apiv1.NewService{Address: fmt.Sprint("c", i)})
	}
	refused(t, connect.CodeInvalidArgument, d.Deploy, request)
	request.Module.Code = code
	for i, s := range ask(t, d.Deploy, request).Services {
		ask(t, d.Call, &apiv1.CallRequest{Address: s.Address, Method: "add", Body: fmt.Append(nil, 10+i)})
		d.expect(t, s.Address, fmt.Sprint(10+i), uint32(i%3))
	}
	refused(t, connect.CodeAlreadyExists, d.Deploy, request)
	if top := ask(t, d.Top, &apiv1.TopRequest{By: apiv1.TopRequest_BY_BYTES, Limit: 5}); len(top.Services) != 5 || top.Services[4].Bytes == 0 {
		t.Errorf("the largest are %v", top)
	}
	ask(t, d.Call, &apiv1.CallRequest{Address: "c7", Method: "add", Body: []byte("1000000000000")})
	all := ask(t, d.Top, &apiv1.TopRequest{By: apiv1.TopRequest_BY_BYTES, Limit: 9})
	if top := ask(t, d.Top, &apiv1.TopRequest{By: apiv1.TopRequest_BY_BYTES, Limit: 1}); top.Services[0].Bytes != all.Services[0].Bytes {
		t.Errorf("the largest is %v, of %v", top, all)
	}
	ask(t, d.Call, &apiv1.CallRequest{Address: "c7", Method: "add", Body: []byte("-1000000000000")})
}

func (d day) move(t *testing.T) {
	request := &apiv1.OrderRequest{Key: "k", DryRun: true, Moves: []*apiv1.Placement{{Address: "c0", Group: 2}}, Swaps: []*apiv1.Swap{{A: "c1", B: "c2"}}}
	if f := ask(t, d.Order, request).Forecast; f.Bytes == 0 || f.Groups[0].ServicesAfter != 2 || f.Groups[2].ServicesAfter != 4 {
		t.Errorf("the forecast is %v", f)
	}
	request.DryRun = false
	ordered, order := time.Now(), ask(t, d.Order, request)
	d.follow(t, order)
	if ask(t, d.Plan, &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Rebalance_{}}); time.Since(ordered) < time.Second {
		t.Error("a rebalancing was planned before the loads after those moves could be known") // P1506
	}
	d.expect(t, "c0", "10", 2)
	d.expect(t, "c1", "11", 2)
	d.expect(t, "c2", "12", 1)
	if again := ask(t, d.Order, request); !again.Repeated || again.Order != order.Order {
		t.Errorf("the order was repeated as %v", again)
	}
	d.follow(t, ask(t, d.MoveBack, &apiv1.MoveBackRequest{Order: order.Order}))
	d.expect(t, "c0", "10", 0)
	receipt := ask(t, d.ListMoves, &apiv1.ListMovesRequest{Ids: []uint64{order.Moves[0].Id}}).Moves[0].Receipt
	if then := ask(t, d.Where, &apiv1.WhereRequest{Address: "c0", AtVersion: &receipt.Version}); then.Group != 2 || then.Epoch != 2 {
		t.Errorf("after the first move it was at %v", then)
	}
}

func (d day) export(t *testing.T) {
	parts, err := d.Export(t.Context(), connect.NewRequest(&apiv1.ExportRequest{Address: "c4"}))
	if err != nil {
		t.Fatal(err)
	}
	defer parts.Close()
	for parts.Receive() {
		switch part := parts.Msg().Part.(type) {
		case *apiv1.ExportResponse_Head:
			ask(t, d.Deploy, &apiv1.DeployRequest{Module: part.Head.Module, Services: []*apiv1.NewService{{Address: "copy", Group: new(uint32(2)), Importing: true}}})
		case *apiv1.ExportResponse_Page:
			ask(t, d.Import, &apiv1.ImportRequest{Address: "copy", Page: part.Page})
		case *apiv1.ExportResponse_End:
			refused(t, connect.CodeFailedPrecondition, d.Import, &apiv1.ImportRequest{Address: "copy", Digest: new(part.End.Digest + 1)})
			ask(t, d.Import, &apiv1.ImportRequest{Address: "copy", Digest: &part.End.Digest})
		}
	}
	if parts.Err() != nil {
		t.Fatal(parts.Err())
	}
	d.expect(t, "copy", "14", 2)
}

func (d day) drain(t *testing.T) {
	ask(t, d.Delete, &apiv1.DeleteRequest{Address: "c3"})
	ask(t, d.Pin, &apiv1.PinRequest{Addresses: []string{"c6"}, Pinned: true})
	busiest := &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Busiest_{Busiest: &apiv1.PlanRequest_Busiest{Group: 0, Count: 5}}}
	if plan := ask(t, d.Plan, busiest); len(plan.Moves) != 1 || plan.Moves[0].Address != "c0" {
		t.Errorf("the plan is %v", plan)
	}
	drain := ask(t, d.Drain, &apiv1.DrainRequest{Group: 0})
	if drain.Safe || len(drain.Plan.Moves) != 2 {
		t.Fatal(drain)
	}
	refused(t, connect.CodeFailedPrecondition, d.RetireGroup, signed(t, d.grid, &apiv1.RetireGroupRequest{Group: 0}))
	d.follow(t, ask(t, d.Order, &apiv1.OrderRequest{Moves: drain.Plan.Moves}))
	eventually(t, "the group has retired", func() bool {
		if !ask(t, d.Drain, &apiv1.DrainRequest{Group: 0}).Safe {
			return false
		}
		_, err := d.RetireGroup(t.Context(), connect.NewRequest(signed(t, d.grid, &apiv1.RetireGroupRequest{Group: 0})))
		return err == nil
	})
	d.kill(t, 0)
	d.expect(t, "c6", "16", ask(t, d.Where, &apiv1.WhereRequest{Address: "c6"}).Group)
	if _, err := d.Call(t.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "c3", Method: "get"})); !strings.Contains(fmt.Sprint(err), "deleted") {
		t.Errorf("a call to the deleted service gave %v", err)
	}
}

func (d day) kill(t *testing.T, group grid.GroupID) {
	for _, node := range d.grid.Group(group) {
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
}

func (d day) audit(t *testing.T) {
	issued := ask(t, d.IssueToken, &apiv1.IssueTokenRequest{Subject: "bob", Role: "operate"})
	bob := apiv1connect.NewGridClient(&http.Client{Transport: bearer(issued.Secret)}, d.grid.Gateways()[0])
	ask(t, bob.SetAutopilot, &apiv1.SetAutopilotRequest{Hot: new(0.5)})
	if r := ask(t, d.Audit, &apiv1.AuditRequest{Limit: 1}).Records[0]; r.Subject != "bob" || r.Token != issued.Token.Id || r.Action != "autopilot" {
		t.Errorf("the last record is %v", r)
	}
	if pilot := ask(t, d.GetAutopilot, new(apiv1.GetAutopilotRequest)); pilot.On || pilot.Hot != 0.5 {
		t.Errorf("the autopilot is %v", pilot)
	}
}

func (d day) loseRegistry(t *testing.T) {
	d.kill(t, grid.Registry)
	eventually(t, "the status shows the registry down, and the two groups up", func() bool {
		status := ask(t, d.Status, new(apiv1.StatusRequest))
		return len(status.Groups) == 3 && status.Services == 9 && status.Groups[2].Condition == apiv1.Condition_CONDITION_DOWN &&
			slices.ContainsFunc(status.Stuck, func(line string) bool { return strings.Contains(line, "registry") })
	})
	d.expect(t, "c4", "14", 1)
}

// A check that is cut short has found nothing, and a refusal would be the answer to every resend.
func TestACheckThatIsCutShortRefusesNothing(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	d := day{apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[0]), g}
	eventually(t, "the registry lists the groups", func() bool { return len(ask(t, d.Directory, new(apiv1.DirectoryRequest)).Groups) == 2 })
	d.kill(t, 1)
	retire := func(ctx context.Context) error {
		request := connect.NewRequest(signed(t, d.grid, &apiv1.RetireGroupRequest{Group: 1, Dead: true}))
		request.Header().Set(apiv1.KeyHeader, "once")
		_, err := d.RetireGroup(ctx, request)
		return err
	}
	broken, hangUp := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Second, hangUp).Stop()
	retire(broken)
	hasty, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := retire(hasty); connect.CodeOf(err) == connect.CodeFailedPrecondition {
		t.Errorf("with a short deadline: %v", err)
	}
	if err := retire(t.Context()); err != nil {
		t.Errorf("the resend: %v", err)
	}
}

func TestAWordThatIsGivenWhileTheRegistryIsDownIsAudited(t *testing.T) {
	giveAWordWithoutTheRegistry(t, func(*localgrid.Node) error { return nil })
}

func TestAWordIsAuditedThoughItsGatewayDiesBeforeTheRegistryIsBack(t *testing.T) {
	giveAWordWithoutTheRegistry(t, func(gateway *localgrid.Node) error { return errors.Join(gateway.Kill(), gateway.Restart()) })
}

func giveAWordWithoutTheRegistry(t *testing.T, meanwhile func(gateway *localgrid.Node) error) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1})
	d := day{apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[0]), g}
	d.kill(t, grid.Registry)
	eventually(t, "the group has taken the word", func() bool {
		running, err := d.TrustDisks(t.Context(), connect.NewRequest(&apiv1.TrustDisksRequest{Group: "0"}))
		if err == nil {
			_, err = d.TrustDisks(t.Context(), connect.NewRequest(&apiv1.TrustDisksRequest{Group: "0", Lives: running.Msg.Lives}))
		}
		return err == nil
	})
	if err := errors.Join(meanwhile(g.Group(grid.Gateways)[0]), g.Group(grid.Registry)[0].Restart()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the audit trail has it", func() bool {
		trail, err := d.Audit(t.Context(), connect.NewRequest(new(apiv1.AuditRequest)))
		return err == nil && slices.ContainsFunc(trail.Msg.Records, func(r *apiv1.AuditRecord) bool { return r.Action == "trust-disks" && r.Subject == "operator" })
	})
}
