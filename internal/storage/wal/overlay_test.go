package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
	"meridian/internal/testing/crashfs"
)

// L243: a log is rolled back and goes on, and then a backup of the branch that it has left is unpacked over it.
func TestFramesOfTwoBranchesAreNeverOneLog(t *testing.T) {
	grow := func(fs vfs.FS, term uint64, entries int) view {
		l := openSmall(t, fs)
		defer l.Close()
		for range entries {
			l.Append([]Entry{{Index: l.Last() + 1, Term: term, Data: make([]byte, 100)}})
			state := State{Term: term, Commit: 1}
			if entries > 4 {
				state.Commit = l.Last()
			}
			l.SetState(state)
			must(t, l.Pending().Flush())
		}
		return look(t, l)
	}
	for name, terms := range map[string][2]uint64{"an earlier term": {2, 3}, "a later term": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			fs := crashfs.New()
			grow(fs, 1, 1)
			backup := crash(fs)
			left, taken := grow(backup, terms[0], 4), grow(fs, terms[1], 12) // four fill a segment
			unpack(t, backup, fs)

			l, early := openEarly(t, fs, 0, 100)
			defer l.Close()
			got := look(t, l)
			if !l.Damaged() || !slices.EqualFunc(got.entries, left.entries, sameEntry) || got.state.Commit != 1 || got.state.Term != 3 {
				t.Errorf("the log is %v (damaged: %t), of %v and %v", got, l.Damaged(), left, taken)
			}
			if !slices.EqualFunc(early, taken.entries[:len(early)], sameEntry) {
				t.Errorf("%d entries were replayed, not all of them committed", len(early))
			}
		})
	}
}

// unpack copies a backup's files over a log.
func unpack(t *testing.T, backup, fs vfs.FS) {
	names, err := backup.List(testDir)
	must(t, err)
	for _, name := range names {
		contents, err := (&disk{fs: backup, dir: testDir}).readFile(name)
		must(t, err)
		must(t, (&disk{fs: fs, dir: testDir}).writeFile(name, contents))
	}
	must(t, durable.SyncDir(fs, testDir))
}

// L280: a segment of the branch that was left begins below the chain, and ends above it.
func TestASegmentOfAnotherBranchLeavesNoTrap(t *testing.T) {
	open := func(fs vfs.FS) *Log {
		l, err := Open(fs, testDir, Options{SegmentBytes: 8 << 10})
		must(t, err)
		t.Cleanup(func() { l.Close() })
		return l
	}
	fs := crashfs.New()
	extend(t, open(fs), 1)
	backup, fs := crash(fs), crash(fs)
	left := open(backup)
	must(t, left.Prepare())
	extend(t, left, 30)

	l := open(fs)
	for range 4 {
		l.Append([]Entry{entry(l.Last()+1, 5<<10)})
		l.Truncate(l.Last() - 1)
		must(t, l.Pending().Flush())
	}
	for l.NeedsSpare() {
		must(t, l.Prepare())
	}
	want := look(t, l)
	contents, err := left.disk.readFile(left.tail.name)
	must(t, err)
	must(t, l.disk.writeFile("00000099.segment", contents)) // under a name that the chain doesn't use
	must(t, durable.SyncDir(fs, testDir))

	for restart := range 8 {
		fs = crash(fs)
		l = open(fs)
		if got := look(t, l); l.Damaged() || !got.equal(want) {
			t.Fatalf("at restart %d the log is %v (damaged: %t), want %v", restart, got, l.Damaged(), want)
		}
		extend(t, l, 1)
		want = look(t, l)
	}
}

