package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/provision"
)

func rebalanceCommand() *cobra.Command {
	var (
		o        ordering
		goal     apiv1.PlanRequest_Rebalance
		maxBytes sizeFlag
		apply    bool
		even     string
	)
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Propose the cheapest moves that cool the hot groups",
		Long: `Rebalance looks for the services that have the most load for the fewest bytes, and for
groups with room for them. It leaves pinned services alone. Without --apply it moves nothing.

With --even it fills the groups that have less than the others, such as a new one, though none is hot.`,
		Example: `  meridian rebalance
  meridian rebalance --hot 0.5 --max-bytes 1GiB --apply
  meridian rebalance --even services --apply`,
		Args: cobra.MatchAll(arguments(), aboveZero("hot", "max-moves", "max-bytes")),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			o.dryRun = !apply
			goal.MaxBytes = int64(maxBytes)
			goal.Even = apiv1.PlanRequest_Even(apiv1.PlanRequest_Even_value["EVEN_"+strings.ToUpper(strings.TrimSpace(even))])
			if r.cmd.Flags().Changed("even") && goal.Even == apiv1.PlanRequest_EVEN_UNSPECIFIED {
				return misuse(r.cmd, fmt.Errorf("--even takes load, services or bytes, not %.40q", even))
			}
			err := o.pursue(ctx, r, &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Rebalance_{Rebalance: &goal}})
			if err == nil && !apply && o.save == "" && !r.json {
				r.note("This is a proposal: --apply carries it out, and --save FILE keeps it for review.")
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&apply, "apply", false, "carry the moves out")
	cmd.Flags().Float64Var(&goal.Hot, "hot", 0.75, "a group is hot if it uses more than this share of its time, or of its log's bandwidth")
	cmd.Flags().StringVar(&even, "even", "", "even the groups out by load, services or bytes")
	cmd.Flags().Uint32Var(&goal.MaxMoves, "max-moves", 0, "propose at most this many moves")
	cmd.Flags().Var(&maxBytes, "max-bytes", "propose at most this much copying")
	o.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("apply", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("apply", "save")
	return cmd
}

func drainCommand() *cobra.Command {
	var o ordering
	var undo bool
	cmd := &cobra.Command{
		Use:   "drain GROUP",
		Short: "Empty a group, and say when it is safe to retire",
		Long: `Drain stops a group from taking services, and moves those that it has, pinned or not, to
the others. It then waits until the group holds no call and no other group needs it.
It may be interrupted and run again.`,
		Example: `  meridian drain 2 --dry-run
  meridian drain 2 && meridian retire 2
  meridian drain 2 --undo`,
		Args:              arguments("GROUP"),
		ValidArgsFunction: completeFirst(completeGroups),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			group, err := parseGroup(args[0])
			switch {
			case err != nil:
				return err
			case o.forecasts():
				return o.pursue(ctx, r, &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Drain{Drain: group}})
			case !undo:
				return o.drain(ctx, r, group)
			}
			state, err := ask(ctx, r, r.api.Drain, &apiv1.DrainRequest{Group: group, Undo: true})
			if err != nil {
				return err
			}
			if state.Cancelled > 0 {
				return r.say(state, "Group %d takes services again. Cancelled %s; the services that have left stay where they are.", group, counted(int(state.Cancelled), "move"))
			}
			return r.say(state, "Group %d takes services again.", group)
		}),
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "let the group take services again, and cancel the drain's moves that are not committed")
	o.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("undo", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("undo", "save")
	return cmd
}

