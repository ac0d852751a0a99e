package store

import (
	"errors"
	"maps"
	"slices"
	"testing"
)

func TestADuplicateOutlastsTheCheckpointThatOverwritesItsCopy(t *testing.T) {
	s, _ := openRanked(t)
	fetch(t, s, 2, sourceStore(t))
	want := pairsAt(20)
	keys := slices.Sorted(maps.Keys(want))
	var changes []byte
	for _, key := range []string{"\x00", keys[1], keys[2] + "a", "\xff\xff"} {
		changes, want[key] = AppendChange(changes, []byte(key), []byte("new"), true), "new"
	}
	delete(want, keys[3])
	d := &Duplicate{From: 2, To: 3, At: 5, Changes: [][]byte{changes, AppendChange(nil, []byte(keys[3]), nil, false)}, Index: 9}
	read := func(from []byte) (Page, error) { return s.ReadDuplicate(d, from, 100) }
	if !maps.Equal(readAll(t, read), want) {
		t.Fatal("the duplicate is not the copy with its changes")
	}

	always := func() bool { return true }
	if err := s.Keep(d, always); !errors.Is(err, ErrUnkept) || isDone(t, s, 3) {
		t.Fatalf("a duplicate with the wrong sum was kept: %v", err)
	}
	for key, value := range want {
		d.Sum = d.Sum.Plus(SumOf([]byte(key), []byte(value)))
	}
	must(t, s.Keep(d, always))
	s.Own(2)
	s.Set(2, []byte(keys[0]), []byte("later"))
	checkpoint(t, s, 5)
	if _, err := read(nil); !errors.Is(err, ErrUnkept) {
		t.Fatalf("an overwritten copy was read as the duplicate: %v", err)
	}
	if !isDone(t, s, 3) || !maps.Equal(readAll(t, space(s, 3)), want) {
		t.Fatal("the duplicate was not kept")
	}
}
