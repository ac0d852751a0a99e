# L430: the Go client said `unknown_address` of a call that was made after `deploy`

**How it showed.** A call went to an address that didn't exist yet, and its answer was 250 ms late. Meanwhile the service was deployed, and answered someone else. A second call of the same session, made only then, was refused as `unknown_address`,
which no gateway had said of it. It had not run, and nothing was lost.

**The cause.** The client gave one call's `unknown_address` to every call behind it, however much later that was made.

**The fix** ([`client/flow.go`](../../client/flow.go)). The answer holds only for calls that had been made when its attempt was sent. The others are sent again.

**The test.** `TestAnUnknownAddressSaysNothingOfALaterCall`, in `client`. `TestAnUnknownAddressRefusesAllItsCalls` didn't say which came first, the second call or the first one's attempt. It now does, and demands the same.

**What it costs.** Calls that are queued for an address that doesn't exist may take one more round trip to be refused.

**Attacked.** On real processes the first case passes 5 times of 5; of 8,505 calls streamed across 30 deployments none made after one was refused, and counts and order were right; and 50,000 calls to an unknown address were all refused in 0.4 s. The changed test is as strict as the old: it demands the same endings, and fails if only the first call is refused.

**Found by** a model that had written none of the code, on real processes.
