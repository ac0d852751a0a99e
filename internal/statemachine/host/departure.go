package host

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A departure is the source's side of a move.
//
// The thread that runs calls does work for a move only in proportion to one entry's writes. The bulk of the state
// never passes through it: the destination's replicas fetch that from the source's checkpoints, and then, in
// rounds, what later checkpoints have changed (store.Progress). When little is left the source starts a mirror,
// which records every write from then on. The replicas bring their copies up to the mirror's start, and the
// recorded writes follow through the logs. Once the destination has read its copies back and found that they
// match the digest, one batch of writes is simply the last. So a freeze carries one entry's worth of changes,
// whatever the size of the state. The seal follows when a majority has frozen the same state: see sendSeals.
//
// journal/how-state-travels.md compares this with the designs that were rejected.
type departure struct {
	move        grid.MoveID
	service     *service
	destination grid.GroupID
	state       movestate.Source
	since       grid.Time // when it began to send, was verified, was frozen or was resumed
	paused      bool
	offer       Offer
	mirror      *mirror   // from the state Mirroring on
	mirroredAt  grid.Time // when that began, for the receipt
	copied      parked    // the held messages of which the destination has been sent copies: see held.go

	// A service that writes faster than its writes can be sent would never be frozen. So while there is a backlog
	// it has a credit, which its writes use up and of which it earns back three quarters of what is sent, and it
	// takes no turn while that is negative. Whatever the rhythm of its writes, the backlog is gone by the time that
	// four times the backlog and the first credit have been sent. Before anything can be sent, it earns by the time
	// that passes instead: see shareCredit.
	credit    int64
	slowed    bool // it has run out of credit at some time
	sentBytes int64
	// unacked is what the move has sent since the destination had acknowledged all that it sent, and mark is the
	// stream's number for the last of that.
	unacked  int64
	mark     uint64
	reportAt grid.Time
}

func (s *service) frozen() bool { return s.leaving != nil && s.leaving.state.IsFrozen() }

// mirrored returns the service's mirror, or nil.
func (s *service) mirrored() *mirror {
	if s.leaving == nil {
		return nil
	}
	return s.leaving.mirror
}

// tracked reports whether a record that is removed must leave a deletion even if this replica never stored it. Another
// replica's checkpoint may have had it, and have been copied.
func (s *service) tracked() bool {
	d := s.leaving
	return d != nil && (d.offer.InRounds || d.mirror != nil && d.mirror.noted != nil)
}

func (s *service) slowed() bool {
	d := s.leaving
	return s.mirrored() != nil && d.credit < 0 && !(d.state.IsSending() && s.shard.stalled(d.destination)) // see supervise
}

// size is about that of the service's space. Unlike that, it is the same on all replicas at every index.
func (s *service) size() int64 {
	return s.data.Bytes + s.SavedBytes + s.retries.BodyBytes() + s.Watermarks.Bytes + s.Overdue.Bytes + s.retainedBytes
}

func (h *Host) onBegin(m *control.Begin) {
	id, move := grid.ServiceID(m.Service), grid.MoveID(m.Move)
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].service.leaving != nil {
		h.giveUp(move, "the source doesn't run the service")
		return
	}
	h.env.Note("source began")
	s := h.rows[id].service
	for s.deletion != nil { // a move needs the space to stay the same
		h.buryPage(s)
	}
	offer := Offer{Space: s.space, Since: h.env.Index, Bytes: s.size(), InRounds: m.Staged || h.moves.RoundsAboveBytes.Exceeded(s.size())}
	offer.Reader = grid.GroupID(m.Destination)
	s.leaving = &departure{move: move, service: s, destination: grid.GroupID(m.Destination), offer: offer, state: movestate.Offering}
	if m.Staged {
		s.leaving.state = movestate.Staging
	}
	h.departures[move], h.tasksChanged = s.leaving, true
	if offer.InRounds {
		h.track()
	}
	h.tellRegistry(&control.Message{Kind: &control.Message_Begun{Begun: &control.Begun{Move: m.Move, Bytes: offer.Bytes, InRounds: offer.InRounds}}})
}

