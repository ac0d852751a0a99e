package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/node"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

func restoreCommand() *cobra.Command {
	var id string
	var noWait, clocksAreRight bool
	var spec provision.Spec
	var local localgrid.Options
	elsewhere := provisionCommandFor(&spec)
	cmd := &cobra.Command{
		Use:   "restore PLACE",
		Short: "Make a new grid from a backup, with every service at its own address",
		Long: `Restore makes a grid in --dir, which must not hold one. It has every call that was confirmed
before the backup began, once. Timers, moves and calls between services go on from there.

Without hosts, it starts the grid on this machine. With them, it writes the nodes' folders
as "meridian provision" does, with their data in them.

The grid has new keys, so every client needs a new token. Stop the old grid first.

Only its time tells a fresh call that has no era from one that the old grid has run. So the
new grid runs none until you vouch for the clocks: when asked, with --clocks-are-right, or
later with "meridian trust-clocks". If you do it now, the restore takes at least a minute.`,
		Example: `  meridian restore /backups/grid --dir restored --clocks-are-right
  meridian restore s3://backups/grid --id 12 --dir grid --hosts-file hosts --gateway-hosts gw1,gw2`,
		Args: arguments("PLACE"),
		RunE: onPlace(func(cmd *cobra.Command, from place.Place) error {
			f := cmd.Flags()
			onHosts := f.Changed("hosts") || f.Changed("hosts-file")
			if err := checkRestoreFlags(cmd, elsewhere, onHosts); err != nil {
				return misuse(cmd, err)
			} else if provision.Exists(gridDir(cmd)) {
				return advise(fmt.Errorf("%s already holds a grid, and a restore never overwrites one", gridDir(cmd)),
					`Name an empty folder with --dir. If that grid is a restored one, "meridian up" starts it.`)
			}
			m, err := backup.FindToRestore(cmd.Context(), from, id)
			if err != nil {
				return adviseOnDamage(err)
			}
			release, err := useBackup(cmd, from, m, "restore"+rand.Text())
			if err != nil {
				return err
			}
			release = sync.OnceFunc(release)
			defer release()
			if spec.Groups = m.GroupNumbers(); !f.Changed("replicas") {
				spec.Replicas, spec.OtherSizes = m.Replicas, m.OtherSizes()
			}
			vouched, err := vouchForRestore(cmd, from, m, clocksAreRight)
			if err != nil {
				return err
			}
			at := time.Now()
			var lead time.Duration
			if vouched && noWait {
				fmt.Fprintln(cmd.ErrOrStderr(), `For a minute, a call whose Meridian-Call has no era will be told "expired".`)
			} else if vouched {
				lead = grid.MaxStampLead
			}
			lostUntil := at.Add(lead)
			spec.Furnish = func(plan *provision.Plan) error {
				fmt.Fprintf(cmd.ErrOrStderr(), "Restoring %s and %s from backup %s, which began at %s.\n",
					counted(m.Total().Services, "service"), sizeText(m.Total().Bytes), m.ID, timeText(m.Began))
				if len(m.Origins) > 0 {
					fmt.Fprintf(cmd.ErrOrStderr(), "That backup is of a grid that was itself restored, from backup %s.\n", m.Origins[len(m.Origins)-1].ID)
				}
				return node.Restore(cmd.Context(), plan, from, m, at, vouched, func() error {
					if release(); !onHosts {
						if err := node.CompileRestored(cmd.Context(), plan); err != nil && cmd.Context().Err() == nil {
							fmt.Fprintf(cmd.ErrOrStderr(), "Warning: first calls may have to wait, since not all modules could be compiled: %v\n", err)
						}
					}
					if time.Until(lostUntil) <= 0 {
						return cmd.Context().Err()
					}
					fmt.Fprintf(cmd.ErrOrStderr(), "Waiting %s, so that no call of the old grid can pass for a new one: its client's clock may be ahead.\n", durationText(time.Until(lostUntil)))
					return pause(cmd.Context(), time.Until(lostUntil))
				})
			}
			if onHosts {
				return adviseOnDamage(elsewhere.RunE(cmd, nil))
			}
			local.Dir, local.Groups, local.Replicas, local.OldDisks, local.Furnish = gridDir(cmd), spec.Groups, spec.Replicas, spec.OldDisks, spec.Furnish
			local.OtherSizes = spec.OtherSizes
			if local.Port, local.Partly = gatewayPort, true; f.Changed("port") {
				local.Port = spec.Port
			}
			timeout, _ := f.GetDuration("timeout")
			if !f.Changed("timeout") { // the wait for the nodes includes the copying
				timeout = localTimeout + time.Duration(m.Total().Bytes/slowestRestore)*time.Second
			}
			cobra.CheckErr(f.Set("timeout", (timeout + lead).String()))
			return adviseOnDamage(up(cmd, local))
		}),
	}
	f := cmd.Flags()
	addBackupIDFlag(cmd, &id)
	addClocksFlag(cmd, &clocksAreRight)
	// Gains up to a minute. Off, since calls that have no era expire in that minute. Give it if all clients use eras.
	// See journal/bugs/L1320-a-restore-cannot-tell-when-its-grid-stopped.md.
	f.BoolVar(&noWait, "no-wait", false, "start at once, though you have vouched for the clocks. Calls with no era then expire for a minute")
	f.IntVar(&local.Gateways, "gateways", 1, "gateways of a grid on this machine")
	f.BoolVar(&local.Detach, "detach", true, "leave a grid on this machine running, and return")
	elsewhere.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "groups" {
			f.AddFlag(flag)
		}
	})
	f.Lookup("replicas").DefValue = "as many as it had"
	f.Lookup("port").Usage += ". On this machine: the gateway's, as for up"
	return cmd
}

