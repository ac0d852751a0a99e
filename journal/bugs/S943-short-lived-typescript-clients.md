# S943: short-lived TypeScript clients left their service `busy`

**Found by** a model that tested the clients and had written none of the code.

**The cause.** A client acknowledged its last reply only if that had 16 KiB or more. About 9,000 clients in 5 minutes, with 15,000 bytes each, filled what a service keeps.

**The fix.** It does so from 512 bytes, as a gateway does for the sessions that it lends. Acknowledgements [have their own rate](S941-a-doubt-never-ended-at-a-low-rate.md).

**The cost.** One more request after each such reply that no call follows within 250 ms. A Node program waits for that before it exits.

**The test.** `TestTheTypeScriptClientAgainstAModel/shortLived`, in `client`.
