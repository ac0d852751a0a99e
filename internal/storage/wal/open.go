package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/durable"
)

// The label is a file of one block that is written once: checksum:8 version:8 secret:8, then zeros.
const (
	labelName     = "label"
	formatVersion = 4
)

// Formats has the version of what this package writes, for package formats.
var Formats = []int{formatVersion}

// Open opens the log in dir, or creates it. A flush that a crash tore is forgotten. After any
// other loss the log keeps the entries before the hole and the newest term and vote that it can
// read, and reports [Log.Damaged].
func Open(fsys vfs.FS, dir string, o Options) (*Log, error) {
	plain := fsys
	if o.Space != nil {
		fsys = o.Space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Essential })
	}
	d := &disk{fs: fsys, space: o.Space, dir: fsys.PathJoin(dir), alignment: frameAlignment, keep: keptSpares, lineage: lineage{fs: plain}}
	if d.real = vfs.Root(fsys) == vfs.Default; !o.Founding {
		d.lastFile = foundingFile
	}
	if o.Direct {
		d.alignment = blockBytes
	}
	d.segmentBytes = roundUp(int64(cmp.Or(o.SegmentBytes, defaultSegmentBytes)), d.alignment)
	l := &Log{disk: d, tailBytes: int64(o.TailBytes), next: 1}

	err := fsys.MkdirAll(dir, 0o700)
	if err == nil {
		d.lock, err = fsys.Lock(d.path("lock"))
	}
	if err == nil {
		if err = l.load(o); err != nil {
			d.close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) load(o Options) error {
	d := l.disk
	names, err := d.listSegments()
	if err != nil {
		return err
	}
	if err := l.loadLineage(o); err != nil {
		return err
	}
	labelled, err := d.readLabel()
	if err != nil {
		return err
	}
	if !labelled {
		if err := l.startOver(len(names) > 0); err != nil {
			return err
		}
	}
	if o.Direct && d.real {
		overwriteInPlace(d.dir)
		d.direct = true
		if _, err := d.readFile(labelName); unsupported(err) {
			d.direct = false
		}
	}
	if labelled {
		if err := l.recover(names, o.Early); err != nil {
			return err
		}
	}
	// Only now may the other files be overwritten: they can hold the only evidence of damage.
	if err := l.releaseUnused(names); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(d.fs, d.dir), durable.SyncPath(d.fs, d.dir))
}

// unsupported reports whether the file system refused a kind of operation, as opposed to failing at it.
func unsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL)
}

// Unreadable reports whether an error is the disk's own: a bad sector, or a record of the file system's that is wrong.
// A lack of rights, memory or descriptors, or a stale handle, says nothing of a file.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.ENODATA) || isUnclean(err)
}

func (d *disk) listSegments() ([]string, error) {
	all, err := d.fs.List(d.dir)
	var names []string
	for _, name := range all {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d.segment", &number); err == nil {
			names = append(names, name)
			d.lastFile = max(d.lastFile, number)
		}
	}
	slices.Sort(names)
	return names, err
}

