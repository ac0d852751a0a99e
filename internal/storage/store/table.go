package store

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/sst"
)

const stagedSuffix, tableSuffix = ".staged", ".sst"

// What a table is for, which the file system is told so that it can pace the writing.
const (
	CategoryCheckpoint vfs.DiskWriteCategory = "checkpoint"
	CategoryIngest     vfs.DiskWriteCategory = "intake"
	CategoryCompaction vfs.DiskWriteCategory = "pebble-compaction" // Pebble's own name for that
)

// A table is an SST being built for ingestion. Its file is created by the first write, and its
// first error is kept for finish. It is written outside the fuse: if the disk is too full
// for an ingest, the store itself has come to no harm.
type table struct {
	store    *Store
	category vfs.DiskWriteCategory
	path     string
	file     vfs.File    // nil once it is durable
	writer   *sst.Writer // nil once it has ended
	bytes    int
	err      error

	deletesRanges bool
}

func (s *Store) newTable(category vfs.DiskWriteCategory) *table {
	return &table{store: s, category: category}
}

func (s *Store) stagedPath() string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%d%s", s.staged.Add(1), stagedSuffix))
}

func (t *table) ready() bool {
	if t.path == "" {
		s := t.store
		t.path = s.stagedPath()
		var f vfs.File
		if f, t.err = s.fs.Create(t.path, t.category); t.err == nil {
			t.file = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
			t.writer = sst.NewWriter(t.file)
			t.writer.GiveTurn = s.giveTurn
		}
	}
	return t.err == nil
}

// set returns the value as it lies in the table, until the next call.
func (t *table) set(key, value []byte) (stored []byte) {
	if t.ready() {
		stored, t.err = t.writer.Set(key, value)
		t.bytes += len(key) + len(value)
	}
	return stored
}

func (t *table) delete(key []byte) {
	if t.ready() {
		t.err = t.writer.Delete(key)
	}
}

func (t *table) change(key, value []byte, present bool) {
	if present {
		t.set(key, value)
	} else {
		t.delete(key)
	}
}

func (t *table) deleteRange(r pebble.KeyRange) {
	if t.ready() {
		t.err, t.deletesRanges = t.writer.DeleteRange(r.Start, r.End), true
	}
}

// end writes the rest of the table, and doesn't wait for the disk.
func (t *table) end() error {
	if t.writer != nil && t.err == nil {
		t.err = t.writer.Finish()
	}
	t.writer = nil
	return t.err
}

// finish makes the table's contents durable.
func (t *table) finish() error {
	if t.end() == nil && t.file != nil {
		t.err = t.file.Sync()
	}
	t.close()
	return t.err
}

func (t *table) close() {
	if t.file != nil {
		t.err, t.file = cmp.Or(t.err, t.file.Close()), nil
	}
}

// finishAll overlaps the tables' flushes. A checkpoint has a table for each service that is staged or moving, so there may be thousands.
func (s *Store) finishAll(tables []*table) error {
	var open []*table
	for _, t := range tables {
		if err := t.end(); err != nil {
			return err
		} else if t.file != nil {
			open = append(open, t)
		}
	}
	if s.overlap != nil {
		s.overlap(len(open), func(i int) { _ = open[i].finish() })
	}
	for _, t := range open {
		if err := t.finish(); err != nil {
			return err
		}
	}
	return nil
}

// discard deletes the table unless it has been ingested. What it fails to delete, Open will.
func (t *table) discard() {
	if t.path != "" {
		t.close()
		_ = t.store.fs.Remove(t.path)
	}
	*t = *t.store.newTable(t.category)
}

// ingest is the only way that the store changes. In one durable step it erases a range, if one is
// given, and adds tables that don't overlap each other. If prepare isn't nil it is called first, and may veto
// the step. No other ingest comes between the two.
func (s *Store) ingest(erase pebble.KeyRange, prepare func() error, tables ...*table) error {
	if err := s.finishAll(tables); err != nil {
		return err
	}
	var paths []string
	for _, t := range tables {
		if t.path != "" {
			paths = append(paths, t.path)
		}
	}
	s.ingesting.Lock()
	defer s.ingesting.Unlock()
	if prepare != nil {
		if err := prepare(); err != nil {
			return err
		}
	}
	if erase.Valid() {
		_, err := s.db.IngestAndExcise(context.Background(), paths, nil, nil, erase)
		s.fail(err)
	} else {
		s.fail(s.db.Ingest(context.Background(), paths))
	}
	s.keepLockstep()
	s.ingests.Add(1)
	if err := s.Err(); err != nil {
		return err
	}
	for _, t := range tables {
		*t = *s.newTable(t.category)
	}
	return nil
}

// excise erases a range in one durable step that writes no table.
func (s *Store) excise(r pebble.KeyRange) error {
	defer s.keepLockstep()
	return s.db.Excise(context.Background(), r)
}

// view returns an iterator over the disk as it is between two ingests.
func (s *Store) view() (*pebble.Iterator, error) {
	s.ingesting.Lock()
	defer s.ingesting.Unlock()
	it, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return it, s.fail(err)
}
