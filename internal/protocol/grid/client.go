package grid

import (
	"time"

	"meridian/internal/protocol/wire"
)

// A SessionID names a client's session. The gateway derives it from the session's name and the subject
// of the token, so one client can't reach another's.
type SessionID [2]uint64

// Subject returns the part of the id that all sessions of one subject share. A service divides its room by it.
func (id SessionID) Subject() uint32 { return uint32(id[0] >> 32) }

// An AttemptID tells a gateway's attempts at one call apart, across its lives too.
type AttemptID uint32

// An Era is a rising number that a service gives its clients, and that they put in the identities of later calls. It proves that
// such a call is too new to have run and been forgotten, whatever its stamp says: see host/sessions/eras.go. 0 is none.
type Era uint64

// An EraSeries is the high bits of an era. It is 0 for a service that has never gone back to a backup. Each restore or revival
// begins another series, so that no era of the lost service passes for one of the new.
type EraSeries uint64

const (
	eraCountBits  = 34        // hold the seconds of any Time
	lastEraSeries = 1<<19 - 1 // a prime, and with it an era still fits JavaScript's numbers
)

// NewEraSeries draws one from the nanoseconds of a restore's time. To count restores would give two grids from one backup the same.
func NewEraSeries(at Time) EraSeries { return 1 + EraSeries(at)%lastEraSeries }

// Plus returns the series that begins so many revivals later.
func (s EraSeries) Plus(revivals uint32) EraSeries {
	if revivals == 0 {
		return s
	}
	return 1 + (s+EraSeries(revivals)-1)%lastEraSeries
}

// Era returns the one with this count.
func (s EraSeries) Era(count uint64) Era { return Era(s)<<eraCountBits | Era(count) }

// Series returns the era's high bits.
func (e Era) Series() EraSeries { return EraSeries(e >> eraCountBits) }

// Count returns the era's place in its series.
func (e Era) Count() uint64 { return uint64(e) & (1<<eraCountBits - 1) }

// A GroupSet holds groups by their numbers modulo 64. In a larger grid it may seem to have some that were never added.
type GroupSet uint64

// AllGroups has every group.
const AllGroups = ^GroupSet(0)

// Add adds a group.
func (s *GroupSet) Add(g GroupID) { *s |= 1 << (g % 64) }

// Has reports whether a group may have been added.
func (s GroupSet) Has(g GroupID) bool { return s&(1<<(g%64)) != 0 }

// A GroupList holds exactly the groups that were added, in two bytes each.
type GroupList []byte

// Add adds a group.
func (l *GroupList) Add(g GroupID) { *l = append(*l, byte(g), byte(g>>8)) }

// Has reports whether a group has been added.
func (l GroupList) Has(g GroupID) bool {
	for ; len(l) >= 2; l = l[2:] {
		if GroupID(l[0])|GroupID(l[1])<<8 == g {
			return true
		}
	}
	return false
}

// An OnwardWait says where the calls that a handler has made will wait longest, if that is long.
type OnwardWait struct {
	Wait  time.Duration // to the microsecond, or 0
	Group GroupID
	// Crowded has the groups in which they go to a service that has had a backlog in the last seconds. It is AllGroups if no handler has run.
	Crowded GroupSet
}

// A ClientCall is one attempt at a call from outside. Unlike a call between services it is in no group's
// custody until it runs: any attempt may be lost, and the gateway resends.
type ClientCall struct {
	To        ServiceID
	Epoch     Epoch  // of the route that the gateway used
	Gateway   uint16 // where the outcome goes
	Attempt   AttemptID
	Caller    Caller
	Instance  []byte // its key, if To is a partition
	Session   SessionID
	Number    uint64 // from 1, for each session and service
	Received  uint64 // the client has the outcomes up to this number, and won't ask again
	FirstSent Time
	Era       Era
	Deadline  Time          // the wall time after which it is rejected instead of begun, or 0
	Waited    time.Duration // since an earlier attempt was Taken, which counts toward MaxGapWait
	Avoid     GroupSet      // the overloaded groups: it is refused rather than add to a backlog there, or wait for a lower number
	Shun      GroupList     // some of those, whose logs have a backlog: it is refused rather than call any service there
	Method    []byte        // empty, like the body, if the gateway takes the deadline to have passed; then it is Busy until it has
	Body      []byte
}

// Withdrawn is the Deadline of a resend whose client has itself counted OutcomeTTL since the first attempt, and only wants
// its doubt ended. It is 1 in the milliseconds that clients send. Like any deadline that has passed, it lets nothing begin.
// It also ends a deferred reply that has no timeout.
const Withdrawn = Time(time.Millisecond)

