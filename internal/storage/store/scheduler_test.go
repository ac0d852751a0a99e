package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

// A stallingFS holds up each compaction as it creates its first table.
type stallingFS struct {
	vfs.FS
	stalled chan struct{}
	proceed chan struct{}
}

func (fs stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		select {
		case fs.stalled <- struct{}{}:
		default:
		}
		<-fs.proceed
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotWaitForACompactionThatIsDue(t *testing.T) {
	mem := crashfs.New()
	before := stallingFS{mem, make(chan struct{}, 1), make(chan struct{})}
	s, err := Open(before, "store", Options{})
	must(t, err)
	for len(before.stalled) == 0 {
		s.Put(1, []byte("a"), nil)
		s.Put(1, []byte("z"), nil)
		checkpointNow(t, s)
	}
	after := stallingFS{mem.CrashClone(vfs.CrashCloneCfg{}), make(chan struct{}, 1), make(chan struct{})}
	close(before.proceed)
	must(t, s.Close())

	s, err = Open(after, "store", Options{}) // which would never return, if it waited
	must(t, err)
	<-after.stalled // the compaction begins without being prompted
	close(after.proceed)
	must(t, s.Close())
}

func TestCompactionsArePostponedForALeavingServiceButNotForEver(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	s.SetMoving(true)
	checkpoints := uint64(0)
	for postponed := true; postponed; postponed = s.compactions.postponed {
		for n := range 500 {
			s.Set(1, fmt.Append(nil, n), make([]byte, 400))
		}
		checkpoints++
		if checkpoint(t, s, checkpoints); checkpoints > 3*maxPostponedSublevels {
			t.Fatal("they are still postponed")
		}
	}
	if checkpoints < maxPostponedSublevels {
		t.Errorf("they were postponed for only %d checkpoints", checkpoints-1)
	}
	for s.db.Metrics().Levels[0].Sublevels >= maxPostponedSublevels {
		time.Sleep(time.Millisecond)
	}
}

func TestNoCompactionBeginsWhileServicesMove(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	s.SetMoving(true)
	for index := range uint64(maxPostponedSublevels - 2) {
		for n := range 500 {
			s.Set(1, fmt.Append(nil, n), make([]byte, 400))
		}
		checkpoint(t, s, index+1)
	}
	if m := s.db.Metrics(); m.Compact.Count+m.Compact.NumInProgress > 0 {
		t.Fatalf("%d have ended, and %d are running", m.Compact.Count, m.Compact.NumInProgress)
	}
	s.SetMoving(false)
	for s.RetryCompactions(); s.db.Metrics().Compact.Count == 0; {
		time.Sleep(time.Millisecond)
	}
}

func TestACompactionHurriesOnlyOnceItIsBehind(t *testing.T) {
	file, err := vfs.NewMem().Create("table", CategoryCompaction)
	must(t, err)
	var hurried bool
	g := &compactionGate{hurry: func() { hurried = true }}
	for _, step := range []struct {
		sublevels       int32
		postponed, want bool
	}{{9, false, false}, {16, false, true}, {2, false, false}, {23, true, false}, {26, false, false}, {31, false, true}, {3, false, false}, {16, false, true}} {
		g.postpone(step.postponed)
		g.noteDepth(step.sublevels)
		hurried = false
		_, err := compactionFile{file, g}.Write([]byte("block"))
		if must(t, err); hurried != step.want {
			t.Errorf("%+v: it hurried: %v", step, hurried)
		}
	}
}
