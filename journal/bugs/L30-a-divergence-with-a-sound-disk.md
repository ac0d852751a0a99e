# L30: a leader with a sound disk diverged once, under orders of 550 moves

## How it showed

Once, in a check from outside: two replicas disputed each other's states, and then the one that had led was outvoted. No fault explained it.

## The cause

Probably [L1](L1-late-copy-loses-records.md). That load provokes it, its loss of records gives the same lines in the logs, and with its fix 159,000 moves of that load had no divergence.
That is an inference: the run itself can't be replayed.

## The fix

L1's. What was missing is a test that could find such a bug, since the simulation never runs two lanes within one step.

## The tests

`host`: `TestLanesThatRunSideBySideChangeNoTrace` gives two real hosts and stores the same entries, and compares their traces and answers after each. On one of them copies land in
one or two rounds, with any kind of warm cache, beside checkpoints and prefetches, each on its own goroutine and with naps at the disk. Without L1's fix it failed in 10 runs of 10,
each within 0.3 s. With it, 20,000 moves passed; `-stress.moves` makes it longer.

It has no transfer, verifier or scribe in it, so a rarer second cause there is not ruled out.

## What it costs

Nothing.

**Attacked.** The stress fails within 0.1 s without L1's fix, and passes with it.

**Found by** the independent reviews of `f65167d`.
