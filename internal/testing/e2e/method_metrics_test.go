//go:build slow

package e2e

import (
	"strings"
	"testing"
)

func TestNamedServicesHaveMetricsForEachMethod(t *testing.T) {
	t.Parallel()
	u := newReaderUser(t)
	u.run("tenant create acme")
	operator, tenant := u.manifest().Token, u.run("token create ann --role deploy --tenant acme")
	u.run("deploy ./reader --address one,two")
	u.run("deploy ./reader --class acme:box --partitions 2 --token %s", tenant)
	for line, reason := range map[string]string{
		"add nobody": "no service", "add one nobody": "no service", "add acme:box@a": "name its class", "add acme:box#0": "name its class",
		"remove nobody": "has no metrics", "add" + strings.Repeat(" one", 33): "at most 32", "add acme:box --token " + tenant: "operate",
	} {
		u.fails("metrics "+line, reason)
	}
	u.mentions("metrics list", "No service")
	u.run("metrics add one acme:box")
	u.mentions("metrics add one", "acme:box, one.")
	scrape := func(token string) string { _, page := u.request("GET", "/metrics", token); return page }
	u.waitUntil("the gateway counts", func() bool {
		u.run("query one now")
		return strings.Contains(scrape(operator), `method="now"`)
	})

	c := u.dialWith(operator)
	for i := range 3 { // by each door
		_, callErr := c.Call(t.Context(), "one", "bump", nil)
		_, queryErr := c.Query(t.Context(), "one", "count", nil)
		u.must(callErr)
		u.must(queryErr)
		u.post("/v1/call/one/bump", "")
		u.post("/v1/query/one/panic", "")
		u.run("call acme:box@%d bump --token %s", i, tenant)
		u.run("call two bump")
		u.run("move one --to %d", 1-decoded[place](u, "where one").Group)
	}
	u.follow(c, "one", "").Close()
	page, own := scrape(operator), `meridian_method_calls_total{method="bump",service="acme:box",type="call"} 3`+"\n"
	u.contains(page, own,
		`meridian_method_calls_total{method="bump",service="one",type="call"} 6`+"\n",
		`meridian_method_seconds_count{method="bump",service="one",type="call"} 6`+"\n",
		`meridian_method_errors_total{kind="reject",method="bump",service="one",type="call"} 0`,
		`meridian_method_calls_total{method="count",service="one",type="query"} 3`+"\n",
		`meridian_method_errors_total{kind="reject",method="panic",service="one",type="query"} 3`+"\n")
	if strings.Contains(page, `service="two"`) || strings.Contains(page, `meridian_method_seconds_sum{method="bump",service="one",type="call"} 0`+"\n") {
		t.Errorf("a service that is not named is counted, or no time is:\n%s", page)
	}
	if strings.Contains(page, `method="$`) { // P2801
		t.Errorf("the gateway's own reads are counted:\n%s", page)
	}
	if page = scrape(tenant); !strings.Contains(page, own) || strings.Contains(page, `service="one"`) {
		t.Errorf("the tenant is shown:\n%s", page)
	}
	if page = scrape(u.run("token create bob --role view")); strings.Contains(page, "acme:box") {
		t.Errorf("a token with no tenant is shown:\n%s", page)
	}

	u.run("metrics remove one")
	u.mentions("metrics remove one", "method: acme:box.")
	u.waitUntil("its series are gone", func() bool { return !strings.Contains(scrape(operator), `service="one"`) })
	u.run("down")
	u.run("up --detach --port 0")
	u.mentions("metrics add two", "acme:box, two.")
	u.run("delete two")
	u.mentions("metrics list", "method: acme:box.")
}
