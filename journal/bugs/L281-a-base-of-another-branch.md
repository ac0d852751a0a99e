# L281: the base of one branch was joined to the entries of another

## How it showed

In a log over which a backup of another branch had been unpacked, entries that had been replaced came back, with later ones after them, and could be called committed.
The log knew that it was damaged, but a leader would have matched its last entry and mended nothing. This was shown on the log alone, and not in a group.

## The cause

The base comes from the newest frame, and the entries from the chain that can be followed. If those were of two branches, the chain could start at a frame that had only the number in common
with the right one. And the replay skipped a frame that replaced entries from the base or below, or that reset the log, and went on with the frames after it.

## The fix

The chain has only frames that fit the newest one's base. A frame names the oldest by its checksum too, and the chain starts nowhere else. It ends before a frame that has dropped more of the log than
the newest has, or that replaces its base. No frame that leads to the newest does either, so a log of one branch is read as before, also if it has a hole.

## The test

`wal`: `TestABaseIsNotJoinedToEntriesOfAnotherBranch`.

## What it costs

8 bytes in each frame's header. The format stays 4, which has not been released. A log that an earlier build wrote in that format can't be read, and opens as an empty one.

**Attacked.** In about 300 starts under a checked load, after kills, power cuts, partitions, dying and full disks and 16 catch-ups, no sound log was taken for damaged, and nothing was lost. That a log of one branch never meets the chain's new conditions was also checked by reading. The joining of two branches itself was not aimed at on real processes.

**Found by** a model that had written none of the code, by reading.
