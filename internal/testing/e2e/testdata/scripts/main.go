// Scripts runs the script that each call names.
package main

import (
	"encoding/binary"
	"errors"

	"meridian/internal/testing/e2e/scripted"
	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"run": run}}) }
func main() {}

func run(c *sdk.Context, body []byte) ([]byte, error) {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(body[8*i:]) }
	digest, fail := scripted.Run(c, scripted.Shape{Keys: word(0), ValueBytes: word(1)}, word(2))
	if fail && word(2)%8 == 0 {
		panic("as asked")
	} else if fail {
		return nil, errors.New("as asked")
	}
	return binary.LittleEndian.AppendUint64(nil, digest), nil
}
