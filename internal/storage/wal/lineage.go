package wal

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian/internal/storage/durable"
)

// A lineage tells a replica's current log from those that it has used before, such as one that it made under a mount point,
// or one that was copied to another disk. Each of those is whole, and lacks all that the replica has acknowledged since.
//
// Each opening of a log takes a new serial number once it has caught up, and before it counts toward a commit. The home
// folder, which stays when disks come and go, records it. No number is given twice.
//
// While the home folder can't be written, a log counts without a new number, and so do its copies. It tries again at later flushes.
type lineage struct {
	fs                vfs.FS      // of the home folder, for which the data's reserve is no help
	home              string      // or none
	route             uint64      // a hash of Options.Route, or 0
	unrecorded        func(error) // see Options
	retryAt, retryGap uint64      // in frames, while a renewal is owed
	triedAt           time.Time
	floor             uint64 // above the numbers of all earlier generations, whose home folders are gone
	own, record       serial // in the log's folder, and in the home folder
}

// A serial is kept as the name of an empty file. A name needs no block, and no crash leaves half of it. No file means zeros.
type serial struct {
	number uint64 // in the home folder: a log with a lower one doesn't count
	issued uint64 // the highest that any log may have, which is more only while a log is being given it
	route  uint64 // in the home folder: the one by which the log with that number was reached
}

// SerialPrefix begins the name of a serial's file.
const SerialPrefix = "log-serial-"

func settled(number uint64) serial { return serial{number: number, issued: number} }

func (s serial) name() string {
	name := fmt.Sprint(SerialPrefix, s.number)
	if s.issued != s.number {
		name += fmt.Sprint("-", s.issued)
	}
	if s.route != 0 {
		name += fmt.Sprintf("@%x", s.route)
	}
	return name
}

// Superseded returns the path of the file which says that a later log has counted in this one's place, or else nothing.
// Such a log is known to be old, but only while that file is there.
func (l *Log) Superseded() string { return l.superseded }

// Astray reports whether the log is superseded by one that was reached by another route. That one was not overwritten, and may come back with its mount.
func (l *Log) Astray() bool { return l.superseded != "" && l.rerouted }

// SupersedeCopies is for a whole log that has caught up. From the next flush on, every other log of its replica is superseded.
// It reports whether there is such a flush to wait for. A damaged log needs Healed instead.
func (l *Log) SupersedeCopies() bool {
	if l.disk.lineage.home == "" || l.numbered || l.damaged {
		return false
	}
	l.numbered, l.renewal, l.changed = true, renewWhole, true
	if l.superseded != "" {
		l.superseded, l.renewal = "", renewHealed
	}
	return true
}

// A renewal says whether a log takes a new number before its next frame, and why.
type renewal uint8

const (
	noRenewal renewal = iota
	renewWhole
	renewHealed
)

func (l *Log) loadLineage(o Options) (err error) {
	d, n := l.disk, &l.disk.lineage
	if n.home, n.unrecorded = o.Home, o.Unrecorded; n.home == "" {
		return nil
	}
	if o.Route != "" {
		n.route = xxh3.HashString(o.Route)
	}
	n.floor = (max(o.Generation, 1) - 1) << 32
	if n.own, err = d.readSerial(d.dir); err != nil {
		return err
	}
	if n.record, err = d.readSerial(n.home); err != nil {
		return err
	}
	if n.own.number < n.record.number {
		l.superseded, l.rerouted = d.fs.PathJoin(n.home, n.record.name()), n.route != n.record.route
	}
	return nil
}

// renew gives the log the next number. A whole log counts after a crash at any step, or one power cut could stop a group.
// Its copies may then count too, but it has committed nothing that they lack. A log that is being healed disowns the
// others first, so a crash may leave it as bad as it was, and none current.
func (d *disk) renew(why renewal) error {
	n := &d.lineage
	if why == noRenewal && n.retryAt != 0 && (d.flushed.Load() >= n.retryAt || time.Since(n.triedAt) >= maxRetryWait) {
		why = renewWhole
	}
	if why == noRenewal || n.home == "" {
		return nil
	}
	next := max(n.own.number, n.record.issued, n.floor) + 1
	announced, final := serial{n.record.number, next, n.record.route}, serial{next, next, n.route}
	if why == renewHealed {
		announced = final
	}
	if !d.record(announced) { // it has caught up, so it is as good as the log on record
		return setSerial(d.fs, d.dir, &n.own, settled(max(n.own.number, n.record.number)))
	}
	if err := setSerial(d.fs, d.dir, &n.own, settled(next)); err != nil {
		return err
	}
	d.record(final)
	return nil
}

// A flush tries again to write the home folder after so many frames at most, or so long. A try that fails can take as long as many flushes.
const maxRetryGap, maxRetryWait = 1 << 14, 5 * time.Second

// record reports whether the home folder has taken a serial. If not, it plans the next try.
func (d *disk) record(s serial) bool {
	n := &d.lineage
	err := setSerial(n.fs, n.home, &n.record, s)
	if n.retryAt = 0; err == nil {
		return true
	}
	if n.retryGap == 0 && n.unrecorded != nil {
		n.unrecorded(err)
	}
	n.retryGap = min(2*n.retryGap+2, maxRetryGap)
	n.retryAt, n.triedAt = d.flushed.Load()+n.retryGap, time.Now()
	return false
}

// readSerial takes the highest numbers, since an old copy of a folder may have been unpacked over it.
func (d *disk) readSerial(dir string) (highest serial, err error) {
	names, err := d.fs.List(dir)
	for _, name := range names {
		if numbers, is := strings.CutPrefix(name, SerialPrefix); is {
			numbers, route, _ := strings.Cut(numbers, "@")
			first, second, _ := strings.Cut(numbers, "-")
			if number, err := strconv.ParseUint(first, 10, 63); err == nil && number >= highest.number {
				highest.number, highest.issued = number, max(highest.issued, number)
				highest.route, _ = strconv.ParseUint(route, 16, 64)
			}
			if issued, err := strconv.ParseUint(second, 10, 63); err == nil {
				highest.issued = max(highest.issued, issued)
			}
		}
	}
	return highest, err
}

// setSerial renames the file if it can, which works on most disks that are full.
func setSerial(fs vfs.FS, dir string, s *serial, to serial) error {
	if *s == to {
		return nil
	}
	if path := fs.PathJoin(dir, to.name()); fs.Rename(fs.PathJoin(dir, s.name()), path) != nil {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	*s = to
	return durable.SyncDir(fs, dir)
}
