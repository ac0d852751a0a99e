package client

import (
	"context"
	"crypto/rand"
	"hash/maphash"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A Reply is what a service has answered.
type Reply struct {
	Body  []byte // it may be kept, but shares its memory with other replies
	Group int    // where the call ran
	Epoch uint32 // how many owners the service had had by then
}

// A Session is one caller: its calls to each service run in the order in which Call and Go were called.
// It is cheap, needs no closing, and is safe for use by many goroutines.
type Session struct {
	client *Client
	name   string
	seed   maphash.Seed
	// floor is above the generation of every flow that has been dropped, so no identity is used twice.
	floor atomic.Uint64
}

// NewSession returns a caller whose calls are not ordered with any other's.
func (c *Client) NewSession() *Session {
	return &Session{client: c, name: rand.Text()[:20], seed: maphash.MakeSeed()}
}

// Call runs a method of a service or of an instance, such as cart@alice, and waits for the reply. Any error is an *Error. If ctx ends first, a
// call that has been sent is not taken back: it keeps its place in the order, and its outcome is unknown.
func (s *Session) Call(ctx context.Context, address, method string, body []byte) (Reply, error) {
	return s.CallBy(ctx, time.Time{}, address, method, body)
}

// CallBy is Call with a deadline; the zero time is none. A call that has not begun by then, on the grid's clock, is
// rejected when its turn comes. One that has begun is not cut short, so the outcome may come after the deadline.
func (s *Session) CallBy(ctx context.Context, deadline time.Time, address, method string, body []byte) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, interrupted(err)
	}
	ended := make(chan ending, 1)
	l, c := s.start(deadline, address, method, body, func(reply Reply, err error) { ended <- ending{reply: reply, err: err} })
	select {
	case e := <-ended:
		return e.reply, e.err
	case <-ctx.Done():
		if c != nil {
			l.cancel(c, ctx.Err())
		}
		e := <-ended
		return e.reply, e.err
	}
}

// Go is Call without the wait. It copies body, never blocks, and calls done exactly once, within the client's
// Timeout and perhaps before it returns. Callbacks hold up other calls' outcomes, so they must be quick. They
// may call Go, may run side by side, and come in no promised order.
func (s *Session) Go(address, method string, body []byte, done func(Reply, error)) {
	s.start(time.Time{}, address, method, body, done)
}

// GoBy is Go with a deadline, as in CallBy.
func (s *Session) GoBy(deadline time.Time, address, method string, body []byte, done func(Reply, error)) {
	s.start(deadline, address, method, body, done)
}

func (s *Session) start(deadline time.Time, address, method string, body []byte, done func(Reply, error)) (*link, *call) {
	if code, detail := pipeline.CheckTarget([]byte(address), []byte(method), len(body)); detail != "" {
		done(Reply{}, newError(code, detail))
		return nil, nil
	}
	client := s.client
	if !client.reserve(len(method) + len(body)) {
		done(Reply{}, tooManyInFlight())
		return nil, nil
	}
	payload := append(append(make([]byte, 0, len(method)+len(body)), method...), body...)
	c := &call{payload: payload, methodLen: len(method), done: done, deadline: time.Since(client.epoch) + client.cfg.Timeout}
	c.beginBy = wireDeadline(deadline)
	l := client.links[maphash.String(s.seed, address)%uint64(len(client.links))]
	l.add(flowKey{s, address}, c)
	return l, c
}

func tooManyInFlight() *Error {
	err := newError(outcome.Busy, "this client has reached its MaxInFlight or MaxInFlightBytes: try again when a call has ended")
	err.RetryAfter = shortestPause
	return err
}

// wireDeadline rounds up, so that no call is rejected before its deadline. The milliseconds of a far time would overflow.
func wireDeadline(deadline time.Time) uint64 {
	switch {
	case deadline.IsZero():
		return 0
	case deadline.Unix() <= 0:
		return withdrawn
	case deadline.Unix() >= pipeline.MaxStamp/1000:
		return pipeline.MaxStamp
	}
	return uint64(deadline.Add(time.Millisecond - 1).UnixMilli())
}

func (s *Session) raiseFloor(to uint64) {
	for floor := s.floor.Load(); floor < to && !s.floor.CompareAndSwap(floor, to); {
		floor = s.floor.Load()
	}
}
