# S690: a service that rested, or waited for its quota, kept its group logging

**Found by** reading, while tracing [seed 7000049](../the-last-check.md), which had another cause. No answer was wrong.

**The cause.** A service that has work and may not run asked for another entry after `RestTime`, 1 ms, whatever it waited for. So a group logged, flushed and sent empty entries for all of a [rest](../charges.md), which lasts up to a minute.
It did the same while a tenant's timers waited for its quota of CPU, and a tenant can keep that up for ever.

**The fix** (`nextTry` in [`host/turns.go`](../../internal/statemachine/host/turns.go)). The ends of those two waits are known, so the service asks for an entry then. No entry does anything else than before, so the format is the same.

| entries of an otherwise idle group, in the simulation | before | now |
|---|---|---|
| in 9.5 s of a rest | 5,284 | under 20 |
| in 10 s of a wait for the quota | 5,354 | under 20 |

**What it costs.** A service pays its debt by sitting out turns, and the empty entries paid some of it. In an idle group it now pays that after its rest, which takes less than its overtime did.

**Left as it is.** A wait for a stream, a mirror, the store, a module or the registry still has an entry in each `RestTime`.

**The tests.** `TestAGroupDoesNotKeepLoggingWhileAServiceRests` and `TestAGroupDoesNotKeepLoggingWhileATimerWaitsForItsQuota` (`sim`).
