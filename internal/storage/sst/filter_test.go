package sst

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestAFilterIsTheOneThatPebbleWouldBuild(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, keys := range []int{0, 1, 2, 51, 52, 103, 2047, 2048, 2049, 4096, 100_000} {
		var ours filter
		theirs := filterPolicy.NewWriter(pebble.TableFilter)
		for n := range keys {
			key := make([]byte, n%23)
			_, _ = random.Read(key)
			for range 1 + n%7/6 { // some hashes come twice in a row
				ours.add(key)
				theirs.AddKey(key)
			}
		}
		used := func() []byte { return bytes.Repeat([]byte{0xff}, 4<<10)[:3] }
		if !bytes.Equal(ours.appendTo(used(), nil), theirs.Finish(used())) {
			t.Errorf("the filters of %d keys differ", keys)
		}
	}
}

func TestALargeFilterIsBuiltInTurns(t *testing.T) {
	const keys = 100_000
	w, turns := NewWriter(io.Discard), 0
	w.GiveTurn = func() { turns++ }
	for n := range keys {
		must(t, w.Delete([]byte{byte(n >> 16), byte(n >> 8), byte(n)}))
	}
	if must(t, w.Finish()); turns < keys/len(hashBlock{})-1 {
		t.Errorf("it gave %d turns", turns)
	}
}
