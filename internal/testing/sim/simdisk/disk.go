// Package simdisk is a replica's disk in the simulation: Pebble's crashable in-memory file system, with
// the faults that real disks have.
//
// Pebble works on goroutines of its own, so which files the store has at a given moment differs from run
// to run, though what they mean does not. Therefore chance only ever picks among the files of the log.
// The store's files are lost or spoiled all alike.
package simdisk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
	"meridian/internal/testing/crashfs"
)

const (
	// Dir is the replica's folder.
	Dir      = "/replica"
	logDir   = Dir + "/log"
	stateDir = Dir + "/state"

	// Capacity is the size that a disk reports.
	Capacity    = 64 << 30
	sectorBytes = 512
)

// A Disk outlasts the lives of its replica.
type Disk struct {
	// BeforeSync, if set, is called before each sync of the log, and may fail it.
	BeforeSync func() error

	files *crashfs.FS
	space space
}

// New returns an empty disk.
func New() *Disk {
	d := new(Disk)
	d.Wipe()
	d.SetFree(Capacity)
	return d
}

// Mount returns the file system for one life. After a Crash, what is written to it goes nowhere.
func (d *Disk) Mount() vfs.FS {
	d.space.refundStaged()
	return mount{d.files, d}
}

// Wipe empties the disk.
func (d *Disk) Wipe() {
	d.files = crashfs.New()
	_ = d.Ballast().Resize(0) // freeing never fails
}

// An Image is an old copy of a disk.
type Image struct{ files *crashfs.FS }

// Image copies what has been synced.
func (d *Disk) Image() *Image { return &Image{d.files.CrashClone(vfs.CrashCloneCfg{})} }

// Rewind puts an old copy back.
func (d *Disk) Rewind(to *Image) { d.files = to.files.CrashClone(vfs.CrashCloneCfg{}) }

// Overlay unpacks an old copy over the disk of a replica that is down. Files that the copy lacks stay.
func (d *Disk) Overlay(old *Image) {
	defer d.settle()
	var unpack func(dir string)
	unpack = func(dir string) {
		must(d.files.MkdirAll(dir, 0o700))
		for _, name := range list(old.files, dir) {
			info, err := old.files.Stat(name)
			if must(err); info.IsDir() {
				unpack(name)
			} else {
				write(d.files, name, read(old.files, name))
			}
		}
	}
	unpack(Dir)
}

// Kill is the death of the process. The log's unsynced writes stay readable, and stay unsynced.
func (d *Disk) Kill() { d.crash(func() bool { return true }, false) }

// PowerCut loses all of the log's unsynced writes, or some of their sectors, or none.
func (d *Disk) PowerCut(r *rand.Rand) {
	odds := []int{0, 0, 30, 70, 100}[r.IntN(5)]
	d.crash(func() bool { return r.IntN(100) < odds }, true)
}

// crash starts from what was synced, and repeats each later change to the log that survives.
func (d *Disk) crash(survives func() bool, durably bool) {
	before := d.files
	d.files = before.CrashClone(vfs.CrashCloneCfg{})
	if _, err := d.files.Stat(logDir); err != nil {
		return
	}
	synced, present := list(d.files, logDir), list(before, logDir)
	for _, name := range synced {
		if !slices.Contains(present, name) && survives() {
			must(d.files.Remove(name))
		}
	}
	for _, name := range present {
		if !slices.Contains(synced, name) {
			if !survives() {
				continue
			}
			write(d.files, name, nil)
		}
		d.repeatWrites(name, read(before, name), survives)
	}
	if durably {
		d.settle()
	}
}

func (d *Disk) repeatWrites(name string, written []byte, survives func() bool) {
	synced := read(d.files, name)
	if bytes.Equal(synced, written) {
		return
	}
	file, err := d.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	must(err)
	defer file.Close()
	for at := 0; at < len(written); at += sectorBytes {
		sector := written[at:min(at+sectorBytes, len(written))]
		if !bytes.HasPrefix(synced[min(at, len(synced)):], sector) && survives() {
			_, err := file.WriteAt(slices.Clone(sector), int64(at))
			must(err)
		}
	}
}

