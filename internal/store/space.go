package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/diskspace"
)

// ErrNoSpace reports a checkpoint or an intake for which the disk has no room now. The store is unharmed.
var ErrNoSpace = diskspace.ErrNoSpace

// useSpace holds the store's files to their ranks.
func (s *Store) useSpace(o Options) {
	if s.pebbleFS = s.fs; o.Space == nil {
		return
	}
	if s.fs = o.Space.FS(s.rankOf); !o.UnrankedCompactions {
		s.pebbleFS, s.compactions.space = s.fs, o.Space
	}
}

func (s *Store) rankOf(category vfs.DiskWriteCategory) diskspace.Rank {
	_, restoring := s.Restoring()
	switch {
	case category == CategoryCheckpoint:
		return diskspace.Checkpoint
	case category == CategoryCompaction:
		return s.compactions.rank()
	case category == CategoryIntake && (restoring || s.copiesUrgent.Load()):
		return diskspace.CatchUp
	case category == CategoryIntake:
		return diskspace.Copy
	}
	return diskspace.Essential
}

// SetCopiesUrgent says, from any lane, whether copies may take as much of the disk as a restore may.
func (s *Store) SetCopiesUrgent(urgent bool) { s.copiesUrgent.Store(urgent) }

// Dropping reports whether a space has been dropped since the last cut, so that a checkpoint would free it.
func (s *Store) Dropping() bool { return len(s.drops) > 0 }

// ReleaseTables lets Pebble delete the tables that compactions have replaced, which the machine lane's
// iterators would otherwise hold until the next checkpoint. It is for the machine lane, between two entries.
func (s *Store) ReleaseTables() {
	for _, in := range s.parts {
		in.closeIterators()
	}
}

// RetryCompactions lets a compaction that is waiting for disk space go on, if there is enough by now.
// Any lane may call it.
func (s *Store) RetryCompactions() { s.compactions.retry(false) }

// tableBytes returns the size of the tables that compactions write. The sizes of all levels follow from it.
func (s *Store) tableBytes() int64 {
	if space := s.compactions.space; space != nil {
		return min(maxTableBytes, space.Usage().Table())
	}
	return maxTableBytes
}

// CompactionSpace returns three amounts of disk space. Next is what compacting the newest tables may take: their own
// size, and that of the level which they are merged into. It grows while compactions are behind. Borrowed is what
// compactions hold now and are about to give back. Pinned is what only snapshots keep. Background lanes may ask.
func (s *Store) CompactionSpace() (next, borrowed, pinned int64) {
	if s.compactions.space == nil || s.enter() != nil {
		return 0, 0, 0
	}
	defer s.leave()
	s.compactions.mu.Lock()
	borrowed = s.compactions.borrowed
	s.compactions.mu.Unlock()
	m := s.db.Metrics()
	replaced := m.Table.ObsoleteSize
	s.mu.Lock()
	if len(s.snapshots) == 0 { // a snapshot may keep them for long
		replaced += m.Table.ZombieSize
	} else {
		pinned = int64(m.Table.ZombieSize)
	}
	s.mu.Unlock()

	base := 2 * s.tableBytes() // the last level is the base only while it is about that small
	for _, level := range m.Levels[1 : len(m.Levels)-1] {
		if level.TablesSize > 0 {
			base = level.TablesSize
			break
		}
	}
	return m.Levels[0].TablesSize + base, max(borrowed, int64(replaced)), pinned
}

// maxPostponedSublevels bounds how many more tables a read may have to look at because compactions are postponed.
const maxPostponedSublevels = 24

// mayPostponeCompactions reports whether nearly all of the store belongs to services that are leaving. Compacting
// those would take a third of the disk's bandwidth from their copies, to tidy what is about to be dropped.
func (s *Store) mayPostponeCompactions(leaving []Tracked) bool {
	if len(leaving) == 0 {
		return false
	}
	var bytes uint64
	for _, t := range leaving {
		r := spaceRange(t.Space)
		size, _ := s.db.EstimateDiskUsage(r.Start, r.End) // an error counts as nothing
		bytes += size
	}
	m := s.db.Metrics()
	return m.Levels[0].Sublevels < maxPostponedSublevels && int64(bytes) > m.Total().TablesSize/8*7
}

// A compactionGate keeps a full disk from failing the store through a compaction.
//
// A compaction that is refused space is cancelled, which deletes its output. The gate then keeps the scheduler's one
// slot, until there is clearly more space than was too little, or until some of the store has been dropped.
// It also keeps the slot while compactions are postponed.
type compactionGate struct {
	space  *diskspace.Space // nil if compactions have no rank
	images atomic.Int32     // the snapshots that Store.Pin has made, and that are still open

	mu        sync.Mutex
	borrowed  int64  // written by the running compaction
	needed    int64  // spare space that the next one waits for, or 0
	postponed bool   // see Store.mayPostponeCompactions
	release   func() // gives up the slot, while the gate keeps it
}

func (g *compactionGate) rank() diskspace.Rank {
	if g.images.Load() > 0 {
		return diskspace.PinnedCompaction
	}
	return diskspace.Compaction
}

// keep reports whether the next compaction must wait. If so, release is called when it no longer must.
func (g *compactionGate) keep(release func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.borrowed = 0; g.needed == 0 && !g.postponed {
		return false
	}
	g.release = release
	return true
}

func (g *compactionGate) keepsSlot() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.release != nil
}

func (g *compactionGate) postpone(postponed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.postponed = postponed
}

// retry lets compactions go on if there is space for them, or with anew whatever the space. On a disk that is low
// none is postponed.
func (g *compactionGate) retry(anew bool) {
	g.mu.Lock()
	release := g.release
	g.postponed = g.postponed && (g.space == nil || !g.space.Usage().Low())
	if release == nil || g.postponed || !anew && g.needed > 0 && g.space.Usage().Spare(g.rank()) < g.needed {
		g.mu.Unlock()
		return
	}
	g.needed, g.release = 0, nil
	g.mu.Unlock()
	release()
}

// wrote counts a compaction's write, and turns a lack of space into the compaction's cancellation.
func (g *compactionGate) wrote(bytes int, err error) error {
	if g.space == nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.borrowed += int64(bytes); !errors.Is(err, ErrNoSpace) {
		return err
	}
	g.needed = g.borrowed + g.borrowed/4 + g.space.Usage().Table()/4
	return pebble.ErrCancelledCompaction
}

// create makes one of a compaction's tables.
func (g *compactionGate) create(fs vfs.FS, name string) (vfs.File, error) {
	file, err := fs.Create(name, CategoryCompaction)
	if err != nil {
		return nil, g.wrote(0, err)
	}
	return compactionFile{file, g}, nil
}

type compactionFile struct {
	vfs.File
	gate *compactionGate
}

func (f compactionFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.gate.wrote(n, err)
}

func (f compactionFile) Sync() error     { return f.gate.wrote(0, f.File.Sync()) }
func (f compactionFile) SyncData() error { return f.gate.wrote(0, f.File.SyncData()) }
func (f compactionFile) Close() error    { return f.gate.wrote(0, f.File.Close()) }

func (f compactionFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.gate.wrote(0, err)
}
