// Package replica joins the parts of one replica: consensus, the state machine, the streams and the copies.
//
// It is written against a world.World, as functions that run on lanes:
//
//	control   consensus; for a leader, batching inputs (inputs.go, proposer.go) and carrying streams (streamsender.go)
//	log       flushes of the Raft log
//	machine   applying entries (applier.go)
//	and, in the background, checkpoints, compiling, and both directions of package transfer.
//
// Each piece of state belongs to one lane, unless it has a lock. Lanes talk by handing over functions.
package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/replica/clocks"
	"meridian/internal/replica/consensus"
	"meridian/internal/replica/datadir"
	"meridian/internal/replica/handover"
	"meridian/internal/replica/queries"
	"meridian/internal/replica/transfer"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// A Replica is a world.Node.
type Replica struct {
	cfg      Config
	build    *machine.Build
	limits   *limits.Replica
	world    world.World
	log      *wal.Log
	store    *store.Store
	space    *diskspace.Space
	control  *heldLane
	pull     *heldLane
	task     world.Lane // for the log's spare files, and other small jobs on the disk
	memory   world.Lane // waits for the cache's fresh memory
	applier  *applier
	server   *transfer.Server
	puller   *transfer.Puller
	passer   *transfer.Passer
	verifier *transfer.Verifier
	deltas   *deltas
	account  *budget.Account
	stop     sync.Once
	stopped  atomic.Bool
	nudges   nudges
	health   atomic.Pointer[control.Health]
	hashes   recentHashes
	stable   stableIndex

	// These belong to the control lane.
	node        *consensus.Node
	flushes     lastLane
	carried     carried
	leader      *leader            // while this replica leads
	gateways    map[uint16]gateway // by index
	announced   announced
	state       state
	switchover  switchover
	known       grid.Leadership
	lastLedTerm uint64
	preference  handover.Preference
	relievedAt  [grid.MaxReplicas]time.Duration // when it last asked each to lead, for being slow or for lack of links to disks with space
	steady      clocks.Follower
	wall        *world.WallClock
	statusAt    time.Duration // when it last told the leader its status
	preparing   bool
	disk        diskState
	probes      datadir.Probes
	delays      delays
	trail       trail
	recovery    recovery
	queries     queryDoor
	leaving     bool
	lastAtTick  uint64 // the log's last index
	ticks       int

	provenUntil [grid.Registry + 1]time.Duration // its links to other groups: see reach.go
	outreached  outreached

	timelineLane world.Lane // made for the first question about the timeline
	advanced     struct {   // the entry that it is working toward, and since when: see stalledFor
		index uint64
		at    time.Duration
	}
}

// state is what the control lane knows of the machine lane.
type state struct {
	generation int // counts restores; reports from an earlier one are ignored
	restoring  bool
	since      uint64 // the index of the state that was last fetched from a peer
	feeder
	applied      uint64 // the last entry that is both run and committed
	appliedAt    time.Duration
	now          grid.Time     // the group's steady time, as of that entry
	wallOffset   time.Duration // the group's wall time less its steady time, as of that entry
	hash         uint64
	cut          uint64 // the last that the state had passed at that entry
	checkpoint   uint64
	writePrice   uint32
	halted       *halted     // nil unless it has stopped for the next build
	awaited      grid.MoveID // the move whose copy the next entry is waiting for, or 0
	awaitedAt    time.Duration
	sought       grid.MoveID // the last of those that the puller has heard of. Its earlier word may be from before any peer had the copy
	unread       uint64      // see progress
	tasks        host.Tasks
	tasksAt      time.Duration // when they changed
	modules      moduleReport
	copies       []transfer.Status
	inquiry      inquiry
	verification verification
	unstable     uint64 // an index that was verified by unstableAt: see fetchIfLogIsKept
	unstableAt   time.Duration
	doneAt       map[task]time.Duration // see noteDone

	imageRequest uint64 // see control.ReplicaStatus
	erased       bool   // it is restoring, but waits for disk space before it fetches anything
}

