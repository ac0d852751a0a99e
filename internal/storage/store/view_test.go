package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAViewShowsItsSpaceAsItWas(t *testing.T) {
	const sp, tag = SpaceID(7), 'd'
	s, r := openSmall(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	defer s.Close()
	now, index := map[string]string{}, uint64(0)
	name := func() []byte { return []byte{byte('a' + r.IntN(26)), byte('a' + r.IntN(26))}[:r.IntN(3)] }
	write := func() {
		key := name()
		if s.Set(sp, append([]byte{tag + 1}, key...), nil); r.IntN(3) == 0 {
			s.Unset(sp, append([]byte{tag}, key...))
			delete(now, string(key))
			return
		}
		value := bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(4000))
		s.Set(sp, append([]byte{tag}, key...), value)
		now[string(key)] = string(value)
	}
	var v View
	var broken, fromDisk int
	for range 300 {
		then := maps.Clone(now)
		names := slices.Sorted(maps.Keys(then))
		v.Open(s, sp, tag, 1<<30)
		for range 30 {
			if write(); r.IntN(40) == 0 {
				index++
				checkpoint(t, s, index)
			}
			if v.Broken() {
				broken++
				break
			}
			from, to := name(), name()
			want, present := then[string(from)]
			if got, found := v.Get(from); found != present || string(got) != want {
				t.Fatalf("%q has %d bytes (%v), and had %d (%v)", from, len(got), found, len(want), present)
			}
			i, _ := slices.BinarySearch(names, string(from))
			present = i < len(names) && (len(to) == 0 || names[i] < string(to))
			if key, value, found := v.Next(from, to); found != present || found && (string(key) != names[i] || string(value) != then[names[i]]) {
				t.Fatalf("the first key in [%q, %q) is %q (%v)", from, to, key, found)
			}
		}
		if v.diskEpoch != 0 {
			fromDisk++
		}
		v.Close()
	}
	if broken == 0 || fromDisk <= broken {
		t.Errorf("%d views have left values to the disk, and %d have broken", fromDisk, broken)
	}
}

func TestAViewBreaksRatherThanShowAnotherState(t *testing.T) {
	key := []byte("dk")
	for name, change := range map[string]func(*Store){
		"too many old values": func(s *Store) { s.Set(7, key, nil) },
		"a drop":              func(s *Store) { s.Drop(7) },
		"a drop of ranges":    func(s *Store) { s.DropRanges(7, []Range{{From: []byte("d"), To: []byte("e")}}) },
	} {
		s := openSmall(t, vfs.NewMem())
		s.Set(7, key, make([]byte, 200))
		var v View
		v.Open(s, 7, 'd', 200)
		if s.Set(8, key, nil); v.Broken() {
			t.Fatal("another space has broken the view")
		}
		if change(s); !v.Broken() {
			t.Errorf("a view has outlasted %s", name)
		}
		s.Close()
	}
}
