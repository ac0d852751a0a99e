// Keeper is ../v1 with another key, and a migration to that.
package main

import (
	"errors"
	"fmt"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"set": func(c *sdk.Context, text []byte) ([]byte, error) {
				fmt.Println("set", string(text))
				c.Put("new", text)
				c.SetTimer("end", c.Now()+1e15, "end", nil)
				return nil, nil
			},
			"get": func(c *sdk.Context, _ []byte) ([]byte, error) {
				if text, ok := c.Get("new"); ok {
					return text, nil
				}
				return nil, errors.New(c.Self() + " has nothing")
			},
			"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
		},
		Migrations: sdk.Migrations{"rename": func(c *sdk.Context) error {
			text, _ := c.Get("old")
			c.Delete("old")
			c.Put("new", append(text, " migrated"...))
			return nil
		}},
	})
}

func main() {}
