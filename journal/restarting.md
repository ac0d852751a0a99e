# Serving again after a whole group restarts

## The problem

At `367d431` a group took 27 s to serve again, after all its replicas restarted while a 1.5 GiB service was arriving. The aim is 3 s at any size and load.

**All times here were taken on a machine that other work kept at a load of 50 to 190 on 32 cores.** They show where the time went, and are no measure of
what a quiet machine does. Each is one run.

## Where the time went

A build that logged each step of a start, and its stack if it was slow, showed this for a group with a 384 MiB service.

| step | before | after | what changed |
|---|---|---|---|
| scanning the log | 0.1 s | the same | nothing |
| opening the store | 11.5 s | under 0.2 s | 1 and 2 |
| loading the state | 0.03 s | the same | nothing |
| election and admission | 0.1 s, or 1 s if every replica is over 256 entries behind | the same | nothing: the replay runs meanwhile |
| loading the module from its cache | 0.2 s of CPU | the same | nothing, at first |
| replaying | as long as the calls since the last checkpoint take with an empty cache | about 1 s of such work | 3 and 4 |
| the first seconds of calls | a read of the disk for each key | one read of the service, in order | 5 |

**1. Pebble's `Open` waited for a compaction.** It flushes its empty memtable, which starts any compaction that is due, and then waits for all compactions before
it looks for obsolete files. Ours are paced, from 12 MiB/s, so that they don't slow the log. `DisableAutomaticCompactions` can't be switched off again, and a concurrency of 0 is
refused. So the store has its own `CompactionScheduler` (`store/scheduler.go`), which grants nothing until it is open.

**2. Leftover files were freed before the store opened.** The first stacks were all in `unlink`, and we took that for the whole cause. It was only the first 0.6 s or more: with
those files left to the reaper, the start was as slow as before, and the stacks showed cause 1.

**3. Nothing bounded the replay's time.** Checkpoints were due by bytes and by age, and a call that reads, or computes, adds almost no bytes. Options:

- *A shorter age for all.* Lightly loaded groups would pay too, and a leader that uses four cores would still leave four times that age to replay.
- *Each replica's own busy time.* Followers apply recorded effects, and neither run the handlers nor read the keys. They would estimate far too little.
- *Count every use of the store as a miss.* A hot key would be counted at each use, and cause several checkpoints a second.
- **The leader's estimate, in the log.** Chosen. It is the leader's time applying entries, plus 20 µs for each key that it first uses after a cut and finds in the cache. The mark that says a record
  is hot now also says in which generation it was used, so this takes no memory. A checkpoint is due for each second of it.

That has a cost. A service that takes 24,000 scattered writes a second of 400 B is checkpointed about every 1.5 s, where 32 MiB of unwritten state takes 3 s. `BenchmarkOverwrite`, with 3 million writes:

| size of a checkpoint | bytes written for each checkpointed | size on disk |
|---|---|---|
| 32 MiB | 3.67 | 1.35 |
| 12 MiB | 4.36 | 1.39 |

A leader whose machine is saturated causes a checkpoint every 0.6 to 1 s. What that does to the p99 of calls has not been measured: the machine was too noisy.

**4. Any replica could lead, also the one with most to replay.** In one run the leader finished 1.3 s after a majority had, and seconds after the first. Replicas count once they are within
256 entries, so one finished replica is enough. A leader that a follower has overtaken now hands over. Making replaying replicas wait to campaign was rejected: the one with the newest
log may be the only one that can win.

**5. The backlog met an empty cache.** After 20 s down, such a service has 480,000 keys to read, at 14 µs each on a quiet machine. So when 2,048 keys of one service miss between two checkpoints,
the service is read in order into the cache's free room (`replica/prefetch.go`). For 384 MiB that takes about 2.2 s of CPU on each replica, of which 0.5 s is on the lane that applies entries. At first it began during the replay, and
took a third of that lane while callers were waiting, so now it begins afterwards.

## Results

