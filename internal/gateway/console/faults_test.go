package console_test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
)

// holds checks a condition once.
func (p page) holds(condition string) {
	p.Helper()
	if met, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean(("+condition+"))")); !met {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.Fatalf("not true: %s (%v)\n%.2000s", condition, err, text)
	}
}

func (d desk) signInToView() {
	d.signIn(d.grid.Gateways()[0], ask(d, d.api.IssueToken, &apiv1.IssueTokenRequest{Subject: "screen", Role: "view"}).Secret)
}

func orderOf(addresses []string, to uint32) *apiv1.OrderRequest {
	order := new(apiv1.OrderRequest)
	for _, address := range addresses {
		order.Moves = append(order.Moves, &apiv1.Placement{Address: address, Group: to})
	}
	return order
}

func TestAFinishedMoveForgetsTheWaitsOfItsStaging(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.until(`window.wait = "3.4s", window.alter = (url, text) => !url.endsWith("/SlowCalls") ? text :
		JSON.stringify({ calls: [{ wait, start: new Date().toISOString(), cause: "freeze", address: "door", shares: [] }] }), ` + alteredAnswers)
	d.stage("door", 1)
	d.shows("#move .slowest", "3.4 s")
	d.until(`wait = "0.044s"`)
	d.click(`[data-do="finish"]`)
	d.click("#apply")
	d.shows("#move .slowest", "44 ms")
}

func TestATokenThatOnlyLooksIsToldSoAndSeesATenantsMovePaused(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	ask(d, d.api.CreateTenant, &apiv1.CreateTenantRequest{Name: "acme"})
	d.deployGreeters(d.api, "acme:safe")
	d.signInToView()
	d.click(`.tile[data-on="0"]`)
	d.shows("#replicas", "leader")
	d.holds(`!document.querySelector("[data-do=drain], [data-do=autopilot]")`)
	d.click("#rebalance")
	d.shows("#plan", "has the role view, and can only look at a plan. To move services, sign in with the role operate")

	d.must(d.grid.Group(1)[0].Pause())
	ask(d, d.api.Steer, &apiv1.SteerRequest{Order: ask(d, d.api.Order, moveOf("acme:safe", 1)).Order, Paused: new(true)})
	d.shows("#moves-count", "0 running · 0 queued · 1 paused")
	d.must(d.grid.Group(1)[0].Resume())
}

func TestLongAddressesAreShownWhole(t *testing.T) {
	t.Parallel()
	long := []string{"customer-orders-eu-west-shard-0007", "customer-orders-us-east-shard-0007"}
	d := openDesk(t, long...)
	d.do(chromedp.EmulateViewport(1280, 800))
	d.move(long[0], 1)
	d.stage(long[1], 1)
	d.until(`innerWidth === 1280 && document.querySelectorAll("td.address").length === 4`)
	d.holds(`[...document.querySelectorAll("td.address")].every((cell) => cell.scrollWidth <= cell.clientWidth)`)
	d.holds(`moves.scrollWidth <= moves.clientWidth && services.scrollWidth <= services.clientWidth`)
}

func TestALogStandsStillWhileItIsScrolledUp(t *testing.T) {
	t.Parallel()
	d := openDesk(t)
	code, err := guestbuild.Dir(d.Context(), "../../testing/e2e/testdata/chatty")
	d.must(err)
	ask(d, d.api.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "chatty"}}})
	d.until(`window.printed = 0, window.alter = (url, text) => !url.endsWith("/Logs") ? text :
		JSON.stringify({ ...JSON.parse(text), lines: Array.from({ length: 400 }, () => ({ text: "line " + ++printed })) }), ` + alteredAnswers)
	d.click(`[data-do="log"]`)
	d.shows("#log", "only the last 1000 lines")
	d.until(`(window.lines = document.getElementById("log-lines")).scrollTop = 3000, window.from = printed,
		window.read = () => document.elementFromPoint(innerWidth / 2, innerHeight / 2).textContent, window.seen = read()`)
	d.until(`printed > from + 2000`)
	d.holds(`seen.startsWith("line ") && read() === seen && log.textContent.includes("Scroll to the end")`)
	d.until(`lines.scrollTop = lines.scrollHeight, +lines.lastChild.textContent.slice(5) > from + 2000`)
}

func TestEveryStagedMoveCanBeFinishedBehindALargeOrder(t *testing.T) {
	t.Parallel()
	all := numbered(250)
	d := openDesk(t, all...)
	staging := orderOf(all[:10], 1)
	staging.Stage = true
	staged := ask(d, d.api.Order, staging)
	d.must(d.grid.Group(2)[0].Pause()) // so that the later moves stay active
	ask(d, d.api.Steer, &apiv1.SteerRequest{Order: ask(d, d.api.Order, orderOf(all[10:], 2)).Order, Paused: new(true)})
	d.must(d.grid.Group(2)[0].Resume())
	d.do(chromedp.Reload())
	d.shows("#moves", "and 40 more")
	d.click(fmt.Sprintf(`[data-do="more-moves"][data-on="%d"]`, staged.Order))
	d.until(`document.querySelectorAll('[data-do="finish"]').length === 10`)
}

