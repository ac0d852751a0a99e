// Module is the witness as a WebAssembly service.
package main

import (
	"meridian/internal/testing/blackbox/testservice"
	"meridian/sdk"
)

func init() { sdk.Serve(testservice.Service) }
func main() {}
