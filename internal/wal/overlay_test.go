package wal

import (
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
			fs := vfs.NewCrashableMem()
			grow(fs, 1, 1)
			backup := crash(fs)
			left, taken := grow(backup, terms[0], 4), grow(fs, terms[1], 12) // four fill a segment
			names, err := backup.List(testDir)
			must(t, err)
			for _, name := range names {
				from, err := backup.Open(testDir + "/" + name)
				must(t, err)
				to, err := fs.Create(testDir+"/"+name, vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = io.Copy(to, from)
				must(t, err)
			}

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
