package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/program"
	"meridian/internal/node/provision"
	"meridian/internal/node/rollout"
	"meridian/internal/replica/formats"
)

// abortedMovesFile is in the grid's folder while a rollout has yet to order again the moves that it has aborted.
const abortedMovesFile = "aborted-moves.json"

type rolloutFlags struct {
	majority, withdraw bool
}

func rolloutCommand() *cobra.Command {
	var flags rolloutFlags
	cmd := &cobra.Command{
		Use:   "rollout",
		Short: "Put a grid on this build, while it serves",
		Long: `Rollout puts the grid on the build that runs this command, across formats if need be, and
returns when it is ready. Each node first tries the new program on a copy of its data. Then
all switch together: calls wait for a moment, and none fails. Moves get 20 s to finish, or
else start afresh. Data is not converted back. An interrupted rollout can be run again.

On a local grid it brings each node the program, and starts those that are stopped. On other
machines, first put it beside the old one, as /usr/local/bin/meridian.next. The command needs
the grid's folder, with whose key it signs the order. docs/upgrading.md has the steps.`,
		Example: `  meridian rollout
  meridian rollout --dir grid --majority      # without the machines that are down`,
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := readiness(cmd)
			defer cancel()
			ctx, restore := outlastTerminal(ctx)
			defer restore()
			return explainRollout(rollOut(ctx, cmd, flags))
		},
	}
	f := cmd.Flags()
	// Gains a rollout while machines are down; no time was measured. Off, since nothing has checked that those have the program,
	// and their groups switch with less to spare. Turn it on if they won't be back soon. See journal/rolling-out.md.
	f.BoolVar(&flags.majority, "majority", false, "go on without a minority of each group, and without groups that are wholly down")
	f.BoolVar(&flags.withdraw, "withdraw", false, "give up a rollout that was interrupted before its order, so that moves start again")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "majority")
	return cmd
}

// outlastTerminal keeps the command from dying while its rollout is prepared, which would hold up all moves and backups.
// It goes on if nobody reads its notes, and takes a hang-up for an interruption, unless it runs under nohup.
func outlastTerminal(ctx context.Context) (_ context.Context, restore func()) {
	pipes, stop := make(chan os.Signal, 1), func() {}
	signal.Notify(pipes, syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	return ctx, func() {
		stop()
		signal.Stop(pipes)
	}
}

func rollOut(ctx context.Context, cmd *cobra.Command, flags rolloutFlags) (err error) {
	plan, err := provision.Open(gridDir(cmd))
	if err != nil {
		return err
	}
	r := &rollout.Rollout{Sign: plan.Sign, DebtFile: filepath.Join(gridDir(cmd), abortedMovesFile), Note: func(format string, args ...any) {
		fmt.Fprintln(cmd.ErrOrStderr(), printable(fmt.Sprintf(format, args...)))
	}}
	if flags.withdraw {
		return withGateways(cmd, plan, r, func() error { return withdrawRollout(ctx, cmd, r) })
	}
	if r.Program, err = program.OwnSum(); err != nil {
		return err
	}
	if err := program.CheckWhole(program.Self()); err != nil {
		return fmt.Errorf("nothing was changed: this program, %w", err)
	}
	if flags.majority {
		r.Tolerance = rollout.MinoritiesAndDeadGroups
	}
	var result rollout.Result
	run := func() error {
		return withGateways(cmd, plan, r, func() (err error) { result, err = r.Run(ctx); return err })
	}
	if plan.Local() {
		err = rollOutLocally(ctx, cmd, flags, r, run)
	} else {
		err = rollOutRemotely(cmd, run)
	}
	if err != nil {
		return err
	}
	version, text := formats.ThisVersion(), "The grid runs this build already: %v."
	if result.Changed {
		text = "The grid is ready, on %v."
		r.Note(`Use this program for all commands from now on. Restart any "meridian backup --every" with it.`)
	}
	for _, line := range result.Behind {
		r.Note("Left behind: %s", line)
	}
	if len(result.Behind) > 0 {
		r.Note(`Those follow once they run, and have the program. If one doesn't, run "meridian rollout" again.`)
	}
	if len(result.Disputed) > 0 {
		return advise(fmt.Errorf("the grid runs this build, but calls wait in %s: no majority of the replicas has confirmed a state", groupList(result.Disputed)),
			`See "A disputed state" in docs/runbook.md.`)
	}
	return report(cmd, map[string]any{
		"commit": version.Commit, "formats": version.Formats, "sha256": r.Program, "changed": result.Changed, "left_behind": append([]string{}, result.Behind...),
	}, text, version)
}

func rollOutLocally(ctx context.Context, cmd *cobra.Command, flags rolloutFlags, r *rollout.Rollout, run func() error) error {
	g, err := openLocal(cmd, namedEndpoints(cmd))
	if err != nil {
		return err
	}
	if slices.Compare(g.Formats(), formats.Current) > 0 {
		return rollout.Older(g.Formats())
	}
	local, err := g.BeginRollout(ctx, flags.majority, r.Note)
	if err != nil {
		return err
	}
	// A node that can't be started has the program in its folder, so going on without it leaves the operator nothing to do.
	r.Tend, r.Tolerance = local.Revive, max(r.Tolerance, rollout.Minorities)
	err = run()
	return errors.Join(err, local.End(err == nil))
}

func rollOutRemotely(cmd *cobra.Command, run func() error) error {
	unlock, err := provision.Lock(gridDir(cmd))
	if err != nil {
		return err
	}
	defer unlock()
	return run()
}

// withGateways gives a rollout its clients, for as long as do runs.
func withGateways(cmd *cobra.Command, plan *provision.Plan, r *rollout.Rollout, do func() error) error {
	config, err := plannedConfig(cmd, plan)
	if err != nil {
		return err
	}
	if plan.Local() { // its gateways take whichever ports are free
		manifest, err := localgrid.ReadManifest(gridDir(cmd))
		if err != nil {
			return err
		}
		config.Gateways = manifest.Gateways
	}
	all, err := client.New(config)
	if err != nil {
		return err
	}
	defer all.Close()
	r.API, r.Client = all.Grid(), config
	return do()
}

func withdrawRollout(ctx context.Context, cmd *cobra.Command, r *rollout.Rollout) error {
	withdrawn, err := r.Withdraw(ctx)
	if err != nil {
		return err
	}
	text := "No rollout is being prepared."
	if withdrawn {
		text = "The rollout is withdrawn, and moves start again."
	}
	return report(cmd, map[string]bool{"withdrawn": withdrawn}, "%s", text)
}

// explainRollout adds what to do next. The error may quote what nodes have said.
func explainRollout(err error) error {
	if err == nil {
		return nil
	}
	lines := strings.Split(err.Error(), "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	text := errors.New(strings.Join(lines, "\n"))
	if errors.Is(err, rollout.ErrNotAll) {
		return advise(text, "Mend that and run the command again, or give --majority to go on without them.")
	}
	return text
}
