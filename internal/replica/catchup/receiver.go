package catchup

import (
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// A Receiver looks for a peer that offers a newer state, and fetches that (fetching.go).
type Receiver struct {
	Self      grid.NodeID
	Replicas  int
	Store     *store.Store
	World     world.World
	Lane      world.Lane // on which its methods are called
	Limits    *limits.CatchUp
	PageBytes int
	// Offered must be answered with Fetch or Decline.
	Offered func(Offer)
	// Spurned is called when no peer has had a state that is worth fetching.
	Spurned func()
	// Installed is told the index of each checkpoint that has reached the disk.
	Installed func(index uint64)
	// Cached is called when the cache has grown.
	Cached func()
	Event  func(name string)
	// Audits is as [Sender.Audits]. A state that differs is only reported, as an event.
	Audits bool

	// GroupStands says that nothing is being committed. Then another round would bring nothing, and calls may be waiting for this replica.
	GroupStands atomic.Bool

	stage    stage
	peer     int    // that is asked, or is next to be
	nonce    uint64 // of this attempt, with this peer
	ask      Ask
	askedAt  time.Duration
	soughtAt time.Duration
	heardAt  time.Duration

	lostNonce uint64 // of the last offer whose sender was lost before the owner had answered
	refusals  int    // since the last rest
	sampled   bool   // see Ask
	restUntil time.Duration

	fetching *fetching
}

type stage uint8

const (
	idle    stage = iota
	asking        // a peer
	offered       // the owner has yet to answer
	taking        // the offer
)

// Seek is called at each tick for as long as the follower is behind.
func (r *Receiver) Seek(ask Ask) {
	now := r.World.Elapsed()
	history, err := r.Store.History()
	if r.stage > asking || now < r.restUntil || err != nil || r.Store.Pinned() { // a backup or a peer would lose what it is reading
		return
	}
	if r.Limits.Patience.Reached(now - r.soughtAt) {
		r.refusals, r.sampled = 0, false
	}
	r.soughtAt = now
	ask.oldest, ask.saved, ask.sampled = history[0], history[len(history)-1], r.sampled
	ask.roomBytes = r.roomBytes(r.Store.FetchedBytes())
	r.ask = ask
	switch {
	case r.stage == idle:
		r.begin()
	case r.Limits.Silence.Reached(now-r.heardAt-r.roundTrips()) || r.Limits.Patience.Reached(now-r.askedAt):
		r.turn()
	default:
		r.send(grid.Urgent, frame(kindAsk, r.nonce, r.ask.encode()))
	}
}

// roomBytes returns how large a delta may be, of which the disk has so much already. It leaves as much again for its compaction.
func (r *Receiver) roomBytes(taken int64) int64 { return max(0, r.Store.SpareBytes()/2+taken/2) }

// Forget deletes what unfinished deltas have left, unless one is being fetched.
func (r *Receiver) Forget() {
	if r.stage != taking {
		r.Store.ForgetFetched()
	}
}

func (r *Receiver) node() grid.NodeID {
	return grid.NodeID{Group: r.Self.Group, Index: uint16((int(r.Self.Index) + 1 + r.peer%(r.Replicas-1)) % r.Replicas)}
}

func (r *Receiver) roundTrips() time.Duration {
	return min(2*r.World.RoundTrip(r.node()), r.Limits.Patience.Get()/2)
}

func (r *Receiver) send(channel grid.Channel, frame []byte) { r.World.Send(r.node(), channel, frame) }

func (r *Receiver) begin() {
	now := r.World.Elapsed()
	r.stage, r.nonce, r.askedAt, r.heardAt = asking, r.World.Random(), now, now
	r.send(grid.Urgent, frame(kindAsk, r.nonce, r.ask.encode()))
}

// end lets the peer go.
func (r *Receiver) end() {
	r.send(grid.Urgent, frame(kindEnd, r.nonce))
	r.stage = idle
}

// turn asks the next peer. Once all have refused, it asks them again for a sample, and then rests.
func (r *Receiver) turn() {
	r.end()
	r.peer++
	switch r.refusals++; {
	case r.refusals < r.Replicas-1:
		r.begin()
	case !r.sampled:
		r.refusals, r.sampled, r.ask.sampled = 0, true, true
		r.begin()
	default:
		r.rest(r.Limits.Silence.Get())
	}
}

func (r *Receiver) rest(lasts time.Duration) {
	r.refusals, r.sampled, r.restUntil = 0, false, r.World.Elapsed()+lasts
	r.Spurned()
}

// Receive takes a message for a receiver.
func (r *Receiver) Receive(from grid.NodeID, m Message) {
	switch {
	case r.stage == idle || from != r.node() || m.nonce != r.nonce:
	case r.stage == taking:
		r.fetching.receive(m)
	case r.stage != asking:
	case m.kind == kindRefusal:
		r.turn()
	case m.kind == kindSoon:
		r.heardAt = r.World.Elapsed()
	case m.kind == kindOffer:
		if offer, valid := decodeOffer(m.body); valid {
			r.consider(offer)
		}
	}
}

func (r *Receiver) consider(offer Offer) {
	if !r.keepsCopies(offer) {
		r.turn()
		return
	}
	if !r.worthFetching(offer) {
		r.Event("delta declined for its size")
		r.end()
		r.rest(r.Limits.Patience.Get()) // each offer costs a peer a checkpoint
		return
	}
	r.stage, r.refusals, r.sampled, r.heardAt = offered, 0, false, r.World.Elapsed()
	peer, stay := r.node(), frame(kindStay, r.nonce)
	offer.Hold = func() { r.World.Send(peer, grid.Urgent, stay) }
	r.Offered(offer)
}

func (r *Receiver) worthFetching(offer Offer) bool {
	if !r.sampled || commonStart(offer.history, r.ask.oldest, r.ask.saved) != 0 {
		return true
	}
	own, err := r.Store.Pin()
	if err != nil {
		return false
	}
	defer own.Close()
	totals, err := own.Totals()
	return err == nil && offer.sample.differingBytes(totals) <= min(r.ask.WholeBytes, r.ask.roomBytes)
}

// keepsCopies is false of a state that lacks a copy which we have. A move may have been committed on our word that we do.
func (r *Receiver) keepsCopies(offer Offer) bool {
	for _, space := range offer.lacking {
		if own, err := r.Store.Arrived(space); err != nil || own.Done {
			r.Event("delta declined for the sake of a copy")
			return false
		}
	}
	return true
}

// Lost takes the hint that the connection to a peer has broken.
func (r *Receiver) Lost(peer grid.NodeID) {
	switch {
	case r.stage == idle || peer != r.node():
	case r.stage == asking:
		r.turn()
	case r.stage == offered:
		r.lostNonce = r.nonce
	default:
		r.fetching.finish(ErrLost)
	}
}

// Decline answers an offer.
func (r *Receiver) Decline() {
	if r.stage == offered {
		r.end()
		r.restUntil = r.World.Elapsed() + r.Limits.Silence.Get()
	}
}

// Close abandons a fetch, without a word to its owner, on Lane or after that has stopped.
func (r *Receiver) Close() {
	if f := r.fetching; f != nil {
		f.close()
	}
}
