// Poller defers each "poll" for the duration in its body, and has the reply given by a timeout.
package main

import (
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"poll": poll}, Timeouts: sdk.Timeouts{"give up": giveUp}})
}
func main() {}

func poll(c *sdk.Context, body []byte) ([]byte, error) {
	wait, err := time.ParseDuration(string(body))
	ticket := c.DeferUntil(c.Now()+int64(wait), "give up", body)
	c.Put(string(rune(ticket)), []byte("no news in "))
	return nil, err
}

func giveUp(c *sdk.Context, ticket sdk.Ticket, body []byte) ([]byte, error) {
	words, _ := c.Get(string(rune(ticket)))
	return append(words, body...), nil
}
