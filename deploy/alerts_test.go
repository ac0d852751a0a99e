package deploy_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/slow"
)

// A drill is a grid that a real Prometheus watches. The bank east, on group 0, transfers to west, on group 1, all
// the time. The bank spare is there to be moved. The other groups are idle.
type drill struct {
	*testing.T
	grid       *localgrid.Grid
	api        apiv1connect.GridClient
	prometheus *prometheus
}

func TestTheAlertsPageForRealFailuresAndNothingElse(t *testing.T) {
	slow.Only(t)
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	t.Parallel()
	d := startDrill(t)
	d.step("moves and an election", ordinaryEvents)
	d.step("failures of groups and links", failGroupsAndLinks)
	d.step("the registry dies during a freeze", killTheRegistry)
	d.step("all gateways die", killTheGateways)
}

func ordinaryEvents(d drill) []string {
	leader := must(d.grid.Leader(d.Context(), 1))
	d.each((*localgrid.Node).Kill, leader)
	if c := d.status().Groups[1].Condition; c != apiv1.Condition_CONDITION_DEGRADED {
		d.Errorf("in an election, group 1 is %v", c)
	}
	d.each((*localgrid.Node).Restart, leader)
	// This lasts as long as it takes for a stall to be reported, and then to be paged for.
	for began := time.Now(); time.Since(began) < 5*time.Second+scaled(45*time.Second); {
		d.awaitMove(d.move("east", 2), apiv1.Phase_PHASE_DONE)
		d.awaitMove(d.move("east", 0), apiv1.Phase_PHASE_DONE)
	}
	return nil
}

// failGroupsAndLinks has its failures all at once, to save time. Each has pages of its own, so none hides another.
func failGroupsAndLinks(d drill) []string {
	group := d.grid.Group
	d.each((*localgrid.Node).Kill, group(2)...)
	d.each((*localgrid.Node).Kill, group(3)[:2]...)
	d.each((*localgrid.Node).Pause, group(4)...)
	d.each(cutFrom(1), group(0)...)
	d.each(cutFrom(0), group(grid.Gateways)[1])
	d.each(setClock(time.Hour), group(1)[:2]...)
	move := d.move("spare", 1)
	pages := d.awaitPages(
		"MeridianGroupDown 2", "MeridianGroupDown 3", "MeridianGroupDown 4", "MeridianGatewayCutOff",
		"MeridianStreamStuck 0", "MeridianStreamStuck 1", "MeridianMoveStuck 0", "MeridianMoveStuck 1")

	eventually(d.T, "there is a ticket for just the wrong clocks", func() (string, bool) {
		wrong := must(d.prometheus.query(`ALERTS{alertname="MeridianWrongClock", alertstate="firing"}`))
		return fmt.Sprint(wrong), len(wrong) == 2 && wrong[0]["group"] == "1" && wrong[1]["group"] == "1"
	})

	d.each(setClock(0), group(1)...)
	d.each((*localgrid.Node).Heal, d.grid.Nodes()...)
	d.each((*localgrid.Node).Resume, group(4)...)
	d.each((*localgrid.Node).Restart, group(3)...)
	d.awaitMove(move, apiv1.Phase_PHASE_DONE)
	must(d.api.RetireGroup(d.Context(), connect.NewRequest(must(provision.SignRetirement(d.grid.Dir(), &apiv1.RetireGroupRequest{Group: 2, Dead: true})))))
	return pages
}

func killTheRegistry(d drill) []string {
	registry, destination := d.grid.Group(grid.Registry), d.grid.Group(3)
	// The move waits at the first cut until its destination expects it, and then freezes at the second.
	for frozen := false; !frozen; {
		d.each(cutFrom(0), destination...)
		move := d.move("idle", 3)
		eventually(d.T, "the move is expected", func() (string, bool) {
			status := d.status()
			return status.String(), slices.ContainsFunc(status.Groups, func(g *apiv1.GroupStatus) bool { return g.Group == 3 && g.Load.GetArriving() > 0 })
		})
		d.each(cutFrom(grid.Registry), destination...)
		frozen = d.awaitMove(move, apiv1.Phase_PHASE_FROZEN) == apiv1.Phase_PHASE_FROZEN
	}
	d.each((*localgrid.Node).Kill, registry...)
	d.each((*localgrid.Node).Heal, destination...)
	pages := d.awaitPages("MeridianGroupDown registry", "MeridianCallsStalled 0")
	if lines := strings.Join(d.status().Stuck, "\n"); !strings.Contains(lines, "idle has been blocked") {
		d.Errorf("the status doesn't name the frozen service:\n%s", lines)
	}
	d.each((*localgrid.Node).Restart, registry...)
	return pages
}