func (h *Host) giveUp(move grid.MoveID, reason string) {
	h.tellRegistry(&control.Message{Kind: &control.Message_Failed{Failed: &control.Failed{Move: uint64(move), Reason: reason}}})
}

func (h *Host) onReady(from grid.GroupID, m *control.Ready) {
	switch d := h.departures[grid.MoveID(m.Move)]; {
	case d == nil || d.destination != from:
	case d.state == movestate.Staging && m.Stage == control.Ready_STAGED:
		h.step(d, movestate.Staged)
	case d.state <= movestate.Offering && m.Stage == control.Ready_NEAR:
		h.step(d, movestate.Near)
	case d.state == movestate.Mirroring && m.Stage == control.Ready_COPIED:
		d.catchUpRecords()
		h.sendBatch(d, encodeChanges(&control.Changes{Move: m.Move, Through: d.offer.Mirrored, RecordsFrom: d.mirror.recordsFrom}))
		h.follow(d)
	case (d.state == movestate.Draining || d.state == movestate.Following) && m.Stage == control.Ready_VERIFIED:
		d.state.Enter(movestate.Verified)
		d.since = h.env.Now
	}
}

// step takes a step that changes the replicas' tasks.
func (h *Host) step(d *departure, next movestate.Source) {
	d.state.Enter(next)
	h.tasksChanged = true
}

func (h *Host) paceDeparture(m *control.Pace) {
	if d := h.departures[grid.MoveID(m.Move)]; d != nil {
		if d.paused && d.state.IsSending() {
			d.since = h.env.Now
		}
		if d.paused = m.Paused; d.state.IsStaged() && !m.Staged {
			h.step(d, movestate.Offering)
		}
	}
}

// startMirror returns about how many records it has written or read.
func (h *Host) startMirror(d *departure) (records int) {
	h.env.Note("source mirroring")
	s := d.service
	s.save()
	h.step(d, movestate.Mirroring)
	d.offer.Mirrored = h.env.Index
	d.mirror, d.mirroredAt, d.credit = &mirror{space: backlogSpace(d)}, h.env.Now, h.firstCredit()
	message := &control.Mirror{Move: uint64(d.move), Start: h.describe(s.sum)}
	records = 16 + s.incoming.Len() + s.sessions.Len() + s.outgoing.Len()
	if !d.offer.InRounds && !h.moves.SmallBytes.Exceeded(s.sum.Bytes) {
		h.env.Store.Scan(s.space, nil, nil, func(key, value []byte) bool {
			d.mirror.record(key, value, true)
			return true
		})
		d.commit(0, s.sum)
		message.Start, message.NoCopy = h.describe(store.Sum{}), true
		d.offer.Since, d.offer.Mirrored = h.env.Index, 0 // only a replica whose copy is damaged will ask for it
		records += int(s.sum.Keys)
		h.follow(d)
	} else {
		d.mirror.noted = map[string]struct{}{}
	}
	h.env.Tell(d.destination, &control.Message{Kind: &control.Message_Mirror{Mirror: message}})
	return records
}

func (h *Host) describe(sum store.Sum) *control.Seal {
	return &control.Seal{SourceIndex: h.env.Index, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}
}

func (h *Host) follow(d *departure) {
	h.env.Note("source following")
	d.state.Enter(movestate.Draining)
	if d.since = h.env.Now; !d.slowed {
		d.credit = h.firstCredit()
	}
	h.report(d)
}

func (h *Host) firstCredit() int64 {
	return int64(h.moves.CreditWindows.Use()) * int64(h.moves.WindowBytes.Get())
}

