package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian/internal/testing/crashfs"
)

// openEarly opens a log, and returns what an EarlyReader was given by at most so many calls.
func openEarly(t tester, fs vfs.FS, after uint64, calls int) (l *Log, taken []Entry) {
	t.Helper()
	o := smallOptions
	o.Early = EarlyReader{After: after, Take: func(entries []Entry, term uint64) bool {
		if last := entries[len(entries)-1]; last.Term > term {
			t.Fatalf("entry %d of term %d is said to be committed by term %d", last.Index, last.Term, term)
		}
		taken, calls = append(taken, entries...), calls-1
		return calls > 0
	}}
	l, err := Open(fs, testDir, o)
	must(t, err)
	return l, taken
}

func TestAnEarlyReaderIsGivenTheLogUpToItsLastFileOrItsDamage(t *testing.T) {
	fs := crashfs.New()
	l := openSmall(t, fs)
	extend(t, l, 30)
	entries := look(t, l).entries
	expect := func(what string, calls int, want []Entry) {
		reopened, taken := openEarly(t, crash(fs), 3, calls)
		defer reopened.Close()
		if !slices.EqualFunc(taken, want, sameEntry) {
			t.Errorf("%s: it was given %d entries, and should have been given %d", what, len(taken), len(want))
		}
	}
	expect("a whole log", 100, entries[3:slices.IndexFunc(l.slots, func(s slot) bool { return s.segment == l.tail })])
	expect("a reader that has had enough", 2, entries[3:5])
	rot(t, fs, l.slots[13])
	expect("a damaged log", 100, entries[3:13])
}

// The history is one that Raft could write: only entries that aren't committed are replaced.
func TestAnEarlyReaderIsGivenOnlyCommittedEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, state := vfs.NewMem(), State{Term: 1}
		l, _ := openEarly(t, fs, 0, 1)
		defer func() { l.Close() }()
		var all []Entry
		between := func(low, high uint64, name string) uint64 { return rapid.Uint64Range(low, high).Draw(t, name) }
		flush := func() {
			if l.SetState(state); l.changed {
				must(t, l.Pending().Flush())
			}
		}
		for range 60 {
			first := l.Last() + 1
			if between(0, 3, "replace") == 0 {
				first, state.Term = between(state.Commit+1, first, "first"), state.Term+1
			}
			all = all[:first-1]
			for range between(1, 4, "entries") {
				e := entry(uint64(len(all))+1, int(between(0, 300, "size")))
				e.Term = state.Term
				all = append(all, e)
			}
			l.Append(all[first-1:])
			state.Commit = between(state.Commit, l.Last(), "commit")
			flush()
			switch between(0, 9, "step") {
			case 0:
				l.Truncate(between(0, state.Commit, "truncate"))
				flush()
			case 1, 2:
				must(t, l.Close())
				after := between(0, state.Commit, "after")
				var taken []Entry
				l, taken = openEarly(t, fs, after, len(all))
				if end := after + uint64(len(taken)); end > state.Commit || !slices.EqualFunc(taken, all[after:end], sameEntry) {
					t.Fatalf("with %d committed, it was given %d entries after %d, or the wrong ones", state.Commit, len(taken), after)
				}
			}
		}
	})
}
