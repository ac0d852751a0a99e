package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/aside"
	"meridian/internal/storage/wal"
)

// A file that can't be read is the usual form of damage. But the same error comes from every disk of a group while
// their storage is away, and nothing is lost then. So a file is given up only if it has stayed unreadable through
// many openings, in each of which the disk took a write. It is then moved away, and the replica heals as from any that is missing.

const (
	readMark      = "read-failed" // has a count of those openings, and the file's folder and name
	unreadableDir = "unreadable"  // kept until the replica has caught up, in case the files can be read after all
)

// markUnreadable leaves word for the next start, if a file could not be used. A group of one has nothing to heal from.
func (r *Replica) markUnreadable(cause error) {
	failed, ok := errors.AsType[*fs.PathError](cause)
	if !ok || !wal.Unreadable(failed) || r.cfg.Replicas == 1 {
		return
	}
	for _, dir := range []string{logDir, stateDir} {
		if r.cfg.FS.PathDir(failed.Path) == r.cfg.path(dir) {
			_ = r.cfg.writeReadMark(1, dir, r.cfg.FS.PathBase(failed.Path)) // if the mark is lost, the file is found again
		}
	}
}

func (c *Config) writeReadMark(openings int, dir, name string) error {
	return c.writeLine(c.path(readMark), openings, dir, name)
}

func (c *Config) writeLine(path string, words ...any) error {
	file, err := c.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, words...)
	return errors.Join(err, file.Sync(), file.Close())
}

// reviewUnreadable comes before anything is opened. It fails for as long as a file is to be waited for.
func (r *Replica) reviewUnreadable() error {
	c := &r.cfg
	mark, err := c.FS.Open(c.path(readMark))
	if err != nil {
		return nil
	}
	var openings int
	var dir, name string
	_, err = fmt.Fscanln(mark, &openings, &dir, &name)
	if errors.Join(err, mark.Close()) == nil && c.takesWrite(dir) && c.writeReadMark(openings+1, dir, name) == nil {
		switch err := c.readThrough(dir, name); {
		case !wal.Unreadable(err):
		case !r.limits.UnreadableOpenings.Reached(openings):
			return err
		case dir == logDir:
			// A log that lacks a file would overwrite those that follow it, which may be the last copies.
			c.Log.Error("a file of the log has stayed unreadable, so the log is set aside", "error", err)
			if err := c.unreadable(logDir).TakeAll(); err != nil {
				return err
			}
		default:
			if err := r.moveUnreadable(); err != nil {
				return err
			}
		}
	}
	return c.FS.RemoveAll(c.path(readMark))
}

func (c *Config) readThrough(dir, name string) error {
	file, err := c.FS.Open(c.FS.PathJoin(c.Dir, dir, name))
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}

// takesWrite tests one of the replica's folders, which may be on other storage than the mark.
func (c *Config) takesWrite(dir string) bool {
	path := c.FS.PathJoin(c.Dir, dir, ProbeFile)
	return errors.Join(c.writeLine(path, "a test"), c.FS.Remove(path)) == nil
}

func (c *Config) unreadable(dir string) aside.Place {
	return c.aside(dir, c.FS.PathJoin(unreadableDir, dir))
}

// moveUnreadable takes all such files out of the state. Those of a state that was set aside before are kept apart from
// those of its replacement, which may have the same names.
func (r *Replica) moveUnreadable() error {
	c := &r.cfg
	to := c.unreadable(stateDir)
	if second, err := c.damagedState().InUse(); err != nil {
		return err
	} else if second {
		to = to.Later()
	}
	names, err := c.FS.List(c.path(stateDir))
	if err != nil {
		return err
	}
	for _, name := range names {
		switch info, err := c.FS.Stat(c.FS.PathJoin(c.Dir, stateDir, name)); {
		case wal.Unreadable(err): // a file with a damaged inode can't be moved by itself
			return r.setStateAside(err)
		case err != nil:
			return err
		case info.IsDir():
			continue
		case info.Size() == 0:
			continue // it says all by its name. A store that lacks its marker begins afresh, and removes its tables
		}
		if err := c.readThrough(stateDir, name); wal.Unreadable(err) {
			c.Log.Error("a file has stayed unreadable, and is taken for damaged", "error", err)
			if err := to.Take(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replica) discardUnreadable() {
	if err := errors.Join(r.cfg.unreadable(logDir).Discard(), r.cfg.unreadable(stateDir).Discard()); err != nil {
		r.cfg.Log.Warn("could not remove the unreadable files", "error", err)
	}
}
