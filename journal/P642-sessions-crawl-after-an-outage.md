# P642: after an outage, sessions with many calls in flight crawl

Fixed, by [`router/parked.go`](../internal/gateway/router/parked.go). No answer was wrong.

**How it showed.** In [a check from outside](runs-of-the-outside-check.md#the-runs-of-fb27ab3b), a call ended 148 s after `restart-two`. No new heavy calls were made meanwhile.
For over two minutes those sessions got about 10 replies a second, and up to 2,600 refusals. Each has 192 calls in flight over HTTP, and resends a refused one by itself after 200 ms.

**The loop.** An outage's backlog makes an honest subject [overdraw](H550-every-call-claims-to-be-old.md). In an overload its early calls then got `gap` at once, and the missing ones were judged as new.
So of a session's 192 resends only the next number could run, and that comes every 100 ms on average. The others took places in the queue and in the log just to be turned away. That kept the queue long, and the overload alive.

**A wrong guess** was [P100](P100-a-backlog-on-few-cores-outlasts-ten-seconds.md), since the cores and the disk were full. But it was worse with those two scenarios alone, on a tmpfs.

## Options

These are the seconds of the slowest call after `restart-loaded` and `restart-two`, in single runs on 4 cores of a busy machine, and a tmpfs. The limit is 30. Seed 7302 also had the drill `overload`.

| | seed 7301 | 7302 | |
|---|---|---|---|
| as it was | 180, over 150 | | |
| no admission at all | 10, 14 | | what the cores can do |
| before the fix of H550 | 14, 24 | 57, 87 | |
| no bound on calls that come out of order | 13, 16 | 56, 81 | opens H550 |
| none on those for which a higher number waits | 15, 24 | 25, 26 | opens H550 |
| **park them at the gateway** | 21, 24 | 27, 31 | |

Two more were only reasoned. To bound how far ahead the higher number may be still lets each admitted call bring a thousand into the queue.
To hold early calls in the group, and judge them there in their turn, changes what an entry does, and leaves the Go client waiting behind a refused number.

A parked call is kept, but counts for nothing until its turn comes. It then joins the end of the queue, if that is under twice the length at which new calls are refused.
Only the first of a session's parked calls is sent again, to learn whether the missing number has come by another gateway. A subject that has not overdrawn still waits in the group, which is quicker for sessions that use several gateways.

What a hostile order of numbers still buys is that precedence over new calls at the same service. It makes no queue long.

In the simulation, three sessions with 500 calls each took these seconds (`TestSessionsWithManyCallsInFlightLoseLittleTimeToRefusals`):

| | no admission | before | after |
|---|---|---|---|
| to the slow service, by one gateway; by two | 9.5; 9.7 | 13.7; 14.0 | 9.7; 9.7 |
| through another service | 12.7; 12.7 | 16.7; 12.7 | 14.0; 12.7 |
