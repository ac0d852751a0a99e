package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

func TestOnlyTheLogThatWasMarkedIsResumed(t *testing.T) {
	fs := crashfs.New()
	l := openSmall(t, fs)
	extend(t, l, 10)
	old, forked := crash(fs), crash(fs)
	extend(t, l, 1)
	l.Append([]Entry{entry(l.Last()+1, 100)})
	l.SetState(State{Term: 20, Vote: 3, Commit: l.Last()})
	mark := l.Mark()

	fork := openSmall(t, forked)
	fork.Append([]Entry{entry(11, 99)})
	fork.SetState(State{Term: 11, Vote: 1, Commit: 11})
	must(t, fork.Pending().Flush())
	rotten := crash(fs)
	rot(t, rotten, l.slots[3])
	for name, other := range map[string]vfs.FS{"old": old, "forked": crash(forked), "rotten": rotten, "empty": vfs.NewMem()} {
		if again := openSmall(t, other); again.Resume(mark) || again.Resume(Mark{}) {
			t.Errorf("a log that is %s is resumed", name)
		}
	}

	// The second time, the log has been closed again before anything was flushed.
	for range 2 {
		again := openSmall(t, crash(fs))
		if !again.Resume(mark) || again.State() != (State{Term: 20, Vote: 3, Commit: 11}) {
			t.Fatalf("the same log is not resumed, or has the state %+v", again.State())
		}
		mark = again.Mark()
	}
}

func TestALogWhoseFlushHasFailedLeavesNoMark(t *testing.T) {
	l := openSmall(t, vfs.NewMem())
	extend(t, l, 1)
	l.SetState(State{Term: 2})
	l.Pending() // never flushed, so the next is out of turn
	l.SetState(State{Term: 3})
	if l.Pending().Flush() == nil || l.Mark() != (Mark{}) {
		t.Fatalf("the mark is %+v", l.Mark())
	}
}
