// Package departure is the source's end of a move. It sees a leaving service only as a [Service], and no other service at all.
// Package arrival is the other end, and package movestate has the states of both.
package departure

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A Service is what a move needs of the one that leaves.
type Service interface {
	ID() grid.ServiceID
	Space() store.SpaceID
	Mail() *mailbox.Mailbox
	// Size is about that of its space, and the same on all replicas.
	Size() int64
	// Records measures those that it keeps in memory.
	Records() (count, bytes int)
	// ShutOutBytes measures the waiting clients' calls up to the last whose resend would be refused, because the service has since been
	// closed to its caller. Those must not be turned back.
	ShutOutBytes() int
	// UpdateTimes brings its clocks up to this entry.
	UpdateTimes()
	// Save writes all that it has held back, and returns what its space then adds up to.
	Save() store.Sum
	// Freeze takes it out of the turns.
	Freeze()
}

// An End has all the moves by which a group gives services away.
type End struct {
	env    *machine.Env
	limits *limits.Move
	disk   *budgets.DiskCredit
	load   *budgets.Load

	departures map[grid.MoveID]*Departure
	// mirroring has, by move, the departures from the state Near on. Only those need anything of an entry.
	mirroring []*Departure
	toward    map[grid.GroupID]int // counts the departures that have no rounds
	oldCopies map[grid.MoveID]*OldCopy
	freeAt    grid.Time // no old copy is due before this, and it is Never if none has been released
	pumpedAt  grid.Time
	windows   int   // how many times Move.WindowBytes the mirrors' window is, in this entry
	overdrawn int64 // bytes that the mirrors have sent beyond their rate, since a batch can't be divided

	pausedUntil grid.Time // see starts.go

	changed        bool   // see TakeChanged
	pairs, encoded []byte // scratch for sendWhole
}

// NewEnd returns an end with no moves.
func NewEnd(env *machine.Env, disk *budgets.DiskCredit, load *budgets.Load) End {
	return End{
		env: env, limits: &env.Limits.Move, disk: disk, load: load,
		departures: map[grid.MoveID]*Departure{}, toward: map[grid.GroupID]int{}, oldCopies: map[grid.MoveID]*OldCopy{},
	}
}

// Len counts the moves that have neither been committed nor aborted.
func (e *End) Len() int { return len(e.departures) }

// add reports whether that changes the replicas' tasks, as remove does.
func (e *End) add(d *Departure) (news bool) {
	e.departures[d.Move] = d
	if d.State >= movestate.Near {
		e.listMirror(d)
	}
	if !d.offer.InRounds {
		e.toward[d.Destination]++
	}
	return d.offer.mayBeFetched() || e.toward[d.Destination] == 1
}

func (e *End) remove(d *Departure) (news bool) {
	d.stopMirror()
	delete(e.departures, d.Move)
	if i, listed := e.findMirror(d); listed {
		e.mirroring = slices.Delete(e.mirroring, i, i+1)
	}
	if !d.offer.InRounds {
		e.toward[d.Destination]--
	}
	return d.offer.mayBeFetched() || e.toward[d.Destination] == 0
}

func (e *End) listMirror(d *Departure) {
	i, _ := e.findMirror(d)
	e.mirroring = slices.Insert(e.mirroring, i, d)
}

func (e *End) findMirror(d *Departure) (int, bool) {
	return slices.BinarySearchFunc(e.mirroring, d, func(a, b *Departure) int { return cmp.Compare(a.Move, b.Move) })
}