func TestARowCanBeChosenWhileASearchIsOnItsWay(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door", "gate")
	d.shows("#services", "gate")
	d.holds(`search.value = "do", search.dispatchEvent(new Event("input")), document.querySelector('#services tr[data-on="door"]').click(), true`)
	d.shows("#scope", "1 service found")
	d.holds(`chosen.textContent.includes("1 service chosen") && toast.textContent === ""`)
}

func TestTheFocusFollowsARow(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "a", "b")
	first := d.move("a", 1)
	focused := fmt.Sprintf(`document.activeElement.matches('#moves tr[data-on="%d"]')`, first.Id)
	d.until(`document.querySelector("#moves tr[data-on]").focus(), ` + focused)
	d.move("b", 1)
	d.holds(focused)

	d.until(`window.order = 1, window.alter = (url, text) => !url.endsWith("/Top") ? text :
		JSON.stringify({ services: JSON.parse(text).services?.sort((x, y) => order * x.address.localeCompare(y.address)) }), ` + alteredAnswers)
	d.until(`document.querySelector('#services tr[data-on="a"] + tr[data-on="b"]')`)
	d.until(`document.querySelector('#services tr[data-on="a"] input').focus(), order = -1`)
	d.until(`document.querySelector('#services tr[data-on="b"] + tr[data-on="a"]')`)
	d.holds(`document.activeElement.matches('#services tr[data-on="a"] input')`)
}

func TestAPinOutdatesARebalance(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.until(`window.planned = [{ address: "door", group: 1 }], window.alter = (url, text) =>
		url.endsWith("/Plan") ? JSON.stringify({ moves: planned, keepOthers: true }) : text, ` + alteredAnswers)
	d.click("#rebalance")
	d.shows("#plan", "door 0 → 1")
	ask(d, d.api.Pin, &apiv1.PinRequest{Addresses: []string{"door"}, Pinned: true})
	d.applyInVain()
	d.shows("#plan", "door has just been pinned") // this plan, unlike the grid's, has it still
	d.holds(`apply.disabled`)
}

func TestThePageRecoversFromAFailedSearchAndARetiredGroup(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	d.until(`search.value = "x".repeat(300), search.dispatchEvent(new Event("input"))`)
	d.shows("#scope", "The search has failed")
	d.shows("#services", "the limit is 256")
	d.click(`.tile[data-on="2"]`)
	d.shows("#scope", "Group 2")
	d.until(`window.told = "", new MutationObserver(() => (told += toast.textContent)).observe(toast, { childList: true }), true`)
	for _, command := range []string{"drain", "retire"} {
		if said, err := exec.CommandContext(d.Context(), gridtest.Binary(d), command, "2", "--dir", d.grid.Dir()).CombinedOutput(); err != nil {
			d.Fatalf("%v\n%s", err, said)
		}
	}
	d.until(`told.includes("Group 2 is no longer part of the grid") && scope.textContent === "Busiest services" &&
		services.textContent.includes("door") && !alerts.textContent.includes("out of date")`)
}

func TestAGroupIsDrainedAndOpenedAgain(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door", "gate")
	ask(d, d.api.Pin, &apiv1.PinRequest{Addresses: []string{"gate"}, Pinned: true})
	draining := func(group int) bool {
		return ask(d, d.api.Directory, new(apiv1.DirectoryRequest)).Groups[group].Draining
	}
	d.click(`.tile[data-on="0"]`)
	d.click(`[data-do="drain"]`)
	d.shows("#plan", "2 moves")
	if draining(0) {
		t.Fatal("a preview has closed the group")
	}
	d.move("door", 1)
	d.applyInVain()
	d.shows("#plan .lead", "1 move ")
	d.click("#apply")
	d.shows("#replicas", "It has none left")
	d.shows(`.tile[data-on="0"]`, "draining")

	d.click(`[data-do="undrain"]`)
	d.click("#apply")
	d.until(`!plan.open`)
	if draining(0) {
		t.Fatal("the group is still closed")
	}
	d.click(`[data-do="drain"]`) // which now has no moves
	d.click("#apply")
	d.shows(`.tile[data-on="0"]`, "draining")
}

func TestTheAutopilotIsSwitched(t *testing.T) {
	t.Parallel()
	d := openDesk(t, "door")
	for _, setting := range []string{"on", "off"} {
		d.click(fmt.Sprintf(`[data-do="autopilot"][data-on=%q]`, setting))
		d.shows("#plan", map[string]string{"on": "over 75% busy", "off": "no more moves"}[setting])
		d.shows("#apply:enabled", "Turn "+setting)
		d.click("#apply")
		d.shows("#totals", "Autopilot"+setting)
		if ask(d, d.api.GetAutopilot, new(apiv1.GetAutopilotRequest)).On != (setting == "on") {
			t.Fatalf("the autopilot is not %s", setting)
		}
	}
}
