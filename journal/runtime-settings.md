# The collector, the scheduler and the log's first file

**The problem.** A profile put 20 of a call's 143 µs under "collector, scheduler and the rest", and 10 under TLS and sockets. We expected settings of the runtime, and pooled frames, to save several.

**Options.** The branch `experiment/runtime-settings` has a switch for each. Four grids of 2 groups of 7 ran side by side on 8 cores each of a quiet machine, and shared its disk.
Every replica ran every handler. The figures are µs of CPU for a call, in three runs. Compare only within a block. The loaded grids were saturated, and the host starved the first run.

| 30,000 calls/s | | 4,000 single calls/s | | its p50, ms |
|---|---|---|---|---|
| no change | 279, 228, 229 | no change | 1193, 1202, 1227 | 21.2, 21.1, 16.3 |
| huge pages for Go's heap | 280, 224, 227 | punctual timers | 1117, 1205, 1197 | 23.4, 16.8, 16.2 |
| 128 MiB of garbage allowed | 301, 229, 230 | the watchdog at 100 ms | 1100, 1217, 1194 | 20.0, 17.0, 16.1 |
| profile-guided compilation | 281, 228, 226 | 2 processors | 1082, 1171, 1109 | 19.3, 16.8, 19.1 |
| | | | | |
| no change | 229, 239, 230 | | | |
| the kernel's usual time slices | 214, 218, 220 | | | |
| the watchdog at 100 ms | 229, 229, 228 | | | |
| 2 processors, not 4 | 220, 220, 218 | | | |

**No setting was changed.** Longer slices and fewer processors save about 5% where replicas fight for cores. But short slices are there for the waits, and a replica with a machine
of its own needs its processors. More garbage cost 100 MiB and gained nothing.

**Wrong guesses.**

- *That the collector matters.* It was 1.3 to 1.5% of a replica's CPU in two profiles, and all allocation 3 to 5%.
- *That pooling frames would pay.* Receivers keep their frames, in the log and in mailboxes, so a pool needs counted references. It could save only a part of that allocation. Not built.
- *That bytes are dear.* At a light load TLS was 3 to 4%, the sockets' system calls 6 to 11%, the log's writes 8 to 9%, and the scheduler 11 to 16%. Nearly all of that is paid for each entry, not for each byte.
  So [the number of entries](pacing-entries.md) sets it.

**What was kept.**

- **Punctual timers** (`process/alarm_linux.go`). An idle Go process rounds its waits up to milliseconds. A timer of 300 µs took 1,265 µs, and takes 642 (`go test -bench ATimer`, one run on a busy machine).
  By itself its effect on a call was within the noise, above.
- **A growing log file is left as soon as a spare is ready.** After each start, the first thousand flushes lengthened a file. Those are blocking writes that also change the file system's records. In one profile they
  took about three times the kernel's time of later ones. With few entries a second, that lasted half a minute.
