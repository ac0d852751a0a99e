// Relay is the calling half of the comparison's call from service to service.
package main

import (
	"encoding/binary"
	"errors"

	"meridian/sdk"
)

var service = sdk.Service{Calls: sdk.Calls{"pass": pass}, Outcomes: sdk.Outcomes{"answer": answer}}

func init() { sdk.Serve(service) }
func main() {}

// pass adds 1 to the counter whose address is in body, and replies with that counter's reply.
func pass(c *sdk.Context, body []byte) ([]byte, error) {
	ticket := binary.BigEndian.AppendUint64(c.Buffer(8), uint64(c.Defer()))
	return nil, c.Call(string(body), "add", append(c.Buffer(1), '1'), "answer", ticket)
}

func answer(c *sdk.Context, o sdk.Outcome) error {
	if o.Status != sdk.Replied {
		return errors.New("the counter gave no reply")
	}
	return c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(o.Context)), o.Body)
}
