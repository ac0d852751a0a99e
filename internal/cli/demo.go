package cli

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/testing/bench"
	"meridian/internal/testing/workload"
)

// The demo's scenario, in seconds of traffic.
const (
	demoHot   = 5
	demoOrder = 10
	demoEased = 14 // by when the gateway must have stopped refusing calls
	demoEnd   = 26
)

// demoRelief is how many times shorter than their peak the waits must be in the last reliefSeconds, to count as having fallen.
const demoRelief, reliefSeconds = 10, 3

// demoWorkload offers group 0 a little more than it can do on the one core that a replica has. The work is calibrated to the machine.
// The handlers are short, since on one core each step of a commit waits for one. See journal/the-demo-on-two-cores.md.
const demoWorkload = `
seed = 1
duration = "%[1]ds"
grid = {groups = %[5]d, replicas = %[2]d, cores = 1}
services = [
	{name = "shop", count = 150, state = "4KiB..64KiB", value = "128B"},
	{name = "tickets", count = 8, state = "64KiB..1MiB", value = "256B", on = [0]},
]
traffic = [
	{from = "shop", to = "shop", rate = 400, skew = 0.5, payload = "32B..256B", writes = 1},
	{from = "shop", to = "tickets", rate = %[7]d, payload = "64B", writes = 1, work = "300us", at = "%[3]ds"},
	{from = "client", to = "tickets", rate = %[8]d, payload = "64B", writes = 1, work = "300us", at = "%[3]ds"},
]
moves = [{at = "%[4]ds", class = "tickets", count = %[6]d, from = 0, to = "spread"}]
`

// plan has the surge begin in a given second.
func (d *demo) plan(hot int) (*workload.Plan, error) {
	fromShops, fromClients := d.surge()
	w, err := workload.Parse(fmt.Appendf(nil, demoWorkload, demoEnd, d.replicas, hot, demoOrder, d.groups, d.moves(), fromShops, fromClients))
	if err != nil {
		return nil, err
	}
	return workload.NewPlan(w), nil
}

// surge returns the busy services' calls a second. Their handlers need about a core. Two cores must also carry the gateway and
// the callers, so there most calls come from shops, whose bursts cost those far less than clients' single calls.
func (d *demo) surge() (fromShops, fromClients int) {
	if d.groups == 2 {
		return 3000, 100
	}
	return 1800, 1800
}

// moves is how many of the eight busy services leave the groups about equally busy.
func (d *demo) moves() int { return 8 * (d.groups - 1) / d.groups }

func demoCommand() *cobra.Command {
	var d demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Overload a group, move its busiest services, and check every call",
		Long: `Demo starts a small grid on this machine and gives one group more work than it can
do. It then moves that group's busiest services while they run, checks every call
and every stored value, prints the result and cleans up. It takes under a minute.
The gateway refuses some calls during the overload, and the verdict counts them. The
waits fall only if the machine has cores to spare; the verdict says if they didn't.
It exits with 0 if every move was done and no promise was broken.`,
		Example: "  meridian demo\n  meridian demo --stay",
		Args:    arguments(),
		RunE:    func(cmd *cobra.Command, _ []string) error { return d.run(cmd) },
	}
	cmd.Flags().BoolVar(&d.stay, "stay", false, "afterwards keep the grid and its load up, for the console, until interrupted")
	return cmd
}

type demo struct {
	stay     bool
	groups   int
	replicas int
	out      io.Writer
	client   *client.Client
	telling  atomic.Bool // the scenario is under way, and needs no other commentary
	moved    bool
}

func (d *demo) run(cmd *cobra.Command) error {
	ctx := cmd.Context()
	d.out, d.replicas = cmd.OutOrStdout(), 3
	d.groups = min(max(runtime.GOMAXPROCS(0), 2), 3) // each needs a core
	if wantsJSON(cmd) {
		d.out = cmd.ErrOrStderr()
	}
	// Every replica does all of its group's work. Where they would share cores, moving could bring no relief.
	if cpus := runtime.GOMAXPROCS(0); cpus < 8 {
		d.replicas = 1
		d.say("With only %s here, each group gets one replica. A real group has seven, on machines of their own.", counted(cpus, "core"))
	}
	plan, err := d.plan(demoHot)
	if err != nil {
		return err
	}
	defer func() {
		if d.client != nil {
			d.client.Close()
		}
	}()
	report, err := bench.Run(ctx, plan, bench.Options{
		SpareCPU: true, ShareCache: true,
		Say: func(format string, args ...any) {
			if !d.telling.Load() {
				d.say("  "+format, args...)
			}
		},
		Tick: func(g *localgrid.Grid, t bench.Tick) { d.tick(ctx, g, t) },
		Linger: func(g *localgrid.Grid, r *bench.Report) error {
			if d.conclude(r); !d.stay {
				return nil
			}
			return d.linger(ctx, g, r)
		},
	})
	if err != nil {
		return interrupted(ctx, err)
	}
	if wantsJSON(cmd) {
		if err := printJSON(cmd.OutOrStdout(), report); err != nil {
			return err
		}
	}
	if report.Passed() && report.Moves.Done < report.Moves.Ordered {
		return fmt.Errorf("only %d of %d moves were done", report.Moves.Done, report.Moves.Ordered)
	}
	return verdict(report)
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, format+"\n", args...) }

