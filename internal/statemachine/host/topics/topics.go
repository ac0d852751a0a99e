// Package topics keeps the events that a service has published, among the service's own keys. So they are written and undone with
// their handler, and moves, backups, exports, revivals, quotas and Destroy need not know of them.
//
// Every key that a handler can name is short enough to sort before a prefix, under which the topics are:
//
//	PREFIX TOPIC           its head, which ends with its last page
//	PREFIX TOPIC 0 NUMBER  an earlier page
//
// That prefix is long, so small events share pages. To publish is usually one read and one write, and to follow a topic one read.
// An import can bring any bytes, so nothing here trusts what it reads. journal/pushes.md has the designs that were rejected.
package topics

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

var prefix = bytes.Repeat([]byte{0xff}, sandbox.MaxKey+1)

// MaxKeyBytes is the size of the longest key.
const MaxKeyBytes = sandbox.MaxKey + 1 + grid.MaxTopicBytes + 1 + 8

// Owns reports whether a key is a topic's. It may have an instance's prefix.
func Owns(key []byte) bool { return bytes.Contains(key, prefix) }

// Data is the keys of a service or an instance. A value is valid until the next use.
type Data interface {
	Get(key []byte) ([]byte, bool)
}

// A Store is Data that a handler may change.
type Store interface {
	Data
	Put(key, value []byte) error
	Delete(key []byte) error
}

// Lives says which life a service's or an instance's events have now: see events.ID.
type Lives struct {
	Origin    uint64 // changes with each restore, revival or import
	Destroyed uint64 // changes when an instance that has published is destroyed
}

func (l Lives) present() uint64 { return l.Origin + l.Destroyed }

// AfterDestroy returns the next value of Destroyed. Two copies of one backup don't get the same.
func (l Lives) AfterDestroy() uint64 { return l.present() + 1 }

var errMalformed = errors.New("the topic's record is malformed: it was not imported from an export")

// A page is some consecutive events of one life.
type page struct {
	before events.ID
	life   uint64
	count  uint64
	bodies []byte // each behind its length
}

func (p *page) append(b []byte) []byte {
	return append(wire.Uint(wire.Uint(p.before.Append(b), p.life), p.count), p.bodies...)
}

func readPage(r *wire.Reader) page { return page{events.ReadID(r), r.Uint(), r.Uint(), r.Rest()} }

func (p *page) last() events.ID {
	if p.count == 0 {
		return p.before
	}
	return events.ID{Number: p.before.Number + p.count, Life: p.life}
}

// A Topic is used for one Publish or Read after another, and reuses their memory.
type Topic struct {
	data Data
	err  error

	oldest, next int // the earlier pages are those from oldest to before next
	bytes        int // of their bodies
	tail         page

	key, pageKey, value []byte // scratch, but for the first
}

func (t *Topic) open(data Data, name []byte, lives Lives) error {
	t.data, t.err, t.key = data, nil, append(append(t.key[:0], prefix...), name...)
	value, found := data.Get(t.key)
	if !found {
		t.oldest, t.next, t.bytes, t.tail = 0, 0, 0, page{before: events.ID{Life: lives.Destroyed}, bodies: t.tail.bodies[:0]}
		return nil
	}
	r, own := wire.Read(value), t.tail.bodies[:0]
	t.oldest, t.next, t.bytes, t.tail = int(r.Uint()), int(r.Uint()), int(r.Uint()), readPage(&r)
	if t.tail.bodies = append(own, t.tail.bodies...); r.Err() != nil || t.oldest < 0 || t.next < t.oldest || t.next>>62 != 0 {
		return errMalformed
	}
	return nil
}

func (t *Topic) keyOf(number int) []byte {
	t.pageKey = binary.BigEndian.AppendUint64(append(append(t.pageKey[:0], t.key...), 0), uint64(number))
	return t.pageKey
}

// page returns one from oldest to next, which is the tail. Its bodies are valid until the next use of the data.
func (t *Topic) page(number int) page {
	if number == t.next {
		return t.tail
	}
	value, _ := t.data.Get(t.keyOf(number))
	r := wire.Read(value)
	p := readPage(&r)
	if r.Err() != nil {
		t.err = errMalformed
	}
	return p
}

