package outside

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A Subject says what an instruction or a report is about.
type Subject struct {
	Key    Key
	Number uint64 // among its service's calls
	Offer  uint64 // counts the request's offers, from 1
	Claim  uint64 // drawn by a gateway that asks to be the one sender of a request, or 0
}

func (s *Subject) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, s.Key[:]), s.Number), s.Offer), s.Claim)
}

func (s *Subject) read(r *wire.Reader) {
	copy(s.Key[:], r.Bytes())
	s.Number, s.Offer, s.Claim = r.Uint(), r.Uint(), r.Uint()
}

// A Verb says what a gateway is to do.
type Verb uint8

const (
	Offer  Verb = iota + 1 // send the request. If it is AtMostOnce, claim it first
	Grant                  // this claim may send it, and no other
	Revoke                 // forget it: it has ended, or another claim has it
	Ack                    // stop sending the last report: the grid has it
	Expect                 // fetch this Tenant's rules: another gateway has been offered its request. It has a frame to itself
)

// An Instruction is what a group tells a gateway, in a grid.FrameInstructions.
type Instruction struct {
	Verb Verb
	Subject
	// Of an offer.
	Service grid.ServiceID
	Address string // of that service
	Tenant  string
	Head    Head
	Body    []byte
}

// Append encodes i.
func (i *Instruction) Append(b []byte) []byte {
	if b = i.Subject.append(wire.Uint(b, i.Verb)); i.Verb == Expect {
		return wire.Bytes(b, i.Tenant)
	} else if i.Verb != Offer {
		return b
	}
	return wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(wire.Uint(b, i.Service), i.Address), i.Tenant), i.Head), i.Body)
}

// Read takes the next Instruction from r.
func (i *Instruction) Read(r *wire.Reader) {
	*i = Instruction{Verb: Verb(r.Uint())}
	if i.Subject.read(r); i.Verb == Expect {
		i.Tenant = string(r.Bytes())
	}
	if i.Verb != Offer {
		return
	}
	i.Service, i.Address, i.Tenant, i.Head, i.Body = grid.ServiceID(r.Uint()), string(r.Bytes()), string(r.Bytes()), r.Bytes(), r.Bytes()
	if !i.Head.Valid() {
		r.Fail()
	}
}

// News is what a report says of a request.
type News uint8

const (
	Working  News = iota + 1 // the gateway has it. With a claim, this asks for a Grant
	Declined                 // it has not sent it and won't, but a later offer may fare better

	// The rest end the request, and are sent until they are acknowledged.

	Answered // the whole response has come
	Unread   // the server has answered, but its response is too large or has broken off
	Unsent   // nothing has been sent, and nothing will be
	Unknown  // it may have reached the server
)

// Final reports whether the gateway has done with the request.
func (n News) Final() bool { return n >= Answered }

// A Report is what a gateway tells a request's service.
type Report struct {
	News News
	Subject
	Gateway uint16
	Outcome []byte // if the news is final: see JoinOutcome
}

// AppendHead begins a message of grid.KindReport, which the Outcome ends.
func (p *Report) AppendHead(b []byte, to grid.ServiceID) []byte {
	return wire.Uint(p.Subject.append(wire.Uint(grid.AppendReportHeader(b, to), p.News)), p.Gateway)
}

// Decode takes what follows the message's header. The report aliases that.
func (p *Report) Decode(fields []byte) error {
	r := wire.Read(fields)
	p.News = News(r.Uint())
	p.Subject.read(&r)
	p.Gateway, p.Outcome = uint16(r.Uint()), r.Rest()
	if head, rest := SplitOutcome(p.Outcome); p.News < Working || p.News > Unknown || p.Gateway >= grid.AnyGateway ||
		len(head) > MaxHeadBytes || len(rest) > grid.MaxBodyBytes {
		r.Fail()
	}
	return r.Err()
}
