// Chores is a service with one method for each kind of work that tools/peer -kinds times.
package main

import (
	"encoding/binary"
	"errors"

	"meridian/sdk"
)

var service = sdk.Service{
	Calls:  sdk.Calls{"echo": echo, "write": write, "read": read, "scan": scan, "remind": remind},
	Timers: sdk.Timers{"ring": ring},
}

func init() { sdk.Serve(service) }
func main() {}

const keyBytes = 4

var errShort = errors.New("the body is too short")

func echo(_ *sdk.Context, body []byte) ([]byte, error) { return body, nil }

// write takes the size of a value, and then values of that size. Each begins with its key.
func write(c *sdk.Context, body []byte) ([]byte, error) {
	if len(body) < 2 {
		return nil, errShort
	}
	size := max(int(binary.BigEndian.Uint16(body)), keyBytes)
	for body = body[2:]; len(body) >= size; body = body[size:] {
		c.Put(string(body[:keyBytes]), body[:size])
	}
	return nil, nil
}

func read(c *sdk.Context, key []byte) ([]byte, error) {
	value, _ := c.Get(string(key))
	return value, nil
}

// scan takes two keys, and replies with the last byte of each value between them.
func scan(c *sdk.Context, body []byte) ([]byte, error) {
	if len(body) < 2*keyBytes {
		return nil, errShort
	}
	reply := c.Buffer(128)
	for _, value := range c.Scan(string(body[:keyBytes]), string(body[keyBytes:])) {
		reply = append(reply, value[len(value)-1])
	}
	return reply, nil
}

// remind echoes its body from a timer that is due at once.
func remind(c *sdk.Context, body []byte) ([]byte, error) {
	ticket := binary.BigEndian.AppendUint64(c.Buffer(8+len(body)), uint64(c.Defer()))
	c.SetTimer(string(ticket), c.Now(), "ring", append(ticket, body...))
	return nil, nil
}

func ring(c *sdk.Context, body []byte) error {
	return c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(body)), body[8:])
}
