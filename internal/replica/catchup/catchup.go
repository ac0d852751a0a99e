// Package catchup brings a follower that is far behind level with its group, without running the entries that it has missed.
//
// A busy group makes entries nearly as fast as a follower can run them, so a replay may take longer than the absence did. The keys
// that those entries have changed are far cheaper to copy. So:
//
//  1. A [Gauge] finds that the follower is behind, and its [Receiver] asks the other followers in turn. The leader takes no part.
//  2. One of them cuts a checkpoint, and its [Sender] offers that.
//  3. The follower stops its machine, and fetches what has changed since its own last checkpoint (store.Delta).
//  4. It checks each space against the checkpoint's total, and installs all in one step (store.Install).
//  5. Its log skips to the new state, but no further than the stable index (consensus/skip.go).
//
// One that is stuck asks too: it is behind the leader's log, or has missed a copy that nobody has any more. Only if that fails does it
// drop its state, and fetch a whole one (transfer/catchup.go).
//
// A delta lies beside the old state, and its sender can free nothing meanwhile. Those two may be a majority, so either ends it before its
// disk is low. What has been fetched is kept for the next attempt, with whichever peer (store/fetched.go).
//
// Until step 4 its state is untouched, so whatever fails, it opens its old checkpoint again and replays the log. Checkpoints are
// written only once a majority has verified them, so the disk has a whole, verified state at every moment. The follower forgets
// nothing of its log, so one that counted goes on counting, and one that didn't is admitted by the usual rule.
//
// A group relies on its replicas' copies of arriving services too (replica/holders.go), and two rules keep those:
//
//   - A follower declines a state that lacks a copy which it has itself.
//   - A state is offered only once its takeovers are stable, so nobody can still need a copy from the follower that skips them.
//
// testing/model has a model of these rules, and journal/catching-up-by-a-delta.md the designs that were rejected.
package catchup

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// A grid.FrameCatchUp holds a checksum, a kind, the nonce of the receiver's attempt, and what that kind has.
type kind uint8

const (
	// To a sender:
	kindAsk   kind = iota // an Ask
	kindFetch             // a fetch
	kindEnd               // the receiver needs no more
	kindStay              // it is still at work on the offer

	// To a receiver:
	kindRefusal
	kindSoon // a checkpoint is on its way
	kindOffer
	kindPage
)

// A Message is a frame that has been checked.
type Message struct {
	kind  kind
	nonce uint64
	body  []byte
}

// ForSender reports whether a frame's content is for a [Sender], and not for a [Receiver]. It reads only one byte.
func ForSender(content []byte) bool {
	return len(content) >= headBytes && kind(content[headBytes-1]) < kindRefusal
}

// Ask returns what the message asks for, if it is such a one.
func (m Message) Ask() (Ask, bool) {
	r := wire.Read(m.body)
	a := Ask{
		Now: grid.Time(r.Uint()), Lag: time.Duration(r.Uint()), AtLeast: r.Uint(), Stable: r.Uint(),
		oldest: r.Uint(), saved: r.Uint(), WholeBytes: int64(r.Uint()), roomBytes: int64(r.Uint()), sampled: r.Bool(),
	}
	return a, m.kind == kindAsk && r.Err() == nil
}

const headBytes = 1 + 8 // a frame's kind and checksum

func frame(k kind, nonce uint64, parts ...[]byte) []byte {
	b := wire.Fixed(wire.Uint(make([]byte, headBytes, 64), k), nonce)
	b = bytes.Join(append([][]byte{b}, parts...), nil)
	wire.Fixed(append(b[:0], byte(grid.FrameCatchUp)), xxh3.Hash(b[headBytes:]))
	return b
}

// Decode takes a grid.FrameCatchUp without its first byte.
func Decode(content []byte) (Message, bool) {
	r := wire.Read(content)
	sum := r.Fixed()
	m := Message{kind: kind(r.Uint()), nonce: r.Fixed(), body: r.Rest()}
	return m, r.Err() == nil && sum == xxh3.Hash(content[headBytes-1:])
}

// An Ask is a follower's request for a newer state.
type Ask struct {
	Now        grid.Time     // of its own state
	Lag        time.Duration // by which the peer's must be later
	AtLeast    uint64        // the lowest index that is of use
	Stable     uint64        // a peer that has yet to reach this is behind too
	WholeBytes int64         // the most that it would fetch of services that are sent whole, for want of a history

	oldest, saved uint64 // the ends of its store's history
	roomBytes     int64  // the largest delta that its disk can take
	sampled       bool   // no peer has such a history, so it will judge a larger state by its sample
}

