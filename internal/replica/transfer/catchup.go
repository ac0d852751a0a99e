package transfer

import (
	"bytes"
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A catchUp is what a pull of the whole store has beyond a move's. It is fetched, paced and written in the same way.
//
// While it has no image, it asks the leader to have the followers pin one together, and takes its first page from
// any of them. It then keeps to that sender. When the sender fails it also asks the other peers in turn, and the first
// that holds an image of the same state becomes the sender. It begins again only if none does.
type catchUp struct {
	image    store.ImageID // zero until the first page
	atLeast  uint64        // the lowest index of a half-read image that is worth finishing
	fresh    uint64        // and that of a new one
	missed   Wait          // at which the old state was given up, if any
	restored func()

	renewedAt time.Duration
	lastAsked int  // of the peers other than the sender
	wrong     uint // the peers whose states have not added up
	mixed     bool // the image's pages may have come from more than one peer

	// While it has no image:
	requested   bool
	requestedAt time.Duration
	unshared    bool   // it has given up waiting for a shared one
	dropped     uint64 // the index of the last one, which the peers should be free to unpin
}

// oldestImage returns the lowest index that the image may have.
func (c *catchUp) oldestImage() uint64 {
	switch {
	case c.image.Pin != 0:
		return c.atLeast
	case c.unshared:
		return c.fresh
	}
	return max(c.fresh, c.dropped+1)
}

// A catchUpMeter counts the pages of all catch-ups.
type catchUpMeter struct {
	bytes  atomic.Int64
	sender atomic.Uint32
}

// CatchUpProgress returns the bytes of whole stores that have ever been received, and the replica that sent the
// last of them. It may be called from any lane.
func (p *Puller) CatchUpProgress() (bytes int64, sender uint32) {
	return p.caughtUp.bytes.Load(), p.caughtUp.sender.Load()
}

// Restore replaces the whole store with a peer's, and then calls done. It finishes a half-read image if that is of
// the index atLeast or later. A new image is of the index fresh or later, or failing that of a peer which waits for
// another copy than the one that was missed. The state machine must have stopped, and the puller been closed.
func (p *Puller) Restore(atLeast, fresh uint64, missed Wait, done func()) {
	l := p.newPull(host.Copy{Source: p.Self.Group, BytesPerSecond: cmp.Or(catchUpSpeed*p.BytesPerSecond, catchUpBytesPerSecond)})
	l.catchUp, p.pulls = catchUp{atLeast: atLeast, fresh: fresh, missed: missed, restored: done}, []*pull{l}
	p.turn(l)
	if image, ok := p.Store.Restoring(); ok && image.Index >= atLeast && ownerOf(image.Pin) < p.Sizes(p.Self.Group) {
		if !p.openImage(l, image) {
			return
		}
		p.Event("catch-up resumed")
		l.replica, l.lastAsked = ownerOf(image.Pin), ownerOf(image.Pin)
	}
	p.run()
}

// AbandonImage ends a catch-up that has begun to read an image, and reports whether there was one.
func (p *Puller) AbandonImage() bool {
	reading := len(p.pulls) == 1 && p.pulls[0].image.Pin != 0
	if reading {
		p.Close()
	}
	return reading
}

// requestImage comes before each fetch of a new image. A shared one takes a commit, and a group may be unable to
// commit until this replica has caught up, so it is waited for only a while.
func (p *Puller) requestImage(l *pull) {
	now := p.World.Elapsed()
	if !l.requested {
		l.requested, l.requestedAt = true, now
		p.NeedImage(true)
	}
	waited := l.unshared
	if l.unshared = p.Limits.SharedImageTimeout.Reached(now - l.requestedAt); l.unshared && !waited {
		l.turnedAt = now // the peer is only now asked for a checkpoint of its own
	}
}

// dropImage makes a catch-up begin again.
func (l *pull) dropImage() {
	l.dropped, l.requested = l.image.Index, false
	l.image, l.at, l.unknownTo = store.ImageID{}, store.Progress{}, 0
}

// refuseState begins a catch-up again with another peer, since the pages don't add up to the totals that came with them.
// The sender isn't told: if the totals were at fault, every replica would in turn give up a sound state. It is outvoted once it uses what is wrong.
func (p *Puller) refuseState(l *pull, why error) {
	p.Event("wrong state refused")
	p.Refused(l.replica, !l.mixed, why)
	l.wrong |= 1 << l.replica
	l.dueAt = p.World.Elapsed() + p.Limits.RetryInterval.Use()
	l.dropImage()
	p.turn(l)
}

// avoids reports whether the peer whose turn it is has sent a wrong state. Those are asked again only if no other
// is left, or none has served for long: they may have been rebuilt, or have only finished what another had begun.
func (p *Puller) avoids(l *pull) bool {
	if l.wrong != 0 && (bits.OnesCount(l.wrong) >= p.Sizes(p.Self.Group)-1 || p.Limits.ImageTimeout.Reached(p.World.Elapsed()-l.heardAt)) {
		l.wrong = 0
	}
	return l.wrong&(1<<l.replica) != 0
}

// openCatchUp is open for the whole store.
func (p *Puller) openCatchUp(l *pull, got page) bool {
	p.caughtUp.bytes.Add(int64(len(got.Pairs)))
	p.caughtUp.sender.Store(uint32(l.replica))
	l.refusals, l.lastAsked = 0, l.replica
	if l.image.Pin == 0 {
		if got.image.StateHash == 0 {
			p.Event("catch-up from an unshared image")
		}
		p.NeedImage(false)
		if !p.openImage(l, got.image) {
			return false
		}
		p.renewLeases(l)
		return l.at.Next == nil
	}
	if p.Limits.RenewInterval.Reached(p.World.Elapsed() - l.renewedAt) {
		p.renewLeases(l)
	}
	return true
}

func (p *Puller) openImage(l *pull, image store.ImageID) bool {
	l.close()
	ingest, err := p.Store.Restore(image)
	if err != nil {
		p.Failed(err)
		return false
	}
	l.ingest, l.image = ingest, image
	l.resume(ingest.Progress())
	l.mixed = l.at.Next != nil // the store doesn't know who sent what it has
	return true
}

// renewLeases keeps a shared image pinned on the peers that are not sending it.
func (p *Puller) renewLeases(l *pull) {
	l.renewedAt = p.World.Elapsed()
	for i := range p.Sizes(p.Self.Group) {
		if l.image.StateHash != 0 && i != int(p.Self.Index) && i != l.replica {
			p.World.Send(grid.NodeID{Group: l.Source, Index: uint16(i)}, grid.Bulk, (&fetch{image: l.image}).frame())
		}
	}
}

// senderForgot reports whether the last sender has said that it no longer has the image.
func (l *pull) senderForgot() bool { return l.unknownTo&(1<<ownerOf(l.image.Pin)) != 0 }

// seekImage chooses whom to ask next for a half-read image, after a fetch that has brought no page. Every second
// fetch goes to the sender, so that one lost page doesn't cost a wait for each peer that is down.
func (p *Puller) seekImage(l *pull) {
	sender, shared := ownerOf(l.image.Pin), l.image.StateHash != 0
	gone := l.senderForgot() && (!shared || bits.OnesCount(l.unknownTo) >= p.Sizes(p.Self.Group)-1)
	switch {
	case gone || p.Limits.ImageTimeout.Reached(p.World.Elapsed()-l.heardAt-p.imageGrace(l, sender)):
		p.Event("catch-up begun again")
		l.dropImage()
		l.refusals++
		p.turn(l)
	case !shared || l.replica != sender && !l.senderForgot():
		l.replica = sender
	default:
		l.replica = l.lastAsked
		l.refusals++
		p.turn(l)
		l.lastAsked = l.replica
	}
}

// changeSender takes a peer's offer to go on with its own image of the same state.
func (p *Puller) changeSender(l *pull, offer page) {
	now, rewinds := p.World.Elapsed(), !bytes.Equal(offer.Next, l.at.Next)
	l.unknownTo &^= 1 << l.replica
	if rewinds && !l.senderForgot() && ownerOf(l.image.Pin) != l.replica && !p.Limits.RewindTimeout.Reached(now-l.heardAt) {
		p.refused(l, busy)
		return
	}
	if err := l.ingest.ContinueWith(offer.image, offer.Next); err != nil {
		p.abandon(l, err)
		return
	}
	if p.Event("catch-up changed its sender"); rewinds {
		p.Event("catch-up rewound")
	}
	l.image, l.at, l.mixed = offer.image, l.ingest.Progress(), true
	p.closeWindow(l)
	l.dueAt, l.heardAt, l.unknownTo, l.refusals = now, now, 0, 0
}
