package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/storage/durable"
)

// The tables that an install has finished outlast it, and a crash, under second names. The next install may be of any peer's
// checkpoint, so it believes nothing of them, and is checked like any other. They only save it work:
//
//   - It lists their keys with digests ([Install.Held]). The peer leaves out the values that are the same ([Abridge]), and
//     [Install.Expand] puts those back.
//   - Where it would write just what one of those tables has, it takes that table (reuse).
//
// See journal/resuming-a-delta.md.

// FetchedSuffix ends the second name of such a table.
const FetchedSuffix = ".fetched"

const (
	fetchedName = "%d" + FetchedSuffix
	// leastHeldBytes is the size below which a value costs no more to fetch again than to list.
	leastHeldBytes = 32
)

// fetchedTables belongs to the lane of the installs, but for the size.
type fetchedTables struct {
	runs  []run // newest first
	last  uint64
	bytes atomic.Int64
}

// FetchedBytes returns the size of the tables that unfinished installs have left, or that one is keeping. Any lane may ask.
func (s *Store) FetchedBytes() int64 { return s.fetched.bytes.Load() }

// ForgetFetched deletes them. It is for the lane of the installs, while none is open.
func (s *Store) ForgetFetched() {
	if s.enter() == nil {
		defer s.leave()
		s.fail(s.forgetFetched())
	}
}

func (s *Store) forgetFetched() error { return s.removeFetched(func(run) bool { return true }) }

func (s *Store) removeFetched(unwanted func(run) bool) error {
	var kept []run
	var gone []string
	var size int64
	for _, r := range s.fetched.runs {
		if info, err := s.fs.Stat(r.path); err != nil || unwanted(r) {
			gone = append(gone, r.path)
		} else {
			kept, size = append(kept, r), size+info.Size()
		}
	}
	s.fetched.runs = kept
	s.fetched.bytes.Store(size)
	return s.removeFiles(gone)
}

// loadFetched finds the tables at the start, and removes those that can't be read.
func (s *Store) loadFetched() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, fetchedName, &number); err == nil && name == fmt.Sprintf(fetchedName, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, s.fetched.last = range numbers {
		s.addFetched()
	}
	return s.removeFetched(func(r run) bool { return !r.keys.Valid() })
}

func (s *Store) lastFetchedPath() string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(fetchedName, s.fetched.last))
}

// addFetched lists the file with the last number. It has no keys if it can't be read.
func (s *Store) addFetched() run {
	r, _ := s.runOf(s.lastFetchedPath())
	r.path = s.lastFetchedPath()
	s.fetched.runs = slices.Insert(s.fetched.runs, 0, r)
	return r
}

// keepFetched gives a finished table its second name, in place of the tables that it has made useless. No install fails for its sake.
func (s *Store) keepFetched(t *table) {
	if t.err != nil || t.deletesRanges || t.bytes < min(s.ingestBytes, longStretchBytes) {
		return
	}
	if s.fetched.last++; s.fs.Link(t.path, s.lastFetchedPath()) != nil {
		return
	}
	added := s.addFetched()
	_ = durable.SyncDir(s.fs, s.dir)
	_ = s.removeFetched(func(r run) bool {
		endsWithin := bytes.Compare(added.keys.Start, r.keys.End) < 0 && bytes.Compare(r.keys.End, added.keys.End) <= 0
		return !r.keys.Valid() || r.path != added.path && endsWithin
	})
}

// readFetched calls read with a merger of the tables from the next page on. If one is damaged, all are given up.
func (in *Install) readFetched(read func(*merger) error) error {
	s := in.store
	if err := s.enterEra(in.era); err != nil {
		return err
	}
	defer s.leave()
	m := s.newMerger(s.fs, s.fetched.runs, pebble.KeyRange{Start: in.next, End: sharedRange.End})
	err := read(m)
	m.close()
	return s.distrustFetched(err)
}

func (s *Store) distrustFetched(err error) error {
	if err != nil {
		s.fail(s.forgetFetched())
	}
	return forgotten(err)
}

// Held lists, with digests, the keys whose values need not be sent, for pages of so many bytes from the next one on.
// It may end the outline earlier, so that it has about maxBytes at most.
func (in *Install) Held(outline *Page, pagesBytes, maxBytes int) (held []byte) {
	var list Page
	err := in.readFetched(func(m *merger) error {
		return m.each(func(key, value []byte, _ bool) bool {
			if !below(key, outline.Next) {
				return false
			} else if pagesBytes < 0 {
				list.Next = bytes.Clone(key)
				return false
			}
			pagesBytes -= len(key) + len(value)
			return len(value) < leastHeldBytes || list.add(key, digestOf(value, true), true, maxBytes)
		})
	})
	if err != nil {
		return nil
	} else if list.Next != nil {
		outline.Next = list.Next
	}
	return list.Pairs
}