// Open starts a replica from whatever its disk holds, which may be nothing. A log that can't be opened is reported
// to Config.Stopped, like any later failure.
func Open(cfg Config, w world.World) (*Replica, error) {
	if cfg.Replicas < 1 || cfg.Replicas > grid.MaxReplicas || int(cfg.Self.Index) >= cfg.Replicas {
		return nil, fmt.Errorf("there is no replica %v in a group of %d", cfg.Self, cfg.Replicas)
	}
	if cfg.Event == nil {
		cfg.Event = func(string) {}
	}
	if cfg.Observer == nil {
		cfg.Observer = noObserver{}
	}
	if cfg.Memory == nil {
		cfg.Memory = new(Memory)
	}
	cfg.Limits = cfg.Limits.OrDefault()
	r := &Replica{cfg: cfg, limits: &cfg.Limits.Replica, world: w, control: &heldLane{lane: w.NewLane("control", world.Brief)}}
	r.memory = w.NewLane("memory", world.Background)
	r.task, r.account = w.NewLane("chore", world.Background), budget.NewAccount(&cfg.Limits.Budget)
	r.hashes.ring, r.hashes.kept = make([]uint64, r.limits.KeptHashes.Get()), &r.limits.KeptHashes
	r.build, r.switchover = cfg.build(), switchover{r: r, agent: cfg.Upgrade}
	r.delays = delays{world: w, self: cfg.Self, replicas: cfg.Replicas, window: &r.limits.DelayWindow}
	r.gateways, r.recovery = map[uint16]gateway{}, recovery{r: r}
	r.steady, r.wall = clocks.NewFollower(w), world.NewWallClock(w, &cfg.Limits.Clock)
	if err := r.openState(); err != nil {
		return nil, err
	}
	r.queries.r, r.queries.guard = r, queries.NewGuard(w.NewLane("machine", world.Compute), w.Elapsed)
	r.applier = newApplier(r)
	logInPlace := func() error { return r.log.CheckPlace() } // the log is open before the control lane runs
	r.probes = datadir.NewProbes(r.cfg.dir(), w, r.control, r.limits, logInPlace, r.fail)
	r.server = &transfer.Server{
		Self: cfg.Self, Store: r.store, World: w, Lane: w.NewLane("serve", world.Background), Limits: &r.cfg.Limits.Transfer,
		Budget:         r.account,
		NeedCheckpoint: r.needCheckpoint,
		NeedWitnesses:  func() { r.control.Do(r.seekConfirmation) },
	}
	r.pull = &heldLane{lane: w.NewLane("pull", world.Background)}
	r.verifier = &transfer.Verifier{
		Store: r.store, Lane: chargedLane{w.NewLane("verify", world.Background), r, budget.Order},
		Limits: &r.cfg.Limits.Transfer, StepBytes: cfg.PageBytes, Event: cfg.Event,
	}
	loopback := func(frame []byte) { r.Receive(cfg.Self, frame) }
	r.passer = &transfer.Passer{
		Self: cfg.Self, Replicas: cfg.Replicas, World: w, Lane: w.NewLane("pass", world.Background), Limits: &r.cfg.Limits.Transfer,
		Budget: r.account, Leading: r.server.Leading, Loopback: loopback, Event: cfg.Event,
	}
	r.puller = &transfer.Puller{
		Self: cfg.Self, Sizes: r.cfg.sizeOf, Store: r.store, World: w, Lane: r.pull,
		Limits: &r.cfg.Limits.Transfer, NearBytes: &r.cfg.Limits.Move.RoundsAboveBytes, Budget: r.account, Verifier: r.verifier,
		PageBytes: cfg.PageBytes, BytesPerSecond: cfg.CopyBytesPerSecond, Progressed: r.onCopies, Accounted: r.logCopy, Cached: r.provideMemory,
		NeedImage: r.recovery.needImage, NeedSpace: r.onNoSpace, Failed: r.fail, Event: cfg.Event, Loopback: loopback,
		Refused: func(peer int, alone bool, why error) {
			if alone {
				cfg.Log.Error("a peer's state is wrong, and another's will be fetched", "peer", peer, "error", why)
			} else { // the operator empties the disk of a peer that is named
				cfg.Log.Error("a state that may have come from several peers doesn't add up, and will be fetched again", "error", why)
			}
		},
	}
	r.deltas = newDeltas(r)
	var index uint64
	var err error
	if !r.missedHalt() {
		index, err = r.applier.open()
	}
	if err != nil {
		r.cfg.dir().MarkDamage(err)
		return nil, errors.Join(formatError(err), r.Close())
	}
	r.health.Store(&control.Health{Role: "recovering", WaitingFor: "its log to open"})
	if err := r.start(index); err != nil {
		r.fail(err) // other lanes are using the store by now, so only the owner can close it
	}
	return r, nil
}

