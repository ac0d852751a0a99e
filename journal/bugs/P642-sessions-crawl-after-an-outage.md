# P642: after an outage, sessions with many calls in flight crawl

Fixed, by [`router/parked.go`](../../internal/gateway/router/parked.go). No answer was wrong. On 4 busy cores the check [can still miss its limit](#what-is-left).

**How it showed.** In [a check from outside](../runs-of-the-outside-check.md#the-runs-of-fb27ab3b), a call ended 148 s after `restart-two`. No new heavy calls were made meanwhile.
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

What a hostile order of numbers still buys is that precedence over new calls at the same service.

## Two more steps

- **A group's refusal gave a session's whole line back** to its client, and the service then idled for the client's pause. A call that came below an accepted one is now parked again.
  That alone let hundreds go on one piece of old news, and the callee's wait was 1.7 s. They now go in strides that double, and it is 0.2 s.
- **A parked call starved behind its own followers.** Once a higher number had been taken, to wait in the group, those above it were sent too, and kept the queue too long for the parked one.
  A trace of seed 7302 (52 s) showed seven seconds with no reply. No call is now sent ahead of a parked one.

To let a parked call keep its old place, once the overload had ended, was a mistake. Places are in the order of arrival, so a line was parked again at each step (53 s).

In the simulation, three sessions with 500 calls each took these seconds through one gateway, with six seeds (`TestSessionsWithManyCallsInFlightLoseLittleTimeToRefusals`):

| | no admission, one seed | before | parked | and the fix of P550 | and those steps |
|---|---|---|---|---|---|
| to the slow service | 9.5 | 13.7 to 14.5 | 9.7 | 9.7 to 10.0 | 9.5 to 9.7 |
| through another service | 12.7 | 13.0 to 17.2 | 13.2 to 14.5 | 13.0 to 16.7 | 12.7 to 13.2 |

## What is left

These are as in the first table, and then the slowest call after the last fault. The machine's load was over 100, and its speed varied from run to run.

| | seed 7302 | 8822 | 8823 |
|---|---|---|---|
| no admission at all | | 19, 24, 24 | 14, 11, 25 |
| with all of this | 25, **30.5, 37** | 21, **49**, 28 | 15, 18, 16 |

At f0638458 seed 7301 took 14, 15 and 13 s, and seed 8824 **51**, 25 and 22. In that run 157 calls were open after 30 s, and the one that the log shows was being refused as `overloaded`.
It had no trace, and a traced run of that seed at c1a6c3b4 took about 15 s.

In the trace of the 49 s no group counted as overloaded, and mailboxes often had seconds of work, which is P100. From the 30th second the next fault added to it.
But `restart-two` took longer with admission in each pair, and that is not explained.

Large calls also drain slowly. A group that takes over 200 ms to answer never earns more than the [first window](../../internal/gateway/router/large.go), which is 13 calls of 96 KiB a second.
With periods four times as long, seed 8811 took 11, 15 and 24 s, against 15, 18 and 25, in one run each. What that costs small calls was not measured, so it was not kept.