| workload | load | serves again after | `healed_s` |
|---|---|---|---|
| [`restart`](../workloads/restart.toml): the group that runs 1.5 GiB under 18,000 scattered writes a second | 50 | 1.2 s or less | |
| the same run: the group that it is arriving at | 50 | 1.2 s or less | 10.2; the source was 6 s behind before the fault |
| [`two-down`](../workloads/two-down.toml), on 16 cores | 74 | 1.9 s and about 2.5 s | 31.8 |
| `two-down`, on 32 cores | 75 | about 2 s | 25.5 |

On that loaded machine the aim for `healed_s`, which is 10, was missed. In the last run all but the large service's calls were answered within 4 s. Then its leader
answered about 6,500 calls a second, at 150 µs each against 25 µs when all is cached. On quiet machines the aim is [met](earlier-figures.md#after-an-outage).

## On a quiet machine, and under heavy traffic

The [outside check](../internal/testing/blackbox/README.md) restarts one group, or two at once, while 7 MiB a second flow each way. Its groups still took over 3 s, and the first guess,
that this was the loaded machine, was wrong. Each row is one run of two rounds of `restart-loaded` and `restart-two`, so six restarts of a group, on a quiet Xeon,
with the rows above it in place.

| change | slowest | over 3 s | what showed it |
|---|---|---|---|
| (with 2 s of replay allowed, and not 1) | 3.45 s | 3 | |
| Only the live files of the log are scanned. Replicas that have all just started don't put off their election | 3.98 s | 3 | Opening 14 logs at once took 1.5 s, and then 0.14: most of their files were spares. It gained nothing overall, since the replay had run meanwhile |
| Clients' share of the leader's queue is counted apart from the streams | 3.71 s | 3 | By reading: while the streams' backlog drained, every client was refused |
| The replay reads the log from the page cache, where the scan has left it | 4.16 s | 5 | 1.8 GB were read in 2.5 s. No gain was seen, so the reads were not the cause |
| Modules are loaded side by side; a checkpoint is due after 24 MiB of log, not 64; checkpoints are written twice as fast | 3.39 s | 2 | The leader's timeline: three modules of 0.2 s each, one after another, and then 0.7 s of large entries |
| Small calls may pass when large ones have filled the clients' share | 3.00 s | 0 | By reading: a refused call waited out the router's pause of up to 0.8 s |
| (the same, at `67719dc`) | 3.06 s | 1 | |
| No checkpoint is begun during a replay, and small calls ride with the next entry | 3.08 s | 2 | The leader's timeline |
| The modules of services that the replay may bring are loaded at the start too (`0576c0d`) | 3.76 s | 2 | The same: 0.2 s for each, in the middle of the replay |

Runs differ by about as much as most of these rows do, so only the sum is sure. One loaded group serves after 1.5 to 2.4 s. The 3 s were still missed when two restarted on one machine and one disk.
There a leader spent about 0.64 s on opening, while 14 logs of 49 MiB are read, 0.2 s on each module, 1 s on the replay, and 0.3 to 0.4 s on the queue that has built up.

## Overlapping the steps of a start

Every cure above made one step shorter. A build that logged each step in all 14 processes, with a CPU profile of each, showed what they had missed: **the steps need different resources, and ran one after another.**
These runs had the machine's disk and most of its cores to themselves; light work went on on three cores.

| step | when | limited by |
|---|---|---|
| reading 14 logs of 38 to 54 MiB | until 0.9 s | the disk, at about 0.9 GB a second. The cores were idle |
| loading four modules | until 1.3 to 1.7 s | cores: 43% of the CPU time of the first 1.75 s. Over half of that was rewriting |
| replaying | until 1.8 to 2.7 s | one core, since one service had most of the calls |
| waiting for the fourth replica, without which nothing commits | up to 0.4 s more | |
| the probe's call, behind 16 MiB in the leader's queue | about 0.5 s more, in two later traces | the disk |

Each row below is one run of `restart-two`, with the rows above it in place. The rounds differ in how much there is to replay, from 34 to 85 MiB.

| change | restarts | slowest | median |
|---|---|---|---|
| before (`59004d5`), two runs | 8 | 3.57 s | 2.8 s |
| 1, and modules are loaded while the log is read, in pieces of 256 KiB | 6 | 2.91 s | 2.8 s |
| 2, with whole files read again; a first form of 3 | 6 | 2.37 s | 1.9 s |
| 3, 4 and 5 | 8 | 2.02 s | 1.3 s |

The first two rows had the CPU profiler on. With everything, and no checkpoints for old moves (see 2), the check that had failed was run twice, as `--rounds 2 --faults restart-loaded,restart-two`.
Its twelve restarted groups served after **0.54 to 1.38 s**.

**1. A module was rewritten at every load.** The folder of its machine code was named by the hash of the rewritten module, so finding the folder took the whole rewrite. Now the folder is named by the
original's hash and holds the rewritten form too. `BenchmarkLoad/from_disk` went from 283 to 129 ms, on shared cores. About 45 ms of the rest is wazero's validation, which can't be turned off.
A new instance takes under 20 ms, so a saved image of its memory would have gained little.

A stale rewritten module would use other amounts of fuel, and its replica would diverge. So the name must change with the rewriter:

- *A version number.* Someone would forget to raise it.
- *The executable's build ID or hash.* The first can be empty, and the second needs the whole file read. Either would have every upgrade compile every module again.
- **The hash of the sandbox's source**, which is embedded. Chosen. An upgrade compiles again only if it has changed that package.

**2. The replay runs while the log is read** (`replica/start.go`, `wal/early.go`). The files are read oldest first, and an entry goes to the machine lane once a frame that follows it in an unbroken chain says that it is
committed. That is safe, because a crash could have left just that prefix, and it would have been replayed. When the log is open, only the last 1 to 6 MiB have yet to be handed over. Options:

- *Reading only the log after the checkpoint.* That was the first guess, but under this load nearly all of the log is after the checkpoint: 50 of 54 MiB is typical.
- *Reading only headers, and checking entries when they are used.* A replica would vote before it knew that its log was damaged. Recovery relies on its knowing.
- *Reading faster.* 14 threads read 728 MiB in 0.75 to 0.92 s, whether through the page cache or past it, and in pieces of 128 KiB or of 4 MiB.
- *Small reads without read-ahead*, so that other processes' requests don't queue behind them. Alone that was as fast. In the grid the logs were open after 1.1 to 1.6 s, and not 0.9, though some were also larger.
  The likely cause is that each read waits for a processor while modules are loaded. It was taken out again.

A replay also stopped for things that can't matter to it. It waited 80 ms for a transcript, and dropped modules that it had loaded for a deployment and loaded them again. It cut checkpoints for moves that were long over,
and waited for one on the busy disk for 0.44 s.

**3. The election is held when the last replica is up.** It needs all seven, so earlier campaigns fail, and the next was up to 450 ms away. The first form only moved each replica's timer forward. Then the votes took over 150 ms, probably in
flushes to the busy disk, all the others stopped giving way at one moment, and the votes were split: that election took 0.55 s. Now the early campaign is a single attempt, and whoever is asked first waits a whole timeout.

**4. The files' first headers are requested together.** Read one after another, each waited behind the other processes' scans, and a process that had started 20 ms late began its replay up to 0.7 s late.

**5. A gateway resends the smallest backlogs first.** The leader lets small calls pass, but only in frames of their own. In a resend they shared frames with large calls, in the order in which their services had become active.

## What is left

- A service that is larger than the cache still drains its backlog at the speed of random reads.
- The 20 µs assumes that the files are in the page cache. After a real power cut they aren't, and a replay takes longer.
- Modules are loaded three at a time, and eight at most before a call needs them. A group with many different modules takes about 0.1 s for each of the others.
- A log that is kept long for a lagging replica, up to 256 MiB, is read whole at a start, and its old part first. That has not been timed. By the rate above, seven of them on one disk take 2 s. Dropping
  the old part unread would be safe, but then any restart would cost the lagging replica a copy of the whole state.
- After an upgrade that changes the sandbox, the first start on each machine compiles each module again, at about 2 s each.
