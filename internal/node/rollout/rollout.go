// Package rollout is the plan that `meridian rollout` follows to put a running grid on this build.
//
// It is always the newer build, and the grid's nodes can't be mended once they are released. So every decision is made
// here, and they only take single steps and report. It keeps no state: each run begins by asking how far the last one got.
package rollout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/upgrade"
)

const (
	poll           = 100 * time.Millisecond
	requestTimeout = 5 * time.Second
	// outageTimeout is how long the gateways, or the registry, may give no answer.
	outageTimeout = time.Minute
)

// A Tolerance says which nodes a rollout may go on without. They follow once they run, and have the program.
type Tolerance int

const (
	Nobody Tolerance = iota
	Minorities
	MinoritiesAndDeadGroups
)

// ErrTooOld is part of the error for a grid that has nodes which can't switch.
var ErrTooOld = errors.New("too old to switch to another build")

// ErrNotAll is part of the error for nodes that a greater Tolerance might do without.
var ErrNotAll = errors.New("not every node is ready")

// A Rollout is one run.
type Rollout struct {
	API       apiv1connect.GridClient
	Client    client.Config                        // from which API was made
	Sign      func(message []byte) ([]byte, error) // with the authority's key
	Program   program.Sum                          // of this build
	Tolerance Tolerance
	Note      func(format string, args ...any) // tells the operator of progress
	// Tend, if set, is called before each look at the nodes, and may restart those that have died.
	Tend func()

	reached bool            // some gateway has answered
	alive   map[string]bool // the groups of which some node has
}

// A Result describes a rollout that has succeeded.
type Result struct {
	Changed bool     // or else the grid had the program already
	Behind  []string // a line for each node that has yet to serve with it
}

// Run returns when the grid serves with the program.
func (r *Rollout) Run(ctx context.Context) (result Result, err error) {
	view, err := r.look(ctx)
	if err != nil {
		return result, err
	}
	if last := orderIn(view); isUnderWay(view) {
		r.Note("Finishing rollout %d, which has been ordered already.", last.Id)
		if _, err := r.carryOut(ctx, last); err != nil {
			return result, err
		}
		result.Changed = true
		if view, err = r.look(ctx); err != nil {
			return result, err
		}
	}
	needed := r.isNeeded(view.Nodes)
	if !needed { // unless a node that is just starting needs it
		if _, err := r.await(ctx, new(apiv1.RolloutRequest), identityLag, func(c census) (bool, error) {
			needed = r.isNeeded(c.nodes)
			return needed || c.timedOut, nil
		}); err != nil {
			return result, err
		}
	}
	var from versions.Set
	for _, n := range view.Nodes {
		from = slices.MaxFunc([]versions.Set{from, versions.Parse(n.Formats)}, slices.Compare)
	}
	order := upgrade.NewOrder(r.Program.Bytes(), from, formats.Current)
	if slices.Compare(from, formats.Current) > 0 {
		return result, Older(from)
	} else if !needed {
		result.Behind, err = r.awaitSwitch(ctx, order)
		return result, err
	}
	if err := r.stage(ctx); err != nil {
		return result, fmt.Errorf("the grid keeps its program: %w", err)
	}
	if order, err = r.prepare(ctx, order); err != nil {
		undo, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		if _, failure := r.Withdraw(undo); failure != nil {
			return result, fmt.Errorf(`%w. Moves may be held until you run the command again, or "meridian rollout --withdraw"`, err)
		}
		return result, fmt.Errorf("the grid keeps its program: %w", err)
	}
	r.Note("Switching.")
	result.Changed = true
	result.Behind, err = r.carryOut(ctx, order)
	return result, err
}

// isNeeded reports whether some node runs another program, and has no order yet.
func (r *Rollout) isNeeded(nodes []*apiv1.NodeRollout) bool {
	return slices.ContainsFunc(nodes, func(n *apiv1.NodeRollout) bool {
		return n.Program != nil && n.Order == 0 && program.SumOf(n.Program) != r.Program
	})
}

// Older returns the error for a grid whose formats are newer than this build's.
func Older(grid versions.Set) error {
	return fmt.Errorf("nothing was changed: this build (formats %v) is older than the grid (formats %v), and data is not converted back", formats.Current, grid)
}

// Withdraw gives up a rollout that has been prepared, and reports whether there was one.
func (r *Rollout) Withdraw(ctx context.Context) (bool, error) {
	view, err := r.look(ctx)
	switch {
	case err != nil:
		return false, err
	case isUnderWay(view):
		return false, errors.New(`the rollout has been ordered, and can no longer be withdrawn: "meridian rollout" finishes it`)
	case !view.Registry.HoldsMoves:
		return false, nil
	}
	_, err = r.ask(ctx, &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Withdraw{Withdraw: orderIn(view).Id}})
	return true, err
}

// stage has every node rehearse with the program. Only when that has worked are they fenced, which can't be undone.
func (r *Rollout) stage(ctx context.Context) error {
	if err := r.checkNoneTooOld(ctx); err != nil {
		return err
	}
	r.Note("Each node is trying the new program.")
	staging := &apiv1.Staging{Attempt: rand.Uint64(), Program: r.Program.Bytes(), Formats: formats.Current.String()}
	for _, staging.Fence = range []bool{false, true} {
		signed := &apiv1.SignedStaging{Staging: control.Append(nil, staging)}
		var err error
		if signed.Signature, err = r.Sign(signed.Signed()); err != nil {
			return err
		}
		if err := r.awaitStaging(ctx, signed, staging.Fence); err != nil {
			return err
		}
	}
	return nil
}

