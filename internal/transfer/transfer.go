// Package transfer copies state from replica to replica, outside every log: one service's space for a
// move, or a whole store for a replica that has to catch up.
//
// The receiver pulls, one page at a time, and keeps its place on its own disk. A move's space comes in rounds:
// first all of it, and then what the source's checkpoints have changed since (store.Progress). The sender keeps
// nothing for any one receiver, so either end may crash, and any other replica of the source can go on. A whole
// store has to come from one moment, so for that the followers all pin an image of one index (images.go), and any
// of them can go on from where another has stopped (catchup.go).
package transfer

import (
	"github.com/zeebo/xxh3"

	"meridian/internal/grid"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// A fetch asks for the page that starts at a key.
type fetch struct {
	nonce    uint64
	move     grid.MoveID   // or 0 for the whole store
	image    store.ImageID // of the whole store; zero for a new one
	since    uint64        // for a move, the index after which it wants the changes, or 0 for all pairs
	atLeast  uint64        // the lowest index of which a page is of any use
	insist   bool          // even if the sender leads, and has better things to do
	unshared bool          // a new image need not be one that other replicas have pinned too
	maxBytes int           // or 0 only to renew the image's lease
	from     []byte
}

const maxPageBytes = 4 << 20

func (f *fetch) frame() []byte {
	b := wire.Uint(wire.Fixed([]byte{byte(grid.FrameFetch)}, f.nonce), f.move)
	b = wire.Bool(wire.Bool(wire.Uint(wire.Uint(appendImageID(b, f.image), f.since), f.atLeast), f.insist), f.unshared)
	return wire.Bytes(wire.Uint(b, f.maxBytes), f.from)
}

func decodeFetch(content []byte) (fetch, error) {
	r := wire.Read(content)
	return fetch{r.Fixed(), grid.MoveID(r.Uint()), readImageID(&r), r.Uint(), r.Uint(), r.Bool(), r.Bool(), int(min(r.Uint(), maxPageBytes)), r.Bytes()}, r.Err()
}

func appendImageID(b []byte, id store.ImageID) []byte {
	return wire.Fixed(wire.Uint(wire.Fixed(b, id.Pin), id.Index), id.Trace)
}

func readImageID(r *wire.Reader) store.ImageID {
	return store.ImageID{Pin: r.Fixed(), Index: r.Uint(), Trace: r.Fixed()}
}

type verdict uint8

const (
	served     verdict = iota
	soon               // a checkpoint, or its confirmation, is on its way
	busy               // ask another replica
	unknown            // no such move or image here
	forgotten          // the changes since that index are not kept here
	equivalent         // this replica has an image of the same state, and can go on with it from the key Next
)

// A page answers a fetch.
type page struct {
	nonce        uint64
	verdict      verdict
	image        store.ImageID
	changedBytes int64 // of the changes that are kept since the index that was asked for
	store.Page
}

func (p *page) frame() []byte {
	b := append(make([]byte, 0, 96+len(p.Next)+len(p.Pairs)), byte(grid.FramePage))
	b = appendImageID(wire.Uint(wire.Fixed(b, p.nonce), p.verdict), p.image)
	b = wire.Uint(wire.Bytes(wire.Bytes(wire.Uint(b, p.changedBytes), p.Pairs), p.Next), p.Index)
	return wire.Fixed(b, xxh3.Hash(b[1:]))
}

func decodePage(content []byte) (page, error) {
	r := wire.Read(content)
	p := page{r.Fixed(), verdict(r.Uint()), readImageID(&r), int64(r.Uint()), store.Page{Pairs: r.Bytes(), Next: r.Bytes(), Index: r.Uint()}}
	if sum := r.Fixed(); r.Err() != nil || r.More() || sum != xxh3.Hash(content[:len(content)-8]) {
		return page{}, wire.ErrMalformed
	}
	if len(p.Next) == 0 {
		p.Next = nil
	}
	return p, nil
}
