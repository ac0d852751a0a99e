package replica

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/clocks"
	"meridian/internal/statemachine/host"
)

// What a replica does outside the log may differ from its peers', so the state machine must not see it.
// Each replica tells the leader its status, and the leader puts what enough of them agree on in the log.

// audited reports whether replicas compare their hashes at an index.
func (r *Replica) audited(index uint64) bool {
	return index%r.cfg.Limits.Machine.AuditEntries.Use() == 0
}

func (r *Replica) statusInterval() *limits.Duration {
	if c := &r.state.tasks; len(c.Compile)+len(c.Checks)+len(c.Reached) > 0 || c.Moving && len(c.Copies) > 0 || r.working() {
		return &r.limits.BusyStatusInterval
	}
	return &r.limits.StatusInterval
}

// sendOwnStatus tells the leader this replica's status.
func (r *Replica) sendOwnStatus() {
	r.statusAt = r.world.Elapsed()
	lastStamp, steadyTerm := r.steady.Last()
	wall := r.wall.Now() // even with no leader to tell, since a step is timed from when it is first seen
	if !r.known.Known {
		return
	}
	r.disk.reported = r.disk.credit
	s := &control.ReplicaStatus{
		Applied: r.state.applied, StateHash: r.state.hash, Sound: r.node.Trusted() && !r.state.restoring,
		Compiled: r.state.modules.compiled, Uncompiled: r.state.modules.uncompiled, Disk: r.disk.credit, Clock: int64(wall), Chasing: r.chases(),
		SteadyTime: int64(r.steady.Now()), SteadyTerm: steadyTerm, LastStamp: int64(lastStamp), WallOffset: int64(r.state.wallOffset),
		ImageRequest: r.state.imageRequest, Durable: r.durable(),
		Starved: r.disk.starvedLong, EraseRequest: r.disk.request, Delay: r.delays.report(), Backoff: r.delays.gaveWay.backoffFor(r.known.Term),
		Zone: r.cfg.Zone, Preferred: r.prefersToLead(), WritePrice: r.state.writePrice,
	}
	for _, c := range r.state.copies {
		if c.Near {
			s.Near = append(s.Near, uint64(c.Move))
		}
		if c.Fresh {
			s.Staged = append(s.Staged, uint64(c.Move))
		} else if c.Invalid {
			s.Invalid = append(s.Invalid, uint64(c.Move))
		}
		if c.Done {
			s.Copied = append(s.Copied, uint64(c.Move))
		} else {
			s.Copying = append(s.Copying, &control.Progress{Move: uint64(c.Move), Bytes: c.Bytes, Slowed: c.HeldBack})
		}
	}
	for _, c := range r.state.tasks.Checks {
		if c.Verified {
			s.Verified = append(s.Verified, uint64(c.Move))
		} else if c.Invalid {
			s.Invalid = append(s.Invalid, uint64(c.Move))
		}
	}
	s.Lacking, s.Squeeze = r.state.tasks.Lacking, r.tellSqueeze()
	s.VerifiedBytes = r.verifier.BytesRead()
	r.tellRoom(s)
	r.noteDone(s)
	if r.leader != nil {
		r.leader.observations.take(int(r.cfg.Self.Index), s)
	} else {
		r.sendStatus(int(r.known.Index), s)
	}
}

func (r *Replica) sendStatus(to int, s *control.ReplicaStatus) {
	r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: uint16(to)}, grid.Urgent, control.Append([]byte{byte(grid.FrameStatus)}, s))
}

func (r *Replica) onStatus(from int, content []byte) {
	s := new(control.ReplicaStatus)
	switch {
	case proto.Unmarshal(content, s) != nil:
	case s.Diverged:
		r.onDiverged(s.Applied)
	case s.MayErase != 0:
		r.onMayErase(s.MayErase, s.Applied)
	case s.SpaceAdvice != nil:
		r.onSpaceAdvice(from, s.SpaceAdvice)
	case s.Ping != nil:
		r.onPing(from, s.Ping)
	case s.Reach != nil:
		r.onReach(from, grid.GroupID(min(*s.Reach, uint32(grid.Registry))), s)
	case r.leader != nil:
		r.leader.observations.take(from, s)
	}
}

