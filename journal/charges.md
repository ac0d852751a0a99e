# Charging a service for the time that it takes

**The problem.** Services share a group's time by fuel, and much of the host's work cost none. A scan over deleted keys held
up a group for seconds, and was charged microseconds. A timer that burnt its 100 ms of fuel made neighbours wait 240 ms.
Charges decide the order of turns, and so outcomes, so they can't depend on what one replica has in its cache.

## Measuring it

`internal/statemachine/host/attack_test.go` describes a hostile module and its client as data, and assembles the module. `search_test.go`
runs that on the real sandbox, host and store, with checkpoints and restarts. It compares the thread's CPU time with the charge,
and the live heap with what the limits count.

```
go test ./internal/statemachine/host -run KnownAttacks -attacks       # with -overtime, the leader's measurements are charged too
go test ./internal/statemachine/host -run SearchFor -search 10m -timeout 1h
```

Single runs on a machine with a load of 150 to 240, which stretches CPU time too. *Ratio* is time over charge in the attack's
worst phase, by prices alone. *Step* is the longest entry, or step toward a checkpoint.

| attack | ratio before | step before | ratio after | step after |
|---|---|---|---|---|
| a scan over keys deleted in the cache | 17,000 | 3.9 s | 52, paid ahead (0.2 in all) | 29 ms |
| the same on disk | 12,000 | 2.7 s | 0.2 | 7 ms |
| the same with values of 1 MiB | 47,000 | 4.6 s | 259, paid ahead (1.2 in all) | 59 ms |
| a scan after many writes | 1,900 | 103 ms | 0.2 | 10 ms |
| deleting large values and rejecting | 1,200 | 3.6 s | 1.1 | 22 ms |
| cold reads of large values | 2.0 | 232 ms | 2.4 | 59 ms |
| cold reads in one handler | 5.3 | 574 ms | 1.5 | 48 ms |
| cold reads in many handlers | 9.8 | 34 ms | 7.1 and 10.7; 1.4 with overtime | 28 and 65 ms |
| resends of large outcomes | 6,500 | 1.4 s | 0.7 | 7 ms |
| one acknowledgement of 500,000 outcomes | 12,000 | 597 ms | 1.2 | 20 ms |
| the expiry of 130,000 sessions | 2.7 | 166 ms | 0.9 | 26 to 95 ms |
| the expiry of 60,000 deferred replies | 24 | 91 ms | 0.7 | 15 ms |
| deleting a service with 130,000 outcomes | 91,000 | 2.1 s | 0.9 | 20 ms |
| the same, just after they have expired | not run | | 6,900, paid ahead (0.9 in all) | **233 to 341 ms** |
| an endless loop | 1.5 | 161 ms | 0.7 | 15 ms |
| deep recursion | 2.0 | 323 ms | 1.6 | 37 ms, and once 135 |
| dependent loads in 1 MiB | 21 | 2.2 s | 38; 1.7 with overtime | **0.5 to 2 s** |
| dependent loads in 32 MiB | 257 | 26 s | 319; 1.4 with overtime | **6 to 8 s** |

The search leaves dependent loads out. Before, 114 trials gave at worst a ratio of 47,000, a step of 9 s, and 8 times the
memory that was counted. After the first changes, 312 trials found three things that nobody had thought of:

- Reads of keys that don't exist grew the cache's index to 255 MiB, outside its budget. It is now inside, and shrinks.
- Checkpoints took up to 260 ms when many clients' calls waited. They sorted the early ones, and copied every message. An early
  call now counts for 1 KiB more, and a checkpoint shares messages. Which of the two it was is a guess: both were changed.
- The deletion after an expiry, in the table.

After those, 90 trials gave at worst 2.7 over a whole attack, 0.9 times the counted memory, and no step over 60 ms but that
deletion. That is a short search. A ratio over a whole attack can also hide a bad phase behind one that is overcharged, so read it with the step.

## Prices

What is the same on all replicas has a price: the old values that a handler replaces, outcomes that are read, sent again or
dropped, and records that are made, looked at or copied. Housekeeping stops after 2 ms of that, and goes on in a later step. So
does the deletion of a service, which copies its records to a new space a page at a time (`host/deletion.go`). Dropping only its
data's range would have been quicker, but bulk reads don't understand deleted ranges. That is now done [on full disks](bugs/P14-where-the-documents-promised-less.md), with slower reads.

A cache miss can't have a price. A flat one that covered it would have doubled a calm call's charge. So a handler's first
eight keys cost 0.5 µs and the others 5, and all cost 5 in a service that is too large for the cache. One handler can then touch
4,000 keys, where it could 160,000.

## Scans

