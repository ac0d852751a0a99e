package replica

import (
	"cmp"
	"errors"
	"fmt"

	"meridian/internal/platform/world"
	"meridian/internal/replica/consensus"
	"meridian/internal/replica/datadir"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// ErrFormat means that the disk or the log holds something that a build with other formats has written.
var ErrFormat = errors.New("this build can't read this replica's data")

// maxIngestBytes is the size of a copy's tables, and the most of a catch-up that is lost in a crash.
const maxIngestBytes = 32 << 20

func formatError(err error) error {
	if errors.Is(err, wal.ErrFormat) || errors.Is(err, store.ErrFormat) || errors.Is(err, machine.ErrFormat) {
		return fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return err
}

func (c *Config) dir() datadir.Dir {
	return datadir.Dir{FS: c.FS, Root: c.Dir, Alone: c.Replicas == 1, Log: c.Log, Event: c.Event}
}

// openLog adds the replica's tuning to some options.
func (c *Config) openLog(o wal.Options) (*wal.Log, error) {
	o.SegmentBytes, o.TailBytes, o.Direct = c.SegmentBytes, c.Limits.OrDefault().Replica.TailBytes.Clamp(c.SegmentBytes), c.Direct
	return wal.Open(c.FS, c.dir().Path(datadir.Log), o)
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

// openState opens the store, or an empty one if it is damaged beyond repair.
func (r *Replica) openState() (err error) {
	if err := r.cfg.FS.MkdirAll(r.cfg.Dir, 0o700); err != nil {
		return err
	}
	r.space = diskspace.NewMounted(r.cfg.FS, r.cfg.Dir, r.cfg.Mounts, r.limits.ReserveBytes.Use(), r.cfg.Ballast)
	if _, err := r.cfg.FS.Stat(r.cfg.dir().Path(datadir.Log)); err != nil && !r.space.Usage().Allows(diskspace.Checkpoint) {
		return diskspace.ErrNoSpace // it has nothing to free, and would only stop at its first writes
	}
	var setAside bool
	if r.store, setAside, err = r.cfg.dir().OpenStore(r.storeOptions(), &r.limits.UnreadableOpenings); setAside {
		r.recovery.lastRepair = "its state was damaged"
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
	if givenUp := r.cfg.dir().HasGivenUpLog(); r.log.Damaged() || r.log.Last() == 0 && givenUp {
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
		Hurry: func() { world.Hurry(r.world) }, Touch: func(memory []byte) { world.Touch(r.world, memory) },
	}
}

// hangsOn says what the replica has waited for so long that its group can't count on it, if anything.
func (r *Replica) hangsOn() string {
	if trouble := r.probes.Trouble(r.node.FlushingFor()); trouble != "" {
		return trouble
	}
	return r.lagsFor() // one file may hang, or only reads, or the link for entries, while the probes pass
}
