package grid

import (
	"time"

	"meridian/internal/protocol/wire"
)

// A Kind is the first byte of a message.
type Kind uint8

// The kinds of message. All but KindControl are addressed to a service, and start with the same header.
const (
	KindCall         Kind = iota + 1
	KindOutcome           // answers the call with the same Number
	KindMayForget         // callee to caller: may I drop my record that Number ran last?
	KindForget            // caller to callee: yes, no call of mine will name it
	KindClientCall        // a ClientCall; it never travels on a stream
	KindControl           // a control.Message
	KindInquiry           // caller to callee: settle the calls whose numbers are in Body; Number is my latest call to you
	KindBacklog           // callee to the caller's group: my Backlog, since no outcome may bring it soon
	KindInquireAgain      // callee to caller: outcomes that I have sent you may have gone to a dead group
	KindLost              // the caller's group to the caller: the outcome of call Number is nowhere on its way
	KindNoRoom            // caller to the callee's group: I have no room for large replies
	_                     // three kinds are Obsolete
	_
	_
	KindWhichLack // callee to caller: I have many copies of outcomes for you, up to the place Number
	KindLacks     // the answer, with that Number: Body is the number of my latest call to anyone, and those whose outcomes you still owe me. After is how far its receiver has come with it
	KindMigrate   // a group to its own service: Body is a host.migrationOrder. It never travels
	KindTurnBack  // a gateway to a service's group: turn back the clients' calls that wait long for it. It is only a header
	KindReport    // a gateway to a service: an outside.Report
)

// Obsolete reports whether only formats up to 26 send this kind. Such a message may still be on its way after an upgrade, and is dropped.
func (k Kind) Obsolete() bool { return KindNoRoom < k && k < KindWhichLack }

// FromGateway reports whether messages of this kind come from a gateway, and never by a stream.
func (k Kind) FromGateway() bool { return k == KindClientCall || k == KindTurnBack || k == KindReport }

// AppendTurnBack encodes a message of KindTurnBack.
func AppendTurnBack(b []byte, to ServiceID, epoch Epoch) []byte {
	return appendHeader(b, KindTurnBack, to, epoch)
}

// AppendReportHeader begins a message of KindReport. It has no epoch: it goes to a group that has had the service.
func AppendReportHeader(b []byte, to ServiceID) []byte { return appendHeader(b, KindReport, to, 0) }

// HasBacklog reports whether messages of this kind carry their sender's Backlog.
func (k Kind) HasBacklog() bool { return k == KindOutcome || k == KindBacklog }

// A Message goes from one service to another.
type Message struct {
	Kind     Kind
	To       ServiceID
	Epoch    Epoch // of the route to To that the last group to handle the message knew
	From     ServiceID
	Number   uint64  // the caller numbers all its calls in one sequence, from 1
	After    uint64  // of a call: the caller's previous call to To if that had no outcome yet, else 0
	Received uint64  // of a call: the caller has had the outcomes of all its calls to To up to this number
	Deadline Time    // of a call: the wall time after which it is rejected instead of begun, or 0
	Status   Status  // of an outcome
	Backlog  Backlog // of the sender, in an outcome or a KindBacklog
	// CallersEpoch is, in an inquiry or a KindLost, the epoch that the caller had when it asked.
	CallersEpoch Epoch
	// Deferred is, in an outcome, for how long the callee put off its reply, to the microsecond. It serves only to time calls.
	Deferred time.Duration
	Method   []byte // of a call
	Body     []byte
	// Instance and FromInstance are, in a call, the keys of the instances at its ends, where those are partitions.
	Instance, FromInstance []byte
}

// A Backlog is what a callee says of its mailbox. It is zero unless callers should send less.
type Backlog struct {
	Wait time.Duration // that a call would now wait, to the microsecond
	Each time.Duration // that each further call would add to that
	Full bool          // the callee is near its share of its group's memory

	Beyond Beyond // of this outcome's call alone
}

// A Beyond says that a call has led its callee to another service, which has lately had a backlog.
type Beyond struct {
	Hops  uint8         // how many calls further on that is; 0 if there is none
	Group GroupID       // which runs it
	Wait  time.Duration // there, to the microsecond; 0 if it isn't long just now
}

const hasBeyond = 1 << 62

