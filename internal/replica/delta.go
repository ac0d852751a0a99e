package replica

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/replica/catchup"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// deltas joins package catchup to the replica. It belongs to the control lane.
type deltas struct {
	r         *Replica
	gauge     catchup.Gauge
	retention catchup.Retention
	sender    *catchup.Sender
	receiver  *catchup.Receiver // on the puller's lane

	backlog time.Duration // at the last tick, or 0 if that was no reason to catch up

	commit   uint64 // the group's
	commitAt time.Duration
	seeking  atomic.Bool // the receiver has yet to take the last tick's ask
	stuck    stuck
	unstuck  int           // times in a row, since it was last level or got further with a delta
	fetched  int64         // the most that it has had of one, since it last had nothing
	wantedAt time.Duration // when it last had a use for that

	// From when an offer is taken until the machine runs again:
	taking     bool
	takenAt    time.Duration
	hold       func() // see catchup.Offer
	installed  bool
	senderLost bool
}

// stuck describes a follower that can't run the log from its present state.
type stuck struct {
	generation   int
	since        time.Duration // or 0
	seekingSince time.Duration // later, if it could not ask at first
	atLeast      uint64        // the index from which it could
	spurned      bool
}

func newDeltas(r *Replica) *deltas {
	l := &r.cfg.Limits.CatchUp
	d := &deltas{r: r, gauge: catchup.Gauge{Limits: l}, retention: catchup.Retention{Limits: l}, wantedAt: r.world.Elapsed()}
	d.sender = &catchup.Sender{
		Store: r.store, World: r.world, Lane: chargedLane{r.server.Lane, r, budget.CatchUp}, Limits: l,
		NeedCheckpoint: r.applier.needCheckpoint, Audits: r.cfg.AuditsDeltas,
	}
	d.receiver = &catchup.Receiver{
		Self: r.cfg.Self, Replicas: r.cfg.Replicas, Store: r.store, World: r.world, Lane: r.pull, Limits: l, PageBytes: r.cfg.PageBytes,
		Offered: func(offer catchup.Offer) { r.control.Do(func() { d.onOffer(offer) }) }, Cached: r.provideMemory, Event: r.cfg.Event, Audits: r.cfg.AuditsDeltas,
		Spurned:   func() { r.control.Do(func() { d.stuck.spurned = true }) },
		Installed: func(index uint64) { r.control.Do(func() { d.onInstalled(index) }) },
	}
	return d
}

func (d *deltas) tick() {
	r, s, now := d.r, &d.r.state, d.r.world.Elapsed()
	if commit := r.node.GroupCommit(); commit != d.commit {
		d.commit, d.commitAt = commit, now
	}
	d.receiver.GroupStands.Store(r.cfg.Limits.CatchUp.Silence.Reached(now - d.commitAt))
	if d.backlog = 0; s.restoring {
		if d.taking && !d.installed && now-d.takenAt < r.cfg.Limits.CatchUp.Memory.Get()/2 {
			d.hold()
		}
		return
	}
	d.noteEnd()
	if r.log.Last() < s.applied {
		d.gauge.Pause()
	}
	backlog, lag := d.gauge.Follow(now, s.applied, r.node.GroupCommit())
	ask := catchup.Ask{Now: s.now, Lag: lag, AtLeast: d.reaches() + 1, Stable: r.node.Stable(), WholeBytes: d.bytesWorth(backlog)}
	switch {
	case !d.mayTakePart():
		return
	case d.isStuck():
		// A whole state comes faster for its size, and needs no room beside the old one.
		ask.Lag, ask.AtLeast = 0, max(ask.AtLeast, d.stuck.atLeast)
		ask.WholeBytes = min(r.disk.storedBytes/2, r.space.Usage().Spare(diskspace.Copy)/2)
		backlog = r.cfg.Limits.CatchUp.Absence.Get() // there is no replay to lose to
	case lag == 0 || d.wouldWasteCopies(ask.WholeBytes/2):
		if r.node.Trusted() && r.fit() {
			d.unstuck = 0
		}
		return
	case s.awaited != 0: // if its link is what is slow, a delta gains nothing, and its copies' sources won't keep them for ever
		backlog = min(backlog, r.cfg.Limits.CatchUp.Patience.Get())
	}
	d.backlog, d.wantedAt = backlog, now
	if !d.seeking.Swap(true) { // or a slow lane would have time for nothing else
		d.receiver.Lane.Do(func() {
			d.seeking.Store(false)
			d.receiver.Seek(ask)
		})
	}
}

