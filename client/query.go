package client

import (
	"context"
	"slices"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// Query runs a read-only handler of a service or of an instance, and waits for the reply. It sees every call that had its outcome before,
// whoever made that. One replica runs it, so it is quicker and cheaper than a call. It is in no order with calls that are still under way.
//
// Like a call, it is sent again through failures and moves. Any error is an *Error, of the kind ErrRejected or ErrRefused.
func (c *Client) Query(ctx context.Context, address, method string, body []byte) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, interrupted(err)
	}
	ended := make(chan ending, 1)
	l, q := c.startQuery(address, method, body, func(reply Reply, err error) { ended <- ending{reply: reply, err: err} })
	select {
	case e := <-ended:
		return e.reply, e.err
	case <-ctx.Done():
		if q != nil {
			l.lock()
			l.endQuery(q, Reply{}, interrupted(ctx.Err()))
			l.unlock()
		}
		e := <-ended
		return e.reply, e.err
	}
}

// GoQuery is Query without the wait, as Session.Go is Call.
func (c *Client) GoQuery(address, method string, body []byte, done func(Reply, error)) {
	c.startQuery(address, method, body, done)
}

func interrupted(cause error) *Error {
	return &Error{Kind: ErrRefused, Code: outcome.Unavailable.String(), Detail: cause.Error(), Retryable: true, cause: cause}
}

type query struct {
	payload               []byte // the address, the method and the body
	addressLen, methodLen int
	done                  func(Reply, error) // nil once it has ended
	deadline              time.Duration
	tag                   uint64 // of its open attempt, or 0
	retryAt, pause        time.Duration
	refusal               *Error // the last
}

// queries are a link's that have yet to end.
type queries struct {
	sent   map[uint64]*query // by tag
	unsent []*query          // and until the next tick some that have ended
}

func (c *Client) startQuery(address, method string, body []byte, done func(Reply, error)) (*link, *query) {
	if code, detail := pipeline.CheckTarget([]byte(address), []byte(method), len(body)); detail != "" {
		done(Reply{}, newError(code, detail))
		return nil, nil
	}
	size := len(address) + len(method) + len(body)
	if !c.reserve(size) {
		done(Reply{}, tooManyInFlight())
		return nil, nil
	}
	q := &query{payload: append(append(append(make([]byte, 0, size), address...), method...), body...), addressLen: len(address), methodLen: len(method), done: done}
	l := c.links[c.queries.Add(1)/queriesInTurn%uint64(len(c.links))]
	l.lock()
	defer l.unlock()
	if q.deadline = l.now + c.cfg.Timeout; l.closed {
		l.endQuery(q, Reply{}, &Error{Kind: ErrRefused, Code: outcome.Unavailable.String(), Detail: errClosed.Error()})
	} else if l.start(); !l.sendQuery(q) {
		l.queries.unsent = append(l.queries.unsent, q)
	}
	return l, q
}

// queriesInTurn is how many queries in a row take one link, so that they share frames.
const queriesInTurn = 64

// sendQuery reports false if the query must wait for a connection.
func (l *link) sendQuery(q *query) bool {
	switch {
	case q.done == nil:
	case l.conn == nil:
		return false
	case !l.conn.takesQueries:
		l.endQuery(q, Reply{}, newError(outcome.NotFound, "the gateway's build has no queries: upgrade the grid"))
	default:
		if l.queries.sent == nil {
			l.queries.sent = map[uint64]*query{}
		}
		q.tag = l.nextTag()
		l.queries.sent[q.tag] = q
		l.enqueue(&pipeline.Call{
			Tag: q.tag, Query: true, Address: q.payload[:q.addressLen], Method: q.payload[q.addressLen:][:q.methodLen], Body: q.payload[q.addressLen+q.methodLen:],
			Timeout: uint64(max(1, min(q.deadline-l.now, attemptTimeout).Milliseconds())),
		})
	}
	return true
}

func (l *link) endQuery(q *query, reply Reply, err error) {
	if q.done == nil {
		return
	}
	delete(l.queries.sent, q.tag)
	l.client.release(len(q.payload))
	l.endings, q.done = append(l.endings, ending{q.done, reply, err}), nil
}

func (l *link) settleQuery(q *query, o *pipeline.Outcome) {
	if o.Code == outcome.Replied {
		l.endQuery(q, Reply{Body: o.Body, Group: int(o.Route.Owner), Epoch: uint32(o.Route.Epoch)}, nil)
		return
	}
	if o.Code.Kind() == outcome.Unknown { // the gateway has dropped a large reply
		o.Code = outcome.Unavailable
	}
	err := newError(o.Code, string(o.Body))
	if err.RetryAfter, err.Group, err.Epoch = o.RetryAfter, int(o.Route.Owner), uint32(o.Route.Epoch); o.Code == outcome.UnknownAddress {
		err.Detail = "no service has the address " + string(q.payload[:q.addressLen])
	}
	if o.Code != outcome.Unavailable {
		l.endQuery(q, Reply{}, err)
		return
	}
	delete(l.queries.sent, q.tag)
	q.tag, q.refusal, q.pause = 0, err, min(max(2*q.pause, shortestPause), longestPause)
	q.retryAt, l.queries.unsent = l.now+q.pause, append(l.queries.unsent, q)
}

// resendQueries sends those that are due, if there is a connection.
func (l *link) resendQueries() {
	l.queries.unsent = slices.DeleteFunc(l.queries.unsent, func(q *query) bool { return q.retryAt <= l.now && l.sendQuery(q) })
}

// unsendQueries follows the end of a connection.
func (l *link) unsendQueries() {
	for _, q := range l.queries.sent {
		q.tag, l.queries.unsent = 0, append(l.queries.unsent, q)
	}
	clear(l.queries.sent)
}

// endQueries ends those for which it is given a reason.
func (l *link) endQueries(reason func(*query) *Error) {
	end := func(q *query) {
		if err := reason(q); err != nil {
			l.endQuery(q, Reply{}, err)
		}
	}
	for _, q := range l.queries.sent {
		end(q)
	}
	for _, q := range l.queries.unsent {
		end(q)
	}
}

func (l *link) overdue(q *query) *Error {
	switch {
	case q.deadline > l.now:
		return nil
	case l.conn == nil && l.lastError != nil:
		return newError(outcome.Unavailable, "no gateway could be reached: "+l.lastError.Error())
	case q.refusal != nil:
		return q.refusal
	}
	return newError(outcome.Unavailable, "no reply came in time")
}
