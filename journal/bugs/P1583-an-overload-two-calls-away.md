# P1583: an overload that is two calls away may refuse nothing early

Open.

**Found by** a model that listed the manual's limits as bugs.

**How it shows.** Clients flood a service through two others, and the second of those also has calls that lead elsewhere. No client's call is refused. Calls wait for up to 10 s, and handlers then get `ErrNoRoom`.

**The cause.** Only a client's own call can be undone. Its group can't tell which calls the second service will pass on.

**Options.** These were only reasoned. To refuse all calls to that service would break D55. To learn where each method leads would change what a group saves, and not help if one method does both.

**The test.** `TestAFloodIsRefusedThoughAServiceOnItsWayHasOtherCallsToo`, in `sim`, is expected to fail. It passes without the other calls.
