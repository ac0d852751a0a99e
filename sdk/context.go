package sdk

// A Context is a handler's access to its service. It is valid until the handler returns.
//
// Methods that return no error end the handler, with no effect, if they break a limit.
type Context struct {
	host    host
	message message
}

// Self returns the service's own address. That of an instance is CLASS@KEY.
func (c *Context) Self() string { return c.message.selfAddress() }

// Key returns the key of this instance of a class: alice, for cart@alice. It returns "" in a plain service.
func (c *Context) Key() string {
	self := c.Self()
	for i := range len(self) {
		if self[i] == '@' {
			return self[i+1:]
		}
	}
	return ""
}

// Destroy erases this instance of a class: its keys, topics and timers, and the handlers of its calls' outcomes. Its calls still run.
// Replies that it has deferred so far end with NoReply, unless this handler gives them. The key can be used again at once,
// so what the handler does after Destroy begins a new instance. In a plain service it ends the handler, with no effect.
func (c *Context) Destroy() { c.host.Destroy() }

// Caller returns the address of the service that made this call, or "" if a
// client did. In an outcome's handler it returns the callee.
func (c *Context) Caller() string { return c.message.callerAddress() }

// CallerTenant returns the tenant of the token or the service that made this call, or "" if
// that has none. In an outcome's handler it returns the callee's. No caller can choose it.
func (c *Context) CallerTenant() string {
	tenant, _ := c.identity()
	return tenant
}

// CallerSubject returns the subject of the token that made this call, or "" if a service did.
// Each tenant names its own subjects, so check CallerTenant too.
func (c *Context) CallerSubject() string {
	_, subject := c.identity()
	return subject
}

// identity does without package strings, whose tables every module would carry.
func (c *Context) identity() (tenant, subject string) {
	both := c.host.Identity()
	for i := range len(both) {
		if both[i] == ':' {
			return both[:i], both[i+1:]
		}
	}
	return "", ""
}

// Now returns the service's time in Unix nanoseconds. It stands still during a handler, and never goes back.
func (c *Context) Now() int64 { return c.message.now }

// Random returns the next number of a sequence that differs for each message
// and is the same on all replicas. It is not secret.
func (c *Context) Random() uint64 {
	c.message.seed += 0x9e3779b97f4a7c15 // SplitMix64
	z := c.message.seed
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Buffer returns an empty slice with room for n bytes, as make would, but far
// more cheaply. A handler that builds its keys and bodies in these, with append,
// needs no allocation at all.
func (c *Context) Buffer(n int) []byte { return buffer(n) }

// Get returns a copy of the value stored under key, and whether there is one.
func (c *Context) Get(key string) ([]byte, bool) { return c.host.Get(key) }

// Put stores a copy of value under key.
func (c *Context) Put(key string, value []byte) { c.host.Put(key, value) }

// Delete removes key, if it is there.
func (c *Context) Delete(key string) { c.host.Delete(key) }

// Scan ranges over the entries with keys in [from, to), in order. An empty to
// is no end. The loop may write to the store, and sees its own writes.
func (c *Context) Scan(from, to string) func(yield func(key string, value []byte) bool) {
	return func(yield func(string, []byte) bool) {
		var after []byte // the last key, and a zero
		for at := from; ; at = text(after) {
			key, value, ok := c.host.Next(at, to)
			if !ok || !yield(key, value) {
				return
			}
			after = append(append(after[:0], key...), 0)
		}
	}
}

// Call calls a method of another service, or of this one. If it returns nil, the
// handler named onOutcome later gets exactly one Outcome, which carries context.
// Calls to one service run in the order they were made.
func (c *Context) Call(address, method string, body []byte, onOutcome string, context []byte) error {
	return c.host.Call(address, method, body, onOutcome, context)
}

// Send is Call for a caller that ignores the outcome.
func (c *Context) Send(address, method string, body []byte) error {
	return c.host.Call(address, method, body, "", nil)
}

// CallBy is Call with a deadline, in Unix nanoseconds as Now gives them. If the
// deadline has passed when the call's turn comes, the call doesn't run, and its
// outcome is a reject for which PastDeadline is true. A call that has begun is
// not stopped. A deadline of 0 is none.
func (c *Context) CallBy(deadline int64, address, method string, body []byte, onOutcome string, context []byte) error {
	return c.host.CallBy(deadline, address, method, body, onOutcome, context)
}

// SendBy is CallBy for a caller that ignores the outcome.
func (c *Context) SendBy(deadline int64, address, method string, body []byte) error {
	return c.host.CallBy(deadline, address, method, body, "", nil)
}

// Defer leaves the current call unanswered, for a later handler to ReplyTo.
// It has no time limit. If no handler replies, the caller waits until the service's owner runs
// "meridian abandon" or deletes the service, or until a client gives up its call. Use DeferUntil to set a limit.
// Only a call's handler may defer, and only once.
func (c *Context) Defer() Ticket { return Ticket(c.host.Defer()) }

// DeferUntil is Defer with a time of the service's own: at, in Unix nanoseconds, at most an
// hour after Now. If the call is still unanswered then, the timeout handler named onTimeout
// gets its ticket and body, and gives the reply. The call stays open until that handler has
// run, however late that is.
func (c *Context) DeferUntil(at int64, onTimeout string, body []byte) Ticket {
	return Ticket(c.host.DeferUntil(at, onTimeout, body))
}

// ReplyTo answers a deferred call. It fails with ErrNoTicket if the call has ended.
// After ErrNoRoom or ErrTooLarge the call is still to be answered.
func (c *Context) ReplyTo(t Ticket, body []byte) error { return c.host.ReplyTo(uint64(t), body) }

// SetTimer arranges for the timer handler named method to get body, once, no
// earlier than at, in Unix nanoseconds. It replaces any timer of the same name.
func (c *Context) SetTimer(name string, at int64, method string, body []byte) {
	c.host.SetTimer(name, at, method, body)
}

// CancelTimer removes the named timer, if it is set.
func (c *Context) CancelTimer(name string) { c.host.CancelTimer(name) }

// Publish adds an event to one of the service's topics, to which clients can subscribe. They get it once this handler has succeeded.
// A topic exists from its first event, and is named with up to 128 letters, digits and . _ - : only. A longer name, or a body
// of over 64 KiB, fails with ErrTooLarge.
func (c *Context) Publish(topic string, body []byte) error { return c.host.Publish(topic, body) }
