package store

import (
	"math"

	"meridian/internal/platform/bulk"
)

// Each file costs about a millisecond: it is made, flushed, ingested, checked and in the end cut out. So a copy of a few MiB
// that needs one round has a single table, with its record in it. The record comes first there, and is known only with the
// last page. So until then the pages wait in memory. See journal/mid-sized-copies.md.

// oneTableShare is the part of IngestBytes, one in this many, up to which one copy's pages wait. All copies together may have IngestBytes.
const oneTableShare = 8

// waitingPages are those that an ingest has taken and has yet to write.
type waitingPages struct {
	pairs [][]byte
	bytes int
}

// untouched reports whether a space's copy has written nothing yet.
func (in *Ingest) untouched() bool {
	return !in.whole && (in.progress.empty() || len(in.waiting.pairs) > 0)
}

// wait keeps a page in memory if its copy may yet fit one table, and reports whether it has.
func (in *Ingest) wait(page Page, until uint64) bool {
	s, w, size := in.store, &in.waiting, len(page.Pairs)
	if !in.untouched() || page.Next == nil || until == math.MaxUint64 || w.bytes+size > s.ingestBytes/oneTableShare {
		return false
	}
	if s.waitingBytes.Add(int64(size)) > int64(s.ingestBytes) {
		s.waitingBytes.Add(-int64(size))
		return false
	}
	w.pairs, w.bytes = append(w.pairs, append(bulk.Take(size)[:0], page.Pairs...)), w.bytes+size
	return true
}

// writeWithWaiting writes the pages that wait, and then one more.
func (in *Ingest) writeWithWaiting(pairs []byte, mayCut bool) error {
	defer in.dropWaiting()
	for _, earlier := range in.waiting.pairs {
		if err := in.write(earlier, mayCut); err != nil {
			return err
		}
	}
	return in.write(pairs, mayCut)
}

func (in *Ingest) dropWaiting() {
	for _, pairs := range in.waiting.pairs {
		bulk.Give(pairs)
	}
	in.store.waitingBytes.Add(-int64(in.waiting.bytes))
	in.waiting = waitingPages{}
}

// writeOneTable writes all of a copy, whose last page this is. Its record has no sum, so a replica that restarts reads it back.
func (in *Ingest) writeOneTable(pairs []byte, p *Progress) error {
	record := *p
	record.HasSum = false
	in.writeRecord(record)
	if err := in.writeWithWaiting(pairs, false); err != nil {
		return err
	}
	p.Sum, in.unlanded = in.unlanded, Sum{}
	return in.table.end()
}