// Close releases the disk, once the replica's world has stopped.
func (r *Replica) Close() error {
	r.puller.Close()
	r.server.Close()
	r.deltas.receiver.Close()
	r.deltas.sender.Close()
	if r.log == nil { // it could not be opened
		return r.store.Close()
	}
	if r.node != nil {
		*r.cfg.Memory = r.node.Memory()
	}
	return errors.Join(r.probes.Close(), r.store.Close(), r.log.Close())
}

// fail stops the replica, from any goroutine. It sends nothing more, and heals when it is opened again.
func (r *Replica) fail(err error) {
	r.stop.Do(func() {
		r.stopped.Store(true)
		r.cfg.dir().MarkDamage(err)
		r.cfg.Stopped(formatError(err))
	})
}

// Receive implements world.Node.
func (r *Replica) Receive(from grid.NodeID, frame []byte) {
	switch {
	case len(frame) == 0 || r.stopped.Load():
	case grid.FrameKind(frame[0]) == grid.FrameRelay:
		r.onRelay(from, frame)
	default:
		r.receive(sender{NodeID: from}, frame)
	}
}

func (r *Replica) receive(from sender, frame []byte) {
	kind, content := grid.FrameKind(frame[0]), frame[1:]
	switch fromReplica := r.cfg.mayHave(from.NodeID); {
	case kind >= grid.FrameSlices && !fromReplica:
	case kind == grid.FrameFetch:
		r.server.Receive(from.NodeID, content)
	case kind == grid.FramePass || kind == grid.FramePage && transfer.IsForPasser(frame):
		r.passer.Receive(from.NodeID, frame)
	case kind == grid.FramePage:
		r.puller.Queue(from.NodeID, frame)
	case kind == grid.FrameCatchUp:
		if from.Group == r.cfg.Self.Group {
			r.deltas.receive(from.NodeID, frame)
		}
	default:
		taken, admitted := r.nudges.admit(from.NodeID, kind, content)
		if !admitted {
			return
		}
		r.control.Do(func() {
			taken()
			r.dispatch(from, kind, content)
			r.settle()
		})
	}
}

func (r *Replica) dispatch(from sender, kind grid.FrameKind, content []byte) {
	fromPeer, fromGateway := from.Group == r.cfg.Self.Group, from.Group == grid.Gateways && from.Index < clocks.MaxGateways
	if fromGateway {
		r.noteGateway(from, kind, content)
	}
	switch l := r.leader; {
	case kind == grid.FrameConsensus && fromPeer:
		if r.node.Receive(int(from.Index), content); r.state.verification.uncounted {
			r.countHashes()
		}
	case kind == grid.FrameAppends && fromPeer:
		r.node.ReceiveAppends(int(from.Index), content)
	case kind == grid.FrameBackfill && fromPeer:
		r.node.ReceiveBackfill(int(from.Index), content)
	case kind == grid.FrameStatus && fromPeer:
		r.onStatus(int(from.Index), content)
	case kind == grid.FrameHash && fromPeer:
		r.onHashFrame(from.Index, content)
	case kind == grid.FrameParcels:
		r.onParcels(from.NodeID, content)
	case kind == grid.FrameAsk:
		r.onAsk(from, content)
	case kind == grid.FrameQueries && fromGateway:
		r.queries.take(from, content)
	case kind == grid.FrameLeader:
		if l != nil && from.Group <= grid.Registry {
			l.streamSender.onHint(from.NodeID, content)
		}
		if hint, err := grid.DecodeLeadership(content); err == nil && hint.Known {
			r.heardAsFollower(from.Group, &control.ReplicaStatus{Answered: true, NotByLeader: hint.Index != from.Index})
		}
	case kind == grid.FrameProbe || l == nil:
		r.tellLeadership(from)
		r.heardAsFollower(from.Group, &control.ReplicaStatus{})
	case kind == grid.FrameSlices && !fromPeer:
		l.streamSender.onSlices(from.NodeID, content)
	case kind == grid.FrameQueryUse && fromPeer:
		l.onQueryUse(content)
	case kind == grid.FrameCalls && fromGateway:
		l.onCalls(from.Index, content)
	case kind == grid.FrameSubmit && fromGateway:
		l.onSubmit(from.Index, content)
	}
}

