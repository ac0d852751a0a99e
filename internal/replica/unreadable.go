package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
	"meridian/internal/storage/wal"
)

// A file that can't be read is the usual form of damage. But the same error comes from every disk of a group while
// their storage is away, and nothing is lost then. So a file is given up only if it has stayed unreadable through
// many openings, in each of which the disk took a write. It is then moved away, and the replica heals as from any that is missing.

const (
	readMark      = "read-failed" // has a count of those openings, and the file's folder and name
	unreadableDir = "unreadable"  // kept until the replica has caught up, in case the files can be read after all
)

// markUnreadable leaves word for the next start, if a file could not be read. A group of one has nothing to heal from.
func (r *Replica) markUnreadable(cause error) {
	failed, ok := errors.AsType[*fs.PathError](cause)
	if !ok || failed.Op != "read" || !wal.Unreadable(failed) || r.cfg.Replicas == 1 {
		return
	}
	if dir := r.cfg.FS.PathBase(r.cfg.FS.PathDir(failed.Path)); dir == logDir || dir == stateDir {
		_ = r.cfg.writeReadMark(1, dir, r.cfg.FS.PathBase(failed.Path)) // if the mark is lost, the file is found again
	}
}

func (c *Config) writeReadMark(openings int, dir, name string) error {
	mark, err := c.FS.Create(c.path(readMark), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(mark, openings, dir, name)
	return errors.Join(err, mark.Sync(), mark.Close())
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
	if errors.Join(err, mark.Close()) == nil && c.writeReadMark(openings+1, dir, name) == nil {
		switch err := c.readThrough(dir, name); {
		case !wal.Unreadable(err):
		case !r.limits.UnreadableOpenings.Reached(openings):
			return err
		case dir == logDir:
			c.Log.Error("a file of the log has stayed unreadable, so the log is set aside", "error", err)
			if err := c.setLogAside(); err != nil {
				return err
			}
		default:
			if err := r.moveUnreadable(dir); err != nil {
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

// setLogAside moves all of the log. One that lacks a file would overwrite those that follow it, which may be the last
// copies. A log that was set aside before is kept, since the present one is then only the start of its replacement.
func (c *Config) setLogAside() error {
	to := c.FS.PathJoin(c.Dir, unreadableDir, logDir)
	if c.hasLogAside() {
		to += ".later"
	}
	if err := errors.Join(c.FS.MkdirAll(c.path(unreadableDir), 0o700), durable.SyncDir(c.FS, c.Dir), c.FS.RemoveAll(to)); err != nil {
		return err
	}
	if err := c.FS.Rename(c.path(logDir), to); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(c.FS, c.path(unreadableDir)), durable.SyncDir(c.FS, c.Dir))
}

// moveUnreadable takes all such files out of a folder. Those of a state that was set aside before are kept apart from
// those of its replacement, which may have the same names.
func (r *Replica) moveUnreadable(dir string) error {
	c := &r.cfg
	to := c.FS.PathJoin(c.Dir, unreadableDir, dir)
	if _, err := c.FS.Stat(c.path(damagedDir)); err == nil {
		to += ".later"
	}
	names, err := c.FS.List(c.path(dir))
	if err = errors.Join(err, c.FS.MkdirAll(to, 0o700), durable.SyncDir(c.FS, c.path(unreadableDir)), durable.SyncDir(c.FS, c.Dir)); err != nil {
		return err
	}
	for _, name := range names {
		if info, err := c.FS.Stat(c.FS.PathJoin(c.Dir, dir, name)); err == nil && info.Size() == 0 {
			continue // it says all by its name. A store that lacks its marker begins afresh, and removes its tables
		}
		if err := c.readThrough(dir, name); wal.Unreadable(err) {
			c.Log.Error("a file has stayed unreadable, and is taken for damaged", "error", err)
			if err := c.FS.Rename(c.FS.PathJoin(c.Dir, dir, name), c.FS.PathJoin(to, name)); err != nil {
				return err
			}
		}
	}
	return errors.Join(durable.SyncDir(c.FS, to), durable.SyncDir(c.FS, c.path(dir)))
}

func (c *Config) hasLogAside() bool {
	_, err := c.FS.Stat(c.FS.PathJoin(c.Dir, unreadableDir, logDir))
	return err == nil
}

func (r *Replica) discardUnreadable() {
	if err := r.cfg.FS.RemoveAll(r.cfg.path(unreadableDir)); err != nil {
		r.cfg.Log.Warn("could not remove the unreadable files", "error", err)
	}
}
