# L805: a brief read error at a start cost a sound state

**How it showed.** Three replicas started while one block gave `EIO` for 2 s. Each set its state aside as damaged, and all waited for a peer's for ever.

**The cause.** A store that has failed reads as empty. The host's loader then missed its rows and reported damage, and `Build.open` returned that before it asked the store.

**The fix.** The store's own failure comes first, both after loading and after each entry, where the two errors had been joined. In the store, one function (`asDamage`) now decides what is damage, and an error of
the system never is. That mended two more cases: `Repair` erased an arriving copy that it had failed to read once, and a failure to reopen the store in `Lacks` cost the whole state.

**The tests.** `TestARowThatCouldNotBeReadIsNoDamage`, in `internal/statemachine/machine`, and `TestARepairErasesNothingBecauseAReadFailed`, in `internal/storage/store`, which fails each read in turn.

**What it costs.** A table that really can't be read is given up after [23 s](S19-unreadable-file-never-heals.md), also when it is met at a start.

**Found by** a model that tested recovery and had written none of the code.
