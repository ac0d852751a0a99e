package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tableError is a failure to read one table.
type tableError struct {
	path string
	err  error
}

func (e *tableError) Error() string { return e.path + ": " + e.err.Error() }
func (e *tableError) Unwrap() error { return e.err }

// DamagedTable returns the path of the table in which a store has found damage, or "" if it has named none.
func DamagedTable(failure error) string {
	if e, ok := errors.AsType[*tableError](failure); ok {
		return e.path
	}
	return ""
}

// Lacks reports whether a store that isn't open has no use for the table with this name. A snapshot goes on reading
// tables that have been erased, so damage may be found in one. It has not spread, since a compaction checks what it reads.
func Lacks(fsys vfs.FS, dir string, o Options, name string) (bool, error) {
	s := newStore(fsys, dir, &o)
	defer s.Close()
	if err := s.openDamaged(o); err != nil {
		return false, err
	}
	runs, err := s.listRuns(wholeRange)
	if err != nil {
		return false, asDamage(err)
	}
	return !slices.ContainsFunc(runs, func(r run) bool { return fsys.PathBase(r.path) == name }), nil
}

// openDamaged opens Pebble without reading its tables.
func (s *Store) openDamaged(o Options) error {
	options := s.pebbleOptions(o)
	options.DisableConsistencyCheck, options.DisableTableStats = true, true // both would stop at a damaged table
	return s.openTables(options, &scheduler{gate: &s.compactions})
}

// Repair reads every block of the copies in a store that isn't open, erases the copies that are damaged, and returns
// them. If there are any, it calls found first, and changes nothing if that fails. A crash leaves each copy as it was
// or erased.
//
// No copy shares a table, so its damage touches nothing else, and the rest isn't read. If that is damaged too, it is
// reported like any damage, when it is next used.
func Repair(fsys vfs.FS, dir string, o Options, found func() error) (erased []SpaceID, err error) {
	s := newStore(fsys, dir, &o)
	defer s.Close()
	if err = s.openDamaged(o); err == nil {
		s.knownDamaged = o.DamagedTable
		erased, err = s.damagedCopies(o.Log)
	}
	if len(erased) > 0 {
		if err = found(); err == nil {
			err = s.eraseCopies(erased)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("repairing the store in %s: %w", dir, err)
	}
	return erased, nil
}

func (s *Store) damagedCopies(log *slog.Logger) (damaged []SpaceID, err error) {
	// An unfinished restore has no state to save, and would go on in the middle of an erased copy.
	if _, _, restoring, err := s.readProgress(restoreKey); restoring || err != nil {
		return nil, err
	}
	for _, sp := range s.copies.list() {
		if damage := s.checkCopy(sp); isIOError(damage) {
			return nil, damage
		} else if damage != nil {
			log.Warn("a copy is damaged", "error", damage)
			damaged = append(damaged, sp)
		}
	}
	return damaged, nil
}

func (s *Store) checkCopy(sp SpaceID) error {
	keys := spaceRange(sp)
	runs, err := s.listRuns(keys) // which fails if a table is missing
	if err != nil {
		return err
	}
	switch found, err := s.hasRecord(sp, runs); {
	case isIOError(err):
		return err
	case err == nil && !found:
		return nil // it is owned, whatever its name says
	}
	return s.checkTables(s.fs, runs, keys, keys)
}

// hasRecord reads past Pebble, which would fail the store if the record is damaged.
func (s *Store) hasRecord(sp SpaceID, runs []run) (found bool, err error) {
	err = s.merge(s.fs, runs, pebble.KeyRange{Start: arrivalKey(sp), End: holesKey(sp)}, func(_, _ []byte, present bool) bool {
		found = present
		return false
	})
	return found, err
}

// checkTables reads every block of the tables that lie within a copy, and whose first key is among starts.
func (s *Store) checkTables(fsys vfs.FS, runs []run, within, starts pebble.KeyRange) error {
	for _, r := range runs {
		if contains(starts, r.keys.Start) && bytes.Compare(r.keys.End, within.End) <= 0 {
			if err := s.checkTable(fsys, r.path); err != nil {
				return &tableError{r.path, err}
			}
		}
	}
	return nil
}

func (s *Store) checkTable(fsys vfs.FS, path string) error {
	if fsys.PathBase(path) == s.knownDamaged { // Pebble would search a large block for the flipped bit again, for up to a minute
		return errors.New("it has been found damaged")
	}
	reader, err := openTable(fsys, path, s.readOptions)
	if err != nil {
		return err
	}
	return errors.Join(checkBlocks(reader), reader.Close())
}

const checkedAtOnceBytes = 256 << 10

var checkBuffers = sync.Pool{New: func() any { return new([checkedAtOnceBytes]byte) }}

// checkBlocks does what the reader's ValidateBlockChecksums does, with one read and no allocation for many blocks.
func checkBlocks(reader *sstable.Reader) error {
	l, err := reader.Layout()
	if err != nil {
		return err
	}
	blocks := make([]block.Handle, 0, len(l.Data)+len(l.Index)+8)
	for _, b := range l.Data {
		blocks = append(blocks, b.Handle)
	}
	for _, b := range l.Filter {
		blocks = append(blocks, b.Handle)
	}
	blocks = append(append(blocks, l.Index...), l.TopIndex, l.RangeDel, l.RangeKey, l.Properties, l.MetaIndex)
	file, checksum := reader.BlockReader().Readable(), reader.BlockReader().ChecksumType()
	memory := checkBuffers.Get().(*[checkedAtOnceBytes]byte)
	defer checkBuffers.Put(memory)
	buffer, start := memory[:0], uint64(0)
	for _, b := range blocks {
		end, size := b.Offset+b.Length+block.TrailerLen, uint64(file.Size())
		if b.Length == 0 {
			continue
		} else if end > size || end < b.Offset {
			return io.ErrUnexpectedEOF
		}
		if b.Offset < start || end > start+uint64(len(buffer)) {
			n := int(max(end, min(b.Offset+checkedAtOnceBytes, size)) - b.Offset)
			start, buffer = b.Offset, slices.Grow(buffer[:0], n)[:n]
			if err := file.ReadAt(context.Background(), buffer, int64(start)); err != nil {
				return err
			}
		}
		if err := block.ValidateChecksum(checksum, buffer[b.Offset-start:end-start], b); err != nil {
			return err
		}
	}
	return nil
}

// BulkRead tells the file system that a table is opened for a copy, and that no call waits for it.
var BulkRead vfs.OpenOption = bulkRead{}

type bulkRead struct{}

func (bulkRead) Apply(vfs.File) {}

// openTable opens a table's file past Pebble and its block cache.
func openTable(fsys vfs.FS, path string, o sstable.ReaderOptions) (*sstable.Reader, error) {
	f, err := fsys.Open(path, BulkRead)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(footedFile{f})
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, o)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}
