# L283: a restart could follow the wrong fork of a log

## How it showed

A log over which a backup had been unpacked was opened, and went on. After a plain restart it had the other branch's entries in place of those that it had written since, and was damaged.
This was shown on the log alone.

## The cause

Frames of two branches followed the same frame. The chain took the one with the higher number, or either if those were equal, and the other stayed in a spare. A later opening could choose otherwise.

## The fix

Where two frames follow the same one, that which leads to the newest wins. So a log whose frames all are there is always read whole.

## The test

`wal`: `TestBackupsOfAnyBranchMayBeUnpackedOverALog`, at seed 108. It is a search that also finds [L281](L281-a-base-of-another-branch.md). Once, it ran with 6,000 seeds.

## What it costs

One more map of the frames at each opening.

**Attacked.** It was in the runs of L280 and L281, in which no plain restart was seen to damage a log. The choice between two forks was only read.

**Found by** that search, which was written to check the fix of L281.
