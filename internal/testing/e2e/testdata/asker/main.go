// Asker adds 100 to the counter "visits" by a deadline, and replies with what became of that.
package main

import (
	"encoding/binary"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"ask": ask}, Outcomes: sdk.Outcomes{"heard": heard}})
}
func main() {}

func ask(c *sdk.Context, body []byte) ([]byte, error) {
	within, err := time.ParseDuration(string(body))
	if err != nil {
		return nil, err
	}
	ticket := binary.BigEndian.AppendUint64(nil, uint64(c.Defer()))
	return nil, c.CallBy(c.Now()+int64(within), "visits", "add", []byte("100"), "heard", ticket)
}

func heard(c *sdk.Context, o sdk.Outcome) error {
	if o.PastDeadline() {
		o.Body = []byte("too late")
	}
	return c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(o.Context)), o.Body)
}
