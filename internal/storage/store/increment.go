package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/storage/durable"
)

// ErrForgotten reports that the store no longer has, or never had, the changes that were asked for.
var ErrForgotten = errors.New("the changes since that index are not kept")

// IncrementSuffix ends the name of an increment's file.
const IncrementSuffix = ".increment"

const (
	incrementName = "%x-%d-%d" + IncrementSuffix
	// leastIncrementBytes is what an increment counts for at least, which bounds their number.
	leastIncrementBytes = 64 << 10
)

// A Tracked space is one whose changes the store keeps, so that a copy of it can be brought up to date.
type Tracked struct {
	Space     SpaceID
	KeepBytes int64 // of changes; the oldest are forgotten first
	Staged    bool  // it may stay for long, so a disk that is low keeps none of its changes
}

// Track sets the spaces that are tracked, on the machine lane. A key of theirs that is deleted from now on is in the
// next increment even if it never reached this disk, because a copy may have it from another replica's checkpoint.
func (s *Store) Track(spaces []Tracked) {
	s.tracked = spaces
	for _, in := range s.parts {
		in.cache.tracked = spaces
	}
}

func tracks(spaces []Tracked, sp SpaceID) bool {
	return slices.ContainsFunc(spaces, func(t Tracked) bool { return t.Space == sp })
}

// An increment is what one checkpoint changed in one tracked space: the keys written after one index and up to
// another, sorted, with their deletions. The checkpoint has to write just that anyway. So an increment is a second
// name for one of its tables, which outlasts the table's compaction, and tracking writes nothing twice.
// If nothing changed, the file is empty. An empty increment takes in the one before it, if that is empty too: it has the same start.
type increment struct {
	space    SpaceID
	from, to uint64
	bytes    int64
}

// increments lists the files, by space and then by index. A page is read under the lock, so that no file is
// removed meanwhile.
type increments struct {
	sync.RWMutex
	list []increment
}

func (a increment) compare(b increment) int {
	return cmp.Or(cmp.Compare(a.space, b.space), cmp.Compare(a.to, b.to))
}

func (s *Store) pathOf(i increment) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(incrementName, uint64(i.space), i.from, i.to))
}

// savedIndex returns the index of the last checkpoint, or 0.
func (s *Store) savedIndex() (uint64, error) {
	head, closer, err := s.db.Get(savedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, s.fail(err)
	}
	defer closer.Close()
	index, _, err := decodeSaved(head)
	return index, s.fail(err)
}

