# L816: a backup had a client's call, and lacked the one before it

**How it showed.** Clients added to one counter, waited for the reply, and added to another on another group. On 48 groups, the first backup had the second counter ahead. No fault was needed.

**The cause.** The cut's number travelled only between groups. A client that heard from a group which had cut could call one which hadn't.

**The fix.** A leader holds its answers from its cut until all groups have cut, for a bounded time. [A cut for clients](../a-cut-for-clients.md) has the design and its cost.

**The tests.** `sim`: `TestABackupIsOfOneMomentForAClientToo`, `TestAGroupThatDiesInACutStopsNoOther`.

**Found by** a model that tested backups and had written none of the code.
