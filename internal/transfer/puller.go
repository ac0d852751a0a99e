package transfer

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"meridian/internal/grid"
	"meridian/internal/host"
	"meridian/internal/store"
	"meridian/internal/world"
)

const (
	maxPulls      = 4                      // at a time, those with least left first, so small moves pass large ones
	fetchTimeout  = 500 * time.Millisecond // after which another replica is asked
	retryInterval = 10 * time.Millisecond
	soonPatience  = 3 * time.Second  // that one replica is given for its checkpoint
	imagePatience = 15 * time.Second // that the holder of a half-read image is given to come back
	hopelessAfter = 5 * time.Second  // without a page, for a copy that the group is no longer waiting for
)

// A Status is how far a move's copy has got.
type Status struct {
	Move     grid.MoveID
	Bytes    int64
	Done     bool // and on disk
	Hopeless bool // no replica of the source will serve it
}

// A Puller fetches what its replica needs. All its methods are called on Lane, and so are its callbacks.
type Puller struct {
	Self           grid.NodeID
	Replicas       int
	Store          *store.Store
	World          world.World
	Lane           world.Lane
	PageBytes      int
	BytesPerSecond int64

	// Progressed says how far the wanted copies are: when one ends, and now and then between.
	Progressed func([]Status)
	// Took is shown each page of a move's copy.
	Took func(c host.Copy, pairs []byte)
	// Replacing says that a peer is serving its store, so whatever is left of ours may make room.
	Replacing func()
	Strain    func() Strain
	Failed    func(error)
	Event     func(name string)

	pulls      []*pull
	restored   func()
	sharedPace time.Duration                  // when the copies that name no rate may fetch again
	roundTrips map[grid.GroupID]time.Duration // the shortest seen
	pressedAt  time.Duration                  // when a source last said that it is overloaded
	speed      int64
	adjustedAt time.Duration
	reportedAt time.Duration
	timerAt    time.Duration
}

// A pull is one copy: of a move's space, or with Move 0 of the whole store.
type pull struct {
	host.Copy
	Status
	intake  *store.Intake
	from    []byte
	image   uint64
	atLeast uint64
	needed  bool // the state machine is waiting for it

	replica   int // of the source
	refusals  int // since the last page
	unknownTo uint
	nonce     uint64 // of the fetch in flight, or 0
	askedAt   time.Duration
	dueAt     time.Duration // of the next fetch, or of the timeout
	heardAt   time.Duration // of the last page
	turnedAt  time.Duration // to this replica
}

func (p *Puller) newPull(c host.Copy) *pull {
	now := p.World.Elapsed()
	if p.roundTrips == nil {
		p.roundTrips = map[grid.GroupID]time.Duration{}
	}
	// Each replica starts with its own counterpart, so the load is spread over the source.
	return &pull{Copy: c, Status: Status{Move: c.Move}, replica: int(p.Self.Index), heardAt: now, turnedAt: now}
}

// Want sets the copies to fetch.
func (p *Puller) Want(copies []host.Copy) {
	old := p.pulls
	p.pulls = nil
	for _, c := range copies {
		if i := slices.IndexFunc(old, func(l *pull) bool { return l.Copy.Move == c.Move }); i >= 0 {
			if old[i].BytesPerSecond != c.BytesPerSecond && old[i].nonce == 0 {
				old[i].dueAt = 0
			}
			old[i].Copy = c
			p.pulls, old = append(p.pulls, old[i]), slices.Delete(old, i, i+1)
			continue
		}
		l := p.newPull(c)
		progress, err := p.Store.Arrived(c.Space)
		if err != nil {
			p.Failed(err)
			return
		}
		l.resume(progress)
		if l.from != nil {
			p.Event("copy resumed")
		}
		p.pulls = append(p.pulls, l)
	}
	for _, l := range old {
		l.close()
	}
	p.report()
	p.run()
}

func (l *pull) resume(progress store.Progress) {
	l.from, l.Status.Bytes, l.Done = progress.Next, progress.Sum.Bytes, progress.Done
}

func (l *pull) close() {
	if l.intake != nil {
		l.intake.Close()
		l.intake = nil
	}
}