// drain may need several orders, as services that were on their way to the group still arrive.
func (o *ordering) drain(ctx context.Context, r *remote, group uint32) error {
	poll, err := asOfNow(ctx, r, r.api.Drain)
	if err != nil {
		return err
	}
	said := time.Now()
	for {
		state, err := ask(ctx, r, poll, &apiv1.DrainRequest{Group: group})
		if err != nil && strings.Contains(err.Error(), "has overtaken this one") {
			return advise(fmt.Errorf("the drain of group %d has been undone", group), `"meridian audit" shows by whom.`)
		} else if err != nil {
			return err
		}
		if state.Safe {
			return r.say(state, "Group %d is empty, and safe to retire: \"meridian retire %[1]d\".", group)
		}
		moves := state.Plan.GetMoves()
		if len(moves) > 0 {
			o.warn(r, state.Plan.GetForecast().GetWarnings())
			if err := o.drainSome(ctx, r, group, moves); err != nil {
				return advise(err, "Group %d is still draining. Run \"meridian drain %[1]d\" again, or give up with --undo.", group)
			}
		}
		if o.noWait {
			return r.say(state, "Group %d is draining. \"meridian drain %[1]d\" says when it is safe to retire.", group)
		}
		if len(moves) == 0 && time.Since(said) > linePause {
			said = time.Now()
			r.note("Waiting for %s", phrases(append(state.WaitingFor, state.Plan.GetNotes()...)))
		}
		if err := pause(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

func (o *ordering) drainSome(ctx context.Context, r *remote, group uint32, moves []*apiv1.Placement) error {
	answer, err := o.send(ctx, r, &apiv1.OrderRequest{Moves: moves, Goal: goalName(&apiv1.DrainRequest{Group: group})})
	if err != nil {
		return err
	}
	if err := o.await(ctx, r, answer); err != nil {
		return err
	}
	o.key = "" // it has named this order, and can't name the next
	if !r.json {
		writeOutcome(r.out, answer)
	}
	return failures(answer)
}

func retireCommand() *cobra.Command {
	var dead, erased bool
	cmd := &cobra.Command{
		Use:   "retire GROUP",
		Short: "Take a drained group, or a dead one, out of the grid for good",
		Long: `Retire is refused until "meridian drain" says that it is safe. Afterwards the group's
replicas stop by themselves, and refuse to start again. It needs the authority's key,
which is in the grid's folder: see --dir.

A group that is down can't be drained. If it owns no service and won't come back, --dead
retires it anyway. It may still have held calls between services that had moved off it.
Each of those is then rejected if it has not run, and otherwise gets its outcome from the
callee. It ends as "lost" only if the callee was destroyed too. None runs twice.
The command returns after about 20 s, when no group or gateway would take the dead group's
answers. If the group can be brought back, do that instead.

It is refused if too few groups are left to tell every gateway of the retirement. Then erase
the machines of all groups that are gone and of all replaced gateways, and add --erased.
If one of them does run again, calls can be answered from stale copies.`,
		Example: `  meridian drain 2 && meridian retire 2
  meridian retire 2 --dead`,
		Args:              arguments("GROUP"),
		ValidArgsFunction: completeFirst(completeGroups),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			group, err := parseGroup(args[0])
			if err != nil {
				return err
			}
			q, err := signRetirement(r.cmd, &apiv1.RetireGroupRequest{Group: group, Dead: dead, Erased: erased})
			if err != nil {
				return err
			}
			answer, err := r.retire(ctx, q)
			if err != nil {
				return err
			}
			return r.say(answer, "Group %d is retired. Take its machines out of service, and out of Prometheus's targets.", group)
		}),
	}
	// Gains a way to retire a group that can't be drained; its check costs 11 s, and the gain was not measured. Off, since the
	// outcomes that only that group held are then given up. Turn it on only if the group is down for good. See
	// journal/retiring-a-dead-group.md and journal/bugs/L34-a-retired-group-answers.md.
	cmd.Flags().BoolVar(&dead, "dead", false, "the group is down for good, and owns no service")
	// Gains a way to retire a dead group when too few others are left to warn the gateways off it; that was not measured. Off,
	// since a machine that did run again could answer from stale state. Turn it on only when their disks are erased. See
	// journal/bugs/L34-a-retired-group-answers.md.
	cmd.Flags().BoolVar(&erased, "erased", false, "with --dead: no machine that is gone will ever run again")
	return cmd
}

// retire shows the grid a request's signature only once it would grant the request.
func (r *remote) retire(ctx context.Context, q *apiv1.RetireGroupRequest) (*apiv1.RetireGroupResponse, error) {
	unsigned := proto.CloneOf(q)
	unsigned.Signature = nil
	if answer, err := ask(ctx, r, r.api.RetireGroup, unsigned); !provision.OnlyLacksSignature(err) {
		return answer, err
	}
	return ask(ctx, r, r.api.RetireGroup, q)
}

func signRetirement(cmd *cobra.Command, q *apiv1.RetireGroupRequest) (*apiv1.RetireGroupRequest, error) {
	q, err := provision.SignRetirement(gridDir(cmd), q)
	if err != nil {
		return nil, fmt.Errorf("the grid's authority must sign a retirement, and %w", err)
	}
	return q, nil
}

func pinCommand() *cobra.Command {
	return pinning(true, "pinned", &cobra.Command{
		Use:     "pin ADDRESS...",
		Short:   "Keep services out of rebalancing and the autopilot",
		Long:    "A pinned service moves only if an order names it, or its group is drained.",
		Example: "  meridian pin ledger",
	})
}

func unpinCommand() *cobra.Command {
	return pinning(false, "unpinned", &cobra.Command{
		Use:     "unpin ADDRESS...",
		Short:   "Let pinned services be rebalanced again",
		Example: "  meridian unpin ledger",
	})
}

func pinning(pinned bool, done string, cmd *cobra.Command) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = arguments("ADDRESS..."), completeAddresses
	cmd.RunE = online(func(ctx context.Context, r *remote, args []string) error {
		answer, err := ask(ctx, r, r.api.Pin, &apiv1.PinRequest{Addresses: args, Pinned: pinned})
		if err != nil {
			return err
		}
		return r.say(answer, "%s %s.", counted(len(args), "service"), done)
	})
	return cmd
}

