# L813: verify stopped at a damaged index

**How it showed.** One group's index and a part of a later group were damaged. `verify` found only the index, and the backup that it advised shared the damaged part.

**The cause.** The walk over a backup's files ended at the first index that it couldn't read.

**The fix.** It goes on with the next group. The next backup [no longer relies on `verify`](L811-one-flipped-bit-spoiled-every-later-backup.md) either. It costs nothing.

**The test.** `backup`: `TestVerifyGoesOnAfterADamagedIndex`.

**Found by** a model that tested backups and had written none of the code.
