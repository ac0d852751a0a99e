// Clock replies with the time that its handler sees.
package main

import (
	"time"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"now": now}}) }
func main() {}

func now(c *sdk.Context, _ []byte) ([]byte, error) {
	return []byte(time.Unix(0, c.Now()).UTC().Format(time.RFC3339Nano)), nil
}
