// Outcomes counts the calls that begin, and gives replies that are late, costly or large.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls:    sdk.Calls{"begun": begun, "later": counted(later), "burn": counted(burn), "large": counted(large)},
		Timeouts: sdk.Timeouts{"due": func(*sdk.Context, sdk.Ticket, []byte) ([]byte, error) { return nil, nil }},
	})
}
func main() {}

func begun(c *sdk.Context, _ []byte) ([]byte, error) {
	count, _ := c.Get("begun")
	return count, nil
}

// counted makes a method of a function, which is given the number that the call's body holds.
func counted(f func(*sdk.Context, int) []byte) func(*sdk.Context, []byte) ([]byte, error) {
	return func(c *sdk.Context, body []byte) ([]byte, error) {
		count, _ := c.Get("begun")
		c.Put("begun", append(count, '.'))
		n, err := strconv.Atoi(string(body))
		return f(c, n), err
	}
}

func later(c *sdk.Context, seconds int) []byte {
	c.DeferUntil(c.Now()+int64(seconds)*1e9, "due", nil)
	return nil
}

func burn(_ *sdk.Context, steps int) []byte {
	x := uint64(1)
	for range steps {
		x = x*6364136223846793005 + x>>32
	}
	return []byte{byte(x)}
}

func large(_ *sdk.Context, bytes int) []byte { return make([]byte, bytes) }
