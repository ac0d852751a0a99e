# S121: refused calls filled the last of a reserve

**How it showed.** A majority has a quarter of its reserve left or less, and is flooded with calls that fill its entries, while its followers are slow to apply them. The group then commits nothing, until it is given space. Nothing is lost.
It was found in drawn stories with a reserve of 1 MiB, and has not been seen on real processes.

**The cause.** A call passes through the log even if it is then refused. No log can be cut beyond what a later entry calls witnessed, and up to 15 entries may wait for that. They take the last space, and the entry that would free them doesn't fit.
Those are about 16 MiB. That is a quarter of the smallest reserve, and a 32nd of the usual one.

**The fix** (`wouldFlood`, in [`replica/leader.go`](../../internal/replica/leader.go)). The leader answers `busy` itself, also to small calls, if what is queued and unwitnessed is more than a majority has left for clients' calls. One entry's worth
is always let in, so resends still get their answers. Of 16 stories with 6 to 16 thirty-seconds left, 4 stopped without it, and none does now.

**What failed.** Letting only three entries wait for witnesses left 3 of the 16 stopping.

**The test.** `sim`: `TestRefusedCallsDoNotFillTheLastOfAGroupsReserve`.

**What it costs.** A group that is about to refuse all calls refuses a flood a little sooner. No format changes.

**Attacked.** It held. Roomy groups of 3 and 7 answered no call `busy`, though calls of nearly a whole reserve were mixed with heavy writes: the limit is a majority's free space, not a part of the reserve.

**Found by** a developer, in the way that is told above.
