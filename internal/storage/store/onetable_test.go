package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testIngestBytes = 64 << 20

// addPages adds pages of 1 MiB to a copy that needs one round, and returns their sum.
func addPages(t *testing.T, in *Ingest, pages int, last bool) (sum Sum) {
	const pairsInAPage = 16
	key := func(n int) []byte { return fmt.Appendf(nil, "k%06d", n) }
	value := make([]byte, 1<<20/pairsInAPage-16)
	for i := range pages {
		page := Page{Index: 5, Next: key((i + 1) * pairsInAPage)}
		for n := i * pairsInAPage; n < (i+1)*pairsInAPage; n++ {
			value[0] = byte(n)
			page.Pairs, sum = AppendPair(page.Pairs, key(n), value), sum.Plus(SumOf(key(n), value))
		}
		if last && i == pages-1 {
			page.Next = nil
		}
		must(t, in.Add(page, 5))
		clear(page.Pairs) // its memory is used again
	}
	return sum
}

func TestAMidSizedCopyHasOneTable(t *testing.T) {
	const most = testIngestBytes / oneTableShare >> 20
	for _, pages := range []int{1, 3, most + 1, most + 2} {
		s, err := Open(vfs.NewMem(), "store", Options{IngestBytes: testIngestBytes})
		must(t, err)
		defer s.Close()
		in, err := s.Ingest(1)
		must(t, err)
		in.KeepSum()
		want := addPages(t, in, pages, true)
		snapshot, err := s.PinSpace(1)
		must(t, err)
		if one := len(snapshot.runs) == 1; one != (pages <= most+1) {
			t.Errorf("%d pages have %d tables", pages, len(snapshot.runs))
		}
		read, _, err := snapshot.Sum(1, nil, math.MaxInt, nil)
		if must(t, err); read != want || in.Progress().Sum != want {
			t.Errorf("%d pages with the sum %v were written as %v, and read as %v", pages, want, in.Progress().Sum, read)
		}
		if p, err := s.Arrived(1); err != nil || !p.Covers(5) || p.HasSum && p.Sum != want {
			t.Errorf("%d pages have the record %+v: %v", pages, p, err)
		}
	}
}

func TestThePagesThatWaitAreBoundedAndGivenBack(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{IngestBytes: testIngestBytes})
	must(t, err)
	defer s.Close()
	var ingests []*Ingest
	for sp := range SpaceID(2 * oneTableShare) {
		in, err := s.Ingest(sp + 1)
		must(t, err)
		addPages(t, in, 6, false)
		ingests = append(ingests, in)
	}
	if bytes := s.waitingBytes.Load(); bytes == 0 || bytes > testIngestBytes {
		t.Errorf("%d bytes wait", bytes)
	}
	must(t, ingests[0].StartOver())
	want := addPages(t, ingests[0], 2, true)
	snapshot, err := s.PinSpace(1)
	must(t, err)
	if read, _, err := snapshot.Sum(1, nil, math.MaxInt, nil); err != nil || read != want {
		t.Errorf("a copy that began again has %v, not %v: %v", read, want, err)
	}
	for _, in := range ingests {
		in.Close()
	}
	if bytes := s.waitingBytes.Load(); bytes != 0 {
		t.Errorf("%d bytes still wait", bytes)
	}
}
