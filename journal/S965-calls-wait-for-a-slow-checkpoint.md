# S965: all of a group's calls wait for a slow checkpoint

Open. No answer is wrong.

**Found by** whoever measured [the pace of a backup](the-pace-of-a-backup.md#the-long-waits-with-no-backup). With seven replicas on one disk and 30 MB of writes a second, calls waited up to 2 s, in spells.

**The cause.** While a checkpoint is behind, each service may still write 250 KiB a second. Many writers together outrun a slow disk. At three times the usual unwritten bytes, a replica applies nothing until the checkpoint ends (`overfull`, in `replica/checkpoint.go`).
The simulation shows such spells. That the real ones had this cause is likely, and not shown.

**Not tried:** dividing the disk's measured rate among the writers. That changes what an entry does.

**The test.** `TestNoCallWaitsForACheckpointThatASlowDiskHoldsUp` (`sim`) is expected to fail. Beside eight writers, a service that writes little waits 2.5 s.
