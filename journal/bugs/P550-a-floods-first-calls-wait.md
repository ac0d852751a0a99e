# P550: the first calls of a flood wait for seconds

Fixed. A flood is recognized after about half a second, and all that had come by then was run. At five times the capacity those calls waited for 3 s.

## Where they wait

These are single runs of `throughput` with two groups of three, on five cores of a busy machine. They carry about 110,000 calls/s, and were offered 500,000.
When the overload began, 1,500 clients' calls had been begun, 4,800 were in mailboxes or on their way, and 560 at the gateway. So most could still have been refused. But an attempt names the groups to avoid when it is sent.

## Options

| | |
|---|---|
| Recognize it sooner | A burst looks the same until it ends, and bursts must not be refused. |
| Refuse what the gateway holds | That is under a tenth here. It does for a flood at a single service. Kept. |
| Have the gateway recall the calls in mailboxes, and send them again | Kept: [`host/turnback.go`](../../internal/statemachine/host/turnback.go). |
| Have the group refuse them there | Only a handler can tell whether its call leads to the overload. Not built. |
| Have it return them whenever a call comes that avoids a group | It needs no new message, but a resend in doubt would be returned for ever. Not built. |

The first try of the recall (eb13d947) took the longest wait from 3.8 and 3.1 s to 2.0, and was dropped. New calls filled much of the room that it made, since the cap started at the length of the queue.
It now starts at what is served in 200 ms.

These are the longest waits as each change was added, on four cores that carried 90,000 calls/s and were offered 350,000:

| before | the recall | held calls are refused | the cap starts low |
|---|---|---|---|
| 3.1, 2.8, 2.2 s | 1.3, 1.6, 1.8 s | 1.3, 1.3 s | 1.1, 1.0 s |

On 32 quiet cores, alternately, with shortened workloads. The first run before was starved by its host.

| | before (53b48a8c) | after (c1a6c3b4) |
|---|---|---|
| `throughput` at 1,125,000 calls/s: the longest wait | 2.7, 2.3, 2.3 s | 1.1, 1.1, 1.2 s |
| calls answered a second, in thousands | 227, 240, 256 | 244, 224, 234 |
| at 450,000: the longest wait | 1.5, 0.9, 1.3 s | 0.8, 0.9, 0.7 s |
| each second's p99, from the third | 301 to 860 ms | 364 to 614 ms |
| `hot-group`: the stall | 522, 504, 552 ms | 366, 424, 472 ms |
| its other groups' calls that were refused | 64, 96, 32 | 32, 48, 56 |

## Why it is safe

The group answers `Busy`, as it already did for [an excess](P165-a-great-flood-is-admitted-at-first.md), and only for attempts that it takes out of the mailbox. A frozen service returns none, since their copies may run at its destination.
A call whose run is to be repeated stays, or the next one would inherit its lookup of an address. Older builds ignore the message. The mutant `keep-a-call-that-is-asked-back` was caught by the eighth seed.