// Lost implements world.Node.
func (r *Replica) Lost(peer grid.NodeID) {
	r.passer.Lost(peer)
	r.puller.Lane.Do(func() {
		r.puller.Lost(peer)
		r.deltas.receiver.Lost(peer)
	})
	r.control.Do(func() {
		if peer.Group == r.cfg.Self.Group {
			r.node.Lost(int(peer.Index))
		} else if r.leader != nil && peer.Group <= grid.Registry {
			r.leader.streamSender.onLost(peer)
		} else if peer.Group == grid.Gateways {
			r.noteLostGateway(peer.Index)
		}
	})
}

// settle follows everything that happens on the control lane, and does whatever has become possible.
func (r *Replica) settle() {
	if r.stopped.Load() {
		return
	}
	r.node.Drive()
	r.stable.follow(r.node.Stable(), r.log)
	r.followLeadership()
	r.switchover.review()
	r.feed()
	if r.leader != nil && r.leader.proposer.propose() {
		r.node.Drive()
		r.feed()
	}
	r.sendBundles(&r.carried.outward)
	r.space.ExpectLog(r.log.Bytes(r.log.Flushed()))
	r.flushes.start()
	r.delays.noteBusy(r.state.runnable(r.state.committed) > 0)
	if !r.preparing && r.log.NeedsSpare() {
		r.preparing = true
		r.task.Do(func() {
			switch err := r.log.Prepare(); {
			case errors.Is(err, diskspace.ErrNoSpace): // the log can do without a spare
				r.control.After(r.limits.SpaceRetry.Use(), func() { r.preparing = false })
			case err != nil:
				r.fail(err)
			default:
				r.control.Do(func() { r.preparing = false })
			}
		})
	}
}

func (r *Replica) followLeadership() {
	now := r.node.Leadership()
	if now == r.known {
		return
	}
	r.known = now
	if r.leader != nil {
		r.leader.reads.abandon()
		r.leader = nil
		r.applier.lane.Do(func() { r.applier.lead(nil) })
	}
	if now.Known && now.Term != r.lastLedTerm { // a follower that has campaigned in vain finds the same leader again
		r.lastLedTerm = now.Term
		r.delays.unrest.Note(r.world.Elapsed())
		r.cfg.Log.Info("following a new leader", "leader", now.Index, "term", now.Term)
	}
	if r.node.Leading() {
		r.takeOffice()
	}
	r.sendOwnStatus()
	r.publishHealth()
}

func (r *Replica) takeOffice() {
	r.avoidCutOffPredecessor()
	l := newLeader(r)
	r.leader = l
	r.applier.lane.Do(func() { r.applier.lead(l) })
	r.announceToGateways()
}

// needCheckpoint is for another replica, or an export. It may be called from any lane.
func (r *Replica) needCheckpoint(index uint64) {
	r.applier.askForCheckpoint(index)
	r.control.Do(func() { r.state.verification.needed = max(r.state.verification.needed, index) })
}

// onProgress takes the machine lane's report.
func (r *Replica) onProgress(p progress) {
	s := &r.state
	if p.generation != s.generation {
		return
	}
	news := s.restoring || p.tasks != nil && (r.leader != nil || p.tasks.IsNewsAfter(&s.tasks))
	if s.restoring {
		s.restoring, s.since = false, p.index
		s.fed, s.committed = p.index, p.index
	}
	news = news || s.awaited != p.awaited || s.checkpoint != p.checkpoint || s.unread != p.unread || s.writePrice != p.writePrice
	s.writePrice = p.writePrice
	if p.checkpoint != s.checkpoint {
		r.measureDisk()
	}
	if p.awaited != s.awaited {
		s.awaitedAt = r.world.Elapsed()
	}
	s.checkpoint, s.awaited, s.unread, s.withheld = p.checkpoint, p.awaited, p.unread, p.withheld
	if p.tasks != nil {
		s.tasks, s.tasksAt = *p.tasks, r.world.Elapsed()
		r.setEager(true) // followers have these tasks too, once they have applied as much
	}
	if r.leader != nil && p.leader == r.leader {
		r.leader.onOutput(p.index, p.output)
		r.leader.proposer.onProgress(&p)
		r.leader.wishToFreeze(p.wantsToFreeze)
		r.leader.sharer.moved = r.leader.sharer.moved || s.tasks.Moving
	}
	if p.index > s.executed || len(s.results) == 0 {
		s.results = append(s.results, p.result)
	}
	if p.index > s.executed {
		s.executed = p.index
		r.tellHash(p.entryHash)
	}
	if r.takeResults(); news {
		r.sendOwnStatus()
	}
	r.settle()
}