// reaches returns how far the machine will get with the entries that it has been given.
func (d *deltas) reaches() uint64 {
	if s := &d.r.state; s.awaited != 0 {
		return s.executed
	}
	return d.r.state.fed
}

func (d *deltas) noteEnd() {
	if d.taking {
		d.taking, d.wantedAt = false, d.r.world.Elapsed()
		if d.senderLost && !d.installed {
			d.gauge.Interrupted(d.r.world.Elapsed(), d.takenAt)
		} else {
			d.gauge.Ended(d.r.world.Elapsed(), d.takenAt, d.installed)
		}
	}
}

func (d *deltas) bytesWorth(backlog time.Duration) int64 {
	return int64(backlog.Seconds() * float64(d.r.cfg.Limits.CatchUp.WholeRate.Use()))
}

// wouldWasteCopies reports whether a follower that waits at a takeover has fetched much, which a delta might bring again.
func (d *deltas) wouldWasteCopies(much int64) bool {
	for _, c := range d.r.state.copies {
		much -= c.Bytes
	}
	return d.r.state.awaited != 0 && much < 0
}

// mayUnstick is asked for as long as the machine can't go on, unless from an index. It is false once the state has to be dropped for that.
func (d *deltas) mayUnstick(atLeast uint64) bool {
	r, l, now := d.r, &d.r.cfg.Limits.CatchUp, d.r.world.Elapsed()
	fetched := r.store.FetchedBytes()
	if d.noteEnd(); !d.isStuck() {
		d.stuck = stuck{generation: r.state.generation, since: max(1, now), seekingSince: now}
		if d.unstuck++; fetched > d.fetched {
			d.unstuck, d.fetched = 1, fetched
		}
	}
	d.stuck.atLeast = atLeast
	// Just after a start it knows neither its state's size nor its leader, and that is no reason to drop the state.
	measured := r.disk.credit != nil || r.disk.storedBytes > 0
	if !measured {
		r.measureDisk()
	}
	worthKeeping := !(measured && l.SmallState.Undercut(r.disk.storedBytes)) && !l.StuckTries.Exceeded(d.unstuck)
	if fetched > 0 && !r.known.Known && !r.cfg.Limits.Transfer.ImageTimeout.Reached(now-d.stuck.since) {
		d.stuck.seekingSince = now // half of a delta outlasts a cut link for as long as half of a whole state does
	}
	hopeful := fetched > 0 || !d.stuck.spurned && !d.gauge.Failed(now)
	return worthKeeping && d.isInOrder() && hopeful && !l.Patience.Reached((now-d.stuck.seekingSince)/2)
}

func (d *deltas) isStuck() bool {
	return d.stuck.since != 0 && d.stuck.generation == d.r.state.generation
}

func (d *deltas) mayTakePart() bool { return d.r.known.Known && d.isInOrder() }

// isInOrder is true of a follower with a state and a disk that are.
func (d *deltas) isInOrder() bool {
	r := d.r
	_, differing := r.state.inquiry.differing()
	return r.cfg.HistoryBytes > 0 && r.cfg.Replicas > 2 && r.leader == nil && !r.leaving &&
		!r.state.restoring && r.state.halted == nil && len(differing) == 0 && !r.space.Usage().Low()
}

// forgetHistory is called every second.
func (d *deltas) forgetHistory() {
	r := d.r
	upTo := d.retention.Step(r.world.Elapsed(), catchup.Holdings{
		Checkpoint: r.state.checkpoint, Commit: r.node.Commit(), Floor: r.node.Floor(), Freed: r.store.LastFreed(), Large: r.disk.storedBytes > r.cfg.HistoryBytes,
		CutOff: !r.known.Known,
	})
	if !r.known.Known {
		d.wantedAt = r.world.Elapsed()
	}
	if r.store.FetchedBytes() == 0 {
		d.fetched = 0
	} else if !d.taking && (r.space.Usage().Low() || r.cfg.Limits.CatchUp.Memory.Reached(r.world.Elapsed()-d.wantedAt)) {
		d.receiver.Lane.Do(d.receiver.Forget)
	}
	if r.cfg.HistoryBytes > 0 { // changes are worth keeping while they are smaller than the state
		r.store.SetHistoryBytes(max(r.cfg.HistoryBytes, r.disk.storedBytes))
	}
	r.task.Do(func() { r.store.ForgetHistory(upTo) })
}

