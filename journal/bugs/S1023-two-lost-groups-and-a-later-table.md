# S1023: two lost groups couldn't be revived once the table had changed

**How it showed.** After one deploy elsewhere, each `revive` was refused: the other group "has yet to hear of the latest table".

**The cause.** That check passes over a silent group only once it is condemned, and neither could be condemned before it had passed.

**The fix** ([`admin/groups.go`](../../internal/gateway/admin/groups.go)). A revival leaves a silent group to the wait that follows the condemnation. That ends when the group has heard, behind all rows, or is condemned too.

**What it costs.** `revive --yes` now condemns its group, for good, while another is only down. It ends once that one is back.

**The test.** `TestTwoLostGroupsAreRevived` now has such a deploy.

**Found by** a model that attacked the fixes of revivals and had written none of the code, on real processes.
