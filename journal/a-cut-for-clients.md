# A cut for clients

## The problem

A client is a channel between groups that [carries no cut's number](bugs/L816-a-backup-had-a-call-and-lacked-the-one-before.md). It may also tell another client, who uses another gateway.
So no group may answer from after its cut while another can still take a call before its own. Groups can't cut at one instant, so something must wait.

| option | |
|---|---|
| Answers and calls carry the number | Plain HTTP clients wouldn't return it, nor would two clients pass it to each other. |
| Gateways carry it | One gateway has it before another, which is the same gap. They would have to hold answers too, and a silent gateway be waited out for its lease. |
| All groups cut at a time that is set ahead | It rests on clocks, which may be wrong. |
| Hold answers until all groups have cut | One dead group stops the grid. |
| **Hold them for a bounded time, and discard the cut if that wasn't enough** | Chosen. A fault costs the backup a try. |

## The steps

The command takes each step with all leaders before the next. Each is answered after a new entry is verified.

1. **Hold.** The leader notes the cut's number, unless it has heard of that cut already. Nothing waits yet, so a group that is down fails the backup before any client notices.
2. **Cut.** From when a leader hears of the cut, by the command or by a stream, it keeps its answers back. So it does with confirmed questions, such as `inspect`. Streams and gateways' leases go on.
3. **Resume.** It sends them, and says whether it has held them all.

The hold is only in a leader's memory. A new leader holds nothing, and says so in step 3. A deposed one can't answer that step. Either way the command makes another cut, of at most six.
An answer waits at most 1 s. That doubles after each cut that wasn't held, up to 8 s, so that a slow grid can still be backed up.

## What it costs

Calls pause once for each backup, for about a commit of the slowest group and two requests of the command. Run the command near the gateways.
These are the longest calls of one client during each of four backups, in ms. The earlier command, which asks for no hold, and this one took turns on the same grid, on four cores of a busy machine.

| grid | before | after |
|---|---|---|
| 4 groups of 3 | 86, 5, 9, 6 | 5, 6, 8, 7 |
| 48 groups of 1 | 45, 30, 18, 21 | 71, 64, 40, 71 |

An election in any group during those steps costs a cut. If a group dies just then, or the command does, the others' calls wait the whole second.
