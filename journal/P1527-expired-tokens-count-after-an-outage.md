# P1527: after an outage, expired tokens still count (open)

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** After the registry had been down for 100 s, a tenant's 1,250th token of 2 s was refused, though the others had expired.

**The cause.** The registry can't tell its own outage from a jump of the clocks. So for 12 to 24 hours it keeps each token for that much longer.

**Why it is open.** Two ways were thought through, and neither was built.

- *Count by the wall time, and keep the records.* One tenant could then fill the whole list.
- *Forget by the wall time.* If the clocks were ahead after all, those tokens become valid again. They are no longer listed, so revoking their parent would miss them. A thief can fill the list on purpose.

**The test.** `TestTokensThatExpireAfterAnOutageLeaveRoomForMore`, in `registry`, is expected to fail.