func (r *Replica) onDiverged(index uint64) {
	if s := &r.state; !s.restoring && s.since < index && index <= s.applied {
		r.cfg.Log.Error("this replica's state differs from the majority's", "index", index)
		r.cfg.Event("diverged")
		r.recovery.restore(index, "its state had diverged from the majority's")
	}
}

// observations is a leader's summary of its replicas' statuses.
type observations struct {
	r        *Replica
	statuses []*control.ReplicaStatus
	clock    clocks.Leader
	hashes   map[uint64][]uint64

	heardAt, chasingSince [grid.MaxReplicas]time.Duration
	requestedAt           [grid.MaxReplicas]time.Duration // when its present request to erase was first heard

	reviewDue    time.Duration
	reviewQueued bool
	live         replicaSet            // at the last review
	leftBehind   replicaSet            // see grace.go
	news         *control.Observations // for the next entry
	agreed       map[task]agreement
	outwaited    map[grid.MoveID]replicaSet // the replicas that were not near the end of a copy when their grace for that ran out
	reported     map[grid.MoveID]int64
	reportedAt   time.Duration
	reportedOn   int  // how many replicas' statuses that was
	checking     bool // some replica has got on with verifying since the last report
	stalled      task // a copy that the leader has, and with which no majority is getting on
	stalledAt    time.Duration
	credits
	unhinderedAt    time.Duration // when no takeover was last kept from being stable for the sake of holders
	majorityApplied uint64
}

func newObservations(r *Replica) observations {
	n := r.cfg.Replicas
	return observations{
		r: r, statuses: make([]*control.ReplicaStatus, n), clock: newLeaderClock(r), hashes: map[uint64][]uint64{}, outwaited: map[grid.MoveID]replicaSet{},
		reported: map[grid.MoveID]int64{}, majorityApplied: r.node.Commit(), credits: newCredits(r), unhinderedAt: r.world.Elapsed(),
	}
}

func (f *observations) take(from int, s *control.ReplicaStatus) {
	if f.heardAt[from] = f.r.world.Elapsed(); !f.statuses[from].GetChasing() {
		f.chasingSince[from] = f.heardAt[from]
	}
	if s.ImageRequest != 0 && s.ImageRequest != f.statuses[from].GetImageRequest() {
		f.note().PinImage = true
	}
	if s.EraseRequest != f.statuses[from].GetEraseRequest() {
		f.requestedAt[from] = f.heardAt[from]
	}
	if before := f.statuses[from]; before != nil { // what a new leader hears first is no progress
		f.checking = f.checking || f.checkedBytes(s) != f.checkedBytes(before)
	}
	sortMoves(s)
	f.statuses[from] = s
	f.clock.Take(from, s, f.heardAt[from])
	f.clock.Review(f.r.gatewayClocks())
	f.reviewSoon()
	f.adviseOnSpace(from, s)
	f.audit(from, s)
}

// sortMoves puts a status's lists in order, as most are already, so that a review takes no time by the square of their length.
func sortMoves(s *control.ReplicaStatus) {
	for _, moves := range [...][]uint64{s.Near, s.Copied, s.Verified, s.Staged, s.Invalid, s.Lacking} {
		if !slices.IsSorted(moves) { // the leader's own may be shared with its tasks
			slices.Sort(moves)
		}
	}
}

func hasMove(moves []uint64, move uint64) bool {
	_, found := slices.BinarySearch(moves, move)
	return found
}

// check returns the leader's own of a move, or nil.
func (f *observations) check(move uint64) *host.Check {
	checks := f.r.state.tasks.Checks
	if i, found := slices.BinarySearchFunc(checks, move, func(c host.Check, move uint64) int { return cmp.Compare(uint64(c.Move), move) }); found {
		return &checks[i]
	}
	return nil
}

