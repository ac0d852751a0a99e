# L650: a revocation that came behind a slow write was lost when its gateway stopped

**How it showed.** On an overloaded machine, `TestARevocationEndsOpenPipelinesAndOutlivesTheRegistryAndTheGateway` failed. A gateway refused a token, was stopped in order,
started while the registry was down, and took that token's calls. Delaying its first write by 400 ms gave the same failure in three runs of three.

**The cause.** Since [L271](L271-a-hung-disk-kept-a-token-alive.md), a write that takes over 250 ms is left for the next round to pick up. That round did nothing else, so a list
that had changed waited another second, even if the disk was well again. A gateway that stopped in that second never wrote it.

**The fix.** A round writes until the newest list is on the disk, within the same 250 ms. A gateway that stops does so with no bound. It already waited so for a write that was under way.

**The test.** `TestARevocationThatCameDuringASlowWriteOutlivesTheGateway`, in `internal/gateway`.

**What is left.** A gateway that is killed before the write has ended has its older list until the registry answers.
