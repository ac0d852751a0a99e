//go:build slow

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

func (u user) gateway(index int) *localgrid.Node {
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return g.Group(grid.Gateways)[index]
}

// through returns the flags for a command that uses only one gateway.
func (u user) through(gateway int) string {
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return " --endpoint " + g.Gateways()[gateway] + " --token " + g.Token()
}

// retireOwnerOfVisits deletes a service of a dead group and retires the group, while gateway 1 is down. Then it ends
// the gateways, the registry and group 0 at once.
func (u user) retireOwnerOfVisits(groups int) {
	u.run("up --detach --groups %d --replicas 1 --gateways 2 --port 0", groups)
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
	u.retireOwnerOfVisits(2)
	u.expectNoStaleReply(0, "10s")
}

// Gateway 1 and group 1 never stop. They are cut off together, so the others take the group for dead.
func TestAGatewayThatIsCutOffWithARetiredGroupIsNotAnsweredByIt(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --gateways 2 --port 0")
	u.run("deploy examples/counter --address visits --group 1")
	cutOff, other := u.through(1), u.through(0)
	u.prints("call visits add 5"+cutOff, "5")
	u.must(u.gateway(1).Cut(0, grid.Registry, grid.Gateways))
	u.must(u.gateway(0).Cut(1, grid.Gateways))
	u.onEachReplica(1, func(n *localgrid.Node) error { return n.Cut(0, grid.Registry) })
	u.waitUntil("visits is deleted", func() bool {
		u.try(nil, "delete visits --timeout 1s"+other)
		return !strings.Contains(u.run("services%s", other), "visits")
	})
	u.mentions("retire 1 --dead"+other, "retired")
	if reply, _, err := u.try(nil, "call visits add 1 --timeout 3s"+cutOff); err == nil {
		u.Fatalf("a deleted service has replied %s from a retired group", reply)
	}
}

// The registry stays down, and so groups 0 and 2 have to tell the gateway.
func TestAGatewayThatMissedARetirementCallsTheOtherGroupsWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.retireOwnerOfVisits(3)
	u.fault("restart", "0")
	u.expectNoStaleReply(1, "10s")
	u.waitUntil("the deleted service's heir rejects a call", func() bool {
		_, stderr, _ := u.try(nil, "call visits add 1 --timeout 5s")
		return strings.Contains(stderr, "deleted")
	})
}

func TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.retireOwnerOfVisits(2)
	u.expectNoStaleReply(1, "1m")
}

// Until the command returns, the group is still the owner to one gateway, and must not have an heir at the other.
// With four groups the first goes on getting leases from the rest.
func TestAServiceDoesNotReplyOnceItsHeirHasAnswered(t *testing.T) {
	t.Parallel()
	for groups, unreached := range map[int][]grid.GroupID{2: {0}, 4: nil} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups %d --replicas 1 --gateways 2 --port 0", groups)
			u.run("deploy examples/counter --address visits --group 1")
			cutOff, other := u.through(1), u.through(0)
			u.prints("call visits add 5"+cutOff, "5")
			u.must(u.gateway(0).Cut(1, grid.Gateways))
			u.onEachReplica(1, func(n *localgrid.Node) error { return n.Cut(0, 2, 3, grid.Registry) })
			u.waitUntil("visits is deleted", func() bool {
				u.try(nil, "delete visits --timeout 1s"+other)
				return !strings.Contains(u.run("services%s", other), "visits")
			})
			u.must(u.gateway(1).Cut(append(unreached, grid.Registry, grid.Gateways)...)) // its lease outlasts the watch on the group
			retired := make(chan error, 1)
			go func() {
				_, _, err := u.try(nil, "retire 1 --dead"+other)
				retired <- err
			}()
			u.waitUntil("the heir answers", func() bool {
				_, stderr, _ := u.try(nil, "call visits get --timeout 200ms"+other)
				return strings.Contains(stderr, "deleted") || strings.Contains(stderr, "expired")
			})
			if reply, _, err := u.try(nil, "call visits add 1 --timeout 2s"+cutOff); err == nil {
				t.Errorf("the service has replied %s after its heir", reply)
			}
			u.must(<-retired)
		})
	}
}

