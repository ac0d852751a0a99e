package sdktest_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestARequestMeetsAGatewaysRules(t *testing.T) {
	secrets := map[string]string{"Authorization": "key"}
	for want, r := range map[string]sdk.Request{
		`1 a request can't have the method "connect"`: {URL: "https://pay/", Method: "connect"},
		`1 a request can't have the header "host"`:    {URL: "https://pay/", Headers: map[string]string{"host": "other"}},
		`1 a request can't have the header "a b"`:     {URL: "https://pay/", Secrets: map[string]string{"a b": "key"}},
		`1 the header "A" has a control character`:    {URL: "https://pay/", Headers: map[string]string{"A": "\x1b"}},
		`1 the secret "key" is sent only over https`:  {URL: "http://pay:443/", Secrets: secrets},
		"0 [secret] is wrong, [secret] is wrong":      {URL: "https://pay/", Secrets: secrets},
		"0 [secret]":                                  {URL: "http://localhost/", Secrets: secrets},
	} {
		var got string
		g := sdktest.New()
		g.SetSecret("key", "Bearer not-a-real-key", "pay:443", "localhost:80")
		quote := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			secret := r.Header.Get("Authorization")
			w.Header().Set("Note", strings.TrimPrefix(secret, "Bearer ")+" is wrong")
			fmt.Fprint(w, secret, " is wrong")
		})
		g.Allow("pay:443", quote)
		g.Allow("localhost:80", quote)
		g.Deploy("shop", sdk.Service{
			Calls: sdk.Calls{"pay": func(c *sdk.Context, _ []byte) ([]byte, error) { return nil, c.Fetch(r, "paid", nil) }},
			Outcomes: sdk.Outcomes{"paid": func(c *sdk.Context, o sdk.Outcome) error {
				got = fmt.Sprintf("%d %s, %s", o.Status, o.Body, c.Response().Headers["note"])
				return nil
			}},
		})
		if _, err := g.Call("shop", "pay", ""); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}
