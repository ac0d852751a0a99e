package console_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/internal/sandbox/guestbuild"
)

func TestALogIsFollowedAsPlainText(t *testing.T) {
	t.Parallel()
	p := openBrowser(t)
	g, api := p.startGrid(1)
	code, err := guestbuild.Dir(p.Context(), "../../testing/e2e/testdata/chatty")
	p.must(err)
	_, err = api.Deploy(p.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "chatty"}}}))
	p.must(err)
	p.do(chromedp.Navigate(g.Gateways()[0] + "/#token=" + g.Token()))
	p.click(`[data-do="log"]`)
	p.shows("#log", "It has printed nothing")
	_, err = api.Call(p.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "chatty", Method: "markup"}))
	p.must(err)
	p.shows("#log", "<img src=x> é")
	p.until(`!document.querySelector("#log img") && !/[\x1b\x9b\u202e]/.test(document.body.textContent)`)
	p.click(`[data-do="close-log"]`)
	p.until(`!document.body.textContent.includes("img src")`)
}
