// Lottery replies to "draw" with a number from each source of chance.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"draw": draw}}) }
func main() {}

func draw(c *sdk.Context, _ []byte) ([]byte, error) {
	var b [8]byte
	_, err := rand.Read(b[:])
	return fmt.Append(nil, c.Random(), binary.LittleEndian.Uint64(b[:])), err
}
