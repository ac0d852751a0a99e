# S8: replicas that waited for a copy stopped their group, though peers had the whole state

## How it showed

In two stories the destination's own services stopped, with a majority up and in touch.

1. Two services arrived from two sources, and a different minority was cut off from each.
2. Three of seven were late with a copy. Then the source went down, and one of the four holders died.

## The cause

1. One replica had given up its state, and the leader would not give its own, because a peer that waited at the second takeover counted as a witness that had yet to catch up.
   That peer could not get on until the first had a state.
2. A waiting replica could take a peer's state only once the takeover was stable, and without one of them it never would be.

## The fix

1. A witness that waits for a copy no longer counts against a state, unless its trace is known to differ, or no other peer has agreed with that state ([L42](L42-lone-holder-copied-unchecked.md)).
2. A waiting replica may also give up its state if some peer is past the takeover, and a majority of the *others*, in touch just now, rank above it: by how far they could
   get from their own disks, and then by their numbers. The majority that ranks highest never gives up, so after the loss of any minority a state at least as new is left, with
   its log and the source's copy. Each replica that catches up brings the takeover nearer to stable. The model of holders has the new step, and finds nothing in 62 million states of five replicas.
3. That left the case in which the source is down *and* a whole minority of holders is. Nobody then has a majority above it, and nobody can confirm the lone holder's state, so room for two states would not have helped.
   Now **a replica that has taken a service over gives its peers the service as it arrived** (`replica/keep.go`). They ask for it when the source fails them, before they would give up a state, and verify it against the seal.
   Until its next checkpoint the holder reads it from its disk and the last of the source's writes. If the takeover isn't stable by that checkpoint, it first writes a duplicate, which is dropped when the move is settled. If there is no room
   for that, the checkpoint waits, unless it is in the way, of a peer or [of the takeover itself](S100-a-checkpoint-waits-for-a-takeover-that-waits-for-it.md), and none has come for the copy in 15 s. No rule for giving up a state has changed.

   The model has the duplicate, and a search in which the source goes down with the lost minority. It finds nothing in 1.7 million states of three replicas or 270,000 of five, and a wait without the duplicate. It also found what is open.

The rule of ranks (2) has since been taken out: it needed a state that no majority has had, which [L32](L32-a-diverged-replica-is-believed.md) forbids, and the copy from a peer does its work.

## A holder that is behind the log

The source was down, and every holder was lost *or behind the log*. The laggard's copy lacked writes that the log no longer had, so it gave up its state, and the copy with it. The group waited for a lost holder or the source.
That lost no data: the source frees its copy only once the takeover is stable, and the simulation checks after every step that a state can be rebuilt. But it was the destination's last copy.

The cause is that replicas without the copy counted toward the stable index, so the log was cut beyond the majority on whose word the move went ahead. Now (`replica/holders.go`):

- From when a majority may have verified a copy until the takeover, a replica that lacks it doesn't count toward the stable index. Until it has applied its predecessors' entries, a new leader assumes that those it hasn't heard have verified.
- The leader logs that the copies are verified only while a majority of holders is at the stable index, and at its own term.
- So that the log doesn't grow for ever, a replica that lacks a sealed copy fetches it at once, from its peers if the source fails it. A move that isn't sealed is aborted once it has kept a reserve's worth of log.

In 450 random stories a minority couldn't reach the source, others fell behind near the seal, leaders kept changing, the source went down at the commit, and a minority was lost. Every group went on.
On real processes, with groups of 3, every promise held in the three `holders-` scenarios of the check from outside (seed 13000).

A laggard that keeps its copy through a catch-up was not built. Its peer may have dropped the writes that it needs, so that could never be enough.

## Open

On disks that are too full for services to grow, every replica counts as before, and a move that isn't sealed is aborted. So the old wait remains if the disks fill after the seal, or in the entry that brings it.
Two forms without this exception were built, and run with a reserve of 1 MiB. With the log always kept, it took the half of the reserve that the copy needs: the group stopped for good within a second, with no replica lost and the source up.
With the log let go after 2 s without a commit, the group stood still for 2 s in every 2.3, never had room for the copy, and stopped at the 88th call. Both are worse than a wait that takes a dead source and a lost minority too.

A third form kept the log only once for each such copy, and let that copy go down to a quarter of the reserve. With 10 s, no call waited for over 15 s, but the log was let go before the replica
had turned to its peers, 12 s after the seal. With 30 s it did, and the copy still waited for space. The marked test failed both ways, so it was not kept.

## The tests

`sim`: `TestAGroupServesThoughItsReplicasLackDifferentCopies`, `TestADestinationOutlivesItsSourceAndOneOfItsHolders`, `TestADestinationOutlivesItsSourceAndAWholeMinorityOfHolders`, and those of `kept_copy_test.go` and `absent_holder_test.go`, of which
`TestADestinationOutlivesItsSourceThoughFullDisksLeftItsLastHolderBehind` is expected to fail. The model of holders doesn't have the rules for a holder that is behind.
Four stories had a holder of a bare majority fall behind the log by cuts alone, which no longer happens. They now reach their old states by a wiped disk, in a group of five, or by an earlier cut. `store`: `TestADuplicateOutlastsTheCheckpointThatOverwritesItsCopy`.

## What it costs

A replica that can't reach the source for 5 s may now take a whole state where waiting would have been cheaper.
The protocol changes: one more field in the answer to a question for traces.

For the third part, a replica holds an arriving service's writes in memory for two checkpoints, about 48 MiB at most. A checkpoint that comes before a takeover is stable waits for a duplicate of the service, or until the takeover is stable.
A replica that can get the copy from nobody takes a state one round of questions later. The store has a new kind of space, and replicas fetch copies within their group, which changes the protocol.

While a holder of a bare majority is away and another replica lacks the copy, the logs grow, and no other move to that group settles. A paused move may be aborted for that ([S160](S160-a-paused-move-holds-up-all-others.md)). Standings have one more field, which changes the protocol.

**Attacked.** Broken: the first rule let one diverged replica give its state to all the others. See [L42](L42-lone-holder-copied-unchecked.md). The second held in the stories of [L14](L14-damage-before-the-takeover.md), and the stories of holders fail if one rank fewer is asked for.

**Attacked again,** for the third part. 16 stories cut a lone holder and its peers off, cut their power, and had the holder forge its pages, and then moved the service away and back. No wrong copy was believed, and no duplicate
was left. Broken twice on full disks, and mended: [S100](S100-a-checkpoint-waits-for-a-takeover-that-waits-for-it.md) and [S102](S102-no-room-for-a-copy-that-the-group-needs.md). The memory that the writes take was only read, and not measured.

**Attacked a third time,** for the rule of holders. In 240 random stories of groups of 3, 5 and 7, two services arrived with different holders, both sources and the registry were cut off, replicas restarted, and a minority died or was wiped.
Every group went on, and cut its log again. In 56 more a sealed copy was lent under writes, in 37 of them across the takeover, and in some across a restart of the leader: none was torn.
Broken twice, and mended: [S160](S160-a-paused-move-holds-up-all-others.md) and [S161](S161-a-dead-replica-counted-as-a-holder.md).
Read, and not run: a replica whose sealed copy is wrong fetches it again only at the takeover, so with the registry and a holder down the log is kept until the disks are low.

**Found by** the independent reviews of `f65167d`.
