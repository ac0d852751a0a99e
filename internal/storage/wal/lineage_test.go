package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/testing/crashfs"
)

// A machine has one home folder, and a log on each of several disks.
type machine struct {
	t  *testing.T
	fs vfs.FS
}

// newMachine has been founded on "disk".
func newMachine(t *testing.T, fs vfs.FS) machine {
	m := machine{t, fs}
	must(t, fs.MkdirAll("home", 0o700))
	l := m.open("disk")
	extend(t, l, 2)
	must(t, l.Close())
	return m
}

func (m machine) open(dir string) *Log {
	l, err := Open(m.fs, dir, Options{SegmentBytes: smallOptions.SegmentBytes, Home: "home"})
	must(m.t, err)
	return l
}

func (m machine) catchUp(dir string) error {
	l := m.open(dir)
	defer l.Close()
	if l.Last() == 0 {
		l.MarkDamaged()
	}
	extend(m.t, l, 1)
	l.SupersedeCopies()
	l.Healed()
	return l.Pending().Flush()
}

func (m machine) counts(dir string) bool {
	l := m.open(dir)
	defer l.Close()
	return !l.Damaged() && l.Superseded() == ""
}

// cutPower opens "disk", and loses the power after so many steps of the flush that follows a change. It returns that flush's error.
func (m *machine) cutPower(mem *crashfs.FS, steps int, change func(*Log)) error {
	left := -1
	m.fs = errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if left == 0 {
			return errorfs.ErrInjected
		}
		left--
		return nil
	}))
	l := m.open("disk")
	change(l)
	left = steps
	err := l.Pending().Flush()
	m.fs = mem.CrashClone(vfs.CrashCloneCfg{})
	return err
}

// L1000 and L1030. No life sees both logs.
func TestOnlyTheLogThatLastCaughtUpCounts(t *testing.T) {
	m := newMachine(t, vfs.NewMem())
	last, next := "disk", "mount point"
	for range 5 {
		must(t, m.catchUp(next))
		if !m.counts(next) || m.counts(last) {
			t.Fatalf("on the %s it counts: %v, and on the %s: %v", next, m.counts(next), last, m.counts(last))
		}
		last, next = next, last
	}
}

func TestALogThatNeverCaughtUpSupersedesNone(t *testing.T) {
	m := newMachine(t, vfs.NewMem())
	l := m.open("mount point")
	l.MarkDamaged()
	extend(t, l, 3)
	if must(t, l.Close()); !m.counts("disk") {
		t.Fatal("the real disk no longer counts")
	}
}

func TestASupersededLogCountsAgainOnlyByAnOperatorsWord(t *testing.T) {
	m := newMachine(t, vfs.NewMem())
	l := m.open("disk")
	mark := l.Mark()
	must(t, errors.Join(l.Close(), m.catchUp("mount point")))
	if l = m.open("disk"); l.Resume(mark) {
		t.Error("it is resumed")
	}
	extend(t, l, 1)
	if must(t, l.Close()); m.counts("disk") {
		t.Error("it counts after a restart")
	}
	if must(t, m.fs.Remove(l.Superseded())); !m.counts("disk") {
		t.Error("it doesn't count once that file has been removed")
	}
}

func TestAPowerCutNeverLeavesTwoLogsThatCount(t *testing.T) {
	cutPowerAtEachStep(t, func(l *Log) { l.SupersedeCopies() })
	cutPowerAtEachStep(t, func(l *Log) { l.MarkDamaged(); l.Healed() })
}

func cutPowerAtEachStep(t *testing.T, catchUp func(*Log)) {
	for steps := 0; ; steps++ {
		mem := crashfs.New()
		m := newMachine(t, mem)
		must(t, m.catchUp("mount point"))
		err := m.cutPower(mem, steps, catchUp)
		if m.counts("disk") && m.counts("mount point") || err == nil && !m.counts("disk") {
			t.Fatalf("after %d steps (%v) the disk counts: %v, and the mount point: %v", steps, err, m.counts("disk"), m.counts("mount point"))
		}
		if err == nil {
			return
		}
	}
}

func TestALogIsAstrayOnlyIfItsSuccessorHadAnotherRoute(t *testing.T) {
	m := newMachine(t, vfs.NewMem())
	l, err := Open(m.fs, "later", Options{Home: "home", Route: "mounted"})
	must(t, err)
	l.SupersedeCopies()
	must(t, errors.Join(l.Pending().Flush(), l.Close()))
	for _, dir := range []string{"disk", "later"} {
		for _, route := range []string{"mounted", "bare"} {
			l, err := Open(m.fs, dir, Options{Home: "home", Route: route})
			if must(t, err); l.Astray() != (dir == "disk" && route == "bare") {
				t.Errorf("%s, %s, is astray: %v", dir, route, l.Astray())
			}
			must(t, l.Close())
		}
	}
}

// S1623.
func TestALogCountsWhileItsHomeIsReadOnlyAndSupersedesTheOthersAfterwards(t *testing.T) {
	for _, dirs := range [][2]string{{"disk", "mount point"}, {"mount point", "disk"}} {
		readOnly := false
		m := newMachine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if readOnly && strings.HasPrefix(op.Path, "home/") {
				return syscall.EROFS
			}
			return nil
		})))
		must(t, m.catchUp("mount point"))
		readOnly = true
		if m.admit(dirs[0]); !m.counts(dirs[0]) {
			t.Fatalf("the %s has caught up, and doesn't count", dirs[0])
		}
		m.copyLog(dirs[0], "copy")
		l := m.open(dirs[0])
		l.SupersedeCopies()
		for i := range 10 {
			readOnly = i < 4
			extend(t, l, 1)
		}
		if must(t, l.Close()); !m.counts(dirs[0]) || m.counts(dirs[1]) || m.counts("copy") {
			t.Errorf("the %s is not the only one to count", dirs[0])
		}
	}
}