// ofMajority returns the highest value that a majority of the replicas reach.
func ofMajority[T cmp.Ordered](f *observations, value func(index int, s *control.ReplicaStatus) T) (T, bool) {
	values := make([]T, 0, grid.MaxReplicas)
	for i, s := range f.statuses {
		if s != nil {
			values = append(values, value(i, s))
		}
	}
	slices.Sort(values)
	if i := len(values) - grid.Majority(len(f.statuses)); i >= 0 {
		return values[i], true
	}
	var none T
	return none, false
}

func (f *observations) note() *control.Observations {
	if f.news == nil {
		f.news = new(control.Observations)
	}
	return f.news
}

func (f *observations) proposed() { f.news = nil }

// reviewSoon lets the frames that have come together share a review, since that takes time for each move.
func (f *observations) reviewSoon() {
	r, l := f.r, f.r.leader
	if tasks := &r.state.tasks; !tasks.Moving && len(tasks.Reached) == 0 {
		f.review()
	} else if !f.reviewQueued {
		f.reviewQueued = true
		r.control.Do(func() {
			if f.reviewQueued = false; r.leader == l {
				f.review()
				r.settle()
			}
		})
	}
}

// review looks for news.
func (f *observations) review() {
	f.live = 0
	for i := range f.statuses {
		if f.r.node.Live(i) {
			f.live |= 1 << i
		}
	}
	if applied, ok := ofMajority(f, func(_ int, s *control.ReplicaStatus) uint64 { return s.Applied }); ok {
		f.majorityApplied = applied
	}
	f.reviewStable()
	f.reviewCredit()
	tasks, before := &f.r.state.tasks, f.agreed
	f.agreed = nil
	f.findLeftBehind(before)
	f.reviewModules(before)
	maps.DeleteFunc(f.outwaited, func(move grid.MoveID, _ replicaSet) bool {
		_, wanted := slices.BinarySearchFunc(tasks.Copies, move, func(c host.Copy, move grid.MoveID) int { return cmp.Compare(c.Move, move) })
		return !wanted
	})
	for _, c := range tasks.Copies {
		if c.Staged && f.unverifiable(c.Move) {
			f.refuse(c.Move)
		}
		if c.KeptFresh {
			continue
		}
		stage := nextStage(c)
		switch ok, _ := f.agree(before, task{move: c.Move, stage: stage}, &f.r.limits.CopyGrace, reached(c.Move, stage)); {
		case ok && stage == control.Ready_STAGED:
			f.note().Staged = append(f.note().Staged, uint64(c.Move))
		case ok && stage == control.Ready_NEAR:
			f.note().Near = append(f.note().Near, uint64(c.Move))
			if late := f.agreed[task{move: c.Move, stage: stage}].late; late != 0 {
				f.outwaited[c.Move] = late
			}
		case ok:
			f.note().Copied = append(f.note().Copied, uint64(c.Move))
		}
	}
	for _, c := range tasks.Checks {
		if f.unverifiable(c.Move) {
			f.refuse(c.Move)
		}
		if !c.Verified {
			continue // a leader that has yet to verify its own copy would keep the frozen service waiting for that
		}
		if c.NoModule || !f.holdersKeepUp(c.Move) {
			continue
		}
		if f.agreeToFreeze(before, c.Move) {
			f.note().Verified = append(f.note().Verified, uint64(c.Move))
		}
	}
	for _, index := range tasks.Reached {
		has := func(s *control.ReplicaStatus) bool { return s.Durable >= index }
		if index > f.r.node.Stable() || f.chased(has) {
			break
		}
		if ok, everyone := f.agree(before, task{index: index}, &f.r.limits.ApplyGrace, has); ok && index > f.note().Applied {
			f.news.Everyone = everyone && (f.news.Applied == 0 || f.news.Everyone)
			f.news.Applied = index
		}
	}
	f.reportCopies()
}

