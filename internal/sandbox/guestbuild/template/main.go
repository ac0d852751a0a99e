// This is a Meridian service. Test it with "go test", and run it with "meridian deploy . --address greeter".
package main

import (
	"errors"

	"meridian/sdk"
)

var service = sdk.Service{Calls: sdk.Calls{"greet": greet}}

func init() { sdk.Serve(service) }
func main() {}

// greet remembers whom it has met. Only the store outlasts a call: variables are reset after each.
func greet(c *sdk.Context, name []byte) ([]byte, error) {
	if len(name) == 0 {
		return nil, errors.New("give a name")
	}
	if _, met := c.Get(string(name)); met {
		return append([]byte("welcome back, "), name...), nil
	}
	c.Put(string(name), nil)
	return append([]byte("hello, "), name...), nil
}
