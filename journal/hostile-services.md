# Hostile services and clients, on real processes

The aim: no mix of services and clients takes a replica above 1.5 GiB, or a neighbour's wait above 100 ms, and each offender can
be moved and deleted within 5 s. `internal/testing/e2e/hostile` tries that, and was written by someone who had not written the mechanism.
**In the last run of every case, memory held, no neighbour was refused, no move was aborted, and deletion held. Many waits are still
over 100 ms, and moves of many heavy writers take over 5 s.** The tests demand the first three, and only report the times.

Each case has a grid of its own. Two neighbours in the offenders' group get 100 calls a second each, and every reply is checked.
One of them calls a service in the group to which the offenders are later moved. The attack goes on until they have been deleted.

```sh
go test -count=1 -v ./internal/testing/e2e/hostile -replicas 7 -attack 8s -timeout 1h | grep -v '^==='
go test -count=1 -v ./internal/testing/e2e/hostile -more -attack 5s -run TestMore -timeout 1h | grep -v '^==='
```

## The figures

Waits are the longest, in ms, and the tests print where the time of each went. A move's time is that of the whole order. All replicas share one disk.
*Before* is `852247b`, on a machine with a load of 25 to 85 on 32 cores, so its waits of a few hundred may have been the machine's.

Two runs each of `27bb6d3`, on a quiet 32-core EPYC. With no attack the longest wait was 17 ms. The slowest deletion took 1.0 s.

| 7 replicas, 8 s of attack | wait | during the move and deletion | peak RSS, MiB | move, s | before: wait; move |
|---|---|---|---|---|---|
| 6 services answer each call with two more of 64 KiB | **149**, 47 | **120**, **141** | 381 | 0.2, 0.2 | 597; 0.3 |
| 24 of those | **106**, 84 | **217**, **117** | 472 | 0.4, 0.3 | 1,234; 1.7 |
| 40 are frozen and sent 64 MiB/s, with the registry paused | 23, 27 | 25, 21 | 161 | 0.2, 0.2 | 316; 0.8 |
| number 2 of ever new sessions | 53, 27 | 48, 46 | 300 | 0.1, 0.1 | 264; 0.4 |
| 40,000 calls/s whose replies never come | **102**, 72 | **169**, **118** | 218 | 1.2, 1.1 | 182; 0.8 |
| deferred replies of 32 KiB, never acknowledged | 12, 9 | 29, 19 | 320 | 1.8, 1.8 | 320; 21 |
| the same of 1 MiB | 53, 50 | 68, 16 | 567 | 5.0, 3.3 | 643; 15, with 3 replicas |
| 40,000 new sessions a second | **162**, **140** | **194**, **261** | 311 | 1.7, 1.6 | 167; 1.3 |
| 5,000 resends a second, for replies of 1 MiB | 100, **114** | 88, 99 | 257 | 1.1, 1.1 | 149; 2.5 |
| 24 have 500 timers of 3 KB that never rest | 94, 58 | **171**, **168** | 643 | **6.9**, **5.7** | 5,922; over 120, with 3 replicas |
| a timer that burns its fuel | 84, 86 | 53, 51 | 76 | 0.1, 0.2 | 166; 0.3 |
| 300 calls/s, with a timeout of 5 s, to a slow service | 75, 71 | 60, 48 | 75 | 0.2, 0.2 | 198; 0.2 |
| 24 call a group that is dead | 88, 86 | 55, 80 | 193 | 0.2, 0.2 | 201; 0.6 |

The host's part of a calm call (`BenchmarkCalmCall`, six alternating runs there) took 1.8 to 2.5 µs on `80266fb`, and 1.8 to 2.4 on `27bb6d3`. On a leader it took 2.1 to 3.0, and 2.2 to 3.0.

One run each of `9330b66`, on 8 cores of a shared machine. The slowest deletion took 0.7 s.

