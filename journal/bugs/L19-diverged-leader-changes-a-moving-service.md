# L19: one diverged leader of a source changed a moving service for good

## How it showed

In a story, the source's leader alone wrote a wrong value, just before or during a move. It was outvoted and rebuilt, but the destination had taken the
service over with that value.

## The cause

The writes and the seal that they are checked against both came from the leader alone. A leader that has diverged agrees with itself.

## The fix

The freeze now sends the last writes without the seal. Each replica of the source reports the digest of the state that it has frozen, and the leader logs it once a
majority has its own. The entry with that fact sends the seal, with the digest *from the log*, so it is the same whichever replica carries the stream. If the
writes came from a diverged leader they don't add up to it, and the destination has the move aborted. If no majority agrees, no seal is sent, and the registry
aborts the move after 3 s.

The other way was a second message to the registry, beside `Prepared`. That would overlap the two waits, but give the decision two inputs, and each failure
a second order. Copies of held calls still leave at the freeze, so the destination now takes them before the seal too. `internal/testing/model` has both changes.

## The tests

`sim`: `TestOneDivergedLeaderDoesNotChangeAMovingServiceForGood`.

## What it costs

A freeze is one commit of the source longer, plus the time that a majority takes to apply the entry that froze it. In 25 s of `restless`, old and new alternately and twice each, the median freeze went from
2.2 and 2.5 ms to 3.7 and 3.8 ms; the new build had other fixes too. Meanwhile even a busy leader tells its followers
of each commit at once. A source whose majority is more than 3 s behind in applying has its moves aborted. The log's entries and the protocol change: a new fact,
and a new field in a standing.

**Attacked.** The seeds' ambush for "frozen" waits for the seal, so none is laid between the freeze and the seal. 90 stories struck there, with changes of leader, a minority down, power cuts, cancels, pauses and full disks, and 120 more had
a replica of the source diverge during the move, with its leader often cut off at the freeze. All held. `TestFaultsBetweenTheFreezeAndTheSeal` keeps six such faults.

**Found by** the independent reviews of `f65167d`.
