// Reader has queries that behave, and some that don't.
package main

import (
	"errors"
	"fmt"
	"strconv"

	"meridian/sdk"
)

const slots = 200

type handler = func(*sdk.Context, []byte) ([]byte, error)

func trying(f func(c *sdk.Context)) handler {
	return func(c *sdk.Context, _ []byte) ([]byte, error) { f(c); return nil, nil }
}

var hoard [][]byte

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{"bump": bump},
		Queries: sdk.Queries{
			"count": count,
			"echo": func(c *sdk.Context, body []byte) ([]byte, error) {
				return fmt.Appendf(nil, "%s %s %s", c.Self(), c.CallerTenant(), body), nil
			},
			"now":     func(c *sdk.Context, _ []byte) ([]byte, error) { return strconv.AppendInt(nil, c.Now(), 10), nil },
			"put":     trying(func(c *sdk.Context) { c.Put("k", nil) }),
			"call":    trying(func(c *sdk.Context) { c.Send(c.Self(), "bump", nil) }),
			"timer":   trying(func(c *sdk.Context) { c.SetTimer("t", 0, "t", nil) }),
			"defer":   trying(func(c *sdk.Context) { c.Defer() }),
			"destroy": trying(func(c *sdk.Context) { c.Destroy() }),
			"panic":   trying(func(*sdk.Context) { panic("secret words") }),
			"loop": trying(func(*sdk.Context) {
				for {
				}
			}),
			"hoard": trying(func(*sdk.Context) {
				for {
					hoard = append(hoard, make([]byte, 32<<20))
				}
			}),
		},
		Migrations: sdk.Migrations{"bump": func(c *sdk.Context) error { _, err := bump(c, nil); return err }},
	})
}

// bump raises the number that all slots hold.
func bump(c *sdk.Context, _ []byte) ([]byte, error) {
	stored, _ := c.Get("0")
	n, _ := strconv.Atoi(string(stored))
	next := []byte(strconv.Itoa(n + 1))
	for i := range slots {
		c.Put(strconv.Itoa(i), next)
	}
	return next, nil
}

// count reads them all, which takes long enough for entries to be applied meanwhile.
func count(c *sdk.Context, _ []byte) ([]byte, error) {
	first, ok := c.Get("0")
	if !ok {
		return []byte("0"), nil
	}
	for key, value := range c.Scan("", "") {
		if string(value) != string(first) {
			return nil, errors.New("slot " + key + " is from another state")
		}
	}
	return first, nil
}

func main() {}
