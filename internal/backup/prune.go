package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"meridian/internal/backup/place"
)

// Backups and prunes share a place without locks, which S3 doesn't have.
//
// A backup uses only its own objects and its parent's. It first writes a mark that names the parent's indices, and then checks that
// the parent's manifest is still there. A prune first deletes manifests, and then reads the marks. So either the backup
// sees that its parent is going, and begins again, or the prune sees the mark, and spares all that the backup may use.

// abandonAfter is the age at which the mark of a backup is taken for that of one which was killed, if a later one has been finished.
const abandonAfter = 24 * time.Hour

func mark(ctx context.Context, p place.Place, id string, parent *Manifest) error {
	if err := writeManifest(ctx, p, runningFolder, &Manifest{ID: id, Groups: parent.Groups}); err != nil || parent.ID == "" {
		return err
	}
	_, err := p.Get(ctx, manifestName(manifestFolder, parent.ID))
	if errors.Is(err, fs.ErrNotExist) {
		return setback{fmt.Errorf("backup %s was pruned as this one began", parent.ID)}
	}
	return err
}

func unmark(ctx context.Context, p place.Place, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = p.Delete(ctx, manifestName(runningFolder, id)) // or a prune does
}

// finish writes a manifest, unless a prune has given the backup up.
func finish(ctx context.Context, p place.Place, m *Manifest) error {
	marked := func() error {
		_, err := p.Get(ctx, manifestName(runningFolder, m.ID))
		if errors.Is(err, fs.ErrNotExist) {
			err = errors.Join(errors.New("the backup took so long that a prune has given it up"), p.Delete(ctx, manifestName(manifestFolder, m.ID)))
		}
		return err
	}
	if err := marked(); err != nil {
		return err
	}
	if err := writeManifest(ctx, p, manifestFolder, m); err != nil {
		return err
	}
	return marked()
}

// Pruned says what Prune has done.
type Pruned struct {
	Removed    []string `json:"removed"`
	Kept       int      `json:"kept"`
	FreedBytes int64    `json:"freed_bytes"`
}

// Prune removes all backups before the newest few that List finds whole, and then every object that no backup needs.
func Prune(ctx context.Context, p place.Place, keep int, now time.Time) (done Pruned, err error) {
	if keep < 1 {
		return done, errors.New("at least one backup must be kept")
	}
	stored, err := takeStock(ctx, p) // first, so that all in it is of backups whose marks have been written
	if err != nil {
		return done, err
	}
	entries, err := List(ctx, p)
	if err != nil {
		return done, err
	} else if len(entries) == 0 {
		return done, NotFound(p, "")
	}
	for _, e := range slices.Backward(entries) {
		if keep > 0 {
			if done.Kept++; e.Damage == "" {
				keep--
			}
		} else if err := p.Delete(ctx, manifestName(manifestFolder, e.ID)); err != nil {
			return done, err
		} else {
			done.Removed = append(done.Removed, e.ID)
		}
	}
	if err := abandon(ctx, p, entries[len(entries)-1].ID, now); err != nil {
		return done, err
	}
	needed, err := neededNames(ctx, p)
	if errors.Is(err, ErrDamaged) {
		return done, fmt.Errorf("no space was freed, since what a kept backup needs is unknown. Put the file back, or take more backups: %w", err)
	} else if err != nil {
		return done, err
	}
	unused := slices.DeleteFunc(slices.Sorted(maps.Keys(stored)), func(name string) bool {
		folder := path.Dir(name)
		ours := path.Dir(folder) == dataFolder && idPattern.MatchString(path.Base(folder))
		return !ours || needed[folder] || needed[strings.TrimSuffix(name, damagedSuffix)]
	})
	for _, name := range unused {
		done.FreedBytes += stored[name]
	}
	return done, each(ctx, 4*defaultWorkers, len(unused), func(ctx context.Context, i int) error { return p.Delete(ctx, unused[i]) })
}

func abandon(ctx context.Context, p place.Place, newest string, now time.Time) error {
	marks, err := listIDs(ctx, p, runningFolder)
	for _, o := range marks {
		if o.Name <= newest && now.Sub(o.Written) > abandonAfter {
			err = errors.Join(err, p.Delete(ctx, manifestName(runningFolder, o.Name)))
		}
	}
	return err
}

// neededNames returns the objects that any backup needs, and the folders of those that are running. It lists the marks and then the
// manifests, until a round finds nothing new: a backup may finish meanwhile, and another prune remove its parent.
func neededNames(ctx context.Context, p place.Place) (map[string]bool, error) {
	needed := map[string]bool{}
	for known := -1; known < len(needed); {
		known = len(needed)
		for _, folder := range []string{runningFolder, manifestFolder} {
			ids, err := listIDs(ctx, p, folder)
			if err != nil {
				return nil, err
			}
			for _, o := range ids {
				if err := addNeeded(ctx, p, folder, o.Name, needed); err != nil {
					return nil, err
				}
			}
		}
	}
	return needed, nil
}

func addNeeded(ctx context.Context, p place.Place, folder, id string, needed map[string]bool) error {
	name := manifestName(folder, id)
	if needed[name] {
		return nil
	}
	if needed[name] = true; folder == runningFolder {
		needed[path.Join(dataFolder, id)] = true
	}
	m, err := readManifest(ctx, p, folder, id)
	if err == nil {
		err = eachObject(ctx, p, m, func(o object) error {
			needed[o.Name] = true
			return nil
		})
	}
	if err != nil && gone(ctx, p, name) {
		return nil
	}
	return err
}

func gone(ctx context.Context, p place.Place, name string) bool {
	_, err := p.Get(ctx, name)
	return errors.Is(err, fs.ErrNotExist)
}
