package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

var (
	errRefused = errors.New("the peer no longer offers its state")
	errSilent  = errors.New("the peer has fallen silent")
	errSlow    = errors.New("the log could have been replayed by now")
)

// A Result is how a catch-up has ended. Unless Err is nil, the disk has its old checkpoint.
type Result struct {
	Peer  uint16
	Bytes int64
	Err   error
}

// fetching is the taking of one offer.
type fetching struct {
	*Receiver
	offer    Offer
	plan     store.Plan
	install  *store.Install
	deadline time.Duration
	done     func(Result)

	bytes    int64
	number   uint64 // of the last fetch
	earliest uint64 // the first fetch of this install
	sentAt   time.Duration
	wait     time.Duration // after which that is sent again
}

// Fetch answers an offer, and calls done when the store is ready for a machine again. That must have stopped, and nothing else may be
// writing to the store. It gives up after about as long as the backlog would have taken.
func (r *Receiver) Fetch(offer Offer, backlog time.Duration, done func(Result)) {
	now := r.World.Elapsed()
	f := &fetching{Receiver: r, offer: offer, deadline: now + r.Limits.Patience.Get() + worthwhile*backlog, done: done}
	r.stage, r.fetching, r.heardAt = taking, f, now
	history, err := r.Store.History()
	if err != nil {
		f.finish(err)
		return
	}
	f.plan = store.Plan{Since: commonStart(offer.history, history[0], history[len(history)-1]), Spared: offer.spared, SmallBytes: r.PageBytes}
	if f.plan.Since == 0 {
		r.Event("delta without a history")
	}
	f.start()
	f.watch()
}

func (f *fetching) start() {
	install, err := f.Store.Install(f.plan)
	if err != nil {
		f.finish(err)
		return
	}
	f.install, f.earliest = install, f.number+1
	f.wait = f.Limits.Silence.Get() + f.roundTrips()
	f.fetchMore()
}

func (f *fetching) fetchMore() {
	next, _ := f.install.Next()
	f.number, f.sentAt = f.number+1, f.World.Elapsed()
	more := fetch{f.number, f.plan.Since, f.Limits.Pages.Use(), f.PageBytes, next, f.install.Outline(f.PageBytes)}
	f.send(grid.Bulk, more.frame(f.nonce))
}

func (f *fetching) watch() {
	f.Lane.After(f.Limits.Silence.Get()/2, func() {
		switch now := f.World.Elapsed(); {
		case f.fetching != f:
			return
		case f.Limits.Patience.Reached(now - f.heardAt):
			f.finish(errSilent)
		case now >= f.deadline:
			f.finish(errSlow)
		case now-max(f.heardAt, f.sentAt) >= f.wait:
			f.wait *= 2 // the link may only be slow
			f.fetchMore()
		}
		f.watch()
	})
}

func (f *fetching) receive(m Message) {
	if m.kind == kindRefusal {
		f.finish(errRefused)
		return
	}
	p, valid := decodePage(m.body)
	if next, _ := f.install.Next(); m.kind != kindPage || !valid || p.fetch < f.earliest || !bytes.Equal(p.from, next) {
		return
	}
	err := f.install.Add(p.Page)
	f.bytes, f.heardAt = f.bytes+int64(len(p.Pairs)), f.World.Elapsed()
	f.Cached()
	switch _, complete := f.install.Next(); {
	case err != nil:
		f.finish(err)
	case !complete:
		if p.last && p.fetch == f.number {
			f.fetchMore()
		}
	case len(f.install.Wrong()) > 0:
		f.Event("delta didn't add up")
		f.plan.Whole = append(f.plan.Whole, f.install.Wrong()...)
		f.install.Close()
		f.start()
	default:
		f.finish(f.land())
	}
}

func (f *fetching) land() error {
	if err := f.install.Land(); err != nil || f.offer.audit == 0 {
		return err
	}
	snapshot, err := f.Store.Pin()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if got := audit(snapshot, f.offer.spared); got != 0 && got != f.offer.audit {
		panic(fmt.Sprintf("catchup: %v has installed another state at index %d than %v has offered", f.Self, f.offer.Index, f.node()))
	}
	return nil
}

func (f *fetching) finish(err error) {
	result := Result{f.node().Index, f.bytes, err}
	f.end()
	if f.close(); err != nil {
		f.peer++
	}
	f.done(result)
}

func (f *fetching) close() {
	if f.install != nil {
		f.install.Close()
	}
	f.stage, f.fetching = idle, nil
}