Four remembered gaps were easy to get round: begin each scan a little lower, or put one key in the gap. Pebble's iterator also ran
ahead over deleted keys when the answer was already in the cache. Gaps are now an ordered set that a write splits, and each side
of the merge stops at the other's next key. So a deleted key is stepped over once, and its deletion has paid for that. It counts
toward the next checkpoint with its old value, which bounds how many can wait for a compaction.

The first scan after many writes had to sort them all. Beyond 32,768 changes to one space, each write now sorts its own key.
That is a real cost to a service which writes so much between two checkpoints: a put in the store's benchmark went from 1.0
to 1.75 µs with a threshold of 8,192, and from about 1.4 to 2.3 (in noisier runs) with this one.

## Overtime

The leader times each step. It reads the clock, and asks for the thread's CPU time only if a step seems too long, so a
thread that was kept waiting is not blamed. When a service has taken 5 ms more than twice its charge, the leader logs that. The
service owes the difference, and its charges are multiplied by the ratio, which halves each second. A debt alone would make the
shares fair, but each entry would still be too long. Overtime never changes a handler's fuel, so no machine's noise makes a call fail.

The host's part of a calm call took 1.4 to 1.9 µs before and 1.5 to 1.8 after; on a leader, 1.9 to 2.2 and 2.0 to 2.4
(`BenchmarkCalmCall`, five alternating runs).

## Long handlers

Why 240 ms, for a handler of 100? A debt was paid by sitting out turns, and with nobody else waiting the service sat them all out
within the next entry. So *every* entry ran a long handler, and a neighbour's call waited behind the two or three that were on their way.
Seven crews could also each run one in the same entry.

A handler now has 20 ms of fuel. A service that has had a long step is *slow* for a hundred times as long. Only one crew runs slow
services in a round, and after an entry that overran, none does until later entries have made up for it. With twelve offenders an entry has at most one
long handler, and at least three short entries follow it. Resting for a time, and not for entries, would have left the lane idle
beside honest work that is overcharged.

## Instances

They were limited by number, and 96 could take 12 GiB. They now have 384 MiB, with their code, and the largest module loses
an instance first. Crews wait for each other while half of that is on loan. A running handler may add about 80 MiB, on each of four threads.
The log now decides [which modules are loaded](loaded-modules.md), so this rule is left for instances that are far larger than their code.

## Dependent loads

This choice was later reversed: [S2](bugs/S2-handlers-that-outlast-their-fuel.md) has the model that is now in use.

A load costs 3 fuel, and takes 150 to 200 ns if it misses the processor's cache and the next one needs its result. No static price tells that from
honest code that follows pointers. Overtime makes the share fair, and after a step that is 100 ms over, the service rests for up to a minute. But
that one step holds up its group. Two cures were built, in which the rewritten module keeps a model of a direct-mapped cache and pays for its misses.
The figures are from `KnownAttacks` and `BenchmarkGoGuest`, two to four runs each on a shared machine.

| | the longest step, in 1 MiB; in 32 MiB | time over charge, in 32 MiB | a typical Go handler, µs | sorting and hashing, ms | a Go module, MiB |
|---|---|---|---|---|---|
| **no model** | 0.3 s; 5 s | 238 | 0.7 to 1.0 | 0.5 to 0.8 | 26 |
| a model of 256 lines, at every load (not kept) | 7 ms; 67 ms | 3.3 | 1.0 to 1.3 | 1.4 to 1.6 | not measured |
| 1,024 lines, only after 250,000 fuel (`c8eff43`) | 19 ms; 64 ms | 3.1 | 0.7 to 0.8 | 1.3 to 1.9 | 34 |

Both stop the attack, and the second costs a short handler nothing that could be measured. But it makes an honest handler that works on its memory for over
20 µs nearly three times as slow, compiling half as long again, and each module a third larger. Calm calls must not become dearer, so it was taken back.
A later start of the model only trades one for the other: each million of fuel before it adds about 50 ms to the step. A grid that is open to the public may
well prefer `c8eff43`. Running long handlers beside the log, with their results put into it, was only reasoned about.

## What is left

- **Single phases that were paid ahead.** With overtime, a later search of 167 trials (seed 707) found at worst 1.5 times the charge over a whole attack, 3.7 times the counted memory,
  and a step of 103 ms, for deep recursion. It also looked for the worst single phase. Two are far over 5: the first scan over keys deleted in the cache (22 ms, 41 times), and the deletion of
  a service whose 130,000 sessions have just expired (52 to 82 ms, about 2,000 times). Both step over deleted keys, whose deletion was charged for that. Finding outcomes by their sessions
  took the second from 245 ms. Letting a service save up only 5 ms against overtime changed neither ratio much (44 and 1,280), and was not kept.
- **The first walk over deleted values** that no compaction has dropped yet took up to 0.36 s. It is paid once by each replica, and again after a restart.
- **Offenders that are not yet known** can each run one long handler, up to seven in one entry.
- **Waiting for the disk** is not CPU time, so only the prices cover it.
