# S801: long keys made every backup fail

**How it showed.** With one service whose keys had over 245 bytes, each backup ended with `from is too long`.

**The cause.** The gateway held every field of bytes to the length of a name. `from`, `end` and `prefix` are keys, which replicas had handed out themselves.

**The fix.** Those have a bound of their own, far above any key of a store. It costs nothing.

**The test.** `e2e`: `TestTheLongestKeysAreBackedUpAndListed`.

**Found by** a model that tested backups and had written none of the code.
