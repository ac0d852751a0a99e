# L2240: a class's instances ran a migration twice

**Found by** a model that tested classes and had written none of the code. It read the code, and then showed the fault on real processes.

**How it showed.** A migration multiplied a number by 100. After an upgrade with it, a going back, and the same upgrade again, one instance had 10,000 and its neighbour 100.
The worse case needs no going back. An upgrade stops at the partition where the migration fails. With the mended module and `--migrate`, the earlier partitions ran it twice. Without `--migrate`, the later ones never did.

**The cause.** A plain service runs a migration once with each module, and a partition listed it by the same rule. But a class's upgrade is not atomic, and nobody can tell which instances have run it.
A partition with no instances listed nothing, so its new instances, which had the new form, were migrated too.

**The fix.** The list has each migration's run, and takes each once, whatever the module. An empty partition lists it too. `--again` runs it once more.

**The test.** `TestAnInstanceRunsAMigrationOnceWhateverCodeBringsIt`.
