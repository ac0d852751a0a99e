# S1508: retries hid the remedy for an overload

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** Three services each needed 45% of one group, and their refused clients tried again. Two groups were idle, but every plan said that none had room.

**The cause.** Each retry counted as an offered call, so each service seemed to need 135%.

**The fix.** If a saturated group would get no move, idle groups each take one of its services. That service's share of its group's work must fit, so one that makes the whole overload stays.

**The cost.** A service that really needs more than a group can't be told from these. It then overloads a group that was under 5% busy.

**The test.** `TestServicesThatAllSeemTooLargeAreGivenIdleGroups`, in `balance`.
