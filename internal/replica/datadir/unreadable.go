package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/storage/aside"
	"meridian/internal/storage/wal"
)

// A file that can't be read is the usual form of damage. But the same error comes from every disk of a group while
// their storage is away, and nothing is lost then. So a file is given up only if it has stayed unreadable through
// many openings, in each of which the disk took a write. It is then moved away, and the replica heals as from any that is missing.

const readMark = "read-failed" // has a count of those openings, and the file's folder and name

// markUnreadable leaves word for the next start, if a file could not be used. A group of one has nothing to heal from.
func (d Dir) markUnreadable(cause error) {
	failed, ok := errors.AsType[*fs.PathError](cause)
	if !ok || !wal.Unreadable(failed) || d.Alone {
		return
	}
	for _, dir := range []string{Log, State} {
		if d.FS.PathDir(failed.Path) == d.Path(dir) {
			_ = d.writeReadMark(1, dir, d.FS.PathBase(failed.Path)) // if the mark is lost, the file is found again
		}
	}
}

func (d Dir) writeReadMark(openings int, dir, name string) error {
	return d.writeLine(d.Path(readMark), openings, dir, name)
}

func (d Dir) writeLine(path string, words ...any) error {
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, words...)
	return errors.Join(err, file.Sync(), file.Close())
}

// reviewUnreadable comes before anything is opened. It fails for as long as a file is to be waited for.
func (d Dir) reviewUnreadable(limit *limits.Count) (stateAside bool, _ error) {
	mark, err := d.FS.Open(d.Path(readMark))
	if err != nil {
		return false, nil
	}
	var openings int
	var dir, name string
	_, err = fmt.Fscanln(mark, &openings, &dir, &name)
	if errors.Join(err, mark.Close()) == nil && d.takesWrite(dir) && d.writeReadMark(openings+1, dir, name) == nil {
		switch err := d.readThrough(dir, name); {
		case !wal.Unreadable(err):
		case !limit.Reached(openings):
			return false, err
		case dir == Log:
			// A log that lacks a file would overwrite those that follow it, which may be the last copies.
			d.Log.Error("a file of the log has stayed unreadable, so the log is set aside", "error", err)
			if err := d.unreadable(Log).TakeAll(); err != nil {
				return false, err
			}
		default:
			if stateAside, err = d.moveUnreadable(); err != nil {
				return stateAside, err
			}
		}
	}
	return stateAside, d.FS.RemoveAll(d.Path(readMark))
}

func (d Dir) readThrough(dir, name string) error {
	file, err := d.FS.Open(d.FS.PathJoin(d.Root, dir, name))
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}

// takesWrite tests one of the replica's folders, which may be on other storage than the mark.
func (d Dir) takesWrite(dir string) bool {
	path := d.FS.PathJoin(d.Root, dir, ProbeFile)
	return errors.Join(d.writeLine(path, "a test"), d.FS.Remove(path)) == nil
}

func (d Dir) unreadable(dir string) aside.Place {
	return d.aside(dir, d.FS.PathJoin(Unreadable, dir))
}

// moveUnreadable takes all such files out of the state. Those of a state that was set aside before are kept apart from
// those of its replacement, which may have the same names.
func (d Dir) moveUnreadable() (stateAside bool, _ error) {
	to := d.unreadable(State)
	if second, err := d.damagedState().InUse(); err != nil {
		return false, err
	} else if second {
		to = to.Later()
	}
	names, err := d.FS.List(d.Path(State))
	if err != nil {
		return false, err
	}
	for _, name := range names {
		switch info, err := d.FS.Stat(d.FS.PathJoin(d.Root, State, name)); {
		case wal.Unreadable(err): // a file with a damaged inode can't be moved by itself
			return true, d.setStateAside(err)
		case err != nil:
			return false, err
		case info.IsDir():
			continue
		case info.Size() == 0:
			continue // it says all by its name. A store that lacks its marker begins afresh, and removes its tables
		}
		if err := d.readThrough(State, name); wal.Unreadable(err) {
			d.Log.Error("a file has stayed unreadable, and is taken for damaged", "error", err)
			if err := to.Take(name); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// HasGivenUpLog reports whether an unreadable log has been set aside.
func (d Dir) HasGivenUpLog() bool {
	givenUp, _ := d.unreadable(Log).InUse()
	return givenUp
}

// DiscardUnreadable removes the files that were given up, once the replica has caught up.
func (d Dir) DiscardUnreadable() {
	if err := errors.Join(d.unreadable(Log).Discard(), d.unreadable(State).Discard()); err != nil {
		d.Log.Warn("could not remove the unreadable files", "error", err)
	}
}
