package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/consensus"
	"meridian/internal/diskspace"
	"meridian/internal/machine"
	"meridian/internal/store"
	"meridian/internal/wal"
)

// ErrFormat means that the disk or the log holds something that only a newer Meridian can read.
var ErrFormat = errors.New("this replica is too old for its data")

// maxIntakeBytes is the most of a copy that is lost in a crash, and the size of its tables.
const maxIntakeBytes = 32 << 20

// What a replica keeps in its folder.
const (
	logDir     = "log"
	stateDir   = "state"
	damagedDir = "state.damaged" // set aside until a peer serves its state, in case it is the last copy
	damageMark = "damage-found"
)

func formatError(err error) error {
	if errors.Is(err, wal.ErrFormat) || errors.Is(err, store.ErrFormat) || errors.Is(err, machine.ErrFormat) {
		return fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return err
}

func (c *Config) path(name string) string { return c.FS.PathJoin(c.Dir, name) }

func (c *Config) openLog(space *diskspace.Space, early wal.EarlyReader) (*wal.Log, error) {
	tailBytes := c.Limits.OrDefault().Replica.TailBytes.Clamp(c.SegmentBytes)
	return wal.Open(c.FS, c.path(logDir), wal.Options{
		SegmentBytes: c.SegmentBytes, TailBytes: tailBytes, Direct: c.Direct, Space: space, Early: early,
	})
}

// Format makes the disk of a founding member of a new group. Nothing else does: a replica that finds its
// disk empty has lost it, and must learn from its peers what it held.
func Format(cfg Config) error {
	log, err := cfg.openLog(nil, wal.EarlyReader{})
	if err != nil {
		return err
	}
	if log.Last() != 0 || log.Damaged() {
		return errors.Join(fmt.Errorf("%s already holds a replica's data", cfg.Dir), log.Close())
	}
	return errors.Join(consensus.Found(log, machine.FirstIndex), log.Close())
}

// openState opens the store, or an empty one in place of one that is damaged.
func (r *Replica) openState() (err error) {
	if err := r.cfg.FS.MkdirAll(r.cfg.Dir, 0o700); err != nil {
		return err
	}
	r.space = diskspace.New(r.cfg.FS, r.cfg.Dir, r.limits.ReserveBytes.Use(), r.cfg.Ballast)
	if _, err = r.cfg.FS.Stat(r.cfg.path(damageMark)); err == nil {
		err = store.ErrDamaged
	} else {
		err = r.openStore()
	}
	if errors.Is(err, store.ErrDamaged) && r.cfg.Replicas > 1 {
		r.cfg.Log.Error("the state on disk is damaged, and will be rebuilt", "error", err)
		r.cfg.Event("damaged state set aside")
		r.lastRepair = "its state was damaged"
		if err = r.setStateAside(); err == nil {
			err = r.openStore()
		}
	}
	return formatError(err)
}

func (r *Replica) openLog(early wal.EarlyReader) (err error) {
	if r.log, err = r.cfg.openLog(r.space, early); err == nil && r.log.Damaged() {
		r.lastRepair = cmp.Or(r.lastRepair, "its log was damaged")
	}
	return err
}

func (r *Replica) openStore() (err error) {
	r.store, err = store.Open(r.cfg.FS, r.cfg.path(stateDir), store.Options{
		CacheBytes: r.cfg.CacheBytes, BlockCacheBytes: r.cfg.BlockCacheBytes, Log: r.cfg.Log, OnDamage: r.fail,
		IntakeBytes: min(128*r.cfg.PageBytes, maxIntakeBytes), Space: r.space, UnrankedCompactions: r.cfg.UnrankedCompactions,
	})
	return err
}

// markDamage leaves word for the next start, which might not come upon the bad block by itself.
func (r *Replica) markDamage(cause error) {
	if !errors.Is(cause, store.ErrDamaged) || r.cfg.Replicas == 1 {
		return
	}
	if mark, err := r.cfg.FS.Create(r.cfg.path(damageMark), vfs.WriteCategoryUnspecified); err == nil {
		_ = mark.Close() // if the mark is lost, the damage is found again
	}
}

func (r *Replica) setStateAside() error {
	fs := r.cfg.FS
	r.discardDamaged()
	if _, err := fs.Stat(r.cfg.path(stateDir)); err == nil {
		if err := fs.Rename(r.cfg.path(stateDir), r.cfg.path(damagedDir)); err != nil {
			return err
		}
	}
	if err := fs.RemoveAll(r.cfg.path(damageMark)); err != nil {
		return err
	}
	dir, err := fs.OpenDir(r.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (r *Replica) discardDamaged() {
	if err := r.cfg.FS.RemoveAll(r.cfg.path(damagedDir)); err != nil {
		r.cfg.Log.Warn("could not remove the damaged state", "error", err)
	}
}
