package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

// overlay unpacks a backup over a store that is closed.
func overlay(t *testing.T, fs, backup vfs.FS) {
	names, err := backup.List("store")
	must(t, err)
	for _, name := range names {
		writeFile(t, fs, "store/"+name, readFile(t, backup, "store/"+name))
	}
}

// ownedWithAName returns a store whose space 2 is owned, and has got back the name that it had as a copy, and its last table.
func ownedWithAName(t *testing.T) (fs *crashfs.FS, table string) {
	fs = crashfs.New()
	s := openSmall(t, fs)
	fetch(t, s, 2, sourceStore(t))
	must(t, s.Close())
	backup := fs.CrashClone(vfs.CrashCloneCfg{})
	s = openSmall(t, fs)
	s.Own(2)
	checkpoint(t, s, 1)
	runs, err := s.listRuns(dataRange(2, nil))
	must(t, errors.Join(err, s.Close()))
	overlay(t, fs, backup)
	return fs, runs[len(runs)-1].path
}

// L240
func TestAnOwnedSpaceIsNotErasedForAName(t *testing.T) {
	fs, _ := ownedWithAName(t)
	s := openSmall(t, fs)
	if !maps.Equal(readAll(t, space(s, 2)), pairsAt(20)) || s.copies.has(2) {
		t.Fatal("the pairs are gone, or the name is not")
	}
}

// L240: its damage is that of the whole state, which is set aside as it is.
func TestARepairErasesNoOwnedSpaceForAName(t *testing.T) {
	fs, table := ownedWithAName(t)
	ruin(t, fs, table)
	if erased, err := repair(fs); err != nil || len(erased) > 0 {
		t.Fatalf("erased %v (%v)", erased, err)
	}
}

// L242: the two stores do the same with other values, so their tables have the same sizes.
func TestABackupOfAnotherBranchDoesNotMixWithTheStore(t *testing.T) {
	live := func(fs vfs.FS, index uint64, spaces ...SpaceID) {
		s := openSmall(t, fs)
		for _, sp := range spaces {
			s.Set(sp, []byte("key"), fmt.Append(nil, index))
		}
		checkpoint(t, s, index)
		must(t, s.Close())
	}
	for name, common := range map[string]int{"begun again": 0, "rolled back": 1} {
		t.Run(name, func(t *testing.T) {
			fs := crashfs.New()
			for range common {
				live(fs, 1, 3)
			}
			backup := fs.CrashClone(vfs.CrashCloneCfg{})
			live(backup, 2, 1)
			live(fs, 3, 1)
			live(fs, 4, 2)
			overlay(t, fs, backup)
			s := openSmall(t, fs)
			index, _, err := s.Saved()
			if value, _ := s.Get(1, []byte("key")); err != nil || index != 4 || string(value) != "3" {
				t.Fatalf("at index %d the key has the value of index %s (%v)", index, value, err)
			}
		})
	}
}

// claiming returns a store with the spaces 1 to 3, whose checkpoint has their totals from before a change.
func claiming(t *testing.T, change func(*Store)) *Store {
	s := openSmall(t, vfs.NewMem())
	var totals []Total
	for _, sp := range []SpaceID{3, 1, 2} {
		var sum Sum
		for k, v := range pairsAt(2) {
			sum = sum.Plus(s.Put(sp, []byte(k), []byte(v)))
		}
		totals = append(totals, Total{sp, sum})
	}
	s.Set(0, []byte("has no total"), nil)
	change(s)
	c := s.Cut(1, [][]byte{[]byte("state")})
	c.Claim(totals)
	must(t, c.Write())
	s.Finish(c)
	return s
}

// L241: whatever comes between two pages, a restore ends if and only if the state adds up.
func TestARestoreTakesOnlyAStateThatAddsUp(t *testing.T) {
	changes := map[string]func(*Store){
		"sound":             func(*Store) {},
		"a value changed":   func(s *Store) { s.Set(2, []byte("7"), bytes.Repeat([]byte("3"), 100)) },
		"a pair too many":   func(s *Store) { s.Set(3, []byte("z"), nil) },
		"first space gone":  func(s *Store) { s.Drop(1) },
		"last space gone":   func(s *Store) { s.Drop(3) },
		"all of them gone":  func(s *Store) { s.Drop(1); s.Drop(2); s.Drop(3) },
		"a pair is missing": func(s *Store) { s.Unset(1, []byte("9")) },
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			snapshot, err := claiming(t, change).Pin()
			must(t, err)
			var last []byte
			pages := func(from []byte) (Page, error) {
				if last = from; from == nil || from[0] == tagSaved {
					return snapshot.ReadPage(from, 1)
				}
				return snapshot.ReadPage(from, 1500)
			}
			for step := range 3 * 16 {
				s := openSmall(t, vfs.NewMem())
				s.ingestBytes = 1
				in, err := s.Restore(ImageID{Pin: 1})
				must(t, err)
				if err = pump(in, 1+step/3, pages); err == nil && !in.Progress().Done {
					switch step % 3 {
					case 0:
						in.Close()
						in, err = s.Restore(ImageID{Pin: 1})
					case 1:
						err = in.ContinueWith(ImageID{Pin: 2}, ResumeKey(in.Progress().Next, func(SpaceID) bool { return true }))
					case 2:
						err = in.ContinueWith(ImageID{Pin: 2}, last)
					}
					must(t, err)
					err = pump(in, -1, pages)
				}
				_, state, _ := s.Saved()
				_, unfinished := s.Restoring()
				if wrong := name != "sound"; errors.Is(err, ErrWrongState) != wrong || unfinished != wrong || (string(state) == "state") == wrong || s.Err() != nil {
					t.Fatalf("step %d: %v, unfinished: %t, state %q, the store: %v", step, err, unfinished, state, s.Err())
				}
				in.Close()
				must(t, s.Close())
			}
		})
	}
}
