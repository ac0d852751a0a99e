package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func inspectCommand() *cobra.Command {
	var request apiv1.InspectRequest
	var prefix string
	valueBytes := sizeFlag(64)
	cmd := &cobra.Command{
		Use:   "inspect ADDRESS [keys|timers|calls|replies]",
		Short: "List a service's keys, timers, open calls and deferred replies",
		Long: `Inspect shows a page of each of a service's lists, or of one, while the service runs.
It needs a token that may upgrade the service. Keys and values are shown in quotes,
with escapes such as \x00, and with --json in hex.`,
		Example: `  meridian inspect visits
  meridian inspect bank keys --prefix account/ --value-bytes 1KiB`,
		Args:              arguments("ADDRESS", "[LIST]"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			request.Address, request.ValueBytes = args[0], uint32(min(valueBytes, math.MaxUint32))
			if request.Prefix = append(request.Prefix, prefix...); len(request.Prefix) > 0 {
				request.List = apiv1.InspectRequest_LIST_KEYS
			}
			if len(args) > 1 {
				list := apiv1.InspectRequest_List(apiv1.InspectRequest_List_value["LIST_"+strings.ToUpper(args[1])])
				if list == apiv1.InspectRequest_LIST_ALL || list == apiv1.InspectRequest_LIST_MIGRATIONS {
					return misuse(r.cmd, fmt.Errorf("%q is not keys, timers, calls or replies", args[1]))
				} else if len(request.Prefix) > 0 && list != request.List {
					return misuse(r.cmd, fmt.Errorf("a prefix is for keys, not for %s", args[1]))
				}
				request.List = list
			}
			page, err := ask(ctx, r, r.api.Inspect, &request)
			if err != nil {
				return err
			}
			return r.print(page, func(w io.Writer) { writeInspection(w, args[0], page) })
		}),
	}
	cmd.Flags().StringVar(&prefix, "prefix", "", "only the keys that begin with this")
	cmd.Flags().BytesHexVar(&request.Prefix, "prefix-hex", nil, "the same, in hex")
	cmd.MarkFlagsMutuallyExclusive("prefix", "prefix-hex")
	cmd.Flags().BytesHexVar(&request.From, "from", nil, "go on from where an earlier page of this list ended")
	cmd.Flags().Uint32Var(&request.Limit, "limit", 100, "list at most this many of each (1,000 is the most)")
	cmd.Flags().Var(&valueBytes, "value-bytes", "show this much of each value")
	return cmd
}

func writeInspection(w io.Writer, address string, page *apiv1.InspectResponse) {
	fmt.Fprintf(w, "%s runs module %x on group %d, and has %s waiting\n", address, page.Module, page.Group, counted(int(page.Waiting), "message"))
	if l := page.Keys; l != nil {
		title := fmt.Sprintf("%s in all, of %s", counted(int(l.Total), "key"), sizeText(l.Bytes))
		writeList(w, title, "keys", l.Next, l.Items, []any{"KEY", "VALUE"}, func(p *apiv1.StoredPair) []any {
			return []any{quoted(p.Key), excerptText(p.Value)}
		})
	}
	if l := page.Timers; l != nil {
		writeList(w, counted(int(l.Total), "timer"), "timers", l.Next, l.Items, []any{"NAME", "DUE", "HANDLER", "BODY", ""}, func(t *apiv1.Timer) []any {
			return append([]any{quoted(t.Name)}, timerCells(t)...)
		})
	}
	if l := page.Calls; l != nil {
		writeList(w, counted(int(l.Total), "open call"), "calls", l.Next, l.Items, []any{"CALL", "TO", "HANDLER", "CONTEXT", ""}, func(c *apiv1.OpenCall) []any {
			return []any{c.Number, c.Callee, quoted(c.OnOutcome), excerptText(c.Context), failureText(c.Failure)}
		})
	}
	if l := page.Replies; l != nil {
		title := repliesText(int(l.Total))
		if l.Overdue > 0 {
			title += fmt.Sprintf(`, %d of them over 2 minutes old with no timeout: "meridian abandon" ends those`, l.Overdue)
		}
		writeList(w, title, "replies", l.Next, l.Items, []any{"TICKET", "FOR", "AGE", "TIMEOUT", "HANDLER", "BODY", ""}, func(d *apiv1.DeferredReply) []any {
			return append([]any{d.Ticket, cmp.Or(d.Caller, "a client"), durationText(d.Age.AsDuration())}, timerCells(d.Timeout)...)
		})
	}
}

func writeList[T any](w io.Writer, title, list string, next []byte, items []T, headings []any, cells func(T) []any) {
	if fmt.Fprintf(w, "\n%s\n", title); len(items) == 0 {
		return
	}
	t := newTable(w, headings...)
	for _, item := range items {
		t.row(cells(item)...)
	}
	if t.flush(); len(next) > 0 {
		fmt.Fprintf(w, "For the next page: %s --from %x\n", list, next)
	}
}

func timerCells(t *apiv1.Timer) []any {
	if t == nil {
		return []any{"", "", "", ""}
	}
	return []any{timeText(t.Due.AsTime()), quoted(t.Method), excerptText(t.Body), failureText(t.Failure)}
}

func quoted(b []byte) string { return strconv.Quote(string(b)) }

func excerptText(e *apiv1.Excerpt) string {
	if int(e.GetSize()) > len(e.GetStart()) {
		return fmt.Sprintf("%s... (%s)", quoted(e.Start), sizeText(int64(e.Size)))
	}
	return quoted(e.GetStart())
}

func failureText(f *apiv1.HandlerFailure) string {
	if f == nil {
		return ""
	}
	return fmt.Sprintf("has failed %s: %s", counted(int(f.Tries), "time"), f.Reason)
}
