package sst

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// ErrOrder reports a key or a range that is not above the last. Nothing of it has been added.
var ErrOrder = errors.New("a table's keys must rise")

// WriteBytes is the size of each write to a table's file but the last. It fits a core's cache.
const WriteBytes = 128 << 10

const (
	restartEvery = 16
	// Pebble compacts a table sooner if many of its blocks have more deletions than this, or are half made of them.
	denseDeletions = 100
)

var (
	filterPolicy = bloom.FilterPolicy(FilterBitsPerKey)
	writeBuffers sync.Pool
)

// A Writer builds a table for Pebble to ingest. After an error of its file's it must not be used.
type Writer struct {
	// GiveTurn, if set, is called now and then while Finish builds the filter.
	GiveTurn func()

	file    io.Writer
	written uint64
	out     []byte // what follows that, ending with the open block
	filter  filter

	blockStart int // in out
	entries    int // of the open block
	restarts   []byte
	last       []byte // key
	lastKind   byte
	scratch    []byte

	blockDeletions, blockDeletedBytes int

	index      list
	partitions []list // the full index blocks
	ranges     list

	counts
}

// counts go in a table's properties, by which Pebble chooses what to compact.
type counts struct {
	points, deletions, blocks, denseBlocks int
	keyBytes, valueBytes, deletedKeyBytes  int
}

// NewWriter returns one that has written nothing yet.
func NewWriter(file io.Writer) *Writer {
	return &Writer{file: file}
}

// Set adds a pair. It returns the value as it lies in the table, which is valid until the next call.
func (w *Writer) Set(key, value []byte) (stored []byte, err error) {
	if err := w.beginEntry(key, kindSet, 1+len(value)); err != nil {
		return nil, err
	}
	w.out = append(append(w.out, 0), value...)
	w.valueBytes += len(value)
	return w.out[len(w.out)-len(value):], nil
}

// Delete adds the deletion of a key.
func (w *Writer) Delete(key []byte) error {
	if err := w.beginEntry(key, kindDelete, 0); err != nil {
		return err
	}
	w.deletions, w.deletedKeyBytes = w.deletions+1, w.deletedKeyBytes+len(key)
	w.blockDeletions, w.blockDeletedBytes = w.blockDeletions+1, w.blockDeletedBytes+len(key)
	return nil
}

// DeleteRange adds the deletion of what older tables have in a range. Ranges must come in order, and not overlap.
func (w *Writer) DeleteRange(start, end []byte) error {
	if bytes.Compare(start, end) >= 0 || bytes.Compare(start, w.ranges.lastValue) < 0 {
		return ErrOrder
	}
	w.ranges.add(le.AppendUint64(slices.Clip(start), kindDeleteRange), end)
	w.keyBytes, w.valueBytes = w.keyBytes+len(start)+tagBytes, w.valueBytes+len(end)
	return nil
}

// beginEntry adds all of an entry but its value.
func (w *Writer) beginEntry(key []byte, kind byte, valueBytes int) error {
	shared := sharedBytes(w.last, key)
	rises := shared < len(key) && (shared == len(w.last) || key[shared] > w.last[shared])
	if !rises {
		return ErrOrder
	}
	if isFull(len(w.out)-w.blockStart+len(w.restarts), len(key)+valueBytes, BlockBytes) {
		w.scratch = pebble.DefaultComparer.Separator(w.scratch[:0], w.last, key)
		if err := w.endDataBlock(w.scratch); err != nil {
			return err
		}
	}
	w.last, w.lastKind = append(w.last[:shared], key[shared:]...), kind
	if w.entries%restartEvery == 0 {
		w.restarts, shared = le.AppendUint32(w.restarts, uint32(len(w.out)-w.blockStart)), 0
	}
	w.out = appendLengths(w.out, shared, len(key)-shared+tagBytes, valueBytes)
	w.out = le.AppendUint64(append(w.out, key[shared:]...), uint64(kind))
	w.filter.add(key)
	w.entries, w.points, w.keyBytes = w.entries+1, w.points+1, w.keyBytes+len(key)+tagBytes
	return nil
}

// isFull is Pebble's rule: a block ends before the entry that would take it past its size, if it has nine tenths of that.
func isFull(size, added, target int) bool {
	const overhead = 4 + 3 + tagBytes
	return size >= target*9/10 && size+added+overhead > target
}

func sharedBytes(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differing := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

func appendLengths(b []byte, shared, own, value int) []byte {
	if shared|own|value < 0x80 {
		return append(b, byte(shared), byte(own), byte(value))
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(shared)), uint64(own)), uint64(value))
}

// endDataBlock is given a short key that is not below the block's last, and is below the next. It may append to that.
func (w *Writer) endDataBlock(separator []byte) error {
	w.out = appendRestarts(w.out, w.restarts)
	if w.blockDeletions > denseDeletions || 2*w.blockDeletedBytes > len(w.out)-w.blockStart {
		w.denseBlocks++
	}
	w.blocks, w.entries, w.restarts, w.blockDeletions, w.blockDeletedBytes = w.blocks+1, 0, w.restarts[:0], 0, 0
	tag := uint64(separatorTag)
	if bytes.Equal(separator, w.last) {
		tag = uint64(w.lastKind)
	}
	var room [2 * binary.MaxVarintLen64]byte
	at := w.endBlock().append(room[:0])
	if isFull(w.index.size(), len(separator)+len(at), IndexBlockBytes) {
		w.partitions, w.index = append(w.partitions, w.index), list{entries: make([]byte, 0, IndexBlockBytes)}
	}
	w.scratch = le.AppendUint64(separator, tag)
	w.index.add(w.scratch, at)
	return w.flush()
}

