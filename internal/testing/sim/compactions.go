package sim

import (
	"time"

	"meridian/internal/storage/diskspace"
)

// Pebble compacts on goroutines of its own, so a run that counted what that frees would not replay. A seed frees the space itself
// instead. It does so as late as it can, so that the ranks above a compaction's are refused first. A scenario's disks free nothing,
// which lets it use up a reserve with a few calls.

// lockstep is for store.Options. A seed spoils all of a store's tables alike, and lets Pebble run beside it, so that a crash may fall in a
// compaction. A scenario whose course depends on which tables there are asks for this instead.
func (s *simulation) lockstep() func(uint64) uint64 {
	if !s.setup.lockstep {
		return nil
	}
	return s.Rand.Uint64N
}

// compactLate keeps compacting the disks that need it, for the rest of the run.
func (s *simulation) compactLate() { s.compactBelow(diskspace.ClientCall) }

// compactBelow does that for the disks that refuse a rank.
func (s *simulation) compactBelow(rank diskspace.Rank) {
	if s.diskShort {
		for _, m := range s.members() {
			m.compact(rank)
		}
	}
	s.After(100*time.Millisecond, func() { s.compactBelow(rank) })
}

// compact frees what has been overwritten or deleted, once the disk refuses the rank. It doesn't if a real store
// would have had no space for a compaction even without all that.
func (m *member) compact(rank diskspace.Rank) {
	if !m.running() || m.stop.Load() != nil || m.everSpoiled || m.excused { // or this might find damage for the replica
		return
	}
	now, tables := m.replica.Holdings(), m.disk.Uncompacted()
	usage := diskspace.Usage{Available: m.disk.Available(), Reserve: now.Reserve}
	spare := usage.Spare(diskspace.Compaction) + tables
	if usage.Available >= usage.Only(rank) || spare < 0 {
		return
	}
	if live, err := now.Store.LiveBytes(); err == nil && live < tables && 2*live <= spare {
		m.disk.Compact(live)
		m.s.say("%v has compacted %d bytes of tables to %d", m.id, tables, live)
		m.s.count("full disk compacted")
	}
}
