package console_test

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
)

// pointAt rests the mouse on an element, and returns where that is.
func (p page) pointAt(selector string) (x, y float64) {
	p.Helper()
	p.until(fmt.Sprintf(`window.box = document.querySelector(%q)?.getBoundingClientRect()`, selector))
	at, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]float64](`[box.x + box.width / 2, box.y + box.height / 2]`))
	p.must(err)
	p.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]))
	return at[0], at[1]
}

// withoutAlerts keeps a busy machine's warnings from shifting the page.
const withoutAlerts = `alerts.hidden = true`

func TestAClickCancelsOnlyWhatWasPointedAt(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "a", "b", "c")
	d.until(withoutAlerts)
	first := d.stage("a", 1)
	x, y := d.pointAt(`[data-do="cancel-order"]`)
	second := d.stage("b", 1)
	d.do(chromedp.MouseClickXY(x, y))
	d.shows("#moves", "1 aborted")
	if moves := d.moves(); !moves[0].Phase.Ended() || moves[1].Phase.Ended() {
		t.Fatalf("a click on order %d has left %v", first.Order, moves)
	}

	// The whole list shifts, as it does when an alert comes.
	third := d.stage("c", 1)
	button := func(m *apiv1.Move) string { return fmt.Sprintf(`[data-do="cancel-order"][data-on="%d"]`, m.Order) }
	x, y = d.pointAt(button(third))
	d.until(fmt.Sprintf("moves.style.paddingTop = `${box.y - document.querySelector(%q).getBoundingClientRect().y}px`", button(second)))
	d.do(chromedp.MouseClickXY(x, y))
	d.shows("#toast", "nothing was done")
	if moves := d.moves(); moves[1].Phase.Ended() || moves[2].Phase.Ended() {
		t.Errorf("a stray click has left %v", moves)
	}
}

func TestADoubleClickOnPausePauses(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.until(withoutAlerts)
	d.must(d.grid.Group(1)[0].Kill())
	m := ask(d, d.api.Order, moveOf("door", 1)).Moves[0]
	x, y := d.pointAt(`[data-do="pause"]`)
	d.do(chromedp.MouseClickXY(x, y))
	d.awaitPhase(m, "paused")
	d.until(`!(toast.textContent = "")`)
	d.do(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	if said, _ := chromedp.Run(d.ctx, chromedp.Evaluate[string](`toast.textContent`)); said != "" || !d.moves()[0].Paused {
		t.Fatalf("the second click has done something: %s", said)
	}
	d.shows("#moves .order", "1 paused")
	d.shows("#moves-count", "0 running · 0 queued · 1 paused")
	d.shows("#services .tag", "moving")
	d.do(chromedp.MouseClickXY(x, y))
	d.until(`!moves.textContent.includes("paused")`)
}

func (d desk) keepBusy(address string) {
	var calling sync.WaitGroup
	calling.Go(func() {
		for d.Context().Err() == nil {
			d.api.Call(d.Context(), connect.NewRequest(&apiv1.CallRequest{Address: address, Method: "greet", Body: []byte("Ann")}))
		}
	})
	d.Cleanup(calling.Wait)
}

func TestARankingThatIsHeldSaysSo(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "a", "b", "c")
	d.until(withoutAlerts)
	d.pointAt(`#services tr[data-on="c"]`)
	d.deployGreeters(d.api, "busy")
	d.keepBusy("busy")
	d.shows("#services", "held while you point")

	// A finger leaves the list hovered too, and must not hold it.
	d.until(`services.dispatchEvent(new PointerEvent("pointerdown", { pointerType: "touch", bubbles: true }))`)
	d.shows("#services:hover tbody tr", "busy")
}
