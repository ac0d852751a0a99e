package store

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
)

// ErrNoSpace reports a checkpoint or an ingest for which the disk has no room now. The store is unharmed.
var ErrNoSpace = diskspace.ErrNoSpace

// useSpace holds the store's files to their ranks.
func (s *Store) useSpace(o Options) {
	if s.pebbleFS, s.space = s.fs, o.Space; o.Space == nil {
		return
	}
	if s.fs = o.Space.FS(s.rankOf); !o.UnrankedCompactions {
		s.pebbleFS, s.compactions.space = s.fs, o.Space
		s.compactions.maxPile, s.compactions.hurry = int64(cmp.Or(o.MaxPile, maxPile)), o.Hurry
	}
}

func (s *Store) rankOf(category vfs.DiskWriteCategory) diskspace.Rank {
	_, restoring := s.Restoring()
	switch {
	case category == CategoryCheckpoint:
		return diskspace.Checkpoint
	case category == CategoryCompaction:
		return s.compactions.rank()
	case category == CategoryIngest && (restoring || s.copiesUrgent.Load()):
		return diskspace.CatchUp
	case category == CategoryIngest:
		return diskspace.Copy
	}
	return diskspace.Essential
}

// SetCopiesUrgent says, from any lane, whether copies may take as much of the disk as a restore may.
func (s *Store) SetCopiesUrgent(urgent bool) { s.copiesUrgent.Store(urgent) }

// SpareBytes returns how much may be written before the disk is low. It is negative if the disk is. Any lane may ask.
func (s *Store) SpareBytes() int64 {
	if s.space == nil {
		return math.MaxInt64
	}
	return s.space.Usage().Spare(diskspace.KeptLog)
}

// Dropping reports whether a space or a range has been dropped since the last cut, so that a checkpoint would free it.
func (s *Store) Dropping() bool { return len(s.drops)+len(s.rangeDrops) > 0 }

// ReleaseTables lets Pebble delete the tables that compactions have replaced, which the machine lane's
// iterators would otherwise hold until the next checkpoint. It is for the machine lane, between two entries.
func (s *Store) ReleaseTables() {
	for _, in := range s.parts {
		in.closeIterators()
	}
}

// RetryCompactions lets a compaction go on that is waiting for disk space or for moves, if it may by now.
// It is for a background lane, about once a second.
func (s *Store) RetryCompactions() {
	if s.enter() != nil {
		return
	}
	defer s.leave()
	s.reviewPostponement()
	s.compactions.retry(false)
	s.keepLockstep()
}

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
	m := s.countPile()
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

// maxPile bounds the tables that checkpoints add while compactions wait for space. A read opens all that overlap, so
// they would use up the process's files. They are given out like the last of the disk: see Piled and reviewPile.
const maxPile = 4096

// pilingShare is the part of that from which on more is done to get them merged: see compactionGate.rank and refuse.
const pilingShare = 32

// countPile tells the gate how many tables have yet to be compacted for the first time.
func (s *Store) countPile() *pebble.Metrics {
	m := s.db.Metrics()
	s.compactions.pile.Store(m.Levels[0].TablesCount)
	s.compactions.noteDepth(m.Levels[0].Sublevels)
	return m
}

// Piled reports whether the tables that are left must be kept for deleting and moving services, as of the last
// CompactionSpace or checkpoint. Any lane may ask.
func (s *Store) Piled() bool { return s.compactions.stuckWith(s.compactions.maxPile / 4 * 3) }

// reviewPile comes before a checkpoint, and refuses it if the pile has no room. One that drops a space may be what lets compactions go on.
func (s *Store) reviewPile(drops bool) error {
	g := &s.compactions
	if g.space == nil {
		return nil
	}
	if s.countPile(); g.piling() {
		// Pebble merges only those of the newest tables that are older than its memtable. That is empty, so this writes no table.
		if err := s.db.Flush(); err != nil {
			return err
		}
	}
	if !drops && g.stuckWith(g.maxPile) {
		return ErrNoSpace
	}
	return nil
}

// maxPostponedSublevels bounds how many more tables a read may have to look at because compactions are postponed.
const maxPostponedSublevels = 24

// SetMoving says, from any lane, whether services are arriving or leaving. Compactions wait meanwhile: they would take a quarter
// of what calls leave of a core, and much of the disk, to tidy what is about to be dropped. See journal/mid-sized-copies.md.
func (s *Store) SetMoving(moving bool) { s.compactions.moving.Store(moving) }

// reviewPostponement ends it once the newest tables are too many. It then can't begin again until compactions have caught up
// on all levels, so moves that never end don't starve them.
func (s *Store) reviewPostponement() {
	g := &s.compactions
	if s.scheduler.isFree() {
		g.overdue.Store(false)
	}
	postponed := g.moving.Load() && !g.overdue.Load() && (g.space == nil || !g.space.Usage().Low())
	if postponed {
		if newest := s.db.Metrics().Levels[0]; newest.Sublevels >= maxPostponedSublevels || g.space != nil && newest.TablesCount >= g.maxPile/pilingShare {
			postponed = false
			g.overdue.Store(true)
		}
	}
	if g.postpone(postponed); postponed && s.scheduler.takeIfFree() {
		s.scheduler.Done() // which gives it to the gate
	}
}

// errSetAside ends a compaction as a failure. Pebble then leaves its tables below level 0 alone for 30 s, and picks
// others. If it can't merge the newest tables into those, it merges them with each other.
var errSetAside = errors.New("the compaction is set aside for lack of space")

