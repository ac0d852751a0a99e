package transfer

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A Status is how far a move's copy has got.
type Status struct {
	Move  grid.MoveID
	Bytes int64
	Near  bool // little is left, so the source may start its mirror
	Done  bool // and on disk
	// Of a staged copy, Fresh says that it has matched its source, and Invalid that this replica has given it up for now.
	Fresh, Invalid bool
	// Unavailable says that the copy is needed, and that for now it can't be fetched. The puller keeps trying.
	Unavailable bool
	// HeldBack says that the copy stands still because this replica makes it wait: for a rate, or behind other copies.
	HeldBack bool
}

// A Puller fetches what its replica needs. All its methods are called on Lane, and so are its callbacks.
type Puller struct {
	Self           grid.NodeID
	Sizes          grid.Sizes
	Store          *store.Store
	World          world.World
	Lane           world.Lane
	Limits         *limits.Transfer
	NearBytes      *limits.DiskBytes // the most that is left of a copy that is near its end
	PageBytes      int
	BytesPerSecond int64 // the operator's ceiling for the moves that name no rate, or 0
	Budget         *budget.Account
	Verifier       *Verifier
	Loopback       func(frame []byte) // sends to this replica's Passer. Without it no pages are shared

	// Progressed says how far the wanted copies are: when one ends, and now and then between.
	Progressed func([]Status)
	// Accounted is called every few seconds of a move's copy.
	Accounted func(Account)
	// NeedImage says whether a catch-up is waiting for the followers to pin an image.
	NeedImage func(needed bool)
	// Cached says that a page may have been added to a cache.
	Cached func()
	// NeedSpace says that a catch-up has ended unfinished: a peer is serving its store, but the disk is too full for it.
	NeedSpace func()
	// Refused says that a catch-up begins again, because the state that a peer was sending is wrong. Unless that peer
	// has sent all of it alone, the fault may be another's.
	Refused func(peer int, alone bool, why error)
	Failed  func(error)
	Event   func(name string)

	pulls      []*pull
	queued     atomic.Int32  // frames
	lastCameAt time.Duration // of the last that has been taken
	caughtUp   catchUpMeter
	ends       map[grid.GroupID]*end
	ceilingAt  time.Duration // when BytesPerSecond lets the next page be fetched
	stagingAt  time.Duration // a little later while other copies use that, so that staged ones have what they leave
	held       []*pull       // those that wait to land together
	reportedAt time.Duration
	unreported bool // a staged copy has become fresh since
	timerAt    time.Duration
	runQueued  bool
	// refreshLead is how many more bytes refreshes have lately had than other staged copies.
	refreshLead int
}

func (p *Puller) newPull(c host.Copy) *pull {
	now := p.World.Elapsed()
	// Each replica starts with its own counterpart, so the load is spread over the source.
	l := &pull{Copy: c, Status: Status{Move: c.Move}, heardAt: now, turnedAt: now, freeAt: now, wantedAt: now}
	l.replica = p.counterpart(l)
	l.partner = l.replica + 1
	if c.Move == 0 {
		return l
	}
	if c.Discarded > 0 {
		p.suspect(c.Source)
	}
	var willing []int
	for i, until := range p.end(c.Source).avoidedUntil[:p.replicas(l)] {
		if until <= now {
			willing = append(willing, i)
		}
	}
	if len(willing) > 0 && !slices.Contains(willing, l.replica) {
		l.replica = willing[(uint64(c.Move)+uint64(l.replica))%uint64(len(willing))]
	}
	return l
}

// Want sets the copies to fetch.
func (p *Puller) Want(copies []host.Copy) {
	p.land()
	old := p.pulls
	p.pulls = nil
	for _, c := range copies {
		if i := slices.IndexFunc(old, func(l *pull) bool { return l.Copy.Move == c.Move }); i >= 0 {
			if old[i].Copy != c {
				old[i].dueAt, old[i].pace = 0, 0
			}
			if c.Paused && c.Until == 0 && !old[i].lost { // more will be left by the time that it goes on
				old[i].Near, old[i].leftBefore = false, noRoundsYet
			}
			if old[i].Copy.Staged && !c.Staged {
				p.finishStaged(old[i])
			}
			old[i].Copy, old[i].Done = c, old[i].at.Covers(c.Until)
			p.pulls = append(p.pulls, old[i])
			copy(old[1:], old[:i]) // both lists are in order, so few are before it, and thousands may be behind
			old = old[1:]
			continue
		}
		l := p.newPull(c)
		progress, err := p.Store.Arrived(c.Space)
		if err != nil {
			p.Failed(err)
			return
		}
		l.resume(progress)
		if progress.Bytes > 0 && !progress.Done {
			p.Event("copy resumed")
		}
		p.pulls = append(p.pulls, l)
	}
	for _, l := range old {
		l.close()
	}
	for _, l := range p.pulls {
		if l.Sealed {
			p.need(l)
		}
	}
	p.report()
	p.run()
}

