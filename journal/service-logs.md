# A service's log

**The problem.** An author was nearly blind. Output was discarded, but for the first line of stderr, which became a trap's text: so a `log.Println` replaced a later
panic, and went to the caller. A `Send` with a mistyped method left no trace.

## Where the lines live

Only the last was built. The others were rejected by reasoning, not by measurement.

| option | for | against |
|---|---|---|
| In the service's space | moves with it, and survives any restart | each line is a write on seven disks, and in the mirror, the digest and the backups. Output would have to be the same on every machine, and how far a run gets before its stack overflows is not |
| The leader sends lines to the gateways | no memory on followers | gateways keep no state, and a leader's death loses what led up to it |
| **Every replica keeps its own, in memory** | no entry, format or packet changes. All replicas run all entries, so any can go on from a position | up to 16 MiB on each replica. A restart of a whole group loses what is older than its checkpoints |

A position is an epoch and an entry's index. Nothing is copied in a move: the registry's history says who owned each epoch, and the gateway reads them in turn.
A page is all that a group has after a position, at most 256 KiB, so a position needs no number within its entry.

The first draft went on to the next epoch when the former owner had heard of the commit. A source that was cut off from the registry would then have held the reader up.
It had frozen the service before the commit, so a confirmed read is enough.

## Stacks

Go prints its own stack for a panic, but not when the sandbox stops it. The engine's error has the functions' indices, and the rewriter keeps those, so the replica
records only numbers. The gateway fetches the module when someone reads the log, and names them. So no replica holds names, and the compiled cache is as it was.
`deploy` no longer passes `-s` to the linker. The benchmark's service is still built with it.

The first stacks lacked their innermost function: `native.Compact` gave a whole module one copy of each trap, so a trap's address named no function.
Each function now has its own copies, still behind all the code, where nothing that runs is moved by them.

## Inspect

An export's pinned checkpoint would give pages of one moment, but the first waits for a checkpoint, and a reader who leaves holds disk space. So a page is read between two entries,
and is bounded by keys and bytes instead. The tables of calls and replies have no order, so a page goes through all of one, and keeps the lowest numbers.
