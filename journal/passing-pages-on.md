# A source sends each byte once

**The problem.** Each of a destination's seven replicas fetched its own copy, so the source read, encoded and sent each byte seven times. In a cooling order that is the group with no time to spare.
On [the full grid](where-the-time-goes.md) a hot group had 2.9 GiB to send for 415 MiB of services, its senders made the receivers rest after nearly every page, and 499 moves took 46 s.

## Options

Only the last was built.

| option | why not |
|---|---|
| A chain: each replica passes the pages that it has fetched to the next | Every link is used evenly. But all behind a slow replica go at its pace, a page takes seven hops, and each hop waits for its turn behind calls. |
| A late replica reads a peer's landed copy | It never touches the source. But up to 256 MiB have not landed, the peer reads and encodes them again, and such a page is of no single index. |
| The source pushes each stripe to one replica, which sends it to all | It needs acknowledgements and timers at both, beside the receiver's own. |
| The page is the finished table | [It gains little](tables-in-one-pass.md) but for tiny values: building is 0.2 s of a receiver's 2.1 for each GiB, and a peer's index and filter would have to be checked, which is what building costs. A table has 32 MiB, too much for a stripe. And one that a passer has built can't keep the source's checksum. |
| **For each stripe, one follower of the destination is a cache in front of the source** | [`passer.go`](../internal/replica/transfer/passer.go) and [`sharing.go`](../internal/replica/transfer/sharing.go). |

A passer knows nothing of its own replica's copy, so a full or slow disk there holds up nobody, and it has no timeouts. To a puller it is a part of the link: windows, rounds, refusals and resuming are as they were.
The model needed one rule more: a page is passed on only to a fetch of its own round.

## What it takes to stay together

| trouble | rule |
|---|---|
| Seven replicas must pick the same passer, with no message | The highest hash of the move, the stripe's first key and the replica's index wins. |
| One that has fetched a stripe directly gets another end for it, and would never again ask for the same stripes as its peers | A shared stripe ends at the key with the fewest bits beyond its first quarter. Different starts meet again within four stripes. |
| Over 4 GB, replicas whose speeds differ by a tenth drift further apart than any cache holds | One that is three of a passer's stripes ahead of the majority waits, for at most 2 s. One that is behind what is kept goes to the source. |
| Stripes go to all in turn, so a dead or slow replica would cost a timeout again and again | It is out until it has answered a probe in good time. A passer answers a first fetch at once, so its silence costs 100 ms, and is not taken for the source's. |
| A passer's memory is bad | The pairs keep the source's checksum. |

In the simulation, with one passer of six killed, cut off, slow or damaging its pages at each step, the source sends 1.0 to 1.2 times the state, and a majority has its copies at most 0.6 s later.

## A wrong sender

All copies now have the same pages. So a replica of the source that sends wrong pairs under a right checksum spoils all seven, where it spoiled up to four. At first that aborted the move.

Now a replica erases its first wrong copy at once, and only its second counts toward an abort. It fetches that one from a single sender, the next after its last counterpart. So one wrong sender spoils its own
receiver's copy, and perhaps that of the replica whose counterpart leads. Those two fetch theirs again at the takeover, from the next sender.

[Erasing a copy](who-holds-the-copy.md) makes a replica replay its log from its checkpoint, and here all seven do so at once. So for five minutes all copies from that source have one sender and no passer, and so do they after a wrong staged copy.

| option | why not |
|---|---|
| Compare the copy's sum with the source's total after each round, as a staged copy does | It needs no replay. But under writes a round's pages are of different indices, and there is no total to compare with. |
| Try again only if pages were passed on | That has to be remembered through a restart, and two senders for each copy can spoil a majority too. |
| Try again with two senders, as a direct copy has | Again up to four are spoiled. |

In the simulation, between groups of 7, with a sender that spoils every page: a move of 1 MiB under calls takes 4.4 to 4.7 s, and the destination's callers wait up to 20 ms, since its log is short.
Twelve moves in one order all end, after 38 replays on the seven replicas. With four or six wrong senders the move is aborted after 7.3 to 7.6 s, which includes the second copy.

**What is left.** In a source of 3, one follower may send two of the three second copies, and the move is aborted. And a busy destination answers nothing while all its replicas replay, as after a restart. That has not been timed on real machines.

## What it gains, and what it costs

Each line compares one build with and without passing on.

| | directly | passed on |
|---|---|---|
| 50 services, 130 MiB, between groups of 7 on four shared cores, alternating: CPU time of the source's followers, with their idle cost | 7.4, 7.4, 7.1 s | 5.0, 5.4, 3.7 s |
| that of the destination's | 7.3, 7.9, 7.5 s | 9.8, 9.6, 9.7 s |
| the order | 7.4, 7.5, 6.4 s | 6.2, 6.5, 4.5 s |
| 500 MiB between groups of 3, by one profile each: a sender's CPU time for a GiB; a receiver's | 2.0; 2.6 s | 0.9; 4.2 s |
| between groups of 3, one run each: 178 MiB of 32 B values; 400 MiB of 256 KiB values | 3.1; 4.8 s | 2.7; 4.7 s |
| `hot-source`, one run each, on 32 cores whose host denied them much time: the order; the longest wait | 20.7; 2.5 s | 14.3; 1.8 s |

On separate machines, eight groups ended 498 moves after 13.5 s. That had been 53 s, but 14.5 with only the budget's [idle cores](idle-cores.md), each in one run on other machines. So there it adds little: those sources had a core to spare.

**The bytes still travel seven times,** and now the receivers send them, who had the most to do already. On those machines a copy of 3.7 GiB was bound by its receivers, and took 85 s, against 70 without passing on.
So a copy with 64 MiB left goes directly once its source has no other, and about as much spare time as the destination. The passer compares the two, and says so in the page, so all receivers change at the same stripe.
The case for that rule is thin: in memory on 32 cores, `busy-gigabyte` took 8.1 s with it and 8.0 s without, in one run each.

Not built: a passer copies each page for each peer, since the transport doesn't say when it has sent a shared one. That is a tenth of a receiver's time in groups of 3.

## Wrong guesses

- Rounding within a stripe's second half is enough for binary keys. With decimal ones, stripes of 200 keys that began at odd hundreds never met those at even ones. Nor may a stripe whose simplest end is too near fall back to any other: it takes in the next stripe.
- A window asks for more pages than its stripe has. The passer had forgotten the finished stripe, said so, and the receiver threw the stripe away. The source sent 1.8 times the state.
- The time that a page waited for the receiver's own lane was held against its passer.
- Many scenarios keep a copy from a replica by cutting it off from the source, and it now got the copy from its peers. So in the simulation such a cut also loses the requests for that source's pages.
