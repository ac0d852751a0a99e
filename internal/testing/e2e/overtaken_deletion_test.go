//go:build slow

package e2e

import (
	"fmt"
	"testing"
)

// L5341. The first command is held just after it has saved its file. The service then changes, and changes back.
func TestADeletionIsRefusedAfterAnExportLaterThanItsOwn(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --groups 1 --replicas 1 --port 0 --detach")
	u.run("deploy examples/counter --address account")
	u.prints("call account add 100", "100")
	finish := u.heldAt("Where", "delete account --export account.export")
	u.post("/v1/call/account/add", "-30")
	u.prints("call account get", "70")
	u.run("export account account.export")
	u.prints("call account add 30", "100")
	u.contains(fmt.Sprint(finish()), "has overtaken", "The service goes on")
	u.prints("call account get", "100")
	u.mentions("delete account --export account.export", "is deleted")
}
