package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
)

// ordering holds the flags of every command that gives an order.
type ordering struct {
	dryRun bool
	save   string
	noWait bool
	stage  bool
	key    string
	rate   sizeFlag

	intent intent // holds the key that was made up, if that is kept
	warned []string
}

func (o *ordering) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&o.dryRun, "dry-run", false, "move nothing: show bytes, time, each group's load afterwards, and refusals")
	f.StringVar(&o.save, "save", "", "do a dry run, and write its plan to this `file` for \"move --plan\"")
	f.BoolVar(&o.noWait, "no-wait", false, "return as soon as the grid has the order")
	f.StringVar(&o.key, "key", "", "name the order, so that giving it again moves nothing twice")
	f.Var(&o.rate, "rate", "copy at most this many bytes a second for each move, such as 20MiB")
}

func (o *ordering) forecasts() bool { return o.dryRun || o.save != "" }

// orderKey makes up a key if the operator gave none, so that our own resends are safe.
func (o *ordering) orderKey() string { return cmp.Or(o.key, rand.Text()) }

func moveCommand() *cobra.Command {
	var (
		o        ordering
		to, from groupFlag
		busiest  uint32
		planFile string
		back     uint64
	)
	cmd := &cobra.Command{
		Use:   "move {ADDRESS... --to G | --from G --busiest N | --plan FILE | --back ORDER}",
		Short: "Move running services to other groups",
		Long: `Move gives the grid an order, and follows it to the end. The services keep running while
they are copied, and their callers see a short delay and nothing else. An instance of a class
goes with its whole partition.

The grid drives the moves, so this command may be interrupted: "meridian moves" finds
them again, and "meridian cancel" stops them. It fails if a move is refused or aborted;
that service stays where it was.

With --stage the services are only copied. The grid verifies each copy and keeps it fresh,
so that the same move without --stage takes about a second, whatever the service's size.
"meridian cancel" drops a staged copy, and so does any other move, an upgrade or a delete.`,
		Example: `  meridian move visits --to 2
  meridian move ledger --to 2 --stage
  meridian move --from 0 --busiest 50 --dry-run
  meridian move --from 0 --busiest 50 --save relief.toml
  meridian move --plan relief.toml --rate 20MiB --no-wait
  meridian move --back 7`,
		ValidArgsFunction: completeAddresses,
		Args: func(cmd *cobra.Command, args []string) error {
			named, picked := len(args) > 0, from.number != nil || busiest > 0
			switch {
			case countTrue(named, picked, planFile != "", back != 0) != 1:
				return misuse(cmd, errors.New("say what to move, in one way: addresses, --from with --busiest, --plan or --back"))
			case named && to.number == nil:
				return misuse(cmd, errors.New("--to is missing"))
			case picked && (from.number == nil || busiest == 0):
				return misuse(cmd, errors.New("--from and --busiest go together"))
			case !named && !picked && to.number != nil:
				return misuse(cmd, errors.New("--plan and --back say where each service goes: leave out --to"))
			case back != 0 && o.stage:
				return misuse(cmd, errors.New("--back takes no --stage: write its plan with --save, and stage that with --plan"))
			case back != 0 && o.rate != 0:
				return misuse(cmd, errors.New("--back takes no --rate: add --no-wait, and then use \"meridian pace\""))
			}
			return nil
		},
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			switch {
			case back != 0:
				answer, err := ask(ctx, r, r.api.MoveBack, &apiv1.MoveBackRequest{Order: back, Key: o.orderKey(), DryRun: o.forecasts()})
				if err != nil {
					return err
				}
				return o.conclude(ctx, r, answer)
			case planFile != "":
				request, err := o.loadPlan(ctx, r, planFile)
				if err != nil {
					return err
				}
				return o.give(ctx, r, request)
			case busiest > 0:
				goal := &apiv1.PlanRequest_Busiest{Group: *from.number, Count: busiest, To: to.number}
				return o.pursue(ctx, r, &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Busiest_{Busiest: goal}})
			}
			r.notePartitions(ctx, args)
			var request apiv1.OrderRequest
			for _, a := range args {
				request.Moves = append(request.Moves, &apiv1.Placement{Address: a, Group: *to.number})
			}
			return o.give(ctx, r, &request)
		}),
	}
	to.add(cmd, "to", "the destination (with --busiest, the default is the coolest groups)")
	from.add(cmd, "from", "take the busiest services of this group")
	cmd.Flags().Uint32Var(&busiest, "busiest", 0, "how many to take")
	cmd.Flags().StringVar(&planFile, "plan", "", "carry out the plan in this `file`, written by --save or by hand")
	cmd.Flags().Uint64Var(&back, "back", 0, "move the services of this `order` back to where they were")
	// Gains a later move that takes about a second at any size. Off, since the copy takes disk, and a share of each checkpoint, until
	// then. Turn it on for a large service that may have to move in a hurry. See journal/an-autopilot-that-is-ready.md.
	cmd.Flags().BoolVar(&o.stage, "stage", false, "only copy, and keep the copy fresh until the same move is ordered without this")
	o.addFlags(cmd)
	return cmd
}

