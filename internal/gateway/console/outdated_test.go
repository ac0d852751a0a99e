package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// A desk is a page, and another operator who uses the API meanwhile.
type desk struct {
	page
	grid *localgrid.Grid
	api  apiv1connect.GridClient
}

// openDesk signs in to a grid of three groups, with these services on group 0.
func openDesk(t *testing.T, services ...string) desk {
	d := desk{page: openBrowser(t)}
	d.grid, d.api = d.startGrid(3)
	d.deployGreeters(d.api, services...)
	d.signIn(d.grid.Gateways()[0], d.grid.Token())
	return d
}

func (d desk) signIn(address, token string) {
	d.do(chromedp.Navigate(address + "/#token=" + token))
	d.until(`document.querySelectorAll(".tile.healthy").length === 3`)
}

func ask[Q, A any](d desk, procedure func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), q *Q) *A {
	d.Helper()
	response, err := procedure(d.Context(), connect.NewRequest(q))
	d.must(err)
	return response.Msg
}

func moveOf(address string, to uint32) *apiv1.OrderRequest {
	return &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address, Group: to}}}
}

func (d desk) awaitPhase(m *apiv1.Move, phase string) *apiv1.Move {
	d.Helper()
	d.shows(fmt.Sprintf(`#moves tr[data-on="%d"] .phase`, m.Id), phase)
	return m
}

func (d desk) move(address string, to uint32) *apiv1.Move {
	return d.awaitPhase(ask(d, d.api.Order, moveOf(address, to)).Moves[0], "done")
}

func (d desk) stage(address string, to uint32) *apiv1.Move {
	order := moveOf(address, to)
	order.Stage = true
	return d.awaitPhase(ask(d, d.api.Order, order).Moves[0], "staged")
}

func (d desk) cancel(m *apiv1.Move) { ask(d, d.api.Cancel, &apiv1.CancelRequest{Ids: []uint64{m.Id}}) }

func (d desk) moves() []*apiv1.Move {
	return ask(d, d.api.ListMoves, new(apiv1.ListMovesRequest)).Moves
}

func (d desk) preview(services ...string) {
	for _, address := range services {
		d.click(fmt.Sprintf(`#services tr[data-on=%q]`, address))
	}
	d.click("#preview")
}

// applyInVain presses the dialog's button, which must order nothing.
func (d desk) applyInVain() {
	d.Helper()
	before := len(d.moves())
	d.click("#apply")
	d.until(`!plan.open || plan.textContent.includes("outdated")`)
	if after := d.moves(); len(after) != before {
		d.Fatalf("an outdated preview has ordered %v", after[before:])
	}
	d.until(`plan.open`)
}

func TestAnOutdatedPreviewOrdersNothing(t *testing.T) {
	t.Parallel()
	openDesk(t, "big", "idle").outdatePreviews()
}

func (d desk) outdatePreviews() {
	// A service that was refused has become free to move.
	d.must(d.grid.Group(1)[0].Pause())
	stuck := ask(d, d.api.Order, moveOf("big", 1)).Moves[0]
	ask(d, d.api.Steer, &apiv1.SteerRequest{Order: stuck.Order, Paused: new(true)})
	d.preview("big", "idle")
	d.chooseDestination(2)
	d.shows("#plan", "big is refused")
	d.shows("#apply", "Move 1 service")
	d.cancel(stuck)
	d.must(d.grid.Group(1)[0].Resume())
	d.applyInVain()
	d.shows("#apply", "Move 2 services")
	d.click("#apply")
	d.shows("#moves", "2 done")

	// The same, on the way back.
	d.must(d.grid.Group(1)[0].Pause())
	stuck = ask(d, d.api.Order, moveOf("big", 1)).Moves[0]
	ask(d, d.api.Steer, &apiv1.SteerRequest{Order: stuck.Order, Paused: new(true)})
	d.click(`[data-do="back"]`)
	d.shows("#plan", "big is refused")
	d.cancel(stuck)
	d.must(d.grid.Group(1)[0].Resume())
	d.applyInVain()
	d.click(`[data-do="close-plan"]`)

	// A staged move has been cancelled.
	staged := d.stage("big", 0)
	d.click(`[data-do="finish"]`)
	d.shows("#plan", "big 2 → 0")
	d.cancel(staged)
	d.applyInVain()
	d.shows("#plan", "no longer staged")
	d.until(`apply.disabled`)
	d.click(`[data-do="close-plan"]`)

	// A service has moved elsewhere.
	d.preview("idle")
	d.chooseDestination(1)
	d.shows("#plan", "idle 2 → 1")
	d.move("idle", 0)
	d.applyInVain()
	d.shows("#plan", "idle 0 → 1")
}

// The proxy takes turns between the gateways, and doesn't know when one is down.
func TestTheConsoleWorksThroughAProxyWithTLSAndTwoGateways(t *testing.T) {
	t.Parallel()
	var gateways []*url.URL
	var requests atomic.Uint64
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.SetURL(gateways[requests.Add(1)%2]); r.Out.Host = r.In.Host },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	d := desk{page: page{T: t}}
	d.grid, d.api = d.startGridOf(localgrid.Options{Groups: 3, Replicas: 1, Gateways: 2})
	for _, address := range d.grid.Gateways() {
		parsed, err := url.Parse(address)
		d.must(err)
		gateways = append(gateways, parsed)
	}
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	d.page = openBrowser(t, trusting(proxy.Certificate()))
	d.deployGreeters(d.api, "big", "idle")
	d.signIn(proxy.URL, d.grid.Token())
	d.outdatePreviews()
	d.click("#apply")
	d.until(`!plan.open`)

	d.must(d.grid.Group(grid.Gateways)[1].Kill())
	d.shows("#alerts", "HTTP 502")
}

func TestAPlanBeginsWhereAServiceIsNow(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	ask(d, d.api.Drain, &apiv1.DrainRequest{Group: 2})
	d.shows(`.tile[data-on="2"]`, "draining")
	d.click(`#services tr[data-on="door"]`)
	d.move("door", 1)
	d.click("#preview")
	d.shows("#plan", "door 1 → 0")
}

func TestAPreviewSaysWhatBecomesOfEachService(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.stage("door", 1)
	d.preview("door")
	d.chooseDestination(2)
	d.shows("#plan", "drops the staged copy of door on group 1")
	d.chooseDestination(0)
	d.shows("#plan", "door is on group 0 already")
	d.shows("#services .tag", "staged")
}