func (d *deltas) onOffer(offer catchup.Offer) {
	r := d.r
	if d.backlog == 0 || !d.mayTakePart() || offer.Index <= d.reaches() || r.store.Pinned() || r.stopped.Load() {
		d.receiver.Lane.Do(d.receiver.Decline)
		return
	}
	r.cfg.Log.Info("fetching a peer's changes, in place of running the log", "index", r.state.applied, "theirs", offer.Index, "backlog", d.backlog)
	r.cfg.Event("delta begun")
	backlog, began := d.backlog, r.world.Elapsed()
	d.taking, d.takenAt, d.hold, d.installed, d.senderLost = true, began, offer.Hold, false, false
	r.recovery.reopenState("state opened after a delta", func(done func()) {
		d.receiver.Fetch(offer, backlog, func(result catchup.Result) {
			d.report(result, r.world.Elapsed()-began)
			r.control.Do(func() { d.senderLost = errors.Is(result.Err, catchup.ErrLost) })
			done()
		})
	})
	r.settle()
}

func (d *deltas) onInstalled(index uint64) {
	d.r.cfg.Event("delta installed")
	d.installed = true
	d.r.node.SetSavedState(index)
}

// report may be called from any lane.
func (d *deltas) report(result catchup.Result, took time.Duration) {
	log := d.r.cfg.Log.With("peer", result.Peer, "rounds", result.Rounds, "whole", result.Whole, "mib", result.Bytes>>20, "ms", took.Milliseconds(),
		"ms_awaiting_checkpoints", result.Waited.Milliseconds())
	switch err := result.Err; {
	case err == nil:
		log.Info("installed a peer's changes")
	case errors.Is(err, store.ErrWrongState):
		d.r.cfg.Event("wrong state refused")
		log.Error("a peer's state is wrong, so the log will be run instead", "error", err)
	default:
		d.r.cfg.Event("delta given up")
		log.Warn("could not fetch a peer's changes, so the log will be run instead", "error", err)
	}
}

// receive takes a peer's frame, on any goroutine. A page is checked on its own lane.
func (d *deltas) receive(from grid.NodeID, frame []byte) {
	if !catchup.ForSender(frame[1:]) {
		d.receiver.Lane.Do(func() {
			if m, valid := catchup.Decode(frame[1:]); valid {
				d.receiver.Receive(from, m)
			}
		})
		return
	}
	m, valid := catchup.Decode(frame[1:])
	if ask, asks := m.Ask(); valid && asks {
		d.r.control.Do(func() { d.onAsk(from, m, ask) })
	} else if valid {
		d.sender.Lane.Do(func() { d.sender.Receive(from, m) })
	}
}

// onAsk gathers the sender's facts from the control lane and then the machine lane.
func (d *deltas) onAsk(from grid.NodeID, m catchup.Message, ask catchup.Ask) {
	r, a, s := d.r, d.r.applier, &d.r.state
	isAhead := s.applied >= max(ask.AtLeast, ask.Stable) && s.now.Sub(ask.Now) >= ask.Lag
	if !d.mayTakePart() || !r.fit() || !r.node.Trusted() || d.backlog != 0 || !isAhead || !r.space.Usage().Allows(diskspace.Growth) {
		d.sender.Refuse(from, m)
		return
	}
	facts := catchup.Facts{Stable: r.node.Stable(), StateBytes: r.disk.storedBytes}
	a.lane.Do(func() {
		if a.machine == nil {
			d.sender.Refuse(from, m)
			return
		}
		facts.Index, facts.Saved, facts.Takeovers = a.machine.Index(), a.saved, a.tasks.Reached
		facts.Unverified = a.cutDue || a.held != nil
		if a.host != nil {
			facts.Spared, facts.Lacking = a.host.Arrivals().CopySpaces()
			facts.Spared = slices.AppendSeq(facts.Spared, maps.Values(a.tasks.Kept))
		}
		d.sender.Lane.Do(func() { d.sender.Asked(from, m, facts) })
	})
}
