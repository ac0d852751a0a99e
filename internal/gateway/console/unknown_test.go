package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
)

func TestALogThatCannotBeReadIsNotShownAsEmpty(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.move("door", 1)
	d.until(`window.logButton = document.querySelector('[data-do="log"]')?.cloneNode()`) // its row will go
	d.must(d.grid.Group(1)[0].Pause())
	d.until(`!document.body.appendChild(logButton).click()`)
	d.until(`(window.lied ||= log.textContent.includes("printed nothing")) || log.textContent.includes("can't be read now")`)
	if lied, _ := chromedp.Run(d.ctx, chromedp.Evaluate[bool](`lied`)); lied {
		t.Error("the log is shown as empty")
	}
	d.must(d.grid.Group(1)[0].Resume())
	d.shows("#log", "It has printed nothing")
}

func TestAPreviewSaysThatItsSourceIsDown(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.click(`#services tr[data-on="door"]`)
	d.must(d.grid.Group(0)[0].Kill())
	d.click("#preview")
	d.shows("#plan .lead", "size unknown")
	d.shows("#plan .warn", "group 0 doesn't answer")
	d.shows("#plan tbody", "0 B → unknown")
}

func TestATokenIsToldThatTenantsServicesAreLeftOut(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	ask(d, d.api.CreateTenant, &apiv1.CreateTenantRequest{Name: "acme"})
	d.deployGreeters(d.api, "acme:safe")
	d.keepBusy("acme:safe")
	d.signIn(d.grid.Gateways()[0], ask(d, d.api.IssueToken, &apiv1.IssueTokenRequest{Subject: "screen", Role: "view"}).Secret)
	d.shows("#services-card", "Tenants' services are left out")
	// Any load is to count as hot.
	d.until(`window.fetch = ((fetch) => (url, options) => fetch(url, url.endsWith("/Plan") ? { ...options, body: '{"rebalance":{"hot":1e-9}}' } : options))(window.fetch.bind(window))`)
	d.until(`!/ 0 calls/.test(document.querySelector('.tile[data-on="0"]').textContent)`)
	d.click("#rebalance")
	d.shows("#plan", "it has other tenants' services")
}

// alteredAnswers passes the text of each answer through window.alter.
const alteredAnswers = `window.fetch = ((fetch) => async (url, options) => {
	const response = await fetch(url, options);
	return new Response(alter(url, await response.text()), response);
})(window.fetch.bind(window))`

func TestAnAnswerThatBreaksOffIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.do(chromedp.EmulateViewport(360, 740))
	d.shows("#scope", "Busiest")
	d.until(`innerWidth === 360 && scope.scrollWidth <= scope.clientWidth`)
	d.preview("door")
	d.shows("#plan", "1 move")
	d.until(`window.alter = (url, text) => url.endsWith("/Order") ? text.slice(0, 5) : text, ` + alteredAnswers)
	d.click("#apply")
	d.shows("#plan[open]", "may or may not")
	d.shows("#toast:popover-open", "may or may not")
}

func TestALeaderIsNotBehindAFollowerThatAnsweredLater(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.until(`window.alter = (url, text) => {
		const answer = JSON.parse(text);
		if (url.endsWith("/Status")) for (const g of answer.groups) {
			g.replicas = [["leader", 100], ["follower", 107], ["follower", 90]].map(([role, applied], index) => ({ index, role, applied, ready: true }));
		}
		return JSON.stringify(answer);
	}, ` + alteredAnswers)
	d.click(`.tile[data-on="0"]`)
	d.shows("#replicas", "0 leaderat 1001 followerat 1072 follower10 behind")
}
