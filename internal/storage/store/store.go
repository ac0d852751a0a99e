// Package store holds a replica's keys and values: Pebble under a write-back cache.
//
// The Raft log is the only write-ahead log, so the disk need only hold the state as of some log
// index. Writes stay in the cache until a checkpoint sorts them into a table and ingests it together
// with that index. Bulk copies are ingested the same way. Nothing else writes to Pebble, so after a
// crash the disk is at exactly one checkpoint, and each copy at exactly one page.
//
// Keys live in numbered spaces, one for each copy of a service, which are copied whole, and dropped whole or in ranges.
//
// The package has no clock, and no goroutines but Pebble's, whose timing changes no answer.
// Its caller runs it on serial lanes. The machine lane reads and writes through the cache, without
// locks: what is in machine.go, Scan, Cut and Finish. Everything else is for background lanes, which
// see only what is on the disk.
//
// The first I/O error or bad checksum fails the store for good: see [Store.Err]. A lack of disk space
// doesn't: see [ErrNoSpace]. Damage to a copy that can be fetched again costs only that copy: see [Repair].
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/durable"
)

var (
	// ErrDamaged reports bytes on disk that are not the ones that were written.
	ErrDamaged = errors.New("the store is damaged")
	// ErrFormat reports a store written in a format that this build doesn't know.
	ErrFormat = errors.New("the store has an unknown format")
	// ErrClosed reports the use of something that has been closed, or superseded by a restore.
	ErrClosed = errors.New("closed")
	// ErrRestoring reports the use of a store whose restore is unfinished.
	ErrRestoring = errors.New("the store is being restored")
	// ErrDropped reports an ingest into a space that has been dropped, or is owned by now.
	ErrDropped = errors.New("the space takes no more pages")
)

// The format's version is the name of an empty file, which can't be half written.
const (
	formatPrefix  = "store-format-"
	formatVersion = 7
	// formerFormat lacks the totals of the spaces that are no service's, which its next checkpoint adds: see census.go.
	formerFormat = formatPrefix + "6"
)

var formatName = fmt.Sprint(formatPrefix, formatVersion)

// Formats has the version of what this package writes, for package formats.
var Formats = []int{formatVersion}

// A SpaceID names an ordered set of keys. Those from 0xff<<56 on are for piles.
type SpaceID uint64

// Options tune a store. They may differ from one Open to the next, and zero picks a default.
type Options struct {
	// CacheBytes is the write-back cache's budget. It is exceeded while unwritten records take more
	// than two thirds of it, and by the memory that a running checkpoint holds on to.
	CacheBytes int
	// BlockCacheBytes is the budget for Pebble's filters, indices and blocks.
	BlockCacheBytes int
	// IngestBytes is the size of a bulk copy's tables, and how much of it is at first made durable at a time.
	IngestBytes int
	// HistoryBytes bounds the tables of past checkpoints that are kept for deltas. Zero keeps none.
	HistoryBytes int64
	// Space, if set, holds the store's files to their ranks. It must be that of the store's file system.
	Space *diskspace.Space
	// Beside, if set, calls two functions, perhaps side by side, and returns when both have.
	Beside func(a, b func())
	// Overlap, if set, calls a function that waits for the disk with each number below n, perhaps many at once, and returns when all have.
	Overlap func(n int, wait func(i int))
	// GiveTurn, if set, lets calls go first. Background work calls it now and then, with no lock that the machine lane needs.
	GiveTurn func()
	// Hurry, if set, is called by a compaction that has fallen behind, and must get on even if calls leave no time.
	Hurry func()
	// Touch, if set, has the pages of fresh memory made ready, without holding up calls.
	Touch func(memory []byte)
	// MaxPile is how many tables may pile up while compactions wait for space.
	MaxPile int
	// UnrankedCompactions leaves out what Pebble writes on its own goroutines, so that a simulation replays.
	// That gain was not measured. It is off because a compaction could then take the space that a full disk keeps for its log.
	// Turn it on only in a simulation. See journal/full-disks.md and journal/simulation.md.
	UnrankedCompactions bool
	// Lockstep, if set, makes the tables the same in every replay of a simulation, which can then damage them. Each change waits for the
	// compactions that it calls for, Pebble reads no statistics in the background, and the numbers of files are drawn from this.
	// It is off because checkpoints would wait for compactions. Turn it on only in a simulation. See journal/replays.md.
	Lockstep func(n uint64) uint64
	Log      *slog.Logger
	// OnDamage is called once, on any goroutine, if the store fails after it has opened.
	// It must not call the store.
	OnDamage func(error)
	// DamagedTable, if set, is the name of a table that Repair takes for damaged without reading it.
	DamagedTable string
}

