package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
	"meridian/internal/testing/crashfs"
)

func (m machine) copyLog(from, to string) {
	_, err := vfs.Clone(m.fs, m.fs, from, to, vfs.CloneSync)
	must(m.t, err)
	must(m.t, durable.SyncPath(m.fs, to))
}

// admit is a life on a whole log.
func (m machine) admit(dir string) {
	l := m.open(dir)
	if !l.SupersedeCopies() || l.SupersedeCopies() {
		m.t.Fatalf("the %s doesn't take just one number", dir)
	}
	extend(m.t, l, 1)
	must(m.t, l.Close())
}

// L1461. The first log has no number, like those of earlier releases.
func TestALogNoLongerCountsOnceItsCopyHasCaughtUp(t *testing.T) {
	m, last := newMachine(t, vfs.NewMem()), "disk"
	for _, next := range []string{"copy", "second copy"} {
		if m.copyLog(last, next); !m.counts(next) || !m.counts(last) {
			t.Fatal("a log was superseded before its copy had caught up")
		}
		if m.admit(next); !m.counts(next) {
			t.Fatal("the copy doesn't count")
		}
		if m.counts(last) {
			t.Fatal("the older log still counts")
		}
		last = next
	}
}

func TestAPowerCutNeitherDisownsAWholeLogNorLetsItsNumberBeGivenAgain(t *testing.T) {
	for _, order := range [][2]string{{"disk", "copy"}, {"copy", "disk"}} {
		for steps, done := 0, false; !done; steps++ {
			mem := crashfs.New()
			m := newMachine(t, mem)
			m.admit("disk")
			m.copyLog("disk", "copy")
			done = m.cutPower(mem, steps, func(l *Log) { l.SupersedeCopies() }) == nil
			if !m.counts("disk") || done && m.counts("copy") {
				t.Fatalf("after %d steps the disk counts: %v, and the copy: %v", steps, m.counts("disk"), m.counts("copy"))
			}
			if used, other := order[0], order[1]; m.counts(used) {
				if m.admit(used); !m.counts(used) || m.counts(other) {
					t.Fatalf("after %d steps and a life on the %s, that is not the only one to count", steps, used)
				}
			}
		}
	}
}

// L1622. A replacement has a new home folder.
func TestAReplacementsLogSupersedesItsPredecessors(t *testing.T) {
	m := newMachine(t, vfs.NewMem())
	m.admit("disk")
	must(t, m.fs.RemoveAll("home"))
	must(t, m.fs.MkdirAll("home", 0o700))
	l, err := Open(m.fs, "new disk", Options{Home: "home", Generation: 2})
	must(t, err)
	l.MarkDamaged()
	l.Healed()
	extend(t, l, 1)
	if must(t, l.Close()); !m.counts("new disk") || m.counts("disk") {
		t.Errorf("the new disk counts: %v, and the old one: %v", m.counts("new disk"), m.counts("disk"))
	}
}