// Abridge divides a page's changes into those that the peer lacks, and the keys of those that it has listed as held.
func Abridge(pairs, held []byte) (lacked, same []byte, err error) {
	if len(held) == 0 {
		return pairs, nil, nil
	}
	err = joinPages(held, pairs, func(key, digest, value []byte) {
		if digest != nil && value != nil && bytes.Equal(digest, digestOf(value, true)) {
			same = AppendPair(same, key, nil)
		} else {
			lacked = AppendChange(lacked, key, value, value != nil)
		}
	}, func(_, _ []byte) {})
	return lacked, same, err
}

// Expand undoes Abridge, for the page that is due next.
func (in *Install) Expand(lacked, same []byte) (pairs []byte, err error) {
	if len(same) == 0 {
		return lacked, nil
	}
	var held []byte
	var malformed error
	err = in.readFetched(func(m *merger) (failure error) {
		malformed = EachPair(same, func(key, _ []byte) error {
			value, present, err := m.get(key)
			if failure = err; !present {
				return fmt.Errorf("%w: a value is left out that was not held", ErrBadPage)
			}
			held = AppendPair(held, key, value)
			return nil
		})
		return failure
	})
	if err = cmp.Or(err, malformed); err != nil {
		return nil, err
	}
	keep := func(key, value []byte) { pairs = AppendChange(pairs, key, value, value != nil) }
	err = joinPages(held, lacked, func(key, _, value []byte) { keep(key, value) }, keep)
	return pairs, err
}

// A reuse follows a fetched table, for as long as an install's changes are the same as that table's. They are not written meanwhile.
type reuse struct {
	run         // under a name of its own, which outlasts the other
	at  *cursor // at the change that must come next
}

// reuses reports whether a change is the next of a fetched table.
func (in *Install) reuses(key, value []byte, present bool) bool {
	s := in.store
	if in.reuse == nil {
		i := slices.IndexFunc(in.reusable, func(r run) bool { return bytes.Compare(r.keys.Start, key) >= 0 })
		if i < 0 {
			i = len(in.reusable)
		}
		if in.reusable = in.reusable[i:]; len(in.reusable) == 0 || !bytes.Equal(in.reusable[0].keys.Start, key) {
			return false
		}
		r := run{s.stagedPath(), in.reusable[0].keys}
		if s.fs.Link(in.reusable[0].path, r.path) != nil { // it may have been removed
			return false
		}
		in.nextTable()
		in.reuse = &reuse{r, &cursor{path: r.path, key: r.keys.Start, end: r.keys.End}}
		if in.reuse.at.open(&tablePool{fs: s.fs, options: s.readOptions}) != nil {
			in.endReuse()
			return false
		}
	}
	c := in.reuse.at
	if !bytes.Equal(c.key, key) || c.present != present || present && !bytes.Equal(c.value, value) {
		in.writeReused()
		return false
	}
	if err := c.next(); err != nil {
		in.failure = cmp.Or(in.failure, s.distrustFetched(err))
		in.endReuse()
	} else if c.key == nil {
		c.close()
		in.tables[len(in.tables)-1].path = c.path // that table was empty
		in.tables, in.reuse = append(in.tables, s.newTable(CategoryIngest)), nil
	}
	return true
}

func (in *Install) endReuse() {
	if in.reuse != nil {
		in.reuse.at.close()
		_ = in.store.fs.Remove(in.reuse.path) // or Open does
		in.reuse = nil
	}
}

// writeReused writes the changes that have been put off, if there are any. It comes before all else that is done to the tables.
func (in *Install) writeReused() {
	if in.reuse == nil {
		return
	}
	defer in.endReuse()
	s, r, t := in.store, in.reuse.run, in.tables[len(in.tables)-1]
	err := s.merge(s.fs, []run{r}, pebble.KeyRange{Start: r.keys.Start, End: in.reuse.at.key}, func(key, value []byte, present bool) bool {
		in.stretch.endsTable(t, key) // which the fetched table didn't
		t.change(key, value, present)
		return true
	})
	in.failure = cmp.Or(in.failure, s.distrustFetched(err))
}
