package replica

import (
	"math"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/consensus"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/wal"
)

// A start has three long steps: reading the log, which waits for the disk, and loading modules and replaying
// entries, which need cores. They overlap. The state is opened first, which is quick and names the modules and the
// index to replay from. Then the log is read, and hands each committed entry to the machine lane as it finds it
// (wal.EarlyReader). Consensus begins only when all of the log has been checked, because a replica whose log is
// damaged must not vote like the others. journal/restarting.md has the figures.

// start reads the log and begins consensus, for a state at this index, or at 0 if it has to be fetched.
func (r *Replica) start(index uint64) (err error) {
	a := r.applier
	r.state = state{feeder: newFeeder(index), applied: index, checkpoint: index, halted: haltOf(a.machine)}
	early := wal.EarlyReader{After: index}
	var earlyTerm uint64
	if a.host != nil {
		r.disk.storedBytes = a.host.StoredBytes()
	}
	if index > 0 {
		a.replayTo = math.MaxUint64
		a.lane.Do(func() { a.start(0) })
		bytes := 0
		early.Take = func(entries []wal.Entry, term uint64) bool {
			for _, e := range entries {
				bytes += len(e.Data) + entryOverheadBytes
			}
			r.state.fed, earlyTerm = r.state.fed+uint64(len(entries)), term
			r.state.committed = r.state.fed
			a.give(0, r.state.fed, term, entries)
			return !r.limits.EarlyReplayBytes.Reached(bytes)
		}
	}
	if err := r.openLog(early); err != nil {
		return err
	}
	r.flushes.Lane = r.world.NewLane("log", world.Sync)
	r.node, err = consensus.New(consensus.Config{
		Self: r.cfg.Self, Replicas: r.cfg.Replicas, OldDisks: r.cfg.OldDisks, Limits: &r.cfg.Limits.Consensus, Log: r.log, World: r.world,
		Lane: r.control, Disk: &r.flushes, Changed: r.settle, Hashed: r.onHash, Running: r.running, Failed: r.fail, Event: r.cfg.Event,
		Timeline: r.cfg.Timeline, LogFull: r.logFull, Burdened: r.burdened, Memory: *r.cfg.Memory, Vital: r.cfg.Self.Group == grid.Registry,
	})
	if err != nil {
		return err
	}
	if r.state.fed > index {
		r.cfg.Event("replayed while reading the log")
		r.node.SetOpenedState(r.state.fed, earlyTerm) // a log that turns out damaged may remember less
	}
	commit := r.node.Commit()
	a.lane.Do(func() { a.replayTo = commit })
	r.state.appliedAt = r.world.Elapsed()
	r.publishHealth()
	r.control.Do(func() {
		if _, unfinished := r.store.Restoring(); index == 0 && unfinished {
			r.recovery.restore(machine.FirstIndex, "a catch-up was interrupted")
		} else if index == 0 {
			r.recovery.restore(machine.FirstIndex, missedSwitch)
		}
		r.tick()
	})
	if r.cfg.Upgrade != nil {
		r.cfg.Upgrade.Watch(func() { r.control.Do(r.settle) })
	}
	r.control.release()
	r.pull.release()
	return nil
}
