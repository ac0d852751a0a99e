// Probe is a service that uses all of the SDK, and much of Go's runtime.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"meridian/sdk"
)

type context = sdk.Context

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"empty":        func(*context, []byte) ([]byte, error) { return nil, nil },
			"echo":         func(_ *context, body []byte) ([]byte, error) { return body, nil },
			"reject":       func(_ *context, body []byte) ([]byte, error) { return nil, errors.New(string(body)) },
			"panic":        func(_ *context, body []byte) ([]byte, error) { panic(string(body)) },
			"sleep":        func(*context, []byte) ([]byte, error) { time.Sleep(time.Second); return nil, nil },
			"recurse":      func(*context, []byte) ([]byte, error) { return []byte{recurse(1 << 30)}, nil },
			"typical":      typical,
			"typical, too": func(*context, []byte) ([]byte, error) { return []byte("too"), nil },
			"typical, two": func(*context, []byte) ([]byte, error) { return []byte("two"), nil },
			"collect":      collect,
			"allocate":     allocate,
			"churn":        churn,
			"hoard":        hoard,
			"compute":      compute,
			"remember":     remember,
			"world":        world,
			"store":        store,
			"relay":        relay,
			"buffer":       buffer,
		},
		Outcomes: sdk.Outcomes{"relayed": relayed, "refuse": func(_ *context, o sdk.Outcome) error { return errors.New(string(o.Body)) }},
		Timers: sdk.Timers{"ring": func(c *context, body []byte) error {
			c.Put("rang", body)
			return nil
		}},
	})
}

func main() {}

// typical does a get and two puts.
func typical(c *context, body []byte) ([]byte, error) {
	count, ok := c.Get("count")
	if !ok {
		count = make([]byte, 8)
	}
	binary.LittleEndian.PutUint64(count, binary.LittleEndian.Uint64(count)+1)
	c.Put("count", count)
	c.Put("last", body)
	return count, nil
}

var kept [][]byte

func allocate(_ *context, body []byte) ([]byte, error) {
	kept = [][]byte{make([]byte, 24), make([]byte, 256), make([]byte, 1000)}
	return kept[0], nil
}

// churn makes more garbage than there is memory, on a goroutine.
func churn(*context, []byte) ([]byte, error) {
	done := make(chan []byte)
	go func() {
		for range 1100 {
			kept = [][]byte{make([]byte, 64<<10)}
		}
		done <- []byte("done")
	}()
	return <-done, nil
}

func hoard(*context, []byte) ([]byte, error) {
	for {
		kept = append(kept, make([]byte, 8<<20))
	}
}

func recurse(n int) byte {
	if n == 0 {
		return 0
	}
	return recurse(n-1) + 1
}

// compute sorts, hashes and formats. Its reply shows the order of a map.
func compute(_ *context, body []byte) ([]byte, error) {
	counts := map[string]int{}
	numbers := make([]int, 2000)
	x := crc32.ChecksumIEEE(body)
	for i := range numbers {
		x = x*1664525 + 1013904223
		numbers[i] = int(x >> 8)
		counts[strconv.Itoa(numbers[i]%20)]++
	}
	slices.Sort(numbers)
	reply := strconv.AppendFloat(nil, float64(numbers[1000])/3, 'g', -1, 64)
	for key := range counts {
		reply = append(reply, key...)
	}
	return reply, nil
}

var secret []byte

// remember replies with what the last message left in a variable.
func remember(_ *context, body []byte) (old []byte, _ error) {
	old, secret = secret, slices.Clone(body)
	return old, nil
}

func world(c *context, _ []byte) ([]byte, error) {
	s := c.Self() + " " + c.Caller() + " " + strconv.FormatInt(c.Now(), 10) + " " + strconv.FormatInt(time.Now().UnixNano(), 10)
	return []byte(s + " " + strconv.FormatUint(c.Random(), 16) + " " + rand.Text()), nil
}

// store replies with the keys and values that are left.
func store(c *context, body []byte) (reply []byte, _ error) {
	for _, key := range []string{"d", "c", "b", "a"} {
		c.Put(key, body)
	}
	c.Delete("b")
	if _, ok := c.Get("b"); ok {
		return nil, errors.New("b is still there")
	}
	if value, _ := c.Get("a"); string(value) != string(body) {
		return nil, errors.New("a has changed")
	}
	for key, value := range c.Scan("a", "d") {
		reply = append(append(reply, key...), value...)
	}
	return reply, nil
}

// collect keeps all that a scan gives, and grows each value, before it replies with them.
func collect(c *context, _ []byte) (reply []byte, _ error) {
	var keys []string
	var values [][]byte
	for key, value := range c.Scan("", "") {
		keys, values = append(keys, key), append(values, value)
	}
	for i := range values {
		values[i] = append(values[i], ';')
	}
	for i, key := range keys {
		reply = append(append(reply, key...), values[i]...)
	}
	return reply, nil
}

// buffer replies with a buffer that it takes after using the store.
func buffer(c *context, body []byte) ([]byte, error) {
	_, err := store(c, body)
	return c.Buffer(64)[:64], err
}

// relay calls the address in body, and replies with the outcome.
func relay(c *context, body []byte) ([]byte, error) {
	c.SetTimer("alarm", c.Now()+5, "ring", []byte("late"))
	ticket := binary.LittleEndian.AppendUint64(nil, uint64(c.Defer()))
	return nil, c.Call(string(body), "echo", []byte("hello"), "relayed", ticket)
}

func relayed(c *context, o sdk.Outcome) error {
	c.CancelTimer("alarm")
	return c.ReplyTo(sdk.Ticket(binary.LittleEndian.Uint64(o.Context)), append([]byte{'0' + byte(o.Status)}, o.Body...))
}