// Need says that the state machine is waiting for a copy, which is then fetched at once or given up.
func (p *Puller) Need(move grid.MoveID) {
	for _, l := range p.pulls {
		if l.Copy.Move == move && !l.needed {
			l.needed, l.unknownTo, l.heardAt = true, 0, p.World.Elapsed()
		}
	}
	p.run()
}

// Restore replaces the whole store with a peer's, as of an index or later, and then calls done. The state
// machine must have stopped.
func (p *Puller) Restore(atLeast uint64, done func()) {
	p.Close()
	l := p.newPull(host.Copy{Source: p.Self.Group, BytesPerSecond: urgentSpeed * p.BytesPerSecond})
	l.atLeast, p.pulls, p.restored = atLeast, []*pull{l}, done
	p.turn(l)
	if image, ok := p.Store.Restoring(); ok && ownerOf(image) < p.Replicas {
		if !p.openImage(l, image) {
			return
		}
		p.Event("catch-up resumed")
		l.replica = ownerOf(image)
	}
	p.run()
}

func (p *Puller) openImage(l *pull, image uint64) bool {
	l.close()
	p.Replacing()
	intake, err := p.Store.Restore(image)
	if err != nil {
		p.Failed(err)
		return false
	}
	l.intake, l.image = intake, image
	l.resume(intake.Progress())
	return true
}

// Close abandons every copy, on Lane or after that has stopped.
func (p *Puller) Close() {
	for _, l := range p.pulls {
		l.close()
	}
	p.pulls = nil
}