// shareCredit keeps a group's backlogs so short that it can send them in seconds. The moves with long ones divide one
// first credit among them. Those that can't send yet earn a part of what the group could have sent meanwhile.
func (h *Host) shareCredit(elapsed time.Duration) {
	long, mirrors := int64(0), int64(0)
	for _, d := range h.departures {
		if d.mirror != nil {
			mirrors++
		}
	}
	for _, d := range h.departures {
		if d.mirror != nil && d.mirror.backlog()*max(ownWindowShare, mirrors) >= h.firstCredit() {
			long++
		}
	}
	parts := max(1, long)
	for _, d := range h.departures {
		if d.state == movestate.Mirroring {
			h.becomesSlowed(d)
			d.credit += d.earnedBy(h.moves.DrainBytesPerMs.Get() * min(elapsed, h.moves.ReportInterval.Get()).Microseconds() / 1000 / parts)
		}
		if d.mirror != nil && (d.state == movestate.Mirroring || long > 1) {
			d.credit = min(d.credit, h.firstCredit()/parts)
		}
	}
}

// becomesSlowed notes, and reports, that a move has run out of credit for the first time.
func (h *Host) becomesSlowed(d *departure) bool {
	if d.slowed || d.credit >= 0 {
		return false
	}
	h.env.Note("slowed")
	d.slowed = true
	return true
}

// hasRoomFor reports whether the stream toward the destination can take more changes. Other services' calls and
// other moves may keep that stream full, so each move also has a small window of its own.
func (h *Host) hasRoomFor(d *departure) bool {
	if d.unacked > 0 && !h.streamPool().Admits(h.env.Streams.Backlog(d.destination), 0) {
		return false
	}
	window := &h.moves.WindowBytes
	return !window.Reached(h.env.Streams.Backlog(d.destination)/h.windows) || d.unacked*ownWindowShare < int64(window.Get()*h.windows)
}

// maxWindows bounds how many times WindowBytes a long round trip makes the window.
const maxWindows = 8

// ownWindowShare is how many times that window is smaller than the stream's.
const ownWindowShare = 8

func (h *Host) sendBatch(d *departure, batch []byte) {
	h.env.Streams.Send(d.destination, batch)
	d.unacked, d.mark = d.unacked+int64(len(batch)), h.env.Streams.Mark(d.destination)
}

// advanceDepartures ends an entry for each move, and returns when it wants the next entry.
func (h *Host) advanceDepartures(observations *control.Observations) grid.Time {
	wake, started := grid.Never, 0
	roundTrip := time.Duration(observations.GetRoundTripMicros()) * time.Microsecond
	h.windows = min(max(int(roundTrip/h.moves.WindowRoundTrip.Use()), 1), maxWindows)
	spare := h.drainRate()*h.moves.DrainBurst.Clamp(h.env.Now.Sub(h.pumpedAt)).Microseconds()/1000 - h.overdrawn
	h.shareCredit(h.env.Now.Sub(h.pumpedAt))
	h.pumpedAt = h.env.Now
	h.sendSeals(observations.GetFrozen())
	moves := inOrder(h.departures)
	for _, move := range moves {
		d := h.departures[move]
		if d.state == movestate.Near && h.moves.StartRecords.Reached(started) {
			wake = min(wake, h.env.Now.Add(h.moves.DrainInterval.Use()))
		} else if d.state == movestate.Near {
			started += h.startMirror(d)
		}
		if d.mirror == nil || d.state.IsFrozen() {
			continue
		}
		if h.env.Streams.Acked(d.destination) >= d.mark {
			d.unacked = 0
		}
		// Getting ready to freeze is itself a write, so it must not add to a backlog that can't be sent.
		ready := d.mayFreeze(observations.GetReachable())
		mayFreeze := ready && d.mirror.storedBytes == 0 && h.hasRoomFor(d)
		if mayFreeze {
			d.service.updateTimes() // this entry may be its last here
		}
		if d.mirror.noted == nil {
			d.service.save()
		} else if h.moves.NoteRecordsTime.Reached(h.env.Now.Sub(d.mirroredAt)) {
			d.catchUpRecords()
		}
		if d.state.IsSending() {
			// Each move may send half as much again as this entry wrote. Beyond that they share what the group can spare.
			spare += d.mirror.written * 3 / 2
			spare -= h.sendChanges(d, spare, ready, mayFreeze)
			wake = min(wake, h.supervise(d))
		}
		d.mirror.written = 0
		h.disk.written += d.mirror.storeFull(h.env.Store)
		h.giveUpIfHopeless(d)
	}
	h.fitBacklogs(moves)
	h.overdrawn = max(0, -spare)
	for _, move := range moves { // behind all of this entry's last batches
		if d := h.departures[move]; d.state.IsFrozen() {
			h.copyHeld(d)
			wake = min(wake, h.awaitSeal(d))
		}
	}
	return wake
}

