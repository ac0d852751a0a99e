# S963: after a loaded restart on starved machines, calls take over 10 s to end

Open. It is what [P642](P642-sessions-crawl-after-an-outage.md) and [S961](S961-a-backlog-crawled-to-a-slow-group.md) have left. No answer is wrong.

**Found by** whoever ran the check from outside.

**How it shows.** These are single runs of that check with `--slack 1 --rate 100 --largest 16`, three groups and a real disk. All nodes and the check shared 5 cores of a busy machine.
Where both faults are dealt, the second begins while the first one's calls are still open.

| seconds until the last outcome | `restart-loaded` alone, seed 52003 | `restart-loaded`, `restart-two`, seed 52001 | the same, in groups of 3 |
|---|---|---|---|
| before S961 | 16.6 | 42.6, 19.9 | 9.3, 9.6 |
| no group ever counts as overloaded, and both windows are wide | | 46.2, 22.9 | |
| after S961 | 19.6 | 48.0, 26.5 | 9.5, 9.1 |

**The cause** in those runs is want of CPU, as in [P100](P100-a-backlog-on-few-cores-outlasts-ten-seconds.md), and not admission. The cores were about 90% busy or more in every second of the backlog.
That is 960 calls after `restart-loaded`, and 1,536 after `restart-two`. Each takes some 90 KiB through seven logs. With the other traffic ended, the cores finished 100 to 200 of them a second.

A profile of all nodes is flat: 27% in system calls, and of the whole 11% in handlers, 10% in checkpoints and 5% in HTTP. So no one saving would halve it. Two things add to the work:

- Each change of leader has all open calls sent again. Leaders gave way four times in one run, for lack of CPU time.
- A gateway refuses what it expects to wait for over half of its timeout, and these clients resend each refusal after 200 ms. That made up to 1,800 requests a second.

Slow commits cap a group's work too. An entry holds at most 48 ms of handlers, and four entries may wait for their commits.

## A second attempt

It traced the gateway's queues and the CPU time of each process, and took out each limit that could hold a backlog up. None of that gained anything, so none was kept.
These are runs of `restart-two` alone, with seed 52001 and the flags above, on 5 cores. Builds that share a column ran alternately. The host's speed varied by about two to one.

| seconds until the last outcome | groups of 7 | groups of 7, while the host was slow | groups of 3 |
|---|---|---|---|
| as it is | 11.0, 12.0 | 17.7 | 4.4 |
| no group is overloaded, no new call is refused for its timeout, and both windows are wide | 11.6, 11.5 | | 3.7 |
| each entry in a backlog has the largest budget | | 18.5 | |

So the time goes with the number of replicas that share the cores, which were about 95% busy. The check itself used an eighth of that, half of it in its proxies.
Its probes, moves and exports go as fast as they are answered, and so take whatever CPU the backlog leaves. In two runs on a quick host, the unchanged program kept the limit, with 9.2 and 9.5 s.

Two things in the traces would matter with more cores too. Resends of calls that had timed out were refused like new ones: that is [S1221](S1221-a-resend-is-refused-again-and-again.md).
And a service's small calls wait at the gateway behind its large ones, which went at 12 a second for 3 s while its group took in the streams' backlog. That run of `restart-loaded` took 10.6 s, with the fix of S1221.

In the same run, the twelve scenarios before it and three drills kept all of their limits with `--slack 1`.

**The test.** `TestABacklogEndsWithinTenSecondsThoughCommitsAreVerySlow` (`sim`) is expected to fail. The simulation has no shared cores, so it starves the groups with flushes of 200 ms.

That test takes 16.7 s. With 200 ms of handlers in an entry it takes 13.2, with twelve entries waiting for their commits 14.0, and with both 6.7. Larger entries or streams' windows gain nothing.
That was not kept: it would mend only the test's stand-in for a lack of CPU, and would put more work ahead of a move's messages.

**Perhaps seen again** at c90e5c24, in `TestTheDrillsHold`, on 32 cores with a load of about 200. A group of three had a power cut and lost one disk, and took 19 s to be whole.
Some 7 s after its restart, 13 probes were refused as `overloaded`. The run's logs were not kept, so the cause is not known. Four more runs at that load passed, as did four of 4810e2f4 beside them.
