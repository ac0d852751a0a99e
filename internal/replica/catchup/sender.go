package catchup

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// Facts are what a follower that is fit to give its state away knows when it is asked.
type Facts struct {
	Index, Saved uint64 // of its machine, and of its last checkpoint
	Stable       uint64
	Takeovers    []uint64 // the indices of those that are not settled
	StateBytes   int64    // about
	Unverified   bool     // a checkpoint waits for its entry to be committed or verified

	// Spared lists the copies that depend on no entry of this group's log, so that a receiver can keep its own.
	Spared []store.SpaceID
	// Lacking lists the other copies that it has yet to verify.
	Lacking []store.SpaceID
}

// A Sender serves one peer at a time. A majority has as many followers as there are replicas outside it, so each finds its own.
type Sender struct {
	Store  *store.Store
	World  world.World
	Lane   world.Lane // on which its methods are called
	Limits *limits.CatchUp
	// NeedCheckpoint asks for one at an index or later.
	NeedCheckpoint func(index uint64)
	// Audits has each receiver compare all of its new state with the sender's. It is off because both then read their whole stores.
	// Turn it on only in a simulation. See journal/catching-up-by-a-delta.md.
	Audits bool

	session *session
}

type session struct {
	peer    grid.NodeID
	nonce   uint64
	heardAt time.Duration
	heldAt  time.Duration // when the checkpoint last was not waiting to be verified
	wanted  uint64        // the lowest index of the checkpoint
	release func()        // of the store's history

	snapshot *store.Snapshot // nil until that is written
	offer    Offer
	delta    *store.Delta // nil until the first fetch
	fetch    uint64       // the number of the last
}

// Refuse answers an ask that the replica is not fit for. Any lane may call it.
func (s *Sender) Refuse(from grid.NodeID, m Message) {
	s.World.Send(from, grid.Urgent, frame(kindRefusal, m.nonce))
}

// Asked takes an ask, which the receiver repeats until it has an offer.
func (s *Sender) Asked(from grid.NodeID, m Message, facts Facts) {
	worthIt := s.worthSending(m, facts) // the history is shortened all the same if the disk is low
	if c := s.session; c != nil && c.peer == from && (c.nonce != m.nonce || c.snapshot == nil && !worthIt) {
		s.Close()
	}
	if s.session == nil && worthIt {
		s.begin(from, m, facts)
	}
	c := s.session
	if c == nil || c.peer != from {
		s.Refuse(from, m)
		return
	}
	if c.heardAt = s.World.Elapsed(); !facts.Unverified {
		c.heldAt = c.heardAt
	}
	ask, _ := m.Ask()
	// A group that needs the receiver verifies nothing more, so the checkpoint may never be written. The last one may spare it most of its replay.
	if c.snapshot == nil && s.Limits.Window.Reached(c.heardAt-c.heldAt) && ask.Stable != 0 && facts.Saved >= max(ask.AtLeast, (ask.AtLeast+facts.Index)/2) {
		c.wanted = min(c.wanted, facts.Saved)
	}
	if c.snapshot == nil && facts.Saved >= c.wanted {
		s.pin(c, ask, facts)
	}
	unstable := func(takeover uint64) bool { return facts.Stable < takeover && takeover <= c.offer.Index }
	if c.snapshot == nil || slices.ContainsFunc(facts.Takeovers, unstable) {
		s.World.Send(from, grid.Urgent, frame(kindSoon, m.nonce))
	} else {
		s.World.Send(from, grid.Urgent, frame(kindOffer, m.nonce, c.offer.encode()))
	}
}

// worthSending is false of changes that the receiver has no room for, and of a large state whose changes are not known, until the receiver has tried all its peers.
func (s *Sender) worthSending(m Message, facts Facts) bool {
	ask, _ := m.Ask()
	history, err := s.Store.History()
	if err != nil {
		return false
	} else if since := commonStart(history, ask.oldest, ask.saved); since != 0 {
		return min(s.Store.HistoryBytesSince(since), facts.StateBytes) <= ask.roomBytes
	}
	return facts.StateBytes <= min(ask.WholeBytes, ask.roomBytes) || ask.sampled
}

