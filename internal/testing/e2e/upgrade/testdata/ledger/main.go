// Ledger keeps counters, from which a test can tell that each call, reply and timer has taken effect once, and in order.
package main

import (
	"hash/crc32"
	"strconv"
	"strings"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"get": get, "add": add, "relay": relay, "fill": fill, "sum": sum,
			"hold": hold, "release": release, "alarm": alarm, "start": start, "stop": stop, "take": take,
		},
		Outcomes: sdk.Outcomes{"relayed": relayed, "taken": taken},
		Timers:   sdk.Timers{"ring": ring, "tick": tick},
	})
	crc32.ChecksumIEEE(nil) // builds its table
}

func main() {}

func number(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return n
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func read(c *sdk.Context, key string) []byte {
	value, _ := c.Get(key)
	return value
}

func count(c *sdk.Context, key string) []byte {
	next := decimal(number(read(c, key)) + 1)
	c.Put(key, next)
	return next
}

func get(c *sdk.Context, key []byte) ([]byte, error) { return read(c, string(key)), nil }
func add(c *sdk.Context, key []byte) ([]byte, error) { return count(c, string(key)), nil }

// relay takes "ADDRESS METHOD BODY", makes that call, and replies with its reply.
func relay(c *sdk.Context, body []byte) ([]byte, error) {
	words := strings.Fields(string(body))
	return nil, c.Call(words[0], words[1], []byte(words[2]), "relayed", decimal(int64(c.Defer())))
}

func relayed(c *sdk.Context, o sdk.Outcome) error {
	return c.ReplyTo(sdk.Ticket(number(o.Context)), o.Body)
}

// fill stores 32 KiB under a name.
func fill(c *sdk.Context, name []byte) ([]byte, error) {
	value := []byte(strings.Repeat(strconv.FormatUint(c.Random()|1<<63, 16), 2<<10))
	c.Put("data/"+string(name), value)
	return nil, nil
}

func sum(c *sdk.Context, _ []byte) ([]byte, error) {
	var digest uint32
	for key, value := range c.Scan("data/", "data0") {
		digest = crc32.Update(crc32.Update(digest, crc32.IEEETable, []byte(key)), crc32.IEEETable, value)
	}
	return decimal(int64(digest)), nil
}

// hold defers its reply until release is called with the same name.
func hold(c *sdk.Context, name []byte) ([]byte, error) {
	count(c, "holds")
	c.Put("ticket/"+string(name), decimal(int64(c.Defer())))
	return nil, nil
}

func release(c *sdk.Context, name []byte) ([]byte, error) {
	return nil, c.ReplyTo(sdk.Ticket(number(read(c, "ticket/"+string(name)))), name)
}

// alarm sets a timer for each of so many seconds from now.
func alarm(c *sdk.Context, seconds []byte) ([]byte, error) {
	for i := range number(seconds) {
		c.SetTimer("alarm"+string(decimal(i)), c.Now()+(i+1)*int64(time.Second), "ring", nil)
	}
	return nil, nil
}

func ring(c *sdk.Context, _ []byte) error {
	count(c, "rings")
	return nil
}

// start has the service send a peer 1, 2, 3 and so on, from a timer, until stop.
func start(c *sdk.Context, peer []byte) ([]byte, error) { return nil, tick(c, peer) }

func stop(c *sdk.Context, _ []byte) ([]byte, error) {
	c.CancelTimer("tick")
	return read(c, "sent"), nil
}

func tick(c *sdk.Context, peer []byte) error {
	c.SetTimer("tick", c.Now()+int64(50*time.Millisecond), "tick", peer)
	n := count(c, "sent")
	c.Put("open/"+string(n), n)
	return c.Call(string(peer), "take", n, "taken", nil)
}

func take(c *sdk.Context, n []byte) ([]byte, error) {
	if next := string(count(c, "taken")); next != string(n) {
		c.Put("wrong", []byte("taken "+string(n)+" in place of "+next))
	}
	return n, nil
}

// taken expects each outcome once. Only calls keep their order.
func taken(c *sdk.Context, o sdk.Outcome) error {
	if count(c, "confirmed"); read(c, "open/"+string(o.Body)) == nil {
		c.Put("wrong", []byte("had the outcome "+string(o.Body)))
	}
	c.Delete("open/" + string(o.Body))
	return nil
}
