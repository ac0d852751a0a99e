# S1990: withdrawals also kept a service's call or a timeout from ending

**Found by** a model that attacked [S1970's fix](S1970-withdrawals-kept-a-call-from-ending.md) and had written none of the code, on real processes.

**How it showed.** As S1970, but the handler served another service's call, or a timeout. It had no outcome in 40 s of withdrawals.

**The cause.** Any message that came after the question about an address ended that lookup, also one that got no handler.

**The fix** (`takeMessage`, in [`host/turns.go`](../../internal/statemachine/host/turns.go)). Such a call leaves the lookup standing. **It costs** one more decoding of each client's call while there is a lookup.

**The test** is S1970's, with a timer.
