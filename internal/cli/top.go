package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func topCommand() *cobra.Command {
	var request apiv1.TopRequest
	var group groupFlag
	var by string
	var watch bool
	orders := map[string]apiv1.TopRequest_By{
		"cpu": apiv1.TopRequest_BY_CPU, "calls": apiv1.TopRequest_BY_CALLS, "bytes": apiv1.TopRequest_BY_BYTES,
		"memory": apiv1.TopRequest_BY_MEMORY, "refused": apiv1.TopRequest_BY_REFUSED,
	}
	cmd := &cobra.Command{
		Use:   "top [ADDRESS...]",
		Short: "Show the busiest services, what they hold, and which are being refused",
		Long: `Top ranks services by what they have done over the last few seconds. CPU is the share
of its group's time that a service would use if it could, so on an overloaded group
the shares add up to more than 100%.

WAITING counts its messages in its group, and the calls that the gateway which is asked
holds for it. WAIT is about how long a further call would wait. MESSAGES and RECORDS are
the memory that it holds in its group's two pools, and how much of its present share
that is. REFUSED/S counts the calls that were turned away in the last second, by cause:

  gateway   the gateway which is asked refused a client's call
  busy      its group had no room for a client's call; the gateway tries again
  backlog   a call to it was refused in its caller's handler
  shed      a call came when it was over its share of memory, and the disks were full
  deadline  a call's deadline had passed when its turn came
  no room   its own call, deferred reply or timer had no room

A class stands for its partitions, and an instance for its own. The busiest instances of the
partitions that are shown are listed below those. Their figures may be a little low.`,
		Example: `  meridian top --group 0
  meridian top --by bytes --limit 5 --watch
  meridian top --by refused`,
		ValidArgsFunction: completeAddresses,
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			order, ok := orders[by]
			if !ok {
				return fmt.Errorf("--by %s: give cpu, calls, bytes, memory or refused", by)
			}
			request.By, request.Group, request.Addresses = order, group.number, args
			return r.watch(ctx, watch, func() error {
				top, err := ask(ctx, r, r.api.Top, &request)
				if err != nil {
					return err
				}
				return r.print(top, func(w io.Writer) { writeTop(w, top) })
			})
		}),
	}
	group.add(cmd, "group", "only the services of this group")
	cmd.Flags().StringVar(&by, "by", "cpu", "rank by cpu, calls, bytes, memory or refused")
	cmd.Flags().Uint32VarP(&request.Limit, "limit", "n", 20, "show this many")
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "show it again every second")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("by",
		cobra.FixedCompletions(slices.Sorted(maps.Keys(orders)), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func writeTop(w io.Writer, top *apiv1.TopResponse) {
	t := newTable(w, "SERVICE", "GROUP", "CPU", "CALLS/S", "STATE", "WAITING", "WAIT", "MESSAGES", "RECORDS", "REFUSED/S")
	for _, s := range top.Services {
		t.row(s.Address, s.Group, barText(s.Busy, 10)+" "+percentText(s.Busy),
			countText(s.CallsPerSecond), sizeText(s.Bytes), countText(float64(s.Waiting+s.HeldAtGateway)),
			waitText(s.Wait.AsDuration()), usageText(s.WaitingMemory), usageText(s.RecordMemory), refusedText(s.Refused))
	}
	t.flush()
	writeInstances(w, top)
	for _, g := range top.Unreachable {
		fmt.Fprintf(w, "Group %d doesn't answer, and is left out: see \"meridian status %d\".\n", g, g)
	}
}

// shownInstances is how many of the busiest are listed.
const shownInstances = 10

func writeInstances(w io.Writer, top *apiv1.TopResponse) {
	var all []*apiv1.InstanceLoad
	partitions := map[*apiv1.InstanceLoad]*apiv1.ServiceLoad{}
	for _, s := range top.Services {
		for _, instance := range s.Instances {
			all, partitions[instance] = append(all, instance), s
		}
	}
	if len(all) == 0 {
		return
	}
	slices.SortStableFunc(all, func(a, b *apiv1.InstanceLoad) int { return cmp.Compare(b.Busy, a.Busy) })
	fmt.Fprintln(w)
	t := newTable(w, "INSTANCE", "PARTITION", "GROUP", "CPU", "CALLS/S")
	for _, i := range all[:min(len(all), shownInstances)] {
		t.row(i.Address, partitions[i].Address, partitions[i].Group, barText(i.Busy, 10)+" "+percentText(i.Busy), countText(i.CallsPerSecond))
	}
	t.flush()
}

func waitText(d time.Duration) string {
	if d < time.Millisecond {
		return "-"
	}
	return durationText(d)
}

func usageText(u *apiv1.Usage) string {
	if u.GetHeld() == 0 {
		return "-"
	}
	return sizeText(u.Held) + " (" + percentText(u.Fullness()) + ")"
}

func refusedText(r *apiv1.Refusals) string {
	by := r.GetByCause()
	var causes phrases
	for _, cause := range slices.SortedFunc(maps.Keys(by), func(a, b string) int { return cmp.Or(cmp.Compare(by[b], by[a]), cmp.Compare(a, b)) }) {
		causes = append(causes, countText(by[cause])+" "+strings.ReplaceAll(cause, "_", " "))
	}
	return cmp.Or(causes.String(), "-")
}
