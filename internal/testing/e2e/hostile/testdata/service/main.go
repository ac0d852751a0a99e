// Service has the methods of both the calm neighbours and the offenders. Numbers in a body are decimal, and are
// separated by spaces from each other and from any padding.
package main

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"count": count, "relay": relay,
			"breed": breed, "spray": spray, "work": work, "fetch": fetch, "ignore": ignore, "delay": delay, "arm": arm,
			"store": store,
		},
		Outcomes: sdk.Outcomes{"relayed": relayed},
		Timers:   sdk.Timers{"answer": answer, "again": again, "burn": burn},
	})
}
func main() {}

// word splits the first word off a body.
func word(body []byte) (string, []byte) {
	first, rest, _ := bytes.Cut(body, []byte(" "))
	return string(first), rest
}

func number(body []byte) (int, []byte) {
	first, rest := word(body)
	n, _ := strconv.Atoi(first)
	return n, rest
}

// count replies with the number of times that it has been called.
func count(c *sdk.Context, _ []byte) ([]byte, error) {
	stored, _ := c.Get("calls")
	calls, _ := number(stored)
	reply := strconv.AppendInt(c.Buffer(20), int64(calls+1), 10)
	c.Put("calls", reply)
	return reply, nil
}

// relay takes an address, passes the padding on to it, and replies with its count.
func relay(c *sdk.Context, body []byte) ([]byte, error) {
	address, padding := word(body)
	return nil, c.Call(address, "count", padding, "relayed", binary.BigEndian.AppendUint64(nil, uint64(c.Defer())))
}

func relayed(c *sdk.Context, o sdk.Outcome) error {
	return c.ReplyTo(sdk.Ticket(binary.BigEndian.Uint64(o.Context)), o.Body)
}

// breed takes a number of offenders, and passes its body on to two of them.
func breed(c *sdk.Context, body []byte) ([]byte, error) {
	offenders, _ := number(body)
	for range 2 {
		c.Send("offender-"+strconv.Itoa(int(c.Random()%uint64(offenders))), "breed", body)
	}
	return nil, nil
}

// spray takes a number of calls, their address, their method and their body. It makes as many as it may.
func spray(c *sdk.Context, body []byte) ([]byte, error) {
	calls, body := number(body)
	address, body := word(body)
	method, body := word(body)
	for ; calls > 0 && c.Send(address, method, body) == nil; calls-- {
	}
	return nil, nil
}

var result uint64 // keeps the compiler from dropping the work

// work computes for a number of steps.
func work(_ *sdk.Context, body []byte) ([]byte, error) {
	steps, _ := number(body)
	x := uint64(1)
	for range steps {
		x = x*6364136223846793005 + x>>32
	}
	result = x
	return nil, nil
}

// fetch replies with a number of bytes.
func fetch(c *sdk.Context, body []byte) ([]byte, error) {
	size, _ := number(body)
	return c.Buffer(size)[:size], nil
}

// ignore defers its reply, and never gives it.
func ignore(c *sdk.Context, _ []byte) ([]byte, error) {
	c.Defer()
	return nil, nil
}

// delay is fetch, but it replies a second later.
func delay(c *sdk.Context, body []byte) ([]byte, error) {
	ticket := strconv.Itoa(int(c.Defer()))
	c.SetTimer(ticket, c.Now()+int64(time.Second), "answer", append([]byte(ticket+" "), body...))
	return nil, nil
}

func answer(c *sdk.Context, body []byte) error {
	ticket, body := number(body)
	reply, _ := fetch(c, body)
	return c.ReplyTo(sdk.Ticket(ticket), reply)
}

// store writes its body under one of a number of keys.
func store(c *sdk.Context, body []byte) ([]byte, error) {
	keys, _ := number(body)
	c.Put(strconv.Itoa(int(c.Random()%uint64(keys))), body)
	return nil, nil
}

// arm takes a number of timers, the seconds until they are due, their method and their padding.
func arm(c *sdk.Context, body []byte) ([]byte, error) {
	timers, body := number(body)
	seconds, body := number(body)
	method, padding := word(body)
	for i := range timers {
		name := strconv.Itoa(i)
		c.SetTimer(name, c.Now()+int64(seconds)*int64(time.Second), method, append([]byte(name+" "), padding...))
	}
	return nil, nil
}

func again(c *sdk.Context, body []byte) error {
	name, _ := word(body)
	c.SetTimer(name, 0, "again", body)
	return nil
}

func burn(*sdk.Context, []byte) error {
	for {
		result = result*6364136223846793005 + 1
	}
}
