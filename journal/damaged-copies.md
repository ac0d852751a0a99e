# Damaged copies

## The problem

One bit was flipped in an arriving copy on all seven replicas of a destination. Each found a bad checksum, set its whole state aside, and waited
for a peer that had one. The group's own services never answered again, although their data was sound and the moving service was safe at its source.

The state machine [fetches a missing copy again](who-holds-the-copy.md). So the store has to turn a damaged copy into a missing one.

## Options

They were compared by argument, and only the last was built.

| | why not |
|---|---|
| A second Pebble for arriving copies | The takeover would have to move tables between two stores, in one step with a checkpoint, and a catch-up would need both. |
| Carry on after the error, and erase the copy in place | Errors come from compactions, iterators and the manifest's code, and Pebble doesn't promise to be usable after them. Stopping and opening again is one path for all, and is tested already. |
| Cut the copy out of the tables that it shares, and read through the rest | Pebble reads a table to cut it, so a bad index stops that. A bad block at the border holds a neighbour's pairs too. |
| **Tables of its own, erased when the store is next opened** | Chosen. Pebble drops a table that lies wholly inside an erased range without opening it, even if the file is missing. |

Three writers had to learn to end a table at a copy's borders: checkpoints, restores, and compactions (by Pebble's `SpanPolicyFunc`).

**Which spaces are copies?** Those with the record of an intake, which the checkpoint after the takeover deletes. But the record is among the bytes
that may be damaged, and a list in the checkpoint would lack the copies begun since. So each copy also has an empty file, which has no bits to flip.
It is removed before the checkpoint that owns the space, so a crash errs toward calling a copy owned. A backup can bring it back, so [it erases nothing by itself](bugs/L240-a-backup-over-a-replica-erased-a-service.md).

**Which copy is damaged?** The error often doesn't say, and the process may die before it could be written down. So the repair checks all blocks of all
copies. If none is damaged, the state is set aside as before. The rest of the store isn't read, since no table is shared; damage there is found again
when it is used. The mark that says "damage found" is removed before anything is erased: otherwise a crash would leave a mark that no copy explains.

## Finding it in time

Damage that is found after the takeover costs the state, and the first version left three ways for that to happen.

- **Verification read only pairs.** Filters, and records that newer ones had replaced, were first read by a call or a compaction. It now checks every block.
  For 560 MB in the page cache that took 0.25 to 0.28 s, and the whole verification 0.68 to 0.81 s (four runs, on a busy machine). That is half as
  much again as before, and 4% of the time that the copy takes at 80 MB/s.
- **A verified copy can wait for days,** if its move is paused. It is now read again for as long as it waits, using at most a fifth of one lane's time. At first that reading
  was a whole verification, in its many small steps. A story then had two replicas miss damage that was a second old, so now it only checks the blocks, in one step.
- **A restart trusted the record that says "verified".** It still does, and starts a reading at once.

Reading the copy once more at the takeover would leave a smaller gap, but would stop the whole group for 0.5 s a gigabyte. And a bit that flips just after that reading
is no different from one that flips just before it. So the gap stayed, until [L14](bugs/L14-damage-before-the-takeover.md) closed it with a reading that nothing but the source's release waits for.

A service of 48 KiB or less arrives through the log, and is usually taken over before a checkpoint comes, which costs nothing here. A checkpoint that does
come gives it a record and a table of its own, at up to three more flushes for each such move. Its source offers it like any other, in case it is damaged.

If the only damaged file is one that a compaction has just replaced, and that a reading still had open, no copy explains the damage. That replica's state is set aside.

A copy whose move is aborted is now cut out at once, whatever its size. Left for a compaction, its damage would have been found when it was no longer a copy.

## A repair is no restart

