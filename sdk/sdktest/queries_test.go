package sdktest_test

import (
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestAQueryReadsAndMayDoNoMore(t *testing.T) {
	set := func(c *sdk.Context, body []byte) ([]byte, error) { c.Put("k", body); return nil, nil }
	g := sdktest.New()
	g.DeployClass("box", sdk.Service{Calls: sdk.Calls{"set": set}, Queries: sdk.Queries{
		"get":  func(c *sdk.Context, _ []byte) ([]byte, error) { value, _ := c.Get("k"); return value, nil },
		"put":  set,
		"call": func(c *sdk.Context, _ []byte) ([]byte, error) { return nil, c.Send("box@b", "set", nil) },
	}})
	g.Call("box@a", "set", "x")
	for method, want := range map[string]string{
		"put": "a query can only read, and may not write", "call": "a query can only read, and may not call or fetch", "set": "unknown query set",
	} {
		if _, err := g.Query("box@a", method, "y"); err != sdktest.Reject(want) {
			t.Errorf("%s: %v", method, err)
		}
	}
	for address, want := range map[string]string{"box@a": "x", "box@b": ""} {
		if reply, err := g.Query(address, "get", ""); reply != want || err != nil {
			t.Errorf("%s has %q, %v", address, reply, err)
		}
	}
}
