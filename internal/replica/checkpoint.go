package replica

import (
	"errors"
	"sync"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// entryOverheadBytes is what an entry takes on disk beyond its data, on average, by its padding.
const entryOverheadBytes = 2048

// checkpoints is the applier's record of what is on disk. A checkpoint is cut between two entries, and
// written by another lane while the machine goes on, once its entry is verified (verification.go).
//
// One is due by its age, by the bytes of log or of unwritten state, or by the time that a restart would spend
// replaying the log. The bytes say little of that time: a short call may compute for long, or use many keys
// that a restarted replica must read from its disk. All replicas must count the same time,
// so the leader puts its estimate in the log (takeReplayCost), and each replica adds that up.
//
// After a restart, the first replica to finish its replay serves, provided that a majority is not far behind it. So not
// every checkpoint has to be recent, and the replicas take turns. They count the same entries, and so keep the
// distances with which they began.
//
// For a catch-up, the log names an entry after which every follower cuts one and pins it (transfer.Server.Share).
// One that can't cut just then takes no part, since it must not stop applying: see mayShare.
// If none can, the catch-up takes a peer's own checkpoint.
type checkpoints struct {
	writer  world.Lane
	saved   uint64 // the index of the last one written
	needed  uint64 // an index that someone is waiting to see saved
	tidying bool
	cutDue  bool // once the state is committed
	writing bool
	held    func() // writes the one that has been cut, while that waits to be verified

	heldIndex uint64

	writingBytes  int64 // about
	writingPieces int64 // of those, in long streams
	cutStreams    int64 // the bytes in all streams, at the last cut
	claimed       int64 // see claimSpace
	starved       bool  // the one being written was refused disk space

	streamsShortAt time.Duration // when they last had little that was unwritten

	sharing  bool // the one being written is a shared image
	declined bool // one was asked for while it was being written

	bytesLeft  int64         // of log, until this replica's next turn
	replayLeft time.Duration // the same in the time to replay
	hasTurn    bool
	dueAt      time.Duration // by age
	replayCost time.Duration // of all entries up to the last report
	recountIn  time.Duration // of that cost
}

// awaitTurn has this replica's next turn come so many turns from now.
func (a *applier) awaitTurn(turns int) {
	a.bytesLeft = a.r.cfg.CheckpointBytes * int64(turns) / int64(a.r.cfg.Replicas)
	a.replayLeft = a.r.limits.ReplayTime.Get() * time.Duration(turns) / time.Duration(grid.Majority(a.r.cfg.Replicas))
}

// schedule sets when the next checkpoint is due by its age. Without the chance element, the replicas of a group
// would all load their disks at the same moment.
func (a *applier) schedule() {
	share := 0.6 + 0.4*float64(a.r.world.Random()%1024)/1024
	a.dueAt = a.r.world.Elapsed() + time.Duration(share*float64(a.r.cfg.CheckpointAge))
}

// needCheckpoint may be called from any lane.
func (a *applier) needCheckpoint(index uint64) { a.wishFor(index, 0) }

// wishes gathers the requests for checkpoints until the machine lane takes them. A peer repeats its own a hundred times a
// second, and with a task for each, a slow lane would never get to the entries that the checkpoint is waiting for.
type wishes struct {
	mu               sync.Mutex
	needed, askedFor uint64
	queued           bool // a task will take them
}

func (a *applier) wishFor(needed, askedFor uint64) {
	w := &a.wishes
	w.mu.Lock()
	first := !w.queued
	w.needed, w.askedFor, w.queued = max(w.needed, needed), max(w.askedFor, askedFor), true
	w.mu.Unlock()
	if first {
		a.lane.Do(func() {
			w.mu.Lock()
			a.needed, a.askedFor = max(a.needed, w.needed), max(a.askedFor, w.askedFor)
			w.needed, w.askedFor, w.queued = 0, 0, false
			w.mu.Unlock()
			a.maybeCheckpoint()
		})
	}
}

// takeReplayCost estimates how long the entries since its last call would take with an empty cache.
func (a *applier) takeReplayCost() time.Duration {
	before := a.replayCost
	a.replayCost = a.busy + time.Duration(a.r.store.SparedReads())*a.r.limits.ColdRead.Use()
	cost := max(a.replayCost-before, 0) // a restore resets the store's count
	if a.recountIn -= cost; a.recountIn <= 0 {
		a.recountIn = a.r.limits.ReplayTime.Get()
		a.r.store.Recount() // other replicas have cut meanwhile, and their replays would read the keys again
	}
	return cost
}

func (a *applier) applied(bytes int, observations *control.Observations) {
	if a.replayLeft -= time.Duration(observations.GetReplayMicros()) * time.Microsecond; a.replayLeft <= 0 {
		a.r.limits.ReplayTime.Use()
	}
	if a.bytesLeft -= int64(bytes + entryOverheadBytes); a.bytesLeft <= 0 || a.replayLeft <= 0 {
		a.hasTurn = true
		a.awaitTurn(a.r.cfg.Replicas)
	}
	if observations.GetPinImage() {
		a.cutImage()
	}
	a.r.account.Granted(a.r.world.Elapsed(), grantIn(observations))
	a.r.provideMemory()
	a.maybeCheckpoint()
}

// cutImage follows an entry that asks for a shared image. That entry is committed, so the cut isn't put off.
func (a *applier) cutImage() {
	if a.mayShare() {
		a.sharing = true
		a.cut()
	} else if a.writing {
		a.declined = true
		a.stock()
	}
}

// mayShare is false for a leader, whose callers would feel the checkpoint, and for a disk so full that it could never be written.
func (a *applier) mayShare() bool {
	return a.leader == nil && !a.writing && a.rerun.target.index == 0 && !a.crowded()
}

// storeBehind reports whether the services that write most must wait for the disk to take some of the cache.
func (a *applier) storeBehind() bool { return a.writing && a.r.store.Dirty() > 2*a.dirtyLimit() }

// overfull reports whether all entries must. The others may go on for longer only if the cache and the disk have room.
// A checkpoint that waits to be verified holds none up: one of the next MaxUnverified ends that wait. It does as soon as such an entry
// has run, since the control lane's word may be queued behind all that a start has read.
func (a *applier) overfull() bool {
	return (a.held == nil || a.heldIndex <= a.verified.index) && a.storeBehind() && (a.starved || !a.r.space.Usage().Allows(diskspace.Growth) ||
		a.r.store.Dirty() > a.mostDirty())
}

// mostDirty is the unwritten bytes at which a replica with disk space is overfull.
func (a *applier) mostDirty() int { return min(3*a.dirtyLimit(), a.r.cfg.CacheBytes*2/3) }

// dirtyLimit is the unwritten bytes at which a checkpoint is due.
func (a *applier) dirtyLimit() int {
	return a.r.limits.MaxDirtyBytes.Clamp(min(a.r.cfg.CacheBytes/3, int(a.r.space.Usage().Table())))
}

func (a *applier) maybeCheckpoint() {
	a.r.account.SetStoreLags(a.writing && !a.starved && a.r.store.Dirty() > a.dirtyLimit())
	if a.machine != nil && len(a.tasks.Offers) > 0 {
		a.measureUnwritten()
	}
	if a.machine == nil || a.writing || a.cutDue {
		return
	}
	index, dirty := a.machine.Index(), a.r.store.Dirty()
	if index == a.saved {
		a.needed = min(a.needed, index)
		return
	}
	a.reviewStreams()
	switch wanted := a.saved < a.needed && a.needed <= index; {
	case index < a.rerun.target.index:
	case index == a.rerun.target.index || a.machine.Halted() != nil:
		a.cut()
	case dirty > a.dirtyLimit()*3/2 && (dirty > a.r.cfg.CacheBytes/2 || !a.crowded()):
		a.cut()
	case a.replaying() && !wanted:
		// Calls are waiting for the replay, and every replica of the group is replaying at once.
	case !a.tidying && (wanted || dirty > a.dirtyLimit() || a.hasTurn || a.r.world.Elapsed() >= a.dueAt) && !a.crowded():
		a.tidying = true
		a.tidy()
	}
}

// reviewStreams asks for a checkpoint when the streams have gathered much, so that it is written while there is space.
//
// A checkpoint that is cut can never shrink. So one that the reserve alone couldn't hold waits a little, for the streams may yet
// drain. So does the registry, whose streams are long for a moment with every module.
func (a *applier) reviewStreams() {
	_, once := a.machine.UnsavedStreams()
	now := a.r.world.Elapsed()
	if once <= 2*a.dirtyLimit() || !a.r.space.Usage().Allows(diskspace.Growth) {
		a.streamsShortAt = now
	} else if a.host != nil && int64(once) <= a.r.space.Usage().Reserve/2 || a.r.cfg.Limits.Host.Stalled.Reached(now-a.streamsShortAt) {
		if a.needed <= a.saved {
			a.r.space.Measure() // for crowded, in case the disk has just filled
		}
		a.needed = max(a.needed, a.machine.Index())
	}
}

// tidy has the host write back its records a few at a time, between entries, and then cuts.
func (a *applier) tidy() {
	switch {
	case !a.tidying || a.machine == nil || a.crowded() || a.rerun.target.index != 0:
		a.tidying = false
	case a.host == nil || a.host.Tidy():
		a.cut()
	default:
		a.lane.After(a.r.limits.TidyInterval.Use(), a.tidy)
	}
}

func (a *applier) cut() {
	m, index := a.machine, a.machine.Index()
	if a.cutDue = a.tentative(); a.cutDue {
		a.tidying = false
		a.awaitCommit(index)
		return
	}
	_, pieces := m.UnsavedStreams()
	a.writingBytes, a.writingPieces = int64(a.r.store.Dirty()+pieces), int64(pieces)
	a.cutStreams = int64(m.StreamBytes())
	checkpoint := m.Cut()
	a.hasTurn, a.tidying, a.writing = false, false, true
	a.schedule()
	hash, identical := m.StateHash(), []store.SpaceID(nil)
	if a.sharing && a.host != nil {
		hash, identical = hash^a.host.Arrivals().LateCopies(), a.host.IdenticalSpaces()
	}
	saved := func() {
		a.r.cfg.Event("checkpoint")
		if a.sharing {
			a.share(hash, identical)
		}
		a.saved, a.sharing, a.declined = index, false, false
		a.backups.onSaved(index)
		a.lend(nil)
		a.stock()
		a.report(nil, nil)
	}
	a.held, a.heldIndex, a.rerun.target = func() { a.write(checkpoint, m, saved) }, index, entryHash{}
	a.stock()
	a.report(nil, nil)
	a.tellControl(func() { a.r.holdCheckpoint(index) })
}

func (a *applier) writeHeld(generation int) {
	if write := a.held; write != nil && generation == a.generation {
		a.held = nil
		a.stock()
		write()
	}
}

// write has a checkpoint of the machine m written, and calls saved unless m has been dropped meanwhile. If the
// disk has no space for it, it is tried again, and entries wait once the cache is full.
func (a *applier) write(checkpoint *store.Checkpoint, m *machine.Machine, saved func()) {
	end := func() {
		a.writing, a.writingBytes, a.writingPieces, a.starved = false, 0, 0, false
		if a.machine == m {
			saved()
		}
		a.maybeCheckpoint()
		a.run()
	}
	retry := func() {
		if a.machine != m {
			end()
			return
		}
		a.r.cfg.Event("checkpoint waited for disk space")
		a.starved, a.sharing = true, false
		a.stock()
		a.write(checkpoint, m, saved)
		a.run()
	}
	keepFinals := a.keepFinals(checkpoint.Index())
	a.r.delays.store.begin(a.r.world.Elapsed(), float64(a.writingBytes)/float64(max(1, a.dirtyLimit())))
	a.writer.Do(func() {
		err := keepFinals()
		if err == nil {
			err = checkpoint.Write()
		}
		switch a.r.delays.store.end(a.r.world.Elapsed()); {
		case errors.Is(err, store.ErrNoSpace) && a.r.store.Err() == nil:
			a.lane.After(a.r.limits.SpaceRetry.Use(), retry)
		case err != nil:
			a.r.fail(err)
		default:
			a.lane.Do(func() {
				a.r.store.Finish(checkpoint)
				end()
			})
		}
	})
}

// pin passes a snapshot of the disk to use, on the writer's lane. So no checkpoint that is cut later can be in it.
func (a *applier) pin(use func(*store.Snapshot)) {
	a.writer.Do(func() {
		snapshot, err := a.r.store.Pin()
		if err != nil {
			a.r.fail(err)
			return
		}
		use(snapshot)
	})
}

// share gives the server an image of the checkpoint that has just been written.
func (a *applier) share(hash uint64, identical []store.SpaceID) {
	a.pin(func(snapshot *store.Snapshot) {
		a.r.cfg.Event("shared image pinned")
		a.r.server.Lane.Do(func() { a.r.server.Share(snapshot, hash, identical) })
	})
}

// provideMemory has memory made ready if the cache is growing. It may be called from any lane that uses the store.
func (r *Replica) provideMemory() {
	if r.store.WantsMemory() {
		r.memory.Do(r.store.Provide)
	}
}
