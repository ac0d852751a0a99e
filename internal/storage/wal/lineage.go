package wal

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
)

// serialPrefix and a number are the name of an empty file. A name needs no block, and no crash leaves half of it.
const serialPrefix = "log-serial-"

// A lineage tells a replica's current log from those that it has used before, such as one that it made under a mount point.
// Each of those is whole, and lacks all that the replica has acknowledged since.
//
// A log gets the next serial number whenever it is healed, which any new log is before it counts. The home folder, which
// stays when disks come and go, has the highest. No number at all means 0.
type lineage struct {
	home        string // or none
	own, latest uint64
}

// Superseded returns the path of the file which says that a later log has counted in this one's place, or else nothing.
// Such a log is Damaged, but only while that file is there, so an operator who has lost the later log can go back to this one.
func (l *Log) Superseded() string { return l.superseded }

func (l *Log) loadLineage(home string) (err error) {
	d, n := l.disk, &l.disk.lineage
	if n.home = home; home == "" {
		return nil
	}
	if n.own, err = d.serial(d.dir); err != nil {
		return err
	}
	if n.latest, err = d.serial(home); err != nil {
		return err
	}
	if n.own < n.latest {
		l.superseded = d.serialPath(home, n.latest)
	} else if n.own > n.latest && d.renumber(home, n.latest, n.own) == nil { // a full disk must not keep a replica from its data
		n.latest = n.own
	}
	return nil
}

// supersedeOthers comes before the frame that heals the log. A crash between its steps leaves no log current, and never two.
func (d *disk) supersedeOthers() error {
	n := &d.lineage
	if n.home == "" {
		return nil
	}
	next := max(n.own, n.latest) + 1
	if err := d.renumber(n.home, n.latest, next); err != nil {
		return err
	}
	if err := d.renumber(d.dir, n.own, next); err != nil {
		return err
	}
	n.own, n.latest = next, next
	return nil
}

// Prefer is for a log that has been mounted over another. If both count, then from now on only this one does.
// It has one step, which the next Open records in the home folder.
func Prefer(fs vfs.FS, dir, home string) error {
	d := &disk{fs: fs}
	own, err := d.serial(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	latest, homeErr := d.serial(home)
	if err = errors.Join(err, homeErr); err != nil || own != latest {
		return err
	}
	return d.renumber(dir, own, own+1)
}

func (d *disk) serialPath(dir string, serial uint64) string {
	return d.fs.PathJoin(dir, fmt.Sprint(serialPrefix, serial))
}

func (d *disk) serial(dir string) (highest uint64, err error) {
	names, err := d.fs.List(dir)
	for _, name := range names {
		if digits, is := strings.CutPrefix(name, serialPrefix); is {
			if serial, err := strconv.ParseUint(digits, 10, 63); err == nil {
				highest = max(highest, serial)
			}
		}
	}
	return highest, err
}

func (d *disk) renumber(dir string, from, to uint64) error {
	if d.fs.Rename(d.serialPath(dir, from), d.serialPath(dir, to)) != nil {
		file, err := d.fs.Create(d.serialPath(dir, to), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return durable.SyncDir(d.fs, dir)
}
