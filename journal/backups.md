# Backups

## The problem

There was no backup. `export` refused 202 of 222 services for their timers, and an import needs a new address. Copies of single services also don't fit together: money
that is on its way between two banks is in neither export, or in both.

## The cut

A sender's checkpoint holds its unacknowledged slices. So one checkpoint of each group is a state that the grid could have had if, on every stream,
the sender's acknowledged ≤ the receiver's received ≤ the sender's sent.

| option | |
|---|---|
| Pause the grid | Simple, but every caller waits for the slowest group |
| A marker inside each stream (Chandy and Lamport) | Wrong here. Acknowledgements travel outside the slices, so a later one could erase a call from both checkpoints |
| **The cut's number on every frame** (Lai and Yang) | Chosen. One varint in a frame and in an entry, and no new message |

A number that is too high on a frame is harmless: the receiver only cuts sooner. So a leader sends the highest that it has *heard of*, and needn't wait for its own log.
The command still checks the inequality for every pair. The mutant `frames-carry-no-cut` takes the rule out.
That left out [what clients carry from group to group](a-cut-for-clients.md).

Only two named followers checkpoint at the cut, and one in a group of three. The catch-up's shared image would pause all six.
They are first asked for an ordinary checkpoint, so that none is being written when the cut comes.

## What is stored

The first plan was to link Pebble's files, and upload those whose hashes are new. It was not built, for these reasons:

| | Pebble's files | ranges of pairs |
|---|---|---|
| after a compaction, or with another replica | all is uploaded again | is read again, and not uploaded |
| copies of arriving services, which may hold their source's future | must be erased at a restore | are left out |
| a disk that has changed a pair | needs a check of every block | the services' digests don't add up |
| one service, for a revival | needs the group's whole image | a few chunks |
| unchanged data | costs nothing | would have to be read and hashed |

The last row was the price. It is avoided by a range's *version*: the names of the tables that have a key or a deletion in it. That takes one seek in each overlapping table.
The tables' bounds alone would not do, since a checkpoint's table spans every service that has run.

Ranges keep the last backup's bounds, so no rolling hash is needed to find them again.

## Speed

One group of 7 with 1.0 GiB that doesn't compress, at 30,000 calls/s, all on a quiet machine of 32 cores. The times include the cut. The p99 is the mean of each second's, in ms.

| the place | first backup | p99 before | p99 during | worst second | second backup, 9 s later |
|---|---|---|---|---|---|
| the replicas' disk | 5.4 s | 8.2 | 10.4 | 13.9 | 1.6 s, 60 MiB |
| | 5.3 s | 8.3 | 9.3 | 10.4 | 1.7 s, 56 MiB |
| | 5.4 s | 7.7 | 10.6 | 14.3 | 1.6 s, 58 MiB |
| memory | 7.6 s | 7.7 | 15.2 | 24.1 | 1.6 s, 57 MiB |
| | 5.1 s | 8.4 | 9.9 | 10.5 | 1.8 s, 56 MiB |
| | 4.8 s | 7.4 | 9.1 | 10.2 | 1.6 s, 58 MiB |

The slow run was the machine's first, and is not explained. The worst second is usually that of the cut, in which the two followers each write two checkpoints.

These were measured once each, on four cores of a busy machine, and only show a direction:

- Not compressing what doesn't shrink, with one sync of the folder in place of one for each chunk, took the command from 7.1 to 4.4 s of CPU for a GiB.
- The follower spent about 2.5 s of CPU on a GiB when it read through Pebble's iterator, so it now reads large services past the block cache, as a move does. That gain was not measured by itself,
  nor were those of decoding pages off the router's lane, and of the command's lower priority.

A page is still copied three times in the gateway. Reading it straight from the replica would spare those, but the operator's machine would need a way to every node.

### Under scattered writes

With 30,000 writes/s over all keys the same backup fell to 116 to 174 MiB/s, though the disk alone took 900 with a flush for each MiB. A profile and the store's files showed why:

