# S1: one long handler started a loop of elections

**How it showed.** A handler that lasted for seconds and called itself stopped its group for good, with 10 to 15 elections a second. Deleting the service
and restarting didn't help, and `status` could say healthy.

**The cause.** A leader that had applied nothing for 2 s handed over, to a follower that was in the same handler. Each election added an empty entry,
and each entry gave services their turns, so the log grew faster than it was applied, and no real entry was ever proposed. The overtime that would have
made the service rest was known only to a leader that had lost its office.

**The fix.** [S2](S2-handlers-that-outlast-their-fuel.md) bounds the handler. These hold even if that bound is wrong again:

- A stuck leader hands over only to a follower that has applied more (`leader.stuck`).
- An election's entry takes no turns (`Env.Blank`). So no cause of elections can make work.
- Every replica times the handlers that it runs, and remembers an overtime of a second or more until the log has one for that service. A new leader logs those.
  A service that has rested still counts as slow for as long again, so several can't wake into one entry.
- A replica's `StalledNanos` counts until it has applied all that it had, not just one entry. A leader that has been busy for a second and doesn't
  answer for its load makes its group degraded, and `status` names a service that rests.

**The tests.** `TestAStuckLeaderHandsOverOnlyToAFollowerThatIsAhead`, `TestAnElectionsEntryRunsNoHandler`, `TestAHoldUpIsRememberedUntilItIsLoggedAndThenNamed`,
`TestALeaderThatAppliesAnEntryNowAndThenIsStalled`, a case in `health`, and on real processes `TestAHandlerThatLastsForSecondsDoesNotStopItsGroupForGood`.

That test's handlers no longer last for seconds, so it was also run on a build with the price of a miss set to 0. With a timer, and with a call to itself, the neighbour waited once for 5 s,
there were 1 and 0 elections, `status` called the group degraded and named the service, and the deletion went through.

**What it costs.** After an election, calls that wait in mailboxes run one entry later. A follower that runs handlers reads the clock at each step, as a leader does.
It changes what an entry does (`entryFormat`).

**Attacked.** The cases on real processes were run again on a busy machine, and the test of an election's entry fails without its line. What a resting service and its crew remember is restored
with them. It held.

**Found by** the independent reviews of `f65167d`.
