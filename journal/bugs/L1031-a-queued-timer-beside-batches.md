# L1031: beside a timer that works in batches, a past timer was passed by later ones

**How it showed.** Three past timers of two handlers ran as b, c, a.

**The cause.** [L1010's fix](L1010-queued-timers-run-out-of-order.md) looked only at the first timer to see whether any was queued. A batch that had just set itself stood before `a`.

**The fix** ([`host/timers.go`](../../internal/statemachine/host/timers.go)). The table counts its queued timers, and while it has any, further past ones are queued too. **It costs** nothing.

**The test.** `TestAQueuedTimerIsNotPassedBesideAScheduleThatIsBehind`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
