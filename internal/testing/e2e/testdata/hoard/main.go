// Hoard is a later version of the counter, which can also grow large.
package main

import (
	"encoding/binary"
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"add": add, "get": get, "fill": fill, "count": count}})
}
func main() {}

func add(c *sdk.Context, body []byte) ([]byte, error) {
	n, err := strconv.Atoi(string(body))
	stored, _ := c.Get("total")
	total, _ := strconv.Atoi(string(stored))
	reply := []byte(strconv.Itoa(total + n))
	c.Put("total", reply)
	return reply, err
}

func get(c *sdk.Context, _ []byte) ([]byte, error) {
	total, _ := c.Get("total")
	return total, nil
}

// fill stores a quarter of a MiB that can't be compressed, under keys that begin with body.
func fill(c *sdk.Context, body []byte) ([]byte, error) {
	value := make([]byte, 4<<10)
	for i := range 64 {
		for at := 0; at < len(value); at += 8 {
			binary.LittleEndian.PutUint64(value[at:], c.Random())
		}
		c.Put("hoard/"+string(body)+"/"+strconv.Itoa(i), value)
	}
	return nil, nil
}

// count replies with the number of values that fill has stored for body.
func count(c *sdk.Context, body []byte) ([]byte, error) {
	n := 0
	for range c.Scan("hoard/"+string(body)+"/", "hoard/"+string(body)+"0") {
		n++
	}
	return []byte(strconv.Itoa(n)), nil
}
