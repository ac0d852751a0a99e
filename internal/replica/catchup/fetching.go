package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// ErrLost ends a catch-up whose sender has probably died.
var ErrLost = errors.New("the peer has fallen silent, or its connection has broken")

var (
	errRefused   = errors.New("the peer no longer offers its state")
	errLacksCopy = errors.New("the peer's state lacks a copy that this replica has")
	errSlow      = errors.New("the log could have been replayed by now")
	errNoRoom    = fmt.Errorf("%w for the peer's changes beside the old state", store.ErrNoSpace)
)

// A Result is how a catch-up has ended.
type Result struct {
	Peer   uint16
	Bytes  int64
	Whole  bool          // some services that had only changed were sent whole
	Rounds int           // that were installed. With none, the disk has its old checkpoint
	Waited time.Duration // for the peer's checkpoints
	Err    error         // of the last that was tried
}

// The group goes on during a round, and a follower that has little time to spare makes up for that only slowly. So a round that has
// taken more than a part of the allowed lag is followed by another, which is far shorter. If that is no shorter, it is the last.
const (
	roundPart = 4
	maxRounds = 3
)

// latencyParts is the most round trips that a fetch may take for the next to be wider.
const latencyParts = 4

// fetching is the taking of one peer's offers, while the machine is stopped.
type fetching struct {
	*Receiver
	result   Result
	deadline time.Duration
	done     func(Result)

	offer     Offer
	offeredAt time.Duration
	lastRound time.Duration // how long that took
	plan      store.Plan
	install   *store.Install
	renewing  bool // that has landed, and the peer has been asked for a later checkpoint

	pages    int    // of the next fetch
	number   uint64 // of the last fetch
	earliest uint64 // the first fetch of this install
	sentAt   time.Duration
	wait     time.Duration // after which that is sent again
}

// Fetch answers an offer, and calls done when the store is ready for a machine again. That must have stopped, and nothing else may be
// writing to the store. It gives up after about as long as the backlog would have taken.
func (r *Receiver) Fetch(offer Offer, backlog time.Duration, done func(Result)) {
	f := &fetching{Receiver: r, deadline: r.World.Elapsed() + r.Limits.Patience.Get() + worthwhile*backlog, done: done}
	f.pages, f.result.Waited = r.Limits.Pages.Use(), r.heardAt-r.askedAt
	r.stage, r.fetching, f.result.Peer = taking, f, r.node().Index
	if r.lostNonce == r.nonce {
		f.finish(cmp.Or(r.Store.RollBack(), ErrLost))
		return
	} else if !r.keepsCopies(offer) { // one may have been finished since the offer came
		f.finish(cmp.Or(r.Store.RollBack(), errLacksCopy))
		return
	}
	f.take(offer, r.heardAt, r.Store.Install)
	f.watch()
}

func (f *fetching) take(offer Offer, offeredAt time.Duration, begin func(store.Plan) (*store.Install, error)) {
	history, err := f.Store.History()
	if err != nil {
		f.finish(err)
		return
	}
	f.offer, f.offeredAt, f.heardAt, f.renewing = offer, offeredAt, f.World.Elapsed(), false
	f.plan = store.Plan{Since: commonStart(offer.history, history[0], history[len(history)-1]), Spared: offer.spared}
	if f.plan.Since == 0 {
		f.Event("delta without a history")
		f.result.Whole = true
	}
	f.start(begin)
}

func (f *fetching) start(begin func(store.Plan) (*store.Install, error)) {
	install, err := begin(f.plan)
	if err != nil {
		f.finish(err)
		return
	}
	if f.Store.FetchedBytes() > 0 {
		f.Event("delta resumed")
	}
	f.install, f.earliest, f.heardAt = install, f.number+1, f.World.Elapsed() // the peer has owed nothing meanwhile
	f.wait = f.Limits.Silence.Get() + f.roundTrips()
	f.fetchMore()
}

func (f *fetching) fetchMore() {
	next, _ := f.install.Next()
	f.number, f.sentAt = f.number+1, f.World.Elapsed()
	more := fetch{number: f.number, since: f.plan.Since, pages: f.pages, pageBytes: f.PageBytes, from: next, outline: f.install.Outline(f.PageBytes)}
	more.held = f.install.Held(&more.outline, f.pages*f.PageBytes, f.PageBytes)
	f.send(grid.Bulk, more.frame(f.nonce))
}

// widen follows a fetch that has been answered in full. If much of its time went to the round trip, the next asks for more.
func (f *fetching) widen() {
	if f.heardAt-f.sentAt < latencyParts*f.World.RoundTrip(f.node()) {
		f.pages = min(2*f.pages, maxPages)
	}
}

