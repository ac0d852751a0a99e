# S4116: going back a second time shut idle instances out

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** A migration was tried and taken back, the old code was mended, and the same happened again. Five of six instances rejected all calls.

**The cause.** The migration's record named only the module that it had first left.

**The fix.** In [the new design](../migrations-by-recorded-facts.md) going back to any module brings back its set.

**The tests.** `TestEachModuleOfAClassHasItsMigrations` in `registry`, and `TestAGridMigratesAsTheModelDoes` in `e2e`.
