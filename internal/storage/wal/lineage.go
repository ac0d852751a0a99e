package wal

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
)

// A lineage tells a replica's current log from those that it has used before, such as one that it made under a mount point,
// or one that was copied to another disk. Each of those is whole, and lacks all that the replica has acknowledged since.
//
// Each opening of a log takes a new serial number once it has caught up, and before it counts toward a commit. The home
// folder, which stays when disks come and go, records it. No number is given twice.
type lineage struct {
	home        string // or none
	floor       uint64 // above the numbers of all earlier generations, whose home folders are gone
	own, record serial // in the log's folder, and in the home folder
}

// A serial is kept as the name of an empty file. A name needs no block, and no crash leaves half of it. No file means zeros.
type serial struct {
	number uint64 // in the home folder: a log with a lower one doesn't count
	issued uint64 // the highest that any log may have, which is more only while a log is being given it
}

// SerialPrefix begins the name of a serial's file.
const SerialPrefix = "log-serial-"

func settled(number uint64) serial { return serial{number, number} }

func (s serial) name() string {
	if s.issued == s.number {
		return fmt.Sprint(SerialPrefix, s.number)
	}
	return fmt.Sprint(SerialPrefix, s.number, "-", s.issued)
}

// Superseded returns the path of the file which says that a later log has counted in this one's place, or else nothing.
// Such a log is Damaged, but only while that file is there, so an operator who has lost the later log can go back to this one.
func (l *Log) Superseded() string { return l.superseded }

// SupersedeCopies is for a whole log that has caught up. From the next flush on, no other log of its replica counts.
// It reports whether there is such a flush to wait for. A damaged log needs Healed instead.
func (l *Log) SupersedeCopies() bool {
	if l.disk.lineage.home == "" || l.numbered || l.Damaged() {
		return false
	}
	l.numbered, l.renewal, l.changed = true, renewWhole, true
	return true
}

// A renewal says whether a log takes a new number before its next frame, and why.
type renewal uint8

const (
	noRenewal renewal = iota
	renewWhole
	renewHealed
)

func (l *Log) loadLineage(home string, generation uint64) (err error) {
	d, n := l.disk, &l.disk.lineage
	if n.home = home; home == "" {
		return nil
	}
	n.floor = (max(generation, 1) - 1) << 32
	if n.own, err = d.readSerial(d.dir); err != nil {
		return err
	}
	if n.record, err = d.readSerial(home); err != nil {
		return err
	}
	if n.own.number < n.record.number {
		l.superseded = d.fs.PathJoin(home, n.record.name())
	}
	return nil
}

// renew gives the log the next number. A whole log counts after a crash at any step, or one power cut could stop a group.
// Its copies may then count too, but it has committed nothing that they lack. A log that is being healed disowns the
// others first, so a crash may leave it as bad as it was, and none current.
func (d *disk) renew(why renewal) error {
	n := &d.lineage
	if why == noRenewal || n.home == "" {
		return nil
	}
	next := max(n.own.number, n.record.issued, n.floor) + 1
	announced := serial{n.record.number, next}
	if why == renewHealed {
		announced = settled(next)
	}
	if err := d.setSerial(n.home, &n.record, announced); err != nil {
		return err
	}
	if err := d.setSerial(d.dir, &n.own, settled(next)); err != nil {
		return err
	}
	return d.setSerial(n.home, &n.record, settled(next))
}

// readSerial takes the highest numbers, since an old copy of a folder may have been unpacked over it.
func (d *disk) readSerial(dir string) (highest serial, err error) {
	names, err := d.fs.List(dir)
	for _, name := range names {
		if numbers, is := strings.CutPrefix(name, SerialPrefix); is {
			first, second, _ := strings.Cut(numbers, "-")
			if number, err := strconv.ParseUint(first, 10, 63); err == nil {
				highest = serial{max(highest.number, number), max(highest.issued, number)}
			}
			if issued, err := strconv.ParseUint(second, 10, 63); err == nil {
				highest.issued = max(highest.issued, issued)
			}
		}
	}
	return highest, err
}

// setSerial renames the file if it can, which works on most disks that are full.
func (d *disk) setSerial(dir string, s *serial, to serial) error {
	if *s == to {
		return nil
	}
	if path := d.fs.PathJoin(dir, to.name()); d.fs.Rename(d.fs.PathJoin(dir, s.name()), path) != nil {
		file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	*s = to
	return durable.SyncDir(d.fs, dir)
}