func (s *Sender) begin(from grid.NodeID, m Message, facts Facts) {
	s.session = &session{peer: from, nonce: m.nonce, wanted: facts.Index, heldAt: s.World.Elapsed(), release: s.Store.KeepHistory()}
	s.NeedCheckpoint(facts.Index)
	s.expireLater(s.session)
}

func (s *Sender) pin(c *session, ask Ask, facts Facts) {
	snapshot, err := s.Store.Pin()
	if err != nil {
		return
	}
	history, err := s.Store.History()
	// The facts must be no older than the checkpoint: a copy that is spared in them may be open in a later state.
	if err != nil || snapshot.Index() < c.wanted || snapshot.Index() > facts.Index {
		snapshot.Close()
		return
	}
	slices.Sort(facts.Spared)
	c.snapshot, c.offer = snapshot, Offer{Index: snapshot.Index(), history: history, spared: facts.Spared, lacking: facts.Lacking}
	if ask.sampled {
		totals, err := snapshot.Totals()
		if err != nil {
			c.snapshot = nil
			snapshot.Close()
			return
		}
		c.offer.sample = sampleOf(totals)
	}
	if s.Audits {
		c.offer.audit = audit(snapshot, facts.Spared)
	}
}

// audit returns a digest of all that a delta brings, or 0 if that can't be read.
func audit(snapshot *store.Snapshot, spared []store.SpaceID) uint64 {
	sum, err := snapshot.SumOfAll(spared)
	if err != nil {
		return 0
	}
	return sum.Digest | 1
}

// diskIsLow ends a session, whose checkpoint keeps compactions from freeing anything.
func (s *Sender) diskIsLow() bool { return s.Store.SpareBytes() < 0 }

func (s *Sender) expireLater(c *session) {
	s.Lane.After(s.Limits.Patience.Get()/2, func() {
		switch {
		case s.session != c:
		case s.Limits.Patience.Reached(s.World.Elapsed()-c.heardAt) || s.diskIsLow():
			s.Close()
		default:
			s.expireLater(c)
		}
	})
}

// Receive takes any other message for a sender.
func (s *Sender) Receive(from grid.NodeID, m Message) {
	c := s.session
	ours := c != nil && c.peer == from && c.nonce == m.nonce
	f, valid := decodeFetch(m.body)
	switch {
	case m.kind == kindEnd && ours:
		s.Close()
	case m.kind == kindStay && ours:
		c.heardAt = s.World.Elapsed()
	case m.kind != kindFetch || !valid:
	case !ours || c.snapshot == nil:
		s.Refuse(from, m)
	case f.number > c.fetch:
		c.fetch = f.number
		s.sendPage(c, f)
	}
}

// sendPage leaves the lane free after each page, so that a later fetch can take this one's place.
func (s *Sender) sendPage(c *session, f fetch) {
	if s.session != c || c.fetch != f.number {
		return
	}
	world.Hurry(s.World) // its group has no slack until the peer is level
	read, err := c.read(f)
	p := page{fetch: f.number, from: f.from, Page: read}
	if err == nil {
		p.Pairs, p.same, err = store.Abridge(read.Pairs, f.held)
	}
	if err != nil || s.diskIsLow() {
		s.Refuse(c.peer, Message{nonce: c.nonce})
		s.Close()
		return
	}
	f.pages, f.from, c.heardAt = f.pages-1, read.Next, s.World.Elapsed()
	p.last = f.pages <= 0 || read.Next == nil || slices.Equal(read.Next, f.outline.Next)
	s.World.Send(c.peer, grid.Bulk, p.frame(c.nonce))
	if read.Release(); !p.last {
		s.Lane.Do(func() { s.sendPage(c, f) })
	}
}

func (c *session) read(f fetch) (p store.Page, err error) {
	if c.delta == nil {
		if c.delta, err = c.snapshot.Delta(f.since, c.offer.spared); err != nil {
			return p, err
		}
	}
	return c.delta.ReadPage(f.from, f.outline, f.pageBytes)
}

// Close ends the session, if there is one, on Lane or after that has stopped.
func (s *Sender) Close() {
	c := s.session
	if s.session = nil; c == nil {
		return
	}
	if c.release(); c.delta != nil {
		c.delta.Close()
	}
	if c.snapshot != nil {
		c.snapshot.Close()
	}
}
