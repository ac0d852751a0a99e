# P1463: later outcomes passed those that full disks had put off

**How it showed.** When space was freed, new outcomes ran among the kept ones: 360, 361, 1049, 362. None was lost or ran twice.

**The cause.** Kept outcomes took turns with the mailbox.

**The fix** ([`host/retries.go`](../../internal/statemachine/host/retries.go)). Once the disks have space, the outcomes that they put off take the turns of the mailbox for other services' messages, until none is due. Clients and timers keep theirs.
Such an outcome is known by the reason that is saved with it, so nothing new is stored. To keep each new outcome too would have written a record for each, on a disk that has only just got space.

**What it costs.** Other services' calls to that service wait until those outcomes have run.

**What is as before.** While the disks are full, an outcome whose handler only reads or deletes is not put off. Kept outcomes run in the order of their calls.

**The test.** `TestNoOutcomePassesThoseThatFullDisksHavePutOff`, in `host`, fails without the fix.

**Found by** a model that attacked the fixes for disks and had written none of the code, on real processes.
