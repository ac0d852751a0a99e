package transfer

import (
	"cmp"
	"math"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A pull is one copy: of a move's space, or with Move 0 of the whole store.
type pull struct {
	host.Copy
	Status
	ingest    *store.Ingest
	at        store.Progress // the ingest's, also while that is closed
	needed    bool           // its move is sealed, or the state machine or the stable index is waiting for it
	abandoned bool           // its space has been dropped, or the store has failed

	// Of a move:
	round      round
	account    Account
	leftBefore [2]int64 // to fetch when the round before that began, and when that did
	writeRate  int64    // the bytes a second by which the source's changes have grown, in the last round that was long enough to tell
	held       bool     // its last page waits to land
	shunned    bool     // the source's replicas have all refused it in turn
	borrowing  bool     // it is asking its own peers, since the source is out of reach
	askedPeers bool     // and has been through them all
	lost       bool     // no replica has the changes since at.Since any more

	staged
	catchUp // of the whole store
	sharing
	window
	ahead         []*nextStripe // in order
	partner       int           // the replica to ask for the next such stripe
	stripeLatency time.Duration // the mean of the last stripe's pages
	finishedBy    uint          // a bit for the sender of that stripe

	replica     int // of the source
	turns       int // to another replica, since the last page
	refusals    int // the same, but a page takes it back only to where the leader is still asked
	unknownTo   uint
	forgottenBy uint
	pace        time.Duration // when its own rate lets it fetch again: see Puller.ownRate
	dueAt       time.Duration // of the next fetch, after a refusal or when it gives way
	heardAt     time.Duration // of the last page
	turnedAt    time.Duration // to this replica
	wantedAt    time.Duration
	freeAt      time.Duration // when this replica last didn't make it wait
}

func (l *pull) resume(at store.Progress) {
	l.at, l.Status.Bytes, l.Done, l.Near = at, at.Bytes, at.Covers(l.Until), at.Done
	l.round, l.leftBefore = round{}, noRoundsYet
}

func (l *pull) close() {
	if l.ingest != nil {
		l.ingest.Close()
		l.ingest = nil
	}
}

// active reports whether there is anything to fetch now. A copy that can have no further round waits for the mirror to start.
func (l *pull) active() bool {
	awaitsMirror := l.Near && l.Until == 0 && l.lost
	return !l.Done && !l.held && !l.abandoned && !awaitsMirror && (!l.Paused || l.needed)
}

// keepsUp reports whether a copy is past its first round, and goes on only because its mirror has yet to start.
func (l *pull) keepsUp() bool { return l.Near && l.Until == 0 && l.at.Since != 0 && !l.Copy.Staged }

// until returns the index that ends the copy, once a round has reached it.
func (l *pull) until() uint64 {
	if l.Copy.Move != 0 && l.Until == 0 {
		return math.MaxUint64
	}
	return l.Until
}

// oldestUseful returns the lowest index from which the next page may come.
func (l *pull) oldestUseful() uint64 {
	if l.Copy.Move == 0 {
		return l.oldestImage()
	}
	if l.at.Next == nil || l.at.Oldest >= l.Until { // this round can be the last
		return l.Until
	}
	return 0
}

// left returns about how many bytes are still to come.
func (l *pull) left() int64 { return max(0, l.Copy.Bytes-l.at.Bytes) }

// inTurn orders copies. The staged ones come last: they have little left, and would otherwise always go first.
// Among those, refreshes and the others take turns, and the refresh that has waited longest is the next.
func (p *Puller) inTurn(a, b *pull) int {
	switch {
	case a.refreshing() && b.refreshing():
		return cmp.Compare(a.matchedAt, b.matchedAt)
	case a.Copy.Staged && b.Copy.Staged && a.refreshing() != b.refreshing():
		if a.refreshing() == (p.refreshLead < 0) {
			return -1
		}
		return 1
	case a.Copy.Staged == b.Copy.Staged:
		return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.wantedAt, b.wantedAt))
	case a.Copy.Staged:
		return 1
	}
	return -1
}

// priority is the relief that a copy brings for each byte that is left. But those whose mirrors run go first, and in the order in which
// they came: the registry starts few of them at a time, and better ones that kept coming would make a mirror last for seconds.
func (l *pull) priority() float64 {
	if l.needed {
		return math.Inf(1)
	} else if l.Until != 0 && !l.Urgent {
		return 1
	} else if l.Until != 0 {
		return 1 + grid.Relief(l.Load, l.left())
	}
	return grid.Relief(l.Load, l.left())
}
