# S2120: replies expired if a slow link took over 5 minutes to make room for them

No answer was wrong. It was what was left of [S2022](S2022-large-replies-never-crossed-a-slow-link.md).

**Found by** the model that reported S2022, by reasoning. Another showed it on real processes.

**How it showed.** A service kept an outcome for 5 minutes, and a gateway keeps about 210 MiB for a tenant's slow clients. A reply that had found no room there within that time was gone, and its call ended as `expired`, though it had run.
A client that kept 600 replies of 1 MB in flight at 3 MB/s had 4 calls expire in 400 s, since new calls' replies took the room that was made for a resend (S2161).

**The cause.** A service could not tell a client that was still reading from one that had left.

**The fix** has two halves, and needs no new message or record.

- No large outcome waits in a gateway for over 75 s ([`gateway/unsent.go`](../../internal/gateway/unsent.go)). Its client is told `timeout`, and resends the call, as it did for a dropped one.
- A resend in the second half of an outcome's time gives its session's outcomes all of their time anew (`keepLonger`, in [`sessions/outcomes.go`](../../internal/statemachine/host/sessions/outcomes.go)).

On real processes, a Go client asked eight services for 700 replies of 1 MB at once, through a proxy of 1 MB/s. With 4810e2f4, 74 of them expired. With the fix all came, in 747 s. That is one run of each.

**Options.** Holding calls back before they run can't work, since nobody knows the size of a reply until then. Keeping all outcomes longer would let clients that have left fill their services.
Renewing at every resend would let a client that never acknowledges keep all its outcomes by the odd resend. Writing a new time into the outcome's record would write its megabyte again.

**What it costs.** A slow reader's backlog crosses from its groups to its gateway once in each 75 s. It keeps its part of a service's 128 MiB of outcomes for as long as it reads, so its own further calls may be told `busy` for longer.

**What is left.** A link that takes over 75 s for one reply asks too seldom.

**The tests.** `TestRepliesDoNotExpireThoughALinkTakesOverFiveMinutesForThem`, in `internal/gateway`, and `TestAnOutcomeIsKeptWhileItsClientKeepsAskingForIt`, in `host`.
The first used to drop the outcomes of a mock service by force, which no fix could have passed. It now plays a link that takes 20 minutes.