| cause | change | by itself |
|---|---|---|
| Ranges were split only at tables of 8 MiB. This state's had 3 or 4, so four workers had a few uneven ranges, and could have had one | Split after each 8 MiB of tables | not measured |
| A worker stored its page before it asked for the next. With an S3 server that takes 0.1 s for an object, that would allow 40 MiB/s | Other goroutines store them: 4 for a folder, and 32 for S3 | not measured |
| Each page opened every recent checkpoint's table two or three times, read 64 KiB through the block cache, and took a new buffer | A snapshot keeps 32 tables open, goes on past the cache, and reuses the buffer | 3.2 → 1.2 ms of the follower's CPU for a MiB, and 3.6 → 2.8 in a later backup. One profile each, on a busy machine |
| At 256 MiB/s, a cut of over a second leaves no way to 200 | The default is 320 | not measured |

Together, in turn on 32 cores. The host denied the first pair of runs 513 and 234 s of CPU time, the second 59 and 21, and the third 8 and 1.

| | first backup, s | p99 before → during it, ms | the next, 4 s later, s | one after 5 s at 5 writes/s |
|---|---|---|---|---|
| before | over 14; 6.4; 6.9 | 62 → 46; 7.9 → 10.6; 9.2 → 11.9 | | |
| after | 8.9; 5.3; 4.6 | 15 → 50; 20 → 17; 14 → 7.9 | 6.1; 5.7; 5.8 | 1.4 s, 66 MiB, in the one run that got so far |

**The p99 is not settled.** In the last run it was about 40 ms throughout the second backup, against 7 before it, and in the second run it rose to 48 in that backup's last seconds. Both also had seconds of 26 to 47 ms just before the first.
The guess is that the disk was saturated, and each flush of a log queued behind four whole chunks. So a folder's chunks now go to the disk in pieces. That was measured only in a small program, in which seven logs
flush beside writers that saturate the disk, three times on a busy machine:

| writers | MiB/s | p99 of a flush, ms |
|---|---|---|
| none | | 5.1, 4.4, 4.6 |
| four, 1 MiB at a time | 912, 600, 607 | 17.7, 15.9, 17.1 |
| **four, 256 KiB** | 742, 453, 489 | 11.1, 11.7, 9.6 |
| four, 128 KiB | 598, 383, 418 | 5.3, 8.9, 12.6 |
| one, 1 MiB | 332, 238, 258 | 7.9, 8.5, 7.5 |

A wrong guess: that the `fsync` of each chunk cost the logs much. Without it their p99 was no better.

Before a cut, the command waited until its followers were writing no checkpoint, for up to 200 polls. A follower that is always writing one never is found so. It now waits for two at most.
That was found by reading, after backups of 50 MiB had taken 45 s on full CPUs during constant moves. The one such run since took 8 s, as some had before.

## Lost calls

A call that ran after the backup must not run again when its client resends it. Adding its stamp to each service's `forgotten` would change services that are frozen, whose seals then
don't match. So each group keeps one time, that of the restore, for the five minutes after which such calls are too old anyway.
The registry [tells it to a group that is added](lost-calls-on-a-new-group.md) in those minutes.

## Pruning without locks

A lock that expires lets a paused backup go on after its chunks have gone. Here a backup uses only its parent's chunks and its own, and writes a mark before it checks
that the parent is still there. The tests run a prune between every two steps of a backup, and the reverse. They found that a list could come back empty beside another prune.

## Reviving one group

The group can't come back under its old number: its peers would drop the reused numbers of its streams. So it is retired as dead, and each service gets another owner with a higher epoch.

| how the state gets there | |
|---|---|
| Found a new group on the old one's checkpoint | Fast, but it needs machines just then, and a service that had moved in since is in another group's checkpoint |
| A move whose source is the backup | Every replica would need access to the place |
| **Through the service's mailbox, as an import** | Chosen. It is replicated, resumes and moves like any state, and is only as fast as the log |

The calls that the service was waiting for become outcomes that await their handlers, with the status `Lost`. Restoring them as unanswered calls would have its next call name one that may never run.

Sessions are not restored, so an era of the lost service could pass for a recent one, and a resend would run twice. The revived service's clock therefore begins beyond any that the lost one can have shown.

One wrong guess: the operator's first call to a revived service was taken to be safe from doubt. The gateway may send it to the lost group first, and then can't renew its era. So the command repeats its steps.
