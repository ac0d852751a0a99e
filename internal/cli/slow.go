package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/tracing/timeline"
)

func slowCommand() *cobra.Command {
	var last time.Duration
	var limit uint32
	cmd := &cobra.Command{
		Use:   "slow ADDRESS",
		Short: "Show a service's slowest recent calls, and where their time went",
		Long: `Slow shows the slowest calls to and from a service, and divides each wait among the
stages and nodes where it was spent. It knows the clients' calls that went through this
gateway, and a sample of the calls between services. The time for which a service defers
its reply is no wait. docs/stalls.md describes the stages.`,
		Example: `  meridian slow visits
  meridian slow visits --last 10m --limit 5`,
		Args:              arguments("ADDRESS"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			request := &apiv1.SlowCallsRequest{Address: args[0], Limit: limit, Period: &apiv1.SlowCallsRequest_Last{Last: durationpb.New(last)}}
			slow, err := ask(ctx, r, r.api.SlowCalls, request)
			if err != nil {
				return err
			}
			return r.print(slow, func(w io.Writer) { writeSlowCalls(w, slow, "") })
		}),
	}
	cmd.Flags().DurationVar(&last, "last", time.Minute, "how far to look back")
	cmd.Flags().Uint32Var(&limit, "limit", 3, "show at most this many calls")
	return cmd
}

// showMove prints one move, with the longest wait that the grid saw for its service. The move is shown even
// if that can't be had.
func showMove(ctx context.Context, r *remote, m *apiv1.Move) error {
	slow, err := askOnce(ctx, r, r.api.SlowCalls, &apiv1.SlowCallsRequest{Limit: 1, Period: &apiv1.SlowCallsRequest_Move{Move: m.Id}})
	if err != nil {
		defer r.note("Its longest wait is not known: %s", reason(err))
	}
	if r.json {
		object := plain(m).(map[string]any)
		if object["longest_wait"] = nil; len(slow.GetCalls()) > 0 {
			object["longest_wait"] = plain(slow.Calls[0])
		}
		return printJSON(r.out, object)
	}
	return r.print(m, func(w io.Writer) {
		if writeMove(w, m); slow != nil {
			fmt.Fprintln(w, "\nLongest wait")
			writeSlowCalls(w, slow, "  ")
		}
	})
}

func writeSlowCalls(w io.Writer, slow *apiv1.SlowCallsResponse, indent string) {
	if len(slow.Calls) == 0 {
		fmt.Fprintf(w, "%sNo call on record waited %s or more.\n", indent, durationText(timeline.SlowWait))
	}
	for i, call := range slow.Calls {
		if i > 0 {
			fmt.Fprintln(w)
		}
		writeExplanation(w, call, indent)
	}
	if slow.RememberedFrom != nil {
		fmt.Fprintf(w, "%sSome nodes have forgotten the calls before %s.\n", indent, timeText(slow.RememberedFrom.AsTime()))
	}
}

// smallestShare is the part of a wait below which a cause is only counted among the rest.
const smallestShare = 0.03

func writeExplanation(w io.Writer, e *apiv1.Explanation, indent string) {
	waiter, wait := fmt.Sprintf("from %s to %s", cmp.Or(e.Caller, "a client"), e.Address), e.Wait.AsDuration()
	if e.Work != "" {
		waiter = fmt.Sprintf("of a %s for %s", e.Work, e.Address)
	}
	fmt.Fprintln(w, printable(fmt.Sprintf("%s%s, %s at %s: mostly %s", indent, durationText(wait), waiter,
		e.Start.AsTime().Local().Format(time.DateTime+".000"), e.Cause)))
	t, rest, others := newTable(w), time.Duration(0), 0
	for _, s := range e.Shares {
		if share := s.Time.AsDuration().Seconds() / wait.Seconds(); share >= smallestShare {
			t.row(indent+"  "+durationText(s.Time.AsDuration()), percentText(share), s.Stage, s.Node, s.Detail)
		} else {
			rest, others = rest+s.Time.AsDuration(), others+1
		}
	}
	if others > 0 {
		t.row(indent+"  "+durationText(rest), percentText(rest.Seconds()/wait.Seconds()), counted(others, "other"))
	}
	t.flush()
	if len(e.Unanswered) > 0 {
		fmt.Fprintln(w, printable(fmt.Sprintf("%s  No answer from %s.", indent, strings.Join(e.Unanswered, ", "))))
	}
}