// awaitSeal thaws a service whose seal has not gone out in time, and returns when it needs an entry. Without the seal
// the move can't be committed, so this takes nobody's word. The seal waits until the registry has been heard from.
func (h *Host) awaitSeal(d *departure) (wake grid.Time) {
	if d.state == movestate.Sealed {
		return grid.Never
	}
	waitLimit := &h.env.Limits.Registry.MaxFrozen // a registry that is up aborts the move first
	if !waitLimit.Reached(h.env.Now.Sub(d.since) / 2) {
		return d.since.Add(2 * waitLimit.Get())
	}
	h.env.Note("source thawed by itself")
	h.giveUp(d.move, "it had frozen the service, and then could not reach the registry")
	h.abortDeparture(d.move)
	return h.env.Now
}

// sendSeals lets the moves be committed whose frozen states a majority shares. The destination has had the writes from the
// leader alone, which may have diverged. So the digest that they must add up to is taken from the log, and not from
// the replica that sends it. A new leader may log it again, and the destination ignores a second seal.
func (h *Host) sendSeals(shared []*control.Frozen) {
	for _, f := range shared {
		if d := h.departures[grid.MoveID(f.Move)]; d != nil && d.state.IsFrozen() {
			seal := h.describe(d.service.sum)
			seal.Digest = f.Digest
			d.state.Enter(movestate.Sealed)
			batch := &control.Changes{Move: f.Move, Through: h.env.Index, Seal: seal, RecordBytes: int64(d.service.account.Total())}
			h.env.Tell(d.destination, &control.Message{Kind: &control.Message_Changes{Changes: batch}})
		}
	}
}

// gentleShare is how many times slower than they could be short backlogs are sent.
const gentleShare = 8

// drainRate returns the bytes for each millisecond that the group spares for its mirrors' backlogs. The destination's leader
// sends each byte on to all its followers, and its calls wait behind that. So there is no hurry, unless a service has been
// slowed, or the backlogs are so long that they would hold up their moves.
func (h *Host) drainRate() int64 {
	fastest, backlog := h.moves.DrainBytesPerMs.Get(), int64(0)
	for _, d := range h.departures {
		if d.slowed {
			return h.moves.DrainBytesPerMs.Use()
		} else if d.state.IsSending() {
			backlog += d.mirror.backlog()
		}
	}
	return min(max(backlog/h.moves.DrainTime.Use().Milliseconds(), fastest/gentleShare), fastest)
}

// mayFreeze is given the groups that have lately been heard. A freeze ends only when the registry and the
// destination have both answered, so it starts only if both are among them.
func (d *departure) mayFreeze(reachable []uint32) bool {
	return d.state == movestate.Verified && !d.paused && slices.Contains(reachable, uint32(grid.Registry)) && slices.Contains(reachable, uint32(d.destination))
}

