package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

// A Grid is what a backup needs of the public API.
type Grid interface {
	// Backup tries until the registry has answered.
	Backup(context.Context, *apiv1.BackupRequest) (*apiv1.BackupResponse, error)
	// Snapshot fails if the replica refuses, or doesn't answer soon.
	Snapshot(context.Context, *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error)
	// Sleep lets time pass.
	Sleep(context.Context, time.Duration) error
}

// Options tune a backup. Zero picks a default.
type Options struct {
	Full           bool  // share nothing with earlier backups
	BytesPerSecond int64 // the most that are read from each group, within its budget of time. By default as many as it can give, whatever its callers pay
	ChunkBytes     int
	// Workers is how many groups are read at once, and how many pages of each. With 1, all is done on the caller's goroutine.
	Workers int
	// Nonce is random text, which tells this backup from any other.
	Nonce string
	// Note is told of each setback, and Warn of what the operator should know though the backup goes on.
	Note, Warn func(error)
	// WithTimeout takes the place of context.WithTimeout in requests to the grid. It is for a simulation, whose grid has a clock of its own.
	WithTimeout func(context.Context, time.Duration) (context.Context, context.CancelFunc)
}

const (
	defaultChunkBytes = 1 << 20
	maxCuts           = 6
)

// A setback is an error after which another cut may succeed.
type setback struct{ error }

// Take backs a grid up. The backup has every call that was confirmed before Take was called.
func Take(ctx context.Context, g Grid, p place.Place, o Options) (*Manifest, error) {
	o.ChunkBytes, o.Workers = cmp.Or(o.ChunkBytes, defaultChunkBytes), cmp.Or(o.Workers, defaultWorkers)
	o.Nonce = cmp.Or(o.Nonce, strings.ToLower(rand.Text()))
	if o.Note == nil {
		o.Note = func(error) {}
	}
	if o.Warn == nil {
		o.Warn = func(error) {}
	}
	if o.WithTimeout == nil {
		o.WithTimeout = context.WithTimeout
	}
	learned := &lessons{hold: firstHold}
	for cuts := 1; ; cuts++ {
		m, err := take(ctx, g, p, o, fmt.Sprint(cuts, o.Nonce), learned)
		if _, again := errors.AsType[setback](err); !again || cuts == maxCuts || ctx.Err() != nil {
			return m, err
		}
		o.Note(err)
		if err := g.Sleep(ctx, time.Duration(cuts)*time.Second/4); err != nil {
			return nil, err
		}
	}
}

func take(ctx context.Context, g Grid, p place.Place, o Options, nonce string, learned *lessons) (*Manifest, error) {
	// This gives the grid the greatest age of its backups, also if the place has never worked.
	before, err := learned.pages.timeStep(ctx, g, new(apiv1.BackupRequest))
	if err != nil {
		return nil, err
	}
	last, parent, err := findParent(ctx, p, before.Status.GetLast().GetId())
	if err != nil {
		return nil, err
	}
	begun, err := learned.pages.timeStep(ctx, g, &apiv1.BackupRequest{Step: &apiv1.BackupRequest_Begin{Begin: o.Nonce}, HoldsAnswers: true})
	if err != nil {
		return nil, err
	} else if parent.ID != "" && parent.Grid != begun.Status.Grid {
		return nil, errOtherGrid(p)
	} else if o.Full || parent.Formats != begun.Formats { // its digests may be of another kind
		parent = new(Manifest)
	}
	if !begun.HoldsAnswers {
		o.Warn(errors.New("the grid runs an earlier release, whose backup may have a client's call and lack one that it made just before, to another group"))
	}
	m := &Manifest{
		ID: newID(last+1, begun.Now.AsTime(), nonce), Grid: begun.Status.Grid, Began: begun.Now.AsTime(),
		Formats: begun.Formats, Replicas: int(begun.Replicas), Retired: begun.Retired, History: begun.Status.History, Cut: begun.Status.LastCut,
		Version: begun.Version, Origins: originsOf(begun.Status),
	}
	defer unmark(ctx, p, m.ID)
	if err := mark(ctx, p, m.ID, parent); err != nil {
		return nil, err
	}
	if err = fill(ctx, newCut(g, begun, o, learned), p, m, parent, o); err == nil && last == 0 {
		err = checkStillFree(ctx, p, m.Grid)
	}
	if err != nil {
		discard(ctx, p, m.ID)
		return nil, err
	}
	if err := finish(ctx, p, m); err != nil {
		return nil, err
	}
	if _, err := g.Backup(ctx, &apiv1.BackupRequest{Step: &apiv1.BackupRequest_Finish{Finish: m.origin().Backup}}); err != nil {
		return m, fmt.Errorf("backup %s is whole, but the grid's status may not show it: %w", m.ID, err)
	}
	return m, nil
}

func errOtherGrid(p place.Place) error {
	return fmt.Errorf("%v holds the backups of another grid: choose another place", p)
}

// checkStillFree is for a place that had no backup. Two grids that finish at the same moment may both pass, so prunes allow for that.
func checkStillFree(ctx context.Context, p place.Place, grid string) error {
	_, newest, err := findParent(ctx, p, "")
	if err == nil && newest.ID != "" && newest.Grid != grid {
		return errOtherGrid(p)
	}
	return err
}

// fill makes a cut, and stores all of a backup but its manifest.
func fill(ctx context.Context, c *cut, p place.Place, m, parent *Manifest, o Options) error {
	stored, err := takeStock(ctx, p)
	if err != nil {
		return err
	}
	defer c.hold(ctx)()
	if err := c.make(ctx); err != nil {
		return err
	}
	m.Groups = make([]Group, len(c.groups))
	if err := each(ctx, o.Workers, len(c.groups), func(ctx context.Context, i int) (err error) {
		u := &upload{cut: c, group: c.groups[i], place: watchedPlace{p, &c.steps}, id: m.ID, options: o}
		u.buildOn(ctx, parent, stored)
		m.Groups[i], err = u.run(ctx)
		return err
	}); err != nil {
		return err
	}
	// A file may have gone meanwhile, or have been written under a mount that was away.
	if stored, err = takeStock(ctx, p); err == nil {
		err = eachObject(ctx, p, m, stored.check)
	}
	if errors.Is(err, ErrDamaged) {
		return setback{err}
	}
	return err
}

// findParent returns the highest number of any backup, and the newest manifest that can be read, or an empty one. A manifest says
// whose place it is. So if errors keep all from being read, the place must have the grid's last backup, whose ID is own.
func findParent(ctx context.Context, p place.Place, own string) (last int, parent *Manifest, err error) {
	ids, err := listIDs(ctx, p, manifestFolder)
	if err != nil {
		return 0, nil, err
	}
	var unreadable error
	for _, o := range slices.Backward(ids) {
		last = max(last, numberOf(o.Name))
		switch parent, err := readManifest(ctx, p, manifestFolder, o.Name); {
		case err == nil || errors.Is(err, errNewerFormat):
			return last, parent, err
		case !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist):
			unreadable = err
		}
	}
	if slices.ContainsFunc(ids, func(o place.Object) bool { return o.Name == own }) {
		unreadable = nil
	}
	return last, new(Manifest), unreadable
}
