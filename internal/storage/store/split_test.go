package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Replicas that have fetched a stripe from different senders must come to ask for the same stripes again.
func TestAlignedStripesFromDifferentKeysSoonEndTogether(t *testing.T) {
	const keys, valueBytes = 16_000, 4 << 10
	for name, keyOf := range map[string]func(n int) []byte{
		"binary":  func(n int) []byte { return be.AppendUint32([]byte("k"), uint32(n)) },
		"decimal": func(n int) []byte { return fmt.Appendf(nil, "accounts/by-number/%06d", n) },
	} {
		s, err := Open(vfs.NewMem(), "store", Options{})
		must(t, err)
		defer s.Close()
		for n := range keys {
			s.Set(1, keyOf(n), make([]byte, valueBytes))
		}
		checkpoint(t, s, 1)
		for _, size := range []int{estimateAbove / 4, estimateAbove + 1} {
			reached := map[string]bool{}
			for _, first := range []int{0, 77, 333, 801, 960, 1499} {
				own, splitter := 0, Splitter{Store: s, Aligned: true}
				for from := keyOf(first); from != nil && !reached[string(from)]; own++ {
					end, err := splitter.SplitKey(1, from, size)
					must(t, err)
					page, err := (&Pager{Store: s}).ReadStripe(1, from, end, 1<<30)
					must(t, err)
					if got := len(page.Pairs); got > size*3/2 || end != nil && got < size/(leastStripeShare+1) {
						t.Fatalf("%s keys: the stripe from %q to %q has %d bytes, not about %d", name, from, end, got, size)
					}
					reached[string(from)], from = true, end
				}
				if first != 0 && own > 4 {
					t.Errorf("%s keys, stripes of %d bytes: from key %d on, %d stripes were no other's", name, size, first, own)
				}
			}
		}
	}
}

func TestStripesCoverASpaceInPiecesOfAboutTheirSize(t *testing.T) {
	const keys, valueBytes = 8_000, 4 << 10
	for name, keyOf := range map[string]func(n int) []byte{
		"binary":           func(n int) []byte { return benchKey(nil, n) },
		"decimal":          func(n int) []byte { return fmt.Appendf(nil, "accounts/by-number/%d", n) },
		"of high bytes":    func(n int) []byte { return []byte{0xff, 0xff, byte(0xe0 + n>>8), byte(n), 0xff} },
		"in two far parts": func(n int) []byte { return fmt.Appendf(nil, "%c%07d", "Az"[n%2], n) },
	} {
		s, err := Open(vfs.NewMem(), "store", Options{})
		must(t, err)
		defer s.Close()
		for n := range keys {
			s.Set(1, keyOf(n), make([]byte, valueBytes))
		}
		s.Set(2, []byte("a neighbour's"), make([]byte, valueBytes))
		checkpoint(t, s, 1)
		for _, size := range []int{estimateAbove / 4, estimateAbove + 1} {
			read, splitter := 0, Splitter{Store: s}
			for from, more := []byte(nil), true; more; {
				end, err := splitter.SplitKey(1, from, size)
				must(t, err)
				page, err := (&Pager{Store: s}).ReadStripe(1, from, end, 1<<30)
				must(t, err)
				if got := len(page.Pairs); got > size*3/2 || end != nil && got < size/2 || !bytes.Equal(page.Next, end) {
					t.Fatalf("%s keys: the stripe from %q to %q has %d bytes, not about %d, and is followed by %q", name, from, end, got, size, page.Next)
				}
				must(t, EachPair(page.Pairs, func(_, _ []byte) error { read++; return nil }))
				from, more = end, end != nil
			}
			if read != keys {
				t.Errorf("%s keys: stripes of %d bytes have %d keys, not %d", name, size, read, keys)
			}
		}
	}
}
