# S121: refused calls fill the last of a reserve

**How it shows.** A majority has a quarter of its reserve left or less, and is flooded with calls that fill its entries, while its followers are slow to apply them. The group then commits nothing, until it is given space. Nothing is lost.
It was found in drawn stories with a reserve of 1 MiB, and has not been seen on real processes.

**The cause.** A call passes through the log even if it is then refused. No log can be cut beyond what a later entry calls witnessed, and up to 15 entries may wait for that. They take the last space, and the entry that would free them doesn't fit.
Those are about 16 MiB. That is a quarter of the smallest reserve, and a 32nd of the usual one.

**Open.** A leader that let only three entries wait for witnesses, once a majority had under half of its reserve, was built. Of 16 stories with 6 to 16 thirty-seconds left, 4 stopped without it and 3 with it, so it was not kept.

**The test.** `sim`: `TestRefusedCallsDoNotFillTheLastOfAGroupsReserve`, which is expected to fail.
