// Package sandbox runs untrusted WebAssembly handlers, deterministically.
//
// A run is a pure function of the module, the message, the fuel and the Host's
// answers. Its effects, the fuel it used and the text of its error are the same
// on every machine, and do not depend on what ran before: after each message the
// guest's memory, globals and tables are put back to their initialised image.
// So one instance serves every service of a module, and a replica that has just
// started agrees with one that has run for a month.
//
// Package rewrite adds the meters and the marks that this needs. docs/abi.md is
// the guest's view.
package sandbox

import "errors"

// Kind says why a handler runs.
type Kind uint8

const (
	KindCall      Kind = iota // a call from a client or a service
	KindOutcome               // the outcome of a call that this service made
	KindTimer                 // a timer that this service set
	KindTimeout               // the time that this service named for a deferred reply, which it has yet to give
	KindMigration             // an upgrade to this module, which takes effect only if the handler succeeds
	KindQuery                 // a client's request to a handler that only reads
)

// isAnswered reports whether the handler's result goes to a caller.
func (k Kind) isAnswered() bool { return k == KindCall || k == KindQuery }

// Status says how a call ended.
type Status uint8

const (
	Replied  Status = iota // it ran, and the body is its reply
	Rejected               // it had no effect, and the body is the reason
	NoReply                // it ran, and gave no reply
	Lost                   // its outcome was lost with a dead group
)

// A Message is the input of one handler.
type Message struct {
	Kind     Kind
	Method   []byte
	Body     []byte
	Context  []byte // for an outcome: what the service attached to its call; for a timeout: the ticket, as eight bytes
	Status   Status // for an outcome
	Response []byte // for the outcome of a request to the outside: its outside.ResponseHead
	Self     string
	Caller   string // "" for a client; the callee for an outcome
	Identity []byte // TENANT:SUBJECT of a client, or TENANT: of Caller; empty for a timer
	Now      int64  // Unix nanoseconds
	Seed     uint64 // of all the randomness that the handler sees
	Secret   string // keys random_get. The handler never sees it
	Uncached bool   // the service stores more than a cache holds, so each use of its store costs more fuel
	Largest  int    // the size of the largest value that the service has ever stored, which seeks may have to read
}

// A Host is one service's view of its group. It buffers effects, and discards
// them if Run fails.
//
// Slices passed in alias guest memory, and are within the limits of this
// package. Slices returned must stay valid until the next call. An error ends
// the run and is returned by Run, except for those named at Call and ReplyTo,
// which the guest is told of.
type Host interface {
	Get(key []byte) ([]byte, bool)
	Put(key, value []byte) error
	Delete(key []byte) error
	// Next returns the first entry with a key in [from, to). An empty to is no end.
	Next(from, to []byte) (key, value []byte, ok bool)
	// Call may refuse with ErrUnknownAddress, ErrNoRoom or ErrTooLarge.
	// An empty onOutcome means that the outcome is ignored. The deadline is
	// on the clock of Message.Now, or 0 for none. A call to OutsideAddress
	// is a request to a web server, and its method is the request's head.
	Call(address, method, body, onOutcome, context []byte, deadline int64) error
	// Reply answers the current call. Run uses it once, last, for a query, or a call whose
	// handler has not deferred. Only a call's handler can defer, and only once.
	Reply(body []byte) error
	Defer() (ticket uint64, err error)
	// DeferUntil is Defer with a timeout: if the call is unanswered at that time, method gets body in a message of KindTimeout.
	DeferUntil(at int64, method, body []byte) (ticket uint64, err error)
	// ReplyTo may refuse with ErrNoTicket.
	ReplyTo(ticket uint64, body []byte) error
	SetTimer(name []byte, at int64, method, body []byte) error
	CancelTimer(name []byte) error
}

// A Program is an instance of a module. It is not safe for concurrent use.
// Its memory is freed when it becomes unreachable.
type Program interface {
	// Run handles m with at most this much fuel, and returns how much it used.
	// The text of an error is deterministic, unless TroubleOf then has one.
	Run(h Host, m *Message, fuel int64) (used int64, err error)
}

// TroubleOf returns what this machine has refused a Program in one of its runs, such as memory, or nil. Nothing may come of
// that run, since another machine would have gone on. All later ones fail too.
//
// It is asked apart from Run's error, which passes through many hands that could take it for the handler's own.
func TroubleOf(p Program) error {
	if p, ok := p.(interface{ Trouble() error }); ok {
		return p.Trouble()
	}
	return nil
}

// A Resident is a Program that knows what memory it holds, and can free that at once. Those of an Engine are.
type Resident interface {
	Program
	// Bytes returns about the most memory that it holds between two runs: its own, and what it shares with the
	// other instances of its module. Machine code, which is mapped from the disk, doesn't count. The figures may differ between replicas.
	Bytes() (own, shared int)
	// Close frees its own. It must not be used again.
	Close()
}

// A Template is a compiled module. It is safe for concurrent use, and is freed when neither it nor an instance is reachable.
type Template interface {
	// NewInstance needs no compiler. It takes a fraction of a millisecond, unless the module's initialisation fills far
	// more memory than its code has bytes: that is then run again.
	NewInstance() (Program, error)
	// Bytes returns the memory that its instances share: see Resident.
	Bytes() int
}

// TemplateOf returns the Template of one of an Engine's Programs, and nil for any other.
func TemplateOf(p Program) Template {
	if p, ok := p.(*instance); ok {
		return p.compiled
	}
	return nil
}

// Refusals, which a Host returns and the guest is told of.
var (
	ErrUnknownAddress = errors.New("unknown address")
	ErrNoRoom         = errors.New("no room for another unanswered call")
	ErrTooLarge       = errors.New("too large")
	ErrNoTicket       = errors.New("the call is already answered, or has expired")
)

// Errors of Run, besides those of the Host.
var (
	ErrOutOfFuel = errors.New("out of fuel")
	ErrTooDeep   = errors.New("call stack too deep")
	ErrTrap      = errors.New("trap") // wrapped, with the cause
)

// A Reject is the error of a handler that turned its message down: its reason.
type Reject string

func (r Reject) Error() string { return string(r) }

// ErrNoQueries rejects a query to a module that doesn't know that kind of message.
const ErrNoQueries Reject = "the service has no queries"

// ErrInvalidModule is wrapped by the errors of Check and Load that are the
// module's fault. Those of Load are the same on every machine. Any other error is this machine's, also a compiler's failure.
var ErrInvalidModule = errors.New("invalid module")

// ErrBloated is an ErrInvalidModule of CheckApart alone: Load would take the module, but its group's budget would not cover it.
var ErrBloated = invalid(errors.New("too much machine code"))
