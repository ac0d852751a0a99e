# Fetching a copy from two senders

**The problem.** 600 MiB took 10 to 12 s to move between machines of 4 cores, whatever the ceiling on the rate. One replica of the destination had its copy after 4 s, and the others after 9.
Plain TCP between the same machines showed the cause:

| | MiB/s, over 14 machines |
|---|---|
| one connection | 68 to 211, and under 90 for most |
| three connections to the same peer, together | 59 to 377, about 110 for most |
| one to each of three peers, together | 190 to 470 |

So the limit was on each pair of machines. At that rate 4 GB takes a minute, and the aim of 10 s for each GiB can't be met. Clouds limit single flows too, and so does a long round trip.

## Options

Only the last was built.

| | why not |
|---|---|
| More connections to one sender | They gain little, as above. |
| Divide the space into a few long ranges | Each needs its own table and its own place in the record of progress, and its own handling of refusals. |
| Guess boundaries at the receiver, from the keys of the last page | Keys that are text, or that come in clusters, make stripes empty or huge. |
| **Short stripes, of which the second is kept in memory** | [`transfer/stripe.go`](../internal/replica/transfer/stripe.go). Pages are still written in order, and the second stripe can be forgotten at any time. |

The sender finds a stripe's end by bisecting the keys, with Pebble's estimate of the bytes in a range, which reads only indices ([`store/split.go`](../internal/storage/store/split.go)).

There are two senders and not three, because two reach the ceiling of 160 MiB/s. Also, a replica of the source that has diverged unnoticed spoils every copy that it has a part in.
That is now up to four of seven, so such a move may be aborted where before it went on.

## Figures

One run each, good for choosing.

| | one sender | two |
|---|---|---|
| 600 MiB, two groups each, side by side | 10.6 and 10.0 s | 8.0 and 8.0 s |
| `haul 7101`, 722 MiB rewritten at 24 MiB/s: the later rounds | 10.0 to 11.7 s | 8.9 s |

## Wrong guesses

- A stripe was dropped if none of its pages had come when its turn came, to get rid of a dead second sender. On a long link a stripe lasts one round trip, so half were dropped,
  and `TestCopiesFillALongLink` failed. A dead sender is now noticed by the usual timeout.
- The stripe's size was a limit of its own. A seed that drew one byte copied one key in each round trip. It now follows from the pages that may be in flight.
- On a second set of machines, on which a call took a third more CPU time, 520 MiB took 11 to 20 s even with two senders. I blamed the disk's limit of one buffer in flight.
  With buffers of 512 KiB and 1 MiB it took 16.4 and 11.6 s, and with the usual ones 11.0, so that was wrong. The replicas of one group got 40 to 100 MiB/s, and the slowest sets the time.
  Whether its links or its senders limited it was not found.