// Groups 1 and 2 are most of those that gateway 1 knows, so they could give it a lease.
func TestMostGroupsAreRetiredOnlyWhenEveryGatewayKnows(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 1 --gateways 2 --port 0")
	u.run("deploy examples/counter --address visits --group 1")
	u.prints("call visits add 5", "5")
	u.fault("kill", "1", "2")
	u.must(u.gateway(1).Kill())
	u.waitUntil("visits is deleted", func() bool {
		u.try(nil, "delete visits --timeout 1s")
		return !strings.Contains(u.run("services"), "visits")
	})
	u.waitUntil("the retirement is held up by the gateway", func() bool {
		_, err := u.dialGrid().Grid().RetireGroup(u.Context(), connect.NewRequest(u.deadRetirement(1)))
		if err == nil {
			u.Fatal("the group was retired, and a gateway doesn't know")
		}
		return strings.Contains(err.Error(), "every gateway must know")
	})
	u.fails("drain 1 --undo", "is being retired")
	u.must(u.gateway(1).Restart())
	u.mentions("retire 1 --dead"+u.through(0), "retired")
	for _, group := range []grid.GroupID{grid.Gateways, grid.Registry, 0} {
		u.onEachReplica(group, (*localgrid.Node).Kill)
	}
	u.fault("restart", "2")
	list := filepath.Join(u.gridDir(), "nodes", "gateway-1", topology.RetiredGroupsFile)
	var saved []grid.GroupID
	if u.must(topology.ReadSealed(list, &saved)); !slices.Contains(saved, 1) {
		t.Errorf("the group was retired, and the gateway has saved only %v", saved)
	}
	u.must(os.Remove(list)) // an old disk makes it forget
	u.expectNoStaleReply(1, "10s")
}

func (u *user) deadRetirement(group uint32) *apiv1.RetireGroupRequest {
	q, err := provision.SignRetirement(u.gridDir(), &apiv1.RetireGroupRequest{Group: group, Dead: true})
	u.must(err)
	return q
}

// The old machine may be running, cut off with the groups that are gone.
func TestAGatewayThatIsReplacedDuringARetirementDoesNotAnswerForTheOldOne(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 1 --gateways 2 --port 0")
	first, api := u.through(0), u.dialGrid().Grid()
	u.fault("kill", "1", "2")
	u.must(u.gateway(1).Kill())
	ended, retirement := make(chan error, 1), u.deadRetirement(1)
	go func() {
		_, err := api.RetireGroup(u.Context(), connect.NewRequest(retirement))
		ended <- err
	}()
	u.waitUntil("the group is condemned", func() bool { return strings.Contains(u.run("audit%s", first), "condemn-group") })
	u.run("replace gateway/1%s", first)
	if err := <-ended; err == nil {
		t.Error("the group was retired, and the old gateway doesn't know")
	}
	u.mentions("retire 1 --dead --erased"+first, "retired")
}

func TestAGatewayRestartsWithoutTheRegistryWhenTheFirstGroupsHaveGone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("add-group")
	u.run("drain 0")
	u.waitUntil("group 0 is retired", func() bool { _, _, err := u.try(nil, "retire 0"); return err == nil })
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 5", "5")
	u.onEachReplica(grid.Registry, (*localgrid.Node).Kill)
	u.must(u.gateway(0).Kill())
	u.must(u.gateway(0).Restart())
	u.waitUntil("a call is answered", func() bool { reply, _, _ := u.try(nil, "call visits get"); return strings.TrimSpace(reply) == "5" })
}

// Gateway 1 knows only groups whose tables lack the address: a retired one, or one that has yet to hear of a deploy on a later group.
func TestAGatewayThatKnowsOnlyOldGroupsDeniesNoAddress(t *testing.T) {
	t.Parallel()
	for name, retired := range map[string]bool{"retired": true, "behind": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups 1 --replicas 1 --gateways 2 --port 0")
			cutOff, other := u.through(1), u.through(0)
			u.fails("call visits get"+cutOff, "meridian services")
			u.must(u.gateway(1).Cut(1, grid.Registry, grid.Gateways))
			u.run("add-group%s", other)
			if retired {
				u.run("drain 0%s", other)
				u.waitUntil("group 0 is retired", func() bool { _, _, err := u.try(nil, "retire 0"+other); return err == nil })
			}
			u.onEachReplica(0, func(n *localgrid.Node) error {
				if err := n.Cut(1, grid.Registry); !retired { // a retired one may have heard, and stopped
					return err
				}
				return nil
			})
			u.waitUntil("visits answers", func() bool {
				u.try(nil, "deploy examples/counter --address visits --group 1 --timeout 5s"+other) // it fails while it waits for group 0
				_, _, err := u.try(nil, "call visits get"+other)
				return err == nil
			})
			if _, stderr, _ := u.try(nil, "call visits get --timeout 5s"+cutOff); strings.Contains(stderr, "meridian services") {
				u.Fatalf("a service that has answered is unknown: %s", stderr)
			}
			u.must(u.gateway(1).Heal())
			u.waitUntil("it answers through both gateways", func() bool { _, _, err := u.try(nil, "call visits get"+cutOff); return err == nil })
		})
	}
}

// A gateway with an old disk knows only group 0. With that one back, it would see just what it does when only the registry is down.
func TestTheLastOfTheFirstGroupsIsRetiredOnlyIfItIsErased(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("add-group")
	u.fault("kill", "0")
	u.fails("retire 0 --dead", "--erased")
	u.run("drain 0 --undo") // which is refused once it is condemned
	u.mentions("retire 0 --dead --erased", "retired")
}
