//go:build slow

package e2e

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/provision"
)

// S807: the old machine still runs, and the new one never starts.
func TestAReplacedReplicaIsNotCounted(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.mayStop("0/2")
	replica := &apiv1.Replica{Group: "0", Index: 1, Address: "127.0.0.1:1", Generation: 2}
	plan, err := provision.Open(u.gridDir())
	u.must(err)
	replica.Signature, err = plan.Sign(fmt.Appendf(nil, "Meridian: generation 2 of node 0/1 is at %s", replica.Address))
	u.must(err)
	_, err = u.dialGrid().Grid().SetReplica(u.Context(), connect.NewRequest(&apiv1.SetReplicaRequest{Replica: replica}))
	u.must(err)
	u.fails("can-stop 0/2", "group 0 would be without")
}
