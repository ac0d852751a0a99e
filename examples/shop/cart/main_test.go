package main

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestCarts(t *testing.T) {
	left := map[string]int{"tea": 3}
	grid := sdktest.New()
	grid.DeployClass("cart", service)
	grid.DeployClass("stock", sdk.Service{Calls: sdk.Calls{
		"take": func(c *sdk.Context, _ []byte) ([]byte, error) {
			if left[c.Key()] == 0 {
				return nil, errors.New("sold out")
			}
			left[c.Key()]--
			return nil, nil
		},
		"add": func(c *sdk.Context, body []byte) ([]byte, error) {
			n, err := strconv.Atoi(string(body))
			left[c.Key()] += n
			return nil, err
		},
	}})
	for _, step := range []struct{ address, method, body, want string }{
		{"cart@alice", "add", "tea", "1 tea"},
		{"cart@bob", "add", "tea", "1 tea"},
		{"cart@alice", "add", "tea", "2 tea"},
		{"cart@alice", "add", "tea", "sold out"},
		{"cart@alice", "checkout", "", "alice bought: 2 tea"},
		{"cart@alice", "list", "", "empty"},
		{"cart@bob", "list", "", "1 tea"},
	} {
		if got, err := grid.Call(step.address, step.method, step.body); got != step.want {
			t.Errorf("%s %s: got %q (%v), want %q", step.address, step.method, got, err, step.want)
		}
	}
	if carts := grid.Instances("cart"); !slices.Equal(carts, []string{"bob"}) {
		t.Errorf("the carts are %v", carts)
	}
	if grid.Advance(keptFor); left["tea"] != 1 || len(grid.Instances("cart"))+len(grid.Failures) > 0 {
		t.Errorf("after a month the stock is %v, the carts are %v, and the failures %v", left, grid.Instances("cart"), grid.Failures)
	}
}
