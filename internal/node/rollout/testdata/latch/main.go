// Latch counts its calls to "next", and puts off its reply to "wait" until "open".
package main

import (
	"encoding/binary"
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"next": next, "wait": wait, "open": open, "fill": fill}})
}
func main() {}

func next(c *sdk.Context, _ []byte) ([]byte, error) {
	stored, _ := c.Get("count")
	count, _ := strconv.Atoi(string(stored))
	reply := []byte(strconv.Itoa(count + 1))
	c.Put("count", reply)
	return reply, nil
}

// fill gives the service 4 MiB, so that a move takes time.
func fill(c *sdk.Context, _ []byte) ([]byte, error) {
	value := make([]byte, 32<<10)
	for i := range 128 {
		c.Put(strconv.Itoa(i), value)
	}
	return nil, nil
}

func wait(c *sdk.Context, _ []byte) ([]byte, error) {
	number, _ := next(c, nil)
	c.Put("waiter", append(binary.BigEndian.AppendUint64(nil, uint64(c.Defer())), number...))
	return nil, nil
}

func open(c *sdk.Context, _ []byte) ([]byte, error) {
	waiter, _ := c.Get("waiter")
	return nil, c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(waiter)), waiter[8:])
}