// A compactionGate keeps a full disk from failing the store through a compaction.
//
// A compaction that is refused space is cancelled, which deletes its output. The gate then keeps the scheduler's one
// slot, until there is clearly more space than was too little, or until some of the store has been dropped.
// It also keeps the slot while compactions are postponed.
//
// The one that was refused may be as large as the store, and must not keep out all others. So Pebble may pick again whenever
// more tables have piled up, but one that isn't sure to fit is then refused before it writes anything.
type compactionGate struct {
	space   *diskspace.Space // nil if compactions have no rank
	images  atomic.Int32     // the snapshots that Store.Pin has made, and that are still open
	pile    atomic.Int64     // see Store.countPile
	behind  atomic.Bool      // see noteDepth
	hurry   func()           // see Options.Hurry
	closing atomic.Bool      // Pebble would wait for a compaction to end, and in a rollout calls wait for that
	moving  atomic.Bool      // see Store.SetMoving
	overdue atomic.Bool      // see Store.reviewPostponement
	maxPile int64

	mu        sync.Mutex
	input     int64  // the size of the last compaction's tables
	deep      bool   // some of those are below level 0
	borrowed  int64  // written by the running compaction
	needed    int64  // spare space that one of any size waits for, or 0
	refused   bool   // the last one was, and no other has been let in since
	refusedAt int64  // the pile at that time
	stuck     bool   // none has been written since
	postponed bool   // see Store.reviewPostponement
	excused   int32  // the depth of the newest tables that comes of that
	release   func() // gives up the slot, while the gate keeps it

	ends [][]byte // at which the last compaction cuts its tables: see stretchEnds
}

func (g *compactionGate) piling() bool { return g.pile.Load() >= g.maxPile/pilingShare }

// spareTables returns how many tables a checkpoint may add for long stretches. Those alone must not make a pile.
func (g *compactionGate) spareTables() int64 { return g.maxPile/pilingShare/2 - g.pile.Load() }

// rank is higher once tables pile up, since the checkpoints that it would leave space for only add to them.
func (g *compactionGate) rank() diskspace.Rank {
	switch pinned, piling := g.images.Load() > 0, g.piling(); {
	case pinned && piling:
		return diskspace.Copy
	case pinned:
		return diskspace.PinnedCompaction
	case piling:
		return diskspace.Checkpoint
	}
	return diskspace.Compaction
}

// stuckWith reports whether compactions wait for space, with so many tables piled up or more.
func (g *compactionGate) stuckWith(tables int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stuck && g.pile.Load() >= tables
}

// begin is told of each compaction that Pebble has picked.
func (g *compactionGate) begin(info pebble.CompactionInfo) {
	if info.Reason == "delete-only" { // it needs no slot, and writes nothing
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.input, g.deep, g.ends = 0, false, stretchEnds(info.Input)
	for _, level := range info.Input {
		for _, t := range level.Tables {
			g.input, g.deep = g.input+int64(t.Size), g.deep || level.Level > 0
		}
	}
}

// keep reports whether the next compaction must wait. If so, release is called when it no longer must.
func (g *compactionGate) keep(release func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stuck = g.refused || g.stuck && g.borrowed == 0
	if g.borrowed = 0; !g.refused && !g.postponed {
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

// dueSublevels is about the depth of the newest tables at which a compaction begins.
const dueSublevels = 8

// noteDepth finds that compactions are behind, if as many tables have piled up again since one could have begun. Nothing slows
// the writers, so they must then hurry.
func (g *compactionGate) noteDepth(sublevels int32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.postponed || sublevels < g.excused {
		g.excused = sublevels
	}
	g.behind.Store(sublevels >= max(g.excused, dueSublevels)+dueSublevels)
}

func (g *compactionGate) isPostponed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.postponed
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
	if anew || g.needed > 0 && g.space.Usage().Spare(g.rank()) >= g.needed {
		g.needed = 0
	}
	another := g.pile.Load() > g.refusedAt+g.refusedAt/16 || g.piling() && g.deep
	if release == nil || g.postponed || g.refused && g.needed > 0 && !another {
		g.mu.Unlock()
		return
	}
	g.refused, g.release = false, nil
	g.mu.Unlock()
	release()
}

// wrote counts a compaction's write, and turns a lack of space into the compaction's end.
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
	return g.refuse()
}

// refuse needs the lock. Tables that are set aside stay so even if space is freed, so that is only for a large pile.
func (g *compactionGate) refuse() error {
	if g.refused, g.refusedAt = true, g.pile.Load(); g.piling() {
		return errSetAside
	}
	return pebble.ErrCancelledCompaction
}

// admit refuses a compaction that may be too large, as long as there is too little space for the last one that was.
func (g *compactionGate) admit() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.needed > 0 && g.borrowed == 0 && g.space.Usage().Spare(g.rank()) < min(g.needed, g.input) {
		return g.refuse()
	}
	return nil
}

// create makes one of a compaction's tables.
func (g *compactionGate) create(fs vfs.FS, name string) (vfs.File, error) {
	if err := g.admit(); err != nil {
		return nil, err
	}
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
	if f.gate.closing.Load() {
		return 0, pebble.ErrCancelledCompaction
	}
	if f.gate.hurry != nil && f.gate.behind.Load() {
		f.gate.hurry()
	}
	n, err := f.File.Write(p)
	return n, f.gate.wrote(len(p), err)
}

func (f compactionFile) Sync() error     { return f.gate.wrote(0, f.File.Sync()) }
func (f compactionFile) SyncData() error { return f.gate.wrote(0, f.File.SyncData()) }
func (f compactionFile) Close() error    { return f.gate.wrote(0, f.File.Close()) }

func (f compactionFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.gate.wrote(0, err)
}
