package transfer

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A Shelf is what a replica has to offer.
type Shelf struct {
	Offers     map[grid.MoveID]host.Offer
	Unwritten  map[grid.MoveID]*store.Unwritten // of some of those, from when their mirrors started
	Kept       map[grid.MoveID]store.SpaceID    // see host.Tasks
	Finals     []*store.Duplicate               // of those, the ones that no checkpoint has passed
	Sealed     map[grid.MoveID]*store.Duplicate // see host.Tasks
	Checkpoint uint64                           // the index of the last one that is on disk
	Lacking    bool                             // the replica lacks a state, or a copy that it needs to go on, so no newer checkpoint is coming
	Waits      Wait                             // for that copy
	Sharing    bool                             // it is writing a checkpoint that the other followers are writing too
	Declined   bool                             // it is writing an earlier one, and so won't have theirs
	Leading    bool
}

// A Wait is that of a replica which has applied up to an index, and needs a move's copy to go on. Move is 0 for none.
type Wait struct {
	Move  grid.MoveID
	Index uint64
}

// A Server answers fetches. It reads from checkpoints and what has been set aside for it, which holds up no state machine.
type Server struct {
	Self   grid.NodeID
	Store  *store.Store
	World  world.World
	Lane   world.Lane
	Limits *limits.Transfer
	Budget *budget.Account
	// NeedCheckpoint asks for a checkpoint at an index or later.
	NeedCheckpoint func(index uint64)
	// NeedWitnesses asks for the state to be compared with the peers', and for Confirm to be called.
	NeedWitnesses func()

	mu        sync.Mutex
	shelf     Shelf
	unwritten map[grid.MoveID]int64
	confirmed atomic.Uint64
	lentAt    atomic.Int64
	inbox     inbox

	// On Lane:
	cursors  map[reader]cursor
	pagers   map[uint64]*pager // by their windows' nonces
	splitter store.Splitter
	images   []*image // oldest first
	waiting  uint64   // the pin of the unshared image that is to be served once it is confirmed
}

// Stock replaces the shelf, from any lane. An offer must be withdrawn before a checkpoint can drop its
// space.
func (s *Server) Stock(shelf Shelf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(shelf.Offers) == 0 && len(s.shelf.Offers) > 0 {
		s.Store.ExpectUnwritten(0)
	}
	s.shelf = shelf
}

// Confirm says, from any lane, up to which index the state is known not to have diverged. No later image
// is given to a peer, and no later page to a move that can wait.
func (s *Server) Confirm(index uint64) { s.confirmed.Store(index) }

// SetUnwritten says, from any lane, how many bytes no checkpoint has yet of each service that is copied in rounds.
func (s *Server) SetUnwritten(bytes map[grid.MoveID]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unwritten = bytes
}

func (s *Server) unwrittenBytes(move grid.MoveID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwritten[move]
}

func (s *Server) stocked() Shelf {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shelf
}

func (s *Server) answer(from grid.NodeID, f fetch) {
	switch {
	case f.move != 0 && f.pages == 0:
		s.answerProbe(from, f)
	case f.move != 0:
		s.sendPages(from, f, func(f *fetch, shelf Shelf) page {
			if _, kept := shelf.Kept[f.move]; kept && from.Group == s.Self.Group {
				return s.serveKept(f, shelf)
			} else if shelf.Sealed[f.move] != nil && from.Group == s.Self.Group {
				return s.serveSealed(f, shelf)
			} else if from.Group != s.Self.Group && from.Group != shelf.Offers[f.move].Reader {
				return page{verdict: unknown}
			}
			p := s.serveMove(f, shelf)
			if len(shelf.Offers) == 1 {
				p.sparePercent = int(100 * s.Budget.Share(s.World.Elapsed()))
			}
			return p
		})
	case from.Group != s.Self.Group:
		s.sendPages(from, f, func(*fetch, Shelf) page { return page{verdict: unknown} })
	case f.pages == 0:
		s.renew(s.equivalentTo(f.image))
	default:
		s.sendPages(from, f, s.serveStore)
	}
}

// answerProbe says whether this replica would send stripes of a move, or to a peer whether it would pass them on.
func (s *Server) answerProbe(from grid.NodeID, f fetch) {
	shelf, p := s.stocked(), page{nonce: f.nonce, askedAt: f.askedAt, verdict: willing}
	if _, offered := shelf.Offers[f.move]; shelf.Leading || from.Group != s.Self.Group && !offered {
		p.verdict = unwilling
	}
	s.World.Send(from, grid.Bulk, p.frame())
}

// Leading returns the shelf's word on that. Any lane may ask.
func (s *Server) Leading() bool { return s.stocked().Leading }

func (s *Server) serveMove(f *fetch, shelf Shelf) page {
	offer, offered := shelf.Offers[f.move]
	oldest, unwritten := max(offer.Since, f.since, f.atLeast), shelf.Unwritten[f.move]
	if unwritten != nil && (shelf.Checkpoint >= oldest || unwritten.Index < oldest) {
		unwritten = nil
	}
	switch {
	case !offered:
		return page{verdict: unknown}
	case shelf.Leading && !f.insist:
		return page{verdict: busy}
	case unwritten != nil:
	case shelf.Checkpoint < oldest:
		s.NeedCheckpoint(oldest)
		s.NeedWitnesses()
		return page{verdict: soon}
	case f.since != 0 && f.atLeast == 0 && f.upTo == 0 && s.Limits.UnwrittenBytes.Exceeded(s.unwrittenBytes(f.move)):
		// A round must leave little behind, or the last one would be long.
		if s.NeedCheckpoint(shelf.Checkpoint + 1); shelf.Checkpoint == f.since {
			s.NeedWitnesses()
			return page{verdict: soon}
		}
	}
	if unwritten != nil {
		return s.serveUnwritten(f, offer, unwritten)
	}
	p := s.readCheckpoint(f, offer, nil)
	if p.verdict == served && s.awaitsWitnesses(f, p.Index) {
		p.Release()
		return page{verdict: soon}
	}
	return p
}

