package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
)

const (
	defaultBackupRate = 320 << 20
	// backupRetry is the longest that a schedule waits after a backup has failed.
	backupRetry = time.Minute
	// backupGrace is added to two intervals of a schedule, for the age at which the last backup is overdue.
	backupGrace = 10 * time.Minute
)

// A backupJob is what the flags of the backup command ask for.
type backupJob struct {
	backup.Options
	every, maxAge time.Duration
	keep          int
}

func backupCommand() *cobra.Command {
	job := backupJob{Options: backup.Options{BytesPerSecond: defaultBackupRate}}
	cmd := &cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy the whole running grid, as of one moment, to a folder or to S3",
		Long: `Backup copies data, code, timers, sessions, calls on their way, moves and tenants, while
the grid runs. Every call that was confirmed before it began is in it. It stores only what
has changed since the last backup in PLACE. Every group must be up.

PLACE is a folder on this machine, or s3://BUCKET/PREFIX. For S3, set AWS_ENDPOINT_URL,
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. If AWS_ENDPOINT_URL_S3 is set, that names the
server instead. A backup holds every tenant's data, and is not encrypted.
docs/backups.md has the rest.`,
		Example: `  meridian backup /backups/grid
  meridian backup s3://backups/grid --every 1h --keep 48
  meridian backup list /backups/grid`,
		Args: arguments("PLACE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			f := cmd.Flags()
			if f.Changed("every") && job.every < time.Second || f.Changed("keep") && job.keep < 1 || job.maxAge < 0 {
				return misuse(cmd, errors.New("--every is at least 1s, --keep at least 1, and --max-age not negative"))
			}
			to, err := place.Open(args[0])
			if err != nil {
				return err
			}
			return online(func(ctx context.Context, r *remote, _ []string) error { return job.run(ctx, r, to) })(cmd, args)
		},
	}
	f := cmd.Flags()
	f.DurationVar(&job.every, "every", 0, "keep running, and take a backup this often")
	f.IntVar(&job.keep, "keep", 0, "after each backup, prune all but so many")
	f.DurationVar(&job.maxAge, "max-age", 0, "have status warn when the last backup is older; 0 ends that (default with --every: twice that, and 10m)")
	// Gains a backup that shares no file with earlier ones, and holds no overwritten value. Off, since it stores everything again.
	// Turn it on to be rid of such values, or so that one bad file can't spoil all that are kept. See journal/backups.md.
	f.BoolVar(&job.Full, "full", false, "share nothing with earlier backups")
	f.Var((*sizeFlag)(&job.BytesPerSecond), "rate", "the most bytes a second to read from each group; 0 for no limit, even while calls are delayed")
	cmd.AddCommand(backupListCommand(), backupVerifyCommand(), backupPruneCommand())
	return cmd
}

func (j backupJob) run(ctx context.Context, r *remote, to place.Place) error {
	g := backedUp{remote: r, place: placeName(to), scheduled: j.every > 0}
	process.GiveWay()       // it may share a machine with nodes
	debug.SetGCPercent(400) // its heap is small, and every page passes through it
	if r.cmd.Flags().Changed("max-age") {
		g.maxAge = durationpb.New(j.maxAge)
	} else if j.every > 0 {
		g.maxAge = durationpb.New(2*j.every + backupGrace)
	}
	j.Note = func(err error) {
		cause, _, _ := strings.Cut(err.Error(), "\n") // without its advice
		r.note("Trying again: %s", cause)
	}
	j.Warn = func(err error) { r.note("Warning: %v", err) }
	for {
		began, wait := time.Now(), j.every
		switch whole, err := j.once(ctx, g, to); {
		case j.every == 0:
			return err
		case err == nil || ctx.Err() != nil:
		case whole: // a backup each minute would soon take the place of all that are kept
			r.note("Warning: %v", err)
		default:
			r.note("The backup has failed, and will be tried again: %v", err)
			began, wait = time.Now(), min(wait, backupRetry)
		}
		if pause(ctx, wait-time.Since(began)) != nil {
			return nil
		}
	}
}

