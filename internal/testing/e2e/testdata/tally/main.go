// Tally counts its calls, under a key that a test changes for each version. It refuses to count under any other.
package main

import (
	"errors"
	"fmt"

	"meridian/sdk"
)

const key = "VERSION"

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"count": count}, Migrations: sdk.Migrations{
		"rename": rename,
		"refuse": func(c *sdk.Context) error { rename(c); return errors.New("the data is not as expected") },
		"endless": func(c *sdk.Context) error {
			for {
				rename(c)
			}
		},
	}})
}

func main() {}

func count(c *sdk.Context, _ []byte) ([]byte, error) {
	for other := range c.Scan("", "") {
		if other != key {
			return nil, fmt.Errorf("%s has found the data of %s", key, other)
		}
	}
	marks, _ := c.Get(key)
	c.Put(key, append(marks, '|'))
	return fmt.Append(nil, key, " ", len(marks)+1), nil
}

func rename(c *sdk.Context) error {
	for old, marks := range c.Scan("", "") {
		c.Delete(old)
		c.Put(key, marks)
	}
	return nil
}