The repair closes the whole replica and opens it again, and every start was distrusted. So [a second reading](limits-of-the-guarantees.md#a-second-reading) found that
one dead replica of seven and three damaged copies left a group waiting for `trust-disks`, although every log was sound. The options were compared by argument.

| | why not |
|---|---|
| Open only the store again, under a running log | That is how a copy with a wrong digest is discarded, but there the store stays open. Here it has failed, and is replaced while many lanes hold it and its snapshots. Each would need a second way to stop. |
| Hand the open log to the next replica | A batch may be lost between two lanes when the world stops, and a start replays while it reads the log. Both would need a second path. |
| Write "closed cleanly" to the disk | That rolls back with the disk. |
| **The process remembers where its log ended** | Chosen. Closing and opening stay as they were. |

The memory is the header of the last durable frame, with the term and the vote ([`wal/mark.go`](../internal/storage/wal/mark.go)). It is kept only if the replica was steady, and no flush of its log had
failed. If the log then opens whole and ends with that frame, the new life is steady at once, like one that has only lost its state. It still has to be admitted, and to catch up, before it counts
toward commits or answers. [`consensus/trust.go`](../internal/replica/consensus/trust.go) has the argument. Nothing in it is about copies, so a replica whose whole store is damaged goes on counting too.

My first guess was to leave the term and the vote to the disk, as after a crash. But a candidate counts its own vote before that is flushed, so it could have won a term, and then
voted in the same term as a steady replica. That was found by argument: the model leaves out writes that aren't flushed.

- Five of the eight stories in `TestADamagedCopyBesideADeadMinorityCostsOnlyThatCopy` failed before, and none does now.
- The model has a step for it. It finds a lost entry if a life that wasn't steady is remembered, or if the log isn't compared. [The figures](consensus-model.md#bounds) are with the others.
- Seeds have a new fault, which closes any number of a group's replicas whatever else has failed. 600 seeds from 7,710,000 and 2,000 from 7,720,000 passed,
  in which a log was remembered 3,737 times.
- On real processes, in a group of three under load, one was killed and a bit was flipped in the verified copies of the other two. Both erased them, and the group
  answered while the third was still dead. That is one run, of a variant of `flip-verified` that is not kept. `TestReplicasThatRepairTheirStoresGoOnCountingBesideADeadOne`
  does the same without load, and fails if the process doesn't hand the memory on.

## The state that is set aside

`state.damaged` is kept in case it is the last copy of something, for a person to salvage. It was deleted in two cases where it might have been: when a peer served
the first page of its replacement, and when that unfinished replacement was damaged in turn and took its name. Now it goes when a whole state has arrived in its place,
or when a peer is serving one that doesn't fit on the disk beside it.

## Results

- In the store, 1,172 faults in the 13 files of a copy: flipped bits, and files cut short or missing. 1,024 were found, and each cost only the copy. The other
  148 change nothing that Pebble reads; those that were looked at are in the padding of a footer.
- On real processes, with 61 MiB and a bit flipped on all seven replicas two thirds of the way through the copy: all seven erased it, none took a peer's state,
  and the move was done 11 s after it was resumed, at 8 MiB/s. The longest call to a neighbour took 0.41 s, with the command's own start. That is one run.
- In the simulation, 26 stories damage all seven copies, in four phases. Of the first 16, 5 failed without the repeated reading, and 8 without a checkpoint's separate tables.
- A checked move that is resumed while its replicas start again may end either way. With 120 seeds and sizes, 116 were aborted. In 4 the seal came first, and all seven waited at the
  takeover for a new copy, which kept a neighbour's calls waiting for up to 2.5 s. One that stays paused must be aborted, and a story holds it to that. After an abort no copy may be left,
  and the same move must then succeed.
- The check from outside flipped a bit on all seven replicas early, late and after the verification, under load (two runs, two groups, 200 calls a second, a busy
  machine). Every promise held, and the group healed in 1.2 to 7.7 s.
- 2,000 seeds from 9,200,000 passed, and with small services' copies included, 2,000 from 9,300,000. They damaged copies 444 times, 123 of them on all replicas
  of the destination. The random fault flips a bit in each table's
  footer, which is found when the store opens. When other damage is found depends on Pebble's goroutines, and a seed would not replay.
