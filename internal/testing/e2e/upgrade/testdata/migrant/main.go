// Migrant has a counter, which its migration doubles.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"get": func(c *sdk.Context, key []byte) ([]byte, error) { return change(c, string(key), 1, 0), nil },
			"add": func(c *sdk.Context, key []byte) ([]byte, error) { return change(c, string(key), 1, 1), nil },
		},
		Migrations: sdk.Migrations{"double": func(c *sdk.Context) error {
			change(c, "calls", 2, 0)
			return nil
		}},
	})
}

func main() {}

func change(c *sdk.Context, key string, times, plus int) []byte {
	stored, _ := c.Get(key)
	n, _ := strconv.Atoi(string(stored))
	next := []byte(strconv.Itoa(n*times + plus))
	c.Put(key, next)
	return next
}