// Need says that the state machine or the stable index is waiting for a copy, which is then fetched at once, even if it is paused.
func (p *Puller) Need(move grid.MoveID) {
	for _, l := range p.pulls {
		if l.Copy.Move == move {
			p.need(l)
			l.Unavailable, l.askedPeers, l.turns = false, false, 0 // a peer may have taken the service over since
			p.report()
		}
	}
	p.run()
}

func (p *Puller) need(l *pull) {
	if !l.needed {
		l.needed, l.unknownTo, l.heardAt = true, 0, p.World.Elapsed()
	}
}

// Close abandons every copy, on Lane or after that has stopped.
func (p *Puller) Close() {
	for _, l := range p.pulls {
		l.close()
	}
	p.pulls, p.held, p.unreported = nil, nil, false
}

// run sends the fetches that are due, and sets a timer for the next.
func (p *Puller) run() {
	now := p.World.Elapsed()
	active := slices.DeleteFunc(slices.Clone(p.pulls), func(l *pull) bool { return !l.active() })
	slices.SortStableFunc(active, p.inTurn)
	var next time.Duration
	wakeAt := func(at time.Duration) {
		if next == 0 || at < next {
			next = max(at, now+1)
		}
	}
	// Refreshes never end, so they take no place from a copy that has yet to be made, and beside one only a few of them run.
	copying := slices.ContainsFunc(active, func(l *pull) bool { return !l.refreshing() && p.takesPlace(l, now) })
	var copies, refreshes places // the copies that aren't staged count in both
	refreshing, news := 0, false
	for _, l := range active {
		if l.inFlight > 0 && p.seenUpTo(now) >= p.timeoutAt(l) {
			if p.Limits.FetchTimeout.Use(); l.passed {
				p.passerSilent(l)
			} else {
				p.refused(l, busy)
			}
		}
		waits := p.full(copies)
		if l.refreshing() {
			waits = p.full(refreshes) || copying && p.Limits.MaxPulls.Reached(refreshing)
		}
		if waits {
			l.heardAt = now // its silence is our doing
			news = p.noteWait(l, now, now) || news
			continue
		}
		if l.active() {
			p.fetch(l)
		}
		if news = p.noteWait(l, now, p.pacedUntil(l)) || news; l.inFlight > 0 {
			wakeAt(max(p.timeoutAt(l), now+p.Limits.RetryInterval.Get()))
		}
		if l.active() && (p.hasRoom(l) || p.mayAskAhead(l)) {
			wakeAt(p.nextFetchAt(l))
		}
		if !p.takesPlace(l, now) {
			continue
		}
		switch {
		case l.refreshing():
			p.occupy(&refreshes, l)
			refreshing++
		case l.Copy.Staged:
			p.occupy(&copies, l)
		default:
			p.occupy(&copies, l)
			p.occupy(&refreshes, l)
		}
	}
	if news || p.unreported {
		p.report()
	}
	if next != 0 && (p.timerAt <= now || next < p.timerAt) {
		p.timerAt = next
		p.Lane.After(next-now, func() {
			if p.timerAt == next {
				p.timerAt = 0
				p.run()
			}
		})
	}
}

// runSoon lets the pages that have come share a run and a report. Those take time for each copy, and thousands may be staged.
func (p *Puller) runSoon() {
	if !p.runQueued {
		p.runQueued = true
		p.Lane.Do(func() {
			p.runQueued = false
			p.run()
		})
	}
}

// places counts the copies that are running, and their size in first pages, which are a quarter of the others.
type places struct{ pulls, pages int }

func (p *Puller) occupy(taken *places, l *pull) {
	taken.pulls, taken.pages = taken.pulls+1, taken.pages+1+int(l.Copy.Bytes)/p.PageBytes
}