func autopilotCommand() *cobra.Command {
	var (
		hot            float64
		moves          uint32
		bytes, staged  sizeFlag
		coolDown, rest time.Duration
	)
	cmd := &cobra.Command{
		Use:   "autopilot [on|off]",
		Short: "Rebalance unattended, within a budget",
		Long: `The autopilot gives the orders that "meridian rebalance" would propose, when a group is
overloaded or stays hot. It stages the large, busy services of a group that is only warm,
so that it can move them within a second. It is off until it is turned on.

With no argument or flag, this shows its settings and what it has spent;
"meridian audit" lists its orders.`,
		Example: `  meridian autopilot on --moves-per-hour 200 --bytes-per-hour 10GiB
  meridian autopilot off`,
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(arguments("[on|off]"), cobra.OnlyValidArgs),
		RunE: online(func(ctx context.Context, r *remote, args []string) (err error) {
			change := &apiv1.SetAutopilotRequest{
				Hot:          ifGiven(r, "hot", &hot),
				MovesPerHour: ifGiven(r, "moves-per-hour", &moves),
				BytesPerHour: ifGiven(r, "bytes-per-hour", new(int64(bytes))),
				StagedBytes:  ifGiven(r, "staged-bytes", new(int64(staged))),
				CoolDown:     ifGiven(r, "cool-down", durationpb.New(coolDown)),
				Rest:         ifGiven(r, "rest", durationpb.New(rest)),
			}
			if len(args) > 0 {
				change.On = new(args[0] == "on")
			}
			var pilot *apiv1.Autopilot
			if proto.Size(change) == 0 {
				pilot, err = ask(ctx, r, r.api.GetAutopilot, &apiv1.GetAutopilotRequest{})
			} else {
				pilot, err = ask(ctx, r, r.api.SetAutopilot, change)
			}
			if err != nil {
				return err
			}
			return r.print(pilot, func(w io.Writer) { writeAutopilot(w, pilot) })
		}),
	}
	f := cmd.Flags()
	f.Float64Var(&hot, "hot", 0, "relieve a group that stays busy for more than this share of its time")
	f.Uint32Var(&moves, "moves-per-hour", 0, "order at most this many moves in any hour")
	f.Var(&bytes, "bytes-per-hour", "and at most this much copying")
	f.Var(&staged, "staged-bytes", "keep at most this much of one group staged; 0 stages nothing")
	f.DurationVar(&coolDown, "cool-down", 0, "leave a group alone for this long after its moves have ended")
	f.DurationVar(&rest, "rest", 0, "leave a service alone for this long after it has moved")
	return cmd
}

// ifGiven returns value if the flag is on the command line, and otherwise nil.
func ifGiven[T any](r *remote, flag string, value *T) *T {
	if r.cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

func writeAutopilot(w io.Writer, a *apiv1.Autopilot) {
	t := newTable(w)
	t.row("autopilot", onOff(a.On))
	t.row("hot", "above "+percentText(a.Hot))
	t.row("last hour", fmt.Sprintf("%d of %d moves, %s of %s", a.MovesSpent, a.MovesPerHour, sizeText(a.BytesSpent), sizeText(a.BytesPerHour)))
	t.row("staged", "up to "+sizeText(a.GetStagedBytes())+" of each warm group")
	t.row("cool-down", durationText(a.CoolDown.AsDuration())+" between orders for one group")
	t.row("rest", durationText(a.Rest.AsDuration())+" between moves of one service")
	if a.LastOrder != 0 {
		t.row("last order", fmt.Sprintf("%d, at %s", a.LastOrder, timeText(a.LastOrderAt.AsTime())))
	}
	t.flush()
}
