# L284: a group that no gateway had met kept forgotten replies from ending

## How it showed

Wide seed 38 made no progress, once [L280](L280-a-spare-of-another-branch.md) and L281 had changed its timing. A group had been added, and two calls whose replies were put off and forgotten never ended.

## The cause

A gateway met an added group only by a route to it or by an operator's survey, and none had. So nobody probed that group. It told [each roll call](L251-a-call-back-through-an-outage.md)
that it heard no gateway, and the time of all tickets stood still for good.

## The fix

When the registry renews a gateway's lease it lists its groups, and the gateway probes them all. That gives a group no vote on a lease, though it is asked which groups are retired.
The plain simulation's routers have no lease, so a plain seed that adds a group could still fail in this way. A real gateway always has one.

## The tests

`router`: `TestAGroupThatTheRegistryListsIsProbed`. `sim`: seed 38 of `TestWideSeeds`.

## What it costs

A byte or two for each group in each renewal, in a new field of `Report`, and the probes.

**Attacked.** A group was added, given a service and emptied again, and the gateway was restarted. A forgotten reply ended after 120 s.

**Found by** the simulation.
