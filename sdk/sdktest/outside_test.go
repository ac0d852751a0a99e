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

// P4326.
func TestARequestEndsAsOnAGrid(t *testing.T) {
	server := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/flushed":
			w.(http.Flusher).Flush()
			fallthrough
		case "/aborted":
			panic(http.ErrAbortHandler)
		case "/short":
			w.Header().Set("Content-Length", "100")
		case "/headers":
			w.Header().Set("Long", strings.Repeat("y", 20_000))
		}
		fmt.Fprint(w, len(r.Header["Authorization"]))
	})
	for _, c := range []struct {
		sdk.Request
		status sdk.Status
		body   string
	}{
		{sdk.Request{URL: "/", Headers: map[string]string{"Authorization": "own"}, Secrets: map[string]string{"Authorization": "key"}}, sdk.Replied, "2"},
		{sdk.Request{URL: "/?name=Ann Lee"}, sdk.Rejected, "has a space"},
		{sdk.Request{URL: "/aborted"}, sdk.Lost, "closed"},
		{sdk.Request{URL: "/flushed"}, sdk.NoReply, "broken off"},
		{sdk.Request{URL: "/short"}, sdk.NoReply, "broken off"},
		{sdk.Request{URL: "/headers"}, sdk.NoReply, "too large"},
		{sdk.Request{URL: "/short", Method: "HEAD"}, sdk.Replied, ""},
	} {
		var got sdk.Outcome
		c.URL = "https://pay" + c.URL
		g := sdktest.New()
		g.SetSecret("key", "Bearer not-a-real-key", "pay:443")
		g.Allow("pay:443", server)
		g.Deploy("shop", sdk.Service{
			Calls:    sdk.Calls{"pay": func(ctx *sdk.Context, _ []byte) ([]byte, error) { return nil, ctx.Fetch(c.Request, "paid", nil) }},
			Outcomes: sdk.Outcomes{"paid": func(_ *sdk.Context, o sdk.Outcome) error { got = o; return nil }},
		})
		if _, err := g.Call("shop", "pay", ""); err != nil || got.Status != c.status || !strings.Contains(string(got.Body), c.body) || c.body == "" && len(got.Body) > 0 {
			t.Errorf("%s %s: got %d %q, %v", c.Method, c.URL, got.Status, got.Body, err)
		}
	}
}