// awaitsWitnesses reports whether a page of an index must wait. A replica that has diverged would spoil every copy that it sends a page of.
// In a busy group the log has said that the index is verified before anyone fetches it, and no peer need be asked.
func (s *Server) awaitsWitnesses(f *fetch, index uint64) bool {
	if index <= s.confirmed.Load() {
		return false
	}
	s.NeedWitnesses()
	return !f.unconfirmed
}

// serveUnwritten gives a page that is newer than the last checkpoint.
func (s *Server) serveUnwritten(f *fetch, offer host.Offer, u *store.Unwritten) page {
	if s.awaitsWitnesses(f, u.Index) {
		return page{verdict: soon}
	}
	older := *f
	older.since, older.upTo = min(f.since, u.Base), 0
	laid := u // over a first round's page as it is read
	if f.since != 0 {
		laid = nil
	}
	p := s.readCheckpoint(&older, offer, laid)
	switch f.end = older.end; {
	case p.verdict == forgotten && older.since < f.since: // the next checkpoint will have the changes that are asked for
		s.NeedCheckpoint(u.Index)
		return page{verdict: soon}
	case p.verdict == served && p.Index < u.Index:
		p.Page, p.total = u.Over(p.Page, f.from, f.end, f.maxBytes), store.Sum{}
	}
	return p
}

// serveKept gives a peer a service as it arrived. That needs no witnesses, since the peer has the seal to check it by.
func (s *Server) serveKept(f *fetch, shelf Shelf) (p page) {
	space := shelf.Kept[f.move]
	i := slices.IndexFunc(shelf.Finals, func(d *store.Duplicate) bool { return d.To == space })
	progress, err := s.Store.Arrived(space)
	switch {
	case err != nil || !progress.Done && i < 0:
		return page{verdict: unknown}
	case f.since != 0:
		return page{verdict: forgotten}
	case progress.Done:
		p.Page, err = s.Store.ReadPage(space, f.from, f.maxBytes)
		p.Index = progress.Newest
	default:
		p.Page, err = s.Store.ReadDuplicate(shelf.Finals[i], f.from, f.maxBytes)
	}
	if _, still := s.stocked().Kept[f.move]; !still || err != nil {
		return page{verdict: unknown}
	}
	s.lentAt.Store(int64(s.World.Elapsed()))
	return p
}

// serveSealed is serveKept before the takeover.
func (s *Server) serveSealed(f *fetch, shelf Shelf) page {
	if f.since != 0 {
		return page{verdict: forgotten}
	}
	read, err := s.Store.ReadDuplicate(shelf.Sealed[f.move], f.from, f.maxBytes)
	if err != nil || s.stocked().Sealed[f.move] == nil {
		return page{verdict: unknown}
	}
	return page{Page: read}
}

// LentAt returns when a peer was last given a page of a service as it arrived. Any lane may ask.
func (s *Server) LentAt() time.Duration { return time.Duration(s.lentAt.Load()) }

func (s *Server) readCheckpoint(f *fetch, offer host.Offer, u *store.Unwritten) (p page) {
	var err error
	p.changedBytes = s.Store.ChangedBytes(offer.Space, cmp.Or(f.since, offer.Since))
	if f.end == nil && f.stripeBytes > 0 {
		f.end = s.stripeEnd(f, offer, p.changedBytes)
	}
	if p.end = f.end; f.since == 0 {
		p.Page, err = s.readStripe(f, offer.Space, u)
	} else {
		p.Page, err = s.Store.ReadChanges(offer.Space, f.since, f.upTo, f.from, f.end, f.maxBytes)
	}
	if err == nil && offer.InRounds && f.upTo == 0 {
		p.total, err = s.Store.TotalAt(offer.Space, p.Index)
	}
	switch _, still := s.stocked().Offers[f.move]; {
	case still && errors.Is(err, store.ErrForgotten):
		return page{verdict: forgotten}
	case !still || err != nil:
		return page{verdict: unknown}
	}
	p.unwrittenBytes = s.unwrittenBytes(f.move)
	if offer.InRounds && offer.Mirrored == 0 && p.unwrittenBytes > 0 {
		s.Store.ExpectUnwritten(min(2*s.Limits.UnwrittenBytes.Get(), offer.Bytes))
	}
	return p
}

// stripeEnd returns where a new stripe ends, or nil if its round is too short to divide. It takes a later round's
// changes to be spread evenly over the space.
func (s *Server) stripeEnd(f *fetch, offer host.Offer, changedBytes int64) []byte {
	roundBytes := offer.Bytes
	if f.since != 0 {
		roundBytes = min(roundBytes, changedBytes)
	}
	stripes := roundBytes / int64(f.stripeBytes)
	if stripes < 2 {
		return nil
	}
	s.splitter.Store, s.splitter.Aligned = s.Store, f.aligned
	end, _ := s.splitter.SplitKey(offer.Space, f.from, int(offer.Bytes/stripes)) // reading the page meets any error again
	return end
}
