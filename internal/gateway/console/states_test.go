package console_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

func numbered(n int) (addresses []string) {
	for i := range n {
		addresses = append(addresses, fmt.Sprint("s-", i))
	}
	return addresses
}

func TestLongListsSayWhatTheyLeaveOut(t *testing.T) {
	t.Parallel()
	p := openBrowser(t)
	g, api := p.startGrid(2)
	p.deployGreeters(api, numbered(450)...)
	p.must(g.Group(1)[0].Kill())
	order := new(apiv1.OrderRequest)
	for _, address := range numbered(450) {
		order.Moves = append(order.Moves, &apiv1.Placement{Address: address, Group: 1})
	}
	_, err := api.Order(t.Context(), connect.NewRequest(order))
	p.must(err)
	p.do(chromedp.Navigate(g.Gateways()[0] + "/#token=" + g.Token()))
	p.shows("#moves", "and 250 more")
	p.must(g.Group(1)[0].Restart())
	p.until(`[...document.querySelector("#moves .order").textContent.matchAll(/(\d+) (?:done|aborted)/g)].length > 0 &&
		[...document.querySelector("#moves .order .quiet").textContent.matchAll(/(\d+) (?:done|aborted)/g)].reduce((n, m) => n + +m[1], 0) === 450`)
	p.until(`document.querySelector("#move .phase:is(.done, .aborted)")`)
	p.shows("#services", "Only the top 50")
}

func TestWhatIsUnknownIsNotShownAsEmpty(t *testing.T) {
	t.Parallel()
	p, g := openSmallGrid(t)
	p.until(`(services.matches = () => true)`) // the pointer is over the list
	p.must(g.Group(0)[0].Kill())
	p.shows("#services tbody", "no figures")
	p.until(`delete services.matches`)
	p.shows("#totals", "at least")
	p.until(`services.textContent === "No answer from group 0, so services are missing here."`)

	p.must(g.Group(grid.Gateways)[0].Pause())
	p.shows("#alerts", "slow to answer")
	p.must(g.Group(grid.Gateways)[0].Resume())
}

// lostReplies loses the answer to each order, while window.losing is set.
const lostReplies = `window.losing = true, window.fetch = ((fetch) => async (url, options) => {
	const response = await fetch(url, options);
	if (losing && options.body.includes('"key"')) throw new TypeError("no connection");
	return response;
})(window.fetch.bind(window))`

const clockAnHourAhead = `window.Date = ((Real) => class extends Real {
	constructor(at = Real.now() + 3600e3) { super(at); }
	static now() { return Real.now() + 3600e3; }
})(Date)`

func TestAnOrderFromAPhoneWithAWrongClockAndALostReply(t *testing.T) {
	t.Parallel()
	p, _ := openSmallGrid(t)
	p.do(chromedp.EmulateViewport(360, 740))
	p.until(`innerWidth === 360 && rebalance.getBoundingClientRect().right <= document.getElementById("groups-card").getBoundingClientRect().right`)
	p.until(clockAnHourAhead)
	p.until(lostReplies)
	p.click(`#services tr[data-on="door"]`)
	p.click("#preview")
	p.click("#apply")
	p.shows("#toast", "may or may not")
	p.until(`!(losing = false)`)
	p.click("#apply")
	p.until(`!plan.open && document.querySelectorAll("#moves .order").length === 1`)
	p.shows("#moves", "1 done")
	p.until(`document.querySelectorAll(".tile.healthy").length === 3`)
}

func TestATokenIsOfferedOnlyWhatItMayDo(t *testing.T) {
	t.Parallel()
	p := openBrowser(t)
	g, api := p.startGrid(2)
	_, err := api.CreateTenant(t.Context(), connect.NewRequest(&apiv1.CreateTenantRequest{Name: "acme"}))
	p.must(err)
	p.deployGreeters(api, "door", "acme:safe")
	_, err = api.Order(t.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "door", Group: 1}, {Address: "acme:safe", Group: 1}}}))
	p.must(err)
	for _, c := range []struct{ tenant, own, foreign string }{{"acme", "acme:safe", "door"}, {"", "door", "acme:safe"}} {
		issued, err := api.IssueToken(t.Context(), connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "screen", Role: "view", Tenant: c.tenant}))
		p.must(err)
		p.do(chromedp.Navigate(g.Gateways()[0] + "/#token=" + issued.Msg.Secret))
		p.shows("#services", c.own)
		p.shows("#move", c.own)
		p.shows("#moves", "1 done")
		p.until(fmt.Sprintf(`!document.querySelector("[data-do=back], [data-do=choose]") && !document.body.textContent.includes(%q)`, c.foreign))
	}
	p.click("#rebalance")
	p.shows("#plan", "busier than")
	p.until(`!document.querySelector("#apply, #plan .bad")`)
}
