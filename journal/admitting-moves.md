# Admitting moves

**The problem.** An order can name 500 moves, with swaps and cycles, from a few KiB to 4 GB. Starting all at once
would swamp a group's disk and its log. Limiting them risks three other things: deadlock, small moves stuck behind a
giant, and a giant that never gets its turn.

Deadlock is ruled out by shape. A move takes its room at both ends in one step of the registry's log, and gives it up
when it is decided, which depends on no other move. Room is given up at the commit and not at the end, because a
destination that dies just after would otherwise hold its source's room for as long as it is down.

## Who may pass a move that has to wait

`TestWaves` counts how often "finish all that has begun" must be repeated, with 8 groups and 64 slots each. The two
losers are one-line changes to the second case in `admit`, and were not committed.

| rule | 500 off one group, then 1,000 among the rest | a large move behind a stream of smaller ones |
|---|---|---|
| nobody reserves | 8 waves | later ones go first, so it can starve (the `admission` story fails) |
| every waiter reserves its room at both ends | 10 waves: one group's queue closes all the others | has its turn |
| **only the first waiter in each lane reserves** | 8 waves, which the first group needs by itself | has its turn |

With the chosen rule, 40 moves off one group are 1 wave, 500 in a cycle 2, and 500 at random 3. Those counts are for 256 MiB of small moves at a time. That was
later [cut to 24](pacing-copies.md#which-copy-goes-first), and they are now 4, 11 and 12 shorter waves.

## Lanes

The first version (commit 2f0bf76) had two lanes, and a giant took the whole of the large one. Reading its story showed
the flaw: a 20 MiB move at either end would wait for all of a 4 GB copy. Now there are three: up to 16 MiB, up to
256 MiB, and one giant at a time. One shared budget with a capped charge for giants was only reasoned about: a second
giant's reservation would have closed it to everyone.

## Sizes

The registry doesn't know how large a service is. The gateway asks the sources, but for only 150 ms, since the source
is often the overloaded group that the order is meant to relieve. A move of unknown size starts in the small lane; if
`Begun` shows that it belongs in another, it waits for room there before anything is copied.

## Waves

The three lanes above refilled slot by slot, and each new mirror cost its source a checkpoint: 374 for 256 services of 64 KiB, against 3 when all started together. `moves/schedule` replaces them. A source now
starts nothing until three quarters of its room is free. Leaving and arriving have separate room, since links carry both at once.

| `TestWaves`, of 2 MiB each | lanes | waves |
|---|---|---|
| 40 off one group | 2 | 1 |
| 500 in a cycle | 4 | 1 |
| 500 at random | 5 | 1 |
| 500 off one group, then 1,000 among the rest | 16 | 4 |

- **Relief for each byte is the wrong rank among small moves.** An idle service of 4 KiB outranks a busy one of 4 MiB, so a drain would stand ahead of a cooling. Busy services have a class of their own instead.
- **A hot move used to pass a full lane,** and the senders then starved the others. Now the registry pauses the lesser copy, with the message that an operator's pause uses. So one place decides.
- **A destination keeps its room until it has checked the state,** but for 12 s at most. One that died just after a commit owes the registry nothing, so it isn't silent, and the moves behind it would never have timed out.
