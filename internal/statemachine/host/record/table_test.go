package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian/internal/storage/store"
)

type number uint64

func (n number) AppendKey(b []byte) []byte   { return fmt.Append(b, uint64(n)) }
func (n number) AppendValue(b []byte) []byte { return n.AppendKey(b) }

// pairs checks the sums that it is given, and notes the order of its changes.
type pairs struct {
	Pairs
	t       *testing.T
	stored  map[string]string
	changes []string
}

func newSpace(t *testing.T) (*Space, *pairs) {
	p := &pairs{t: t, stored: map[string]string{}}
	return &Space{Pairs: p, Scratch: new(Scratch)}, p
}

func (p *pairs) Fetch([][]byte) {}
func (p *pairs) Tracked() bool  { return false }

func (p *pairs) Erase(key []byte, old store.Sum) {
	var want store.Sum
	if value, ok := p.stored[string(key)]; ok {
		want = store.SumOf(key, []byte(value))
	}
	if old != want {
		p.t.Fatalf("the key %s is said to have the sum %v, and has %v", key, old, want)
	}
	delete(p.stored, string(key))
	p.changes = append(p.changes, string(key))
}

func (p *pairs) Write(key, value []byte, old store.Sum) store.Sum {
	p.Erase(key, old)
	p.stored[string(key)] = string(value)
	return store.SumOf(key, value)
}

func (p *pairs) expect(want map[number]number, all func(func(number, *number) bool)) {
	p.t.Helper()
	texts := map[string]string{}
	for key, value := range want {
		texts[fmt.Sprint(key)] = fmt.Sprint(value)
	}
	if !maps.Equal(p.stored, texts) || !maps.EqualFunc(maps.Collect(all), want, func(a *number, b number) bool { return *a == b }) {
		p.t.Fatal("the records differ from those that were put in")
	}
}

func TestATableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	var got Table[number, number]
	space, stored := newSpace(t)
	got.Init(space)
	want, rng := map[number]number{}, rand.New(rand.NewPCG(1, 1))
	for step := range number(200_000) {
		key, filling := number(rng.IntN(3000)), step/25_000%2 == 0
		if value, ok := got.Get(key); value != want[key] || ok != (value != 0) || got.Len() != len(want) {
			t.Fatalf("step %d: key %d has %v, want %d", step, key, value, want[key])
		}
		if filling && rng.IntN(4) > 0 {
			*got.Edit(key), want[key] = step+1, step+1
		} else {
			got.Remove(key)
			delete(want, key)
		}
		if step%5000 == 0 {
			got.Save()
			stored.expect(want, got.All)
		}
	}
	if len(got.rows.slots) > 256 {
		t.Errorf("%d keys are left in %d slots", got.Len(), len(got.rows.slots))
	}
}

// Some records stay for many rounds of the ring.
func TestARingWritesWhatATableDoesInTheSameOrder(t *testing.T) {
	var ring Ring[number, number]
	var table Table[number, number]
	ringSpace, ofRing := newSpace(t)
	tableSpace, ofTable := newSpace(t)
	ring.Init(ringSpace)
	table.Init(tableSpace)
	want, rng := map[number]number{}, rand.New(rand.NewPCG(2, 2))
	var live []number
	var latest number
	for step := range number(100_000) {
		if filling := step/5000%2 == 0; len(live) == 0 || filling && rng.IntN(3) > 0 || rng.IntN(8) == 0 {
			latest++
			*ring.Add(latest), *table.Edit(latest), want[latest], live = step, step, step, append(live, latest)
		} else if i := len(live) - 1 - rng.IntN(1+rng.IntN(len(live))); *ring.Find(live[i]) != want[live[i]] {
			t.Fatalf("step %d: number %d has another value", step, live[i])
		} else if key := live[i]; rng.IntN(8) == 0 {
			*ring.Edit(key), *table.Edit(key), want[key] = step, step, step
		} else {
			ring.Remove(key)
			table.Remove(key)
			delete(want, key)
			if live = slices.Delete(live, i, i+1); ring.Find(key) != nil {
				t.Fatalf("step %d: number %d is still there", step, key)
			}
		}
		if ring.Len() != len(want) || ringSpace.Unsaved != tableSpace.Unsaved || len(ring.recent) > max(256, 16*len(want)) {
			t.Fatalf("step %d: %d records in %d slots, want %d", step, ring.Len(), len(ring.recent), len(want))
		}
		if rng.IntN(700) == 0 {
			ring.Save()
			table.Save()
			ofRing.expect(want, ring.All)
		}
	}
	if !slices.Equal(ofRing.changes, ofTable.changes) {
		t.Error("the ring made other changes to the store")
	}
}
