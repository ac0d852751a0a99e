# Sending copies of held calls behind the seal

**The problem.** A call that reached a frozen service waited for four hops, each of them a link and a log entry: the seal to the destination, `Prepared` to the
registry, the new row to the source, and the call itself to the destination. The third went through the log of the source, which is often moving the service because it is
overloaded. A client's call had a further way, back through its gateway. In the simulation a freeze of three hops lasted 11 to 17 ms, so one hop was worth 4 to 6 ms, and more from a slow source.

## Options

Only the last was built. The model of moves (`internal/testing/model/held_test.go`) rejects those marked \*.

| | why not |
|---|---|
| Let the registry commit beside the seal, or let the destination decide | It loses the clean abort, or the one owner. Three hops are the least. |
| Forward the calls ahead of the commit, and get them back after an abort \* | They are lost with a destination that dies, and that is the usual reason for an abort. |
| Stamp copies with the next epoch, and park them \* | An abort doesn't raise the epoch. A copy that comes after the abort stays parked, and runs when the next attempt commits. |
| Forward the originals as well, and drop duplicates \* | A callee has no general test for duplicates: it may have forgotten its caller. The model only shows the call running twice. |
| Copy only what is held at the seal | It needs no end marker. But the longest wait is that of the call which comes just after the seal. |
| **Copy until the source hears the decision, and name the move** | Chosen ([`host/held.go`](../internal/statemachine/host/departure/held.go)). |

The model also rejects a destination that drops the copies which come after the commit, and one that passes on copies after an abort. It finds nothing in the chosen design:
5,155,540 states with two calls and two moves, in which the first destination may die for good.

## Details

- **The source moves a copied message out of its mailbox,** into a list of the move's. A count of copied messages would have been smaller, but any later change to the mailboxes could have made it wrong.
  As it is, the code that forwards can't see a message that was copied.
- **The bound is 128 KiB for a move,** oldest first. That is about 50 ms of 20,000 small calls a second. Copies are control messages, which don't take turns on a stream, so they go behind all seals of their entry.
  The destination counts them in its pool of waiting messages, and refuses none before the commit. Calls that wait for an earlier one are not copied.
- **A client's copied attempt gets no `Moved`,** which would say that it never runs. The source tells every gateway the new route instead, so a lost answer costs no more than before. The gateway then
  resends what is still open, as it did, and those are answered from their records.
- **A retired source** sends no end marker, so its retirement stands for one. Copied outcomes on the stream to a retired destination are sent on, like forwarded ones.
- **The freeze in a receipt is still the source's,** and can now be longer than any call waited.

## Figures

The longest wait around a move, less that of a time with no move, in ms. Each is the difference of two medians over 21 moves of a small service.

The simulation, with groups of 5, and 750 calls a second each from clients and from a service:

| link | source | freeze | a client's call: before | after | through a service: before | after |
|---|---|---|---|---|---|---|
| 0.15 to 0.6 ms | calm | 11 | 11.5 | 5.2 | 6.4 | 2.6 |
| | each step up to 2 ms longer | 12 | 11.5 | 4.9 | 6.6 | 2.6 |
| | up to 8 ms longer | 20 | 7.9 | 2.1 | 8.9 | -0.5 |
| 0.5 to 2 ms | calm | 17 | 17.9 | 10.8 | 12.0 | 6.8 |
| | up to 2 ms longer | 18 | 20.4 | 10.3 | 13.3 | 6.3 |
| | up to 8 ms longer | 24 | 18.7 | 3.4 | 15.1 | 2.9 |

Real processes, in three groups of 3 on 8 cores of a machine with a load average of 25 to 50, with about 900 calls a second through a service. Three runs of each build, alternately:

| flushes | freeze | before | after |
|---|---|---|---|
| as they are | 2.5 to 11 | 3.8, 5.5, 0.4 | 1.8, 2.2, 0.9 |
| all 2 ms longer | 11 to 16 | 10.3, 8.4, 13.6 | 4.9, 2.3, 3.1 |
| that, and the source busy with long handlers | 18 to 23 | 7.9, 19.7, 6.2 | 3.2, 3.6, -0.8 |
| that, and the source's 10 ms longer | 19 to 28 | 10.1, 5.0, 8.9 | 4.4, -1.0, 1.8 |

The first row shows little, since the machine's load changed between its runs.

**It did not show in a whole order there.** `draw crowd 9051` with groups of 3 at 0.3 of its rates, six times each with a load average of 50 to 80, stalled for 154 to 365 ms before and 133 to 220 after,
mostly as `not running`. CPU time for a call was 277 to 373 µs before and 315 to 377 after, and higher after in each pair, by 1% to 19%. It rose in both builds as the median wait fell.
Four more pairs, on a quieter machine, cost 292 and 371, 393 and 385, 379 and 375, and 382 and 359 µs, so I take that for noise. They stalled for 89 to 199 ms before, and 82 to 149 after.
A gain of some milliseconds can't be seen beside that, and should be measured on separate machines.

## Checks

Each rule has a mutant, and seeds from 1 caught them all:

| mutant | seeds | caught as |
|---|---|---|
| `forward-what-was-copied` | 2 | a call ran twice |
| `tag-copies-by-epoch` | 48 | a call ran twice |
| `deliver-copies-after-an-abort` | 91 | a call ran twice |
| `drop-late-copies` | 15 | a call has no outcome |
| `lose-the-originals-in-an-abort` | 48 | a service waits for an outcome |
| `leave-copies-out-of-a-checkpoint` | 32 | replicas differ at an index |
| `leave-originals-out-of-a-checkpoint` | 102 | replicas differ at an index |
| `never-end-the-copies` | 1 | a group still expects copies |
| `drop-held-calls`, which now loses only what was not copied | 15 | a call has no outcome |

Of 2,000 seeds from 7,320,000, 904 delivered copies, 51 dropped some that came after an abort, and 112 reached the bound. One failed, and does so at the same instant with no copies sent: 7320263 draws
`Host.RecordBytes` as one byte, and a destination then refuses a move that the check of progress expects to arrive. After a rebase, 2,000 seeds from 7,330,000 all passed.
After another, 999 of 1,000 from 7,340,000 did. In 7340551 the check reads a diary 7 ms after full disks were given space, and is told that they are full. The last copy had been delivered 1.2 s before.

Seeds can't check that a copied attempt gets no `Moved`, because their gateways never claim that a call has not run. `TestASourceTurnsBackOnlyTheAttemptsThatItHasNotCopied` does.

Four stories are about forwarding, and their few held calls would now all be copied. They set the bound to one byte, and are otherwise as they were: `TestNoCallIsDroppedToKeepOrder`,
`TestAStaleCallIsNotForwardedInACircle`, `TestCallsToSelfAreHeldAndForwardedLikeAnyOther` and `TestAnOutcomeThatItsCalleeHadNoRoomForOutlivesThatGroupToo`. The last two have twins with copies.
