// Filler is a service that stores what it is sent.
package main

import (
	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"put": put, "get": get}}) }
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
