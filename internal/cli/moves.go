package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/rollout"
)

func movesCommand() *cobra.Command {
	var filter apiv1.ListMovesRequest
	var wait bool
	cmd := &cobra.Command{
		Use:   "moves [ID]",
		Short: "List moves, or show one with its timeline, receipt and longest wait",
		Long: `Moves shows each move's phase, bytes, rate, time left and what it waits for.

  queued      it waits for room, or for the destination to compile the code
  copying     the state is copied, while the service runs
  staging     the same, for a move that stops at the copy ("move --stage")
  staged      that copy is verified and kept fresh, until the move is ordered
  following   what has changed meanwhile is sent
  frozen      calls wait, while the last changes are sent
  committed   the destination runs the service: too late to cancel
  done        the destination's replicas have checked the state
  aborted     the service is still on its source, and nothing was lost`,
		Example: `  meridian moves --active
  meridian moves 12
  meridian moves --order 3 --wait`,
		Args:              arguments("[ID]"),
		ValidArgsFunction: completeFirst(completeMoves(false)),
		RunE: online(func(ctx context.Context, r *remote, args []string) (err error) {
			if filter.Ids, err = parseMoves(args); err != nil {
				return err
			}
			if len(args) == 0 && filter.Order == 0 && !filter.Active && filter.Limit == 0 {
				filter.Limit = 50
			}
			list, err := ask(ctx, r, r.api.ListMoves, &filter)
			if err != nil {
				return err
			}
			if len(list.Moves) == 0 && !filter.Active && (len(args) > 0 || filter.Order != 0) {
				return advise(errors.New("the registry has no record of that"), `"meridian moves" lists the newest moves and their orders.`)
			}
			if wait && len(list.Moves) > 0 {
				return awaitMoves(ctx, r, list, len(args) > 0)
			}
			return showMoves(ctx, r, list, len(args) > 0)
		}),
	}
	cmd.Flags().Uint64Var(&filter.Order, "order", 0, "only the moves of this order")
	cmd.Flags().BoolVar(&filter.Active, "active", false, "only moves that have not ended")
	cmd.Flags().Uint32Var(&filter.Limit, "limit", 0, "list at most this many (default: the newest 50, or all that a filter picks)")
	cmd.Flags().BoolVar(&wait, "wait", false, "show progress until these moves have ended or are staged, and fail if one was aborted")
	return cmd
}

func awaitMoves(ctx context.Context, r *remote, list *apiv1.ListMovesResponse, single bool) (err error) {
	if list.Moves, err = follow(ctx, r, &apiv1.ListMovesRequest{Ids: idsOf(list.Moves)}); err != nil {
		return err
	}
	return errors.Join(showMoves(ctx, r, list, single), failures(&apiv1.OrderResponse{Moves: list.Moves}))
}

func showMoves(ctx context.Context, r *remote, list *apiv1.ListMovesResponse, single bool) error {
	if single && len(list.Moves) == 1 {
		return showMove(ctx, r, list.Moves[0])
	}
	if list.More {
		defer r.note("There are more: raise --limit, or use --order or --active.")
	}
	return r.print(list, func(w io.Writer) { writeMoves(w, list.Moves) })
}

func writeMoves(w io.Writer, moves []*apiv1.Move) {
	if len(moves) == 0 {
		fmt.Fprintln(w, "No moves.")
		return
	}
	t := newTable(w, "MOVE", "ORDER", "SERVICE", "GROUPS", "PHASE", "STATE", "")
	for _, m := range moves {
		t.row(m.Id, m.Order, m.Address, routeText(m), m.Word(), copiedText(m), moveNotes(m))
	}
	t.flush()
}

func routeText(m *apiv1.Move) string { return fmt.Sprintf("%d → %d", m.Source, m.Destination) }

func copiedText(m *apiv1.Move) string {
	switch {
	case m.Receipt != nil:
		return sizeText(m.Receipt.Bytes)
	case m.AtRest() || m.Phase == apiv1.Phase_PHASE_QUEUED:
		return sizeText(m.Bytes)
	}
	return sizeText(copied(m)) + " of " + sizeText(m.Bytes)
}

func moveNotes(m *apiv1.Move) (notes phrases) {
	freeze := m.Receipt.GetFreeze()
	notes.addIf(m.AbortReason != "", "%s", m.AbortReason)
	notes.addIf(freeze != nil, "frozen for %s", durationText(freeze.AsDuration()))
	if ended(m) {
		notes.addIf(m.Slowed, "it slowed its service")
		return notes
	}
	notes.addIf(m.Staged && m.ByAutopilot, "by the autopilot")
	notes.addIf(m.Paused, "paused")
	notes.addIf(m.BytesPerSecond > 0, "%s/s", sizeText(m.BytesPerSecond))
	notes.addIf(m.TimeLeft != nil, "%s left", durationText(m.TimeLeft.AsDuration()))
	notes.addIf(m.RateLimit > 0, "held to %s/s", sizeText(m.RateLimit))
	notes.addIf(m.Slowed, "its service is slowed")
	notes.addIf(m.WaitingFor != "" && m.TimeLeft == nil, "waiting for %s", m.WaitingFor)
	return notes
}

