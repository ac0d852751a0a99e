# S1652: behind proxies, a dead gateway kept changes from an unready one

**Found by** a model that attacked the clients' fixes and had written none of the code, on real processes. No release had it.

**How it showed.** After a power cut, the groups waited for `trust-disks`, so the one gateway that lived was not ready. For 60 s the command got only 502 from the other's proxy.

**The cause.** An unready gateway passes, and had its turn after all the others. A 502 leaves a change in doubt, so each try ended before that turn.

**The fix** (`client/failures.go`). A client remembers each gateway's last failure for a minute. A change goes first to those that have gone longest without one.
A gateway that has passed comes before any that has left two requests in a row unanswered.

**What it costs.** If such a gateway comes back within that minute, one try of a change may still go to one that is cut off.

**The tests.** `TestAChangeFindsAnUnreadyGatewayAmongDeadOnes` and `TestAChangeReturnsToAGatewayThatWasDead`, in `client`.
