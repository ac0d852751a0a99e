# Hostile services and clients, on real processes

The aim: no mix of services and clients takes a replica above 1.5 GiB, or a neighbour's wait above 100 ms, and each offender can
be moved and deleted within 5 s. `internal/e2e/hostile` tries that, and was written by someone who had not written the mechanism.
**Memory held in the last run of every case, and so did deletion wherever the moves ended. The neighbours' waits and the moves don't.**

Each case has a grid of its own. Two neighbours in the offenders' group get 100 calls a second each, and every reply is checked.
One of them calls a service in the group to which the offenders are later moved. The attack goes on until they have been deleted.

```sh
go test -count=1 -v ./internal/e2e/hostile -replicas 7 -attack 30s -timeout 1h | grep -v '^==='
go test -count=1 -v ./internal/e2e/hostile -more -run TestMore -timeout 1h | grep -v '^==='
```

## The figures

One run each, built with `CGO_ENABLED=0`, on a machine that other work kept busy (load 25 to 85 on 32 cores). With no attack the longest
wait was 16 ms, but a wait of a few hundred may still be the machine's. Waits are the longest, in ms. The slowest deletion took 2.5 s.

| 7 replicas, 10 s of attack | wait | during the move and deletion | peak RSS, MiB | move, s |
|---|---|---|---|---|
| 6 services answer each call with two more of 64 KiB | 113 | 597 | 506 | 0.3 |
| 24 of those | 102 | 1,234 | 550 | 1.7 |
| 40 are frozen and sent 64 MiB/s, with the registry paused | 211 | 316 | 582 | 0.8 |
| number 2 of ever new sessions | 71 | 264 | 326 | 0.4 |
| 40,000 calls/s whose replies never come | 104 | 182 | 294 | 0.8 |
| deferred replies of 32 KiB, never acknowledged | 287 | 320 | 496 | **21** |
| 40,000 new sessions a second | 139 | 167 | 323 | 1.3 |
| 5,000 resends a second, for replies of 1 MiB | 149 | 131 | 269 | 2.5 |
| 500 timers of 3 KB that never rest | 63 | 708 | 645 | **15** |
| a timer that burns its fuel | 166 | 121 | 74 | 0.3 |
| 300 calls/s, with a timeout of 5 s, to a slow service | 198 | 51 | 76 | 0.2 |
| 24 call a group that is dead | 201 | 195 | 275 | 0.6 |

| 3 replicas, 5 s of attack (`TestMore`) | wait | during the move and deletion | peak RSS, MiB | move, s |
|---|---|---|---|---|
| 24 small breeders | 73 | 244 | 453 | 1.8 |
| 2,000 small breeders: **a neighbour's call was refused** | 1,787 | 8,306 | 1,317 | **38** |
| 2,000 breeders of 1 MiB: **refused**; an earlier build | 1,086 | 13,174 | 667 | **over 120** |
| 800 ask for 3 MB of timers each | 96 | 386 | 721 | **6.2** |
| 24 with timers that never rest | 211 | 5,922 | 1,074 | **over 120** |
| 100 fill the records in turn: **refused** | 115 | 173 | 563 | 2.2 |
| 200 begin to burn their fuel at once | 659 | 449 | 111 | 2.2 |
| a client offers 2,000 calls/s of 1 MiB | 1,177 | 240 | 536 | 0.5 |
| 24 are offered 400 MiB/s to write | 1,859 | 5,527 | 1,229 | **over 120** |
| 24 are asked for 2,000 replies/s of 1 MiB; an earlier build | 388 | 2,215 | 1,310 | **aborted** |
| deferred replies of 1 MiB, never acknowledged | 643 | 179 | 789 | **15** |
| 24 ask another group for replies of 1 MiB | 66 | 50 | 191 | 0.2 |
| 200 send calls of 1 MiB to another group | 1,554 | 3,755 | 582 | **21** |
| the neighbour itself is sent small calls, large calls, early calls | 427, 418, 195 | 97, 1,023, 120 | 561 | 0.8 |

## What was mended

| found | cause | after |
|---|---|---|
| A neighbour's calls were refused when breeders moved away, in 3 of 4 runs. | Any backlog of 32 MiB on a stream refused all callers. And a stream counted as stalled when its oldest slice was 1 s old, so a slow one stopped holding back its heavy senders. | Stalled means that nothing is acknowledged. Toward a group that answers, only heavy callers are refused. |
| 800 services took all three replicas to 4.6 GiB, where the test killed them. | A handler's own new timers were not counted, nor their size. | 721 MiB |
| Resends made neighbours wait 8 to 40 s. | The router's lane copied 1 MiB for each resend. | 8 s, by the next cause |
| | The leader answered faster than its link to the gateway drained. Neighbours' answers were dropped in the same frames, and sent again after `TakenResend`. | Large answers have their own frames, which are dropped first: 0.1 s, against 8.1 s in two runs each. |
| 2,000 small breeders took 1,835 and 1,761 MiB. | The collector let a large heap double. These two builds also used cgo, whose allocator held 380 MiB in another case. | 1,317 and 1,345 MiB, without cgo. A large heap grows by half. |
| A gateway reached 4.6 GiB, for a token with room for 307 MiB. | Finished calls kept their bodies while a flow's array pointed to them, and the heap doubled. | 760 MiB |

The first mend refused nobody toward a group that answers. With it, 200 senders of 1 MiB filled the pool of records: the neighbour waited
11 s and was refused, and a move was aborted. So heavy callers are still refused.

## What still breaks

1. **Streams and links are in order, and are bounded in bytes and not in time.** A service that leaves forwards its whole mailbox at
   once, and its neighbours' calls to that group wait behind it. So do the seals of other moves, which are aborted after 3 s. Each sender
   may also add one handler's calls to a long stream, and there is no window in bytes between a gateway and a leader. Forwarding at the
   stream's pace would mend the first, but a drained group must then not be retired while it has messages to forward. Not tried.
2. **A pool can be used up.** `admission.Pool` gives n holders 1/(n+4) each only if they give back what they hold. Holders that come in
   turn and keep it each take a part of what is left, and one piece of any size is admitted. After a hundred, the share is below
   the reserve, and a neighbour can't make a call of 32 KiB. Nothing takes memory back, so that lasts until they are deleted.
3. **Moves of heavy writers take long.** Each move may run 32 MiB ahead, and then sends four times that. A group sends such backlogs at
   48 KiB/ms, in the order of the moves. A move that has once caught up reports no more progress, so the last are aborted as idle.
   Sharing one credit among a group's moves was tried: 24 then ended about one a second, and the last were still aborted. It was
   left out, because it might slow the services of an ordinary order, and that could not be measured here.
4. **Saved outcomes move with their service.** A client that never acknowledges gives a service 256 to 512 MiB of them.
5. **Time is shared by service.** Whoever may deploy 2,000 services gets 2,000 shares. And 200 services that have not yet had a long step
   each get one before they count as slow.
6. **A move doesn't ask whether the destination has room for the service's records.** As offenders leave, those that remain fill the
   source's pool again, so the destination can be given many pools' worth. That is the likely cause of 1,874 MiB in one run of the 800,
   with cgo and before the change to the collector, in which the moves took a minute. It was not seen again.

Not tried: many tokens at once, calls between services that come early, a slow network, and tens of thousands of services within their reserves.