| 3 replicas, 5 s of attack (`TestMore`) | wait | during the move and deletion | peak RSS, MiB | move, s | before: wait; move |
|---|---|---|---|---|---|
| 24 small breeders | **117** | **285** | 389 | 2.5 | 244; 1.8 |
| 2,000 small breeders | **777** | **781** | 781 | **23**; 2.6 each | 8,306, refused; 38 |
| 2,000 breeders of 1 MiB | **157** | **362** | 657 | **36**; 2.1 each | 13,174, refused; over 120 |
| 800 ask for 3 MB of timers each | **154** | **166** | 630 | 2.7 | 386; 6.2 |
| one with timers that never rest | 41 | 36 | 224 | 1.6 | 708; 15, with 7 replicas |
| 100 fill the records in turn | **114** | 38 | 594 | 2.0 | 173, refused; 2.2 |
| 200 begin to burn their fuel at once | **689** | **486** | 111 | 2.3 | 659; 2.2 |
| [24 with a module each](loaded-modules.md) | 42 | 74 | 485 | 2.4 | |
| a client offers 2,000 calls/s of 1 MiB | 35 | 27 | 320 | 0.1 | 1,177; 0.5 |
| 24 are offered 400 MiB/s to write | 33 | **769** | 1,053 | **43**; **11** each | 5,527; over 120 |
| 24 are asked for 2,000 replies/s of 1 MiB | **189** | **480** | 999 | **7.6** | 2,215; aborted |
| 24 ask another group for replies of 1 MiB | 50 | 44 | 159 | 0.2 | 66; 0.2 |
| 200 send calls of 1 MiB to another group | 61 | 56 | 355 | 0.9 | 3,755; 21 |
| the neighbour itself is sent small calls, large calls, early calls | 54, **130**, 24 | 39, 12, 13 | 292 | 0.2 | 1,023; 0.8 |
| several attacks at once | **101** | **405** | 1,034 | **12**; **7.1** each | |
| the same for 20 s; for 60 s | **241**; **825** | **420**; **317** | 1,411; 1,441 | **32**; **45** | |

*Each* is the longest move, without its time in the registry's queue. The last row is within 7% of the limit on memory. Its leader's heap
reached 657 MiB, of which 447 were live, beside a full cache and twelve modules. Nothing bounds the sum of those, so a worse mix may pass 1.5 GiB.

## What was mended first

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

## Shares that can't be used up, and short streams

No figures were kept for these changes one by one, nor for any rivals. The columns *before* have what they started from. With all of them (`77a8e7d`), one
run on a machine with a load of 130 still refused a neighbour and aborted a move among 2,000 small breeders. The other cases that it reached passed.

| the problem | the change |
|---|---|
| `admission.Pool` gives n holders 1/(n+4) each only if they give back what they hold. After a hundred that came in turn and kept it, a neighbour couldn't make a call of 32 KiB. | Each service may also have an equal part of the pool, whatever the others hold (`59bc04c`). Memory can't be taken back from a service, so the price is that a pool may hold two to three times its size. |
| A stream is in order. A service that left forwarded its whole mailbox at once, and neighbours' calls and other moves' seals waited behind it for seconds. | A stream is kept to 2 MiB, and beyond that its senders take turns (`72bc67f`). A forwarded mailbox counts as one sender. Only each sender's own order matters, which the model checked first (`04068cb`). This replaced a count of each service's bytes on a stream. |
| Large calls filled the connection and the leader's queue, which are in order too. | A gateway has a window in bytes for its large calls to a group, in which services take turns (`9ee48aa`). |
| Each move of a heavy writer could run 32 MiB ahead, and without limit until its copy was done. One that had once caught up reported no more progress, and was aborted as idle. | A group's moves share one credit, from the start of their mirrors, and a verified move reports (`d93b61f`). |
| When checkpoints fell behind, a replica applied no entry, so everyone waited. | The leader logs that earlier, and the services that have lately written most wait instead (`d93b61f`). |
| A client that never acknowledged gave a service up to 512 MiB of saved outcomes to move. | The limit was halved (`d93b61f`). |
| A destination could be given many pools' worth of records. | It refuses a seal whose records don't fit, which aborts the move (`d93b61f`). |

Two changes beside those also have no figures. The API's `Call` got a deadline, and no metric is labelled by service any more (`ae1c70b`). And a group's replicas
[take turns at checkpoints](../internal/replica/checkpoint.go), since after a restart only the first to finish its replay has to be quick (`80266fb`). Its message
says that a busy replica then writes a third as many. Seeds 77100001 to 77101000 passed on it.

## What the profiles then showed

CPU profiles were labelled by entry, and read for the entries that took over 40 ms. The figures are single runs on 8 cores of a shared machine.

