package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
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

func TestACheckoutAsksAgainUntilItKnowsWhetherItHasPaid(t *testing.T) {
	payments = "https://pay.example/charges"
	defer func() { payments = "" }()
	grid := sdktest.New()
	grid.DeployClass("cart", service)
	grid.DeployClass("stock", sdk.Service{Calls: sdk.Calls{"take": func(*sdk.Context, []byte) ([]byte, error) { return nil, nil }}})
	expect := func(method, body, want string) {
		t.Helper()
		if got, err := grid.Call("cart@alice", method, body); !strings.HasPrefix(got, want) || got == "" && fmt.Sprint(err) != errPaying.Error() {
			t.Fatalf("%s: got %q (%v), want %q", method, got, err, want)
		}
	}
	expect("add", "tea", "1 tea")
	expect("checkout", "", "not paid: requests to pay.example:443 are not allowed")

	var keys []string
	grid.SetSecret("payments", "Bearer sesame", "pay.example:443")
	grid.Allow("pay.example:443", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if keys = append(keys, r.Header.Get("Idempotency-Key")); len(keys) == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	expect("checkout", "", "the payment has yet to be confirmed")
	expect("add", "tea", "")
	expect("checkout", "", "")
	if grid.Advance(askAgain); len(keys) != 2 || keys[0] != keys[1] || len(grid.Instances("cart"))+len(grid.Failures) > 0 {
		t.Errorf("the server has had the keys %v, the carts are %v, and the failures %v", keys, grid.Instances("cart"), grid.Failures)
	}
}
