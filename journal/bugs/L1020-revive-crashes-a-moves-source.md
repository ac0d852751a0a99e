# L1020: `revive` crashed every replica of a move's healthy source

**How it showed.** A group was lost while a move to it had not settled. At its revival all replicas of the source panicked, and did so again at each start. It took rows of over 1 MiB, or a busy source.

**The cause** was the first fix of [L828](L828-revive-discarded-a-sources-final-copy.md), which no release had. The registry released the source's copy, and then sent the row that revives the service from it. That worked only if one entry took both.

**The fix** ([`registry/retire.go`](../../internal/statemachine/registry/retire.go)). The release follows the rows. **It costs** nothing.

**The test.** `TestASourceKeepsItsCopyUntilTheRowThatRevivesFromIt`, in `sim`, gives each message an entry of its own.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
