package console_test

import (
	"fmt"
	"os"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func (p page) startGrid(groups int) (*localgrid.Grid, apiv1connect.GridClient) {
	return p.startGridOf(localgrid.Options{Groups: groups, Replicas: 1})
}

func (p page) startGridOf(options localgrid.Options) (*localgrid.Grid, apiv1connect.GridClient) {
	g := gridtest.StartWarm(p.T, options)
	c, err := client.Dial(p.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
	p.must(err)
	p.Cleanup(func() { c.Close() })
	return g, c.Grid()
}

// deployGreeters puts them on group 0.
func (p page) deployGreeters(api apiv1connect.GridClient, addresses ...string) {
	code, err := os.ReadFile("../../../examples/c-greeter/greeter.wasm")
	p.must(err)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}
	for _, address := range addresses {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: address, Group: new(uint32(0))})
	}
	_, err = api.Deploy(p.Context(), connect.NewRequest(deploy))
	p.must(err)
}

// openSmallGrid signs in to a grid of three groups, whose only service is "door".
func openSmallGrid(t *testing.T) (page, *localgrid.Grid) {
	p := openBrowser(t)
	g, api := p.startGrid(3)
	p.deployGreeters(api, "door")
	p.do(chromedp.Navigate(g.Gateways()[0] + "/#token=" + g.Token()))
	p.until(`document.querySelectorAll(".tile.healthy").length === 3`)
	p.shows("#services", "door")
	return p, g
}

// steeredPreviews fails the page's dry runs, or holds their answers back, as window.previews says.
const steeredPreviews = `window.held = [], window.fetch = ((fetch) => async (url, options) => {
	const how = options.body.includes("dryRun") && window.previews;
	if (how === "fail") throw new TypeError("no connection");
	const response = await fetch(url, options);
	if (how === "hold") await new Promise((deliver) => held.push(deliver));
	return response;
})(window.fetch.bind(window))`

func (p page) chooseDestination(group int) {
	p.Helper()
	p.until(fmt.Sprintf(`(destination.value = "%d", destination.value && destination.dispatchEvent(new Event("change", { bubbles: true })))`, group))
}

func TestTheMoveDialogOrdersOnlyWhatItShows(t *testing.T) {
	t.Parallel()
	p, g := openSmallGrid(t)
	p.until(steeredPreviews)
	p.click(`#services tr[data-on="door"]`)
	p.click("#preview")
	p.until(`(destination.value = "spread")`)
	for _, group := range []int{2, 1, 2} {
		p.chooseDestination(group)
		p.shows("#plan", fmt.Sprint("door 0 → ", group))
	}
	p.click(`[data-do="close-plan"]`)
	p.click("#preview")
	p.until(`destination.value === "spread"`)

	p.chooseDestination(0)
	p.shows("#apply:enabled", "Keep in place")

	p.until(`window.previews = "fail"`)
	p.chooseDestination(1)
	p.shows("#plan", "doesn't answer")
	p.shows("#apply:disabled", "Move")

	p.until(`window.previews = "hold"`)
	p.chooseDestination(1)
	p.until(`held.length === 1 && (window.previews = "pass")`)
	p.chooseDestination(2)
	p.shows("#plan", "door 0 → 2")
	p.until(`!held[0]()`)

	p.must(g.Group(2)[0].Kill())
	p.shows(".tile.down", "down")
	p.until(`destination.value === "2"`)
	p.must(g.Group(2)[0].Restart())
	p.click("#apply")
	p.shows("#moves", "0 → 2")
}

func TestSigningOutLeavesNothingOnThePage(t *testing.T) {
	t.Parallel()
	p, _ := openSmallGrid(t)
	p.click(`[data-do="sign-out"]`)
	p.do(chromedp.SendKeys("#token", "€\r"))
	p.shows("#sign-in-error", "not a token")
	p.until(`document.getElementById("console").hidden && !document.body.textContent.includes("door")`)
}
