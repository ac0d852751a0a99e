// Dawdler replies from a timer, 3 s after it is called.
package main

import (
	"encoding/binary"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"later": later, "begun": begun}, Timers: sdk.Timers{"reply": reply}})
}
func main() {}

func later(c *sdk.Context, _ []byte) ([]byte, error) {
	c.Put("begun", []byte("yes"))
	c.SetTimer("reply", c.Now()+int64(3*time.Second), "reply", binary.BigEndian.AppendUint64(nil, uint64(c.Defer())))
	return nil, nil
}

func begun(c *sdk.Context, _ []byte) ([]byte, error) {
	word, _ := c.Get("begun")
	return word, nil
}

func reply(c *sdk.Context, ticket []byte) error {
	return c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(ticket)), []byte("at last"))
}