// A Store is one replica's state.
type Store struct {
	machine

	fs           vfs.FS
	pebbleFS     vfs.FS
	space        *diskspace.Space // or nil
	compactions  compactionGate
	scheduler    *scheduler
	dir          string
	tablePrefix  string // of the paths of Pebble's tables
	lock         *pebble.Lock
	db           *pebble.DB
	readOptions  sstable.ReaderOptions
	knownDamaged string // see Options.DamagedTable
	ingestBytes  int
	cacheBytes   int
	touched      atomic.Pointer[[]byte]        // see ExpectUnwritten
	sideBySide   func(a, b func())             // or nil
	overlap      func(n int, wait func(i int)) // or nil
	giveTurn     func()                        // or nil
	touch        func([]byte)                  // or nil
	lockstep     bool                          // see Options.Lockstep; false until compactions may run
	random       func(n uint64) uint64         // for skipNumbers

	failure  atomic.Pointer[error]
	onDamage atomic.Pointer[func(error)]
	restore  atomic.Pointer[ImageID] // the id of the unfinished restore
	staged   atomic.Uint64           // numbers the tables being built
	ingests  atomic.Uint64
	dropped  recentDrops
	owned    recentDrops

	copiesUrgent     atomic.Bool
	waitingBytes     atomic.Int64 // see waitingPages
	smallCheckpoints atomic.Uint64

	copies     copies
	increments increments
	history    history
	fetched    fetchedTables
	leftovers  leftovers
	warm       warmCaches

	// Background work holds life for reading; Close and Restore wait for it, and start a new era.
	life   sync.RWMutex
	era    uint64
	closed bool

	ingesting sync.Mutex

	mu        sync.Mutex
	snapshots map[*Snapshot]struct{}
}

// Open opens the store in dir, or creates it.
func Open(fsys vfs.FS, dir string, o Options) (*Store, error) {
	s := newStore(fsys, dir, &o)
	err := s.open(o)
	if o.OnDamage != nil && err == nil {
		s.onDamage.Store(&o.OnDamage)
	}
	if err = cmp.Or(err, s.Err()); err != nil {
		s.Close()
		return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
	}
	return s, nil
}

// newStore returns a store that is yet to be opened, and fills in the options' defaults.
func newStore(fsys vfs.FS, dir string, o *Options) *Store {
	o.BlockCacheBytes = cmp.Or(o.BlockCacheBytes, defaultBlockCacheBytes)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	s := &Store{
		fs:          fsys,
		dir:         fsys.PathJoin(dir),
		ingestBytes: cmp.Or(o.IngestBytes, defaultIngestBytes), sideBySide: o.Beside, overlap: o.Overlap, giveTurn: o.GiveTurn, touch: o.Touch,
		snapshots: map[*Snapshot]struct{}{},
	}
	s.tablePrefix = strings.TrimSuffix(fsys.PathJoin(s.dir, tableSuffix), tableSuffix)
	s.cacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	s.machine = s.newMachine(s.cacheBytes)
	s.SetHistoryBytes(o.HistoryBytes)
	s.useSpace(*o)
	if s.random = rand.Uint64N; o.Lockstep != nil {
		s.random = o.Lockstep
	}
	return s
}

