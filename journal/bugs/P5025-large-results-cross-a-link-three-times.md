# P5025: many large results cross a gateway's link three times

Open. No answer is wrong.

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** A gateway got 100 Mbit/s from the replicas, and 16 readers fetched 1 MB by one query after another. The link carried 550 to 580 MB, of which they got 160 to 195. Another service's calls took up to 9 s, and no query was refused. That was so in 3 runs of 3. By calls, 510 of 515 MB were useful. At 1 Gbit/s with 200 readers, queries wasted 39% and calls 1%.

**The cause** is that of [S5003](S5003-large-queries-stop-their-groups-calls.md), by reading. Here each result is quick, but waits behind the others.

**No fix was built.** That of S5003 would do. Queries beyond its window should be refused.

**The test.** `TestManyLargeResultsCrossALinkOnce` (`sim`) is expected to fail. It counts the copies that are sent.
