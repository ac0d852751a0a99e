// Spray sends large calls to "sink", which is slow to run them, and counts their outcomes.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"spray": spray, "take": take, "tally": tally}, Outcomes: sdk.Outcomes{"heard": heard}})
}
func main() {}

func add(c *sdk.Context, key string, n int) int {
	stored, _ := c.Get(key)
	old, _ := strconv.Atoi(string(stored))
	c.Put(key, []byte(strconv.Itoa(old+n)))
	return old + n
}

// spray makes calls of 64 KiB until one is refused, 32 at most.
func spray(c *sdk.Context, _ []byte) ([]byte, error) {
	body, sent := make([]byte, 64<<10), 0
	for sent < 32 && c.Call("sink", "take", body, "heard", nil) == nil {
		sent++
	}
	add(c, "open", sent)
	return []byte(strconv.Itoa(sent)), nil
}

var sum uint64

func take(*sdk.Context, []byte) ([]byte, error) {
	for range 1_000_000 {
		sum = sum*3 + 1
	}
	return nil, nil
}

func heard(c *sdk.Context, o sdk.Outcome) error {
	add(c, "open", -1)
	if o.Status != sdk.Replied {
		add(c, "rejected", 1)
	}
	return nil
}

// tally replies with the number of its calls that are "open", or that were "rejected".
func tally(c *sdk.Context, key []byte) ([]byte, error) {
	return []byte(strconv.Itoa(add(c, string(key), 0))), nil
}