// Publish adds an event. After an error, the store's changes must be undone.
func (t *Topic) Publish(to Store, name, body []byte, lives Lives, l *limits.Topics) error {
	if err := t.open(to, name, lives); err != nil {
		return err
	}
	if p := &t.tail; p.count > 0 && (p.life != lives.present() || l.PageBytes.Exceeded(len(p.bodies)+len(body))) {
		t.value = p.append(t.value[:0])
		if err := to.Put(t.keyOf(t.next), t.value); err != nil {
			return err
		}
		t.next, t.bytes, t.tail = t.next+1, t.bytes+len(p.bodies), page{before: p.last(), bodies: p.bodies[:0]}
		if err := t.trim(to, l); err != nil {
			return err
		}
	}
	t.tail.life, t.tail.count, t.tail.bodies = lives.present(), t.tail.count+1, wire.Bytes(t.tail.bodies, body)
	t.value = t.tail.append(wire.Uint(wire.Uint(wire.Uint(t.value[:0], t.oldest), t.next), t.bytes))
	return to.Put(t.key, t.value)
}

// trimBytes bounds the work of one trim, keys included. It is several times what one page can add, so the later ones catch up.
const trimBytes = 4 * events.MaxBodyBytes

// trim deletes the oldest pages, while enough is kept without them.
func (t *Topic) trim(to Store, l *limits.Topics) error {
	for work := 0; t.oldest < t.next && t.bytes > l.KeptBytes.Get() && work < trimBytes; {
		p := t.page(t.oldest)
		size, later := len(p.bodies), int(t.tail.last().Number-p.last().Number)
		if t.err != nil || !l.KeptBytes.Reached(t.bytes-size) || !l.KeptEvents.Reached(later) {
			return t.err
		}
		if err := to.Delete(t.keyOf(t.oldest)); err != nil {
			return err
		}
		t.oldest, t.bytes, work = t.oldest+1, t.bytes-size, work+MaxKeyBytes+size
	}
	return nil
}

const (
	// eventBytes is what an event counts for in a read, beside its body. Even an empty one costs a gateway its id and its lines.
	eventBytes = 16
	// maxPageBytes is the most that Publish puts in a page: one event of the largest size.
	maxPageBytes = events.MaxBodyBytes + binary.MaxVarintLen32
)

// Read answers a request, with at least one event if there is any. It leaves the page's Index unset.
func (t *Topic) Read(from Data, q events.Request, lives Lives, maxBytes *limits.Bytes) (events.Page, error) {
	if err := t.open(from, []byte(q.Topic), lives); err != nil {
		return events.Page{}, err
	}
	answer := events.Page{From: t.tail.last(), End: t.tail.last()}
	if q.AtEnd || q.After == answer.End {
		return answer, nil
	}
	number := t.locate(q.After, lives, &answer)
	for size := 0; number <= t.next && t.err == nil && !maxBytes.Reached(size); number++ {
		p := t.page(number)
		if len(p.bodies) > maxPageBytes {
			return events.Page{}, errMalformed
		}
		id := events.ID{Number: p.before.Number, Life: p.life}
		for r := wire.Read(slices.Clone(p.bodies)); r.More(); {
			if maxBytes.Reached(size) {
				return answer, t.err
			}
			body := r.Bytes()
			if id.Number++; id.Number > answer.From.Number {
				answer.Events, size = append(answer.Events, events.Event{ID: id, Body: body}), size+eventBytes+len(body)
			}
		}
		if size++; id.Number != p.last().Number {
			t.err = errMalformed
		}
	}
	return answer, t.err
}

// locate sets an answer's From and Gap, and returns the page in which its events begin. That is beyond the tail if there are none.
func (t *Topic) locate(after events.ID, lives Lives, answer *events.Page) int {
	number := t.search(func(p page) bool { return p.last().Number > after.Number })
	if number <= t.next {
		switch p := t.page(number); {
		case after == p.before, after.Number > p.before.Number && after.Life == p.life:
			answer.From = after
			return number
		case number == t.oldest && (after == events.ID{} || after.Life == p.before.Life && after.Number < p.before.Number): // it has fallen behind
			answer.From, answer.Gap = p.before, true
			return number
		}
	}
	// The position may be of a life that has been undone, so its listener may have had any event of an earlier life than the present.
	number = t.search(func(p page) bool { return p.count > 0 && p.life == lives.present() })
	if answer.Gap = true; number <= t.next {
		answer.From = t.page(number).before
	}
	return number
}

// search returns the first page of which something is true, or else one beyond the tail. It must be true of all later ones too.
// Most listeners are near the end, and early pages may be on the disk, so it goes backward in growing steps.
func (t *Topic) search(holds func(page) bool) int {
	low, high := t.next, t.next+1
	for step := 1; holds(t.page(low)); step *= 2 {
		if low == t.oldest || t.err != nil {
			return low
		}
		low, high = max(t.oldest, low-step), low
	}
	return low + 1 + sort.Search(high-low-1, func(i int) bool { return holds(t.page(low + 1 + i)) })
}
