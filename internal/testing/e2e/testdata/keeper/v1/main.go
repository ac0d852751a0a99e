// Keeper stores one text. Its second version keeps that under another key, and has a migration.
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
				c.Put("old", text)
				c.SetTimer("end", c.Now()+1e15, "end", nil)
				return nil, nil
			},
			"get": func(c *sdk.Context, _ []byte) ([]byte, error) {
				if text, ok := c.Get("old"); ok {
					return text, nil
				}
				return nil, errors.New(c.Self() + " has nothing")
			},
			"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
		},
	})
}

func main() {}
