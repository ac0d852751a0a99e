# Groups of other sizes

**The problem.** Going from groups of 3 to groups of 5 took a backup and a restore: a minute of outage, every token void, and the last writes lost.
One number in `node.json` was the size of every group, and about 90 lines outside the tests read it.

## Change a group, or add one?

| option | for | against |
|---|---|---|
| Raft's change of members | also grows the registry | Recovery, stable indexes, holders of copies, halts and queries' floors each count a majority of a fixed set, and two models check them so. All would need joint majorities |
| **add a group, and drain** | moves exist, and are the best tested part. No majority ever changes | needs the new machines beside the old for a while. The registry stays as it is |

Replacements don't help the registry either: a generation takes the place of one member, and never adds one. So it keeps its size, and the manual says so.

## Who must know another group's size

The number was removed from the topology, the router, the gateway, the copier and the rollout's agent, so that the compiler showed its readers.
No state machine counts another group's replicas: a seal, a holder's index and a halt are each counted inside their own group. The readers were of three kinds.

| reader | if the number is too low |
|---|---|
| a replica, of its own group | split brain. It has that from its own `node.json`, which states the size beside the members, so that a lost line is an error |
| whom to ask: probes, streams, carriers, senders of a copy, `status`, the pace of a rollout | a delay |
| a query's floor; `replace` | a stale answer; a group without a majority |

A node that was provisioned before a group knows its members from the registry, or one by one from their certificates.

| option | |
|---|---|
| count the known members | one certificate makes a group of 1, and a query then believes a single replica |
| put the size in certificates | exact once any member is known, but it adds a field to certificates, greetings and `peers.json`, and a group of which nobody is known still needs a guess |
| guess the registry's size | the number can then fall, so a sender's index can become invalid |
| **the highest known index, as a hint** | it only rises. Each answer to a query's round states the true size, and `replace` asks the registry first |

A gateway tells all nodes when a group joins, and a node that meets an unknown member asks the registry. So the hint is seldom too low, and only briefly.

## Protection

`deploy` chooses among the largest groups even if those are down or full. The other way, a service would silently get fewer copies because of a bad minute.
The planner has the same rule in the one place where it judges a destination. It holds in an overload too: refused calls come back, and lost ones don't.
A drain prefers the largest groups. Otherwise, on the way from 3 to 5, it would fill the groups that are drained next.

`old_disks` is one number for the grid, and its default was written out. If it is a whole minority of the first size, each group gets a whole minority of its own.

## Checks

Seeds from 1,000,000,000 on mix sizes from 3 to 7, so that earlier seeds, which tests name, stay the runs that they were. In them half of the nodes start with sizes that are too low, for up to a second.
