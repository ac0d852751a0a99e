package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

func statusCommand() *cobra.Command {
	var watch, check bool
	cmd := &cobra.Command{
		Use:   "status [GROUP]",
		Short: "Show each group's health, load and backlog, and whatever is stuck",
		Long: `Status shows every group, or the replicas and streams of one.

A group is "down" without a leader and a majority, "stalled" if some of its calls, streams
or moves don't advance, and "degraded" if calls to it wait for 5 s or more, or if it lacks
replicas, waits for a group that is down, or has a clock that is more than 10 s from
this machine's.
Status exits with 0 whenever it has an answer; with --check, only if all is healthy.

CPU is the share of its time that a group spends running calls: near 100%, calls queue.
WAITING counts the calls that have not run yet: a group that is more than a second
behind is "queueing". BACKLOG is what other groups have not yet taken from it, with
the age of the oldest. A group is "refusing" if calls were turned away in the last
second on account of its services; the few that are refused most are named.`,
		Example: `  meridian status
  meridian status registry
  meridian status --watch
  meridian status --check`,
		Args:              arguments("[GROUP]"),
		ValidArgsFunction: completeFirst(completeGroups),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			return r.watch(ctx, watch, func() error { return showStatus(ctx, r, args, check) })
		}),
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "show it again every second")
	cmd.Flags().BoolVar(&check, "check", false, "exit with 1 unless every group that is shown is healthy")
	cmd.MarkFlagsMutuallyExclusive("watch", "check")
	return cmd
}

func showStatus(ctx context.Context, r *remote, args []string, check bool) error {
	status, err := ask(ctx, r, r.api.Status, &apiv1.StatusRequest{Now: timestamppb.Now()})
	if err != nil {
		return err
	}
	shown := status.Groups
	if len(args) == 0 {
		err = r.print(status, func(w io.Writer) { writeGrid(w, status) })
	} else if i := slices.IndexFunc(shown, func(g *apiv1.GroupStatus) bool { return g.Name == args[0] }); i >= 0 {
		shown = shown[i : i+1]
		err = r.print(shown[0], func(w io.Writer) { writeGroup(w, shown[0]) })
	} else {
		err = advise(fmt.Errorf("the grid has no group %q", args[0]), `"meridian status" lists its groups.`)
	}
	if err != nil || !check {
		return err
	}
	return checkHealthy(shown)
}

func checkHealthy(groups []*apiv1.GroupStatus) error {
	var unhealthy phrases
	for _, g := range groups {
		unhealthy.addIf(g.Condition != apiv1.Condition_CONDITION_HEALTHY, "%s is %s", g.Name, word(g.Condition))
	}
	if len(unhealthy) == 0 {
		return nil
	}
	return advise(fmt.Errorf("not every group is healthy: %s", unhealthy), "docs/runbook.md says what to do about each problem.")
}

