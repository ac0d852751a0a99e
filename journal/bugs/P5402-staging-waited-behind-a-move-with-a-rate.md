# P5402: staging waited behind a move with a low rate

**Found by** a model that tested the fixes of moves on real processes, and had written none of the code.

**How it showed.** A service of 40 MiB moved at 20 KiB/s. The staging of another from the same group was still queued after 40 s.

**The cause.** Large staged copies gave way to every large move, even to one that may take hours.

**The fix.** A move with a rate holds no other copy.

**The test.** `TestRules`, in `schedule`. Its case of a rate expected the staged copy to be held, from the time when both needed one room. It now expects both to run.
