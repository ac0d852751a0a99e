package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Keys are short strings of two bytes, one of them zero, so that many are the successors of others.
func TestScansThatGoOnFromTheLastSeeEveryChange(t *testing.T) {
	s, rng, model := openSmall(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	anyKey := func() (key string) {
		for range 1 + rng.IntN(5) {
			key += string(rune(rng.IntN(2)))
		}
		return key
	}
	var from, to string
	for step := range 50_000 {
		switch key, n := anyKey(), rng.IntN(200); {
		case n == 0:
			checkpoint(t, s, uint64(step))
		case n < 20:
			s.Put(1, []byte(key), nil)
			model[key] = true
		case n < 40:
			s.Delete(1, []byte(key))
			delete(model, key)
		case n < 55:
			from = key
		case n < 58:
			to = key[1:]
		}
		var got, want string
		keys := slices.Sorted(maps.Keys(model))
		if i, _ := slices.BinarySearch(keys, from); i < len(keys) && (to == "" || keys[i] < to) {
			want = keys[i]
		}
		s.Scan(1, []byte(from), []byte(to), func(key, _ []byte) bool { got = string(key); return false })
		if got != want {
			t.Fatalf("step %d: from %q to %q the first is %q, want %q", step, from, to, got, want)
		}
		if rng.IntN(8) > 0 {
			from = got + "\x00"
		}
	}
}
