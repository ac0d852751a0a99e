// Slow counts its calls, and computes for as many steps as each call's body says.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"work": work}}) }
func main() {}

var result uint64 // keeps the compiler from dropping the work

func work(c *sdk.Context, body []byte) ([]byte, error) {
	steps, err := strconv.Atoi(string(body))
	x := uint64(1)
	for range steps {
		x = x*6364136223846793005 + x>>32
	}
	result = x
	stored, _ := c.Get("calls")
	calls, _ := strconv.Atoi(string(stored))
	reply := []byte(strconv.Itoa(calls + 1))
	c.Put("calls", reply)
	return reply, err
}
