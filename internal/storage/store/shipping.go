package store

import (
	"fmt"
	"io"
	"slices"

	"meridian/internal/protocol/wire"
)

// ship gives Checkpoint.Ship the finished tables, before they are ingested. They are of no use without the copies that they change.
func (c *Checkpoint) ship(tables []*table) error {
	from, err := c.store.savedIndex()
	if c.Ship == nil || err != nil {
		return err
	}
	if len(c.drops)+len(c.owns)+len(c.rangeDrops) > 0 || len(c.store.copies.list()) > 0 {
		from, tables = 0, nil
	}
	b := wire.Uint(wire.Uint(c.Head, from), c.index)
	for _, t := range tables {
		if !hasFile(t) {
			continue
		}
		info, err := c.store.fs.Stat(t.path)
		if err != nil {
			return err
		}
		f, err := c.store.fs.Open(t.path)
		if err != nil {
			return err
		}
		size := int(info.Size())
		b = slices.Grow(wire.Uint(b, size), size)
		_, err = io.ReadFull(f, b[len(b):len(b)+size])
		if f.Close(); err != nil {
			return err
		}
		b = b[:len(b)+size]
	}
	c.Ship(b)
	return nil
}

// IngestTables makes a peer's next checkpoint this store's, without looking inside. The cache must be empty.
func (s *Store) IngestTables(index uint64, data []byte) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	var tables []*table
	for r := wire.Read(data); r.More(); {
		t := s.newTable(CategoryCheckpoint)
		t.path = s.fs.PathJoin(s.dir, fmt.Sprintf("%d%s", s.staged.Add(1), stagedSuffix))
		if t.file, t.err = s.fs.Create(t.path, t.category); t.err == nil {
			_, t.err = t.file.Write(r.Bytes())
		}
		tables = append(tables, t)
	}
	s.reviewPostponement()
	defer s.compactions.retry(false)
	if err := s.finishAll(tables); err != nil {
		return s.fail(err)
	}
	return s.fail(s.ingestCheckpoint(index, nil, tables))
}
