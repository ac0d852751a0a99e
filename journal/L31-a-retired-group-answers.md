# L31: a retired group that came back answered from a stale copy

**How it showed.** It was first found by reading. On real processes: a service of a dead group is deleted, the group is retired, and all nodes are
killed. Then only that group and a gateway start. The deleted counter replied 6.

**The cause.** Neither can reach the registry, so the group doesn't learn that it is retired, and the gateway has only what it had saved.
Since [H12](H12-a-replicas-key.md) a node saves the retired groups. But it did so only when it next asked for the directory, up to 90 s after its router had
heard, and a restarted router was not told of the saved ones.

**The fix.** The gateway that retires a group saves that before it answers, and the others when they next read the registry's groups, which is once a second. Each gives the list to its router when it starts.

**A gateway that never heard** was still answered: one that was down or cut off from the retirement on, or had an old disk. To it, that is a grid whose registry is down.

| option | |
|---|---|
| `retire --dead` waits for every gateway to save the news | A dead gateway holds it up, and an old disk still forgets. Not built. |
| A gateway that starts waits for the registry | It does nothing for one that is cut off, and gives up calls after a restart while the registry is down. Not built. |
| **A lease, from the registry or from most groups** | Chosen. It rests on no disk. |

A gateway sends calls only for 10 s after it has asked which groups are retired, and has had an answer that a log confirmed ([`router/lease.go`](../internal/router/lease.go)). It asks the registry every 2 s. When that is
silent it asks the groups, and needs more than half. A group that any other names as retired is not counted and not called, until the registry says otherwise.
`retire --dead` returns only when the other groups have heard, and the leases that were given before have ended. So those groups have also closed their streams, on which the retired one
could have answered a service. A group that is added later is told of the retired ones.

**Open: when the retired groups are the majority.** A gateway that knows groups 0 to 2, and reaches only 0 and 1, can't tell whether those two were retired together, or the registry and group 2 are down.
Asking for all groups would stop every call when the registry and any one group are down, and would still leave the gateway whose groups have all been retired, which sees exactly what it would with only the registry down.
A live group that has not heard counts like a retired one, and `retire --dead` passes over one that is silent and owns no service. Also, the deleted services' heir rejects calls from the moment that the retirement is saved, so for the
11 s or more until the command returns, a gateway that is cut off with the group can still be answered by it.

**The tests.** In `internal/e2e`: `TestARestartedGatewayRemembersThatAGroupIsRetired`, `TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup`, `TestAGatewayThatIsCutOffWithARetiredGroupIsNotAnsweredByIt` and
`TestAGatewayThatMissedARetirementCallsTheOtherGroupsWithoutTheRegistry`. In `internal/router`, those of `lease_test.go`, of which `TestMostGroupsAreNotBelievedWhenTheyHaveAllBeenRetired` is expected to fail.
The simulation's gateways have no lease.

**What it costs.** When the registry *and* at least half of the groups are down or out of reach, a gateway stops sending calls after at most 10 s, and is not ready. With two groups, that is the registry and one of them.
Each gateway adds an empty entry to the registry's log every 2 s, and to each group's while the registry is silent. `retire --dead` takes 11 s longer, and doesn't succeed while a group that owns services is down.
It relies on monotonic clocks that run within a tenth of each other, and go on while a gateway is paused. There is a new question (the protocol's version), and adding a group sends more (`entryFormat`).
