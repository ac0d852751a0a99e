// Filler is a service that stores what it is sent.
package main

import (
	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"put": put, "get": get, "gather": gather}, Outcomes: sdk.Outcomes{"keep": keep}})
}
func main() {}

// put stores its body under a key that is made of the body's first 8 bytes.
func put(c *sdk.Context, body []byte) ([]byte, error) {
	c.Put(string(body[:8]), body)
	return nil, nil
}

func get(c *sdk.Context, key []byte) ([]byte, error) {
	value, _ := c.Get(string(key))
	return value, nil
}

// gather asks the service "far" for a key 400 times, and keeps each reply.
func gather(c *sdk.Context, key []byte) ([]byte, error) {
	for range 400 {
		if err := c.Call("far", "get", key, "keep", nil); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func keep(c *sdk.Context, o sdk.Outcome) error {
	c.Put("kept", o.Body)
	return nil
}