func (d *demo) tick(ctx context.Context, g *localgrid.Grid, t bench.Tick) {
	second := int(t.At.Round(time.Second) / time.Second)
	if d.telling.Store(second < demoEnd-1); second == 1 {
		d.say("\nAll is calm. The bars show how busy each group is.\n")
		var names strings.Builder
		for group := range d.groups {
			fmt.Fprintf(&names, "group %-11d", group)
		}
		d.say("       %s%9s", &names, "p99 wait")
	}
	d.say("%4ds  %s%9s", second, d.bars(ctx, g), durationText(t.P99))
	switch {
	case second == demoHot:
		d.say("\nTickets go on sale. Group 0 is now offered more work than it can do.\n")
	case second == demoOrder:
		d.say("\nThe operator moves its %d busiest services away, while they run.\n", d.moves())
	case !d.moved && t.Moves > 0 && t.MovesEnded == t.Moves:
		d.moved = true
		d.say("\nThe moves have ended. Each service has its address, its state and its unanswered calls.\n")
	}
}

// bars draws each group's load as the grid itself reports it.
func (d *demo) bars(ctx context.Context, g *localgrid.Grid) string {
	cells := slices.Repeat([]string{fmt.Sprintf("%-17s", "?")}, d.groups)
	if d.client == nil {
		d.client, _ = client.New(client.Config{Gateways: g.Gateways(), Token: g.Token()}) // the traffic runs on the same
	}
	ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	if status, err := d.client.Grid().Status(ctx, connect.NewRequest(&apiv1.StatusRequest{})); err == nil {
		for _, s := range status.Msg.Groups {
			if int(s.Group) < len(cells) && s.Load != nil {
				cells[s.Group] = fmt.Sprintf("%s %3.0f%%  ", barText(s.Load.Busy, 10), 100*s.Load.Busy)
			}
		}
	}
	return strings.Join(cells, "")
}

func (d *demo) conclude(r *bench.Report) {
	p99, last := r.Series.P99, bench.CoolSeconds
	calm, hot, end := slices.Max(p99[:demoHot]).D(), slices.Max(p99[demoHot:]).D(), slices.Max(p99[demoEnd-last:]).D()
	d.say("\nWaits, at p99:  %s when calm, %s when overloaded, %s in the last %d s", durationText(calm), durationText(hot), durationText(end), last)
	d.say("Moves:          %d of %d done in %s, with %s of state", r.Moves.Done, r.Moves.Ordered, durationText(r.Moves.SlowestOrder.D()), sizeText(r.Moves.Bytes))
	if r.Cooled != nil {
		d.say("Cooled:         %s after the order: no call refused, and a p99 under %s", durationText(r.Cooled.D()), durationText(bench.CoolP99))
	}
	d.say("Calls:          %s answered of %s, and %s rejected", countText(float64(r.Calls.Answered)), countText(float64(r.Calls.Offered)), countText(float64(r.Calls.Rejected)))
	var misses []string
	if slices.Max(p99[demoEnd-reliefSeconds:]).D() > hot/demoRelief {
		misses = append(misses, "The waits did not fall to a tenth of their peak. The groups share this machine's cores, and moves add none.")
	}
	if hot < 2*bench.CoolP99 {
		misses = append(misses, "The waits hardly rose, so there was little to relieve.")
	}
	if end >= bench.CoolP99 {
		misses = append(misses, fmt.Sprintf("The waits did not fall to under %s.", durationText(bench.CoolP99)))
	}
	if r.Moves.Done < r.Moves.Ordered {
		misses = append(misses, "Some moves were not done.")
	}
	pass := "PASS"
	if r.Calls.Rejected > 0 && d.explainRejects(r) {
		pass = fmt.Sprintf("PASS, with %s refused during the overload", counted(int(r.Calls.Rejected), "call"))
	} else if r.Calls.Rejected > 0 {
		misses = append(misses, "Some calls were rejected for another reason than the overload, or outside it. Their callers were told, and they had no effect.")
	}
	const safe = "No call was lost, repeated or reordered, and every stored value is right."
	switch {
	case !r.Passed():
		d.say("Verdict:        FAIL\n  %s", strings.Join(r.Violations, "\n  "))
	case len(misses) > 0:
		d.say("Verdict:        SAFE, BUT NOT SMOOTH. %s\n  %s", safe, strings.Join(misses, "\n  "))
	default:
		d.say("Verdict:        %s. %s", pass, safe)
	}
}

// explainRejects says when and why calls were rejected. It reports whether all of them were the gateway's answer to the
// overload that the demo itself has made.
func (d *demo) explainRejects(r *bench.Report) bool {
	var overloaded int64
	var others []string
	for reason, n := range r.Calls.Rejects {
		if strings.HasPrefix(reason, refusedAsOverloaded) {
			overloaded += n
		} else {
			others = append(others, fmt.Sprintf("%s: %s", countText(float64(n)), printable(reason)))
		}
	}
	from, until := -1, 0
	for second, n := range r.Series.RejectedCame {
		if n > 0 && from < 0 {
			from = second
		}
		if n > 0 {
			until = second + 1
		}
	}
	d.say("Rejects:        from %d s to %d s. The gateway refused %s as overloaded, with no effect", max(from, 0), until, countText(float64(overloaded)))
	for _, other := range slices.Sorted(slices.Values(others)) {
		d.say("                %s", other)
	}
	return overloaded == r.Calls.Rejected && from >= demoHot && until <= demoEased
}

// refusedAsOverloaded is how the client's error for such a call begins.
var refusedAsOverloaded = (&client.Error{Kind: client.ErrRefused, Code: outcome.Overloaded.String()}).Error()

func (d *demo) linger(ctx context.Context, g *localgrid.Grid, r *bench.Report) error {
	plan, err := d.plan(0)
	if err != nil {
		return err
	}
	d.say("\nThe grid stays up under the same load, until Ctrl-C.\n")
	d.say("Console:   %s", consoleURL(g.Gateways()[0], g.Token()))
	d.say("Commands:  meridian top --dir %s", g.Dir())
	return bench.KeepBusy(ctx, plan, bench.Target{Gateways: g.Gateways(), Token: g.Token()}, r.Generator.Rounds*1e6)
}