// loadIncrements finds the files at the start, and removes those whose checkpoint a crash prevented.
func (s *Store) loadIncrements() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	saved, err := s.savedIndex()
	if err != nil {
		return err
	}
	for _, name := range names {
		var i increment
		if _, err := fmt.Sscanf(name, incrementName, &i.space, &i.from, &i.to); err != nil || s.fs.PathBase(s.pathOf(i)) != name {
			continue
		}
		if i.to > saved {
			err = s.fs.Remove(s.pathOf(i))
		} else if err = s.measure(&i); err == nil {
			s.increments.list = append(s.increments.list, i)
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(s.increments.list, increment.compare)
	return nil
}

func (s *Store) measure(i *increment) error {
	info, err := s.fs.Stat(s.pathOf(*i))
	if err == nil {
		i.bytes = info.Size()
	}
	return err
}

// linkIncrements names a checkpoint's increments, before its ingest takes their tables and syncs the folder.
// If the disk has no room for them, it forgets all increments instead, which only makes the copies begin again.
func (s *Store) linkIncrements(tracked []Tracked, tables map[SpaceID]*table, index uint64) (added []increment, err error) {
	if len(tracked) == 0 {
		return nil, nil
	}
	previous, err := s.savedIndex()
	if err != nil || previous >= index {
		return nil, err
	}
	unchanged := s.increments.unchangedSince(previous)
	for _, t := range tracked {
		i, changes := increment{space: t.Space, from: previous, to: index}, tables[t.Space]
		if from, ok := unchanged[t.Space]; ok && !hasFile(changes) {
			i.from = from
		}
		if err := s.link(changes, s.pathOf(i)); errors.Is(err, ErrNoSpace) {
			return nil, s.keepIncrements(nil, append(added, i))
		} else if err != nil {
			return nil, err
		}
		if err := s.measure(&i); err != nil {
			return nil, err
		}
		added = append(added, i)
	}
	return added, nil
}

// unchangedSince returns, for each space whose empty increment ends at an index, where that begins.
func (all *increments) unchangedSince(index uint64) map[SpaceID]uint64 {
	all.RLock()
	defer all.RUnlock()
	since := map[SpaceID]uint64{}
	for _, i := range all.list {
		if i.to == index && i.bytes == 0 {
			since[i.space] = i.from
		}
	}
	return since
}

func hasFile(t *table) bool { return t != nil && t.path != "" }

// link gives a table a second name. If there is no table, it makes an empty file.
func (s *Store) link(t *table, path string) error {
	_ = s.fs.Remove(path) // left by an attempt at this checkpoint that ran out of space
	if !hasFile(t) {
		return createEmpty(s.fs, path, CategoryCheckpoint)
	}
	if err := t.finish(); err != nil {
		return err
	}
	return s.fs.Link(t.path, path)
}

// keepIncrements adds the increments of a checkpoint that has landed, and removes those that are no longer wanted.
func (s *Store) keepIncrements(tracked []Tracked, added []increment) (err error) {
	s.increments.Lock()
	defer s.increments.Unlock()
	all := append(s.increments.list, added...)
	slices.SortFunc(all, increment.compare)
	room, files, share := map[SpaceID]int64{}, map[SpaceID]int{}, s.shareOfFiles(len(all), len(tracked))
	for _, t := range tracked {
		if !t.Staged {
			room[t.Space], files[t.Space] = t.KeepBytes, len(all)
		} else if s.SpareBytes() >= 0 {
			room[t.Space], files[t.Space] = t.KeepBytes, share
		}
	}
	var kept []increment
	for _, i := range slices.Backward(all) {
		takenIn := len(kept) > 0 && kept[len(kept)-1].space == i.space && kept[len(kept)-1].from == i.from
		if room[i.space] > 0 && files[i.space] > 0 && !takenIn {
			files[i.space]--
			room[i.space] -= max(i.bytes, leastIncrementBytes)
			kept = append(kept, i)
		} else if failure := s.fs.Remove(s.pathOf(i)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	slices.Reverse(kept)
	if s.increments.list = kept; len(kept) < len(all) {
		// Otherwise it would depend on Pebble's timing whether a crash brings them back, and a seed would not replay.
		err = errors.Join(err, durable.SyncDir(s.fs, s.dir))
	}
	return err
}

// shareOfFiles returns how many increments a staged space may keep. Each takes an inode, of which a file system has a number in
// proportion to its size. So once there is one for each leastIncrementBytes of the disk, the spaces share that many equally.
func (s *Store) shareOfFiles(files, spaces int) int {
	if spaces == 0 {
		return 0
	}
	disk, err := s.fs.GetDiskUsage(s.dir)
	if most := disk.TotalBytes / leastIncrementBytes; err == nil && 0 < most && most < uint64(files) {
		return max(1, int(most)/spaces)
	}
	return files
}

// after returns the increments of a space that end after an index, and the last index that its increments cover.
// They are complete if there is no gap between those two.
func (all *increments) after(sp SpaceID, since uint64) (found []increment, last uint64, complete bool) {
	complete = true
	for _, i := range all.list {
		if i.space != sp {
			continue
		}
		if i.to > since {
			complete = complete && i.from <= max(since, last)
			found = append(found, i)
		}
		last = i.to
	}
	return found, last, complete && last >= since
}

// ChangedBytes returns the size of the changes that are kept of a tracked space, since an index.
func (s *Store) ChangedBytes(sp SpaceID, since uint64) (bytes int64) {
	s.increments.RLock()
	defer s.increments.RUnlock()
	found, _, _ := s.increments.after(sp, since)
	for _, i := range found {
		bytes += i.bytes
	}
	return bytes
}

// ReadChanges is [Store.ReadStripe] for only the keys of a tracked space that have been written or deleted since
// an index. It may also give some that were written a little earlier. Unless upTo is 0, it stops at the first
// checkpoint that has reached that index.
func (s *Store) ReadChanges(sp SpaceID, since, upTo uint64, from, end []byte, maxBytes int) (Page, error) {
	if err := s.enter(); err != nil {
		return Page{}, err
	}
	defer s.leave()
	s.increments.RLock()
	defer s.increments.RUnlock()
	found, last, complete := s.increments.after(sp, since)
	if !complete {
		return Page{}, ErrForgotten
	}
	if n := slices.IndexFunc(found, func(i increment) bool { return i.to >= upTo }); n >= 0 && upTo != 0 {
		found, last = found[:n+1], found[n].to
	}
	var runs []run
	for _, i := range slices.Backward(found) {
		if i.bytes > 0 {
			runs = append(runs, run{s.pathOf(i), spaceRange(sp)})
		}
	}
	page := Page{Index: last}
	err := s.merge(s.fs, runs, dataRange(sp, from), func(key, value []byte, present bool) bool {
		key = key[dataPrefixBytes:]
		return !page.endsBefore(key, end) && page.add(key, value, present, maxBytes)
	})
	if err != nil { // an increment can be had from any other replica, so this is no reason to fail the store
		return Page{}, fmt.Errorf("%w: %w", ErrForgotten, err)
	}
	return page, nil
}
