// Room defers each "poll" for the duration in its body. A "relay" polls the service "far" for it, and replies when that has.
package main

import (
	"encoding/binary"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls:    sdk.Calls{"poll": poll, "relay": relay},
		Timeouts: sdk.Timeouts{"end": func(*sdk.Context, sdk.Ticket, []byte) ([]byte, error) { return nil, nil }},
		Outcomes: sdk.Outcomes{"polled": polled},
	})
}
func main() {}

func poll(c *sdk.Context, body []byte) ([]byte, error) {
	wait, err := time.ParseDuration(string(body))
	c.DeferUntil(c.Now()+int64(wait), "end", nil)
	return nil, err
}

func relay(c *sdk.Context, body []byte) ([]byte, error) {
	return nil, c.Call("far", "poll", body, "polled", binary.LittleEndian.AppendUint64(nil, uint64(c.Defer())))
}

func polled(c *sdk.Context, o sdk.Outcome) error {
	return c.ReplyTo(sdk.Ticket(binary.LittleEndian.Uint64(o.Context)), nil)
}
