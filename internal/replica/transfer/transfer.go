// Package transfer copies state from replica to replica, outside every log: one service's space for a
// move, or a whole store for a replica that has to catch up.
//
// The receiver pulls, several pages at a time (window.go), and keeps its place on its own disk. A move's space comes in
// rounds: first all of it, and then what the source's checkpoints have changed since (store.Progress). The sender keeps
// nothing that a receiver needs, so either end may crash, and any other replica of the source can go on. The
// receivers fetch each long stripe once between them, and pass it on (sharing.go, passer.go). A whole
// store has to come from one moment, so for that the followers all pin an image of one index (images.go), and any
// of them can go on from where another has stopped (catchup.go).
package transfer

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/platform/bulk"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/budget"
	"meridian/internal/storage/store"
)

// A fetch asks for consecutive pages of one round, from a key on. It may repeat some that an earlier fetch has asked for.
type fetch struct {
	nonce       uint64        // of the window
	first       uint64        // the number, in that window, of the page that starts at from
	pages       uint64        // how many, or 0 only to renew the image's lease, or to probe a sender of a move
	askedAt     time.Duration // by the receiver's clock
	move        grid.MoveID   // or 0 for the whole store
	image       store.ImageID // of the whole store; zero for a new one
	since       uint64        // for a move, the index after which it wants the changes, or 0 for all pairs
	upTo        uint64        // the index of the round's earlier pages, beyond which no change is needed; or 0
	atLeast     uint64        // the lowest index of which a page is of any use
	insist      bool          // even if the sender leads, and has better things to do
	class       budget.Class  // by which the sender charges it
	unshared    bool          // a new image need not be one that other replicas have pinned too
	unconfirmed bool          // a move's page need not be from a confirmed state: a takeover waits, or all have refused
	missed      Wait          // at which the receiver gave up its own state, once all have refused it another
	maxBytes    int           // of each page
	from        []byte
	end         []byte // of the window's stripe, or nil
	stripeBytes int    // for a window's first page: about how long the sender should make its stripe, or 0 for none
	aligned     bool   // that stripe should end where other receivers' stripes are likely to
	slot        uint64 // tells apart the windows that one replica has at one sender for one move
}

const (
	maxPageBytes = 1 << 20
	maxPages     = 64
	slots        = 8 // of a puller, and after those as many of a passer

	pullersNonce = 1 // the bit that a passer's nonces lack
)

func (f *fetch) frame() []byte { return f.append([]byte{byte(grid.FrameFetch)}) }

func (f *fetch) append(b []byte) []byte {
	b = wire.Fixed(b, f.nonce)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, f.first), f.pages), f.askedAt), f.move)
	b = wire.Bool(wire.Bool(wire.Uint(wire.Uint(appendImageID(b, f.image), f.since), f.atLeast), f.insist), f.unshared)
	b = wire.Bytes(wire.Uint(wire.Uint(wire.Bool(b, f.unconfirmed), f.upTo), f.maxBytes), f.from)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, f.end), f.stripeBytes), f.missed.Move), f.missed.Index), f.class)
	return wire.Uint(wire.Bool(b, f.aligned), f.slot)
}

func decodeFetch(content []byte) (fetch, error) {
	r := wire.Read(content)
	return fetch{
		nonce: r.Fixed(), first: r.Uint(), pages: min(r.Uint(), maxPages), askedAt: time.Duration(r.Uint()),
		move: grid.MoveID(r.Uint()), image: readImageID(&r), since: r.Uint(), atLeast: r.Uint(), insist: r.Bool(),
		unshared: r.Bool(), unconfirmed: r.Bool(), upTo: r.Uint(), maxBytes: int(min(r.Uint(), maxPageBytes)), from: r.Bytes(),
		end: keyOrNil(r.Bytes()), stripeBytes: int(min(r.Uint(), maxPages*maxPageBytes)), missed: Wait{grid.MoveID(r.Uint()), r.Uint()},
		class: budget.Class(min(r.Uint(), uint64(budget.Staging))), aligned: r.Bool(), slot: r.Uint() % (2 * slots),
	}, r.Err()
}

func appendImageID(b []byte, id store.ImageID) []byte {
	return wire.Fixed(wire.Uint(wire.Fixed(b, id.Pin), id.Index), id.StateHash)
}

func readImageID(r *wire.Reader) store.ImageID {
	return store.ImageID{Pin: r.Fixed(), Index: r.Uint(), StateHash: r.Fixed()}
}

