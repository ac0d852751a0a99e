//go:build slow

package e2e

import (
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

// P1100.
func TestOnlyADeletionThatSucceedsDropsAStagedCopy(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy ./examples/counter --address visits --group 0")
	u.run("call visits add 1")
	u.run("move visits --to 1 --stage")
	outdated := &apiv1.DeleteRequest{Exported: &apiv1.Exported{Address: "visits", Digest: 7}}
	if _, err := u.dialGrid().Grid().Delete(t.Context(), connect.NewRequest(outdated)); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Fatal(err)
	}
	u.shows("status", "1 move staged")
	u.run("delete visits --export visits.export")
	u.fails("call visits get", "deleted")
	u.mentions("moves", "the service is being deleted")
}
