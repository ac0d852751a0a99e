// Package rollout is the plan that `meridian rollout` follows to put a running grid on this build.
//
// It is always the newer build, and the grid's nodes can't be mended once they are released. So every decision is made
// here, and they only take single steps and report. Each run begins by asking how far the last one got. It keeps only what
// the grid can't tell it: see debt.
package rollout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	undoTimeout    = 15 * time.Second // for withdrawing a rollout that has failed, or been interrupted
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

// ErrNotAll is part of the error for nodes that a greater Tolerance might do without.
var ErrNotAll = errors.New("not every node is ready")

// A Rollout is one run.
type Rollout struct {
	API       apiv1connect.GridClient
	Client    client.Config                        // from which API was made
	Sign      func(message []byte) ([]byte, error) // with the authority's key
	Program   program.Sum                          // of this build
	Tolerance Tolerance
	DebtFile  string                           // outlasts the run: see debt
	Note      func(format string, args ...any) // tells the operator of progress
	// Tend, if set, is called before each look at the nodes, and may restart those that have died.
	Tend func()

	running context.Context          // ends with Run or Withdraw
	listed  *apiv1.DirectoryResponse // as of the last look
	choosy  bool                     // API uses only some of the gateways
	reached bool                     // some gateway has answered
	alive   map[string]bool          // the groups of which some node has
}

// A Result describes a rollout that has succeeded.
type Result struct {
	Changed bool     // or else the grid had the program already
	Behind  []string // a line for each node that has yet to serve with it
	// Disputed names the groups that have the program, and don't serve, since no majority of their replicas shares a state.
	Disputed []string
}

// begin returns what ends a run.
func (r *Rollout) begin() (end func()) {
	r.running, end = context.WithCancel(context.Background())
	return end
}

// Run returns when the grid serves with the program, but for Result.Disputed, and nothing is left of any earlier run.
func (r *Rollout) Run(ctx context.Context) (result Result, err error) {
	defer r.begin()()
	if result, err = r.switchAll(ctx); err != nil {
		return result, err
	}
	if result.Disputed, err = r.awaitAgreement(ctx, unreadyTimeout); err != nil {
		return result, fmt.Errorf("the grid has switched, but can't be asked whether its replicas agree, and the command can be run again: %w", err)
	}
	return result, nil
}

func (r *Rollout) switchAll(ctx context.Context) (result Result, err error) {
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
	from := gridFormats(view.Nodes)
	order := upgrade.NewOrder(r.Program.Bytes(), from, formats.Current)
	if slices.Compare(from, formats.Current) > 0 {
		return result, Older(from)
	} else if formats.TooOld(from) {
		return result, fmt.Errorf("nothing was changed: %w", formats.CheckAge("the grid", from))
	} else if !needed {
		if result.Behind, err = r.awaitSwitch(ctx, order); err == nil {
			_, err = r.withdraw(ctx) // the nodes may have got the program in another way, since a run was killed
		}
		return result, err
	}
	if err := r.stage(ctx, from); err != nil {
		return result, fmt.Errorf("the grid keeps its program: %w", err)
	}
	if order, err = r.prepare(ctx, order); err != nil {
		undo, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
		defer cancel()
		if _, failure := r.withdraw(undo); failure != nil {
			return result, fmt.Errorf(`%w. Moves may be held, or stay aborted, until you run the command again, or "meridian rollout --withdraw"`, err)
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

// Withdraw gives up a rollout that has been prepared, and reports whether there was one. The moves that it has aborted start afresh.
func (r *Rollout) Withdraw(ctx context.Context) (bool, error) {
	defer r.begin()()
	if view, err := r.look(ctx); err != nil {
		return false, err
	} else if isUnderWay(view) {
		return false, errors.New(`the rollout has been ordered, and can no longer be withdrawn: "meridian rollout" finishes it`)
	}
	return r.withdraw(ctx)
}

func (r *Rollout) withdraw(ctx context.Context) (prepared bool, err error) {
	view, err := r.look(ctx)
	if err != nil {
		return false, err
	}
	if prepared = view.Registry.HoldsMoves && !view.Registry.Ordered; prepared {
		if _, err := r.ask(ctx, &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Withdraw{Withdraw: orderIn(view).Id}}); err != nil {
			return prepared, err
		}
	}
	return prepared, r.settleDebt(ctx)
}

// stage has every node rehearse with the program. Only when that has worked do they set aside room for the order.
func (r *Rollout) stage(ctx context.Context, from versions.Set) error {
	r.Note("Each node is trying the new program.")
	staging := &apiv1.Staging{Attempt: rand.Uint64(), Program: r.Program.Bytes(), Formats: formats.Current.String()}
	for _, staging.Reserve = range []bool{false, true} {
		signed := &apiv1.SignedStaging{Staging: control.Append(nil, staging)}
		var err error
		if signed.Signature, err = r.Sign(signed.Signed()); err != nil {
			return err
		}
		patience := unreadyTimeout
		if staging.Reserve { // they have been waited for before
			patience = 0
		}
		if err := r.awaitStaging(ctx, signed, from, patience); err != nil {
			return err
		}
	}
	return nil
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

// look returns a view in which the registry serves, and reads its directory.
func (r *Rollout) look(ctx context.Context) (*apiv1.RolloutResponse, error) {
	for began := time.Now(); ; process.Sleep(ctx, poll) {
		view, err := retry(ctx, r, r.API.Rollout, new(apiv1.RolloutRequest))
		if err != nil {
			return nil, tooOld(err)
		}
		from := gridFormats(view.Nodes)
		if slices.ContainsFunc(view.Nodes, func(n *apiv1.NodeRollout) bool { return groupOf(n) == gateways && isStray(n, from) }) && from != nil {
			r.avoidStrayGateways(ctx)
		}
		if view.Registry != nil && from != nil {
			r.listed, err = retry(ctx, r, r.API.Directory, new(apiv1.DirectoryRequest))
			view.Nodes = members(view.Nodes, r.listed)
			return view, err
		}
		if time.Since(began) > outageTimeout {
			stuck := slices.DeleteFunc(findLaggards(view.Nodes, func(n *apiv1.NodeRollout) lag { return stagingLag(n, from) }), func(l laggard) bool { return l.Order == 0 })
			return nil, fmt.Errorf(`the registry doesn't answer: see "meridian status", and "A stuck rollout" in docs/runbook.md%s`, indent(describe(stuck)))
		}
	}
}

func (r *Rollout) ask(ctx context.Context, request *apiv1.RolloutRequest) (*apiv1.RolloutResponse, error) {
	view, err := retry(ctx, r, r.API.Rollout, request)
	if err != nil {
		return nil, tooOld(err)
	}
	view.Nodes = members(view.Nodes, r.listed)
	return view, nil
}

func tooOld(err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("the grid's gateway knows no rollouts: %w", formats.ErrTooOld)
	}
	return err
}