func (p *Puller) full(taken places) bool {
	return p.Limits.MaxPulls.Reached(taken.pulls) && taken.pages >= 4*p.Limits.PagesAhead.Get()
}

// takesPlace reports whether a copy may keep others waiting. One that is stuck, held back or resting doesn't.
// Nor does one that only keeps up: its mirror waits for our peers, whose places may be taken by the copies that wait here.
func (p *Puller) takesPlace(l *pull, now time.Duration) bool {
	return l.refusals < p.replicas(l) && l.BytesPerSecond == 0 && !l.keepsUp() && (!l.Copy.Staged || l.dueAt <= now)
}

// fetch asks for as many more pages as a copy may have now, if any.
func (p *Puller) fetch(l *pull) {
	due := func() bool { return p.World.Elapsed() >= p.nextFetchAt(l) }
	if due() && (l.Copy.Staged && !p.mayStage(l) || l.lost && !p.startOver(l)) {
		return
	}
	if l.stripes == 0 && l.nonce == 0 && l.refusals == 0 && due() && p.shares(l) {
		l.replica = p.nextSender(l)
	}
	p.askAhead(l, true) // a first page says where the next stripe can start
	p.ask(l, &l.window, l.replica, l.at.Next, func() bool { return due() && p.hasRoom(l) })
	p.askAhead(l, false)
}

// ask adds pages to a window for as long as it may, and tells the sender. The next page to come starts at the key from.
func (p *Puller) ask(l *pull, w *window, sender int, from []byte, may func() bool) {
	now, size, before := p.World.Elapsed(), p.pageSize(l, w), w.inFlight
	for may() {
		// A page is charged when it is asked for, so that copies side by side can't overshoot together.
		expected := int64(size)
		if l.at.Since == 0 && w.taken == 0 {
			expected = min(expected, l.left()+1)
		}
		p.charge(l, expected)
		w.inFlight, w.charged = w.inFlight+1, w.charged+expected
	}
	if w.inFlight == before {
		return
	}
	if w.askedAt = now; before == 0 {
		w.silentSince = now
	}
	if w.nonce == 0 {
		w.nonce = p.World.Random() | pullersNonce
		p.findRoute(l, w, from)
	}
	if l.Copy.Move == 0 && l.image.Pin == 0 {
		p.requestImage(l)
	}
	f := fetch{
		nonce: w.nonce, first: w.taken, pages: uint64(w.inFlight), askedAt: now,
		move: l.Copy.Move, image: l.image, since: l.at.Since, atLeast: l.oldestUseful(), insist: l.refusals >= p.replicas(l)-1,
		unshared: l.unshared, class: p.class(l), maxBytes: size, from: from, end: w.end, slot: w.slot,
	}
	f.unconfirmed = l.needed || l.shunned // the source may have no majority to confirm a state, and the copy is verified anyway
	if l.Copy.Move != 0 && l.at.Next != nil {
		f.upTo = l.at.Oldest
	}
	if l.shunned {
		f.missed = l.missed
	}
	if w.taken == 0 && p.mayStripe(l) {
		f.stripeBytes, f.aligned = p.stripeBytes(l), p.shares(l)
	}
	switch to := (grid.NodeID{Group: p.senders(l), Index: uint16(sender)}); {
	case !w.passed:
		p.World.Send(to, grid.Bulk, f.frame())
	case w.passer == int(p.Self.Index):
		p.Loopback(f.passFrame(to))
	default:
		p.World.Send(grid.NodeID{Group: p.Self.Group, Index: uint16(w.passer)}, grid.Bulk, f.passFrame(to))
	}
}

// startOver begins a copy again. Unless it is staged, the mirror has started by now, so one round will do.
func (p *Puller) startOver(l *pull) bool {
	p.Event("copy begun again")
	if !p.openIngest(l) {
		return false
	}
	if err := l.ingest.StartOver(); err != nil {
		p.abandon(l, err)
		return false
	}
	p.closeWindow(l)
	l.at, l.lost, l.forgottenBy, l.Fresh, l.failures = store.Progress{}, false, 0, false, l.failures+1
	return true
}

// senders returns the group whose replicas are being asked.
func (p *Puller) senders(l *pull) grid.GroupID {
	if l.borrowing {
		return p.Self.Group
	}
	return l.Source
}

// replicas returns how many that group has, which may be more or fewer than ours.
func (p *Puller) replicas(l *pull) int { return p.Sizes(p.senders(l)) }

