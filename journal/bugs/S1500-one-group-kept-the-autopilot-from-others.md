# S1500: a group that couldn't be relieved kept the autopilot from the others

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** After each try the autopilot forgot what it had seen of all groups. An overloaded group was found again in 0.4 s, and a hot one takes 1 s to find.

**The fix.** It forgets only the groups that it has tried. That costs nothing.

**The test.** `TestAHotGroupIsFoundBesideOneThatCannotBeRelieved`, in `admin`.
