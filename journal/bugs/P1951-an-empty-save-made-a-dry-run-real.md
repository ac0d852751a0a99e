# P1951: an empty `--save` made a dry run real

**Who found it.** A model that attacked the fix of P1847, and had written none of the code.

**How it showed.** `drain 1 --save "$plan"` with an empty variable drained the group.

**The cause.** An empty flag was taken for one that was not given.

**The fix.** Every command refuses an empty `--save`. So it does an empty `--key`, `--owner`, `--join` or `--binary`, without which a command makes another change than was meant.

**What it costs.** A script that has passed an empty value on purpose must leave the flag out.

**The test.** `TestAnEmptyChoiceIsNotTakenForNone` (`cli`).
