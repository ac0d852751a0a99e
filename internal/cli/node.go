package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"meridian/internal/identity/topology"
	"meridian/internal/node"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/replica/formats"
)

func nodeCommand() *cobra.Command {
	var given topology.Config
	var found, verbose bool
	var rehearsal string
	cmd := &cobra.Command{
		Use:   "node FOLDER",
		Short: "Run one replica or gateway, on a real machine",
		Long: `Node runs the replica or gateway whose folder "meridian provision" has made. Flags
override the folder's node.json. It logs JSON to standard error. On SIGTERM a leader
hands over, and the node stops cleanly. If that takes over 20 s, it ends with an error.
SIGHUP only has a gateway read its certificate again, as it does anyway every 2 s.

A replica whose disk is empty, old or damaged catches up from its group by itself.

FOLDER may be read-only, as in a container. The node then keeps all that it writes under
--data, which a gateway needs too. A new group's replica needs --init once.`,
		Example: `  meridian node /etc/meridian/3-0 --init     # once, if its data lies outside its folder
  meridian node /etc/meridian/3-0
  meridian node /run/secrets/node --data /var/lib/meridian`,
		Args: arguments("FOLDER"),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder := topology.Folder(args[0])
			config, err := folder.Config()
			if err != nil {
				return err
			}
			if err := override(config, &given); err != nil {
				return err
			}
			if found && rehearsal == "" {
				return node.Init(folder, config)
			}
			if folder, err = node.Home(folder, config); err != nil {
				return err
			}
			if rehearsal != "" {
				return rehearse(cmd, folder, config, rehearsal)
			}
			level := slog.LevelInfo
			if verbose {
				level = slog.LevelDebug
			}
			detach(cmd)
			return node.Run(cmd.Context(), folder, config, slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level})))
		},
	}
	f := cmd.Flags()
	f.BoolVar(&found, "init", false, "make the first disk of a new group's replica, and exit; never for one that has lost its disk")
	f.StringVar(&given.Listen, "listen", "", "HOST:PORT for peers")
	f.StringVar(&given.Admin, "admin", "", "HOST:PORT for a replica's health, metrics and profiles")
	f.StringVar(&given.Public, "public", "", "HOST:PORT for a gateway's clients")
	f.StringVar(&given.Data, "data", "", "folder of a replica's log and state, and of all that a node with a read-only FOLDER writes")
	f.StringVar(&given.Cache, "cache", "", "folder of compiled modules")
	f.BoolVar(&verbose, "verbose", false, "log details too")
	f.StringVar(&rehearsal, program.RehearseFlag, "", "for a running node, which tries its next program so")
	cobra.CheckErr(f.MarkHidden(program.RehearseFlag))
	return cmd
}

// rehearse serves program.RehearseFlag.
func rehearse(cmd *cobra.Command, folder topology.Folder, config *topology.Config, text string) error {
	var rehearsal program.Rehearsal
	if err := json.Unmarshal([]byte(text), &rehearsal); err != nil {
		return fmt.Errorf("--%s: %w", program.RehearseFlag, err)
	}
	ended := make(chan error, 2)
	go func() { ended <- node.Rehearse(folder, config, rehearsal) }()
	go func() {
		io.Copy(io.Discard, cmd.InOrStdin())
		ended <- errors.New("the node has ended")
	}()
	if err := <-ended; err != nil {
		return err
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), formats.Current)
	return err
}

// detach keeps a node from waiting for whoever reads its log, and from ending with that reader or with a terminal.
func detach(cmd *cobra.Command) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	if cmd.ErrOrStderr() == io.Writer(os.Stderr) {
		cmd.Root().SetErr(process.Stderr)
	}
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the commit and the formats of this build",
		Long:    `Version prints the commit that this program was built from, and its formats. The commit is "unknown" if it was built outside a Git checkout.`,
		Example: `  meridian version`,
		Args:    arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			version := formats.ThisVersion()
			return report(cmd, version, "meridian, %v", version)
		},
	}
}

func formatsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "formats",
		Short: "Print the formats of this build, to compare with another before an upgrade",
		Long: `Formats prints the versions of all that this build keeps on a replica's disk. Only builds
that print the same can share a disk or a grid. "meridian rollout" takes a grid to newer formats.`,
		Example: `  meridian formats`,
		Args:    arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return report(cmd, map[string]any{"formats": formats.Current}, "%v\n", formats.Current)
		},
	}
}

// override applies flags to a configuration. A flag's path starts here, and not at the node's folder.
func override(c, flags *topology.Config) error {
	c.Listen, c.Admin, c.Public = cmp.Or(flags.Listen, c.Listen), cmp.Or(flags.Admin, c.Admin), cmp.Or(flags.Public, c.Public)
	var dataErr, cacheErr error
	if flags.Data != "" {
		c.Data, dataErr = filepath.Abs(flags.Data)
	}
	if flags.Cache != "" {
		c.Cache, cacheErr = filepath.Abs(flags.Cache)
	}
	return errors.Join(dataErr, cacheErr)
}