// L281: the newest frame, which gives the base, is of one branch, and the frames that can be followed are of the other.
func TestABaseIsNotJoinedToEntriesOfAnotherBranch(t *testing.T) {
	// Each frame gets a file of its own, so both branches give the same name to frames of the same number.
	open := func(t *testing.T, fs vfs.FS) *Log {
		l, err := Open(fs, testDir, Options{SegmentBytes: 1})
		must(t, err)
		t.Cleanup(func() { l.Close() })
		return l
	}
	write := func(t *testing.T, l *Log, first, last, term, commit uint64) {
		for i := first; i <= last; i++ {
			l.Append([]Entry{{Index: i, Term: term}})
		}
		l.SetState(State{Term: term, Commit: commit})
		must(t, l.Pending().Flush())
	}
	// check truncates the longer branch up to entry 4, and unpacks the other over it.
	check := func(t *testing.T, newest *Log, fs, backup *crashfs.FS, want ...uint64) {
		for range 4 {
			write(t, newest, newest.Last()+1, newest.Last()+1, 5, newest.Last())
		}
		newest.Truncate(4)
		must(t, newest.Pending().Flush())
		unpack(t, backup, fs)
		for range 2 {
			fs = crash(fs)
			l := open(t, fs)
			got := look(t, l)
			var terms []uint64
			for _, e := range got.entries {
				terms = append(terms, e.Term)
			}
			if !l.Damaged() || got.baseIndex != 4 || got.state.Commit != 4 || !slices.Equal(terms, want) {
				t.Fatalf("the log is %v (damaged: %t), with entries of the terms %v, want %v", got, l.Damaged(), terms, want)
			}
		}
	}
	for name, goOn := range map[string]func(*testing.T, *Log){
		"entries were replaced from below the base": func(t *testing.T, l *Log) {
			write(t, l, 4, 6, 3, 3)
			write(t, l, 7, 7, 3, 3)
		},
		"the log was reset": func(t *testing.T, l *Log) {
			l.Reset(6, 5)
			write(t, l, 7, 7, 5, 7)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := crashfs.New()
			l := open(t, fs)
			write(t, l, 1, 4, 1, 3)
			write(t, l, 5, 6, 1, 3)
			backup := crash(fs)
			goOn(t, open(t, backup))
			write(t, l, 6, 6, 5, 4)
			check(t, l, fs, backup, 1, 1)
		})
	}
	t.Run("the branches parted before the oldest frame", func(t *testing.T) {
		fs := crashfs.New()
		l := open(t, fs)
		backup := crash(fs)
		other := open(t, backup)
		write(t, other, 1, 4, 3, 0)
		write(t, other, 5, 6, 3, 0)
		write(t, l, 1, 4, 2, 0)
		check(t, l, fs, backup)
	})
}

// L281, L283: whatever is unpacked, each entry follows the one that it was written after, only what was committed is called so, and
// a plain restart changes nothing.
func TestBackupsOfAnyBranchMayBeUnpackedOverALog(t *testing.T) {
	type id struct{ index, term uint64 }
	for seed := range uint64(300) {
		rng, fs := rand.New(rand.NewPCG(seed, 0)), crashfs.New()
		follows, committed := map[id]uint64{}, map[id]bool{{}: true}
		backups, term := []*crashfs.FS(nil), uint64(0)
		var want *view
		for step := range 30 {
			l := openSmall(t, fs)
			at := func(index uint64) id { term, _ := l.Term(index); return id{index, term} }
			got := look(t, l)
			if want != nil && !got.equal(*want) {
				t.Fatalf("seed %d, step %d: a restart made %v of %v", seed, step, got, want)
			}
			for _, e := range got.entries {
				if follows[at(e.Index)] != at(e.Index-1).term {
					t.Fatalf("seed %d, step %d: in %v, entry %d follows one of another branch", seed, step, got, e.Index)
				}
			}
			commit := max(got.state.Commit, got.baseIndex)
			if !committed[at(commit)] {
				t.Fatalf("seed %d, step %d: in %v, entry %d was never committed", seed, step, got, commit)
			}
			for range 1 + rng.IntN(8) {
				term++
				first := l.Last() + 1
				if n := rng.IntN(20); n == 0 {
					commit += 1 + rng.Uint64N(5)
					l.Reset(commit, term)
					first, committed[at(commit)] = commit+1, true
				} else if n < 6 {
					first -= rng.Uint64N(first - commit)
				}
				for i := range 1 + rng.Uint64N(3) {
					follows[id{first + i, term}] = at(first + i - 1).term
					l.Append([]Entry{{Index: first + i, Term: term, Data: make([]byte, rng.IntN(1<<rng.IntN(10)))}})
				}
				for ; commit < l.Last() && rng.IntN(3) > 0; commit++ {
					committed[at(commit+1)] = true
				}
				l.SetState(State{Term: term, Commit: commit})
				if rng.IntN(3) == 0 {
					l.Truncate(commit)
					must(t, l.Prepare())
				}
				must(t, l.Pending().Flush())
			}
			got = look(t, l)
			must(t, l.Close())
			backups, want = append(backups, crash(fs)), nil
			switch backup := backups[len(backups)-1-rng.IntN(min(len(backups), 6))]; {
			case step > 0 && rng.IntN(3) == 0:
				fs = crash(backup)
			case step > 5 && rng.IntN(2) == 0:
				unpack(t, backup, fs)
			default:
				want = &got
			}
		}
	}
}
