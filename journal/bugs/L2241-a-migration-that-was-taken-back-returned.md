# L2241: a migration that a class had taken back returned with the next upgrade

**Found by** a model that tested classes and had written none of the code. It read the code, and then showed the fault on real processes.

**How it showed.** A class was upgraded with a migration, went back, and then got a mended build of its old code. Every instance that had been spared was rejected with `unknown method`.
If that build still had the migration, it ran, under code for the old form. And an instance that was made after the going back never ran it, even when the class went forward again.

**The cause.** Nothing recorded the going back. Each message compared the present module with the one that the last migration had left. A new instance counted the whole list as behind it.

**The fix.** The change of module itself marks the migration as taken back, since a partition may get no message before the next upgrade. A new instance counts only those that are due.
The mark is cleared when the migration is given again, or the partition returns to the module that it went back from.

**The test.** `TestAMigrationThatWasTakenBackStaysSoUntilItIsWanted`.
