# P4308: a full table of sessions stalls the old sessions too

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** One token made about 116,500 sessions. Further ones waited out their timeouts, and an old session waited up to 10 s and was refused as `overloaded`.

**The cause.** A group says `OverShare` both when saved outcomes have no room, which soon passes, and when a new session has none, which lasts for minutes. If only one subject is calling, the router holds the call and backs away from the whole service.

**It is open.** No fix has been tried. The second case needs a status of its own, which the router refuses at once, with a true `Retry-After`. Gateways of the last release must understand it during a rollout.

**The test** is `TestANewSessionForWhichThereIsNoRoomIsRefusedAtOnce` in `sim`, which is expected to fail.