// counterpart returns the sender that has our index, or else one of its own for each move, so that none has to serve two of us in all moves.
// After each wrong copy it is the next.
func (p *Puller) counterpart(l *pull) int {
	self, n := uint64(p.Self.Index), uint64(p.replicas(l))
	if self >= n {
		self += uint64(l.Copy.Move)
	}
	return int((self + uint64(l.Discarded)) % n)
}

// changeSenders is for a copy that is needed, and that the source doesn't give. A peer that has taken the service over
// may have kept it. So from now on the two groups are asked by turns. The copy is unavailable once both have been, and
// the source has then failed again: its first failure may have been that of a link which is back.
func (p *Puller) changeSenders(l *pull) {
	switch {
	case l.borrowing:
		l.askedPeers = true
	case !l.askedPeers:
		p.Event("copy unavailable") // from the source
	case !l.Unavailable:
		l.Unavailable = true
		p.report()
	}
	l.borrowing, l.turns, l.unknownTo, l.forgottenBy = !l.borrowing, 0, 0, 0
	p.turn(l)
}

// turn goes on to the source's next replica.
func (p *Puller) turn(l *pull) {
	if l.replica == p.counterpart(l) && l.refusals == 1 && l.Copy.Move != 0 {
		// Our counterpart probably leads. Its share is spread over the others, not piled on its neighbour.
		l.replica += int(l.Copy.Move) % max(1, p.replicas(l)-1)
	}
	l.replica, l.turnedAt = (l.replica+1)%p.replicas(l), p.World.Elapsed()
	for i := 0; i < p.replicas(l) && p.senders(l) == p.Self.Group && (l.replica == int(p.Self.Index) || p.avoids(l)); i++ {
		l.replica = (l.replica + 1) % p.replicas(l)
	}
}

func (p *Puller) refused(l *pull, v verdict) {
	now := p.World.Elapsed()
	p.closeWindow(l)
	l.account.Refusals++
	l.dueAt = now + p.Limits.RetryInterval.Use()<<min(5, l.refusals/p.replicas(l))
	switch v {
	case unknown:
		l.unknownTo |= 1 << l.replica
	case forgotten:
		l.forgottenBy |= 1 << l.replica
	}
	askedAll := l.turns >= p.replicas(l)
	sourceFailed := bits.OnesCount(l.unknownTo) >= grid.Majority(p.replicas(l)) || p.Limits.UnavailableAfter.Exceeded(now-l.heardAt)
	switch {
	case l.borrowing && v == forgotten: // a peer has all of it, but no changes
		l.lost = true
	case l.forgottenBy != 0 && askedAll: // the leader too
		l.lost, l.Near, l.Fresh = true, !l.Copy.Staged, false
		p.report()
	case l.needed && (l.borrowing && askedAll || !l.borrowing && sourceFailed && (askedAll || !l.Unavailable)):
		p.changeSenders(l)
	case (v == soon || v == unknown) && p.lags(l):
		p.turnAway(l)
	case v == soon && !p.Limits.CheckpointTimeout.Reached((now-l.turnedAt-p.slowSendersGrace(l, l.replica))>>min(2, l.refusals/p.replicas(l))):
	case v == unknown && l.Copy.Move != 0 && !l.needed && !p.Limits.FetchTimeout.Reached(now-l.heardAt):
		// A follower learns of a move a little after its leader. Were we to turn, all our peers would end up
		// at whichever replica learns first, and that may be the leader.
	case l.image.Pin != 0:
		p.seekImage(l)
	default:
		p.turnAway(l)
	}
}

// lags reports whether a sender that has no page yet seems to be behind its peers. A majority of them had started the mirror before
// we heard of that. If two others have had no page either, they are all waiting for something.
func (p *Puller) lags(l *pull) bool {
	return l.Copy.Move != 0 && l.Until != 0 && l.at.Bytes == 0 && l.refusals < min(2, p.replicas(l)-2) && p.Limits.LagTimeout.Reached(p.World.Elapsed()-l.turnedAt)
}

func (p *Puller) turnAway(l *pull) {
	if l.Copy.Move != 0 && !l.borrowing {
		p.end(l.Source).avoidedUntil[l.replica] = p.World.Elapsed() + staleIntervals*p.Limits.LagTimeout.Get()
	}
	l.refusals, l.turns = l.refusals+1, l.turns+1
	l.shunned = l.shunned || l.turns >= p.replicas(l)
	p.turn(l)
}

