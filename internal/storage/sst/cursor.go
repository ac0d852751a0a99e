package sst

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// readBytes is how much is read at a time, once blocks are read in order.
const readBytes = 64 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

// A Cursor goes forward through the changes of single keys in a table. It ignores the deletions of ranges, and checks each
// block that it reads. After an error it must only be closed.
type Cursor struct {
	// Key is nil at the end. It and Value are valid until the cursor moves.
	Key, Value []byte
	Present    bool // or the key is deleted

	levels []level // the top index first, and the data last
}

// A level is a position in a block of the data, or of one level of the index.
type level struct {
	blocks     window
	rest       []byte // the entries after this one
	key, value []byte // the key has its tag, and is empty before the first entry of a block
}

// Open returns a cursor that is yet to be moved by Seek.
func Open(r *sstable.Reader) (*Cursor, error) {
	file := r.BlockReader().Readable()
	footer := make([]byte, footerBytes)
	if err := file.ReadAt(context.Background(), footer, file.Size()-footerBytes); err != nil {
		return nil, err
	}
	_, rest, _ := cutHandle(footer[1:])
	index, _, ok := cutHandle(rest)
	if !ok || footer[0] != checksumCRC || !bytes.HasSuffix(footer, []byte(Format+Magic)) {
		return nil, fmt.Errorf("%w: its footer", ErrMalformed)
	}
	c := &Cursor{levels: make([]level, 2, 3)}
	if r.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		c.levels = c.levels[:3]
	}
	for i := range c.levels {
		c.levels[i].blocks.file = file
	}
	c.levels[len(c.levels)-1].blocks.readsAhead = true
	return c, c.levels[0].enter(index)
}

// Close gives the cursor's memory back, and leaves its reader open.
func (c *Cursor) Close() { c.levels[len(c.levels)-1].blocks.close() }

// Seek goes to the first key that is not below this one, unless it is there or beyond.
func (c *Cursor) Seek(key []byte) error { return c.take(c.seek(len(c.levels)-1, key)) }

// Next goes to the next key.
func (c *Cursor) Next() error { return c.take(c.next(len(c.levels) - 1)) }

// seek reports whether a level has an entry that is not below a key. It reads no block that ends before that.
func (c *Cursor) seek(depth int, key []byte) (found bool, err error) {
	l := &c.levels[depth]
	if depth > 0 && !c.levels[depth-1].reaches(key) {
		if found, err = c.seek(depth-1, key); !found {
			return false, err
		}
		if err := c.descend(depth); err != nil {
			return false, err
		}
	}
	for found = true; found && !l.reaches(key); {
		found, err = c.next(depth)
	}
	return found, err
}

// next reports whether a level has another entry.
func (c *Cursor) next(depth int) (found bool, err error) {
	l := &c.levels[depth]
	for len(l.rest) == 0 {
		if depth == 0 {
			return false, nil
		}
		if found, err = c.next(depth - 1); !found {
			return false, err
		}
		if err := c.descend(depth); err != nil {
			return false, err
		}
	}
	if !l.step() {
		return false, fmt.Errorf("%w: an entry", ErrMalformed)
	}
	return true, nil
}

// descend enters the block that the level above has come to.
func (c *Cursor) descend(depth int) error {
	h, _, ok := cutHandle(c.levels[depth-1].value)
	if !ok {
		return fmt.Errorf("%w: its index", ErrMalformed)
	}
	return c.levels[depth].enter(h)
}