func (a Ask) encode() []byte {
	b := wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(nil, a.Now), a.Lag), a.AtLeast), a.Stable), a.oldest), a.saved)
	return wire.Bool(wire.Uint(wire.Uint(b, a.WholeBytes), a.roomBytes), a.sampled)
}

// commonStart returns the last checkpoint of a sender's history that lies within a receiver's, or 0.
func commonStart(senders []uint64, oldest, saved uint64) (since uint64) {
	for _, index := range senders {
		if oldest <= index && index <= saved {
			since = index
		}
	}
	return since
}

// An Offer is a checkpoint that a peer has pinned.
type Offer struct {
	Index uint64
	// Hold asks the peer to keep it for another while. Any lane may call it. The receiver's own may be silent for longer than that: it
	// waits for the machine and for a checkpoint, and then reads its history. The next offer would come too late for the peers' histories.
	Hold func()

	history []uint64
	spared  []store.SpaceID // see Facts
	lacking []store.SpaceID
	sample  sample
	audit   uint64 // see Sender.Audits
}

func (o Offer) encode() []byte {
	return wire.Fixed(o.sample.append(appendList(appendList(appendList(wire.Uint(nil, o.Index), o.history), o.spared), o.lacking)), o.audit)
}

func decodeOffer(body []byte) (Offer, bool) {
	r := wire.Read(body)
	o := Offer{
		Index: r.Uint(), history: readList[uint64](&r), spared: readList[store.SpaceID](&r), lacking: readList[store.SpaceID](&r),
		sample: readSample(&r), audit: r.Fixed(),
	}
	return o, r.Err() == nil
}

func appendList[T ~uint64](b []byte, list []T) []byte {
	b = wire.Uint(b, len(list))
	for _, item := range list {
		b = wire.Uint(b, item)
	}
	return b
}

func readList[T ~uint64](r *wire.Reader) (list []T) {
	for range r.Count() {
		list = append(list, T(r.Uint()))
	}
	return list
}

// A fetch asks for some pages from a key on. It takes the place of all earlier ones.
type fetch struct {
	number    uint64
	since     uint64 // see store.Plan
	pages     int
	pageBytes int
	from      []byte
	outline   store.Page
	held      []byte // see store.Install.Held
}

// These bound what a peer can ask for.
const (
	maxPages     = 64
	maxPageBytes = 1 << 20
)

func (f fetch) frame(nonce uint64) []byte {
	head := wire.Uint(wire.Uint(wire.Uint(wire.Uint(nil, f.number), f.since), f.pages), f.pageBytes)
	return frame(kindFetch, nonce, wire.Bytes(wire.Bytes(wire.Bytes(head, f.from), f.held), f.outline.Next), f.outline.Pairs)
}

func decodeFetch(body []byte) (fetch, bool) {
	r := wire.Read(body)
	f := fetch{
		number: r.Uint(), since: r.Uint(), pages: int(min(r.Uint(), maxPages)), pageBytes: int(min(r.Uint(), maxPageBytes)), from: keyOrNil(r.Bytes()),
		held: r.Bytes(), outline: store.Page{Next: keyOrNil(r.Bytes()), Pairs: r.Rest()},
	}
	return f, r.Err() == nil
}

// A page is one of the answers to a fetch.
type page struct {
	fetch uint64 // its number
	last  bool   // of that fetch's
	from  []byte
	same  []byte // see store.Abridge
	store.Page
}

func (p page) frame(nonce uint64) []byte {
	return frame(kindPage, nonce, wire.Bytes(wire.Bytes(wire.Bytes(wire.Bool(wire.Uint(nil, p.fetch), p.last), p.from), p.same), p.Next), p.Pairs)
}

func decodePage(body []byte) (page, bool) {
	r := wire.Read(body)
	p := page{fetch: r.Uint(), last: r.Bool(), from: keyOrNil(r.Bytes()), same: r.Bytes(), Page: store.Page{Next: keyOrNil(r.Bytes()), Pairs: r.Rest()}}
	return p, r.Err() == nil
}

func keyOrNil(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return key
}