// run sends the fetches that are due, and sets a timer for the next.
func (p *Puller) run() {
	now := p.World.Elapsed()
	active := slices.DeleteFunc(slices.Clone(p.pulls), func(l *pull) bool { return l.Done || l.Hopeless || l.Paused && !l.needed })
	slices.SortStableFunc(active, func(a, b *pull) int { return cmp.Compare(a.rank(), b.rank()) })
	var next time.Duration
	slots := maxPulls
	for _, l := range active {
		if slots == 0 {
			l.heardAt = now // its silence is our doing
			continue
		}
		if l.nonce != 0 && now >= l.dueAt {
			p.refused(l, busy)
		}
		due := l.dueAt
		if l.nonce == 0 && l.BytesPerSecond == 0 && !l.needed {
			due = max(due, p.sharedPace)
		}
		if l.nonce == 0 && now >= due && !l.Hopeless {
			p.fetch(l)
			due = l.dueAt
		}
		if next == 0 || due < next {
			next = max(due, now+1)
		}
		if l.refusals < p.Replicas && l.BytesPerSecond == 0 { // one that is stuck or held back keeps no other waiting
			slots--
		}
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

func (l *pull) rank() int64 {
	if l.needed {
		return -1
	}
	return max(0, l.Copy.Bytes-l.Status.Bytes)
}

func (p *Puller) fetch(l *pull) {
	now := p.World.Elapsed()
	// A page is charged when it is asked for, so that copies side by side can't overshoot together.
	rate := cmp.Or(l.BytesPerSecond, p.sharedRate())
	size := p.pageSize(l.Source, rate)
	if l.BytesPerSecond == 0 {
		p.charge(min(int64(size), l.rank()+1))
	}
	l.nonce, l.askedAt, l.dueAt = p.World.Random()|1, now, now+fetchTimeout<<min(3, l.refusals/p.Replicas)
	f := fetch{l.nonce, l.Copy.Move, l.image, l.atLeast, l.refusals >= p.Replicas-1, size, l.from}
	p.World.Send(grid.NodeID{Group: l.Source, Index: uint16(l.replica)}, grid.Bulk, f.frame())
}

// turn goes on to the source's next replica.
func (p *Puller) turn(l *pull) {
	if l.replica == int(p.Self.Index) && l.refusals == 1 && l.Copy.Move != 0 {
		// Our counterpart probably leads. Its share is spread over the others, not piled on its neighbour.
		l.replica += int(l.Copy.Move) % max(1, p.Replicas-1)
	}
	l.replica, l.turnedAt = (l.replica+1)%p.Replicas, p.World.Elapsed()
	if l.Source == p.Self.Group && l.replica == int(p.Self.Index) {
		l.replica = (l.replica + 1) % p.Replicas
	}
}

func (p *Puller) refused(l *pull, v verdict) {
	now := p.World.Elapsed()
	l.nonce, l.dueAt = 0, now+retryInterval<<min(5, l.refusals/p.Replicas)
	if v == unknown {
		l.unknownTo |= 1 << l.replica
	}
	switch {
	case l.needed && (bits.OnesCount(l.unknownTo) >= grid.Majority(p.Replicas) || now-l.heardAt > hopelessAfter):
		p.Event("copy given up")
		l.Hopeless = true
		l.close()
		p.report()
	case v == soon && now-l.turnedAt < soonPatience:
	case l.image != 0 && v != unknown && now-l.heardAt < imagePatience:
	default:
		if l.image != 0 {
			p.Event("catch-up begun again")
			l.image, l.from = 0, nil
		}
		l.refusals++
		p.turn(l)
	}
}

// Receive takes a grid.FramePage without its first byte.
func (p *Puller) Receive(from grid.NodeID, content []byte) {
	got, err := decodePage(content)
	i := slices.IndexFunc(p.pulls, func(l *pull) bool { return l.nonce == got.nonce && l.Source == from.Group })
	if err != nil || i < 0 || got.nonce == 0 {
		return
	}
	l, now := p.pulls[i], p.World.Elapsed()
	if shortest, ok := p.roundTrips[l.Source]; !ok || now-l.askedAt < shortest {
		p.roundTrips[l.Source] = now - l.askedAt
	}
	if got.pressed {
		p.pressedAt = now
	}
	if got.verdict != served {
		p.refused(l, got.verdict)
	} else {
		p.take(l, got)
	}
	p.run()
}

func (p *Puller) take(l *pull, got page) {
	now := p.World.Elapsed()
	l.nonce, l.dueAt, l.heardAt, l.unknownTo = 0, now, now, 0
	if l.refusals >= p.Replicas {
		l.refusals = p.Replicas - 1 // it goes on insisting, since nobody else has served it
	}
	if l.BytesPerSecond != 0 && !l.needed {
		l.dueAt = l.askedAt + timeFor(int64(len(got.pairs)), l.BytesPerSecond)
	}
	if !p.open(l, got) {
		return
	}
	// The next page travels while this one is written.
	l.from, l.Done = got.next, got.next == nil
	if !l.Done {
		p.run()
	}
	if err := l.intake.Add(got.pairs, got.next); err != nil {
		p.abandon(l, err)
		return
	}
	l.Status.Bytes += int64(len(got.pairs))
	if l.Copy.Move != 0 {
		p.Took(l.Copy, got.pairs)
	}
	if l.Done {
		l.close()
		p.charge(2 * int64(p.PageBytes)) // ending a copy takes several syncs, whatever its size
	}
	switch {
	case l.Done && l.Copy.Move == 0:
		p.pulls = nil
		p.restored()
	case l.Done || now-p.reportedAt > 200*time.Millisecond:
		p.report()
	}
}

// open makes sure that there is an intake for a page, and reports whether the page is the next for it.
func (p *Puller) open(l *pull, got page) bool {
	if l.Copy.Move == 0 {
		return l.image != 0 || p.openImage(l, got.image) && l.from == nil
	}
	if l.intake == nil {
		var err error
		l.intake, err = p.Store.Intake(l.Space)
		if err != nil {
			p.abandon(l, err)
		}
	}
	return l.intake != nil
}

func (p *Puller) abandon(l *pull, err error) {
	l.Done, l.Hopeless, l.nonce = false, true, 0
	l.close()
	if !errors.Is(err, store.ErrDropped) { // that is an abort, of which we are about to hear
		p.Failed(err)
	}
}

func (p *Puller) report() {
	p.reportedAt = p.World.Elapsed()
	statuses := make([]Status, len(p.pulls))
	for i, l := range p.pulls {
		statuses[i] = l.Status
	}
	p.Progressed(statuses)
}