func countTrue(conditions ...bool) (n int) {
	for _, c := range conditions {
		if c {
			n++
		}
	}
	return n
}

func swapCommand() *cobra.Command {
	var o ordering
	cmd := &cobra.Command{
		Use:   "swap A B",
		Short: "Make two services exchange groups",
		Long: `Swap orders two moves, which are both accepted or both refused. From then on each goes its own way.

If it times out or is interrupted, run it again within a day: it then goes on with the same order,
and doesn't swap them back. To do that from another machine, give both runs one --key.`,
		Example:           "  meridian swap alice bob",
		Args:              arguments("A", "B"),
		ValidArgsFunction: completeAddresses,
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			r.notePartitions(ctx, args)
			return o.give(ctx, r, &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: args[0], B: args[1]}}})
		}),
	}
	o.addFlags(cmd)
	return cmd
}

// pursue has the grid plan for a goal, and orders what it proposes.
func (o *ordering) pursue(ctx context.Context, r *remote, goal *apiv1.PlanRequest) error {
	plan, err := ask(ctx, r, r.api.Plan, goal)
	if err != nil {
		return err
	}
	for _, note := range plan.Notes {
		r.note("%s", note)
	}
	if !o.forecasts() { // which shows them itself
		o.warn(r, plan.GetForecast().GetWarnings())
	}
	return o.give(ctx, r, &apiv1.OrderRequest{Moves: plan.Moves, KeepOthers: plan.KeepOthers, Goal: goalName(goal)})
}

// warn says each thing once, though both a plan and its order may bring it.
func (o *ordering) warn(r *remote, warnings []string) {
	for _, warning := range warnings {
		if !slices.Contains(o.warned, warning) {
			o.warned = append(o.warned, warning)
			r.note("Warning: %s.", warning)
		}
	}
}

// goalName lets the grid tell a repeat of an order whose moves are chosen afresh each time.
func goalName(goal message) string {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(goal)
	return fmt.Sprintf("%s %.16x", proto.MessageName(goal), sha256.Sum256(encoded))
}

// give sends an order, or its dry run, and sees it through.
func (o *ordering) give(ctx context.Context, r *remote, request *apiv1.OrderRequest) error {
	asked := proto.CloneOf(request)
	o.keepKey(r, request)
	answer, err := o.send(ctx, r, request)
	if err == nil && o.intent != "" && answer.Repeated {
		if stale, err := overtaken(ctx, r, answer); err != nil {
			return err
		} else if stale {
			r.note("Its services have moved since, so this is a new order after all.")
			if err := o.intent.end(); err != nil {
				return err
			}
			o.key = ""
			return o.give(ctx, r, asked)
		}
	}
	if code := connect.CodeOf(err); mayHaveHappened(err) || refusedByProxy(err) || code == connect.CodeUnauthenticated || code == connect.CodeInternal {
		return err
	} else if err != nil { // which would be the answer to its key from now on
		return errors.Join(err, o.intent.end())
	}
	return o.conclude(ctx, r, answer)
}

