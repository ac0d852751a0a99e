package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meridian/internal/storage/durable"
)

// The history is the tables of the last checkpoints, under second names that outlast their compaction. It says which keys have
// changed lately, so that a peer that is behind need be sent only those: see delta.go. It is never needed to open the store.

// HistorySuffix ends the name of a file of the history.
const HistorySuffix = ".history"

const (
	historyName = "%d-%d-%d-%d" + HistorySuffix // from, to, which file, and of how many
	// historyShare is the part of the disk's spare space that the history may take.
	historyShare = 8
)

// A step is the tables that took the disk from one checkpoint to the next. If no space changed, it has one empty file.
type step struct {
	from, to uint64
	sizes    []int64
}

// history has steps without a gap, oldest first, up to the last checkpoint.
type history struct {
	mu       sync.Mutex
	steps    []step
	maxBytes atomic.Int64
	freed    atomic.Uint64 // see LastFreed
	readers  atomic.Int32  // the deltas that are open, or about to be
}

func (s *Store) stepPath(t step, file int) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(historyName, t.from, t.to, file, len(t.sizes)))
}

// ingestCheckpoint replaces the saved state with the first table, and adds the others, in one durable step.
func (s *Store) ingestCheckpoint(index uint64, prepare func() error, tables []*table) error {
	previous, err := s.savedIndex()
	if err != nil {
		return err
	}
	next, linked := s.linkStep(previous, index, tables[1:]) // before the ingest takes the tables, and syncs the folder
	if err := s.ingest(savedRange, prepare, tables...); err != nil {
		return errors.Join(err, s.removeSteps([]step{next}))
	}
	if !linked {
		return errors.Join(s.removeSteps([]step{next}), s.trimHistory(allSteps))
	}
	s.history.mu.Lock()
	s.history.steps = append(s.history.steps, next)
	s.history.mu.Unlock()
	return s.trimHistory(0)
}

// linkStep reports false if there is to be no such step. No checkpoint fails for the history's sake.
func (s *Store) linkStep(from, to uint64, tables []*table) (t step, linked bool) {
	if from >= to || s.historyBudget() <= 0 {
		return step{}, false
	}
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *table) bool { return !hasFile(t) })
	if len(tables) == 0 {
		tables = []*table{nil}
	}
	t = step{from, to, make([]int64, len(tables))}
	for i, table := range tables {
		if s.link(table, s.stepPath(t, i)) != nil {
			return t, false
		}
	}
	return t, s.measureStep(t)
}

// measureStep reports whether all of a step's files are there.
func (s *Store) measureStep(t step) bool {
	for i := range t.sizes {
		info, err := s.fs.Stat(s.stepPath(t, i))
		if err != nil {
			return false
		}
		t.sizes[i] = info.Size()
	}
	return true
}

func (s *Store) historyBudget() int64 {
	return min(s.history.maxBytes.Load(), s.SpareBytes()/historyShare)
}

// SetHistoryBytes takes the place of [Options.HistoryBytes]. Any lane may call it.
func (s *Store) SetHistoryBytes(bytes int64) { s.history.maxBytes.Store(bytes) }

// LastFreed returns the index of the last checkpoint that has dropped a space or a part of one, or 0. Any lane may ask.
func (s *Store) LastFreed() uint64 { return s.history.freed.Load() }

// KeepHistory forgets nothing until release is called, unless the disk has no room for it. Any lane may call both.
func (s *Store) KeepHistory() (release func()) {
	s.history.readers.Add(1)
	return func() { s.history.readers.Add(-1) }
}

const allSteps = ^uint64(0)

// ForgetHistory lets go of the changes up to an index, and of those that the disk can no longer spare room for.
// It is for a background lane, about once a second.
func (s *Store) ForgetHistory(upTo uint64) {
	if s.enter() == nil {
		defer s.leave()
		s.fail(s.trimHistory(upTo))
	}
}

func (s *Store) trimHistory(upTo uint64) error {
	h := &s.history
	h.mu.Lock()
	defer h.mu.Unlock()
	first, room := len(h.steps), s.historyBudget()
	if h.readers.Load() > 0 && upTo != allSteps { // a delta opens each file only when it gets there
		upTo, room = 0, s.SpareBytes()
	}
	for ; first > 0 && h.steps[first-1].to > upTo; first-- {
		for _, size := range h.steps[first-1].sizes {
			room -= max(size, leastIncrementBytes)
		}
		if room < 0 {
			break
		}
	}
	gone := h.steps[:first]
	h.steps = slices.Clone(h.steps[first:])
	return s.removeSteps(gone)
}