func (l Backlog) append(b []byte) []byte {
	word := l.Wait.Microseconds() << 1
	if l.Full {
		word++
	}
	if l.Beyond.Hops == 0 {
		b = wire.Uint(b, word)
	} else {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, word|hasBeyond), l.Beyond.Hops), l.Beyond.Group), l.Beyond.Wait.Microseconds())
	}
	if word > 1 {
		b = wire.Uint(b, l.Each.Microseconds())
	}
	return b
}

// microseconds bounds a time that another group has sent.
func microseconds(n uint64) time.Duration {
	return time.Duration(min(n, uint64(MaxSpan.Microseconds()))) * time.Microsecond
}

// ReadBacklog reads the field that follows the sender in an outcome or a KindBacklog.
func ReadBacklog(r *wire.Reader) Backlog {
	word := r.Uint()
	b := Backlog{Wait: microseconds(word &^ hasBeyond >> 1), Full: word&1 == 1}
	if word&hasBeyond != 0 {
		b.Beyond = Beyond{uint8(r.Uint()), GroupID(min(r.Uint(), MaxGroups-1)), microseconds(r.Uint())}
	}
	if b.Wait > 0 {
		b.Each = microseconds(r.Uint())
	}
	return b
}

func appendHeader(b []byte, kind Kind, to ServiceID, epoch Epoch) []byte {
	return wire.Uint(wire.Uint(append(b, byte(kind)), to), epoch)
}

// Header returns what routing needs of an encoded message, and the rest of it.
func Header(message []byte) (kind Kind, to ServiceID, epoch Epoch, rest []byte) {
	r := wire.Read(message)
	return Kind(r.Uint()), ServiceID(r.Uint()), Epoch(r.Uint()), r.Rest()
}

// Restamp appends message to b with another epoch.
func Restamp(b, message []byte, epoch Epoch) []byte {
	kind, to, _, rest := Header(message)
	return append(appendHeader(b, kind, to, epoch), rest...)
}

// statusBits are the low bits of the number that holds an outcome's Status and Deferred.
const statusBits = 8

// Append encodes m. Its length is left to the container.
func (m *Message) Append(b []byte) []byte {
	b = appendHeader(b, m.Kind, m.To, m.Epoch)
	if b = wire.Uint(b, m.From); m.Kind.HasBacklog() {
		b = m.Backlog.append(b)
	}
	b = wire.Uint(b, m.Number)
	switch m.Kind {
	case KindCall:
		distance := uint64(0)
		if m.After != 0 {
			distance = m.Number - m.After
		}
		if len(m.Instance)+len(m.FromInstance) == 0 {
			b = wire.Uint(b, distance)
		} else { // no distance is as large as the number, so that marks this form
			b = wire.Bytes(wire.Bytes(wire.Uint(wire.Uint(b, m.Number), distance), m.Instance), m.FromInstance)
		}
		b = wire.Bytes(wire.Uint(wire.Uint(b, m.Number-m.Received), m.Deadline), m.Method)
	case KindOutcome:
		b = wire.Uint(b, uint64(m.Deferred.Microseconds())<<statusBits|uint64(m.Status))
	case KindInquiry, KindLost:
		b = wire.Uint(b, m.CallersEpoch)
	case KindLacks:
		b = wire.Uint(b, m.After)
	}
	return append(b, m.Body...)
}

// Decode is the inverse of Append. The message aliases b.
func (m *Message) Decode(b []byte) error {
	r := wire.Read(b)
	*m = Message{Kind: Kind(r.Uint()), To: ServiceID(r.Uint()), Epoch: Epoch(r.Uint()), From: ServiceID(r.Uint())}
	if m.Kind.HasBacklog() {
		m.Backlog = ReadBacklog(&r)
	}
	m.Number = r.Uint()
	switch m.Kind {
	case KindCall:
		distance := r.Uint()
		if distance == m.Number && distance != 0 {
			distance, m.Instance, m.FromInstance = r.Uint(), r.Bytes(), r.Bytes()
		}
		if distance != 0 {
			m.After = m.Number - distance
		}
		m.Received = m.Number - r.Uint()
		m.Deadline, m.Method = Time(r.Uint()), r.Bytes()
	case KindOutcome:
		word := r.Uint()
		m.Status, m.Deferred = Status(word), microseconds(word>>statusBits)
	case KindInquiry, KindLost:
		m.CallersEpoch = Epoch(r.Uint())
	case KindMayForget, KindForget, KindBacklog, KindInquireAgain, KindNoRoom, KindWhichLack, KindMigrate:
	case KindLacks:
		m.After = r.Uint()
	default:
		r.Fail()
	}
	m.Body = r.Rest()
	return r.Err()
}
