# L13: a half-imported service was exported as if it were whole

**How it showed.** An import stopped after its first page. An export of that service then exited with 0, and put 63 keys of 512,
with a valid digest, over the only good file.

**The cause.** The service's head says that it is being imported, and `host.Export` didn't look.

**The fix.** An export is refused, with no retry and whatever the flags, if the head in the very checkpoint that it would read says so. The
error says to run the import again. A service that was deleted between the export's beginning and its checkpoint is
being erased in steps, and so is partial in the same way: that is refused too.

**The test.** `TestAServiceThatIsHalfImportedIsNotExported`, which also finishes the import and exports it whole.

**What it costs.** Nothing. The protocol has a new field.

**Attacked.** It held. Imports of 30 MiB were killed part of the way, and their services moved: each export was refused until the import had been run again. Five exports that raced a `delete` all failed.

**Found by** the independent reviews of `f65167d`.