// vouchForRestore reports whether the operator has vouched for this machine's clock. It takes nobody's word against the place's.
func vouchForRestore(cmd *cobra.Command, from place.Place, m *backup.Manifest, given bool) (vouched bool, err error) {
	began := m.Began
	if newest, err := backup.Find(cmd.Context(), from, ""); err == nil && newest.Began.After(began) {
		began = newest.Began
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "This machine's clock shows %s.\n", clockText(time.Now()))
	if ahead := time.Until(began); ahead > time.Second {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the newest backup began %s later than that, so this clock or the old grid's is wrong.\n", durationText(ahead))
	} else if vouched, err = askAboutClocks(cmd, given); err != nil {
		return false, err
	}
	if !vouched {
		fmt.Fprintln(cmd.ErrOrStderr(), "The new grid will run "+untilVouched)
	}
	return vouched, nil
}

// slowestRestore is in bytes a second.
const slowestRestore = 1 << 20

// checkRestoreFlags refuses a flag that would have no effect.
func checkRestoreFlags(cmd, elsewhere *cobra.Command, onHosts bool) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		switch n, _ := cmd.Flags().GetInt(flag.Name); {
		case (flag.Name == "replicas" || flag.Name == "gateways") && n < 1:
			err = fmt.Errorf("--%s must be at least 1", flag.Name)
		case flag.Name == "endpoint":
			err = errors.New("a restore makes a new grid in --dir, and takes no --endpoint")
		case onHosts && (flag.Name == "gateways" || flag.Name == "detach"):
			err = fmt.Errorf("--%s is for a grid on this machine, and you have named hosts", flag.Name)
		case !onHosts && elsewhere.Flags().Lookup(flag.Name) != nil && !slices.Contains([]string{"replicas", "old-disks", "port"}, flag.Name):
			err = fmt.Errorf("--%s needs --hosts or --hosts-file", flag.Name)
		}
	})
	return err
}

func adviseOnDamage(err error) error {
	if errors.Is(err, backup.ErrDamaged) {
		return advise(err, `"meridian backup verify" shows which backups are whole. Name one with --id.`)
	}
	return err
}
