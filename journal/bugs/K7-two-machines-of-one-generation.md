# K7: two machines could run as one replica

**Found by** a model that read the journal and had written none of the code. [L11](L11-plan-without-lock-or-check.md) had left this case.

**How it showed.** `replace --unchecked` wrote a folder that had not run yet. `replace` from a backup of the plan then gave out the same generation, and peers would count both machines.

**The cause.** Every copy of the plan took the next number, and of an unchecked one neither the registry nor a gateway knows.

**The fix.** An unchecked replacement leaps ahead by a random number, from about a thousand to two million. Of two machines the higher then ends the other, as always. A checked one leaps too when a gateway has met a later machine than it knows of.
The clock would give an order, but one wrong clock could use up a node's generations.

**What it costs.** Two unchecked replacements from different copies still agree once in two million times. A forgotten unchecked folder that is started late ends a later replacement,
and then catches up like any other. A node has room for about 4,000 leaps.

**The test.** `TestNoCopyOfThePlanRepeatsAnUncheckedReplacementThatHasNotRun` in `e2e`.