// readLabel learns the log's secret, if the label is there and intact.
func (d *disk) readLabel() (ok bool, err error) {
	label, err := d.readFile(labelName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil || len(label) < 24 || le.Uint64(label) != xxh3.Hash(label[8:24]) {
		return false, err
	}
	if version := le.Uint64(label[8:]); version != formatVersion {
		return false, fmt.Errorf("%w: version %d", ErrFormat, version)
	}
	d.secret = le.Uint64(label[16:])
	return true, nil
}

// startOver begins an empty log under a new secret. The secret changes the bytes on disk, but
// nothing that a caller can see, so simulations still replay.
func (l *Log) startOver(damaged bool) error {
	d := l.disk
	var secret [8]byte
	rand.Read(secret[:])
	d.secret = le.Uint64(secret[:])
	if damaged { // recorded first: a good label with no frames is a healthy new log
		if err := l.recordDamage(); err != nil {
			return err
		}
	}
	return d.writeLabel()
}

func (d *disk) label() []byte {
	label := make([]byte, blockBytes)
	le.PutUint64(label[8:], formatVersion)
	le.PutUint64(label[16:], d.secret)
	le.PutUint64(label, xxh3.Hash(label[8:24]))
	return label
}

func (d *disk) writeLabel() error {
	if err := d.writeFile(labelName+".new", d.label()); err != nil {
		return err
	}
	return d.fs.Rename(d.path(labelName+".new"), d.path(labelName))
}

func (l *Log) recordDamage() error {
	l.damaged, l.changed = true, true
	err := l.Pending().Flush()
	l.tail = nil
	return err
}

// A frame is one that was found intact on disk.
type frame struct {
	header
	slots  []slot
	file   string
	offset int64
	size   int64
}

// scan finds every intact frame in a file, whether or not it is part of the chain.
func (d *disk) scan(name string, early *earlyFeed) ([]*frame, error) {
	d.scanned.Store(name, true)
	buf, err := d.readFile(name)
	var frames []*frame
	for offset := int64(0); offset < int64(len(buf)); {
		h, slots, ok := decodeFrame(buf[offset:], d.secret)
		if !ok {
			offset += frameAlignment
			continue
		}
		size := headerBytes + int64(h.BodyBytes)
		frames = append(frames, &frame{h, slots, name, offset, roundUp(size, d.alignment)})
		offset += roundUp(size, frameAlignment)
	}
	early.add(frames, buf)
	return frames, err
}

// scanLive scans the files that may hold part of the log. Most others are spares, and reading those would be most
// of the time that a restart takes. A file is written from its start, so its first header says how old it is. One whose
// first header is damaged is always read. Then comes the newest, which says at which frame the chain starts, and then
// the files from that frame on, oldest first for the sake of the early feed. If that frame is in none of them,
// older files are read until it has been found.
func (d *disk) scanLive(names []string, early *earlyFeed) (frames []*frame, err error) {
	for _, name := range names {
		d.prefetchHeader(name) // one after another, each would wait behind other processes' scans
	}
	begins := map[string]uint64{}
	for _, name := range names {
		if begins[name], err = d.firstFrameNumber(name); err != nil {
			return nil, err
		}
	}
	names = slices.Clone(names)
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(begins[b], begins[a]) })
	var newest header
	fileOf := map[uint64]string{}
	read := func(name string) error {
		if start, found := fileOf[newest.Oldest]; found && begins[name] < min(begins[start], newest.Oldest) {
			return nil
		}
		found, err := d.scan(name, early)
		for _, f := range found {
			if fileOf[f.Number] = name; f.Number > newest.Number {
				newest = f.header
			}
		}
		frames = append(frames, found...)
		return err
	}
	for ; len(names) > 0 && early.oldest == 0; names = names[1:] {
		if err := read(names[0]); err != nil {
			return nil, err
		}
		if begins[names[0]] != math.MaxUint64 {
			early.oldest, early.next = newest.Oldest, newest.Oldest
		}
	}
	chained := sort.Search(len(names), func(i int) bool { return begins[names[i]] < newest.Oldest })
	slices.Reverse(names[:chained])
	for _, name := range names {
		if err := read(name); err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// firstFrameNumber returns the highest number if the file doesn't start with an intact header.
func (d *disk) firstFrameNumber(name string) (uint64, error) {
	start, err := d.readAs(name, 0, headerBytes, false)
	if h, ok := decodeHeader(start, d.secret); ok {
		return h.Number, nil
	}
	if errors.Is(err, ErrDamaged) { // it is shorter than a header
		err = nil
	}
	return math.MaxUint64, err
}

// recover rebuilds the view from the disk. It leaves no tail, so the next flush starts a new
// segment and whatever a crash tore stays as it is.
func (l *Log) recover(names []string, early EarlyReader) error {
	frames, err := l.disk.scanLive(names, &earlyFeed{EarlyReader: early})
	if err != nil || len(frames) == 0 {
		return err
	}
	slices.SortStableFunc(frames, func(a, b *frame) int { return cmp.Compare(a.Number, b.Number) })
	newest := frames[len(frames)-1]
	// If only the process died, its last write may be readable without being durable.
	if err := l.disk.syncFile(newest.file); err != nil {
		return err
	}
	l.state, l.damaged = newest.State, newest.Damaged
	l.baseIndex, l.baseTerm = newest.BaseIndex, newest.BaseTerm
	l.next = newest.Number + 1
	l.disk.last = newest.header
	l.disk.flushed.Store(newest.Number)

	commit := l.baseIndex
	for _, f := range chain(frames, newest) {
		l.replay(f)
		commit = max(commit, f.Commit)
		if f.Term > l.state.Term { // the newest is of another branch, and no entry may be later than the log's term
			l.state.Term, l.state.Vote = f.Term, f.Vote
		}
	}
	if l.previous == newest.Number && l.disk.link == newest.Seal {
		return nil
	}
	// The lost frames may have replaced entries, so later commit indices don't vouch for these.
	l.state.Commit = min(l.state.Commit, commit, l.Last())
	return l.recordDamage()
}

// chain follows frames, sorted by number, from the oldest needed for as long as they lead on.
// Where two follow the same frame, the one that leads to the newest wins. Failing that the later does, which was written to step over damage.
//
// The log's base is the newest frame's, which may be of another branch than these. So the chain starts only at the very frame
// that the newest names, and ends before one that has dropped more of the log than the newest has, or replaced its base.
func chain(frames []*frame, newest *frame) []*frame {
	type name struct {
		number uint64
		seal   uint32
	}
	var f *frame
	named, after := make(map[name]*frame, len(frames)), make(map[name]*frame, len(frames))
	for _, candidate := range frames {
		named[name{candidate.Number, candidate.Seal}] = candidate
		if candidate.Number == newest.Oldest && (candidate == newest || uint64(candidate.Seal) == newest.OldestSeal) {
			f = candidate
		}
		if candidate.Previous < candidate.Number {
			after[name{candidate.Previous, candidate.Link}] = candidate
		}
	}
	for f := newest; f != nil && f.Previous < f.Number; f = named[name{f.Previous, f.Link}] {
		after[name{f.Previous, f.Link}] = f
	}
	var linked []*frame
	for ; f != nil; f = after[name{f.Number, f.Seal}] {
		if f.Oldest > newest.Oldest || len(f.slots) > 0 && f.FirstIndex <= newest.BaseIndex {
			break
		}
		linked = append(linked, f)
	}
	return linked
}

func (l *Log) replay(f *frame) {
	if n := len(l.segments); n == 0 || l.segments[n-1].name != f.file {
		l.segments = append(l.segments, &segment{first: f.Number, name: f.file, seal: f.Seal})
	}
	seg := l.segments[len(l.segments)-1]
	seg.size = f.offset + f.size
	l.previous, l.disk.link = f.Number, f.Seal
	start := l.position
	l.position += f.size

	// Entries that don't join up followed ones that have since been replaced and truncated.
	if len(f.slots) == 0 || f.FirstIndex > l.Last()+1 {
		return
	}
	l.keep(int(f.FirstIndex - l.baseIndex - 1))
	for _, s := range f.slots {
		s.position = start + s.offset - headerBytes
		s.segment, s.offset, s.frame = seg, f.offset+s.offset, f.Number
		l.slots = append(l.slots, s)
	}
	l.inMemory, l.placed = len(l.slots), len(l.slots)
}

// releaseUnused makes spares of the files that were scanned, whose frames are all below the next number, and deletes the others.
// One that begins below the chain may end above it, if a backup has brought it from another branch. Once its start had been
// overwritten it would be scanned, and its last frame be taken for the log's newest.
func (l *Log) releaseUnused(names []string) error {
	used := make(map[string]bool, len(l.segments))
	for _, s := range l.segments {
		used[s.name] = true
	}
	for _, name := range names {
		if used[name] {
			continue
		}
		if _, scanned := l.disk.scanned.Load(name); !scanned {
			if err := l.disk.fs.Remove(l.disk.path(name)); err != nil {
				return err
			}
			continue
		}
		info, err := l.disk.fs.Stat(l.disk.path(name))
		if err != nil {
			return err
		}
		l.disk.release(name, info.Size() == l.disk.segmentBytes)
	}
	return nil
}