// sendChanges sends about this many bytes of the backlog, as far as the stream has room, and returns how many it
// sent. If that empties the backlog and all is ready, it freezes the service.
func (h *Host) sendChanges(d *departure, budget int64, ready, mayFreeze bool) (sent int64) {
	m := d.mirror
	for m.hasFull() && sent < budget && h.hasRoomFor(d) {
		sent += m.sendOldest(h.env.Store, func(batch []byte) { h.sendBatch(d, batch) })
	}
	d.credit, d.sentBytes = d.credit+d.earnedBy(sent), d.sentBytes+sent
	// The last batch needs no room. The writes that got the service ready may have taken the last, and would do so each time.
	if m.hasFull() || !mayFreeze && !h.hasRoomFor(d) {
		return sent
	}
	if d.state == movestate.Draining {
		d.state.Enter(movestate.Following)
	}
	// With new credit, a service that is about to be frozen could make a new backlog first, and do so each time.
	if !ready {
		d.credit = h.firstCredit()
	}
	batch := d.closeBatch(h.env.Index)
	switch {
	case mayFreeze:
		h.env.Note("source frozen")
		h.step(d, movestate.Frozen)
		d.since = h.env.Now
		d.service.delist()
		d.service.mail.EndLines()
		h.report(d)
		h.env.Streams.Hurry(d.destination)
	case len(batch.Pairs) == 0 && sent == 0 && (h.env.Now < d.reportAt || d.unacked > 0):
		// An empty batch is sent now and then, but never faster than the stream carries them. It tells a replica
		// whose copy is newer than the last write that it has nothing to wait for.
		return 0
	}
	h.sendBatch(d, encodeChanges(batch))
	return sent + int64(len(batch.Pairs))
}

// earnedBy returns the credit for bytes that have been sent. A service that has been slowed has shown that it writes
// about as fast as they can be. Its callers then wait no longer if it earns little, and its move ends far sooner.
func (d *departure) earnedBy(sent int64) int64 {
	if d.slowed {
		return sent / 4
	}
	return sent * 3 / 4
}

// supervise keeps the registry informed of a move that is sending changes, and returns when the move next needs an entry.
func (h *Host) supervise(d *departure) (wake grid.Time) {
	if d.state.IsFrozen() {
		return grid.Never
	}
	if h.desk().stalled(d.destination) {
		d.credit = max(d.credit, 0) // the hold-up is elsewhere, and the callers need not suffer for it. But fresh credit at each stall might never run out
	}
	if h.becomesSlowed(d) {
		h.report(d)
	}
	if d.reportAt <= h.env.Now {
		// This entry was due then. The time since, in which this group did not run, doesn't count toward FollowTime.
		d.since = min(d.since.Add(h.env.Now.Sub(d.reportAt)), h.env.Now)
		// A move that reports nothing is aborted by the registry, so only real progress is reported.
		if d.sentBytes > 0 && d.state != movestate.Following { // then it is the destination that reports
			h.report(d)
		}
		d.reportAt, d.sentBytes = h.env.Now.Add(h.moves.ReportInterval.Use()), 0
	}
	switch {
	case d.mirror.hasFull() && h.hasRoomFor(d):
		return h.env.Now.Add(h.moves.DrainInterval.Use())
	case d.state == movestate.Verified && !d.paused:
		return h.env.Now.Add(h.moves.FreezeInterval.Use()) // to hear whether the registry and the destination answer
	}
	return d.reportAt
}

// giveUpIfHopeless bounds both the disk and the time that a mirror takes.
func (h *Host) giveUpIfHopeless(d *departure) {
	switch backlog := d.mirror.backlog(); {
	case d.state.IsFrozen():
	case backlog > d.service.size() && h.moves.MirrorBytes.Exceeded(backlog):
		h.abandon(d, fmt.Sprintf("%d MiB of the service's writes were waiting to be sent", backlog>>20))
	case d.state == movestate.Following:
		// Reading the copies back takes as long as they are large, and the registry sees to it that it gets on.
	case d.state.IsSending() && !d.paused && h.moves.FollowTime.Exceeded(h.env.Now.Sub(d.since)):
		h.abandon(d, fmt.Sprintf("the destination did not catch up with the service's writes within %v", h.moves.FollowTime.Get()))
	}
}

