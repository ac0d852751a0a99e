# S2110: a reject gave away a waiting call's turn

**Found by** a model that attacked [S2090's fix](S2090-a-reject-waited-behind-a-lookup.md) and had written none of the code, on real processes. That fix had caused it, so no release had it.

**How it showed.** A handler that was worth 3.6 s of its tenant's quota of CPU named an unknown address. Other clients withdrew calls, and another service sent a message every 2 s. The call had no outcome after 60 s.

**The cause.** Clients' calls and services' messages get equal time. A reject during the wait for the quota counted as the clients' time, so the later message went first. That ended the lookup, and the call was undone and charged again.

**The fix** (`takeMessage`, in [`host/turns.go`](../../internal/statemachine/host/turns.go)). Such a reject doesn't count, since no message could have run in its place.
With 12 such calls beside busy neighbours, 1 to 4 had no outcome after 40 s. All then ended within 2 s (one run).

**What it costs.** Nothing that was measured.

**The test.** `TestARejectDuringAWaitForTheQuotaDoesNotGiveAServicesCallTheNextTurn`, in `host`.
