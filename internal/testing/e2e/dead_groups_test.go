//go:build slow

package e2e

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

func (u user) onEachReplica(group grid.GroupID, do func(*localgrid.Node) error) {
	u.Helper()
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	for _, n := range g.Group(group) {
		u.must(do(n))
	}
}

// The runbook's steps for a group that is gone, when it died between a move's commit and its takeover.
func TestAGroupThatDiesAsAServiceArrivesCanBeRetired(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits --group 0")
	u.run("deploy examples/counter --address other --group 1")
	u.run("call visits add 5")
	api := u.dialGrid().Grid()

	u.onEachReplica(1, func(n *localgrid.Node) error { return n.DelayFlushes(150 * time.Millisecond) })
	u.run("move visits --to 1 --no-wait")
	for at := uint32(0); at != 1; {
		where, err := api.Where(u.Context(), connect.NewRequest(&apiv1.WhereRequest{Address: "visits"}))
		u.must(err)
		at = where.Msg.Group
	}
	u.fault("kill", "1")
	if m := decoded[move](u, "moves 1"); m.Phase != "committed" {
		t.Skipf("the group died too late: the move is %s", m.Phase)
	}

	u.run("delete other --dead") // which takes 20 s, so the move has had time to end
	if _, stderr, err := u.try(nil, "delete visits --dead"); err != nil {
		_, cancel, _ := u.try(nil, "cancel 1")
		_, retire, _ := u.try(nil, "retire 1 --dead")
		u.Fatalf("the operator has no way on:\n%s%s%s", stderr, cancel, retire)
	}
	u.mentions("retire 1 --dead", "retired")
	u.waitUntil("the grid is healthy", u.healthy)
}

// Groups 1 and 2 are cut off. Group 1 is retired as dead, while group 2 still has the table in which it owns east.
// When both are back, group 2 sends an outcome by that table, and group 1 acknowledges it.
func TestAnOutcomeIsNotSwallowedByARetiredGroupThatComesBack(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 3 --port 0")
	u.run("deploy examples/bank --address east --group 1")
	u.run("deploy examples/bank --address west --group 2")
	for _, bank := range []string{"east", "west"} {
		u.contains(u.pipe("call "+bank+" deposit -", "ana 10"), "10")
	}
	cutOff := func(n *localgrid.Node) error { return n.Cut() }
	u.onEachReplica(2, cutOff)
	u.run("move east --to 0")
	u.onEachReplica(1, cutOff)
	if _, _, err := u.try(nil, "retire 1 --dead"); err != nil {
		return // refusing it while group 2 is behind is right too
	}

	// The links between the groups come back a moment before those to the registry.
	for _, group := range []grid.GroupID{1, 2} {
		u.onEachReplica(group, func(n *localgrid.Node) error { return n.Cut(grid.Registry) })
	}
	transfer := make(chan string, 1)
	go func() { transfer <- u.pipe("call east transfer - --timeout 170s", "ana 3 west ana") }()
	u.waitUntil("west has the money", func() bool { return u.pipe("call west balance ana", "") == "13" })
	time.Sleep(3 * time.Second)
	for _, group := range []grid.GroupID{1, 2} {
		u.onEachReplica(group, (*localgrid.Node).Heal)
	}
	u.waitUntil("the grid is healthy", u.healthy)

	select {
	case told := <-transfer:
		t.Log(told)
	case <-time.After(60 * time.Second):
		u.Fatalf("a minute after the grid was healthy, east still has no outcome of its call:\n%s", u.run("status 0"))
	}
}

// The runbook: "Import their latest exports under new addresses."
func TestAnImportIsNotPlacedOnAGroupThatIsDown(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy examples/counter --address a,b --group 0")
	u.run("deploy examples/counter --address visits --group 1")
	u.run("call visits add 5")
	u.run("export visits visits.export")
	u.fault("kill", "1")
	time.Sleep(15 * time.Second)
	u.fails("status --check", "1 is down")
	u.try(nil, "import visits.export --address restored --timeout 25s")
	u.isOn("restored", 0)
}

// "Deploy creates a service, and returns when it can be called."
func TestDeployingOnAGroupThatIsDownIsNoSuccess(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy examples/counter --address first --group 1")
	u.fault("kill", "1")
	u.run("deploy examples/counter --address beside --group 0")
	u.prints("call beside add 1", "1")
	u.fails("deploy examples/counter --address second --group 1 --timeout 30s")
}
