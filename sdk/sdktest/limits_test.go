package sdktest

import (
	"fmt"
	"strings"
	"testing"

	"meridian/sdk"
)

// P1123.
func TestAHandlerThatRecoversFromABrokenLimitStillFails(t *testing.T) {
	g := New()
	g.Deploy("a", sdk.Service{Calls: sdk.Calls{
		"put": func(c *sdk.Context, key []byte) ([]byte, error) {
			defer func() { _ = recover() }()
			c.Put("before", nil)
			c.Put(string(key), nil)
			return nil, nil
		},
		"get": func(c *sdk.Context, _ []byte) ([]byte, error) {
			value, ok := c.Get("before")
			return fmt.Append(nil, value != nil, ok), nil
		},
	}})
	if _, err := g.Call("a", "put", strings.Repeat("k", maxKey+1)); err == nil || !strings.Contains(err.Error(), "trap: a key of") {
		t.Errorf("the call ended with %v", err)
	}
	missing, _ := g.Call("a", "get", "")
	g.Call("a", "put", "k")
	if empty, _ := g.Call("a", "get", ""); missing != "false false" || empty != "true true" {
		t.Errorf("whether the value is not nil, and is there: %s for a missing key, and %s for an empty value", missing, empty)
	}
}
