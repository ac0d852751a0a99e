// Module is the witness as a WebAssembly service.
package main

import (
	"meridian/internal/promises/witness"
	"meridian/sdk"
)

func init() { sdk.Serve(witness.Service) }
func main() {}
