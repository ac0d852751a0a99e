// A service that answers with a name, which a test writes into its module.
package main

import "meridian/sdk"

// own is a variable, so that its bytes lie in the module's data and not in its code.
var own = "#nameless#"

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"name": name}}) }
func main() {}

func name(*sdk.Context, []byte) ([]byte, error) { return []byte(own), nil }
