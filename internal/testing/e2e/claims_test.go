//go:build slow

package e2e

import "testing"

func TestACommandForAnotherGridLeavesTheLocalOneAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	before := u.manifest()
	for _, line := range []string{"token end-all --yes", "add-group", "replace gateway/0", "restart", "down"} {
		u.fails(line+" --endpoint https://127.0.0.1:1", "nothing was changed")
	}
	u.fails("add-group --hosts far", "takes no --hosts")
	u.fails("replace gateway/0 --host far", "takes no --host")
	u.run("status --token %s", before.Token)
	u.mentions("token end-all --yes --endpoint "+before.Gateways[0], "All tokens have ended")
	u.fails("status --token " + before.Token)
}

func TestRetiredNodesAreNotReportedAsRestarted(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("drain 1")
	u.run("retire 1")
	u.fails("restart 1/0", "retired")
	u.prints("restart", "Restarted 2 nodes.")
	u.mentions("up --detach", "1 group of 1")
}

// P160.
func TestAReplicaOfARetiredGroupIsNotReplaced(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("drain 1")
	u.run("retire 1")
	u.fails("replace 1/0", "group 1 has been retired, so it needs no replacement")
}

// P161.
func TestSteeringAnOrderThatHasEndedFails(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --address hits --group 0")
	u.run("move hits --to 1")
	for _, command := range []string{"pause", "resume", "pace --rate 1MiB"} {
		u.fails(command+" --order 1", "too late")
	}
}

// P163.
func TestStatusDoesNotGuessWhatOnlyTheRegistryKnows(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address hits")
	u.run("autopilot on")
	u.fault("kill", "registry")
	u.shows("status", "the moves and the autopilot are unknown")
}