// checkNoneTooOld looks for the nodes that a fence would cut off while they serve. They ignore a rollout's questions, and answer others.
func (r *Rollout) checkNoneTooOld(ctx context.Context) error {
	old := slices.DeleteFunc(slices.Clone(r.Client.Gateways), func(url string) bool { return !r.gatewayIsTooOld(ctx, url) })
	const looks = 3 // a replica may die, or start, between two questions
	suspected := map[string]int{}
	for look := 0; look == 0 || look < looks && len(suspected) > 0; look++ {
		status, statusErr := retry(ctx, r, r.API.Status, new(apiv1.StatusRequest))
		view, err := r.ask(ctx, new(apiv1.RolloutRequest))
		if err := errors.Join(statusErr, err); err != nil {
			return err
		}
		for _, g := range status.Groups {
			for _, replica := range g.Replicas {
				name := fmt.Sprintf("%s/%d", g.Name, replica.Index)
				if replica.Role == "unreachable" || slices.ContainsFunc(view.Nodes, func(n *apiv1.NodeRollout) bool { return n.Node == name && answered(n) }) {
					continue
				}
				if suspected[name]++; suspected[name] == looks {
					old = append(old, name)
				}
			}
		}
	}
	if slices.Sort(old); len(old) > 0 {
		return fmt.Errorf("these nodes are %w: %s", ErrTooOld, strings.Join(old, ", "))
	}
	return nil
}

func (r *Rollout) gatewayIsTooOld(ctx context.Context, url string) bool {
	config := r.Client
	config.Gateways = []string{url}
	gateway, err := client.New(config)
	if err == nil {
		defer gateway.Close()
		// One that knows the procedure refuses this at once.
		_, err = askOnce(ctx, gateway.Grid().Rollout, &apiv1.RolloutRequest{Step: new(apiv1.RolloutRequest_Prepare)})
	}
	return connect.CodeOf(err) == connect.CodeUnimplemented
}

// carryOut gives a signed order, which the registry may have already, and waits for the nodes to obey it.
func (r *Rollout) carryOut(ctx context.Context, order *upgrade.Order) (behind []string, err error) {
	if _, err = r.ask(ctx, &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Order{Order: control.Append(nil, order)}}); err == nil {
		behind, err = r.awaitSwitch(ctx, order)
	}
	if err != nil {
		return nil, fmt.Errorf("the rollout has not finished, and the command can be run again: %w", err)
	}
	return behind, nil
}

func orderIn(view *apiv1.RolloutResponse) *upgrade.Order {
	order := new(upgrade.Order)
	_ = proto.Unmarshal(view.Registry.GetOrder(), order) // the registry refuses what is left of a bad one
	return order
}

// isUnderWay reports whether the last order has been given, and some running node has yet to obey it.
func isUnderWay(view *apiv1.RolloutResponse) bool {
	order := orderIn(view)
	return view.Registry.Ordered && slices.ContainsFunc(view.Nodes, func(n *apiv1.NodeRollout) bool {
		return order.ChangesFormats() && order.IsFrom(versions.Parse(n.Formats)) || n.Order == order.Id && n.State == apiv1.NodeRollout_STATE_WORKING
	})
}

func obeyed(n *apiv1.NodeRollout, order *upgrade.Order) bool {
	return bytes.Equal(n.Program, order.Program) || order.ChangesFormats() && order.IsTo(versions.Parse(n.Formats))
}

// look returns a view in which the registry has answered, and some node.
func (r *Rollout) look(ctx context.Context) (*apiv1.RolloutResponse, error) {
	for began := time.Now(); ; process.Sleep(ctx, poll) {
		view, err := r.ask(ctx, new(apiv1.RolloutRequest))
		if err != nil || view.Registry != nil && slices.ContainsFunc(view.Nodes, answered) {
			return view, err
		}
		if time.Since(began) > outageTimeout {
			stuck := slices.DeleteFunc(findLaggards(view.Nodes, stagingLag), func(l laggard) bool { return l.Order == 0 })
			return nil, fmt.Errorf(`the registry doesn't answer: see "meridian status", and "A stuck rollout" in docs/runbook.md%s`, indent(describe(stuck)))
		}
	}
}

func (r *Rollout) ask(ctx context.Context, request *apiv1.RolloutRequest) (*apiv1.RolloutResponse, error) {
	view, err := retry(ctx, r, r.API.Rollout, request)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, fmt.Errorf("the grid's gateway is %w", ErrTooOld)
	}
	return view, err
}

type procedure[Q, A any] func(context.Context, *connect.Request[Q]) (*connect.Response[A], error)

// retry rides out the switch of the gateways and the registry. Every step may be repeated.
func retry[Q, A any](ctx context.Context, r *Rollout, call procedure[Q, A], request *Q) (*A, error) {
	for began := time.Now(); ; process.Sleep(ctx, poll) {
		if r.Tend != nil {
			r.Tend()
		}
		answer, err := askOnce(ctx, call, request)
		waitLimit := requestTimeout
		if r.reached = r.reached || err == nil; r.reached {
			waitLimit = outageTimeout
		}
		unknown := slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled}, connect.CodeOf(err))
		if !unknown || ctx.Err() != nil {
			return answer, err
		} else if time.Since(began) > waitLimit {
			return nil, fmt.Errorf("the grid has not answered for %v: %w", waitLimit, err)
		}
	}
}

func askOnce[Q, A any](ctx context.Context, call procedure[Q, A], request *Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := call(ctx, connect.NewRequest(request))
	if err != nil && strings.HasSuffix(err.Error(), "404 Not Found") { // the client calls any answer that isn't the API's a doubt
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	} else if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
