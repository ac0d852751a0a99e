package sdk

// A Request goes to a web server. Only its URL is needed.
type Request struct {
	Method string // GET if it is empty
	URL    string // http or https, to a host that an operator has allowed
	// Headers may replace the Idempotency-Key, which is otherwise the same for all attempts at this request, and no other's.
	Headers map[string]string
	// Secrets are further headers, each with the name of the secret that the gateway is to fill in as its value.
	Secrets map[string]string
	Body    []byte
	// Timeout is how long a gateway tries, in nanoseconds: 30 s if it is 0, and at most 5 minutes. It may first wait as long for its turn.
	Timeout int64
	// AtMostOnce keeps the request from being sent again when its connection or its gateway fails. Its outcome is then Lost.
	AtMostOnce bool
}

// Fetch has a request sent once this handler has succeeded. If it returns nil, the handler named
// onOutcome later gets exactly one Outcome, which carries context:
//
//	Replied    the server has answered, with any status code: see Response. The body is the response's
//	Rejected   nothing was sent, and nothing will be
//	NoReply    the server has answered, but its response was too large, or may not be whole
//	Lost       the request may have reached the server, or may yet
//
// With the last three the body is the reason. Requests are sent in no order, and unless they
// are AtMostOnce, the server may see one twice. An empty onOutcome ignores the outcome.
func (c *Context) Fetch(r Request, onOutcome string, context []byte) error {
	return c.host.Fetch(r, onOutcome, context)
}

// Response returns the status code and the headers that go with the Outcome of a Fetch.
// If no response has come, and in any other handler, its Code is 0.
func (c *Context) Response() Response { return c.host.Response() }

// A Response is all of a server's answer but its body.
type Response struct {
	Code    int
	Headers map[string]string // by their names in small letters. The values of a repeated one are joined by ", "
}

// OK reports whether the code says success: from 200 to 299.
func (r Response) OK() bool { return r.Code/100 == 2 }
