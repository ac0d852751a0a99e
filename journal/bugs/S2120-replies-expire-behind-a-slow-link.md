# S2120: replies expire if a slow link takes over 5 minutes to make room for them

Open. No answer is wrong. It is what is left of [S2022](S2022-large-replies-never-crossed-a-slow-link.md).

**Found by** the model that reported S2022, by reasoning. Another showed the case below on real processes.

**How it shows.** A service keeps an outcome for 5 minutes, and a gateway keeps about 210 MiB for a tenant's slow clients. A reply that has found no room there within that time is gone, and its call ends as `expired`, though it has run.
By arithmetic, that is about 65 of 400 replies of 1 MB that are asked for at once over 3 Mbit/s.

A resend has no claim on the room that was made for it, so new calls' replies can take that again and again (S2161). A client that kept 600 replies of 1 MB in flight at 3 MB/s had 4 calls expire in 400 s.
With 500 at 2.5 MB/s it was 3, and 194 before S2022's fix.

**Why it is open.** The calls would have to be held back before they run, and nobody knows the size of a reply until then. A small window of calls would slow every fast client, and could leave a deferred reply waiting for a call that is held.
Keeping the outcomes for longer would let a slow reader fill its services. Neither was built.

**The test.** `TestRepliesDoNotExpireThoughALinkTakesOverFiveMinutesForThem`, in `internal/gateway`, is expected to fail.
