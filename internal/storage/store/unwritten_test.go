package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The records are set aside while a checkpoint may be running, and read after more writes, before or after that has landed.
func TestUnwrittenRecordsOverTheDiskGiveTheSpaceAsItWas(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 2))
		s, now := openSmall(t, vfs.NewMem()), map[string]string{}
		s.Track([]Tracked{{Space: trackedSpace, KeepBytes: math.MaxInt64}})
		write := func() {
			for range rng.IntN(300) {
				key := fmt.Sprint(rng.IntN(200))
				if rng.IntN(3) == 0 {
					delete(now, key)
					s.Unset(trackedSpace, []byte(key))
				} else {
					now[key] = strings.Repeat(fmt.Sprint(rng.IntN(10)), rng.IntN(100))
					s.Set(trackedSpace, []byte(key), []byte(now[key]))
				}
			}
		}
		write()
		checkpoint(t, s, 1)
		first := maps.Clone(now)
		write()
		running := s.Cut(2, nil)
		write()
		u, want := s.Unwritten(trackedSpace, 1, 3, math.MaxInt64), maps.Clone(now)
		if write(); seed%2 == 0 {
			must(t, running.Write())
			s.Finish(running)
		}
		for ofChanges, got := range map[bool]map[string]string{false: {}, true: first} {
			pager := Pager{Store: s, Unwritten: u}
			for from, more := []byte(nil), true; more; more = from != nil {
				page, err := pager.ReadStripe(trackedSpace, from, nil, 700)
				if ofChanges {
					page, err = s.ReadChanges(trackedSpace, 1, 0, from, nil, 700)
					page = u.Over(page, from, nil, 700)
				}
				must(t, err)
				must(t, eachInOrder(page.Pairs, func(key, value []byte, present bool) error {
					if got[string(key)] = string(value); !present && ofChanges {
						delete(got, string(key))
					}
					return nil
				}))
				if from = page.Next; page.Index != 3 || len(page.Pairs) > 900 {
					t.Fatalf("seed %d: a page of index %d has %d bytes", seed, page.Index, len(page.Pairs))
				}
			}
			if pager.Close(); !maps.Equal(got, want) {
				t.Fatalf("seed %d, by changes %v: the copy has %d pairs, the source had %d, or they differ", seed, ofChanges, len(got), len(want))
			}
		}
	}
}

func TestTooManyUnwrittenRecordsAreLeftToACheckpoint(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	s.Set(1, []byte("a"), make([]byte, 100))
	s.Set(2, []byte("a"), nil)
	s.DropRanges(2, []Range{{[]byte("a"), []byte("b")}})
	if s.Unwritten(1, 0, 1, 50) != nil || s.Unwritten(2, 0, 1, 50) != nil || s.Unwritten(1, 0, 1, 200) == nil {
		t.Error("the wrong records were set aside")
	}
}

// S1300: the disk has nothing beyond the stripe.
func TestUnwrittenRecordsDoNotCarryAPageBeyondItsStripe(t *testing.T) {
	s, end := openSmall(t, vfs.NewMem()), []byte("m")
	for _, key := range []string{"a", "x", "y", "z"} {
		s.Set(1, []byte(key), make([]byte, 100))
	}
	u := s.Unwritten(1, 0, 1, math.MaxInt64)
	first, err := (&Pager{Store: s, Unwritten: u}).ReadStripe(1, nil, end, 250)
	must(t, err)
	for _, page := range []Page{first, u.Over(Page{}, nil, end, 250)} {
		if string(page.Next) != "m" || len(page.Pairs) > 150 {
			t.Errorf("the page has %d bytes, and the next begins at %q", len(page.Pairs), page.Next)
		}
	}
}

func TestOnlyALargeUnwrittenTakesTheMemoryThatIsReady(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	s.Set(1, []byte("k"), make([]byte, 10))
	s.Set(2, []byte("k"), make([]byte, 1000))
	s.ExpectUnwritten(4000)
	for _, c := range []struct {
		space SpaceID
		takes bool
	}{{1, false}, {2, true}, {2, false}} {
		if u := s.Unwritten(c.space, 0, 1, 4000); cap(u.encoded) == 4000 != c.takes {
			t.Errorf("%+v: its memory has %d bytes", c, cap(u.encoded))
		}
	}
}

// The latest changes, by which UnwrittenBytes goes, are far smaller than the others.
func TestAnUnwrittenIsCopiedOnce(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	for n := range 100 {
		s.Set(1, fmt.Append(nil, n), make([]byte, max(0, 60-n)*4))
	}
	if made := testing.AllocsPerRun(1, func() { s.Unwritten(1, 0, 1, math.MaxInt64) }); made > 2 {
		t.Errorf("it took memory %v times", made)
	}
}
