# Where a service's bookkeeping lives

**The problem.** Each call changes four records: the caller's pending call and its tally for the callee, and at the callee the
ordering record and the head. They must move with the service and be covered by its digest. As ordinary keys, each change
would cost a cached read and write (0.5 and 1.1 µs, measured in the store's benchmarks), and the first call of a pair a miss
(2.6 µs), on seven replicas. That alone would be 40 µs a call.

**Options.**

1. *Ordinary keys.* Simplest, and priced out by the figures above; not built.
2. *Fences instead of ordering records.* Only a change of route can reorder calls, so a marker along the old route would do,
   with no records and nothing to forget. But order would then depend on old owners being up, and on forwarding through every
   past owner in turn. Not built: the records' protocol had been model-checked, and this had not.
3. *Typed tables in memory, written back.* Chosen. A record reaches the store only at a checkpoint, and remembers the digest
   of its stored version, so replacing it needs no read. Most pending calls never reach the store at all.

**What that forces.** Replicas checkpoint at different moments, so a space's digest is the same everywhere only just after a
save. Begin saves first, and a leaving service writes each change through, so the journal is deterministic. The head is
written by checkpoints too, so it stays out of the journal and is sent by name. To keep a checkpoint's pause short, the
write-back is spread over the preceding entries (`Tidy`). The destination loads the tables when its copy is complete and keeps
them up with each batch, so a freeze loads nothing, however many callers there are.

**A deleted service** keeps these records and loses only its data. The first sketch dropped everything and rejected whatever came.
That would tell a client that resends that its call "had no effect" when it had run.
