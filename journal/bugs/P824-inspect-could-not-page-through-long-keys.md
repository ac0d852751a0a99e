# P824: `inspect` could not page through long keys

**How it showed.** With keys of over 256 bytes, `inspect` refused the arguments that it had printed for the next page.

**The cause** is that of [S801](S801-long-keys-made-every-backup-fail.md): the gateway held `from`, `end` and `prefix` to the length of a name.

**The fix.** The gateway bounds those as keys, and `inspect` checks them against a service's longest key. It costs nothing.

**The test.** `e2e`: `TestTheLongestKeysAreBackedUpAndListed`.

**Found by** a model that tested backups and had written none of the code.
