// Package cli is the meridian command.
//
// A command that talks to a running grid does so through the public client and
// has no other way in, so whatever it can do, any program can. Results go to
// standard output, as JSON with --json; progress and advice go to standard
// error. A command that fails exits non-zero and says what to do next.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meridian/internal/platform/process"
)

// section is one heading of "meridian help" and the commands under it.
type section struct {
	title    string
	commands []*cobra.Command
}

// sections lists every command.
func sections() []section {
	return []section{
		{"Run a grid:", []*cobra.Command{
			demoCommand(), upCommand(), downCommand(), provisionCommand(), nodeCommand(), versionCommand(), formatsCommand(),
			// node
		}},
		{"Services:", []*cobra.Command{
			newCommand(), deployCommand(), upgradeCommand(), deleteCommand(), callCommand(), queryCommand(), listenCommand(), logsCommand(), inspectCommand(), abandonCommand(),
			whereCommand(), servicesCommand(), exportCommand(), importCommand(), openCommand(), closeCommand(),
		}},
		{"Watch:", []*cobra.Command{
			statusCommand(), topCommand(), metricsCommand(), slowCommand(), modulesCommand(), usageCommand(), consoleCommand(),
		}},
		{"Move:", []*cobra.Command{
			moveCommand(), swapCommand(), movesCommand(),
			cancelCommand(), pauseCommand(), resumeCommand(), paceCommand(),
			rebalanceCommand(), autopilotCommand(), pinCommand(), unpinCommand(),
		}},
		{"Look after a grid:", []*cobra.Command{
			rolloutCommand(), restartCommand(), canStopCommand(), replaceCommand(), addGroupCommand(), addGatewayCommand(), removeGatewayCommand(),
			drainCommand(), retireCommand(), trustDisksCommand(), tenantCommand(), egressCommand(), secretCommand(), tokenCommand(), userKeyCommand(), auditCommand(),
		}},
		{"Back up:", []*cobra.Command{
			backupCommand(), restoreCommand(), reviveCommand(), trustClocksCommand(),
		}},
		{"Measure and test:", []*cobra.Command{
			benchCommand(), simCommand(),
		}},
	}
}

// Main runs one command line and returns the process's exit code. The first
// SIGINT or SIGTERM ends the command's context; a second one ends the process.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return run(ctx, args, os.Stdin, os.Stdout, os.Stderr)
}

func run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	defer process.Stderr.Flush()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "meridian:", err)
		return 1
	}
	return 0
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "meridian",
		Short: "Stateful WebAssembly services that move while they run",
		Long: `Meridian runs stateful WebAssembly services on replicated groups, and moves a
running service between groups with no call lost, repeated or reordered.

Commands find a local grid through --dir, and any other through --endpoint and --token.`,
		Example: `  meridian up --detach
  meridian deploy ./examples/counter --address visits
  meridian call visits add 1
  meridian move visits --to 2`,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: refuseEmptyChoices,
	}
	addSharedFlags(root)
	root.SetFlagErrorFunc(misuse)
	for _, s := range sections() {
		root.AddGroup(&cobra.Group{ID: s.title, Title: s.title})
		for _, c := range s.commands {
			c.GroupID = s.title
			root.AddCommand(c)
		}
	}
	readDecimals(root)
	return root
}

// refuseEmptyChoices keeps a script's empty variable from standing for all services or the newest backup, and from
// making a command do something else, such as a real move in place of a dry run.
func refuseEmptyChoices(cmd *cobra.Command, _ []string) error {
	for _, name := range []string{"address", "id", "service", "tenant", "save", "key", "owner", "join", "binary"} {
		f := cmd.Flags().Lookup(name)
		if f != nil && f.Changed && (f.Value.String() == "" || f.Value.Type() == "stringSlice" && f.Value.String() == "[]") {
			return misuse(cmd, fmt.Errorf("--%s is empty", name))
		}
	}
	return nil
}