// settle makes all that is readable durable.
func (d *Disk) settle() {
	d.files = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(new(rand.PCG))})
}

// Damage spoils the disk of a replica that is down, and says how.
func (d *Disk) Damage(r *rand.Rand) string {
	defer d.settle()
	logs := list(d.files, logDir)
	how := r.IntN(8)
	switch {
	case how == 0:
		must(d.files.RemoveAll(stateDir))
		return "store removed"
	case how == 1:
		d.spoilTables(func(table []byte) { copy(table, bytes.Repeat([]byte{0xa5}, len(table))) })
		return "store's tables overwritten"
	case how == 2 || len(logs) == 0:
		must(d.files.RemoveAll(logDir))
		return "log removed"
	}
	name := logs[r.IntN(len(logs))]
	data := read(d.files, name)
	used := writtenBytes(data)
	switch {
	case how == 3 || used == 0:
		must(d.files.Remove(name))
		return "log file removed"
	case how == 4:
		write(d.files, name, data[:r.IntN(used)])
		return "log file cut short"
	case how == 5:
		at := r.IntN(used) &^ (sectorBytes - 1)
		clear(data[at:min(at+sectorBytes, len(data))])
		write(d.files, name, data)
		return "log sector zeroed"
	}
	data[r.IntN(used)] ^= 1 << r.IntN(8)
	write(d.files, name, data)
	return "log bit flipped"
}

// EmptyHistory leaves the files of the store's history their names, and nothing else.
func (d *Disk) EmptyHistory() {
	for _, name := range list(d.files, stateDir) {
		if strings.HasSuffix(name, ".history") {
			must(d.files.Remove(name)) // it may be a table's too
			write(d.files, name, nil)
		}
	}
	d.settle()
}

// RemoveState takes away the store's files, and leaves the log.
func (d *Disk) RemoveState() {
	for _, name := range list(d.files, stateDir) {
		must(d.files.RemoveAll(name))
	}
	must(durable.SyncDir(d.files, stateDir))
}

// Rot flips a bit in the middle of each of the store's tables. When that is noticed depends on Pebble's
// goroutines, so a run with rot doesn't replay exactly.
func (d *Disk) Rot() {
	d.spoilTables(func(table []byte) { table[len(table)/2] ^= 1 })
	d.settle()
}

func (d *Disk) spoilTables(spoil func(table []byte)) {
	for _, name := range list(d.files, stateDir) {
		if !isTable(name) {
			continue
		}
		if table := read(d.files, name); len(table) > 0 {
			spoil(table)
			write(d.files, name, table)
		}
	}
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// LogBytes returns the size of the log's files.
func (d *Disk) LogBytes() (total int64) {
	for _, name := range list(d.files, logDir) {
		info, err := d.files.Stat(name)
		must(err)
		total += info.Size()
	}
	return total
}

// list returns the paths in a folder, in order. A missing folder is empty.
func list(fs vfs.FS, dir string) []string {
	names, _ := fs.List(dir)
	slices.Sort(names)
	for i, name := range names {
		names[i] = fs.PathJoin(dir, name)
	}
	return names
}

func read(fs vfs.FS, name string) []byte {
	file, err := fs.Open(name)
	must(err)
	defer file.Close()
	info, err := file.Stat()
	must(err)
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	must(err)
	return data
}

func write(fs vfs.FS, name string, data []byte) {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	must(err)
	defer file.Close()
	_, err = file.Write(data)
	must(err)
}

// must is for files in memory that were listed a moment ago.
func must(err error) {
	if err != nil {
		panic("simdisk: " + err.Error())
	}
}

// writtenBytes returns the length of a file without the zeros at its end. It counts whole words, as the
// log's checksums differ from run to run, and one may happen to end in a zero.
func writtenBytes(data []byte) int {
	return min((len(bytes.TrimRight(data, "\x00"))+7)&^7, len(data))
}
