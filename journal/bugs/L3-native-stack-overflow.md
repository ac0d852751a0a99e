# L3: one call to a small module panicked every replica

**How it showed.** A handler of 1.2 KB that calls itself gave `panic: sandbox: stack overflow` on all replicas, and again at each replay.

**The cause.** The meter takes an upper bound of each native frame, and that bound was too low. The engine gives every branch to a loop's head
a temporary for each variable, and the count had one slot for the branch. The engine's stack was then full first, and its error was taken for this replica's trouble.

**The fix** has two parts, since a count can be wrong again.

- `rewrite/size.go` counts every variable for each edge to a loop. It counts mutable globals among the variables, but only for slack: a test could not make them enlarge a frame.
- `instance.overflowed` is the second line. The engine's own error can't be the judge: it comes between 50 and 100 MB, depending on what ran before.
  So a run is *too deep* if it has written to the native stack below 40 MiB, whether the engine stopped it or not, and whatever it returned. A stack
  that large is then replaced, so the next run finds nothing there. Being too deep always takes all the fuel and nothing more, so it doesn't matter how far a replica got.
  With a right count the stack never grows to that size, and this costs one comparison.

The second line depends on the engine's real frames. If the count is wrong *and* a group mixes processors of different architectures, its replicas could
differ for a run near 40 MiB. They would then be found as diverged, and would not panic.

**The tests.** `TestRecursionThroughManyBranchesToALoopIsOnlyTooDeep`,
`TestAStackThatIsMiscountedIsTooDeepWhateverRanBefore` (which makes the meter wrong a thousandfold), and on real processes
`TestRecursionWithHugeNativeFramesDoesNotStopItsGroup`.

**What it costs.** Frames count as larger, so recursion ends sooner. A Go module of 9 MB has a largest frame of 400 KiB of the 2 MiB allowed, and 56 MiB in all;
that limit was raised from 96 to 128 MiB. It changes what an entry does (`entryFormat`).

**Attacked.** With the count made wrong again the tests still passed, since the second line hid it. `TestRecursionThroughManyBranchesToALoopIsOnlyTooDeep` now demands that the meter
stops the run. Runs that were too deep, trapped or ran out of fuel left nothing for the next, with any budget. It held.

**Found by** the independent reviews of `f65167d`.