// setEager hurries the followers while they are awaited. A busy group's are never far behind, and hurrying them would
// double its packets in mid-move, so there it takes hashes that are late.
func (r *Replica) setEager(awaited bool) {
	r.node.SetEager(r.cfg.Self.Group == grid.Registry || awaited && !r.node.Busy() || r.state.verification.stalled() || r.leader != nil && r.leader.proposer.halted)
}

// entersTerm reports whether the machine has just applied its first entry of the present term.
func (r *Replica) entersTerm(applied uint64) bool {
	before, _ := r.log.Term(r.state.applied)
	after, _ := r.log.Term(applied)
	return before != after && after == r.node.Term()
}

func (r *Replica) fit() bool { return !r.state.restoring && r.state.awaited == 0 }

func (r *Replica) noteFitness() {
	before := r.node.Trusted()
	applied := r.state.applied
	if r.state.halted != nil && !r.state.restoring {
		applied = max(applied, r.node.Commit()) // the rest is not for this build
	}
	r.node.SetState(applied, r.fit())
	if r.node.Trusted() && r.fit() && r.state.applied+r.limits.FeedEntries.Get() >= r.node.Commit() {
		r.recovery.chasing = false
	}
	if before || !r.node.Trusted() {
		return
	}
	r.cfg.Log.Info("caught up", "index", r.state.applied)
	r.cfg.Upgrade.AskGroup()
	r.space.Release()
	r.task.Do(func() { r.cfg.dir().DiscardDamaged(); r.cfg.dir().DiscardUnreadable() })
	r.sendOwnStatus()
	r.publishHealth()
}

func (r *Replica) tickInterval() time.Duration { return r.cfg.Limits.Consensus.TickInterval.Use() }

func (r *Replica) ticksPerSecond() int { return int(time.Second / r.tickInterval()) }

func (r *Replica) tick() {
	r.control.After(r.tickInterval(), r.tick)
	if r.stopped.Load() {
		return
	}
	r.measureDelay()
	r.measureRoom()
	r.trail.follow(r.world.Elapsed(), r.state.applied, r.node.GroupApplied(), &r.limits.DiskTimeout)
	r.noteFitness()
	r.applier.catchUp.noteCommit(r.world.Elapsed(), r.node.Commit())
	awaited := len(r.state.tasks.Reached)+len(r.state.tasks.Checks) > 0 || r.world.Elapsed()-r.state.tasksAt < r.tickInterval()
	r.deltas.tick()
	r.seekHashes()
	r.limitWaitForCommit()
	r.fetchIfLogIsKept()
	r.setEager(awaited)
	r.node.Tick()
	r.settle()
	if r.leader != nil {
		r.leader.tick()
	}
	if r.statusInterval().Reached(r.world.Elapsed() - r.statusAt) {
		r.sendOwnStatus()
	}
	r.askPeers()
	r.probes.Tick()
	if !r.limits.IdleBytes.Exceeded(r.log.Bytes(r.lastAtTick)) {
		r.space.Idle()
	}
	r.lastAtTick = r.log.Last()
	if r.ticks%r.ticksPerSecond() == 0 {
		r.measureDisk()
		r.applier.lane.Do(r.applier.everySecond)
		r.deltas.forgetHistory()
	} else if r.space.Usage().Low() {
		r.measureDisk()
	}
	r.ticks++
	r.settle()
	r.publishHealth()
}

// truncateLog cuts the log behind the checkpoint and the stable index, but keeps what a lagging replica needs, within reason.
func (r *Replica) truncateLog() {
	spare := max(r.node.Floor(), r.log.IndexKeeping(r.keptLogBytes())-1)
	r.log.Truncate(min(r.logCovered(), r.node.Commit(), spare))
}

// HandOver gives up leadership for a planned stop, and calls done when it has, or has tried long enough.
func (r *Replica) HandOver(done func()) {
	began := r.world.Elapsed()
	var try func()
	try = func() {
		r.leaving = true
		// The successor must have been heard from, or this process could end with its own vote unsent.
		succeeded := r.leader == nil && r.known.Known
		if succeeded || r.cfg.Replicas == 1 || r.limits.HandOverWait.Exceeded(r.world.Elapsed()-began) {
			done()
			return
		}
		if r.leader != nil {
			r.leader.giveWayNow()
			r.settle()
		}
		r.control.After(r.limits.HandOverPoll.Use(), try)
	}
	r.control.Do(try)
}
