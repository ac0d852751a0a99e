package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/durable"
)

// A disk that hangs gives no error, and its replica goes on answering heartbeats. In an idle group nothing else would
// touch that disk until the group needs it. So each replica keeps writing one block to the log's disk and to the
// store's, and isn't ready while such a write is overdue. See journal/hung-disks.md.
//
// A disk that is mounted over the one in use gives no error either. A probe finds that too, and stops the replica.

// ProbeFile is the name that a probe's file has for a moment. It is removed at once, and kept open.
const ProbeFile = "probe"

const probeBytes = 4 << 10

// A probe times durable writes to one folder.
type probe struct {
	name    string // of what the folder holds
	fs      vfs.FS
	dir     string
	lane    world.Lane
	inPlace func() error // fails if the next start would find other files
	file    vfs.File     // belongs to that lane, and the rest to the control lane

	writing bool
	begunAt time.Duration // of the last write
	owedAt  time.Duration // when the first write since the last success began
	err     error         // of the last write
	// Those who wait for the write that is under way, and for the one after it.
	waiting, next []func()
}

// write runs on the probe's lane. A full disk has answered, and package diskspace deals with it.
func (p *probe) write() (err error) {
	if p.file == nil {
		path := p.fs.PathJoin(p.dir, ProbeFile)
		var file vfs.File
		if file, err = p.fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			p.file, err = file, p.fs.Remove(path)
		}
	}
	if err == nil {
		_, err = p.file.WriteAt(make([]byte, probeBytes), 0)
	}
	if err == nil {
		err = p.file.SyncData()
	}
	if diskspace.Full(err) {
		err = nil
	}
	return cmp.Or(p.inPlace(), err)
}

// silentFor returns how long the disk has owed a successful write.
func (p *probe) silentFor(now time.Duration) time.Duration {
	if !p.writing && p.err == nil {
		return 0
	}
	return now - p.owedAt
}

// Probes watches a replica's disks. It belongs to the control lane.
type Probes struct {
	world   world.World
	control world.Lane
	limits  *limits.Replica
	fail    func(error)
	all     []*probe
}

// NewProbes watches the folders of a log and a store. It calls fail, from any lane, if the next start would find other files.
// For the log, logInPlace tells that.
func NewProbes(dir Dir, w world.World, control world.Lane, l *limits.Replica, logInPlace func() error, fail func(error)) Probes {
	watch := func(name, folder string, inPlace func() error) *probe {
		return &probe{name: name, fs: dir.FS, dir: dir.Path(folder), inPlace: inPlace, lane: w.NewLane(name+" probe", world.Probe), begunAt: w.Elapsed()}
	}
	return Probes{w, control, l, fail, []*probe{
		watch("log", Log, logInPlace),
		watch("store", State, func() error { return durable.InPlace(dir.FS) }),
	}}
}

// Tick begins the writes that are due.
func (d *Probes) Tick() {
	for _, p := range d.all {
		if d.limits.DiskProbeInterval.Reached(d.world.Elapsed() - p.begunAt) {
			d.begin(p)
		}
	}
}

func (d *Probes) begin(p *probe) {
	if p.writing {
		return
	}
	p.writing, p.begunAt, p.waiting, p.next = true, d.world.Elapsed(), p.next, nil
	if p.err == nil {
		p.owedAt = p.begunAt
	}
	p.lane.Do(func() {
		err := p.write()
		if errors.Is(err, durable.ErrDisplaced) {
			d.fail(err)
		}
		d.control.Do(func() {
			p.writing, p.err = false, err
			for _, done := range p.waiting {
				done()
			}
			if p.waiting = nil; len(p.next) > 0 {
				d.begin(p)
			}
		})
	})
}

// Prove calls done once each disk has answered a write that began after this call. If one hangs, it never does.
func (d *Probes) Prove(done func()) {
	left := len(d.all)
	for _, p := range d.all {
		if d.limits.MaxDiskProofs.Reached(len(p.next)) {
			p.next = p.next[1:] // whoever asked first has given up by now
		}
		p.next = append(p.next, func() {
			if left--; left == 0 {
				done()
			}
		})
		d.begin(p)
	}
}

// Overdue returns how long a probe has hung, beyond the interval in which those of all peers will have begun too.
func (d *Probes) Overdue() (longest time.Duration) {
	for _, p := range d.all {
		longest = max(longest, p.silentFor(d.world.Elapsed())-d.limits.DiskProbeInterval.Get())
	}
	return longest
}

// Close is called once the probes' lanes have stopped.
func (d *Probes) Close() (err error) {
	for _, p := range d.all {
		if p.file != nil {
			err, p.file = errors.Join(err, p.file.Close()), nil
		}
	}
	return err
}

// Trouble names a disk that fails or hangs, if any does. It is told for how long the log's own flush has been under way.
func (d *Probes) Trouble(flushing time.Duration) string {
	now, timeout := d.world.Elapsed(), &d.limits.DiskTimeout
	hung := func(name string, silence time.Duration) string {
		return fmt.Sprintf("its %s's disk, which has not finished a write in %v: mend it, or replace the replica", name, silence.Truncate(time.Second))
	}
	if timeout.Reached(flushing) {
		return hung("log", flushing)
	}
	for _, p := range d.all {
		if p.err != nil {
			return fmt.Sprintf("its %s's disk, which fails to write: %v", p.name, p.err)
		} else if timeout.Reached(p.silentFor(now)) {
			return hung(p.name, p.silentFor(now))
		}
	}
	return ""
}
