// Notebook is a service for the tests of tenants. It tells who calls it, calls others, and uses up bytes and CPU on request.
package main

import (
	"meridian/sdk"
)

func main() {}

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"who": func(c *sdk.Context, _ []byte) ([]byte, error) {
				return []byte(c.CallerTenant() + "|" + c.CallerSubject() + "|" + c.Caller()), nil
			},
			"ask": func(c *sdk.Context, address []byte) ([]byte, error) {
				return nil, c.Call(string(address), "who", nil, "heard", []byte{byte(c.Defer())})
			},
			"send": func(c *sdk.Context, address []byte) ([]byte, error) { return nil, c.Send(string(address), "who", nil) },
			"put": func(c *sdk.Context, key []byte) ([]byte, error) {
				c.Put(string(key), make([]byte, 9998))
				return []byte("stored"), nil
			},
			"delete": func(c *sdk.Context, key []byte) ([]byte, error) {
				c.Delete(string(key))
				return []byte("deleted"), nil
			},
			"burn": func(c *sdk.Context, _ []byte) ([]byte, error) {
				for range 500_000 {
					c.Random()
				}
				return nil, nil
			},
		},
		Outcomes: sdk.Outcomes{"heard": func(c *sdk.Context, o sdk.Outcome) error {
			return c.ReplyTo(sdk.Ticket(o.Context[0]), []byte(c.CallerTenant()+" saw "+string(o.Body)))
		}},
	})
}
