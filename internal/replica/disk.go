package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/world"
	"meridian/internal/replica/consensus"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/aside"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/durable"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// ErrFormat means that the disk or the log holds something that a build with other formats has written.
var ErrFormat = errors.New("this build can't read this replica's data")

// maxIngestBytes is the size of a copy's tables, and the most of a catch-up that is lost in a crash.
const maxIngestBytes = 32 << 20

// What a replica keeps in its folder.
const (
	logDir     = "log"
	stateDir   = "state"
	damagedDir = "state.damaged" // set aside until another state has replaced it, in case it is the last copy
	damageMark = "damage-found"  // and a dot and the table's name, if the damage was in one. A name needs no block, and no crash leaves half of it
)

// Folders are those in a replica's folder that hold its data.
var Folders = []string{logDir, stateDir, damagedDir}

// LogFolder is the one of those that holds the log.
const LogFolder = logDir

// StateFolder is the one of those that holds the store.
const StateFolder = stateDir

func formatError(err error) error {
	if errors.Is(err, wal.ErrFormat) || errors.Is(err, store.ErrFormat) || errors.Is(err, machine.ErrFormat) {
		return fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return err
}

func (c *Config) path(name string) string { return c.FS.PathJoin(c.Dir, name) }

// openLog adds the replica's tuning to some options.
func (c *Config) openLog(o wal.Options) (*wal.Log, error) {
	o.SegmentBytes, o.TailBytes, o.Direct = c.SegmentBytes, c.Limits.OrDefault().Replica.TailBytes.Clamp(c.SegmentBytes), c.Direct
	return wal.Open(c.FS, c.path(logDir), o)
}

// Format makes the disk of a founding member of a new group. Nothing else does: a replica that finds its
// disk empty has lost it, and must learn from its peers what it held.
func Format(cfg Config) error { return FormatAt(cfg, machine.FirstIndex) }

// FormatAt is Format for a group that begins with the state at an index, which Restore has written.
func FormatAt(cfg Config, index uint64) error {
	log, err := cfg.openLog(wal.Options{Founding: true})
	if err != nil {
		return err
	}
	if log.Last() != 0 || log.Damaged() {
		return errors.Join(fmt.Errorf("%s already holds a replica's data", cfg.Dir), log.Close())
	}
	return errors.Join(consensus.Found(log, index), log.Close())
}

// openState opens the store. If that is damaged it erases the arriving copies that are, and if the damage is
// elsewhere it opens an empty store instead.
func (r *Replica) openState() (err error) {
	if err := r.cfg.FS.MkdirAll(r.cfg.Dir, 0o700); err != nil {
		return err
	}
	r.space = diskspace.NewMounted(r.cfg.FS, r.cfg.Dir, r.cfg.Mounts, r.limits.ReserveBytes.Use(), r.cfg.Ballast)
	if _, err := r.cfg.FS.Stat(r.cfg.path(logDir)); err != nil && !r.space.Usage().Allows(diskspace.Checkpoint) {
		return diskspace.ErrNoSpace // it has nothing to free, and would only stop at its first writes
	}
	if err := errors.Join(r.cfg.damagedState().Finish(), r.cfg.unreadable(logDir).Finish()); err != nil {
		return err
	}
	if err := r.reviewUnreadable(); err != nil {
		return err
	}
	defer func() { r.markUnreadable(err) }()
	if len(r.damageMarks()) > 0 {
		err = store.ErrDamaged
	} else {
		err = r.openStore()
	}
	if errors.Is(err, store.ErrDamaged) {
		err = r.repairStore(err)
	}
	if errors.Is(err, store.ErrDamaged) && r.cfg.Replicas > 1 {
		if err = r.setStateAside(err); err == nil {
			err = r.openStore()
		}
	}
	return formatError(err)
}

func (r *Replica) openLog(early wal.EarlyReader) (err error) {
	options := wal.Options{Space: r.space, Home: r.cfg.Home, Generation: r.cfg.Generation, Route: r.cfg.Route, Early: early}
	options.Unrecorded = func(err error) {
		r.cfg.Log.Warn("the node's folder can't be written. Until it can, an older copy of this replica's data would not be known to be old", "error", err)
	}
	if r.log, err = r.cfg.openLog(options); err != nil {
		return err
	}
	if record := r.log.Superseded(); record != "" {
		r.recovery.lastRepair = "it has run on another disk since it last used this one"
		r.cfg.Log.Warn("this replica has run on another disk since it last used this one, so it must catch up before it counts. "+
			"If most of its group says so, check their mounts, and see the runbook", "record", record)
	}
	if givenUp, _ := r.cfg.unreadable(logDir).InUse(); r.log.Damaged() || r.log.Last() == 0 && givenUp {
		r.recovery.lastRepair = cmp.Or(r.recovery.lastRepair, "its log was damaged or lost")
	}
	return nil
}

func (r *Replica) storeOptions() store.Options {
	return store.Options{
		CacheBytes: r.cfg.CacheBytes, BlockCacheBytes: r.cfg.BlockCacheBytes, MaxPile: r.cfg.MaxPile, Log: r.cfg.Log, OnDamage: r.fail,
		IngestBytes: min(128*r.cfg.PageBytes, maxIngestBytes), Space: r.space, UnrankedCompactions: r.cfg.UnrankedCompactions,
		HistoryBytes: r.cfg.HistoryBytes, Lockstep: r.cfg.Lockstep, Beside: func(a, b func()) { world.Beside(r.world, a, b) },
		Overlap: func(n int, wait func(int)) { world.Overlap(r.world, n, wait) }, GiveTurn: func() { world.GiveTurn(r.world) },
		Hurry: func() { world.Hurry(r.world) },
	}
}

func (r *Replica) openStore() (err error) {
	r.store, err = store.Open(r.cfg.FS, r.cfg.path(stateDir), r.storeOptions())
	return err
}

// repairStore opens a damaged store without its damaged copies. If it has none, and may still use what is damaged, the damage is returned.
func (r *Replica) repairStore(damage error) error {
	// The mark goes first. After a crash, a mark that no copy explains would cost the whole state.
	options := r.storeOptions()
	if marks := r.damageMarks(); len(marks) == 1 {
		_, options.DamagedTable, _ = strings.Cut(marks[0], ".")
	}
	erased, err := store.Repair(r.cfg.FS, r.cfg.path(stateDir), options, r.removeDamageMark)
	gone := false
	if err == nil && len(erased) == 0 && r.cfg.Replicas > 1 && options.DamagedTable != "" {
		gone, err = store.Lacks(r.cfg.FS, r.cfg.path(stateDir), options, options.DamagedTable)
	}
	switch {
	case err != nil:
		return err
	case len(erased) > 0:
		r.cfg.Log.Warn("erased damaged copies of arriving services, which will be fetched again", "copies", len(erased))
		r.cfg.Event("damaged copy erased")
	case r.cfg.Replicas > 1 && !gone:
		return damage
	default: // the damaged table has gone. Or there is no other state, so it goes on with this one as far as it can
		if err := r.removeDamageMark(); err != nil {
			return err
		}
	}
	return r.openStore()
}

// markDamage leaves word for the next start, which might not come upon the bad block by itself.
func (r *Replica) markDamage(cause error) {
	if r.markUnreadable(cause); !errors.Is(cause, store.ErrDamaged) {
		return
	}
	name := damageMark
	if path := store.DamagedTable(cause); path != "" {
		name += "." + r.cfg.FS.PathBase(path)
	}
	if mark, err := r.cfg.FS.Create(r.cfg.path(name), vfs.WriteCategoryUnspecified); err == nil {
		_ = mark.Close() // if the mark is lost, the damage is found again
	}
}

func (r *Replica) damageMarks() []string {
	names, _ := r.cfg.FS.List(r.cfg.Dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, damageMark) })
}

// removeDamageMark also makes the other changes to the replica's folder durable.
func (r *Replica) removeDamageMark() error {
	for _, name := range r.damageMarks() {
		if err := r.cfg.FS.RemoveAll(r.cfg.path(name)); err != nil {
			return err
		}
	}
	return durable.SyncDir(r.cfg.FS, r.cfg.Dir)
}

// aside returns where the files of one of the replica's folders go when they are given up.
func (c *Config) aside(folder, name string) aside.Place {
	return aside.Place{FS: c.FS, Root: c.Dir, Folder: folder, Name: name}
}

func (c *Config) damagedState() aside.Place { return c.aside(stateDir, damagedDir) }

func (r *Replica) setStateAside(why error) error {
	r.cfg.Log.Error("the state on disk is damaged, and will be rebuilt", "error", why)
	r.cfg.Event("damaged state set aside")
	r.recovery.lastRepair = "its state was damaged"
	if err := r.cfg.damagedState().TakeAll(); err != nil {
		return err
	}
	return r.removeDamageMark()
}

func (r *Replica) discardDamaged() {
	if err := r.cfg.damagedState().Discard(); err != nil {
		r.cfg.Log.Warn("could not remove the damaged state", "error", err)
	}
}
