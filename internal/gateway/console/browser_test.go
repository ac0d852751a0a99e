package console_test

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/browser"
)

// waitLimit only keeps a broken test from hanging.
const waitLimit = 2 * time.Minute

func TestMain(m *testing.M) { gridtest.Main(m) }

func TestAnOperatorMovesServicesInABrowser(t *testing.T) {
	p := openBrowser(t)
	g, api := startGrid(t)

	p.do(chromedp.Navigate(g.Gateways()[0]))
	p.do(chromedp.SendKeys("#token", "wrong\r"))
	p.shows("#sign-in-error", "token")
	p.until(slowRefusals)
	p.do(chromedp.SendKeys("#token", "wrong again\r"))
	p.until(`refusals.length > 0`)
	p.do(chromedp.Navigate(g.Gateways()[0] + "/#token=" + g.Token()))
	p.until(`location.hash === "" && !refusals.forEach((deliver) => deliver()) && (refusals.open = true)`)
	p.shows("#totals", "30,001")
	p.until(`document.querySelectorAll(".tile.healthy").length === 2`)

	p.click(`.tile[data-on="0"]`)
	p.shows("#replicas", "leader")
	p.shows("#replicas", "Waiting messages")
	p.click(`#services tr[data-on="busy"]`)
	p.do(chromedp.SendKeys("#search", "cart-2999"))
	p.shows("#scope", "11 services found")
	p.click(`#services tr[data-on="cart-29998"]`)
	p.shows("#chosen", "2 services chosen")

	p.click("#preview")
	p.shows("#plan", "2 moves")
	p.shows("#plan", "busy 0 → 1")
	p.click("#apply")
	p.shows("#moves", "2 done")
	p.click(`#moves td[title="busy"]`)
	p.shows("#move .title", "busy")
	p.shows("#move .receipt", "Digest")
	p.until(`document.querySelector("#move .slowest")`)
	p.until(`document.querySelectorAll("#move .wait").length > 0 && document.querySelectorAll("#move .band").length > 0`)
	if at, err := api.Where(t.Context(), connect.NewRequest(&apiv1.WhereRequest{Address: "busy"})); err != nil || at.Msg.Group != 1 {
		t.Fatalf("busy is at %v, %v", at, err)
	}

	p.click(`[data-do="measure"][data-on="refused"]`)
	p.shows("#services", "Refused/s")

	// With its destination dead, a move stays where it can be cancelled.
	p.must(g.Group(0)[0].Kill())
	p.shows(`.tile.down`, "down")
	p.shows("#alerts .bad", "group 0")
	p.shows("#totals .bad", "down")
	p.click(`[data-do="back"]`)
	p.click("#apply")
	p.click(`[data-do="pause"]`)
	p.shows("#moves", "paused")
	p.click(`[data-do="cancel-order"]`)
	p.shows("#moves", "2 aborted")

	// The page never builds HTML from text. If it ever does, the browser must refuse.
	p.until(`(() => { try { document.body.innerHTML = "<img src=x>"; } catch { return true; } })()`)
}

// slowRefusals holds back the gateway's refusals of a token, so that they can arrive after the next sign-in.
const slowRefusals = `window.refusals = [], window.fetch = ((fetch) => async (...request) => {
	const response = await fetch(...request);
	if (response.status === 401 && !refusals.open) await new Promise((deliver) => refusals.push(deliver));
	return response;
})(window.fetch.bind(window))`

// startGrid returns a grid with 30,000 idle services and, on group 0, a busy one.
func startGrid(t *testing.T) (*localgrid.Grid, apiv1connect.GridClient) {
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
	if err != nil {
		t.Fatal(err)
	}
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "busy", Group: new(uint32(0))}}}
	for i := range 30_000 {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: fmt.Sprint("cart-", i), Group: new(uint32(i % 2))})
	}
	if _, err := c.Grid().Deploy(t.Context(), connect.NewRequest(deploy)); err != nil {
		t.Fatal(err)
	}
	var calling sync.WaitGroup
	calling.Go(func() {
		for t.Context().Err() == nil {
			c.Call(t.Context(), "busy", "add", []byte("1"))
		}
	})
	t.Cleanup(func() {
		calling.Wait()
		c.Close()
	})
	return g, c.Grid()
}

type page struct {
	*testing.T
	ctx context.Context
}

// trusting has the browser accept one certificate of the test's own.
func trusting(c *x509.Certificate) chromedp.ExecAllocatorOption {
	key := sha256.Sum256(c.RawSubjectPublicKeyInfo)
	return chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:]))
}

func openBrowser(t *testing.T, more ...chromedp.ExecAllocatorOption) page {
	return page{t, browser.Open(t, more...).Ctx}
}

func (p page) tab() browser.Page { return browser.Page{T: p.T, Ctx: p.ctx} }

func (p page) must(err error)                           { p.Helper(); p.tab().Must(err) }
func (p page) do(action chromedp.Action[chromedp.Void]) { p.Helper(); p.tab().Do(action) }
func (p page) until(condition string)                   { p.Helper(); p.tab().Until(condition) }
func (p page) shows(selector, text string)              { p.Helper(); p.tab().Shows(selector, text) }
func (p page) click(selector string)                    { p.Helper(); p.tab().Click(selector) }
