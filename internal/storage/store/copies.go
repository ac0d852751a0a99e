package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"meridian/internal/storage/durable"
)

const copyName = "%x.copy"

// copies lists the spaces that can be fetched again: those that have the record of an ingest, which stays until a
// checkpoint owns or drops the space. Damage to a copy must cost nothing else, so no table holds both a copy's keys and
// others. Such a table can be cut out of Pebble without being read.
//
// The record may itself be what is damaged, so the list is kept on the disk as the names of empty files. A name is made
// before its record, and removed before the checkpoint that owns its space. So a crash may leave a copy without a name,
// which is then treated like an owned space, but never an owned space with one. A backup that is unpacked over the folder
// does leave that, so a name alone is never a reason to erase a pair.
type copies struct {
	mu     sync.Mutex
	spaces []SpaceID // in order
}

func (c *copies) load(names []string) {
	for _, name := range names {
		var sp SpaceID
		if _, err := fmt.Sscanf(name, copyName, &sp); err == nil && name == fmt.Sprintf(copyName, sp) {
			c.set(sp, true)
		}
	}
}

func (c *copies) set(sp SpaceID, listed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i, found := slices.BinarySearch(c.spaces, sp); listed && !found {
		c.spaces = slices.Insert(c.spaces, i, sp)
	} else if found && !listed {
		c.spaces = slices.Delete(c.spaces, i, i+1)
	}
}

func (c *copies) has(sp SpaceID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, found := slices.BinarySearch(c.spaces, sp)
	return found
}

func (c *copies) list() []SpaceID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.spaces)
}

// tableEnd returns the key before which a table that starts at a key must end, or nil if it may go on.
func (c *copies) tableEnd(start []byte) []byte {
	for _, sp := range c.list() {
		r := spaceRange(sp)
		if bytes.Compare(start, r.Start) < 0 {
			return r.Start
		} else if bytes.Compare(start, r.End) < 0 {
			return r.End
		}
	}
	return nil
}

func (s *Store) copyPath(sp SpaceID) string { return s.fs.PathJoin(s.dir, fmt.Sprintf(copyName, sp)) }

// listCopies adds spaces to the copies. The ingest of their records syncs the folder before those count.
func (s *Store) listCopies(spaces ...SpaceID) error {
	for _, sp := range spaces {
		if s.copies.has(sp) {
			continue
		}
		// Another name for an empty file costs a tenth of a new one. But a file can have only so many.
		if s.fs.Link(s.fs.PathJoin(s.dir, formatName), s.copyPath(sp)) != nil {
			if err := createEmpty(s.fs, s.copyPath(sp), CategoryIngest); err != nil {
				return err
			}
		}
		s.copies.set(sp, true)
	}
	return nil
}

// unlistCopies durably removes from the copies those of some spaces that are among them.
func (s *Store) unlistCopies(spaces []SpaceID) error {
	spaces = s.onlyCopies(spaces)
	if len(spaces) == 0 {
		return nil
	}
	for _, sp := range spaces {
		if err := s.fs.Remove(s.copyPath(sp)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.fail(err)
		}
		s.copies.set(sp, false)
	}
	return s.fail(durable.SyncDir(s.fs, s.dir))
}

func (s *Store) onlyCopies(spaces []SpaceID) []SpaceID {
	return slices.DeleteFunc(slices.Clone(spaces), func(sp SpaceID) bool { return !s.copies.has(sp) })
}

// eraseCopies erases those of some spaces that are copies.
func (s *Store) eraseCopies(spaces []SpaceID) error {
	return s.erase(s.onlyCopies(spaces)...)
}

// erase removes each space's pairs and its record, in one durable step that writes no table.
func (s *Store) erase(spaces ...SpaceID) error {
	for _, sp := range spaces {
		if s.fail(s.excise(spaceRange(sp))); s.Err() != nil {
			return s.Err()
		}
	}
	return s.unlistCopies(spaces)
}

// reviewCopies takes back the names that have no record. A space with no pairs was being begun or dropped at a crash, and may
// still have tables, which go too. One that has pairs is owned.
func (s *Store) reviewCopies() error {
	for _, sp := range s.copies.list() {
		first, err := s.firstKey(sp)
		switch {
		case err != nil:
		case first == nil:
			err = s.erase(sp)
		case !bytes.Equal(first, arrivalKey(sp)):
			err = s.unlistCopies([]SpaceID{sp})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// firstKey returns the lowest of a space's keys on the disk, which is that of its record if it has one, or nil.
func (s *Store) firstKey(sp SpaceID) (key []byte, err error) {
	it, err := s.view()
	if err != nil {
		return nil, err
	}
	r := spaceRange(sp)
	if it.SetBounds(r.Start, r.End); it.First() {
		key = bytes.Clone(it.Key())
	}
	return key, cmp.Or(s.fail(it.Close()), s.Err())
}

// Own says, on the machine lane, that a space is no longer a copy that can be fetched again. It takes no more
// pages, and the next checkpoint deletes the record of its ingest.
func (s *Store) Own(sp SpaceID) {
	s.owns = append(s.owns, sp)
	s.owned.add(sp)
	s.warm.drop(sp) // one that was offered just too late to be adopted
}

// Rewind forgets all that has been written since the last checkpoint, and supersedes every snapshot and ingest.
// The machine lane must be stopped, and must start again from that checkpoint.
func (s *Store) Rewind() error {
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	s.rewind()
	return nil
}

// Discard erases a copy, its pairs and its record in one durable step, so that a new [Ingest] can fill the space.
// It also forgets all that has been written since the last checkpoint, and supersedes every snapshot and ingest.
// The machine lane must be stopped, and must start again from that checkpoint. It needs no disk space.
func (s *Store) Discard(sp SpaceID) error {
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	if _, restoring := s.Restoring(); restoring {
		return ErrRestoring
	}
	s.rewind()
	defer s.compactions.retry(true)
	return s.erase(sp)
}
