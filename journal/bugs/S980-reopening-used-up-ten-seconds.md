# S980: waiting to reopen a disk used up all of the 10 s in which calls must end

**How it showed.** All three stores of a group failed for 13.5 s. The first answer came 9.9 s after that had ended, with nothing to replay.

**The cause.** The wait between two openings doubled up to 10 s.

**The fix.** It triples, up to 4.2 s. Nine openings still take 23 s, which is how long a file may be unreadable.

**What it costs.** The second to sixth waits are longer than they were.

**The test.** `node`: `TestReopeningIsPromptAndOutlastsABriefReadError` checks the waits. The fault was not repeated on real processes.

**Found by** a model that tested replication and had written none of the code.