func (f *observations) refuse(move grid.MoveID) {
	if !slices.Contains(f.news.GetInvalid(), uint64(move)) {
		f.note().Invalid = append(f.note().Invalid, uint64(move))
	}
}

func nextStage(c host.Copy) control.Ready_Stage {
	if c.Staged {
		return control.Ready_STAGED
	} else if c.Until == 0 {
		return control.Ready_NEAR
	}
	return control.Ready_COPIED
}

// reached returns a test of whether a replica has got to a stage with a move's copy.
func reached(move grid.MoveID, stage control.Ready_Stage) func(*control.ReplicaStatus) bool {
	return func(s *control.ReplicaStatus) bool {
		return hasMove([...][]uint64{s.Near, s.Copied, s.Verified, s.Staged}[stage], uint64(move))
	}
}

// unverifiable reports whether the replicas whose copy is invalid leave no majority that could verify one.
func (f *observations) unverifiable(move grid.MoveID) bool {
	possible := 0
	for _, s := range f.statuses {
		if !hasMove(s.GetInvalid(), uint64(move)) {
			possible++
		}
	}
	return possible < grid.Majority(len(f.statuses))
}

// chased reports whether a source is to keep its copy for a replica that is chasing the group. Each copy that
// such a replica misses costs it a whole new state, during which it would miss the next.
func (f *observations) chased(has func(*control.ReplicaStatus) bool) bool {
	now := f.r.world.Elapsed()
	for i, s := range f.statuses {
		if s.GetChasing() && !has(s) && !f.r.limits.ChaseSilence.Reached(now-f.heardAt[i]) && !f.r.limits.ChaseGrace.Reached(now-f.chasingSince[i]) {
			return true
		}
	}
	return false
}

// reportCopies tells the machine, and so the registry, how far a majority has got. While any copy gets
// on, the others from its source are reported too, and so is one that the replicas hold back themselves, while its source is up.
func (f *observations) reportCopies() {
	now, copies := f.r.world.Elapsed(), f.r.state.tasks.Copies
	if len(copies)+len(f.reported)+len(f.r.state.tasks.Checks) == 0 || !f.r.limits.ProgressInterval.Reached(now-f.reportedAt) {
		return
	}
	f.reportedAt, copies = now, slices.DeleteFunc(slices.Clone(copies), func(c host.Copy) bool { return c.KeptFresh })
	checking := f.checking
	f.reportChecks()
	before := f.reported
	f.reported = map[grid.MoveID]int64{}
	movingFrom := map[grid.GroupID]bool{}
	for _, c := range copies {
		f.reported[c.Move], _ = ofMajority(f, func(_ int, s *control.ReplicaStatus) int64 {
			if hasMove(s.Copied, uint64(c.Move)) {
				return c.Bytes
			}
			return copyingBytes(s, c.Move)
		})
		movingFrom[c.Source] = movingFrom[c.Source] || f.reported[c.Move] != before[c.Move]
	}
	// What a leader hears first from a replica is no progress, though it may raise the majority's figure.
	if heard := len(f.statuses) - count(f.statuses, nil); heard != f.reportedOn || heard < grid.Majority(len(f.statuses)) {
		f.reportedOn = heard
		return
	}
	stalled := task{}
	for _, c := range copies {
		next := task{move: c.Move, stage: nextStage(c)}
		if movingFrom[c.Source] || f.heldBack(c.Move, next.stage) && f.r.leader.streamSender.heardSince(c.Source, now-f.r.cfg.Limits.Consensus.CommitTimeout.Get()) {
			f.note().Copying = append(f.note().Copying, &control.Progress{Move: uint64(c.Move), Bytes: f.reported[c.Move]})
		} else if _, agreed := f.agreed[next]; !agreed && !c.Paused && stalled.move == 0 && f.liveReplicas(reached(c.Move, next.stage)) != 0 {
			stalled = next
		}
	}
	for _, c := range f.r.state.tasks.Checks {
		next := task{move: c.Move, stage: control.Ready_VERIFIED}
		if _, agreed := f.agreed[next]; !agreed && !checking && c.Verified && !c.Passed && !c.Paused && !c.NoModule && stalled.move == 0 {
			stalled = next
		}
	}
	if stalled != f.stalled {
		f.stalled, f.stalledAt = stalled, now
	}
}