// Methods that the platform handles itself. Only a token that may deploy can call them.
const (
	// MethodImport stores a page of pairs in a service that was created for an import.
	MethodImport = "$import"
	// MethodOpen ends an import. Its body is the digest of all pairs, as eight bytes, little end first.
	MethodOpen = "$open"
)

// OpenAlready is why MethodOpen is rejected by a service that is open, and no longer has that digest.
const OpenAlready = "the service is not being imported: it is open already, and has changed since"

// hasCaller is set in the encoding of the attempt, if a Caller follows that.
const hasCaller = 1 << 32

func (c *ClientCall) appendAttempt(b []byte) []byte {
	if len(c.Caller) == 0 {
		return wire.Uint(b, c.Attempt)
	}
	return wire.Bytes(wire.Uint(b, uint64(c.Attempt)|hasCaller), c.Caller)
}

func readAttempt(r *wire.Reader) (AttemptID, Caller) {
	attempt := r.Uint()
	if attempt&hasCaller == 0 {
		return AttemptID(attempt), nil
	}
	return AttemptID(attempt), r.Bytes()
}

// CallerOf returns the Caller of a ClientCall, given what follows its Header.
func CallerOf(rest []byte) Caller {
	r := wire.Read(rest)
	r.Uint() // the gateway
	_, caller := readAttempt(&r)
	return caller
}

// These are set in the encoding of the gateway, for the fields that come before the session unless they are 0.
const (
	hasEra      = 1 << 16
	hasAvoid    = 1 << 17
	hasInstance = 1 << 18
	hasShun     = 1 << 23
)

// Append encodes c as a message of KindClientCall.
func (c *ClientCall) Append(b []byte) []byte {
	b = appendHeader(b, KindClientCall, c.To, c.Epoch)
	gateway := uint64(c.Gateway)
	if c.Era != 0 {
		gateway |= hasEra
	}
	if c.Avoid != 0 {
		gateway |= hasAvoid
	}
	if len(c.Instance) > 0 {
		gateway |= hasInstance
	}
	if len(c.Shun) > 0 {
		gateway |= hasShun
	}
	if b = c.appendAttempt(wire.Uint(b, gateway)); c.Era != 0 {
		b = wire.Uint(b, c.Era)
	}
	if c.Avoid != 0 {
		b = wire.Uint(b, c.Avoid)
	}
	if len(c.Instance) > 0 {
		b = wire.Bytes(b, c.Instance)
	}
	if len(c.Shun) > 0 {
		b = wire.Bytes(b, c.Shun)
	}
	b = wire.Fixed(wire.Fixed(b, c.Session[0]), c.Session[1])
	b = wire.Uint(wire.Uint(b, c.Number), c.Received)
	b = wire.Uint(wire.Uint(wire.Uint(b, c.FirstSent), c.Deadline), c.Waited)
	return append(wire.Bytes(b, c.Method), c.Body...)
}

// Decode is the inverse of Append. The call aliases b.
func (c *ClientCall) Decode(b []byte) error {
	r := wire.Read(b)
	if Kind(r.Uint()) != KindClientCall {
		return wire.ErrMalformed
	}
	c.To, c.Epoch = ServiceID(r.Uint()), Epoch(r.Uint())
	gateway := r.Uint()
	c.Attempt, c.Caller = readAttempt(&r)
	if c.Gateway, c.Era = uint16(gateway), 0; gateway&hasEra != 0 {
		c.Era = Era(r.Uint())
	}
	if c.Avoid = 0; gateway&hasAvoid != 0 {
		c.Avoid = GroupSet(r.Uint())
	}
	if c.Instance = nil; gateway&hasInstance != 0 {
		c.Instance = r.Bytes()
	}
	if c.Shun = nil; gateway&hasShun != 0 {
		c.Shun = r.Bytes()
	}
	c.Session = SessionID{r.Fixed(), r.Fixed()}
	c.Number, c.Received, c.FirstSent, c.Deadline = r.Uint(), r.Uint(), Time(r.Uint()), Time(r.Uint())
	c.Waited, c.Method, c.Body = time.Duration(r.Uint()), r.Bytes(), r.Rest()
	return r.Err()
}

// A Status says what became of a call.
type Status uint8

// Outcomes. They are final and saved: every resend gets the same.
const (
	Replied  Status = iota // the body is the reply
	Rejected               // the call had no effect and never will; the body says why
	NoReply                // the call ran, and its deferred reply has ended without being given
	Lost                   // only between services: the outcome was lost with a dead group, so the call may have had its effect
)

