# P1507: a timer for a past time goes behind those that are due (open)

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it shows.** A and B are due together, and A's handler sets X for a time before both. They run as A, B, X. D21 first promised A, X, B.

**Why it is open.** That order was built, and [undone](S931-a-timer-for-the-time-0-starves-others.md). A timer that keeps being set for the time 0 is always the earliest. So in strict order no other timer would ever run, which D21 forbids too.
The two can both hold only if such a timer may go first a bounded number of times. That needs a saved count, and has not been built.

**The test.** `TestATimerForAPastTimeIsNotPassedByOneThatIsDue`, in `host`, is expected to fail.