// overtaken reports whether a service has left the group to which an order has moved it.
func overtaken(ctx context.Context, r *remote, order *apiv1.OrderResponse) (bool, error) {
	for _, m := range order.Moves {
		if m.Phase != apiv1.Phase_PHASE_DONE {
			continue
		}
		now, err := ask(ctx, r, r.api.Where, &apiv1.WhereRequest{Address: m.Address})
		if connect.CodeOf(err) == connect.CodeNotFound || err == nil && now.Group != m.Destination {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// keepKey is for an order that doesn't name where its services end up, so that giving it again would swap them back, or move
// further ones. A run that hasn't seen the order end leaves its key for the next.
func (o *ordering) keepKey(r *remote, request *apiv1.OrderRequest) {
	if o.key != "" || o.forecasts() || len(request.Swaps) == 0 && request.Goal == "" {
		return
	}
	o.intent = intentIn(r.dir, r.config.Gateways, cmp.Or(request.Goal, goalName(request)), int64(o.rate), o.stage)
	if o.key = o.intent.recall(); o.key != "" {
		r.note(goingOn)
	} else if len(request.Moves)+len(request.Swaps) > 0 {
		o.key = rand.Text()
		if err := o.intent.begin(o.key); err != nil {
			r.note("If you run this again, add --key %s. It could not be saved: %v", o.key, err)
			o.intent = ""
		}
	}
}

func (o *ordering) send(ctx context.Context, r *remote, request *apiv1.OrderRequest) (*apiv1.OrderResponse, error) {
	// An order with no moves may still have an earlier one with its key to report on, or older ones to shut out.
	if len(request.Moves)+len(request.Swaps) == 0 && (o.key == "" && !request.KeepOthers || o.forecasts()) {
		return &apiv1.OrderResponse{}, nil
	}
	request.Key, request.DryRun, request.BytesPerSecond = o.orderKey(), o.forecasts(), int64(o.rate)
	request.Stage = o.stage
	answer, err := ask(ctx, r, r.api.Order, request)
	if mayHaveHappened(err) && r.reached.Load() && !request.DryRun {
		return nil, advise(err, "To give the order again with no risk of moving anything twice, add --key %s", request.Key)
	}
	return answer, err
}

// conclude prints a dry run, or follows an order and prints how it ended.
func (o *ordering) conclude(ctx context.Context, r *remote, answer *apiv1.OrderResponse) error {
	if o.forecasts() {
		return o.showForecast(r, answer)
	}
	if answer.Repeated && answer.Order != 0 && len(answer.Moves) == 0 {
		if err := o.intent.end(); err != nil {
			return err
		}
		return advise(fmt.Errorf("this order was given before, as number %d, and how its moves ended is no longer kept", answer.Order),
			`Nothing was moved now. "meridian where" says where a service is.`)
	}
	if err := o.await(ctx, r, answer); err != nil {
		return err
	}
	if err := o.intent.endUnless(r.print(answer, func(w io.Writer) { writeOutcome(w, answer) })); err != nil {
		return err
	}
	return failures(answer)
}

// await brings an order's moves up to their ends, unless the operator won't wait.
func (o *ordering) await(ctx context.Context, r *remote, answer *apiv1.OrderResponse) error {
	o.warn(r, answer.Warnings)
	if answer.Repeated && o.key != "" {
		r.note("The grid already has this order, as number %d.", answer.Order)
	}
	if o.noWait || len(answer.Moves) == 0 {
		return nil
	}
	filter := &apiv1.ListMovesRequest{Order: answer.Order}
	if o.stage { // what was staged already is of an earlier order
		filter = &apiv1.ListMovesRequest{Ids: idsOf(answer.Moves)}
	}
	moves, err := follow(ctx, r, filter)
	if err != nil {
		return advise(err, "The grid goes on with the order. Follow it with \"meridian moves --order %d --wait\",\n"+
			"or stop it with \"meridian cancel --order %[1]d\".", cmp.Or(answer.Order, answer.Moves[0].Order))
	}
	answer.Moves = moves
	return nil
}

func idsOf(moves []*apiv1.Move) (ids []uint64) {
	for _, m := range moves {
		ids = append(ids, m.Id)
	}
	return ids
}

func writeOutcome(w io.Writer, answer *apiv1.OrderResponse) {
	if len(answer.Moves) == 0 {
		if len(answer.Refusals) == 0 {
			fmt.Fprintln(w, "Nothing to move.")
		}
		return
	}
	order := cmp.Or(answer.Order, answer.Moves[0].Order)
	writeMoves(w, answer.Moves[:min(len(answer.Moves), listedMoves)])
	if rest := len(answer.Moves) - listedMoves; rest > 0 {
		fmt.Fprintf(w, "and %d more: \"meridian moves --order %d\" lists them all.\n", rest, order)
	}
	t := tally(answer.Moves)
	if t.atRest < len(answer.Moves) {
		fmt.Fprintf(w, "Order %d is under way. Follow it with \"meridian moves --order %[1]d --wait\".\n", order)
		return
	}
	if t.ready > 0 {
		fmt.Fprintf(w, "Order %d: %s, with %s. Give the same order without --stage to finish it, or drop it with \"meridian cancel\".\n", order, t.phasesText(), sizeText(t.bytes))
		return
	}
	fmt.Fprintf(w, "Order %d: %s in %s", order, t.phasesText(), durationText(t.last.Sub(t.first)))
	if t.freezeUnknown {
		fmt.Fprintf(w, "; %s moved; a source has yet to report its freeze", sizeText(t.moved))
	} else if t.phases[apiv1.Phase_PHASE_DONE] > 0 {
		fmt.Fprintf(w, "; %s moved; the longest freeze was %s", sizeText(t.moved), durationText(t.freeze))
	}
	fmt.Fprintln(w, ".")
}

// failures is an error that lists what was refused or aborted, or nil.
func failures(answer *apiv1.OrderResponse) error {
	reasons := refusalTexts(answer.Refusals)
	for _, m := range answer.Moves {
		if m.Phase == apiv1.Phase_PHASE_ABORTED {
			reasons = append(reasons, fmt.Sprintf("move %d of %s was aborted: %s", m.Id, m.Address, m.AbortReason))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return advise(errorOf(reasons), "A service whose move is refused or aborted keeps running where it was.")
}

func refusalTexts(refusals []*apiv1.Refusal) (texts []string) {
	for _, r := range refusals {
		subject := r.Address
		if r.Move != 0 {
			subject = fmt.Sprint("move ", r.Move)
		}
		texts = append(texts, fmt.Sprintf("refused for %s: %s", subject, r.Reason))
	}
	return texts
}

// errorOf joins the first few reasons, one to a line. It is nil if there are none.
func errorOf(reasons []string) error {
	var errs []error
	for i, reason := range reasons {
		if i == listedMoves {
			errs = append(errs, fmt.Errorf("and %d more, which --json lists", len(reasons)-i))
			break
		}
		errs = append(errs, errors.New(printable(reason)))
	}
	return errors.Join(errs...)
}
