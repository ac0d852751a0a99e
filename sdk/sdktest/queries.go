package sdktest

import (
	"errors"

	"meridian/sdk"
)

// Query runs a read-only handler at once, with the token of Call. Calls that have been started and not run are not seen.
func (g *Grid) Query(address, method, body string) (reply string, err error) {
	return g.As("", "test").Query(address, method, body)
}

// Query is Grid.Query with the client's token.
func (c Client) Query(address, method, body string) (reply string, err error) {
	g, s := c.grid, c.grid.find(address)
	if !s.admits(c.tenant) {
		return "", sdk.ErrUnknownAddress
	}
	if len(method) > maxMethod || len(body) > maxBody {
		return "", sdk.ErrTooLarge
	}
	err = g.wake(s)
	if err == nil {
		err = g.atomically(s, c.caller, nil, func(h *handling, _ *sdk.Context) error {
			if s.Queries[method] == nil {
				return errors.New("unknown query " + method)
			}
			result, err := s.Queries[method](sdk.NewContext(reading{h}, s.address, "", g.now, g.serial), []byte(body))
			if reply = string(result); err == nil {
				h.limit("a reply", len(result), maxBody)
			}
			return err
		})
	}
	if err != nil {
		return "", Reject(rejection(err, s, c.caller))
	}
	return reply, nil
}

// A reading is the sdk.Host of a query.
type reading struct{ *handling }

func (r reading) forbid(what string) {
	r.stop(errors.New("a query can only read, and may not " + what))
}

func (r reading) Put(string, []byte)                     { r.forbid("write") }
func (r reading) Delete(string)                          { r.forbid("delete") }
func (r reading) Destroy()                               { r.forbid("destroy its instance") }
func (r reading) SetTimer(string, int64, string, []byte) { r.forbid("set a timer") }
func (r reading) CancelTimer(string)                     { r.forbid("cancel a timer") }

func (r reading) Call(address, method string, body []byte, onOutcome string, context []byte) error {
	return r.CallBy(0, address, method, body, onOutcome, context)
}

func (r reading) CallBy(int64, string, string, []byte, string, []byte) error {
	r.forbid("call or fetch")
	return nil
}

func (r reading) Fetch(sdk.Request, string, []byte) error { return r.Call("", "", nil, "", nil) }

func (r reading) Defer() uint64 {
	r.forbid("defer its reply")
	return 0
}

func (r reading) DeferUntil(int64, string, []byte) uint64 { return r.Defer() }

func (r reading) ReplyTo(uint64, []byte) error {
	r.forbid("reply to a call")
	return nil
}

func (r reading) Publish(string, []byte) error {
	r.forbid("publish")
	return nil
}
