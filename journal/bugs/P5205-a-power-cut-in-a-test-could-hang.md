# P5205: a test that cuts the power could hang

**Found by** CI, where the store's tests ran into their limit of ten minutes. The end of the output named no test, but the number of a goroutine pointed to four. In loops of those on a busy machine,
`TestASpaceThatACheckpointOwnsIsNeverListedAsACopy` hung once in some hundreds of runs.

**The cause** is in Pebble's file system in memory, which only tests use. `Link` takes the lock against clones twice, as do `ReuseForWrite` and `Lock`. The test cloned the files when Pebble's cleaner removed one, while an ingest was between the two.

**The fix.** All tests get their crashable files from `testing/crashfs`, which keeps a clone from asking for the lock during those three. `.ci/run` now ends with the names of the tests that ran into a limit.

**The test** is `TestThePowerCanBeCutDuringAnyOperation`. Without the fix each of its three cases hangs.
