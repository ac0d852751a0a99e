package blackbox

import (
	"fmt"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/blackbox/testservice"
)

// A Record is all that the clients and the operator saw. Its times count from the start of the run, on one clock.
type Record struct {
	Start    time.Time
	Thorough bool // as in Options
	Services map[string]*Service
	Calls    []*Call
	Orders   []Order
	Moves    []*apiv1.Move // as the registry listed them at the end
	Glimpses []Glimpse
	Lookups  []Lookup
	Exports  []Export
	Faults   []Fault

	Deadlines   []Deadline
	FullDisks   []Period   // in which some group's disks were made to be nearly full
	Quotas      []Period   // in which the services' tenant had a quota of bytes
	Shortages   []Shortage // of a thorough run
	Retirements []Retirement
	Floods      []Flood
	Unheard     []Period      // in which a scenario kept all of group 0 from hearing the registry
	WrongClocks []Period      // each from a step of some clocks until clockLimit after they were put right
	RightTimes  []Period      // in which every service's time must be right
	Statuses    []Status      // in the order of asking
	StatusLimit time.Duration // how long a call may wait while status says that all is well
}

// The kinds of service, which are also the beginnings of their addresses.
const (
	kindWitness = "witness"
	kindAnchor  = "anchor" // a witness that never moves, and shows what a fault costs its group's callers
	kindMortal  = "mortal" // a witness that is deleted during the run, so its ledger is never read
	kindBulk    = "bulk"   // a witness that never moves, and is one end of the heavy traffic between groups
	kindHoard   = "hoard"  // a witness that fills its group's disks, and is then moved away or deleted
	kindMover   = "mover"  // a witness that one scenario fills, and moves to a group that has never had it
	kindFresh   = "fresh"  // a witness that is deployed during the run, and called at once
	kindCrowd   = "crowd"  // a witness that a drill deploys, and that only it moves
	kindCounter = "counter"
	kindBank    = "bank"
)

// A Service is how a service began, and what was read from it at the end.
type Service struct {
	Kind   string
	Home   uint32 // its first group
	Blocks int    // of ballast

	Doomed  time.Duration // when its deletion was first asked for, or 0
	Deleted time.Duration // when that was confirmed, or 0

	Taken   testservice.Receipt // how much of Ledger was read while a steady run went on
	Dropped int                 // the position up to which the witness has said that it dropped those entries

	Read    bool // the rest is filled in
	Ledger  []testservice.Entry
	Ballast []int // each block's version
	Total   int64 // of a bank
	Owner   uint32
}

// hasLedger reports whether the service is a witness whose ledger is read at the end.
func (s *Service) hasLedger() bool {
	return s.Kind == kindWitness || s.Kind == kindAnchor || s.Kind == kindBulk || s.Kind == kindHoard || s.Kind == kindMover || s.Kind == kindFresh || s.Kind == kindCrowd
}

// mayBeDeleted reports whether the service's ledger may be gone by the end.
func (s *Service) mayBeDeleted() bool { return s.Kind == kindMortal || s.Doomed != 0 }

// doomedBy reports whether the service may have been deleted by then.
func (s *Service) doomedBy(t time.Duration) bool { return s.Doomed != 0 && s.Doomed < t }

// A Call is one call of a client, with every request that was made for it.
type Call struct {
	ID, Service, Method, Args string
	Session                   string // empty if the call has no identity
	Number                    uint64
	Acknowledges              bool          // its session lets the service drop the outcomes that it has
	Alone                     bool          // its session makes one call at a time
	Ancient                   bool          // its stamp is older than any record is kept
	Deadline                  time.Duration // by which it must begin, or 0
	Client                    Client
	Attempts                  []Attempt
}

// A Client is the kind of client that made a call.
type Client string

// Probes make one call at a time to an anchor, and resend it at once, so their latency is the grid's doing.
const (
	AnyClient  Client = ""
	HTTPProbe  Client = "http"  // calls through the first gateway only
	GoProbe    Client = "go"    // the client package, with all gateways to choose from
	ReadProbe  Client = "read"  // like HTTPProbe, and only reads
	RelayProbe Client = "relay" // like HTTPProbe, and each call waits for one to another group
	GoFlood    Client = "flood" // no probe: the client package, which is given calls whether or not earlier ones have ended
)

// An Attempt is one request and its response.
type Attempt struct {
	Sent, Ended  time.Duration
	Result       Result
	Code, Body   string
	Group, Epoch uint32
}

// isLast reports whether resending can tell no more.
func (a Attempt) isLast() bool {
	return a.Result.isOutcome() || a.Result == Expired || a.Code == unknownAddress
}

// A Result is what a response says about its call.
type Result string

