// Slow counts its calls, and computes for as many steps as each call's body says.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"work": work, "unrolled": unrolled}}) }
func main() {}

var result uint64 // keeps the compiler from dropping the work

func work(c *sdk.Context, body []byte) ([]byte, error) {
	steps, err := strconv.Atoi(string(body))
	x := uint64(1)
	for range steps {
		x = x*6364136223846793005 + x>>32
	}
	return count(c, x), err
}

// unrolled is work for a third of the fuel. Millions of steps then fit with room to spare.
func unrolled(c *sdk.Context, body []byte) ([]byte, error) {
	steps, err := strconv.Atoi(string(body))
	x := uint64(1)
	for range steps / 8 {
		x = step(step(step(step(step(step(step(step(x))))))))
	}
	return count(c, x), err
}

func step(x uint64) uint64 { return x*6364136223846793005 + x>>32 }

func count(c *sdk.Context, x uint64) []byte {
	result = x
	stored, _ := c.Get("calls")
	calls, _ := strconv.Atoi(string(stored))
	reply := []byte(strconv.Itoa(calls + 1))
	c.Put("calls", reply)
	return reply
}