func readNode(r *wire.Reader) grid.NodeID {
	return grid.NodeID{Group: grid.GroupID(min(r.Uint(), uint64(grid.Registry))), Index: uint16(r.Uint() % grid.MaxReplicas)}
}

type verdict uint8

const (
	served     verdict = iota
	soon               // a checkpoint, or its confirmation, is on its way
	busy               // ask another replica
	unknown            // no such move or image here
	forgotten          // the changes since that index are not kept here
	equivalent         // this replica has an image of the same state, and can go on with it from the key Next

	// These answer a probe.
	willing
	unwilling

	// Only a passer gives these.
	pending  // it has the fetch, and the pages will follow
	declined // ask another passer
	tooLate  // ask the source
	tooEarly // wait for the majority
)

// A page is one of the answers to a fetch. Any verdict but served is the last answer.
type page struct {
	nonce          uint64
	number         uint64
	askedAt        time.Duration // of the fetch
	from           []byte        // the key at which it starts
	end            []byte        // of its stripe, or nil
	verdict        verdict
	image          store.ImageID
	changedBytes   int64         // of the changes that are kept since the index that was asked for
	unwrittenBytes int64         // of the service, at the sender
	total          store.Sum     // with a round's first page: that of the space at the page's index, or empty
	rest           time.Duration // that the sender's budget needs before the next
	overloaded     bool          // the sender's group: see budget.Grant
	sparePercent   int           // the share of its time that the sender could give this copy, if it has no other; otherwise 0
	store.Page
	memory   []byte // the frame in which it has come. Only the pairs point into that
	pairsSum uint64 // the checksum with which the pairs have come, or 0

	passed bool // by a peer, for which the replica origin has made it
	origin grid.NodeID
	held   time.Duration // for which that peer had the fetch before it had the page
}

// frame puts the pairs last, so that they are copied once, into memory that need not be cleared first.
func (p *page) frame() []byte {
	head := wire.Bytes(wire.Uint(wire.Uint(wire.Fixed(nil, p.nonce), p.number), p.askedAt), p.from)
	head = appendImageID(wire.Uint(wire.Bytes(head, p.end), p.verdict), p.image)
	head = wire.Bool(wire.Uint(wire.Uint(wire.Uint(head, p.changedBytes), p.unwrittenBytes), p.rest), p.overloaded)
	head = wire.Uint(wire.Uint(wire.Fixed(head, p.total.Digest), p.total.Bytes), p.total.Keys)
	head = wire.Uint(wire.Uint(wire.Uint(wire.Bool(head, p.passed), p.origin.Group), p.origin.Index), p.held)
	head = wire.Uint(head, p.sparePercent)
	head = wire.Uint(wire.Bytes(head, p.Next), p.Index)
	pairsSum := p.pairsSum // a passer keeps the source's, so what happens in its memory shows
	if pairsSum == 0 {
		pairsSum = xxh3.Hash(p.Pairs)
	}
	sum := wire.Fixed([]byte{byte(grid.FramePage)}, pairsSum^xxh3.HashSeed(head, 1))
	return append(append(append(bulk.Take(len(sum) + len(head) + len(p.Pairs))[:0], sum...), head...), p.Pairs...)
}

func decodePage(content []byte) (page, error) {
	r := wire.Read(content)
	sum := r.Fixed()
	p := page{
		nonce: r.Fixed(), number: r.Uint(), askedAt: time.Duration(r.Uint()), from: bytes.Clone(r.Bytes()), end: keyOrNil(r.Bytes()),
		verdict: verdict(r.Uint()), image: readImageID(&r), changedBytes: int64(r.Uint()), unwrittenBytes: int64(r.Uint()),
		rest: time.Duration(r.Uint()), overloaded: r.Bool(), total: store.Sum{Digest: r.Fixed(), Bytes: int64(r.Uint()), Keys: int64(r.Uint())},
		passed: r.Bool(), origin: readNode(&r), held: time.Duration(r.Uint()), sparePercent: int(r.Uint()),
		Page: store.Page{Next: keyOrNil(r.Bytes()), Index: r.Uint(), Pairs: r.Rest()},
	}
	if p.pairsSum = xxh3.Hash(p.Pairs); r.Err() != nil || sum != p.pairsSum^xxh3.HashSeed(content[8:len(content)-len(p.Pairs)], 1) {
		return page{}, wire.ErrMalformed
	}
	return p, nil
}

// keyOrNil copies a key at which something ends, which can't be the empty one.
func keyOrNil(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return bytes.Clone(key)
}
