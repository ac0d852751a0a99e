# S1970: others' withdrawals kept an accepted call from ending

**Found by** a model that attacked [P1893's fix](P1893-an-old-call-expires-behind-a-younger-one.md) and had written none of the code, on real processes. No release had it.

**How it showed.** A tenant was over its quota of CPU, and a call's handler named an unknown address. While other sessions withdrew a call each second, it had no outcome after 60 s.

**The cause.** Putting a withdrawal first forgot the registry's answer about that address. So the handler was undone and charged again and again.

**The fix** ([`host/quota_wait.go`](../../internal/statemachine/host/quota_wait.go)). The answer is kept, and no later call passes those for which it speaks. To count such a call among them could tell it that a newer address is unknown.

**What it cost.** A later call's reject waited for those calls: see [S2090](S2090-a-reject-waited-behind-a-lookup.md).

**The test.** `TestAWithdrawalDoesNotMakeAWaitingCallLookItsAddressUpAgain`, in `host`.
