package transfer

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/grid"
	"meridian/internal/host"
	"meridian/internal/limits"
	"meridian/internal/store"
	"meridian/internal/world"
)

// A Shelf is what a replica has to offer.
type Shelf struct {
	Offers     map[grid.MoveID]host.Offer
	Checkpoint uint64 // the index of the last one that is on disk
	Sound      bool   // it lacks no copy, so it is fit to be another replica's state
	Lacking    bool   // the replica now lacks a state or a copy, so its next checkpoint won't be sound
	Leading    bool
	Pressed    bool // the group is overloaded
}

// A Server answers fetches. It reads from checkpoints where it can, which holds up no state machine.
type Server struct {
	Self   grid.NodeID
	Store  *store.Store
	World  world.World
	Lane   world.Lane
	Limits *limits.Transfer
	// NeedCheckpoint asks for a checkpoint at an index or later.
	NeedCheckpoint func(index uint64)
	// NeedWitnesses asks for the state to be compared with the peers', and for Confirm to be called.
	NeedWitnesses func()
	// ReadLive reads a page of a move's space as the state machine has it, and calls done on any lane.
	ReadLive func(move grid.MoveID, from []byte, maxBytes int, done func(page store.Page, ok bool))

	mu        sync.Mutex
	shelf     Shelf
	confirmed atomic.Uint64

	// On Lane:
	images  map[uint64]*image
	waiting uint64 // the image that is to be served once it is confirmed
}

type image struct {
	*store.Snapshot
	readAt time.Duration
}

// Stock replaces the shelf, from any lane. An offer must be withdrawn before a checkpoint can drop its
// space.
func (s *Server) Stock(shelf Shelf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shelf = shelf
}

// Confirm says, from any lane, up to which index the state is known not to have diverged. No later image
// is given to a peer.
func (s *Server) Confirm(index uint64) { s.confirmed.Store(index) }

func (s *Server) stocked() Shelf {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shelf
}

// Receive takes a grid.FrameFetch without its first byte, on Lane.
func (s *Server) Receive(from grid.NodeID, content []byte) {
	f, err := decodeFetch(content)
	if err != nil {
		return
	}
	shelf := s.stocked()
	answer := func(p page) {
		p.nonce, p.pressed = f.nonce, shelf.Pressed
		s.World.Send(from, grid.Bulk, p.frame())
	}
	switch {
	case f.move != 0:
		s.serveMove(&f, shelf, answer)
	case from.Group != s.Self.Group:
		answer(page{verdict: unknown})
	default:
		answer(s.serveStore(&f))
	}
}

func (s *Server) serveMove(f *fetch, shelf Shelf, answer func(page)) {
	offer, offered := shelf.Offers[f.move]
	oldest := max(offer.Since, f.since, f.atLeast)
	switch live := !offer.InRounds && !shelf.Leading && !s.Limits.LiveBytes.Exceeded(offer.Bytes); {
	case !offered:
		answer(page{verdict: unknown})
	case shelf.Leading && !f.insist:
		answer(page{verdict: busy})
	case shelf.Checkpoint >= oldest:
		answer(s.readCheckpoint(f, offer))
	case !live:
		s.NeedCheckpoint(oldest)
		answer(page{verdict: soon})
	case offer.Mirrored == 0: // until then the space lacks the records that the host holds back
		answer(page{verdict: soon})
	default:
		s.ReadLive(f.move, f.from, f.maxBytes, func(read store.Page, ok bool) {
			p := page{Page: read}
			if !ok {
				p.verdict = unknown
			}
			s.Lane.Do(func() { answer(p) })
		})
	}
}

