// Counter is a service that keeps one number.
package main

import (
	"strconv"

	"meridian/sdk"
)

var service = sdk.Service{Calls: sdk.Calls{"add": add, "get": get}}

func init() { sdk.Serve(service) }
func main() {}

// add adds the decimal number in body, and replies with the total.
func add(c *sdk.Context, body []byte) ([]byte, error) {
	n, err := strconv.ParseInt(string(body), 10, 64)
	if err != nil {
		return nil, err
	}
	stored, _ := get(c, nil)
	total, _ := strconv.ParseInt(string(stored), 10, 64)
	if (total+n > total) != (n > 0) {
		return nil, strconv.ErrRange
	}
	reply := strconv.AppendInt(c.Buffer(20), total+n, 10)
	c.Put("total", reply)
	return reply, nil
}

// get replies with the total.
func get(c *sdk.Context, _ []byte) ([]byte, error) {
	if total, ok := c.Get("total"); ok {
		return total, nil
	}
	return []byte("0"), nil
}