// The first three are outcomes.
const (
	Reply   Result = "reply"
	Reject  Result = "reject"
	NoReply Result = "no_reply"
	Refusal Result = "refusal"
	Expired Result = "expired"
	Doubt   Result = "doubt"   // a timeout, or no response at all
	Garbled Result = "garbled" // a response that the documents don't allow
)

func (r Result) isOutcome() bool { return r == Reply || r == Reject || r == NoReply }

// outcome returns the attempt that first brought an outcome, or nil.
func (c *Call) outcome() (first *Attempt) {
	for i := range c.Attempts {
		if a := &c.Attempts[i]; a.Result.isOutcome() && (first == nil || a.Ended < first.Ended) {
			first = a
		}
	}
	return first
}

// inDoubt reports whether a call with no outcome may have run all the same.
func (c *Call) inDoubt() bool {
	for _, a := range c.Attempts {
		if a.Result != Refusal {
			return true
		}
	}
	return false
}

func (c *Call) sent() time.Duration { return c.Attempts[0].Sent }

func (c *Call) String() string {
	return fmt.Sprintf("%s %s(%s) at %s %+v", c.ID, c.Method, c.Args, c.Service, c.Attempts[max(0, len(c.Attempts)-4):])
}

// An Order is the registry's answer to an order, and to the same order sent once more.
type Order struct {
	Key               string
	Number, Again     uint64
	Moves, MovesAgain []uint64
	HalfSwapped       []string // services whose moves were accepted, though those of their swaps' other halves were not
}

// A Glimpse is a phase in which a move was seen, in the answer to an order, a cancel or a listing.
type Glimpse struct {
	Move  uint64
	Phase apiv1.Phase
	At    time.Duration
}

// A Lookup is an answer to "where is this service?".
type Lookup struct {
	Service      string
	Sent, Ended  time.Duration
	Version      uint64
	Past         bool // that version was asked for
	Group, Epoch uint32
}

// An Export is a complete export of a witness.
type Export struct {
	Service     string
	Sent, Ended time.Duration
	Head        string // the receipt that it holds
}

// A Fault lasts from its first blow until its group is whole again.
type Fault struct {
	Name, Group           string
	Began, Healed, Mended time.Duration
}

// A Retirement is that of a group which was dead.
type Retirement struct {
	Group uint32
	Doubt Period // from when the group was first cut off until the calls that it held must have ended
}

// A Flood is a time in which a group was dead, and another was made to hold all that it may for it.
type Flood struct {
	Period
	Sender   uint32   // the group that was filled
	Services []string // of the dead group
}

// A Shortage is a time in which a group may refuse writes, by what its disks were seen to have free.
type Shortage struct {
	Period
	Group uint32
}

// A Period is a part of the run.
type Period struct{ From, To time.Duration }

func (p Period) overlapsAny(others []Period) bool {
	return slices.ContainsFunc(others, func(o Period) bool { return o.From <= p.To && p.From <= o.To })
}

// A Deadline is a promise of time. Each call that it covers, and that was sent by Until, must end within Limit of
// From, or of its sending if that is later.
type Deadline struct {
	Name        string // what is promised, and after which fault
	From, Until time.Duration
	Limit       time.Duration
	Client      Client // it covers only this kind's calls, unless that is AnyClient
	Service     string // and only those to this service, unless that is empty
}

// A Status is an answer to "how is the grid?".
type Status struct {
	At      time.Duration
	Healthy bool   // it called each group healthy, and listed nothing as waiting
	Groups  []bool // whether it called each group healthy
}

// A Violation is a broken promise, with the evidence.
type Violation struct {
	Promise  Promise
	Evidence string
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Evidence }

func (v Violation) Error() string { return v.String() }

// A Promise is named as in README.md.
type Promise string

// The promises that a run can find broken.
const (
	OneOutcome   Promise = "one-outcome"
	NeverTwice   Promise = "never-twice"
	InOrder      Promise = "in-order"
	OneOwner     Promise = "one-owner"
	OneHistory   Promise = "one-history"
	Saved        Promise = "saved"
	NeverStale   Promise = "never-stale"
	HonestError  Promise = "honest-errors"
	NoReject     Promise = "no-needless-reject"
	CallDeadline Promise = "call-deadlines"
	Atomic       Promise = "atomic"
	Timers       Promise = "timers"
	Clock        Promise = "clock"
	Whole        Promise = "whole-state"
	Decisions    Promise = "decisions-stand"
	Progress     Promise = "progress"
	HonestStatus Promise = "honest-status"
	NoAlarm      Promise = "no-alarm"
	Recovery     Promise = "recovery"
	Commands     Promise = "commands"
	Access       Promise = "access"
	Limits       Promise = "limits"
	Freed        Promise = "copies-freed"
)
