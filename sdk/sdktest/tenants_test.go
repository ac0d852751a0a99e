package sdktest_test

import (
	"errors"
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestAHandlerLearnsItsCallerAndOthersAreKeptOut(t *testing.T) {
	service := sdk.Service{Calls: sdk.Calls{
		"note": func(c *sdk.Context, _ []byte) ([]byte, error) {
			c.Put("last", []byte(c.CallerTenant()+"|"+c.CallerSubject()+"|"+c.Caller()))
			return nil, nil
		},
		"relay": func(c *sdk.Context, to []byte) ([]byte, error) { return nil, c.Send(string(to), "note", nil) },
	}}
	g := sdktest.New()
	g.CreateTenant("acme")
	g.CreateTenant("zeta")
	for _, address := range []string{"acme:a", "zeta:z", "cart:1"} {
		g.Deploy(address, service)
	}
	try := func(c sdktest.Client, address, method, want string) {
		t.Helper()
		_, err := c.Call(address, method, "acme:a")
		got, _ := g.Stored("acme:a", "last")
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s.%s: %q, want %q", address, method, got, want)
		}
	}
	zeta := g.As("zeta", "bob")
	try(g.As("acme", "urn:ann"), "acme:a", "note", "acme|urn:ann|")
	try(zeta, "acme:a", "note", "unknown address")
	try(zeta, "zeta:z", "relay", "unknown address")
	g.Open("acme:a", "zeta")
	try(zeta, "acme:a", "note", "zeta|bob|")
	try(zeta, "zeta:z", "relay", "zeta||zeta:z")
	if _, err := g.Call("acme:a", "note", ""); !errors.Is(err, sdk.ErrUnknownAddress) {
		t.Errorf("a token of no tenant: %v", err)
	}
	g.OpenToAll("acme:a")
	try(g.As("", "old"), "cart:1", "relay", "||cart:1")
}

// P1822.
func TestAPanicsWordsStayWithinItsTenant(t *testing.T) {
	g := sdktest.New()
	g.CreateTenant("acme")
	g.Deploy("acme:a", sdk.Service{Calls: sdk.Calls{"buy": func(*sdk.Context, []byte) ([]byte, error) { panic("sold out") }}})
	g.OpenToAll("acme:a")
	for tenant, want := range map[string]string{"acme": "trap: panic: sold out", "zeta": "trap: unreachable", "": "trap: unreachable"} {
		if _, err := g.As(tenant, "ann").Call("acme:a", "buy", ""); err == nil || err.Error() != want {
			t.Errorf("a client of %q: %v, want %s", tenant, err, want)
		}
	}
}
