# P5623: `drain` called a group safe that had been opened, given a service and closed again

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** That all happened while the drain waited for a paused group. It then said that the group was empty.

**The cause.** After its wait, [P5565](P5565-an-undone-drain-was-called-safe.md)'s fix read only that the group was closed.

**The fix.** It asks the same before and after: the group is closed, has no service, and is part of no move. The second query now lists the services too.

**The test.** `TestAGroupThatGetsAServiceDuringADrainsChecksIsNotSafe`, in `admin`.
