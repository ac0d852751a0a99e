//go:build slow

package e2e

import (
	"strings"
	"testing"

	"meridian/internal/grid"
	"meridian/internal/knownbug"
	"meridian/internal/localgrid"
)

func (u user) gateway(index int) *localgrid.Node {
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return g.Group(grid.Gateways)[index]
}

// retireOwnerOfVisits deletes a service of a dead group and retires the group, while gateway 1 is down. Then it ends every node at once.
func (u user) retireOwnerOfVisits() {
	u.run("up --detach --groups 2 --replicas 1 --gateways 2 --port 0")
	u.run("deploy examples/counter --address visits --group 1")
	u.prints("call visits add 5", "5")
	u.fault("kill", "1")
	u.must(u.gateway(1).Kill())
	u.waitUntil("visits is deleted", func() bool {
		u.try(nil, "delete visits --timeout 1s") // it is saved, though its owner can't confirm it
		return !strings.Contains(u.run("services"), "visits")
	})
	u.mentions("retire 1 --dead", "retired")
	for _, group := range []grid.GroupID{grid.Gateways, grid.Registry, 0} {
		u.onEachReplica(group, (*localgrid.Node).Kill)
	}
}

// expectNoStaleReply brings back the retired group and one gateway, and nobody who could tell them anything.
func (u user) expectNoStaleReply(gateway int, within string) {
	u.fault("restart", "1")
	u.must(u.gateway(gateway).Restart())
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	_, err = g.Leader(u.Context(), 1)
	u.must(err)
	u.waitUntil("the gateway has taken the call", func() bool {
		reply, stderr, err := u.try(nil, "call visits add 1 --timeout "+within)
		if err == nil {
			u.Fatalf("a deleted service has replied %s from a retired group", reply)
		}
		return !strings.Contains(stderr, "is not running")
	})
}

func TestARestartedGatewayRemembersThatAGroupIsRetired(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.retireOwnerOfVisits()
	u.expectNoStaleReply(0, "10s")
}

func TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L31", `a deleted service has replied 6 from a retired group`) {
		return
	}
	u := newUser(t)
	u.retireOwnerOfVisits()
	u.expectNoStaleReply(1, "1m")
}
