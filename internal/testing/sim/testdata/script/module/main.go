package main

import (
	"meridian/internal/testing/sim/testdata/script/service"
	"meridian/sdk"
)

func init() { sdk.Serve(service.Script) }
func main() {}
