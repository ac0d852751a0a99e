# L240: a backup that was unpacked over a replica's folder erased a service

## How it showed

A service moved in, and one follower was backed up before its next checkpoint. Later the backup was unpacked over that folder, without emptying it. The replica
was ready, and had lost the service. The other follower caught up from it ([L241](L241-a-wrong-state-spread-by-catch-up.md)), the two outvoted the sound leader, and the group was destroyed.

## The cause

- The backup brought back the empty file that [calls a space a copy](../damaged-copies.md). The store took a name with no record of an intake for what a crash had left, and erased the space. But an owned space has no record either.
- The host loaded a service with no pairs as an empty one.

## The fix

- A name with no record erases nothing that can be read: if the space has pairs, only the name goes. A repair, too, leaves a space alone if it can read that there is no record.
  If just that block is damaged it still goes by the name, and the next check then has the state set aside.
- Each checkpoint has a head for every service that runs here, also a deleted one. A state that lacks one is damaged, and is rebuilt from the peers. A group of one stops instead.

## What else such a backup brings back

| | |
|---|---|
| tables, manifests and their markers | The highest marker wins, and gives one state that the replica has had: at worst an old disk. That took [L242](L242-tables-of-two-branches.md). |
| the record of an unfinished catch-up, or of an erased state | It is a key of the store, so it comes back only with the rest of its state. |
| log segments, and the label | An old log, or one with a hole, which is damage. That took [L243](L243-frames-of-two-branches.md). |
| increments | They are named by their indices, and stay true. One beyond the checkpoint is removed, and a gap is noticed. |
| `damage-found` | This replica's state is set aside, and rebuilt. |
| `read-failed` | The file that it names is read again, and the mark goes. |
| `state.damaged`, `unreadable`, unfinished tables, the reserve | They are never read, and are removed or used as space. |
| marks of another owner or other formats | The folder is refused, and left untouched. |
| `founder` | It is removed if there is data. Otherwise the node doesn't start, and says what to do. |

## The tests

`store`: `TestAnOwnedSpaceIsNotErasedForAName`, `TestARepairErasesNoOwnedSpaceForAName`. `sim`: `TestABackupThatIsUnpackedOverAReplicaCostsNoService`, `TestAReplicaThatHasLostAServiceIsRebuilt`.
`TestBackupsOfAnyAgeMayBeUnpackedOverAReplica` is a search, which found nothing before the fixes either. Which manifest wins in it may differ from run to run.

## What it costs

Nothing.

**Attacked.** The script that first showed it now passes, with a wipe and with an outage. Under a checked load with moves, backups were unpacked over replicas 80 times, whole or in part and also taken from running ones, and nothing was lost. A replica from whose store a whole service had been cut was rebuilt, and copies that were damaged on all replicas while they arrived cost only themselves.

**Found by** a model that had written none of the code, on real processes.
