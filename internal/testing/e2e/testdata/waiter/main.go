// Waiter calls the method of "keeper" that is named in an "ask", and remembers the last outcome. It never answers a "hold".
package main

import (
	"fmt"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"ask": ask, "hold": hold, "last": last}, Outcomes: sdk.Outcomes{"heard": heard}})
}
func main() {}

func ask(c *sdk.Context, method []byte) ([]byte, error) {
	return nil, c.Call("keeper", string(method), nil, "heard", method)
}

func hold(c *sdk.Context, _ []byte) ([]byte, error) {
	c.Defer()
	return nil, nil
}

func heard(c *sdk.Context, o sdk.Outcome) error {
	c.Put("last", fmt.Appendf(nil, "%s was answered with %s", o.Context, o.Body))
	return nil
}

func last(c *sdk.Context, _ []byte) ([]byte, error) {
	if outcome, ok := c.Get("last"); ok {
		return outcome, nil
	}
	return []byte("nothing"), nil
}
