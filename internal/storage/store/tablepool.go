package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// keptTables is how many tables a lasting snapshot keeps open. Each of its pages reads a little from every recent checkpoint's.
const keptTables = 32

// A tablePool opens tables for bulk reads, and keeps the last few open. One goroutine at a time may use it.
type tablePool struct {
	fs      vfs.FS
	options sstable.ReaderOptions
	keep    int
	idle    []idleTable // oldest first
}

type idleTable struct {
	path   string
	reader *sstable.Reader
}

func (p *tablePool) get(path string) (*sstable.Reader, error) {
	i := slices.IndexFunc(p.idle, func(t idleTable) bool { return t.path == path })
	if i < 0 {
		return openTable(p.fs, path, p.options)
	}
	reader := p.idle[i].reader
	p.idle = slices.Delete(p.idle, i, i+1)
	return reader, nil
}

func (p *tablePool) put(path string, reader *sstable.Reader) {
	p.idle = append(p.idle, idleTable{path, reader})
	p.trim(p.keep)
}

// trim closes all but the newest tables. It has no errors to report: the files were only read.
func (p *tablePool) trim(keep int) {
	for len(p.idle) > keep {
		_ = p.idle[0].reader.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}
