package store

import (
	"cmp"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const readAheadBytes = 64 << 10

var readAheadBuffers = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// A readAhead file makes one system call for many blocks, once a compaction reads them in order. It also gives calls their turns,
// since a compaction writes nothing while it passes through what has been dropped. No other reader waits for a compaction's block.
type readAhead struct {
	vfs.File
	turns      turns
	buffer     *[readAheadBytes]byte
	start, end int64 // of what the buffer holds
	next       int64 // the end of the last read
}

func (f *readAhead) ReadAt(p []byte, offset int64) (int, error) {
	inOrder, end := offset == f.next, offset+int64(len(p))
	if f.next = end; offset < f.start || end > f.end {
		if f.turns.yield(); !inOrder || len(p) > readAheadBytes/4 {
			return f.File.ReadAt(p, offset)
		}
		if f.buffer == nil {
			f.buffer = readAheadBuffers.Get().(*[readAheadBytes]byte)
		}
		n, err := f.File.ReadAt(f.buffer[:], offset)
		if f.start, f.end = offset, offset+int64(n); n < len(p) {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return copy(p, f.buffer[offset-f.start:]), nil
}

func (f *readAhead) Close() error {
	if f.buffer != nil {
		readAheadBuffers.Put(f.buffer)
		f.buffer, f.start, f.end = nil, 0, 0
	}
	return f.File.Close()
}
