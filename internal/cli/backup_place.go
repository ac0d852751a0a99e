package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/backup"
	"meridian/internal/backup/place"
)

// onPlace makes the body of a command that needs a place, and no grid.
func onPlace(body func(cmd *cobra.Command, p place.Place) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		p, err := place.Open(args[0])
		if err != nil {
			return err
		}
		return body(cmd, p)
	}
}

func addBackupIDFlag(cmd *cobra.Command, id *string) {
	cmd.Flags().StringVar(id, "id", "", "the backup's ID, or the number that it begins with (default: the newest)")
}

// useBackup keeps prunes from a backup: see backup.Use. A place that takes no mark can still be read.
func useBackup(cmd *cobra.Command, p place.Place, m *backup.Manifest, reader string) (release func(), err error) {
	release, err = backup.Use(cmd.Context(), p, m, reader)
	if err == nil || errors.Is(err, backup.ErrPruned) || cmd.Context().Err() != nil {
		return release, err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Warning: backup %s can't be marked as in use, so stop whatever prunes its place: %s\n", m.ID, printable(err.Error()))
	return func() {}, nil
}

type backupSummary struct {
	ID         string    `json:"id"`
	Began      time.Time `json:"began,omitzero"`
	Formats    string    `json:"formats"`
	Services   int       `json:"services"`
	Bytes      int64     `json:"bytes"`
	AddedBytes int64     `json:"added_bytes"`
	Damage     string    `json:"damage"`
}

func summarize(e backup.Entry) backupSummary {
	if e.Manifest == nil {
		return backupSummary{ID: e.ID, Damage: e.Damage}
	}
	total := e.Manifest.Total()
	return backupSummary{e.ID, e.Manifest.Began, e.Manifest.Formats, total.Services, total.Bytes, total.AddedBytes, e.Damage}
}

func showBackups(cmd *cobra.Command, entries []backup.Entry, sound string) error {
	var text strings.Builder
	var damage []string
	summaries, t := []backupSummary{}, newTable(&text, "ID", "BEGAN", "SERVICES", "SIZE", "ADDED", "STATE")
	for _, e := range entries {
		s, state := summarize(e), sound
		if summaries = append(summaries, s); s.Damage != "" {
			state, damage = "DAMAGED", append(damage, printable(s.ID+": "+s.Damage))
		}
		if e.Unreadable {
			state = "UNREADABLE"
		}
		if e.Manifest == nil {
			t.row(s.ID, "?", "?", "?", "?", state)
		} else {
			t.row(s.ID, timeText(s.Began), s.Services, sizeText(s.Bytes), sizeText(s.AddedBytes), state)
		}
	}
	t.flush()
	writeLines(&text, "Damage", damage)
	return report(cmd, map[string]any{"backups": summaries}, "%s", strings.TrimRight(text.String(), "\n"))
}

func backupListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list PLACE",
		Short:   "List the finished backups in a place, oldest first",
		Long:    "List shows each backup's size, and what it added to the place. It notices missing files. Only verify reads them all.",
		Example: "  meridian backup list /backups/grid",
		Args:    arguments("PLACE"),
		RunE: onPlace(func(cmd *cobra.Command, p place.Place) error {
			entries, err := backup.List(cmd.Context(), p)
			if err != nil {
				return err
			} else if len(entries) == 0 && !wantsJSON(cmd) {
				return report(cmd, nil, "There is no finished backup in %s.", printable(p.String()))
			}
			return showBackups(cmd, entries, "finished")
		}),
	}
}

func backupVerifyCommand() *cobra.Command {
	var id string
	cmd := &cobra.Command{
		Use:     "verify PLACE",
		Short:   "Read the backups in a place, and check every byte",
		Long:    "Verify exits with 1 if any backup is damaged, or can't be read. It marks the damaged files, so that list and prune know of them.",
		Example: "  meridian backup verify /backups/grid\n  meridian backup verify /backups/grid --id 12",
		Args:    arguments("PLACE"),
		RunE: onPlace(func(cmd *cobra.Command, p place.Place) error {
			entries, err := backup.List(cmd.Context(), p)
			if err != nil {
				return err
			}
			if entries = slices.DeleteFunc(entries, func(e backup.Entry) bool { return !backup.Matches(e.ID, id) }); len(entries) == 0 {
				return backup.NotFound(p, id)
			}
			if err := backup.Verify(cmd.Context(), p, entries); err != nil {
				return err
			}
			if err := showBackups(cmd, entries, "whole"); err != nil || !slices.ContainsFunc(entries, func(e backup.Entry) bool { return e.Damage != "" }) {
				return err
			}
			return advise(errors.New("not every backup is whole"), "Take another now, and check the disk or the bucket.")
		}),
	}
	cmd.Flags().StringVar(&id, "id", "", "only this backup: its ID, or the number that it begins with")
	return cmd
}

func backupPruneCommand() *cobra.Command {
	var keep int
	cmd := &cobra.Command{
		Use:     "prune PLACE --keep N",
		Short:   "Remove all but the newest backups",
		Long:    "Prune frees what no kept backup needs, and what interrupted ones have left. It spares a backup that is being taken, restored or revived from.\nIt removes none until it has read all of a newer one, and one that is damaged doesn't count toward --keep.",
		Example: "  meridian backup prune /backups/grid --keep 48",
		Args:    arguments("PLACE"),
		RunE: onPlace(func(cmd *cobra.Command, p place.Place) error {
			if keep < 1 {
				return misuse(cmd, errors.New("say with --keep how many backups stay: at least 1"))
			}
			pruned, err := backup.Prune(cmd.Context(), p, keep, time.Now())
			if err != nil {
				return err
			}
			return report(cmd, pruned, "%s", prunedText(pruned))
		}),
	}
	cmd.Flags().IntVar(&keep, "keep", 0, "how many backups stay")
	return cmd
}

func prunedText(p backup.Pruned) string {
	return fmt.Sprintf("Removed %s, kept %d, and freed %s.", counted(len(p.Removed), "backup"), p.Kept, sizeText(p.FreedBytes))
}
