// Stock is a class with an instance for each product of a shop. ../cart has one for each customer.
package main

import (
	"errors"
	"strconv"

	"meridian/sdk"
)

var service = sdk.Service{
	Calls:   sdk.Calls{"add": add, "take": take},
	Queries: sdk.Queries{"left": left},
}

func init() { sdk.Serve(service) }
func main() {}

// add takes a decimal number, and replies with how many are left.
func add(c *sdk.Context, body []byte) ([]byte, error) {
	n, err := strconv.ParseInt(string(body), 10, 32)
	if err != nil {
		return nil, err
	}
	return change(c, n)
}

func take(c *sdk.Context, _ []byte) ([]byte, error) { return change(c, -1) }

func left(c *sdk.Context, _ []byte) ([]byte, error) {
	if stored, ok := c.Get("left"); ok {
		return stored, nil
	}
	return []byte("0"), nil
}

func change(c *sdk.Context, by int64) ([]byte, error) {
	stored, _ := c.Get("left")
	left, _ := strconv.ParseInt(string(stored), 10, 64)
	if left+by < 0 {
		return nil, errors.New(c.Key() + " is sold out")
	}
	reply := strconv.AppendInt(nil, left+by, 10)
	c.Put("left", reply)
	return reply, nil
}
