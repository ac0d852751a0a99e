package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
)

func TestAPageCallsAServiceOnlyFromAnOriginThatItsTenantAllows(t *testing.T) {
	t.Parallel()
	p := openBrowser(t)
	site := func() string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>a shop") }))
		t.Cleanup(server.Close)
		return server.URL
	}
	shop, stranger := site(), site()
	g, api := p.startGrid(1)
	for tenant, origin := range map[string]string{"acme": shop, "zeta": stranger} {
		_, err := api.CreateTenant(t.Context(), connect.NewRequest(&apiv1.CreateTenantRequest{Name: tenant, Origins: &apiv1.Origins{Origins: []string{origin}}}))
		p.must(err)
	}
	p.deployGreeters(api, "acme:door", "door")
	issued, err := api.IssueToken(t.Context(), connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "page", Role: "call", Tenant: "acme", Service: "acme:door"}))
	p.must(err)

	// The page keeps calling, since a gateway learns of origins a moment after the registry.
	gets := func(address, token, want string) {
		t.Helper()
		p.until(fmt.Sprintf(`(window.got ??= {}), fetch(%q, {
			method: "POST", body: "Ann", headers: { Authorization: "Bearer %s", "Meridian-Call": crypto.randomUUID() + "/1/" + Date.now() },
		}).then(async (r) => [r.status, r.headers.get("Meridian-Group"), await r.text()].join(" "), () => "blocked").then((text) => got[%[3]q] = text),
		got[%[3]q]?.startsWith(%[4]q)`, g.Gateways()[0]+"/v1/call/"+address+"/greet", token, address+token, want))
	}
	p.do(chromedp.Navigate(shop))
	gets("acme:door", issued.Msg.Secret, "200 0 ")
	gets("acme%3Adoor", issued.Msg.Secret, "200 0 ")
	gets("acme:door", "wrong", "401 ")
	gets("door", g.Token(), "blocked")
	p.do(chromedp.Navigate(stranger))
	gets("zeta:none", g.Token(), "404 ")
	gets("acme:door", issued.Msg.Secret, "blocked")
}
