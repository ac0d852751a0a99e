// Package sdk is the kit for writing Meridian services in Go.
//
// A service is a main package that passes its handlers to Serve:
//
//	var service = sdk.Service{Calls: sdk.Calls{"hello": hello}}
//
//	func init() { sdk.Serve(service) }
//	func main() {}
//
// A handler is atomic. If it returns an error, panics or runs out of fuel, none
// of its writes, calls, replies or timers happen. All state lives in the store:
// variables go back to their values after init when each handler ends.
//
// Package sdktest runs services under plain go test.
package sdk

import "errors"

// A Service is a set of named handlers. The kinds have separate names, so
// that a caller can't forge an outcome or fire a timer.
type Service struct {
	Calls      Calls
	Outcomes   Outcomes
	Timers     Timers
	Timeouts   Timeouts
	Migrations Migrations
	Queries    Queries
}

// Calls are a service's methods. A method returns its reply, which is ignored if
// it has used Defer, or an error, whose text the caller gets in a reject.
type Calls map[string]func(c *Context, body []byte) (reply []byte, err error)

// Queries are methods that only read. One replica runs a query, with no entry in the log, and it sees every call that was
// confirmed before it. It is rejected if it writes, calls, defers or sets a timer. Only clients make queries: to let
// services read too, list the same function in Calls.
type Queries map[string]func(c *Context, body []byte) (reply []byte, err error)

// Outcomes handle the outcomes of the service's own calls. An outcome is
// delivered until its handler has succeeded or returned an error of its own.
type Outcomes map[string]func(c *Context, o Outcome) error

// Timers handle the service's timers.
type Timers map[string]func(c *Context, body []byte) error

// Timeouts answer the calls that are still unanswered at the time given to DeferUntil.
// A handler returns the call's reply. If it returns an error, the caller's outcome is NoReply.
type Timeouts map[string]func(c *Context, t Ticket, body []byte) (reply []byte, err error)

// Migrations prepare a service's data for this code. "meridian upgrade --migrate NAME" runs one before any other handler
// of this code. If it fails, the upgrade is refused, and the service keeps its old code and data.
type Migrations map[string]func(c *Context) error

// An Outcome is how a call ended.
type Outcome struct {
	Status  Status
	Body    []byte // the reply, or the reason of a reject
	Context []byte // what was passed to Call
}

// ReasonDeadline is the reason in the reject of a call that had not begun by its deadline.
const ReasonDeadline = "the call's deadline had passed when its turn came"

// PastDeadline reports whether the call was rejected with ReasonDeadline.
func (o Outcome) PastDeadline() bool { return o.Status == Rejected && string(o.Body) == ReasonDeadline }

// Status tells the outcomes apart.
type Status uint8

const (
	Replied  Status = iota // the call ran, and replied
	Rejected               // the call had no effect, and never will
	NoReply                // the call ran, and its deferred reply ended without being given
	// Lost is given only when an operator retires a dead group, and the outcome was lost with it. The call may
	// have run or been rejected, and will not run from now on. A request to the outside has its own meanings: see Context.Fetch.
	Lost
)

// A Ticket names a call whose reply was deferred. It may be stored.
type Ticket uint64

// Refusals. A call or reply that is refused was not sent, and has no outcome.
// Full disks are not among them: those stop the handler, as they do at a write.
var (
	ErrUnknownAddress = errors.New("unknown address")
	ErrNoRoom         = errors.New("no room for another unanswered call, or no word from the registry on a new address")
	ErrTooLarge       = errors.New("too large")
	ErrNoTicket       = errors.New("the call is already answered, or has expired")
)