func (h *Host) abandon(d *departure, reason string) {
	h.giveUp(d.move, reason)
	h.env.Note("source gave up")
	h.step(d, movestate.Abandoned)
	d.stopMirror()
}

func (h *Host) report(d *departure) {
	p := &control.Progress{Move: uint64(d.move), Stage: control.Progress_FOLLOWING, BacklogBytes: d.mirror.backlog(), Slowed: d.slowed}
	if d.state.IsFrozen() {
		p.Stage = control.Progress_FROZEN
	}
	h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
}

func (h *Host) abortDeparture(move grid.MoveID) {
	d := h.departures[move]
	if d == nil {
		return
	}
	if d.state.IsFrozen() {
		h.env.Note("source thawed")
		d.restoreOriginals()
		d.service.mail.ForgetPace(h.env.Now)
	}
	d.stopMirror()
	delete(h.departures, move)
	d.service.leaving, h.tasksChanged = nil, true
	if s := d.service; d.state.IsFrozen() {
		s.excuse(s.clock, h.env.Now.Add(s.shift))
	}
	d.service.hasten()
	d.service.enlist()
}

// An oldCopy is the space of a service that has left. Replicas of the destination that missed the copy
// can still read it. It is kept at least until the takeover is stable there (consensus/stable.go).
type oldCopy struct {
	space  store.SpaceID
	offer  Offer
	freeAt grid.Time
}

// depart acts on the commit: it sends on all that was held and not copied, oldest first.
func (h *Host) depart(s *service) {
	if !s.frozen() {
		panic("host: the registry gave away a service that was not frozen")
	}
	h.env.Note("source left")
	d, r := s.leaving, &h.rows[s.id]
	h.setService(s.id, nil)
	h.disown(s)
	h.dropOriginals(d)
	s.mail.Drain(func(message []byte) {
		if _, behind := h.overflows[s.id]; behind && settlesCalls(message) {
			h.addToOverflow(s.id, message) // spilled calls go that way, and would be rejected if it passed them
			return
		}
		h.forward(r, message)
	})
	h.announceDeparture(s)
	left := &control.Left{Move: uint64(d.move), FreezeNanos: int64(h.env.Now.Sub(d.since)), MirrorNanos: int64(d.since.Sub(d.mirroredAt))}
	d.stopMirror()
	delete(h.departures, d.move)
	h.oldCopies[d.move] = &oldCopy{space: s.space, offer: d.offer, freeAt: grid.Never}
	h.tasksChanged = true
	h.tellRegistry(&control.Message{Kind: &control.Message_Left{Left: left}})
}

func (h *Host) onRelease(m *control.Release) {
	if old := h.oldCopies[grid.MoveID(m.Move)]; old != nil {
		old.freeAt = h.env.Now
		if !m.AtOnce {
			old.freeAt = h.env.Now.Add(h.moves.LingerTime.Use() * time.Duration(1+old.offer.Bytes/h.moves.LingerBytes.Use()))
		}
	}
}

// freeOldCopies returns when the next is due. The store frees a space only with the checkpoint that
// records this, so a restart never replays calls against nothing.
//
// A copy that has been released only spares a late replica a catch-up, so it gives way before services run out of space.
func (h *Host) freeOldCopies() grid.Time {
	next := grid.Never
	for move, old := range h.oldCopies {
		if old.freeAt == grid.Never || old.freeAt > h.env.Now && !h.disk.usage().Low() {
			next = min(next, old.freeAt)
			continue
		}
		h.env.Note("old copy freed")
		h.env.Store.Drop(old.space)
		delete(h.oldCopies, move)
		h.tasksChanged = true
	}
	return next
}
