# L242: a backup's table could take the place of another

## How it showed

A store was begun again or rolled back, and then a backup from before that was unpacked over it. It opened without an error, at one index, with a value of another.

## The cause

Pebble knows a table by its number and its size. Both branches had counted from the same number, and small tables often have the same size. Every checksum was right.

## The fix

Each opening skips a random span of up to 2³² file numbers ([`store/numbers.go`](../../internal/storage/store/numbers.go)). So a name stands for the same file in every backup, and whichever manifest wins describes
one state that the replica has had. This is no check, so it can't refuse a sound store.

## The test

`store`: `TestABackupOfAnotherBranchDoesNotMixWithTheStore`.

## What it costs

Longer names, and one empty file for a moment at each opening.

**Attacked.** One replica was rolled back, wiped, or overlaid with backups of several branches 94 times under a checked load, and the leader and other replicas were restarted or wiped in between. No answer was wrong, and no store was a mixture that showed.

**Found by** reading, in the search for siblings of [L240](L240-a-backup-over-a-replica-erased-a-service.md).
