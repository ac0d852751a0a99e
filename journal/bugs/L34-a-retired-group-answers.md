# L34: a retired group that came back answered from a stale copy

Older commits call this L31.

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

A gateway sends calls only for 10 s after it has asked which groups are retired, and has had an answer that a log confirmed ([`router/lease.go`](../../internal/gateway/router/lease.go)). It asks the registry every 2 s. When that is
silent it asks the groups, and needs more than half. A group that any other names as retired is not counted and not called, until the registry says otherwise.
`retire --dead` returns only when the other groups have heard, and the leases that were given before have ended. So those groups have also closed their streams, on which the retired one
could have answered a service. A group that is added later is told of the retired ones.

**When the retired groups are the majority,** a gateway that knows groups 0 to 2, and reaches only 0 and 1, can't tell whether those two were retired together, or the registry and group 2 are down. See below.

**The tests.** In `internal/testing/e2e`: `TestARestartedGatewayRemembersThatAGroupIsRetired`, `TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup`, `TestAGatewayThatIsCutOffWithARetiredGroupIsNotAnsweredByIt` and
`TestAGatewayThatMissedARetirementCallsTheOtherGroupsWithoutTheRegistry`. In `internal/gateway/router`, those of `lease_test.go`.
The gateways of [wide seeds](../wide-seeds.md) have the lease too, and one of their trials retires a group that comes back.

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

The two steps cost this. Calls between services that were lost with the group get their outcomes 11 s later. Nothing is retired while a group that owns services is down, or, in the second case, a gateway.
There is a new command and a new notice (`entryFormat`), the registry and the groups save who is condemned (`stateFormat`, `savedFormat`), and gateways ask each other one question (the protocol's version).

**The first step, attacked.** It held in the registry: among random moves, swaps, deploys, drains and restarts, a condemned group is part of no move and can always be retired (`TestACondemnedGroupIsGivenNoServiceAndCanBeRetired`, which fails
if condemning leaves the group open).

**A gateway with an old disk** forgot what it had been told, and took a lease from the retired majority. A lease that always needs *all* groups was built, and not kept: it stops every call when the registry and any one group are down.
Now most groups can only *renew* a lease. A gateway that has none, since it has just started or has been cut off, needs the registry, or all the groups that nobody calls retired. Those include the grid's first groups, which are in its configuration. So
whatever its disk holds, one first group that has heard of a retirement is enough.

That leaves two retirements, and no rule in a gateway can make them safe.

- *No first group is left.* Take a grid that began with one group, and a gateway with its first disk that reaches just that group. Either the registry is down, and calls must flow, also after a gateway's restart. Or the group was retired, and they must not.
  The gateway and the group have had the same messages in both cases, so only the retirement can give way.
- *A replaced gateway's old machine has never stopped,* and is cut off with most of the groups that it knows. Nobody can tell it anything.

So `retire --dead` refuses both (`checkWarned`), before it condemns the group, and again when it knows who has heard. A grid that could then never retire its dead could never deploy again, so `--erased` gives the operator's word that those machines won't run again.

The tests are `TestMostGroupsAreNotBelievedWhenTheyHaveAllBeenRetired` and `TestARetirementIsRefusedIfAGatewayMightNeverHearOfIt`, and on real processes `TestTheLastOfTheFirstGroupsIsRetiredOnlyIfItIsErased` and
`TestMostGroupsAreRetiredOnlyWhenEveryGatewayKnows`, whose gateway now loses its list. The first used to keep its gateway running and in touch, and so asked the opposite of `TestCallsNeedTheRegistryOrMostGroups` for the same messages. Such a gateway
is told before the group is retired. It now restarts the gateway, or cuts it off.

It costs this. While the registry *and* a group are down, a gateway that restarts, or is cut off or paused for 10 s, sends no calls. A grid whose first groups have all gone needs `--erased` for every dead group. `RetireGroupRequest` has one more field, which no state machine reads.

**The gateway's side of `retire --dead`, attacked.** It held on real processes, with two of three groups retired at once through two gateways, one of those killed between the steps, and a condemned group woken meanwhile. That group answered no call,
and its retirement waited for the dead gateway, said so, and ended when it was run again. Beside it, a gateway whose first groups had all gone needed the registry to start: [H62](H62-a-gateway-knows-only-retired-groups.md).

**The first lease, attacked.** It held on real processes. With one group added, a first one drained and retired, and the registry paused, a gateway was restarted twice, and each time answered 2 s later.

**Found by** the independent reviews of `f65167d`.