// Lost says that the connection to a peer has ended, so that no fetch waits for its answer.
func (p *Puller) Lost(peer grid.NodeID) {
	if peer.Group == p.Self.Group {
		p.passerFailed(int(peer.Index))
	}
	for _, l := range p.pulls {
		if l.inFlight > 0 && !l.passed && p.senders(l) == peer.Group && l.replica == int(peer.Index) {
			p.refused(l, busy)
		}
	}
	p.run()
}

// Queue is Receive from any goroutine. The time that a page then waits for Lane is not held against its sender.
func (p *Puller) Queue(from grid.NodeID, frame []byte) {
	cameAt := p.World.Elapsed()
	p.queued.Add(1)
	p.Lane.Do(func() {
		p.queued.Add(-1)
		p.lastCameAt = cameAt
		p.Receive(from, frame)
	})
}

// seenUpTo returns the time before which all frames that have come have been taken.
func (p *Puller) seenUpTo(now time.Duration) time.Duration {
	if p.queued.Load() > 0 {
		return p.lastCameAt
	}
	return now
}

// Receive takes a grid.FramePage, which nobody else may use afterwards.
func (p *Puller) Receive(from grid.NodeID, frame []byte) {
	got, err := decodePage(frame[1:])
	switch {
	case err != nil && from.Group == p.Self.Group:
		p.passerFailed(int(from.Index))
		p.run()
		return
	case err != nil || got.passed && from.Group != p.Self.Group:
		return
	case got.verdict == willing || got.verdict == unwilling:
		p.takeProbesAnswer(from, got)
		return
	case got.passed: // from here on the passer is only a part of the link
		from = got.origin
	}
	got.memory = frame
	if got.verdict < pending { // the others are no sender's
		p.noteAnswer(from, got)
	}
	if got.verdict == served && len(p.pulls) > 0 { // a page that is too late to be taken shows best what the link is like
		p.end(from.Group).latency = p.World.Elapsed() - got.askedAt
		p.noteArrival(from, got)
	}
	l, w := p.windowOf(from, got)
	if l == nil {
		return
	}
	if got.passed && got.verdict < pending && w == &l.window { // a peer may have named another sender
		l.replica = int(from.Index)
	}
	switch {
	case got.number < w.taken: // a repeat
	case w.passed && p.passerRefused(l, w, got):
	case w != &l.window:
		p.receiveAhead(l, l.placeOf(w), got)
	case !l.isNext(got, l.at.Next):
		p.Event("page missing")
		passed := l.passed
		p.closeWindow(l)
		l.direct = passed
	case got.verdict == served:
		p.take(l, got)
	case got.verdict == equivalent && l.image.Pin != 0:
		p.changeSender(l, got)
	default:
		p.refused(l, got.verdict)
	}
	if l.Copy.Staged && l.inFlight == 0 {
		p.runSoon()
	} else {
		p.run()
	}
}

// windowOf finds the window that is waiting for a page, if any is.
func (p *Puller) windowOf(sender grid.NodeID, got page) (*pull, *window) {
	for _, l := range p.pulls {
		if p.senders(l) != sender.Group {
			continue
		} else if l.expects(got) {
			return l, &l.window
		} else if i := slices.IndexFunc(l.ahead, func(s *nextStripe) bool { return s.expects(got) }); i >= 0 {
			return l, &l.ahead[i].window
		}
	}
	return nil, nil
}

func (p *Puller) take(l *pull, got page) {
	p.count(l, &l.window, got)
	if got.number == 0 {
		p.openStripe(l)
	}
	p.write(l, got)
}

