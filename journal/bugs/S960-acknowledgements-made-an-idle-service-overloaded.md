# S960: a burst of acknowledgements made an idle service `overloaded`

**Found by** the table of cases that is run against every kind of caller, on busy cores.

**How it showed.** After 120 replies of 1 MB, all of the Go client's next 30 calls were refused as `overloaded`, though the service had nothing to do.

**The cause.** An acknowledgement alone is answered with `expired`, and the gateway did not count that answer as work done. So while acknowledgements filled the service's queue, its window stayed at one call, and its measured rate fell toward zero.

**The fix.** At first that answer paced the window like an outcome. Since [S1580](S1580-acknowledgements-counted-as-a-backlog.md), acknowledgements are no part of a queue.

**The tests.** `TestUnansweredAcknowledgementsLeaveAnIdleServiceNoWindow`, in `router`, and `TestEveryKindOfCallerGetsTheOutcomesOfItsAcceptedCalls`, in `client`.
