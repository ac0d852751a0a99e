# P1634: a distant backup asked for one page at a time

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**How it showed.** With a round trip of 400 ms to the gateway, a backup of 86 MiB took 45 s, where the last release took 11.

**The cause.** [S1541's window](S1541-a-backup-flooded-a-slow-link.md) took that distance for a full link.

**The fix.** The time of the backup's quickest request without a page is taken off each page's. That costs nothing.

**The test.** `TestABackupAsksForNoMorePagesThanItsLinkCarries`, in `backup`.
