# S410: a move waited twice for one replica

**How it showed.** Wide seeds 25101021, at `0d0c220`, and 26100279, at `6d8bde0`, missed their minute. Their limits let one move run at a time, and links stayed cut, so a live replica of each destination couldn't reach the source.
Three moves in a row took over 20 s each. Nothing was lost.

**The cause.** A majority waits `CopyGrace`, 10 s, for a live replica that lacks a copy. A copy by rounds has two steps, and the leader gave that time at each, also to a replica that had fetched nothing in the first.
[Pacing](../../docs/pacing.md) said 10 s.

**The fix.** The leader remembers whose grace ran out at the first step. It doesn't wait for those at the second while they still have no byte of the copy (`hadItsGrace`, in `replica/observations.go`). One that is only slow is waited for as before,
since missing a copy may cost it a whole new state. Pacing now says so.

**What it costs.** A replica whose link is mended between the 10th and the 20th second may miss the copy, and rebuild its state. The move then rests on fewer [holders](../checking-the-holders.md). No format changes.

**The test.** `TestAMoveWaitsOnlyOnceForAReplicaThatFetchesNothing`, in `internal/testing/sim`. Without the fix its move takes 21 s. With this change alone, both seeds pass at their own commits, and no check was changed for them.
Six such moves in a row would still take a minute.

**Attacked.** It was only read. It shortens the wait for a replica beyond the majority, and doesn't change who counts toward that majority, so nothing was found.

**Found by** two [wide seeds](../wide-seeds.md).
