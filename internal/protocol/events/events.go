// Package events has what passes between a service's topics and their listeners: the ids of events, the pages in which a gateway reads
// them, and the text of server-sent events. See journal/pushes.md.
package events

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/wire"
)

// MaxBodyBytes bounds an event.
const MaxBodyBytes = 64 << 10

// An ID names an event, and is the position of a listener that has had it. The zero ID is the beginning of a topic.
//
// A topic's numbers can go back: by a restore, a revival, an import, or the destruction of its instance. Each of those begins another
// *life*, so no two events of one topic ever have the same ID.
type ID struct {
	Number uint64 // from 1
	Life   uint64 // 0 until one of those has happened
}

// String returns NUMBER, or NUMBER-LIFE.
func (id ID) String() string { return string(id.appendText(nil)) }

const lifeBase = 36

func (id ID) appendText(b []byte) []byte {
	if b = strconv.AppendUint(b, id.Number, 10); id.Life != 0 {
		b = strconv.AppendUint(append(b, '-'), id.Life, lifeBase)
	}
	return b
}

// ParseID is the inverse of String.
func ParseID(text string) (id ID, err error) {
	number, life, later := strings.Cut(text, "-")
	if id.Number, err = strconv.ParseUint(number, 10, 63); err == nil && later {
		id.Life, err = strconv.ParseUint(life, lifeBase, 64)
	}
	if err != nil {
		return ID{}, fmt.Errorf("%.40q is not the id of an event: give one that you have received, or 0 for all that are kept", text)
	}
	return id, nil
}

// Append encodes id.
func (id ID) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, id.Number), id.Life) }

// ReadID is the inverse of Append.
func ReadID(r *wire.Reader) ID { return ID{r.Uint(), r.Uint()} }

// Method is that of the query with which a gateway reads a topic. Its body is a Request, and its reply a Page. No code of the service runs.
const Method = "$events"

// A Request asks for a topic's events after a position.
type Request struct {
	Topic string
	After ID
	AtEnd bool // it asks only where the topic ends
}

// Append encodes q.
func (q Request) Append(b []byte) []byte {
	return wire.Bool(q.After.Append(wire.Bytes(b, q.Topic)), q.AtEnd)
}

// DecodeRequest is the inverse of Append.
func DecodeRequest(b []byte) (Request, error) {
	r := wire.Read(b)
	return Request{string(r.Bytes()), ReadID(&r), r.Bool()}, r.Err()
}

// An Event is one that has been published.
type Event struct {
	ID   ID
	Body []byte
}

// A Page answers a Request.
type Page struct {
	Index  uint64 // of the group's entry that made the state
	NotYet bool   // the service is being imported or revived, and the rest is empty
	Gap    bool   // the events that follow the position are gone, or the topic has never had that position
	From   ID     // the position before the first of Events. Without a gap it is the one that was asked for
	End    ID     // of the topic
	Events []Event
}

// Append encodes p.
func (p *Page) Append(b []byte) []byte {
	b = p.End.Append(p.From.Append(wire.Bool(wire.Bool(wire.Uint(b, p.Index), p.NotYet), p.Gap)))
	for _, e := range p.Events {
		b = wire.Bytes(wire.Uint(b, e.ID.Life), e.Body)
	}
	return b
}

// DecodePage is the inverse of Append. The bodies alias b.
func DecodePage(b []byte) (Page, error) {
	r := wire.Read(b)
	p := Page{Index: r.Uint(), NotYet: r.Bool(), Gap: r.Bool(), From: ReadID(&r), End: ReadID(&r)}
	for number := p.From.Number + 1; r.More(); number++ {
		p.Events = append(p.Events, Event{ID{number, r.Uint()}, r.Bytes()})
	}
	return p, r.Err()
}

// A Headline says that some topics may have changed, so that those who follow them should read them again. Since it is only a hint, a
// short hash will do.
type Headline uint64

// OfAll returns the headline for all topics of a service, a partition or an instance.
func OfAll(address string) Headline { return Headline(xxh3.HashString(address)) }

// OfTopic returns the headline for one.
func OfTopic(address string, topic []byte) Headline {
	return Headline(xxh3.HashSeed(topic, uint64(OfAll(address))))
}