// heldBack reports whether a copy would have a majority for its next stage, but for replicas that make it wait.
func (f *observations) heldBack(move grid.MoveID, stage control.Ready_Stage) bool {
	there := f.liveReplicas(reached(move, stage))
	waiting := f.liveReplicas(func(s *control.ReplicaStatus) bool { return copying(s, move).GetSlowed() }) &^ there
	return waiting != 0 && bits.OnesCount64(uint64(there|waiting)) >= grid.Majority(len(f.statuses))
}

// copyingBytes returns how much a replica has of a copy that it is still fetching.
func copyingBytes(s *control.ReplicaStatus, move grid.MoveID) int64 {
	return copying(s, move).GetBytes()
}

// copying returns nil for any other copy. In a replica's status, Slowed is transfer.Status.HeldBack.
func copying(s *control.ReplicaStatus, move grid.MoveID) *control.Progress {
	if i, found := slices.BinarySearchFunc(s.GetCopying(), uint64(move), func(p *control.Progress, move uint64) int { return cmp.Compare(p.Move, move) }); found {
		return s.Copying[i]
	}
	return nil
}

// reportChecks tells the registry that the moves which are being verified aren't stuck, if any replica is reading
// its copy back or fetching it late.
func (f *observations) reportChecks() {
	for _, c := range f.r.state.tasks.Checks {
		if f.checking {
			f.note().Copying = append(f.note().Copying, &control.Progress{Move: uint64(c.Move), Stage: control.Progress_VERIFYING})
		}
	}
	f.checking = false
}

// checkedBytes changes while a replica reads copies back or fetches them late. A late copy may never catch up with the
// writes, so only its first rounds count.
func (f *observations) checkedBytes(s *control.ReplicaStatus) int64 {
	bytes := s.VerifiedBytes
	for _, c := range f.r.state.tasks.Checks {
		bytes += min(copyingBytes(s, c.Move), 2*c.Bytes)
	}
	return bytes
}

// audit compares the hashes that replicas had at one index, and tells any that is outvoted.
func (f *observations) audit(from int, s *control.ReplicaStatus) {
	if s.StateHash == 0 {
		return
	}
	hashes := f.hashes[s.Applied]
	if hashes == nil {
		if f.r.limits.KeptAudits.Reached(len(f.hashes)) {
			delete(f.hashes, slices.Min(slices.Collect(maps.Keys(f.hashes))))
		}
		hashes = make([]uint64, len(f.statuses))
		f.hashes[s.Applied] = hashes
	}
	hashes[from] = s.StateHash
	for i, own := range hashes {
		outvoted := slices.ContainsFunc(hashes, func(other uint64) bool {
			return own != 0 && other != 0 && other != own && count(hashes, other) >= grid.Majority(len(hashes))
		})
		if !outvoted {
			continue
		}
		if hashes[i] = 0; i == int(f.r.cfg.Self.Index) {
			f.r.control.Do(func() { f.r.onDiverged(s.Applied) })
		} else {
			f.r.sendStatus(i, &control.ReplicaStatus{Applied: s.Applied, Diverged: true})
		}
	}
	if own := hashes[f.r.cfg.Self.Index]; own != 0 && count(hashes, own)+count(hashes, 0) < len(hashes) {
		f.r.inquire() // if nobody comes to break the tie, that is reported
	}
}

func count[T comparable](values []T, v T) (n int) {
	for _, other := range values {
		if other == v {
			n++
		}
	}
	return n
}