func (f *fetching) watch() {
	f.Lane.After(f.Limits.Silence.Get()/roundPart, func() {
		switch now := f.World.Elapsed(); {
		case f.fetching != f:
			return
		case f.Limits.Patience.Reached(now - f.heardAt):
			f.finish(ErrLost)
		case now >= f.deadline:
			f.finish(errSlow)
		case f.renewing && (f.GroupStands.Load() || now-f.heardAt > f.heardAt-f.offeredAt): // as long as the round has taken
			f.finish(nil)
		case f.renewing:
			f.send(grid.Urgent, frame(kindAsk, f.nonce, f.ask.encode()))
		case now-max(f.heardAt, f.sentAt) >= f.wait:
			f.wait *= 2 // the link may only be slow
			f.fetchMore()
		}
		f.watch()
	})
}

func (f *fetching) receive(m Message) {
	switch {
	case m.kind == kindRefusal && f.renewing:
		f.finish(nil)
	case m.kind == kindRefusal:
		f.finish(errRefused)
	case m.kind == kindOffer && f.renewing:
		if offer, valid := decodeOffer(m.body); valid && f.keepsCopies(offer) {
			f.result.Waited += f.World.Elapsed() - f.heardAt
			f.take(offer, f.World.Elapsed(), f.install.Again)
		} else {
			f.finish(nil)
		}
	case m.kind == kindPage && !f.renewing:
		p, valid := decodePage(m.body)
		if next, _ := f.install.Next(); valid && p.fetch >= f.earliest && bytes.Equal(p.from, next) {
			f.add(p)
		}
	}
}

func (f *fetching) add(p page) {
	pairs, err := f.install.Expand(p.Pairs, p.same)
	if err == nil {
		err = f.install.Add(store.Page{Pairs: pairs, Next: p.Next})
	}
	f.result.Bytes, f.heardAt = f.result.Bytes+int64(len(p.Pairs)), f.World.Elapsed()
	f.Cached()
	switch _, complete := f.install.Next(); {
	case err != nil:
		f.finish(err)
	case f.install.Index() != f.offer.Index:
		f.finish(fmt.Errorf("%w: it is of another checkpoint than was offered", store.ErrBadPage))
	case f.install.Bytes() > f.roomBytes(max(f.install.Bytes(), f.Store.FetchedBytes())):
		f.finish(errNoRoom)
	case !complete:
		if p.last && p.fetch == f.number {
			f.widen()
			f.fetchMore()
		}
	case len(f.install.Wrong()) > 0:
		if f.install.Unexplained() {
			f.Event("delta didn't add up")
		} else {
			f.Event("delta missed keys of a copy")
		}
		f.plan.Whole, f.result.Whole = append(f.plan.Whole, f.install.Wrong()...), true
		f.install.Close()
		f.start(f.Store.Install)
	default:
		f.land()
	}
}

func (f *fetching) land() {
	if err := f.install.Land(); err != nil {
		f.finish(err)
		return
	}
	f.install.Close()
	f.checkAudit()
	f.Installed(f.offer.Index)
	f.result.Rounds, f.heardAt = f.result.Rounds+1, f.World.Elapsed()
	before := f.lastRound
	f.lastRound = f.heardAt - f.offeredAt
	if f.result.Rounds >= maxRounds || f.GroupStands.Load() || f.lastRound < f.Limits.Lag.Get()/roundPart || before != 0 && f.lastRound >= before {
		f.finish(nil)
		return
	}
	f.Event("delta followed by another")
	f.renewing, f.nonce, f.ask = true, f.World.Random(), Ask{AtLeast: f.offer.Index + 1, oldest: f.offer.Index, saved: f.offer.Index, roomBytes: f.roomBytes(0)}
	f.send(grid.Urgent, frame(kindAsk, f.nonce, f.ask.encode()))
}

func (f *fetching) checkAudit() {
	if !f.Audits || f.offer.audit == 0 {
		return
	}
	snapshot, err := f.Store.Pin()
	if err != nil {
		return
	}
	defer snapshot.Close()
	if got := audit(snapshot, f.offer.spared); got != 0 && got != f.offer.audit {
		f.Event("delta installed another state")
	}
}

func (f *fetching) finish(err error) {
	f.end()
	if f.close(); err != nil {
		f.peer++
	}
	if errors.Is(err, store.ErrNoSpace) {
		f.Store.ForgetFetched()
	}
	f.result.Err = err
	f.done(f.result)
}

func (f *fetching) close() {
	if f.install != nil {
		f.install.Close()
	}
	f.stage, f.fetching = idle, nil
}