| found | cause | change |
|---|---|---|
| Among 2,000 small breeders, the neighbours waited 9 s and were refused. | After one long entry a neighbour had more calls than fit in one turn. It joined those with a backlog, got a two-thousandth of the time, and was never idle again. | A service that was idle stays ahead for up to 64 turns, if few others want that place (`1db0d50`). With the next change, 0.8 s, and no refusal in two runs. |
| They took 1,264 MiB, and once a move was aborted for its records. | Callees' records were not charged. Callers' can't be refused, and lasted 30 s. | Both cost 128 bytes, and a service over its share forgets idle callers after 2 s (`c773022`): 788 MiB. |
| Deletions held a group for 250 ms. | The scan for the records to keep stepped over every timer and outcome that had ended. And each deletion's first page ran in the entry that brought it. | Outcomes are found by their sessions, in the service's own turns (`f338dad`). |
| Entries with large calls took 50 to 170 ms. | Buffers grew by a quarter at a time. | They are sized at once (`101bd10`, `1abb4d2`). Doubling them was tried first and gained nothing, 251 ms against 238, since Go clears the spare room. |
| The first busy entry took over 100 ms. | Four crews each made an instance, under one lock. | They do it side by side (`74f9b20`). |
| 24 services with restless timers took 7.2 s to move, with 7 replicas. | Each could write 4 MiB before it counted as one of those that share the credit. A slowed writer also got a second credit, and until then earned at the full rate. | `82e1a7f`, `cdd64bd`, `52e1c99`. With 3 replicas, sending the backlog went from 3.4 s to 1.1 and 1.3. With 7 it still takes 2.8 s, after 2.2 to 3.7 s of copying, and the moves 5.7 to 6.9 s. |

## What still breaks

**Moves of many heavy writers.** The disk is the limit: six replicas wrote 860 MB/s to it. Each checkpoint writes all the calls that wait again, up to 125 MiB of
them beside 70 MiB of changes, and holding writers back keeps their mailboxes full. Checkpoints then take 1 to 4 s, and each move waits for two. While one move runs at a time
it takes 1.3 to 2 s. Writing a large waiting call only once is the next thing to try.

| 24 are offered 400 MiB/s | the order, s | the longest move, s |
|---|---|---|
| **as it is**; a quiet machine, and then a shared one | 29, 28; 28, 31, 43 | 16, 12; 10, 13, 11 |
| a group with moves writes only 48 MiB/s for 5 s after its checkpoints were behind (`1e77c0d`); a quiet machine | 38, 36 | 14, 13 |
| a gateway's window in bytes for each service (not kept) | 35 | 12 |
| a checkpoint may have 4 MiB on its way to the disk, and not 128 KiB (not kept) | 20 | 9 |

The last is one run, and misses the aim too. It would put a log's flushes behind each checkpoint on every grid, and that was not measured.

**Offenders that are not yet known.** When 200 wake at once, each has one long step before it counts as slow, and a neighbour that wakes after them waits for that.
Waking timers among the services with a backlog gave 189 ms for 606, but a neighbour with a timer would then wait behind every backlog. Serving the last to wake first gave 513. Neither was kept.

**Many records.** Some steps take time in proportion to a service's records: growing a table, writing them for a checkpoint or a mirror, and reading them at a move's destination.
With 80,000 sessions in each of four services that is 110 to 240 ms. Writing only the oldest 256 at a time gave 111 and 170 ms, which is no gain. Charging a session four times as much
gave 47 ms, but a service could then take only 55 new sessions a second from honest clients. Neither was kept. Among 2,000 small breeders, a checkpoint's cut writes
half a million records in 440 ms, because they change faster than the steps before it write them.

**Large steps.** Each crew may take one step in a round, however large, and a call between groups waits for about five entries. So seven handlers that each move a few MiB make waits of 100 to 200 ms.

**A full mailbox that moves** is copied to its stream in one entry, which takes 40 to 80 ms. And a gateway sends all the calls whose replies are put off again at once, for 50 to 60 ms. Beyond the smaller
copies above, nothing was tried for these.

**Orders of thousands** take their time in the registry's queue, which admits 64 small moves at once.

Not tried: many tokens at once, calls between services that come early, a slow network, and tens of thousands of services within their reserves.
