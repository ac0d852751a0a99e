# Several pages in flight

**The problem.** Between sites with a round trip of 80 ms, a copy went at 5 MiB/s where one plain TCP stream went at 31. A receiver asked for one page and
waited for it, because only that page says where the next one starts. To make up for that, pages grew with the round trip, up to 4 MiB. But a page that
took more than 500 ms was given up, and the next replica was asked, over a connection that had yet to grow its congestion window. So large pages were often fetched in vain.

## Options

Only the last was built.

| option | why not |
|---|---|
| Larger pages, with a longer timeout | The link is still idle for a round trip after each page, and a dead sender is noticed later. |
| Split the space into ranges, and fetch them side by side | Nobody knows good boundaries in advance. The record of progress would need a place in each range, and tables would no longer be written in order. |
| The sender streams until it is told to stop | It needs acknowledgements, timers and its own pacing, beside those of the receiver. |
| **The receiver says how many pages it has room for, and the sender remembers how far it has got** | |

In that design ([`transfer/window.go`](../internal/replica/transfer/window.go)) every fetch is still complete in itself: it names the next page that is needed, by number and by key.
The sender's cursor only keeps it from sending a page twice. So either end may crash as before, and all timers stay with the receiver.

- **Memory.** A receiver has one page in flight for each copy, and 12 more for all of them together. A page is at most 1 MiB.
- **Calls don't wait behind pages,** which have a connection of their own, as before.
- **The first page of a window is alone, and 256 KiB.** Most copies have no other, and a refusal then wastes nothing.
- **A timeout is twice what the last page from that group took,** from 500 ms to 4 s. A page carries the time of its fetch, so one that comes too late still corrects that.
- **A missing page** shows when the next comes, and the window begins again at once, with the same sender.
- **One record of progress.** The puller used to run a page ahead of the intake, so that the next page travelled while one was written. Now it takes the intake's word.

## Figures

Real processes on one busy machine (load average 30 to 80), two groups of three. A relay between the groups delays each way by 40 ms, has at most 2.5 MiB unacknowledged on
a connection, and starts slowly as TCP does. One plain stream through it goes at 28.4 MiB/s. The time is that of the whole move, with its verification and its messages.

| 514 MiB, in values of 2 KiB | three runs | MiB/s |
|---|---|---|
| one page in flight (`af9ff86`) | 25.9, 52.8 and 29.0 s | 10 to 20 |
| a window | 20.1, 20.4 and 20.0 s | 25 to 26 |

## Wrong guesses

- I meant all pages to have one size. But each has a fixed cost at both ends, and simulated replicas with pages of 128 bytes missed their rates.
- A page was charged for no more than what was left of the copy, and a catch-up doesn't know what is left. With one page in flight that was put right a
  moment later. With 13, a catch-up went in bursts, seconds apart. Only a window's first page is now charged so.
- One story held a move before its verification by cutting off the source's writes. That worked only because the copy was slow enough to get a page
  from a later checkpoint. It now sees to that itself, and checks that the move was held.