// openTables opens Pebble, which starts no compaction until the scheduler's Done is called.
func (s *Store) openTables(options *pebble.Options, compactions *scheduler) (err error) {
	if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if s.lock, err = pebble.LockDirectory(s.dir, s.fs); err != nil {
		return err
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	if err := s.prepareDir(names); err != nil {
		return err
	}
	skip, err := s.skipNumbers(names)
	if err != nil {
		return err
	}
	options.Lock, options.Experimental.CompactionScheduler = s.lock, compactions
	if s.db, err = openPebble(s.dir, options); err != nil {
		_ = s.fs.Remove(skip) // or the next opening does
		// The fuse has seen any I/O error. Otherwise Pebble read the files well and disliked them.
		return cmp.Or(s.Err(), asDamage(err))
	}
	s.readOptions = options.MakeReaderOptions()
	return nil
}

func (s *Store) open(o Options) error {
	s.scheduler = &scheduler{gate: &s.compactions}
	if err := s.openTables(s.pebbleOptions(o), s.scheduler); err != nil {
		return err
	}
	// Pebble reads every table's properties in the background anyway. Waiting for that finds a ruined table now,
	// and not at a moment that depends on its goroutines, which a simulation could not replay.
	if _, err := s.db.SSTables(pebble.WithProperties()); err != nil {
		return cmp.Or(s.Err(), asDamage(err))
	}
	if err := s.reviewCopies(); err != nil {
		return err
	}
	s.scheduler.Done()
	s.lockstep = o.Lockstep != nil
	s.keepLockstep()
	if err := cmp.Or(s.loadIncrements(), s.loadHistory(), s.loadFetched()); err != nil {
		return err
	}
	id, _, restoring, err := s.readProgress(restoreKey)
	if restoring {
		s.restore.Store(&id)
	}
	return err
}

func openPebble(dir string, o *pebble.Options) (db *pebble.DB, err error) {
	defer func() {
		if r := recover(); r != nil { // Pebble's answer to some manifests that make no sense
			err = fmt.Errorf("%v", r)
		}
	}()
	return pebble.Open(dir, o)
}

// prepareDir checks or records the format, lists the copies, and deletes the tables that a crash left unfinished.
func (s *Store) prepareDir(names []string) error {
	for _, name := range names {
		if isOtherFormat(name) {
			return fmt.Errorf("%w: %s", ErrFormat, name)
		}
	}
	for _, name := range names {
		if strings.HasSuffix(name, stagedSuffix) {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return err
			}
		}
	}
	if !slices.Contains(names, formatName) {
		if err := createEmpty(s.fs, s.fs.PathJoin(s.dir, formatName), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	s.copies.load(names)
	if err := syncUpward(s.fs, s.dir); err != nil || !slices.Contains(names, formerFormat) {
		return err
	}
	return s.fs.Remove(s.fs.PathJoin(s.dir, formerFormat))
}

// isOtherFormat reports whether a file's name marks a store that this build can't open.
func isOtherFormat(name string) bool {
	return strings.HasPrefix(name, formatPrefix) && name != formatName && name != formerFormat
}

func createEmpty(fsys vfs.FS, path string, category vfs.DiskWriteCategory) error {
	f, err := fsys.Create(path, category)
	if err != nil {
		return err
	}
	return f.Close()
}

// syncUpward syncs a directory and its ancestors, up to one that this process can't have changed.
func syncUpward(fsys vfs.FS, dir string) error {
	for child := ""; dir != child; child, dir = dir, fsys.PathDir(dir) {
		err := durable.SyncDir(fsys, dir)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Err returns the store's first failure. After one, the machine lane's answers mean nothing,
// so it must check before it lets anything that it has computed be seen. Any lane may ask.
func (s *Store) Err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// fail records an error, if there is one, and returns the store's first. A compaction that is cancelled or set aside is none.
func (s *Store) fail(err error) error {
	if err == nil || errors.Is(err, pebble.ErrCancelledCompaction) || errors.Is(err, errSetAside) {
		return err
	}
	failure := err
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
		failure = asDamage(err)
	}
	if s.failure.CompareAndSwap(nil, &failure) {
		if report := s.onDamage.Load(); report != nil {
			(*report)(failure)
		}
	}
	return s.Err()
}

// asDamage returns the error for a file that is missing or makes no sense. If the system failed to read it, nothing is known of it.
func asDamage(err error) error {
	if isIOError(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func isIOError(err error) bool {
	failed, is := errors.AsType[*fs.PathError](err)
	return is && !errors.Is(failed, fs.ErrNotExist)
}

func (s *Store) beside(a, b func()) {
	if s.sideBySide == nil {
		a()
		b()
	} else {
		s.sideBySide(a, b)
	}
}

func (s *Store) usable() error {
	if s.closed {
		return ErrClosed
	}
	return s.Err()
}

// enter begins a piece of background work, which must leave unless it gets an error.
func (s *Store) enter() error {
	s.life.RLock()
	err := s.usable()
	if err != nil {
		s.leave()
	}
	return err
}

// enterEra is enter for work that began earlier, and that a restore would have superseded.
func (s *Store) enterEra(era uint64) error {
	err := s.enter()
	if err == nil && era != s.era {
		s.leave()
		return ErrClosed
	}
	return err
}

func (s *Store) leave() { s.life.RUnlock() }

// forget ends an era, letting go of everything in memory that describes the disk.
func (s *Store) forget() {
	s.endEra()
	for _, in := range s.parts {
		in.cache.close()
	}
	s.room.close()
}

// endEra is forget, but for the machine's caches.
func (s *Store) endEra() {
	s.era++
	s.mu.Lock()
	snapshots := slices.Collect(maps.Keys(s.snapshots))
	s.mu.Unlock()
	for _, p := range snapshots {
		p.Close()
	}
	for _, in := range s.parts {
		in.closeIterators()
	}
	s.warm.close()
	s.dropped.clear()
	s.owned.clear()
	s.leftovers.spaces = nil // a restore may bring back a state that has them
}

// rewind forgets all that has been written since the last checkpoint.
func (s *Store) rewind() {
	s.forget()
	s.useMachine(s.newMachine(s.room.budget))
}

func (s *Store) useMachine(m machine) {
	s.machine = m
	s.compactions.moving.Store(false)
	s.compactions.postpone(false)
}

// Close waits for the background calls in progress, and releases the store. The machine lane must
// have stopped. Writes since the last checkpoint are lost, as they would be in a crash.
func (s *Store) Close() (err error) {
	s.compactions.closing.Store(true)
	s.life.Lock()
	defer s.life.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.forget()
	s.machine = s.newMachine(0) // a stray call must not reach unmapped memory
	if s.db != nil {
		err = s.db.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	s.failure.CompareAndSwap(nil, &ErrClosed)
	return err
}