func killTheGateways(d drill) []string {
	d.each((*localgrid.Node).Kill, d.grid.Group(grid.Gateways)...)
	pages := d.awaitPages("MeridianNoGateway")
	d.each((*localgrid.Node).Restart, d.grid.Group(grid.Gateways)...)
	return pages
}

func startDrill(t *testing.T) drill {
	g := gridtest.Start(t, localgrid.Options{Groups: 5, Replicas: 3, Gateways: 2})
	c := must(client.Dial(t.Context(), client.Config{Gateways: g.Gateways()[:1], Token: g.Token()}))
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: must(guestbuild.Dir(t.Context(), "../examples/bank"))}}
	for _, address := range []string{"east", "spare", "idle"} {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: address, Group: new(uint32(0))})
	}
	deploy.Services = append(deploy.Services, &apiv1.NewService{Address: "west", Group: new(uint32(1))})
	must(c.Grid().Deploy(t.Context(), connect.NewRequest(deploy)))
	must(c.Call(t.Context(), "east", "deposit", []byte("ana 1000000000")))
	must(c.Call(t.Context(), "west", "deposit", []byte("ana 1")))
	var calling sync.WaitGroup
	calling.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			c.Call(t.Context(), "east", "transfer", []byte("ana 1 west ana"))
		}
	})
	t.Cleanup(func() {
		calling.Wait()
		c.Close()
	})
	return drill{t, g, c.Grid(), startPrometheus(t, g)}
}

// step runs a part of the drill, which heals what it breaks and returns the pages that it was right to get. No other
// may have fired meanwhile, and afterwards the grid must be healthy and all pages resolved.
func (d drill) step(name string, run func(drill) []string) {
	passed := d.Run(name, func(t *testing.T) {
		d.T = t
		began := time.Now()
		expected := run(d)
		eventually(t, "the grid is healthy", func() (string, bool) {
			status, err := d.api.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
			return fmt.Sprint(status, err), err == nil && status.Msg.Condition == apiv1.Condition_CONDITION_HEALTHY
		})
		d.awaitPages()
		if fired := d.prometheus.pagesSince(began); !slices.Equal(fired, expected) {
			t.Errorf("%q have fired, not just %q", fired, expected)
		}
	})
	if !passed {
		d.FailNow()
	}
}

// awaitPages waits until just these are firing, and returns them in order.
func (d drill) awaitPages(want ...string) []string {
	d.Helper()
	slices.Sort(want)
	began := time.Now()
	eventually(d.T, fmt.Sprintf("the pages are %q", want), func() (string, bool) {
		firing := d.prometheus.pages()
		return fmt.Sprintf("%q", firing), slices.Equal(firing, want)
	})
	d.Logf("%q after %v", want, time.Since(began).Round(time.Second))
	return want
}

func (d drill) each(do func(*localgrid.Node) error, nodes ...*localgrid.Node) {
	d.Helper()
	for _, n := range nodes {
		if err := do(n); err != nil {
			d.Fatal(err)
		}
	}
}

func cutFrom(group grid.GroupID) func(*localgrid.Node) error {
	return func(n *localgrid.Node) error { return n.Cut(group) }
}

func setClock(offset time.Duration) func(*localgrid.Node) error {
	return func(n *localgrid.Node) error { return n.SetClock(offset) }
}

func (d drill) status() *apiv1.StatusResponse {
	return must(d.api.Status(d.Context(), connect.NewRequest(new(apiv1.StatusRequest)))).Msg
}

func (d drill) move(address string, to uint32) uint64 {
	d.Helper()
	order := must(d.api.Order(d.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address, Group: to}}}))).Msg
	if len(order.Moves) == 0 {
		d.Fatal(order.Refusals)
	}
	return order.Moves[0].Id
}

// awaitMove returns the move's phase, once that is the given one or a later one.
func (d drill) awaitMove(id uint64, atLeast apiv1.Phase) (phase apiv1.Phase) {
	d.Helper()
	eventually(d.T, fmt.Sprint("a move is ", atLeast.Word()), func() (string, bool) {
		m := must(d.api.ListMoves(d.Context(), connect.NewRequest(&apiv1.ListMovesRequest{Ids: []uint64{id}}))).Msg.Moves[0]
		phase = m.Phase
		return m.String(), phase >= atLeast
	})
	return phase
}

func TestTheRunbookHasEveryAlert(t *testing.T) {
	runbook := string(must(os.ReadFile("../docs/runbook.md")))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(must(os.ReadFile("alerts.yml")), -1) {
		if !strings.Contains(runbook, fmt.Sprintf("`%s`", alert[1])) {
			t.Errorf("the runbook doesn't say what to do about %s", alert[1])
		}
	}
}