// A Departure is the source's side of a move.
//
// The thread that runs calls does work for a move only in proportion to one entry's writes. The bulk of the state
// never passes through it: the destination's replicas fetch that from the source's checkpoints, and then, in
// rounds, what later checkpoints have changed (store.Progress). When little is left the source starts a mirror,
// which records every write from then on. The replicas bring their copies up to the mirror's start, and the
// recorded writes follow through the logs. Once the destination has read its copies back and found that they
// match the digest, one batch of writes is simply the last. So a freeze carries one entry's worth of changes,
// whatever the size of the state. That entry also sends the seal: see freeze.go.
//
// journal/how-state-travels.md compares this with the designs that were rejected.
type Departure struct {
	// The host only reads these.
	Move        grid.MoveID
	Service     Service
	Destination grid.GroupID
	State       movestate.Source
	Copied      mailbox.Pile // the held messages of which the destination has been sent copies: see held.go

	env        *machine.Env
	since      grid.Time // when it became near, began to send, was verified, was frozen or was resumed
	paused     bool
	throttled  bool // it has been given a rate, or one of its groups is busy
	offer      Offer
	mirror     *mirror   // from the state Mirroring on
	mirroredAt grid.Time // when that began, for the receipt

	givesWay        bool   // to calls: see starts.go
	destinationLoad uint32 // in thousandths of a core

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

// Begin takes the registry's order.
func (e *End) Begin(m *control.Begin, s Service) *Departure {
	offer := Offer{Space: s.Space(), Since: e.env.Index, Bytes: s.Size(), InRounds: m.Staged || e.limits.RoundsAboveBytes.Exceeded(s.Size())}
	offer.Reader = grid.GroupID(m.Destination)
	d := &Departure{env: e.env, Move: grid.MoveID(m.Move), Service: s, Destination: offer.Reader, offer: offer, State: movestate.Offering, throttled: m.Throttled}
	d.givesWay = m.GivesWay
	if m.Staged {
		d.State = movestate.Staging
	}
	e.changeTasks(e.add(d))
	if offer.InRounds {
		e.Track()
	}
	e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Begun{Begun: &control.Begun{Move: m.Move, Bytes: offer.Bytes, InRounds: offer.InRounds}}})
	return d
}

// OnReady takes the destination's word of how far it is.
func (e *End) OnReady(from grid.GroupID, m *control.Ready) {
	switch d := e.departures[grid.MoveID(m.Move)]; {
	case d == nil || d.Destination != from:
	case d.State == movestate.Staging && m.Stage == control.Ready_STAGED:
		e.step(d, movestate.Staged)
	case d.State <= movestate.Offering && m.Stage == control.Ready_NEAR:
		e.step(d, movestate.Near)
		e.listMirror(d)
		d.since, d.destinationLoad = e.env.Now, m.LoadPermille
	case d.State == movestate.Mirroring && m.Stage == control.Ready_COPIED:
		d.catchUpRecords()
		// Counted in d.unacked, this would hold back the empty batch that an idle service's copies wait for.
		e.env.Streams.Send(d.Destination, encodeChanges(&control.Changes{Move: m.Move, Through: d.offer.Mirrored, RecordsFrom: d.mirror.recordsFrom}))
		e.follow(d)
	case (d.State == movestate.Draining || d.State == movestate.Following) && m.Stage == control.Ready_VERIFIED:
		d.State.Enter(movestate.Verified)
		d.since = e.env.Now
	}
}

// step changes the replicas' tasks too, if it ends a stage of staging.
func (e *End) step(d *Departure, next movestate.Source) {
	e.changeTasks(d.State.IsStaged())
	d.State.Enter(next)
}

// Pace pauses or resumes a move, or has a staged one finished.
func (e *End) Pace(m *control.Pace) {
	if d := e.departures[grid.MoveID(m.Move)]; d != nil {
		if d.paused && d.State.IsSending() {
			d.since = e.env.Now
		}
		d.throttled, d.givesWay = d.throttled || m.BytesPerSecond != 0, d.givesWay && !m.Urgent
		if d.paused = m.Paused; d.State.IsStaged() && !m.Staged {
			e.step(d, movestate.Offering)
		}
	}
}

