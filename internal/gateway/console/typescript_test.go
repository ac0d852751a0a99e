package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/internal/sandbox/guestbuild"
)

// The same script runs in Node and, from another origin, in the browser.
func TestTheTypeScriptClientRunsEachCallOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("tsc"); err != nil {
		t.Skip("tsc is not on PATH")
	}
	p, dir := openBrowser(t), t.TempDir()
	build := `tsc -p ../../../client/typescript --outDir "$0" && cp ../../../client/typescript/package.json testdata/calls.js "$0"`
	if output, err := exec.Command("sh", "-c", build, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	g, api := p.startGrid(1)
	_, err := api.CreateTenant(t.Context(), connect.NewRequest(&apiv1.CreateTenantRequest{Name: "acme", Origins: &apiv1.Origins{Origins: []string{site.URL}}}))
	p.must(err)
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	p.must(err)
	_, err = api.Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "acme:node"}, {Address: "acme:page"}},
	}))
	p.must(err)
	run := func(address string) string {
		return fmt.Sprintf(`import("./calls.js").then((m) => m.run(%q, %q, %q))`, g.Gateways()[0], g.Token(), address)
	}
	const want = "1 2 3 4 5 6 7 8 9 10 11 12; reject rejected; refusal unknown_address; outcome_unknown timeout; 14; 15"

	node := exec.Command("node", "-e", run("acme:node")+".then((text) => process.stdout.write(text))")
	node.Dir = dir
	if got, err := node.Output(); string(got) != want {
		t.Errorf("Node got %q, %v", got, err)
	}
	p.do(chromedp.Navigate(site.URL))
	p.until(run("acme:page") + ".catch(String).then((text) => document.body.textContent = text)")
	p.shows("body", want)
}