func writeMove(w io.Writer, m *apiv1.Move) {
	writeMoves(w, []*apiv1.Move{m})
	fmt.Fprintln(w, "\nTimeline")
	t := newTable(w)
	for _, step := range m.Timeline {
		at := step.At.AsTime()
		t.row("  "+word(step.Phase), at.Local().Format(time.DateTime+".000"), "+"+durationText(at.Sub(m.Timeline[0].At.AsTime())))
	}
	t.flush()
	if m.OrderedAt != nil {
		fmt.Fprintf(w, "  Order %d staged it. Order %d, to finish it, came at %s.\n", m.StagedOrder, m.Order, m.OrderedAt.AsTime().Local().Format(time.DateTime+".000"))
	}
	if r := m.Receipt; r != nil {
		fmt.Fprintln(w, "\nReceipt")
		t = newTable(w)
		t.row("  state", fmt.Sprintf("%s, %s bytes, digest %s", counted(int(r.Keys), "key"), countText(float64(r.Bytes)), digestText(r.Digest)))
		t.row("  frozen", fmt.Sprintf("at entry %d of group %d's log", r.SourceIndex, m.Source))
		t.row("  saved", fmt.Sprintf("at entry %d of group %d's log", r.DestinationIndex, m.Destination))
		t.row("  committed", fmt.Sprintf("at table version %d, as epoch %d", r.Version, r.Epoch))
		if r.Freeze != nil {
			t.row("  mirror", durationText(r.Mirror.AsDuration()))
			t.row("  freeze", durationText(r.Freeze.AsDuration()))
		}
		t.flush()
	}
}

// steering is the shape of the commands that act on moves by number or by order.
func steering(cmd *cobra.Command, steer func(ctx context.Context, r *remote, ids []uint64, order uint64) (steered, error)) *cobra.Command {
	var order uint64
	cmd.Flags().Uint64Var(&order, "order", 0, "all the moves of this order")
	cmd.ValidArgsFunction = completeMoves(true)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (order == 0) {
			return misuse(cmd, errors.New("give the moves' numbers, or --order"))
		}
		return nil
	}
	cmd.RunE = online(func(ctx context.Context, r *remote, args []string) error {
		ids, err := parseMoves(args)
		if err != nil {
			return err
		}
		answer, err := steer(ctx, r, ids, order)
		if err != nil {
			return err
		}
		if err := r.print(answer, func(w io.Writer) { writeMoves(w, answer.GetMoves()) }); err != nil {
			return err
		}
		refused := errorOf(refusalTexts(answer.GetRefusals()))
		if refused == nil && len(answer.GetMoves()) == 0 {
			refused = fmt.Errorf("too late: every move of order %d has ended", order)
		}
		if refused != nil {
			return advise(refused, `"meridian moves" shows where each stands, and "meridian move --back ORDER" undoes those that are done.`)
		}
		return nil
	})
	return cmd
}

// steered is the answer to a Cancel or a Steer.
type steered interface {
	message
	GetMoves() []*apiv1.Move
	GetRefusals() []*apiv1.Refusal
}

func cancelCommand() *cobra.Command {
	return steering(&cobra.Command{
		Use:     "cancel {ID... | --order N}",
		Short:   "Abort moves that have not been committed",
		Long:    "Cancel aborts moves. Each service goes on where it was, and the partial copy is freed.",
		Example: "  meridian cancel 12 13\n  meridian cancel --order 3",
	}, func(ctx context.Context, r *remote, ids []uint64, order uint64) (steered, error) {
		answer, err := ask(ctx, r, r.api.Cancel, &apiv1.CancelRequest{Ids: ids, Order: order})
		for _, m := range answer.GetMoves() {
			if rollout.HasAborted(m) { // the registry doesn't know which order takes its place
				answer.Refusals = append(answer.Refusals, &apiv1.Refusal{Address: m.Address, Move: m.Id,
					Reason: "a rollout has aborted it, and orders it again under a new number unless it was paused: cancel that move"})
			}
		}
		return answer, err
	})
}

func pauseCommand() *cobra.Command {
	return steering(&cobra.Command{
		Use:   "pause {ID... | --order N}",
		Short: "Hold moves where they are, while their services run on",
		Long: "Pause stops copying. A paused move keeps its place and what it has copied, and doesn't freeze its service.\n" +
			"Other moves may use its room meanwhile, and it waits for that when it is resumed. If its source has frozen\n" +
			"the service in the instant before it hears of the pause, the move is aborted, and the service stays.\n" +
			"If the destination loses a replica that had the copy, another one fetches it despite the pause, or the move is aborted.",
		Example: "  meridian pause --order 3",
	}, func(ctx context.Context, r *remote, ids []uint64, order uint64) (steered, error) {
		return ask(ctx, r, r.api.Steer, &apiv1.SteerRequest{Ids: ids, Order: order, Paused: new(true)})
	})
}

func resumeCommand() *cobra.Command {
	return steering(&cobra.Command{
		Use:     "resume {ID... | --order N}",
		Short:   "Let paused moves go on",
		Example: "  meridian resume --order 3",
	}, func(ctx context.Context, r *remote, ids []uint64, order uint64) (steered, error) {
		return ask(ctx, r, r.api.Steer, &apiv1.SteerRequest{Ids: ids, Order: order, Paused: new(false)})
	})
}

func paceCommand() *cobra.Command {
	var rate sizeFlag
	cmd := steering(&cobra.Command{
		Use:     "pace {ID... | --order N} --rate SIZE",
		Short:   "Change the copy rate of moves while they run",
		Example: "  meridian pace --order 3 --rate 200MiB",
	}, func(ctx context.Context, r *remote, ids []uint64, order uint64) (steered, error) {
		return ask(ctx, r, r.api.Steer, &apiv1.SteerRequest{Ids: ids, Order: order, BytesPerSecond: new(int64(rate))})
	})
	cmd.Flags().Var(&rate, "rate", "bytes a second for each move; 0 is the replicas' default")
	cobra.CheckErr(cmd.MarkFlagRequired("rate"))
	return cmd
}
