// Spinner uses all the fuel of every call.
package main

import "meridian/sdk"

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"spin": spin}}) }
func main() {}

func spin(*sdk.Context, []byte) ([]byte, error) {
	for {
	}
}