func (s *Store) removeSteps(steps []step) error {
	var paths []string
	for _, t := range steps {
		for i := range t.sizes {
			paths = append(paths, s.stepPath(t, i))
		}
	}
	return s.removeFiles(paths)
}

// removeFiles syncs the folder. Otherwise Pebble's timing would decide whether a crash brings them back, and a seed would not replay.
func (s *Store) removeFiles(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	for _, path := range paths {
		if err := s.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDir(s.fs, s.dir)
}

// loadHistory finds the steps that lead to the last checkpoint, and removes all other files of the history.
func (s *Store) loadHistory() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	reached, err := s.savedIndex()
	if err != nil {
		return err
	}
	slices.Sort(names)
	var found []step
	stray := map[string]bool{}
	for _, name := range names {
		var from, to uint64
		var file, files uint
		if _, err := fmt.Sscanf(name, historyName, &from, &to, &file, &files); err != nil {
			continue
		}
		stray[s.fs.PathJoin(s.dir, name)] = true
		if file == 0 && from < to && 0 < files && files <= uint(len(names)) {
			found = append(found, step{from, to, make([]int64, files)})
		}
	}
	slices.SortStableFunc(found, func(a, b step) int { return cmp.Compare(b.to, a.to) })
	for _, t := range found {
		if t.to == reached && s.measureStep(t) {
			s.history.steps, reached = slices.Insert(s.history.steps, 0, t), t.from
			for i := range t.sizes {
				delete(stray, s.stepPath(t, i))
			}
		}
	}
	var paths []string
	for _, name := range names {
		if path := s.fs.PathJoin(s.dir, name); stray[path] {
			paths = append(paths, path)
		}
	}
	return s.removeFiles(paths)
}

// History returns, in order, the indices of the checkpoints since which all changes are kept. The last is that of the last
// checkpoint. Any lane may ask.
func (s *Store) History() (indices []uint64, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.history.mu.Lock()
	defer s.history.mu.Unlock()
	for _, t := range s.history.steps {
		indices = append(indices, t.from)
	}
	if n := len(indices); n > 0 {
		return append(indices, s.history.steps[n-1].to), nil
	}
	saved, err := s.savedIndex()
	return []uint64{saved}, err
}

// HistoryBytesSince returns the size of the history's tables after an index. A delta from there has no more, but for the spaces that it sends whole.
func (s *Store) HistoryBytesSince(since uint64) (bytes int64) {
	s.history.mu.Lock()
	defer s.history.mu.Unlock()
	for _, t := range s.history.steps {
		for _, size := range t.sizes {
			if t.to > since {
				bytes += size
			}
		}
	}
	return bytes
}

// changesBetween returns, newest first, tables that have every key which was written after one index and up to a checkpoint.
// They may have some that were written earlier. The files can go at any time, so a failure to read them is no damage to the store.
func (s *Store) changesBetween(since, upTo uint64) (runs []run, err error) {
	s.history.mu.Lock()
	steps := s.history.steps
	s.history.mu.Unlock()
	for _, t := range slices.Backward(steps) {
		if t.to != upTo || upTo <= since {
			continue
		}
		upTo = t.from
		for i, size := range t.sizes {
			if size == 0 {
				continue
			}
			r, err := s.runOf(s.stepPath(t, i))
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrForgotten, err)
			}
			runs = append(runs, r)
		}
	}
	if upTo > since {
		return nil, ErrForgotten
	}
	return runs, nil
}

// runOf finds out which keys a table spans, so that a merge has it open only there.
func (s *Store) runOf(path string) (run, error) {
	c := cursor{path: path, key: wholeRange.Start, end: wholeRange.End}
	defer c.close()
	if err := c.open(&tablePool{fs: s.fs, options: s.readOptions}); err != nil || c.key == nil {
		return run{path: path}, err
	}
	first := slices.Clone(c.key)
	backward, err := c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return run{}, err
	}
	defer backward.Close()
	last := backward.SeekLT(c.end, 0)
	if last == nil {
		return run{}, cmp.Or(backward.Error(), ErrDamaged)
	}
	return run{path, pebble.KeyRange{Start: first, End: append(slices.Clone(last.K.UserKey), 0)}}, nil
}
