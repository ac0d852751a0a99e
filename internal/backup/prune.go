package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"meridian/internal/backup/place"
)

// Pruned says what Prune has done.
type Pruned struct {
	Removed    []string `json:"removed"`
	Kept       int      `json:"kept"`
	FreedBytes int64    `json:"freed_bytes"`
}

// Prune removes all backups before the newest few that List finds whole, and then every object that no backup needs.
// It spares those that are in use or that another grid may need, and removes none until it has read all of a newer one.
func Prune(ctx context.Context, p place.Place, keep int, now time.Time) (Pruned, error) {
	return PruneAfter(ctx, p, "", keep, now)
}

// PruneAfter is Prune for the caller of Take, which has just read or written all of the backup with the ID taken.
func PruneAfter(ctx context.Context, p place.Place, taken string, keep int, now time.Time) (done Pruned, err error) {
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
	} else if len(entries) == 0 && len(stored) == 0 {
		return done, NotFound(p, "")
	} else if len(entries) == 0 {
		done.FreedBytes, err = FreeLeftovers(ctx, p, now)
		return done, err
	}
	inUse, err := reviewMarks(ctx, p, entries[len(entries)-1], stored, now)
	if err != nil {
		return done, err
	}
	listed := len(entries)
	entries = prunable(entries, taken)
	done.Kept = listed - len(entries)
	v, needsProof := newVerifier(p, stored), len(entries) > keep
	for _, e := range slices.Backward(entries) {
		if needsProof && e.Damage == "" && e.ID != taken {
			if err := v.verify(ctx, &e); err != nil {
				return done, err
			}
		}
		if keep > 0 || inUse[e.ID] {
			if done.Kept++; e.Damage == "" {
				keep, needsProof = keep-1, false
			}
		} else if err := p.Delete(ctx, manifestName(manifestFolder, e.ID)); err != nil {
			return done, err
		} else {
			done.Removed = append(done.Removed, e.ID)
		}
	}
	done.FreedBytes, err = freeUnneeded(ctx, p, stored)
	return done, err
}

// prunable returns the backups that count for the grid of the one taken, or else of the newest: those of its own past. The grid that it was
// restored from may still run, and need its backups. So that one keeps its newest whole backup, and all of them if it has gone on since.
func prunable(entries []Entry, taken string) []Entry {
	var own *Manifest
	newestOf := map[string]string{} // by history
	for _, e := range entries {
		if e.Manifest != nil && (own == nil || own.ID != taken) {
			own = e.Manifest
		}
		if e.Manifest != nil && e.Damage == "" {
			newestOf[e.Manifest.History] = e.ID
		}
	}
	goesOn := map[string]bool{}
	for _, e := range entries {
		if m := e.Manifest; m != nil && m.History != own.History && m.isRivalOf(own) {
			goesOn[m.History] = true
		}
	}
	return slices.DeleteFunc(entries, func(e Entry) bool {
		m := e.Manifest
		return m != nil && (m.isRivalOf(own) || goesOn[m.History] || m.History != own.History && m.History != "" && newestOf[m.History] == m.ID)
	})
}

// freeUnneeded deletes those of a stock's objects that no backup needs.
func freeUnneeded(ctx context.Context, p place.Place, stored stock) (freedBytes int64, err error) {
	needed, err := neededNames(ctx, p)
	if errors.Is(err, ErrDamaged) {
		return 0, fmt.Errorf("no space was freed, since what a kept backup needs is unknown. Put the file back, or take more backups: %w", err)
	} else if err != nil {
		return 0, fmt.Errorf("no space was freed: %w", err)
	}
	unused := slices.DeleteFunc(slices.Sorted(maps.Keys(stored)), func(name string) bool {
		_, ours := writerOf(name)
		return !ours || needed[path.Dir(name)] || needed[strings.TrimSuffix(name, damagedSuffix)]
	})
	for _, name := range unused {
		freedBytes += stored[name].Bytes
	}
	return freedBytes, each(ctx, 4*defaultWorkers, len(unused), func(ctx context.Context, i int) error { return p.Delete(ctx, unused[i]) })
}

// neededNames returns the objects that any backup needs, and the folders of those that are running. It lists the marks and then the
// manifests, until a round finds nothing new: a backup may finish meanwhile, and another prune remove its parent.
// One that can't be read counts as removed only if no later round lists it.
func neededNames(ctx context.Context, p place.Place) (map[string]bool, error) {
	needed, tried, emptyRounds := map[string]bool{}, map[string]error{}, 0
	for known := -1; known < len(tried) || 0 < emptyRounds && emptyRounds < roundsToBelieveEmpty; {
		known = len(tried)
		for _, folder := range []string{runningFolder, manifestFolder} {
			ids, err := listIDs(ctx, p, folder)
			if err != nil {
				return nil, err
			} else if folder == manifestFolder && len(ids) == 0 {
				if emptyRounds++; !awaitsFirstBackup(ctx, p) { // no prune removes the last, so the place is away
					return nil, NotFound(p, "")
				}
			} else if folder == manifestFolder {
				emptyRounds = 0
			}
			for _, o := range ids {
				name := manifestName(folder, o.Name)
				if err, before := tried[name]; err != nil {
					return nil, err
				} else if !before {
					tried[name] = addNeeded(ctx, p, folder, o.Name, needed)
				}
			}
		}
	}
	return needed, nil
}

// roundsToBelieveEmpty is how often a place must list its objects and no manifest, in turn. One that is away lists neither.
const roundsToBelieveEmpty = 3

// awaitsFirstBackup reports whether a place has objects, and only of backups that began as its first and have no manifest.
func awaitsFirstBackup(ctx context.Context, p place.Place) bool {
	stored, err := takeStock(ctx, p)
	ids := map[string]bool{}
	for name := range stored {
		if id, ok := writerOf(name); ok {
			ids[id] = true
		}
	}
	for id := range ids {
		if numberOf(id) != 1 || !gone(ctx, p, manifestName(manifestFolder, id)) {
			return false
		}
	}
	return err == nil && len(ids) > 0
}

// writerOf returns the ID of the backup that has written an object, if any has.
func writerOf(name string) (id string, ok bool) {
	folder := path.Dir(name)
	return path.Base(folder), path.Dir(folder) == dataFolder && idPattern.MatchString(path.Base(folder))
}

func addNeeded(ctx context.Context, p place.Place, folder, id string, needed map[string]bool) error {
	if folder == runningFolder {
		needed[path.Join(dataFolder, id)] = true
	}
	m, err := readManifest(ctx, p, folder, id)
	if err != nil {
		return err
	}
	return eachObject(ctx, p, m, func(o object) error {
		needed[o.Name] = true
		return nil
	})
}

// FreeLeftovers frees what failed and killed backups have left, and removes no backup. A place that they have filled takes no other.
func FreeLeftovers(ctx context.Context, p place.Place, now time.Time) (freedBytes int64, err error) {
	stored, err := takeStock(ctx, p)
	if err != nil {
		return 0, err
	}
	if _, err := reviewMarks(ctx, p, Entry{}, stored, now); err != nil {
		return 0, err
	}
	return freeUnneeded(ctx, p, stored)
}
