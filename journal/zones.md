# Zones

**The problem.** Given three hosts in each of three zones, `provision` dealt them in turn, and put each group of three wholly in one zone. Nothing could tell an operator so.

## Where a zone is kept

| option | |
|---|---|
| In the registry | It could be changed without a restart. But `status` must work while the registry is down, which is when zones matter, and groups would need a message for it. |
| In the topology, which every node has | That part of `node.json` has a checksum, and is passed from node to node. An existing grid could not add zones. |
| **Each node knows its own, and reports it** | Chosen. It follows the machine, and a line in `node.json` adds it to an existing grid. |

The price: nobody knows the zone of a replica that doesn't answer. The question "can the grid lose this zone now" counts only ready replicas, so it doesn't need that.
A ready replica without a zone is counted as lost with every zone.

## Leaders

A leader could compare its followers' zones with its own setting. Two settings that differ, as during a rolling change, would then pass the lead to and fro.
So a replica says whether it is itself preferred, and only a leader that is not gives way.

Other rules take the lead from a replica that is slow, full, or far from its majority. The preferred replica can't see all of those reasons, so it backs off whatever the cause
([`handover.Preference`](../internal/replica/handover/preference.go)).

## `can-stop`

It judges one `status` for which every replica first writes to its disks. A lease that keeps two scripts from both being told yes was not built: it would have to be kept in the group
that is about to lose replicas, and to end when a script dies.
