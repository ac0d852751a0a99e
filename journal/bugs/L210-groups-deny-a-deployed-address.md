# L210: a gateway denied a deployed address on the word of old groups

**How it showed.** A gateway was down, or cut off from the registry, while a group was added, all the groups that it knew were drained and retired, and a service was deployed.
Without the registry it then refused calls to that service as `unknown_address`, which is final. That happened in 5 runs of 5.

**The cause.** While the registry was silent, a gateway took an address for unknown if every group that it knew denied it. But a group that is retired is not told, and answers from
its last table until its replicas next ask the registry. And it takes no retirement: a service can answer on a group that the gateway has never met, while the others have yet to get its row.

| option | |
|---|---|
| Tell a group that it is retired | It does nothing for the second case. |
| Have groups name the groups that they know | One that is cut off from the registry has not heard of the new one either. |
| **Only the registry says that an address is unknown** | Chosen. |

**The fix.** Groups are still asked for rows, but their denials count for nothing, and so need no entry in their logs. A call whose address nobody has waits for the registry, and at its timeout is `unavailable`.

**What else a retired group can say.** It owns no service, so it runs no call. Its rows are hints, which an owner corrects, and an address is never used again. Whether a service is deleted is said by its owner, and revocations come only from the registry.
It can still give a lease: see [L211](L211-a-drained-group-renews-an-old-gateways-lease.md).

**The tests.** `TestAGatewayThatKnowsOnlyOldGroupsDeniesNoAddress` has both cases on real processes. In `internal/gateway/router`, `TestOnlyTheRegistryCanSayThatAnAddressIsUnknown` and `TestWithoutTheRegistryACallToAnUnknownAddressIsUnavailable`
replace `TestWithoutTheRegistryEveryGroupConfirmsAnUnknownAddress`, which asked for the wrong answer: its router gets the same messages as the one above.

**What it costs.** While a gateway can't reach the registry, a call to a mistyped address takes its whole timeout, is looked up twice a second meanwhile, and gets a 503 instead of a 404. That was so before when a group was down too. No format changes.

**Attacked.** It held on real processes, also with 500 calls a second to a mistyped address while the registry was down, which cost a healthy service no call. The test that was replaced had also shown that all
groups are asked when the registry is silent, and the new ones didn't. `TestWithoutTheRegistryEveryGroupIsAskedForAnAddress` now does.

**Found by** a model that had written none of the code, on real processes.