func appendRestarts(block, restarts []byte) []byte {
	if len(restarts) == 0 {
		return le.AppendUint32(le.AppendUint32(block, 0), 1)
	}
	return le.AppendUint32(append(block, restarts...), uint32(len(restarts)/4))
}

func (w *Writer) endBlock() handle {
	h := handle{w.written + uint64(w.blockStart), uint64(len(w.out) - w.blockStart)}
	w.out = append(w.out, 0)
	w.out = le.AppendUint32(w.out, checksum(w.out[w.blockStart:]))
	w.blockStart = len(w.out)
	return h
}

func (w *Writer) addList(l *list) handle {
	w.out = appendRestarts(append(w.out, l.entries...), l.restarts)
	return w.endBlock()
}

// flush comes between two blocks.
func (w *Writer) flush() error {
	if cap(w.out) < WriteBytes { // most tables are tiny, so only one that has filled a block takes a whole buffer
		buffer, _ := writeBuffers.Get().(*[]byte)
		if buffer == nil {
			buffer = new(make([]byte, 0, WriteBytes+4*BlockBytes))
		}
		w.out = append((*buffer)[:0], w.out...)
	}
	whole := len(w.out) / WriteBytes * WriteBytes
	for chunk := range slices.Chunk(w.out[:whole], WriteBytes) {
		if _, err := w.file.Write(chunk); err != nil {
			return err
		}
	}
	if whole > 0 {
		w.written, w.out = w.written+uint64(whole), w.out[:copy(w.out, w.out[whole:])]
		w.blockStart = len(w.out)
	}
	return nil
}

// Finish writes the rest of the table. It neither syncs nor closes the file.
func (w *Writer) Finish() error {
	if err := w.endDataBlock(pebble.DefaultComparer.Successor(nil, w.last)); err != nil {
		return err
	}
	properties := w.properties()
	properties["rocksdb.data.size"] = number(w.written + uint64(len(w.out)))

	var named list // in the order of their names
	w.out = w.filter.appendTo(w.out, w.GiveTurn)
	filter := w.endBlock()
	named.add([]byte("fullfilter."+filterPolicy.Name()), filter.append(nil))
	properties["rocksdb.filter.size"] = number(filter.length)

	index := w.addIndex(properties)
	var ranges handle
	if w.ranges.count() > 0 {
		ranges = w.addList(&w.ranges)
	}
	var all list
	for _, name := range slices.Sorted(maps.Keys(properties)) {
		all.add([]byte(name), properties[name])
	}
	named.add([]byte("rocksdb.properties"), w.addList(&all).append(nil))
	if w.ranges.count() > 0 {
		named.add([]byte("rocksdb.range_del2"), ranges.append(nil))
	}

	footer := make([]byte, footerBytes)
	index.append(w.addList(&named).append(append(footer[:0], checksumCRC)))
	copy(footer[footerBytes-len(Format+Magic):], Format+Magic)
	w.out = append(w.out, footer...)
	_, err := w.file.Write(w.out)
	if cap(w.out) <= 4*WriteBytes {
		writeBuffers.Put(new(w.out))
	}
	w.out = nil
	return err
}

// addIndex returns where the top index is, or the only one.
func (w *Writer) addIndex(properties map[string][]byte) handle {
	const oneLevel, twoLevels = 0, 2
	top, levels, start := w.index, uint32(oneLevel), len(w.out)
	if len(w.partitions) > 0 {
		top, levels = list{}, twoLevels
		for _, partition := range append(w.partitions, w.index) {
			top.add(partition.lastKey, w.addList(&partition).append(nil))
		}
		properties["rocksdb.index.partitions"], properties["rocksdb.top-level.index.size"] = number(top.count()), number(top.size())
	}
	h := w.addList(&top)
	properties["rocksdb.index.size"], properties["rocksdb.block.based.table.index.type"] = number(len(w.out)-start), le.AppendUint32(nil, levels)
	return h
}

func (w *Writer) properties() map[string][]byte {
	return map[string][]byte{
		"pebble.num.tombstone-dense-blocks":   number(w.denseBlocks),
		"pebble.raw.point-tombstone.key.size": number(w.deletedKeyBytes),
		"rocksdb.comparator":                  []byte(pebble.DefaultComparer.Name),
		"rocksdb.compression":                 []byte("NoCompression"),
		"rocksdb.deleted.keys":                number(w.deletions + w.ranges.count()),
		"rocksdb.filter.policy":               []byte(filterPolicy.Name()),
		"rocksdb.num.data.blocks":             number(w.blocks),
		"rocksdb.num.entries":                 number(w.points + w.ranges.count()),
		"rocksdb.num.range-deletions":         number(w.ranges.count()),
		"rocksdb.raw.key.size":                number(w.keyBytes),
		"rocksdb.raw.value.size":              number(w.valueBytes),
	}
}

func number[N int | uint64](n N) []byte { return binary.AppendUvarint(nil, uint64(n)) }

// A list is a block whose entries share nothing.
type list struct {
	entries, restarts  []byte
	lastKey, lastValue []byte // in entries
}

func (l *list) add(key, value []byte) {
	l.restarts = le.AppendUint32(l.restarts, uint32(len(l.entries)))
	l.entries = append(append(appendLengths(l.entries, 0, len(key), len(value)), key...), value...)
	valueAt := len(l.entries) - len(value)
	l.lastKey, l.lastValue = l.entries[valueAt-len(key):valueAt], l.entries[valueAt:]
}

func (l *list) count() int { return len(l.restarts) / 4 }
func (l *list) size() int  { return len(l.entries) + len(l.restarts) + 4 }