// startMirror returns its work, in bytes.
func (e *End) startMirror(d *Departure) (work int64) {
	e.env.Note("source mirroring")
	s := d.Service
	s.Save()
	d.State.Enter(movestate.Mirroring)
	d.offer.Mirrored = e.env.Index
	d.mirror, d.mirroredAt, d.credit = &mirror{space: keyspace.Backlog(d.Move, d.Service.Space())}, e.env.Now, e.firstCredit()
	message := &control.Mirror{Move: uint64(d.Move), Start: e.describe(s.Save())}
	records, _ := s.Records()
	work = startBytes + pairBytes*int64(records)
	if e.goesInLog(d) {
		message.Start, message.NoCopy = e.describe(store.Sum{}), true
		d.offer.Since, d.offer.Mirrored = e.env.Index, 0
		work += d.Weight()
		e.follow(d)
	} else {
		d.mirror.noted = map[string]struct{}{}
	}
	e.changeTasks(d.offer.mayBeFetched())
	e.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Mirror{Mirror: message}})
	if message.NoCopy {
		e.sendWhole(d)
	}
	return work
}

func (e *End) describe(sum store.Sum) *control.Seal {
	return &control.Seal{SourceIndex: e.env.Index, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}
}

func (e *End) follow(d *Departure) {
	e.env.Note("source following")
	d.State.Enter(movestate.Draining)
	if d.since = e.env.Now; !d.slowed {
		d.credit = e.firstCredit()
	}
	e.report(d)
}

// Advance ends an entry for each move, and returns when it wants the next. A hurried entry has run no handlers, for the sake of a seal.
// A backlogged one has had no time for some calls.
func (e *End) Advance(observations *control.Observations, hurried, backlogged bool) grid.Time {
	roundTrip := time.Duration(observations.GetRoundTripMicros()) * time.Microsecond
	e.windows = min(max(int(roundTrip/e.limits.WindowRoundTrip.Use()), 1), maxWindows)
	spare := e.DrainRate()*e.limits.DrainBurst.Clamp(e.env.Now.Sub(e.pumpedAt)).Microseconds()/1000 - e.overdrawn
	e.shareCredit(e.env.Now.Sub(e.pumpedAt), observations.GetReachable())
	e.pumpedAt = e.env.Now
	wake := e.env.Now.Add(e.limits.DrainInterval.Get()) // the seals of an entry that hurries must not wait behind whole services
	if !hurried || !observations.GetMayFreeze() {
		wake = e.startMirrors(backlogged, observations.GetOverloaded())
	}
	for _, d := range e.mirroring {
		if d.mirror == nil || d.State.IsFrozen() {
			continue
		}
		if e.env.Streams.Acked(d.Destination) >= d.mark {
			d.unacked = 0
		}
		// Getting ready to freeze is itself a write, so it must not add to a backlog that can't be sent.
		ready := d.mayFreeze(observations.GetReachable()) && !e.wouldStrandCalls(d.Service)
		mayFreeze := ready && observations.GetMayFreeze() && d.mirror.storedBytes == 0 && e.hasRoomFor(d)
		// If that write is all that a slowed service makes, it needs no room. Or it would be left over and made again for ever.
		onlyReadied := mayFreeze && d.credit < 0 && d.mirror.written == 0
		if mayFreeze {
			d.Service.UpdateTimes() // this entry may be its last here
		}
		if d.mirror.noted == nil {
			d.Service.Save()
		} else if e.limits.NoteRecordsTime.Reached(e.env.Now.Sub(d.mirroredAt)) {
			d.catchUpRecords()
		}
		if d.State.IsSending() {
			// Each move may send half as much again as this entry wrote. Beyond that they share what the group can spare.
			spare += d.mirror.written * 3 / 2
			spare -= e.sendChanges(d, spare, ready, mayFreeze, onlyReadied)
			wake = min(wake, e.supervise(d))
		}
		d.mirror.written = 0
		e.disk.Written += d.mirror.storeFull(e.env.Store)
		e.giveUpIfHopeless(d)
	}
	e.fitBacklogs()
	e.overdrawn = max(0, -spare)
	e.endFreezes(observations.GetMayFreeze())
	return wake
}

