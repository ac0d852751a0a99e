// Toiler computes for tens of milliseconds, or forgets to reply.
package main

import (
	"encoding/binary"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"toil": toil, "forget": forget}}) }
func main() {}

func toil(*sdk.Context, []byte) ([]byte, error) {
	x := uint64(1)
	for i := range uint64(1e6) {
		x = x*x%(i|1) + i
	}
	return binary.BigEndian.AppendUint64(nil, x), nil
}

func forget(c *sdk.Context, _ []byte) ([]byte, error) {
	c.Defer()
	return nil, nil
}
