# L5544: an old module that no record names counts as new

**Open.** **Found by** the model that fixed [L5600](L5600-a-revival-brought-a-migration-back.md), while it wrote down what is right. It has been shown only in the registry's tests.

**How it shows.** Under 409739d9 a class gets a migration with one module, then other code, and goes back to before both. It is exported and imported. An upgrade to the first of those modules leaves the migration out of force.
Over 32 edits do the same as the export. By its rule, 409739d9 does this too.

**The cause.** That format's lists name two modules for each migration. The registry keeps 32 edits, and an export has none. Nothing else has the hash.

**Why it is open.** No stored fact tells such a module from a new build. The grid would have to ask at every later release of the class. `--in-force` gives the right plan.

**The test** is `TestAModuleThatNoRecordNamesIsNotTakenForNewCode` in `registry`, which is expected to fail.
