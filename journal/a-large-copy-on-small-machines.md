# A large copy on small machines

**The question.** `busy-four-gigabytes` took 88 s on machines of 2 cores, where their links and disks would allow 15. What does each MiB cost such a machine, in its network, its page cache and our code, and what does the copy wait for?
One large machine has no packets, and its memory has been used before. Two groups of 7 on separate machines answer it, with three more for the registry, the gateway and the generator.

Each borrowing gave other virtual machines, whose speeds differ by a factor of two. So only runs with the same letter compare, and each figure is of one run.

## What a MiB costs

| CPU time, ms | on an idle machine | under the traffic |
|---|---|---|
| receiving it, in the kernel and the network's tunnel | 3.1 | about 3 |
| sending it, likewise | 2.8 | about 3 |
| writing it into memory that the machine has given back to its host | 2.8 to 3.2 | 2 to 3.3 |
| the same into pages that are used again; past the page cache | 0.6 to 0.9; 0.1 to 0.3 | |
| our code and TLS: at a receiver; at a sender | | 1.8; 3.3 |
| **a receiver's whole machine; a sender's** | | **8.1; 6.3** |

The traffic leaves a follower 1.25 cores, and the budget keeps 0.2 of those idle. So **the limit under this traffic is 130 MiB/s, or 29 s,** and not 15. Six senders for seven receivers allow 143. A leader has only 0.7 cores left.
It is always among the last, and gives way. The move waits for five replicas, and so for the second slowest follower.

## What the copy waited for

It went at 55 to 75 MiB/s, with 0.7 cores idle at both ends.

- **The pipeline ran dry at every second stripe.** A lone copy had one stripe ahead. If that was complete when its turn came, the lane wrote all of it with no fetch under way, and began the next with one small page.
- **Each receiver had two senders,** so some followers sent half as much again as others, and a receiver went at the pace of its slower one.
- **One lane did everything in turn.** In a traced second it spent 380 ms in `write`, 75 on write-back, 310 in giving turns and waiting for a processor, and under 100 in our code.

## What was tried

The figures are of the followers' first round, in MiB/s, and of the whole move of 1,000 MiB. That has about 5 s which don't shrink with the rate: the first checkpoint, the later rounds, the hand-over, the mirror and the last reading.

| machines | | the slowest; the median; the fastest | the move, s | stall, ms |
|---|---|---|---|---|
| A | as it was | 46; 80; 97 | 16.9 | 106 |
| A | **stripes from all followers, three ahead, and a scribe,** under the profiler | 37; 90; 100 | 19.0 | 138 |
| A | that, with the scribe at nice 10 | 39; 92; 110 | 17.5 | 141 |
| A | the scribe drops its pages once they are written | 71; 95; 100 | 18.6 | 86 |
| B | as it was | 42; 57; 66 | 21.3 | 71 |
| B | **stripes from all followers, and a scribe** | 75; 90; 104 | 18.1 | 90 |
| B | that, with stints of 400 µs in place of 80 | 58; 77; 101 | 18.0 | 140 |
| B | and no heed to the group's share | 70; 89; 110 | 18.7 | 201 |
| B | and dropping its pages | 92; 102; 108 | 16.7 | 99 |
| C | as it was | not comparable | 17.9 | 74 |
| C | only the stripes, under the profiler | | 21.2 | 105 |
| C | those, and no turns at all | | 18.8 | 275 |
| D, with 1,400 MiB | only the stripes | | 21.2 | 104 |
| D | passed on, so that the source sends each byte once | | 32.1 | 134 |

So the stripes alone showed no gain: they leave the lane as the limit. With the scribe they raise the median follower by an eighth on one set of machines and by over a half on another. At this size the move hardly shows it.

- **Stripes.** A lone copy opened them as a shared one does, so the rules for a partner were gone.
- **The scribe** wrote a long table on a thread of its own, which the kernel interrupts for calls.

## At full size: both were taken out

`busy-four-gigabytes` on machines E, with the same seed. One run each, 25 minutes apart, since the script for the other four failed.

| | the move | stall | bystanders' p99 | the median call: before; during the copy |
|---|---|---|---|---|
| 409739d9 | 88.5 s | 80 ms | 1.4 times | 27; 33 ms |
| c2262bfc, with the stripes and the scribe | 64.6 s | **196 ms** | 2.5 times | 29; 36 to 60 ms |

The copy took a quarter less time, and its callers noticed. In all four pairs of runs the stall was longer, by 19 to 116 ms. A move is judged by its stall, so the copy is as it was.
The code is in the commits "Fetch a lone copy's stripes from all followers in turn, several at a time" and "Write a long copy's tables on a thread of their own", and their tests in "Test a lone copy's senders and its scribe".
To try next: both, with a wider margin of idle cores, and with no scribe on a leader.

| also not kept | why |
|---|---|
| Passing a lone copy on | The source sends each byte seven times on purpose. The receivers have the most to do, and passing adds 5 ms to their 8. |
| Dropping the pages | It makes slow machines as quick as the others. But the reading after the takeover then took 4 s in place of 1.5, and a miss takes 90 to 200 µs from the disk, on the lane that runs calls. Machines that keep their memory would pay that for nothing. |
| Longer stints, no turns, no share | They lengthen the stall, and not the rate: a receiver then has 0.4 to 0.6 cores idle, and its host denies it time when it uses more. |
| Nice 10 | It gains nothing, and an urgent copy must have its third of a full machine. |

The switches for these were a few lines each, and were not committed.

## What stands in the way

Six of a receiver's eight milliseconds are the kernel's and the host's. 30 s would take every idle cycle of all seven receivers and all six senders, and a machine that uses both of its cores fully is [denied 0.3 of them](at-the-limits.md). Callers notice well before that.

## Wrong guesses

- That the senders' rests set the pace, since nearly every page has one. A rest is never less than the page's own time.
- That a lane which is in `write` for half of its time would go twice as fast without that. Its turns took the place.
