// Package readonly runs a query's handler. It needs nothing of the host but a [Subject] and a way to read, so any lane may use it.
package readonly

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/topics"
	"meridian/internal/storage/store"
)

// DataTag begins the keys that a service's handlers see.
const DataTag = record.TagData

// A Subject is what queries need to know of a service, as of one entry. The fields after Frozen are set only if Here is.
type Subject struct {
	Route  grid.Route // zero if the group has yet to hear of the service
	Here   bool
	Frozen bool

	Address   string
	Partition bool
	Access    *control.Access
	Refusal   error // why no handler of it runs, or nil
	Deleted   bool
	Index     uint64 // of the entry
	Origin    uint64 // see topics.Lives
	Module    [sha256.Size]byte
	Space     store.SpaceID
	Calendar  grid.Time
	Largest   int  // see sandbox.Message
	Uncached  bool // likewise
	Secret    string

	Quota  *control.Quota // its tenant's, or nil
	PaidAt grid.Time      // the steady time at which that will have paid for the CPU that the group knows of
}

// Data is a service's keys, as a sandbox.Host has them.
type Data = instances.Data

// A Runner runs queries one after another, and reuses their memory.
type Runner struct {
	host     host
	instance instances.Reader
	message  sandbox.Message
	topic    topics.Topic
}

// A Run is one query and what it runs against.
type Run struct {
	*grid.Query
	Subject *Subject
	Program sandbox.Program
	Data    Data
	Now     grid.Time // the group's wall time
	Seed    uint64

	ReadBytes *limits.Bytes // of a topic
}

// Run returns a query's result, whose body is valid until the next, and the fuel that it has used.
func (r *Runner) Run(q Run) (_ grid.Result, fuel int64) {
	s := q.Subject
	result := grid.Result{ID: q.ID, Route: s.Route}
	fuel, err := r.run(q)
	var words sandbox.LastWords
	ownTenant := q.Caller.Operator() || string(q.Caller.Tenant()) == s.Access.GetTenant()
	switch {
	case err == nil:
		result.Status, result.Body = grid.QueryReplied, r.host.reply
	case err == instances.ErrUnmigrated:
		result.Status = grid.QueryUnmigrated
	case !ownTenant && errors.As(err, &words): // what a service prints stays within its tenant
		result.Status, result.Body = grid.QueryRejected, []byte(words.Cause.Error())
	default:
		result.Status, result.Body = grid.QueryRejected, []byte(err.Error())
	}
	return result, fuel
}

func (r *Runner) run(q Run) (fuel int64, err error) {
	s := q.Subject
	if !RunsCode(q.Query) {
		return r.readEvents(q)
	} else if s.Refusal != nil {
		return 0, s.Refusal
	}
	r.host.Data, r.message = q.Data, sandbox.Message{
		Kind: sandbox.KindQuery, Method: q.Method, Body: q.Body, Self: s.Address, Identity: q.Caller.Identity(),
		Now: int64(max(q.Now, s.Calendar)), Seed: q.Seed, Secret: s.Secret, Uncached: s.Uncached, Largest: s.Largest,
	}
	if s.Partition {
		if grid.CheckKey(q.Instance) != nil {
			return 0, instances.ErrNoInstance
		}
		if r.message.Largest, err = r.instance.Open(q.Data, string(q.Instance)); err != nil {
			return 0, err
		}
		r.host.Data, r.message.Self = &r.instance, grid.InstanceAddress(s.Address, q.Instance)
	}
	return q.Program.Run(&r.host, &r.message, sandbox.MaxFuel)
}

// A host is the sandbox.Host of a query.
type host struct {
	Data
	reply []byte
}

func forbidden(what string) error { return fmt.Errorf("a query can only read, and may not %s", what) }

func (h *host) Reply(body []byte) error {
	h.reply = append(h.reply[:0], body...)
	return nil
}

func (*host) Put(_, _ []byte) error                    { return forbidden("write") }
func (*host) Delete([]byte) error                      { return forbidden("delete") }
func (*host) Publish(_, _ []byte) error                { return forbidden("publish") }
func (*host) Destroy() error                           { return forbidden("destroy its instance") }
func (*host) Call(_, _, _, _, _ []byte, _ int64) error { return forbidden("call or fetch") }
func (*host) Defer() (uint64, error)                   { return 0, forbidden("defer its reply") }
func (*host) DeferUntil(int64, []byte, []byte) (uint64, error) {
	return 0, forbidden("defer its reply")
}
func (*host) ReplyTo(uint64, []byte) error                 { return forbidden("reply to a call") }
func (*host) SetTimer([]byte, int64, []byte, []byte) error { return forbidden("set a timer") }
func (*host) CancelTimer([]byte) error                     { return forbidden("cancel a timer") }
