package disk

import (
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/store"
)

const (
	// With more cores than this, a call finds a free one while a copy is read or written.
	fewCores = 2
	// Go would take the processor away after this long anyway.
	longestStint = 10 * time.Millisecond
)

// A stint makes a copy's reader or writer rest, as any table's writer does. A rest is long if calls keep the core busy. The next stint is then
// as long, so that a copy which is to relieve a full group still gets half of the core.
type stint struct {
	endsAt time.Time
}

func (s *stint) restIfOver() {
	now := time.Now()
	if now.Before(s.endsAt) {
		return
	}
	if !s.endsAt.IsZero() && runtime.GOMAXPROCS(0) <= fewCores {
		time.Sleep(tableRest)
	}
	s.endsAt = time.Now().Add(min(max(time.Since(now), tableStint), longestStint))
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, store.BulkRead) {
		return f, err
	}
	return &bulkReader{File: f}, nil
}

type bulkReader struct {
	vfs.File
	stint stint
}

func (r *bulkReader) ReadAt(p []byte, offset int64) (int, error) {
	r.stint.restIfOver()
	return r.File.ReadAt(p, offset)
}
