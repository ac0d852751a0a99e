package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"meridian/internal/backup/place"
)

// Backups, their readers and prunes share a place without locks, which S3 doesn't have.
//
// A backup uses only its own objects and its parent's. It first writes a mark that names the parent's indices, and then checks that
// the parent's manifest is still there. A prune first deletes manifests, and then reads the marks. So either the backup
// sees that its parent is going, and begins again, or the prune sees the mark, and spares all that the backup may use.
//
// A restore or a revival does the same, with a mark that is a copy of the manifest. A prune that sees it in time spares the manifest too.
// If it doesn't, Find takes the copy.

const (
	// abandonAfter is the age at which a mark may be taken for that of a command which was killed.
	abandonAfter = 24 * time.Hour
	// useTimeout bounds the wait for a reader's mark. A full S3 server may answer as if its trouble would pass.
	useTimeout = 20 * time.Second
	// readerSeparator stands between a backup's ID and a reader's name, in the ID of that reader's mark.
	readerSeparator = "_"
)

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

// discard deletes the objects of a backup that has not tried to write its manifest. Nothing else can have come to need them.
func discard(ctx context.Context, p place.Place, id string) {
	if ctx.Err() != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
	}
	objects, _ := p.List(ctx, path.Join(dataFolder, id)) // or a prune does
	_ = each(ctx, p.Writers(), len(objects), func(ctx context.Context, i int) error { return p.Delete(ctx, objects[i].Name) })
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

// ErrPruned means that a backup was removed before it could be marked as in use.
var ErrPruned = errors.New("has just been pruned")

// Use keeps prunes from a backup, until release is called. If it never is, the mark lasts until a backup has finished that began a day
// after ctx had ended. None finishes during a revival. A reader's name has only letters and digits.
func Use(ctx context.Context, p place.Place, m *Manifest, reader string) (release func(), err error) {
	copied := *m
	copied.ID += readerSeparator + reader
	_, before := p.Get(ctx, manifestName(runningFolder, copied.ID))
	writing, stop := context.WithTimeout(ctx, useTimeout)
	defer stop()
	if err := writeManifest(writing, p, runningFolder, &copied); err != nil && before != nil {
		return nil, err
	}
	if before != nil {
		if _, err := p.Get(ctx, manifestName(manifestFolder, m.ID)); errors.Is(err, fs.ErrNotExist) {
			unmark(ctx, p, copied.ID)
			return nil, fmt.Errorf("backup %s %w", m.ID, ErrPruned)
		} else if err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(abandonAfter / 24):
				_ = writeManifest(ctx, p, runningFolder, &copied) // there are many more tries before it matters
			}
		}
	})
	return func() {
		cancel()
		renewing.Wait()
		unmark(ctx, p, copied.ID)
	}, nil
}

// findInUse returns a backup of which only a reader's mark is left, or nil.
func findInUse(ctx context.Context, p place.Place, choice string) (*Manifest, error) {
	marks, err := listIDs(ctx, p, runningFolder)
	for _, o := range marks {
		if id, _, isReaders := strings.Cut(o.Name, readerSeparator); isReaders && Matches(id, choice) {
			m, err := readManifest(ctx, p, runningFolder, o.Name)
			if err == nil {
				m.ID = id
			}
			return m, err
		}
	}
	return nil, err
}

// reviewMarks deletes the marks of commands that were killed, and returns the IDs of the backups that are being read.
// An old mark of a backup is taken for such if a later one has been finished, or if it has stored nothing for as long.
func reviewMarks(ctx context.Context, p place.Place, newest Entry, stored stock, now time.Time) (inUse map[string]bool, err error) {
	storing := map[string]bool{}
	for name, o := range stored {
		if now.Sub(o.Written) <= abandonAfter {
			storing[path.Base(path.Dir(name))] = true
		}
	}
	inUse = map[string]bool{}
	marks, err := listIDs(ctx, p, runningFolder)
	for _, o := range marks {
		id, _, isReaders := strings.Cut(o.Name, readerSeparator)
		abandoned := now.Sub(o.Written) > abandonAfter
		if isReaders {
			abandoned = abandoned && newest.Manifest != nil && newest.Manifest.Began.Sub(o.Written) > abandonAfter
		} else {
			abandoned = abandoned && (id <= newest.ID || !storing[id])
		}
		if abandoned {
			err = errors.Join(err, p.Delete(ctx, manifestName(runningFolder, o.Name)))
		} else if isReaders {
			inUse[id] = true
		}
	}
	return inUse, err
}