// Answers to one attempt at a client's call. They leave no record, and name the attempt.
const (
	// Expired: the record is gone. The call will not run now, but it may have run.
	Expired Status = iota + 16
	// Moved: this attempt was not accepted. Send it, and every other unanswered call to the service, by
	// the route in the answer.
	Moved
	// Busy: this attempt was not accepted, for lack of room. Try again.
	Busy
	// Gap: this attempt was not accepted, because a lower number didn't come within MaxGapWait.
	Gap
	// UnknownSession: as Gap, but the service has no record of the session, which may have expired.
	UnknownSession
	// BadStamp: this attempt was not accepted, because its stamp is too far from the group's wall time, or its era has yet to come.
	BadStamp
	// OverShare: as Busy, but what has no room is this session's subject. Others' calls should not wait behind it.
	OverShare
	// NoRoomToReply: as Busy, but what has no room is a reply that this one call gives to a service. No other call should wait behind it.
	NoRoomToReply
	// Private: this attempt was not accepted, because the service is not open to the caller's tenant.
	Private
	// OverQuota: this attempt was not accepted, because the service's tenant is over its quota of CPU. The Wait is until it no longer is.
	OverQuota
	// Overloaded: this attempt was not accepted, because it would add to a backlog in Onward.Group, which it was to avoid.
	Overloaded
	// LeaseTaken: this attempt was not accepted, because its session has used its lease for another instance.
	LeaseTaken
)

// Taken says that an attempt has left the service's queue, and that its outcome will come later: the reply has been put
// off, or the call is waiting for a lower number. It names the attempt, which stays open.
const Taken Status = 14

// ReasonDeadline is the reason in the reject of a call that has not begun by its deadline.
const ReasonDeadline = "the call's deadline had passed when its turn came"

// An Answer is what a group tells a gateway about a ClientCall. It may come late, or twice: a new leader
// answers again for the entries that it has still to apply. One with the number 0 is about no call, and only gives a
// service's new route.
type Answer struct {
	Service ServiceID
	Session SessionID
	Number  uint64
	Status  Status
	Attempt AttemptID // the one that is taken or turned away. An outcome speaks for all: see ShowsLead
	Route   Route     // where the call ran, or for Moved where to go
	// Wait is about how long a further call from a client would wait for the service, to the millisecond.
	Wait time.Duration
	// Onward comes with Taken and Overloaded.
	Onward OnwardWait
	// Era is the service's. It comes with an outcome, and with Expired or BadStamp if the call's own era is the reason for those.
	Era  Era
	Body []byte
}

// ShowsLead reports whether the handler has just run, for an attempt that had groups to avoid. Only then does an answer say where the
// call leads, and only then does an outcome name its attempt.
func (a *Answer) ShowsLead() bool {
	return a.Status == Overloaded || a.Attempt != 0 && a.Onward.Crowded != AllGroups
}

// Append encodes a.
func (a *Answer) Append(b []byte) []byte {
	b = wire.Uint(b, a.Service)
	b = wire.Fixed(wire.Fixed(b, a.Session[0]), a.Session[1])
	b = wire.Uint(wire.Uint(wire.Uint(b, a.Number), a.Status), a.Attempt)
	b = wire.Uint(wire.Uint(wire.Uint(b, a.Route.Owner), a.Route.Epoch), a.Wait.Milliseconds())
	if a.Status == Taken || a.Status == Overloaded {
		b = wire.Uint(wire.Uint(wire.Uint(b, a.Onward.Wait.Microseconds()), a.Onward.Group), a.Onward.Crowded)
	}
	return wire.Bytes(wire.Uint(b, a.Era), a.Body)
}

// Read takes the next Answer from r.
func (a *Answer) Read(r *wire.Reader) {
	a.Service, a.Session = ServiceID(r.Uint()), SessionID{r.Fixed(), r.Fixed()}
	a.Number, a.Status, a.Attempt = r.Uint(), Status(r.Uint()), AttemptID(r.Uint())
	a.Route = Route{Owner: GroupID(r.Uint()), Epoch: Epoch(r.Uint())}
	a.Wait = time.Duration(min(r.Uint(), uint64(MaxSpan.Milliseconds()))) * time.Millisecond
	if a.Onward = (OnwardWait{}); a.Status == Taken || a.Status == Overloaded {
		a.Onward = OnwardWait{time.Duration(min(r.Uint(), uint64(MaxSpan.Microseconds()))) * time.Microsecond, GroupID(min(r.Uint(), uint64(MaxGroups-1))), GroupSet(r.Uint())}
	}
	a.Era, a.Body = Era(r.Uint()), r.Bytes()
}
