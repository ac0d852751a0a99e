# Twins that are loaded after every entry

**The problem.** A running host and one that was loaded from its checkpoint could differ, and nothing checked that they didn't. Seeds restart a replica a few times each, and L800 needed one just after a report that no seed's quota caused.

**What checks it now.**

- `TestATwinThatIsLoadedAfterEveryEntryAgrees` in `host` gives a twin a real checkpoint and a real start after every entry, among moves, migrations, lookups and tenants at their quotas. Without L800's fix 6 of 40 seeds fail.
- In half of the simulation's seeds, replica 1 of every group and of the registry saves and loads its logic before each entry (`machine.Build.Reloads`). It does so as leader too, and while moves arrive. Its hashes are compared as any replica's are.
- Seeds with tenants now and then lower a quota of bytes to almost nothing.
- `meaning_test.go` fails if the code of the state machines differs from the last release's while the format doesn't. A recording of entries was weighed for that, but it holds only the paths that it has run.

**A wrong guess.** A first, rough twin made copies fail their digests, which looked as if a checkpoint's moment could spoil a move. `Save` drops the batches that the last checkpoint has written, and that twin wrote none. `Host.Reload` keeps each replica's own copy aside.

**The audit had to learn one thing.** A handler can succeed and then be rejected for its quota. The test service is now told that such a run is undone.