func (s *Server) readCheckpoint(f *fetch, offer host.Offer) (p page) {
	var err error
	if f.since == 0 {
		p.Page, err = s.Store.ReadPage(offer.Space, f.from, f.maxBytes)
	} else {
		p.Page, err = s.Store.ReadChanges(offer.Space, f.since, f.from, f.maxBytes)
	}
	switch _, still := s.stocked().Offers[f.move]; {
	case still && errors.Is(err, store.ErrForgotten):
		return page{verdict: forgotten}
	case !still || err != nil:
		return page{verdict: unknown}
	}
	p.changedBytes = s.Store.ChangedBytes(offer.Space, cmp.Or(f.since, offer.Since))
	return p
}

func (s *Server) serveStore(f *fetch) page {
	if f.image == 0 {
		if s.stocked().Leading && !f.insist {
			return page{verdict: busy}
		}
		var v verdict
		if f.image, v = s.pinConfirmed(f.atLeast); v != served {
			return page{verdict: v}
		}
	}
	snapshot := s.Image(f.image)
	if snapshot == nil || snapshot.Index() < f.atLeast {
		return page{verdict: unknown}
	}
	read, err := snapshot.ReadPage(f.from, f.maxBytes)
	if err != nil {
		return page{verdict: unknown}
	}
	return page{image: f.image, Page: read}
}

// pinConfirmed keeps to one image while it waits, as checkpoints may come faster than they are confirmed.
func (s *Server) pinConfirmed(atLeast uint64) (id uint64, v verdict) {
	s.NeedWitnesses()
	if pinned := s.images[s.waiting]; pinned == nil || pinned.Index() < atLeast {
		if s.waiting, v = s.pin(atLeast); v != served {
			return 0, v
		}
	}
	if s.images[s.waiting].Index() > s.confirmed.Load() {
		return 0, soon
	}
	id, s.waiting = s.waiting, 0
	return id, served
}

// Pin pins the last checkpoint, on Lane, if that is at an index or later. Otherwise it asks for one.
func (s *Server) Pin(atLeast uint64) (id uint64, ok bool) {
	id, v := s.pin(atLeast)
	return id, v == served
}

func (s *Server) pin(atLeast uint64) (uint64, verdict) {
	shelf := s.stocked()
	if shelf.Checkpoint < atLeast || !shelf.Sound {
		if shelf.Lacking {
			return 0, busy
		}
		s.NeedCheckpoint(max(atLeast, shelf.Checkpoint+1))
		return 0, soon
	}
	for id, pinned := range s.images {
		if pinned.Index() == shelf.Checkpoint {
			return id, served
		}
	}
	if s.Limits.MaxImages.Reached(len(s.images)) {
		return 0, busy
	}
	snapshot, err := s.Store.Pin()
	if err != nil {
		return 0, busy
	}
	if snapshot.Index() != shelf.Checkpoint { // a newer one has just landed, of which we know nothing
		snapshot.Close()
		return 0, soon
	}
	if s.images == nil {
		s.images = map[uint64]*image{}
	}
	// The low byte says whose the image is, so that a receiver that restarts knows where to resume.
	id := s.World.Random()<<8 | 1<<63 | uint64(s.Self.Index)
	s.images[id] = &image{snapshot, s.World.Elapsed()}
	s.expireLater(id)
	return id, served
}

func ownerOf(image uint64) int { return int(image & 0xff) }

// Image returns a pinned image and renews its lease, on Lane. It returns nil if the lease has run out.
func (s *Server) Image(id uint64) *store.Snapshot {
	pinned := s.images[id]
	if pinned == nil {
		return nil
	}
	pinned.readAt = s.World.Elapsed()
	return pinned.Snapshot
}

func (s *Server) expireLater(id uint64) {
	s.Lane.After(s.Limits.ImageLease.Get()/4, func() {
		switch pinned := s.images[id]; {
		case pinned == nil:
		case !s.Limits.ImageLease.Reached(s.World.Elapsed() - pinned.readAt):
			s.expireLater(id)
		default:
			pinned.Close()
			delete(s.images, id)
		}
	})
}

// Close unpins every image, on Lane or after that has stopped.
func (s *Server) Close() {
	for _, pinned := range s.images {
		pinned.Close()
	}
	clear(s.images)
}
