// Package requests keeps a service's requests to the outside, from its handler until its outcome.
//
// A request is one of the service's calls, to grid.Outside. Package calls has its handler and its context, and charges for its bytes.
// This package has what is sent, and decides which gateway may send it and what its outcome may say.
//
// The group offers a request to some gateway. That sends it, says regularly that it is still working, and reports the end. If the
// gateway falls silent, the request is offered again. Silence is counted in reviews, so an outage of the group counts as one.
//
// Invariants:
//
//   - Each offer reaches one gateway at most (replica/egress.go), and each gateway reports only on what it has done itself. So a
//     request is Rejected only if every offer of it has been answered with "nothing was sent".
//   - An offer of a request that is AtMostOnce allows nothing. The gateway claims it through the log, only one claim is granted at a
//     time, and only that gateway can give it back. If the gateway falls silent, the request is Lost.
//   - A request that has come from a backup may have been sent since, whatever its records say.
//
// Claiming every request would need one rule less, and cost each a third commit.
package requests

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A Request never changes. It is apart from its progress so that a move doesn't send its body again with each report.
type Request struct {
	Key    outside.Key
	Series grid.EraSeries // its service's when it was made. A restore or a revival changes that
	Head   outside.Head
	Body   []byte
}

type requestKey uint64

func (n requestKey) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagRequest), n) }

// AppendValue implements record.Value.
func (r Request) AppendValue(b []byte) []byte {
	return append(wire.Bytes(wire.Uint(wire.Bytes(b, r.Key[:]), r.Series), r.Head), r.Body...)
}

// Read reads what AppendValue wrote.
func Read(value []byte) (r Request) {
	v := wire.Read(slices.Clone(value))
	copy(r.Key[:], v.Bytes())
	r.Series, r.Head, r.Body = grid.EraSeries(v.Uint()), v.Bytes(), v.Rest()
	return r
}

type progress struct {
	due      grid.Time // its next review, by the service's clock
	offers   uint64
	claim    uint64 // that has been granted, or 0
	silences int    // reviews since a gateway last spoke of it
	declines int    // in a row
	declined bool   // its last offer has been
	doubted  bool   // a gateway that had it has fallen silent
}

type progressKey uint64

func (n progressKey) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagProgress), n) }

func (p progress) AppendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, p.due), p.offers), p.claim), p.silences), p.declines)
	return wire.Bool(wire.Bool(b, p.declined), p.doubted)
}

// A Table has one service's requests, by the numbers of their calls.
type Table struct {
	limits   *limits.Egress
	requests record.Table[requestKey, Request]
	progress record.Table[progressKey, progress]
	declined *btree.BTreeG[declinedRequest]
}

// New returns an empty table.
func New(space *record.Space, l *limits.Egress) *Table {
	t := &Table{limits: l}
	t.requests.Init(space)
	t.progress.Init(space)
	return t
}

// Add takes a request that is being offered for the first time, and returns when it is to be reviewed.
func (t *Table) Add(number uint64, r Request, clock grid.Time) grid.Time {
	due := clock.Add(t.limits.ReviewEvery.Use())
	*t.requests.Edit(requestKey(number)), *t.progress.Edit(progressKey(number)) = r, progress{due: due, offers: 1}
	return due
}

// Inherit takes a request of a lost incarnation of the service. The next review finds it declined.
func (t *Table) Inherit(number uint64, r Request) {
	*t.requests.Edit(requestKey(number)), *t.progress.Edit(progressKey(number)) = r, progress{declined: true, doubted: true}
	t.declined = nil
}

// Find returns a request for reading, or nil.
func (t *Table) Find(number uint64) *Request { return t.requests.Find(requestKey(number)) }

// Remove is for a request that has had its outcome.
func (t *Table) Remove(number uint64) {
	t.index(number, false)
	t.requests.Remove(requestKey(number))
	t.progress.Remove(progressKey(number))
}

// Len counts the requests.
func (t *Table) Len() int { return t.requests.Len() }

// NextReview returns the earliest time at which a request is due, or grid.Never.
func (t *Table) NextReview() grid.Time {
	next := grid.Never
	for _, p := range t.progress.All {
		next = min(next, p.due)
	}
	return next
}

// Due returns, in order, the first of the requests that were due at a time, and whether there are more.
func (t *Table) Due(at grid.Time, most *limits.Count) (numbers []uint64, more bool) {
	keys, next := record.Due(at, most, t.progress.All, func(_ progressKey, p *progress) grid.Time { return p.due }, cmp.Compare)
	for _, key := range keys {
		numbers = append(numbers, uint64(key))
	}
	return numbers, next <= at
}

// Save writes the records that have changed.
func (t *Table) Save() {
	t.requests.Save()
	t.progress.Save()
}

// Restore takes a pair with record.TagRequest or record.TagProgress. An empty sum means that the key is gone.
func (t *Table) Restore(key, value []byte, sum store.Sum) {
	t.declined = nil
	if k, v := wire.Read(key[1:]), wire.Read(value); key[0] == record.TagRequest {
		t.requests.Restore(requestKey(k.Uint()), Read(value), sum)
	} else {
		t.progress.Restore(progressKey(k.Uint()), progress{grid.Time(v.Uint()), v.Uint(), v.Uint(), int(v.Uint()), int(v.Uint()), v.Bool(), v.Bool()}, sum)
	}
}
