# P163: `status` said "0 moves running, 0 queued; autopilot off" when the registry hadn't answered

**How it showed.** It said so while the registry was paused, with the autopilot on. On busy cores it also said so of a healthy registry that had 44,000 moves queued, and took over 700 ms to answer. The metrics and the console had the same zeros.

**The cause.** The command hid those figures if the table's version was unknown, but that version had since come to be taken from the groups.

**The fix.** The answer says that the registry was silent (`registry_silent`). The command and the console then say "unknown", and the two gauges are left out. The check from outside no longer takes such zeros for the end of its moves.

**The test.** `TestStatusDoesNotGuessWhatOnlyTheRegistryKnows`, in `internal/testing/e2e`.

**What it costs.** One new field of the API.

**Attacked.** With the registry paused, `status` called the moves and the autopilot unknown, and its JSON had `registry_silent`, 2 times of 2. The gauges were only read, and the console was not tried.

**Found by** a model that had written none of the code, on real processes.
