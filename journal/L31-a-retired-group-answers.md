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
What is left of this is at the end.
11 s or more until the command returns, a gateway that is cut off with the group can still be answered by it.

**The tests.** In `internal/e2e`: `TestARestartedGatewayRemembersThatAGroupIsRetired`, `TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup`, `TestAGatewayThatIsCutOffWithARetiredGroupIsNotAnsweredByIt` and
`TestAGatewayThatMissedARetirementCallsTheOtherGroupsWithoutTheRegistry`. In `internal/router`, those of `lease_test.go`, of which `TestMostGroupsAreNotBelievedWhenTheyHaveAllBeenRetired` is expected to fail.
The simulation's gateways have no lease.

**What it costs.** When the registry *and* at least half of the groups are down or out of reach, a gateway stops sending calls after at most 10 s, and is not ready. With two groups, that is the registry and one of them.
Each gateway adds an empty entry to the registry's log every 2 s, and to each group's while the registry is silent. `retire --dead` takes 11 s longer, and doesn't succeed while a group that owns services is down.
It relies on monotonic clocks that run within a tenth of each other, and go on while a gateway is paused. There is a new question (the protocol's version), and adding a group sends more (`entryFormat`).

**Attacked.** On real processes it broke in the two ways that had been left open. One is mended, and the other is narrower.

- *The heir and the old copy both answered,* for up to 10 s: a counter replied 6 after its heir had spoken. Now there are two steps. The registry first *condemns* the group, which it and the other groups tell gateways, and which
  closes the group to services. It retires the group only when the leases have ended (`TestAServiceDoesNotReplyOnceItsHeirHasAnswered`, with a lease from either source).
- *Two of three groups were retired, and gave a lease* to a gateway that had been down. Now, if the groups that may never know (retired, or silent and passed over) are more than half of the grid's first groups,
  the second step waits until every gateway has saved the news (`TestMostGroupsAreRetiredOnlyWhenEveryGatewayKnows`).

The lease could also stop calls. A group that a command had only asked after, such as one that failed to join, counted as a silent one until the gateway was restarted. With one real group, the registry's outage then stopped everything.
Only members count now (`TestAGroupThatWasOnlyAskedAfterHasNoSay`). It held on real processes for a gateway that was paused for 12 s, and for a registry that was paused for 18 s after one group had been added and another retired,
also across a gateway's restart: no call took over 23 ms. Full disks were not tried.

**Still open** is a gateway that has an old disk too, or a replaced gateway's old machine. If all the groups that it knows have been retired, it sees exactly what it would with only the registry down, when calls must flow.
So only refusing such a retirement for good would close it. Then a grid that has lost most of its groups, or its only first one, could never deploy again, since a deploy waits for every group that isn't retired.
A lease that needs *all* groups was built too. It passes the open test, but stops every call when the registry and any one group are down, so two tests of `lease_test.go` fail, and it leaves the gateway that knows only retired groups. It was not kept.

The two steps cost this. Calls between services that were lost with the group get their outcomes 11 s later. Nothing is retired while a group that owns services is down, or, in the second case, a gateway.
There is a new command and a new notice (`entryFormat`), the registry and the groups save who is condemned (`stateFormat`, `savedFormat`), and gateways ask each other one question (the protocol's version).

**The first step, attacked.** It held in the registry: among random moves, swaps, deploys, drains and restarts, a condemned group is part of no move and can always be retired (`TestACondemnedGroupIsGivenNoServiceAndCanBeRetired`, which fails
if condemning leaves the group open). The gateway's side (`retireDead`) was only read. The simulation's seeds skip this step.
