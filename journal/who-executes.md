# Which replicas run an entry

**The problem.** With [transcripts](transcripts.md), exactly a majority ran the handlers, and the leader waited for all of it. Any hiccup of one of four machines stopped the group, and a
distant replica took its turn like any other: with two of seven 80 ms away, a call between groups took 241 ms, not 45. Those followers also never spread their work over cores.

Two designs were built.

1. **All seven run every entry, and the first majority counts.** It needs no choosing, and keeps every cache warm.
2. **Standbys.** The nearest majority and one more run the entries. The other two keep the log, and take each checkpoint of one follower as a delta, once it is verified.
   When the leader stops renewing the role, a standby writes its state, loads it, and replays the rest of the log. It is in the commit "Try standbys", and the next takes it out.
   It gives up the role during any move, and it has no deltas of long streams.

**CPU and the slowest calls.** `throughput` at 200,000 calls/s for 7 s, which is just more than a quiet machine of 32 cores carries. It was one build with a switch. The host took CPU time from the first two
runs of each. The standbys take up their role within those 7 s, which understates their saving.

| | µs a call | answered, 1,000/s | p99, ms | longest, ms |
|---|---|---|---|---|
| all seven | 136, 129, 132 | 184, 194, 186 | 422, 295, 428 | 612, 489, 618 |
| standbys, a delta every 500 ms | 128, 138, 116 | 184, 152, 199 | 1,450, 1,188, 510 | 3,050, 5,771, 813 |
| every 100 ms | 129 | 192 | 1,114 | 2,134 |

I had expected standbys to save two sevenths. The best run saved 12%: the donor pays for each checkpoint, and a standby still stores every change. Neither design was run on separate machines.
[pacing-entries](pacing-entries.md) compares all seven with transcripts.

**The longest wait** when followers are paused, in the simulation, where a replay costs almost nothing:

| paused | all seven | standbys |
|---|---|---|
| one | 8 ms | 9 ms |
| two | 15 ms | 379 ms |

**The choice: all seven.** Standbys save CPU only on machines that nobody waits for, and the busiest machine gains nothing. Their price is paid when things go wrong. And a move needs them back,
with cold caches, just when its group is overloaded: five replicas leave a destination [none to spare](leaving-replicas-behind.md).