// write gives the ingest the page that comes next.
func (p *Puller) write(l *pull, got page) {
	defer world.Release(p.World, got.memory)
	defer p.spend(p.class(l), world.SpareClock(p.World))
	now := p.World.Elapsed()
	l.heardAt, l.unknownTo, l.forgottenBy, l.turns, l.bypassing = now, 0, 0, 0, false
	if l.holdsUpGroup() {
		world.Hurry(p.World)
	}
	if l.refusals >= p.replicas(l) {
		l.refusals = p.replicas(l) - 1 // it goes on insisting, since nobody else has served it
	}
	opened := p.open(l, got)
	if !opened || got.Next == nil {
		p.closeWindow(l)
	}
	if !opened {
		return
	}
	unchanged := l.until() == math.MaxUint64 && l.at.Next == nil && got.Index == l.at.Since && got.Next == nil
	if !unchanged {
		if err := l.ingest.Hold(got.Page, l.until()); err != nil {
			p.abandon(l, err)
			return
		}
	}
	if l.borrowing && got.Next == nil {
		p.Event("copy fetched from a peer")
	}
	before := l.Status
	if l.Copy.Move == 0 {
		l.at = l.ingest.Progress()
	} else if p.advance(l, got); l.Copy.Staged && got.Next == nil {
		p.endStagedRound(l)
	}
	l.Status.Bytes, l.Unavailable = l.Status.Bytes+int64(len(got.Pairs)), false
	if p.Cached(); l.Copy.Move != 0 {
		p.book(l, got, now)
	}
	switch {
	case l.at.Done && l.Copy.Move == 0:
		l.close()
		l.Done, p.pulls = true, nil
		l.restored()
	case l.at.Done:
		if l.held, p.held = true, append(p.held, l); len(p.held) == 1 {
			p.Lane.Do(p.land) // behind the pages that have come, which may end other copies
		}
	case l.Near != before.Near || before.Unavailable || p.Limits.StatusInterval.Exceeded(now-p.reportedAt):
		p.report()
	case l.Fresh != before.Fresh:
		p.unreported = true
		p.runSoon()
	}
	if l.end != nil && l.endsAt(got.Next) {
		p.endStripe(l)
	}
}

// land makes the copies durable whose last pages have come.
func (p *Puller) land() {
	held := p.held
	if p.held = nil; len(held) == 0 {
		return
	}
	defer p.spend(p.class(held[0]), world.SpareClock(p.World))
	ingests := make([]*store.Ingest, len(held))
	for i, l := range held {
		ingests[i], l.held = l.ingest, false
	}
	if len(held) > 1 {
		p.Event("copies landed together")
	}
	for i, err := range p.Store.Land(ingests...) {
		if l := held[i]; err != nil {
			p.abandon(l, err)
		} else {
			l.Done = true
			l.close()
			p.Verifier.Remember(l.Space, l.at)
		}
	}
	p.report()
	p.Lane.Do(p.run)
}

// open makes sure that there is an ingest for a page, and reports whether the page is the next for it.
func (p *Puller) open(l *pull, got page) bool {
	if l.Copy.Move == 0 {
		return p.openCatchUp(l, got)
	}
	return p.openIngest(l)
}

func (p *Puller) openIngest(l *pull) bool {
	if l.ingest == nil {
		var err error
		l.ingest, err = p.Store.Ingest(l.Space)
		if err != nil {
			p.abandon(l, err)
			return false
		}
	}
	l.ingest.Warm(l.caching(p.Store.Fits(l.Copy.Bytes, l.round.total.Keys)))
	l.ingest.KeepSum()
	return true
}

func (p *Puller) abandon(l *pull, err error) {
	l.Done, l.abandoned = false, true
	p.closeWindow(l)
	l.close()
	if errors.Is(err, store.ErrNoSpace) {
		p.awaitSpace(l)
	} else if errors.Is(err, store.ErrWrongState) {
		l.abandoned = false
		p.refuseState(l, err)
	} else if !errors.Is(err, store.ErrDropped) { // that is an abort, of which we are about to hear
		p.Failed(err)
	}
}

// awaitSpace takes up a move's copy later that the disk had no space for. If a majority lacks the space, the state
// machine has the move aborted meanwhile. A catch-up ends instead.
func (p *Puller) awaitSpace(l *pull) {
	p.Event("copy waited for disk space")
	l.abandoned, l.Unavailable, l.dueAt = false, l.needed, p.World.Elapsed()+p.Limits.SpaceInterval.Use()
	if l.Copy.Move == 0 {
		p.pulls = nil
		p.NeedSpace()
	} else if progress, err := p.Store.Arrived(l.Space); err != nil {
		p.Failed(err)
	} else {
		l.resume(progress)
		p.report()
	}
}

func (p *Puller) report() {
	p.reportedAt, p.unreported = p.World.Elapsed(), false
	statuses := make([]Status, len(p.pulls))
	for i, l := range p.pulls {
		l.HeldBack = l.HeldBack && l.active()
		statuses[i] = l.Status
	}
	p.Progressed(statuses)
}
