package host

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestATableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	var got table[int, int]
	want, rng := map[int]int{}, rand.New(rand.NewPCG(1, 1))
	for step := range 200_000 {
		key, filling := rng.IntN(3000), step/25_000%2 == 0
		if r := got.find(key); r == nil && want[key] != 0 || r != nil && r.value != want[key] {
			t.Fatalf("step %d: key %d has %v, want %d", step, key, r, want[key])
		}
		if filling && rng.IntN(4) > 0 {
			got.claim(key).value, want[key] = step+1, step+1
		} else if got.delete(key).value != want[key] {
			t.Fatalf("step %d: deleting key %d gave another value", step, key)
		} else {
			delete(want, key)
		}
		if step%5000 == 0 && (got.count != len(want) || !maps.Equal(maps.Collect(got.all), want)) {
			t.Fatalf("step %d: the table's contents differ", step)
		}
	}
	if len(got.slots) > 256 {
		t.Errorf("%d keys are left in %d slots", got.count, len(got.slots))
	}
}
