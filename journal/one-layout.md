# One layout, and a converter for the others

## The problem

The host's checkpoint had the format 19 in three releases, although its layout had changed in each. So the decoders guessed: a 0 before a move's id told a new record from an old one,
every service saved two unused numbers, flags were packed into old fields, and the last fields of a record were optional. `machine.Converter` existed, and only the simulation set it.
Format 27 was going to change much of that state, in several hands at once. Each change would have needed another such trick.

A grid of the first release also still came by way of a bridge, and one of the second might need a repair build. That took two pinned commits, `--via`, and a fence in the transport, the disks and the gateway.

## The options

| option | for | against |
|---|---|---|
| Go on guessing | no work at a rollout | every reader carries every release, and a wrong guess is silent |
| Convert, and encode all by hand | the fastest checkpoints | each new field needs the same change in the converter |
| Convert, and save all as protobuf | no field ever needs the converter | 10,000 records of a service's size took 12, 19 and 36 ms to encode, and 5.5, 6.1 and 7.5 ms by hand. Mailboxes would be copied and not shared. The group runs no entry meanwhile |
| **Convert; protobuf for all but what each service has** | a new field of the group, a move or a row is one line | the hand-encoded part must be kept in step with the converter |

All times here were taken on four cores that were busy with other tests, so only their ratios mean much. No workload was timed.

What few services have, such as a deletion under way, is in a map of the protobuf message, so it costs the others nothing.

## What is not converted

- **A service's own records.** Its digest covers them, and backups, copies under way and kept final states all hold that digest. So their layouts are frozen, with their packed flags and optional last fields. New state gets a record with a new tag.
- **Messages on their way.** They lie in streams, mailboxes, overflows and other groups, and some are named by hashes. Kinds and fields are only added.
- **Notices of backlogs** are dropped. They lapse in moments, and the next outcome brings them again. So their layout can change freely.
- **What the registry infers about old services,** such as that one may have been migrated. That is a rule about their past, and no layout.

A conversion of 10,000 services among 30,000 rows took 74, 89 and 145 ms (`BenchmarkALargeGroup`). Calls wait for that once, in the rollout.
Its digest, which the replicas compare, covers the rows and each service's sum. It leaves out the rest, since an arriving copy is each replica's own.

## How it was checked

The recordings of whole grids hold moves in each phase, but no doubts, overflows, lines or deletions. So a scratch build kept the encoders of 4810e2f4 beside the new ones. At every save it converted the old bytes,
and compared the result with the new bytes. It did the same for the place where the streams end. Over 74,000 saves in the simulation, and all those of the host's tests, showed no difference.
The smallest host in each of 38 states was kept, and `convert`'s tests load them. Of two planted bugs they caught one. The other swapped two fields that are equal in all 38, so only that comparison has covered those.

Four seeds failed in the scratch build, with copies that didn't match their digests. It saved twice for one checkpoint, and a save takes a copy's batches for written. Seeds of those numbers pass in the real build.

## A format that is still changing

A fingerprint and a recording for each build between releases would only have been overwritten, which checks nothing and teaches people to overwrite. So a format has neither until its release.
In return `meaning_test.go` now demands both of the release that `deploy/release-commit` names, and fails if any that it had has changed. Nothing checked that before.

## Older grids

They go by way of 4810e2f4, whose program still has the bridge and the rest. Backups of a3ed2929 go through the converter. The first release had no backups, only exports, so no checkpoint of format 24 can reach this build, and the converter has no reader for one.

## Wrong guesses

- *The fence can simply go.* A gateway of 4810e2f4 prepares no rollout until it has been fenced, and the same step set aside the room on disk for the order. So the step stays, as `reserve`. Its file stays on old disks, and is passed over.
- *A build converts whatever has other formats.* Tests make a later build by raising only the entry's format, and its checkpoints have today's layouts. The converter now goes by the layouts' numbers.
- *No restore by a3ed2929 can be recent.* Two rollouts take under a minute, and a restore's stamps are refused for five.
