# Who holds the copy

## The problem

A move could destroy its destination group, with all of that group's own services. Three simulated stories showed it at `f5dafe7`, and one
of them needs nothing but cut links. 8,000 random seeds had passed.

Raft keeps a committed entry on a majority's logs, and takes it for granted that any of them can apply it. The takeover is the one entry
for which that is false: it needs the service's copy, which is in no log. The old design checked once, before the freeze, that a majority had
the copy. After that:

- a replica without the copy went on counting toward commits, so the log could run far ahead of all holders but one;
- at the takeover such a replica erased its whole state, to make room for a peer's;
- a holder that had fallen behind the log erased its state too, and its copy with it.

Each step was reasonable if some other replica had the state, and nothing checked that any had. The source still had its frozen copy all
that time, and nobody asked for it.

## Options

None of these is a matter of speed, so they were compared by argument, and only the last was built.

| | what it does | why not |
|---|---|---|
| Acknowledge only with the copy | treats the copy as part of an entry, so Raft's own argument holds | If one holder of a bare majority dies, the whole group commits nothing until another replica has fetched up to 4 GB, and can't even log the abort. A follower must also read each entry before it acknowledges it. |
| Keep the old state during a catch-up | nothing is erased until its replacement is complete | It needs room for two states, which a full disk doesn't have. A holder whose log has been rebased has also lost the entries that follow its state. |
| Keep the source's copy until all seven have it | the copy can always be fetched | One dead replica keeps the source's disk full for ever. A rebased holder still erases its state. |
| **A stable index** | logs, states and the source's copy are all kept until a majority has applied past them | chosen |

The last is the stable checkpoint of PBFT, and TigerBeetle has the same rule for overwriting its log. Here it counts what a replica has applied
and has in its own log, not what it has checkpointed, since it can replay the rest from its own disk. So a source frees its copy as soon as it did
before, and no checkpoint is forced. [`consensus/stable.go`](../internal/replica/consensus/stable.go) has the three rules and the argument.

## What follows for a copy

A replica that lacks a copy no longer has a lesser kind of state. It is only late, and [`host/copy.go`](../internal/statemachine/host/arrival/copy.go) has it fetch
the copy again. To join a move that has gone on without it, it needs the source's writes since the index of its copy. There were three ways:

| | why not |
|---|---|
| Stop applying the log until the copy is there, as before | The abort may be further on in that log, so it needs a timeout and a state for having given up. That was the old design. |
| Ignore the writes, and fetch the final state after the seal | It is the least code. But such a replica can never count toward verification, so damage on a majority, or one crash after a late start, aborts a move of 4 GB. |
| **Hold the writes, up to 32 MiB, and fetch further rounds beyond that** | chosen. The held writes are the list that verification keeps anyway. |

These went: the flags `Hollow`, `Unprepared`, `Unverified`, `Sound` and `Abortable` in the chores and on the server, the exception by which a
state that lacks a copy could be given away, the state of a missing copy, the error for a missed one, the wait at the fact `Copied`, and a leader's
holding back of its stream to the registry. A seal that doesn't match is now refused by the state machine, on all replicas alike. Sources are asked
to wait for a replica that keeps missing copies, where the moves themselves used to.

## Wrong guesses, and what is left

- **A new base at the commit index** looks harmless, since the leader's own log is cut at the stable index. But the rebased replica may be elected,
  and then rebases the last holder. The base must be the stable index itself.
- **"Applied" is not enough.** A follower applies committed entries before its own flush, so after a power cut it can be behind what it reported.
  So it reports the lower of what it has applied and what it has flushed. At first the leader combined the report with the replica's acknowledgements, and
  the model showed that the two can be from before and after a crash.
- **The stable index must outlive the leader that knew it.** Otherwise a replica that has missed a released copy waits for ever, after a restart with
  a minority lost. It was first kept in the replicated state, with the fact that releases the source. The model found a dead end in that: after
  the restart that entry may never be committed again, because the waiting replica doesn't count. It is now written beside the commit index, in each frame of the log.
- **A wrong copy can't simply be dropped**, since its writes are mixed with others in the cache and in a running checkpoint. The replica erases it
  and replays its log from the last checkpoint, without leaving consensus. It does so [at once the first time](passing-pages-on.md#a-wrong-sender), and after that only at the takeover: a
  second wrong digest usually means that the source has diverged, and that move is about to be aborted.
- **A single copy is fetched from the source,** and [from a peer](bugs/S8-waiting-replicas-stop-their-group.md) only between the seal and the end of the move. A replica that
  returns after the source has freed its copy therefore takes a peer's whole state, as it would if it were behind the log.