// take shows the data's entry, or the next that isn't hidden. So no key comes twice.
func (c *Cursor) take(found bool, err error) error {
	depth := len(c.levels) - 1
	for l := &c.levels[depth]; found; found, err = c.next(depth) {
		end := len(l.key) - tagBytes
		switch kind := l.key[end]; {
		case kind&obsoleteBit != 0:
			continue
		case kind == kindDelete || kind == kindDeleteSized || kind == kindSetWithDelete:
			c.Value, c.Present = l.value, kind == kindSetWithDelete
		case kind == kindSet && len(l.value) > 0 && l.value[0]&elsewhereBits == 0:
			c.Value, c.Present = l.value[1:], true
		default:
			c.Key = nil
			return fmt.Errorf("%w: a value, or its kind", ErrMalformed)
		}
		c.Key = l.key[:end:end]
		return nil
	}
	c.Key = nil
	return err
}

func (l *level) reaches(key []byte) bool {
	return len(l.key) > 0 && bytes.Compare(l.key[:len(l.key)-tagBytes], key) >= 0
}

func (l *level) enter(h handle) error {
	block, err := l.blocks.read(h)
	if err != nil {
		return err
	}
	if len(block) < 4 || uint64(le.Uint32(block[len(block)-4:])) > uint64(len(block)-4)/4 {
		return fmt.Errorf("%w: the block at %d", ErrMalformed, h.offset)
	}
	l.rest, l.key = block[:len(block)-4-4*int(le.Uint32(block[len(block)-4:]))], l.key[:0]
	return nil
}

// step goes to the block's next entry, and reports whether that is well formed.
func (l *level) step() bool {
	var lengths [3]uint64
	b := l.rest
	if len(b) >= 3 && b[0]|b[1]|b[2] < 0x80 {
		lengths, b = [3]uint64{uint64(b[0]), uint64(b[1]), uint64(b[2])}, b[3:]
	} else {
		for i := range lengths {
			length, n := binary.Uvarint(b)
			if n <= 0 {
				return false
			}
			lengths[i], b = length, b[n:]
		}
	}
	shared, own, value := lengths[0], lengths[1], lengths[2]
	if shared > uint64(len(l.key)) || own > uint64(len(b)) || value > uint64(len(b))-own || shared+own < tagBytes {
		return false
	}
	l.key, l.value, l.rest = append(l.key[:shared], b[:own]...), b[own:own+value:own+value], b[own+value:]
	return true
}

// A window is the part of a file that was read last.
type window struct {
	file       objstorage.Readable
	readsAhead bool
	start      uint64
	bytes      []byte
	own        []byte
	pooled     *[readBytes]byte
}

// read returns a block whose checksum is right. That is valid until the next call.
func (w *window) read(h handle) ([]byte, error) {
	size := uint64(w.file.Size())
	if h.offset > size || h.length > size-h.offset || size-h.offset-h.length < trailerBytes {
		return nil, fmt.Errorf("%w: a block lies beyond its end", ErrMalformed)
	}
	end, held := h.offset+h.length+trailerBytes, w.start+uint64(len(w.bytes))
	if h.offset < w.start || end > held {
		inOrder := len(w.bytes) > 0 && w.start <= h.offset && h.offset <= held
		if w.readsAhead && inOrder && end-h.offset <= readBytes/2 {
			if w.pooled == nil {
				w.pooled = readBuffers.Get().(*[readBytes]byte)
			}
			w.bytes = w.pooled[:min(readBytes, size-h.offset)]
		} else {
			w.own = slices.Grow(w.own[:0], int(end-h.offset))
			w.bytes = w.own[:end-h.offset]
		}
		w.start = h.offset
		if err := w.file.ReadAt(context.Background(), w.bytes, int64(w.start)); err != nil {
			return nil, err
		}
	}
	block := w.bytes[h.offset-w.start : end-w.start]
	if checksum(block[:h.length+1]) != le.Uint32(block[h.length+1:]) || block[h.length] != 0 {
		return nil, fmt.Errorf("%w: the checksum of the block at %d is wrong", ErrMalformed, h.offset)
	}
	return block[:h.length], nil
}

func (w *window) close() {
	if w.pooled != nil {
		readBuffers.Put(w.pooled)
	}
	w.pooled, w.bytes = nil, nil
}
