package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

// BenchmarkCopy times what a destination does with 256 MiB: the first round, a round that changes one key in a hundred, and a scrub.
func BenchmarkCopy(b *testing.B) {
	const stateBytes, sparse = 256 << 20, 100
	for _, valueBytes := range []int{32, 400, 2048, 128 << 10} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			keys, value := stateBytes/(valueBytes+12), make([]byte, valueBytes)
			var first, later, scrub time.Duration
			for b.Loop() {
				s, err := Open(vfs.Default, b.TempDir(), Options{})
				must(b, err)
				in, err := s.Ingest(1)
				must(b, err)
				in.KeepSum()
				round := func(index uint64, step int) (took time.Duration) {
					var pairs, key []byte
					for n := 0; n < keys; {
						for pairs = pairs[:0]; n < keys && len(pairs) < 1<<20; n += step {
							key = benchKey(key, n)
							pairs = AppendPair(pairs, key, value)
						}
						page, began := Page{Pairs: pairs, Index: index}, time.Now()
						if n < keys {
							page.Next = benchKey(nil, n)
						}
						must(b, in.Add(page, 2))
						took += time.Since(began)
					}
					return took
				}
				first += round(1, 1)
				later += round(2, sparse)
				began := time.Now()
				_, err = (&Scrub{Store: s, Space: 1}).Step(math.MaxInt64)
				scrub += time.Since(began)
				must(b, err)
				must(b, s.Close())
			}
			b.ReportMetric(first.Seconds()*4/float64(b.N), "s/GiB-first")
			b.ReportMetric(float64(later.Microseconds())/float64(b.N*keys/sparse), "µs/changed-key")
			b.ReportMetric(scrub.Seconds()*4/float64(b.N), "s/GiB-scrub")
		})
	}
}

func TestACopyThatIsDroppedDoesNotKeepOthersFromLanding(t *testing.T) {
	fs := crashfs.New()
	s := openSmall(t, fs)
	var ingests []*Ingest
	for sp := range SpaceID(3) {
		in, err := s.Ingest(sp + 1)
		must(t, err)
		defer in.Close()
		must(t, in.Hold(Page{Pairs: AppendPair(nil, []byte("k"), []byte("v")), Index: 5}, 5))
		ingests = append(ingests, in)
	}
	if p, err := s.Arrived(1); p.Done || err != nil {
		t.Fatalf("a copy is done before it has landed: %v", err)
	}
	s.Drop(2)
	if errs := s.Land(ingests...); errs[0] != nil || errs[1] != ErrDropped || errs[2] != nil {
		t.Fatal(errs)
	}
	s = openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for sp := range SpaceID(3) {
		p, err := s.Arrived(sp + 1)
		if must(t, err); p.Done != (sp != 1) || p.Done != (readAll(t, space(s, sp+1))["k"] == "v") {
			t.Errorf("space %d has %+v", sp+1, p)
		}
	}
}

func TestALongCopyLandsSeveralTablesAtOnceAndLosesAtMostAFifth(t *testing.T) {
	const tableBytes, tables = 16 << 10, 200
	turns := 0
	s, err := Open(vfs.NewMem(), "store", Options{IngestBytes: tableBytes, GiveTurn: func() { turns++ }})
	must(t, err)
	defer s.Close()
	in, err := s.Ingest(1)
	must(t, err)
	defer in.Close()
	in.KeepSum()
	var want Sum
	for n, value := 0, make([]byte, 20); !in.Progress().Done; {
		page := Page{Index: 1}
		for len(page.Pairs) < tableBytes {
			page.Pairs, want = AppendPair(page.Pairs, benchKey(nil, n), value), want.Plus(SumOf(benchKey(nil, n), value))
			n++
		}
		if in.Progress().Bytes < tables*tableBytes {
			page.Next = benchKey(nil, n)
		}
		must(t, in.Add(page, 1))
		landed, err := s.Arrived(1)
		if must(t, err); landed.Bytes < in.Progress().Bytes*4/5-tableBytes {
			t.Fatalf("of %d bytes, only %d have landed", in.Progress().Bytes, landed.Bytes)
		}
	}
	runs, err := s.listRuns(dataRange(1, nil))
	if must(t, err); len(runs) < tables || s.ingests.Load() > tables/4 || in.Progress().Sum != want {
		t.Errorf("%d tables have landed in %d steps, with the sum %v and not %v", len(runs), s.ingests.Load(), in.Progress().Sum, want)
	}
	if turns < tables {
		t.Errorf("calls have had %d turns in %d pages", turns, tables)
	}
}
