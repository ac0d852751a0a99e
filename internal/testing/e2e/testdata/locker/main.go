// Locker is a lock that frees itself by a timer.
package main

import (
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"lock": lock, "state": state}, Timers: sdk.Timers{"unlock": unlock}})
}
func main() {}

// lock locks until the duration in body has passed.
func lock(c *sdk.Context, body []byte) ([]byte, error) {
	d, err := time.ParseDuration(string(body))
	c.Put("state", []byte("locked"))
	c.SetTimer("lease", c.Now()+int64(d), "unlock", nil)
	return nil, err
}

func unlock(c *sdk.Context, _ []byte) error {
	c.Put("state", []byte("free"))
	return nil
}

func state(c *sdk.Context, _ []byte) ([]byte, error) {
	s, _ := c.Get("state")
	return s, nil
}