// watch runs show once or, if asked to, every second until the operator interrupts.
func (r *remote) watch(ctx context.Context, again bool, show func() error) error {
	if !again {
		return show()
	}
	var frame bytes.Buffer
	screen := openScreen(r.out)
	if screen != nil {
		r.out = &frame
	}
	for {
		if err := show(); err != nil && ctx.Err() == nil {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		if screen != nil {
			screen.draw(frame.String())
			frame.Reset()
		} else {
			fmt.Fprintln(r.out)
		}
		if pause(ctx, time.Second) != nil {
			return nil
		}
	}
}

func writeGrid(w io.Writer, s *apiv1.StatusResponse) {
	writeGroups(w, s.Groups...)
	if s.RegistrySilent {
		fmt.Fprint(w, "\nThe registry has not answered, so the moves and the autopilot are unknown.")
		if s.Version > 0 {
			fmt.Fprintf(w, " The groups that have answered have %s at table version %d.", counted(int(s.Services), "service"), s.Version)
		}
		fmt.Fprintln(w)
	} else {
		fmt.Fprintf(w, "\n%s at table version %d; %s running, %d queued; autopilot %s\n",
			counted(int(s.Services), "service"), s.Version, counted(int(s.MovesRunning), "move"), s.MovesQueued, onOff(s.Autopilot))
		if s.MovesStaged > 0 {
			fmt.Fprintf(w, "%s staged, with %s\n", counted(int(s.MovesStaged), "move"), sizeText(s.StagedBytes))
		}
	}
	if s.Rollout != "" {
		writeLines(w, "Rollout", []string{s.Rollout})
	}
	writeLines(w, "Backups", backupLines(s.Backups))
	writeLines(w, "Zones", zoneLines(s.Zones))
	writeLines(w, "Waiting", s.Stuck)
	writeLines(w, "Refused", s.Refusing)
}

func writeGroups(w io.Writer, groups ...*apiv1.GroupStatus) {
	t := newTable(w, "GROUP", "HEALTH", "READY", "LEADER", "CPU", "CALLS/S", "SERVICES", "STATE", "WAITING", "BACKLOG", "")
	for _, g := range groups {
		ready := 0
		for _, r := range g.Replicas {
			if r.Ready {
				ready++
			}
		}
		leader := "-"
		if g.Leader != nil {
			leader = fmt.Sprint(*g.Leader)
		}
		row := []any{g.Name, word(g.Condition), fmt.Sprintf("%d/%d", ready, len(g.Replicas)), leader}
		if l := g.Load; l != nil && g.Name != "registry" {
			row = append(row, barText(l.Busy, 10)+" "+percentText(l.Busy), countText(l.CallsPerSecond),
				countText(float64(l.Services)), sizeText(l.Bytes), countText(float64(l.Waiting)))
		} else {
			row = append(row, "-", "-", "-", "-", "-")
		}
		t.row(append(row, backlogText(g.Backlog), groupNotes(g))...)
	}
	t.flush()
}

func groupNotes(g *apiv1.GroupStatus) (notes phrases) {
	l := g.Load
	// More than a second's calls behind. Its CPU may not show it, if it waits for its disks or its network.
	notes.addIf(float64(l.GetWaiting()) > max(l.GetCallsPerSecond(), 100), "queueing")
	notes.addIf(len(g.Refusing) > 0, "refusing")
	for _, p := range g.Problems {
		notes = append(notes, strings.ReplaceAll(word(p), "_", " "))
	}
	notes.addIf(g.Draining, "draining")
	notes.addIf(l.GetLeaving() > 0, "%d leaving", l.GetLeaving())
	notes.addIf(l.GetArriving() > 0, "%d arriving", l.GetArriving())
	notes.addIf(l.GetOldCopies() > 0, "%d to free", l.GetOldCopies())
	return notes
}

func byAge(a, b *apiv1.Backlog) int { return cmp.Compare(b.Age.AsDuration(), a.Age.AsDuration()) }

func backlogText(streams []*apiv1.Backlog) string {
	if len(streams) == 0 {
		return "-"
	}
	var total int64
	for _, b := range streams {
		total += b.Bytes
	}
	return sizeText(total) + ", " + durationText(slices.MinFunc(streams, byAge).Age.AsDuration())
}

func writeGroup(w io.Writer, g *apiv1.GroupStatus) {
	writeGroups(w, g)
	fmt.Fprintln(w)
	t := newTable(w, "REPLICA", "ROLE", "TERM", "COMMIT", "APPLIED", "CHECKPOINT", "LOG", "FREE DISK", "")
	for _, r := range g.Replicas {
		var notes phrases
		notes.addIf(r.Zone != "", "zone %s", printable(r.Zone))
		notes.addIf(r.WaitingFor != "", "waiting for %s", r.WaitingFor)
		notes.addIf(r.LastRepair != "", "last repair: %s", r.LastRepair)
		if r.Role == "unreachable" || r.Term == 0 && r.FreeBytes == 0 { // a tenant is told no figures
			t.row(r.Index, r.Role, "-", "-", "-", "-", "-", "-", notes)
			continue
		}
		t.row(r.Index, r.Role, r.Term, r.Commit, r.Applied, r.Checkpoint, sizeText(r.LogBytes), sizeText(r.FreeBytes), notes)
	}
	t.flush()
	if len(g.Backlog) > 0 {
		fmt.Fprintln(w)
		t = newTable(w, "STREAM TO", "BACKLOG", "OLDEST")
		for _, b := range slices.SortedFunc(slices.Values(g.Backlog), byAge) {
			t.row(b.To, sizeText(b.Bytes), durationText(b.Age.AsDuration()))
		}
		t.flush()
	}
	if l := g.Load; l != nil && g.Name != "registry" {
		fmt.Fprintln(w)
		writePools(w, l)
	}
	writeLines(w, "Waiting", g.Stuck)
	writeLines(w, "Refused", g.Refusing)
}

func writePools(w io.Writer, l *apiv1.GroupLoad) {
	t := newTable(w, "POOL", "FULL", "HELD", "SIZE")
	row := func(name string, u *apiv1.Usage, text func(int64) string) {
		t.row(name, barText(u.Fullness(), 10)+" "+percentText(u.Fullness()), text(u.GetHeld()), text(u.GetLimit()))
	}
	row("waiting messages", l.WaitingMemory, sizeText)
	row("records", l.RecordMemory, sizeText)
	row("modules", l.ModuleMemory, sizeText)
	row("unanswered calls", l.UnansweredCalls, func(n int64) string { return countText(float64(n)) })
	t.flush()
}

func writeLines(w io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s:\n", heading)
	}
	for _, s := range lines {
		fmt.Fprintln(w, " ", printable(s))
	}
}