// supervise keeps the registry informed of a move that is sending changes, and returns when the move next needs an entry.
func (e *End) supervise(d *Departure) (wake grid.Time) {
	if d.State.IsFrozen() {
		return grid.Never
	}
	if d.isStalled() {
		d.credit = max(d.credit, 0) // the hold-up is elsewhere, and the callers need not suffer for it. But fresh credit at each stall might never run out
	}
	if e.becomesSlowed(d) {
		e.report(d)
	}
	if d.reportAt <= e.env.Now {
		// This entry was due then. The time since, in which this group did not run, doesn't count toward FollowTime.
		d.since = min(d.since.Add(e.env.Now.Sub(d.reportAt)), e.env.Now)
		// A move that reports nothing is aborted by the registry, so only real progress is reported.
		if d.sentBytes > 0 && d.State != movestate.Following { // then it is the destination that reports
			e.report(d)
		}
		d.reportAt, d.sentBytes = e.env.Now.Add(e.limits.ReportInterval.Use()), 0
	}
	switch {
	case d.mirror.hasFull() && e.hasRoomFor(d):
		return e.env.Now.Add(e.limits.DrainInterval.Use())
	case d.State == movestate.Verified && !d.paused:
		return e.env.Now.Add(e.limits.WaveInterval.Use()) // to hear whether the registry and the destination answer
	}
	return d.reportAt
}

// giveUpIfHopeless bounds both the disk and the time that a mirror takes.
func (e *End) giveUpIfHopeless(d *Departure) {
	switch backlog := d.mirror.backlog(); {
	case d.State.IsFrozen():
	case backlog > d.Service.Size() && e.limits.MirrorBytes.Exceeded(backlog):
		e.abandon(d, fmt.Sprintf("%d MiB of the service's writes were waiting to be sent", backlog>>20))
	case d.State == movestate.Verified && !d.paused && e.env.Limits.Registry.MaxIdle.Exceeded(e.env.Now.Sub(d.since)*6/5) && e.wouldStrandCalls(d.Service):
		e.abandon(d, "large calls from before the service was closed have yet to run") // before the registry finds no progress
	case d.State == movestate.Following:
		// Reading the copies back takes as long as they are large, and the registry sees to it that it gets on.
	case d.State.IsSending() && !d.paused && e.limits.FollowTime.Exceeded(e.env.Now.Sub(d.since)):
		e.abandon(d, fmt.Sprintf("the destination did not catch up with the service's writes within %v", e.limits.FollowTime.Get()))
	}
}

func (e *End) abandon(d *Departure, reason string) {
	e.env.Tell(grid.Registry, movestate.GiveUp(d.Move, reason))
	e.env.Note("source gave up")
	e.step(d, movestate.Abandoned)
	d.stopMirror()
}

func (e *End) report(d *Departure) {
	p := &control.Progress{Move: uint64(d.Move), Stage: control.Progress_FOLLOWING, BacklogBytes: d.mirror.backlog(), Slowed: d.slowed}
	if d.State.IsFrozen() {
		p.Stage = control.Progress_FROZEN
	}
	e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Progress{Progress: p}})
}

// Abort takes the registry's word. It returns the service, which may run again, or nil if there is no such move.
func (e *End) Abort(move grid.MoveID) Service {
	d := e.departures[move]
	if d == nil {
		return nil
	}
	if d.State.IsFrozen() {
		e.env.Note("source thawed")
		d.restoreOriginals()
		d.Service.Mail().ForgetPace(e.env.Now)
	}
	e.changeTasks(e.remove(d))
	return d.Service
}

// DropStaged gives up the moves that wait for their orders.
func (e *End) DropStaged(reason string) {
	for _, move := range movestate.InOrder(e.departures) {
		if d := e.departures[move]; d.State.IsStaged() {
			e.abandon(d, reason)
		}
	}
}