// once reports whether the grid has a new backup, whatever has failed after that.
func (j backupJob) once(ctx context.Context, g backedUp, to place.Place) (whole bool, err error) {
	began := time.Now()
	m, err := backup.Take(ctx, g, to, j.Options)
	if m == nil && ctx.Err() != nil {
		return false, advise(errors.New("the backup was interrupted"), `"meridian backup prune" frees what it has written.`)
	} else if err != nil {
		if j.keep > 0 {
			_, _ = backup.FreeLeftovers(ctx, to, time.Now()) // the backup's own error says more
		}
		return false, err
	}
	total := m.Total()
	err = report(g.cmd, summarize(backup.Entry{ID: m.ID, Manifest: m}), "Backup %s has %s and %s. It added %s to %s, in %s.",
		m.ID, counted(total.Services, "service"), sizeText(total.Bytes), sizeText(total.AddedBytes), printable(to.String()), durationText(time.Since(began)))
	if j.keep == 0 {
		return true, err
	}
	pruned, failure := backup.PruneAfter(ctx, to, m.ID, j.keep, time.Now())
	if failure != nil {
		return true, fmt.Errorf("backup %s is whole, but pruning has failed: %w", m.ID, failure)
	}
	g.note("%s", prunedText(pruned))
	return true, err
}

// backedUp is a backup.Grid.
type backedUp struct {
	*remote
	maxAge    *durationpb.Duration // or nil
	place     string
	scheduled bool
}

// placeName is short text, whatever the path is. It keeps the end, where places differ most.
func placeName(p place.Place) string {
	const most = 256
	name := p.String()
	return strings.ToValidUTF8(name[max(0, len(name)-most):], "?")
}

func (g backedUp) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	q.MaxAge, q.Place, q.Scheduled = g.maxAge, g.place, g.scheduled
	return ask(ctx, g.remote, g.api.Backup, q)
}

// Snapshot rides out the loss of a gateway, but not that of a replica: the backup has another.
func (g backedUp) Snapshot(ctx context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	response, err := ask(ctx, g.remote, g.api.Snapshot, q)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // the replica's trouble, with which the command's help is of no use
		err = advise(errors.Unwrap(err), `"meridian status %v" shows that group's replicas.`, grid.GroupID(q.Group))
	}
	return response, err
}

func (backedUp) Sleep(ctx context.Context, d time.Duration) error { return pause(ctx, d) }

// backupLines are for status.
func backupLines(s *apiv1.BackupStatus) (lines []string) {
	if last := s.GetLast(); last != nil {
		lines = append(lines, printable(fmt.Sprintf("the last, %s, began %s ago", last.Id, durationText(max(0, time.Since(last.Began.AsTime()))))))
	}
	const overdue = "OVERDUE: there should be one that is at most %v old"
	late := slices.DeleteFunc(slices.Clone(s.GetSchedules()), func(w *apiv1.BackupSchedule) bool { return !w.Overdue })
	for _, w := range late {
		lines = append(lines, printable(fmt.Sprintf(overdue+" in %s", w.MaxAge.AsDuration(), cmp.Or(w.Place, "a schedule's place"))))
	}
	if len(late) > 0 {
		lines = append(lines, `if that schedule was ended on purpose, take one backup to any place with "--max-age 0"`)
	} else if s.GetOverdue() {
		lines = append(lines, fmt.Sprintf(overdue, s.MaxAge.AsDuration()))
	}
	if s.GetEgressHeld() {
		lines = append(lines, egressHeld)
	}
	if n := int(s.GetSuspendedUserKeys()); n > 0 {
		lines = append(lines, fmt.Sprintf(`the restore has suspended %s for tenants' users: see "meridian user-key resume --help"`, counted(n, "key")))
	}
	return append(lines, clockLines(s)...)
}
