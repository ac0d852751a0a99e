# L280: a segment of another branch, reused as a spare, cost a sound log

## How it showed

A replica was restored from an older backup and went on, and then a backup of the branch that it had left was unpacked over it. It was ready, with no damage.
Some restarts later it dropped its whole log. With that on two replicas of three, the group stayed down.

## The cause

An opening doesn't read a file whose first frame is below the chain, and took it to hold only lower numbers. One of another branch can end higher. It became a spare.
Once its first frames had been overwritten it was read, and its stale tail was taken for the newest frame.

## The fix

Only a file that this opening has read or written is reused, since the numbering is above all that those hold. The opening deletes the others, durably, before it returns.
To name the segment in each frame would not have been enough: the write that begins a reuse may be torn.

## The test

`wal`: `TestASegmentOfAnotherBranchLeavesNoTrap`.

## What it costs

A restart loses most of its spares, up to 32 as a rule. They are made again in the background, one at a time, as in a new log, and until the first is ready a flush grows its file. That was not measured.

**Attacked.** The scripts that first showed it now pass, with one replica and with two. Under a checked load, a replica had backups of several branches unpacked over it, or was rolled back or wiped, 92 times, with 46 plain restarts between, and no answer was wrong and no restart found damage.

**Found by** a model that had written none of the code, on real processes.
