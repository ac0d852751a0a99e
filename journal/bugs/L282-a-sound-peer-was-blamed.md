# L282: a sound peer could be named for another's wrong state

## How it showed

A catch-up that [doesn't add up](L241-a-wrong-state-spread-by-catch-up.md) named its last sender, and the runbook has the operator empty that peer's disk. After a change of sender, the wrong pairs or sums may have been an earlier one's.

## The cause

The sums are carried across changes of sender and restarts, and nothing recorded that there had been one.

## The fix

A peer is named only if it has sent the whole image since the catch-up last began or resumed. Otherwise the error names nobody, and the runbook says to empty no disk for it.
The catch-up begins again as before, and names the wrong peer if that then serves it alone.

## The test

`transfer`: `TestAPeerIsBlamedOnlyForAStateThatItSentAlone`.

## What it costs

A wrong peer may go unnamed. It is still outvoted and rebuilt when it uses what is wrong.

**Attacked.** One pair was cut out of the stores of a minority, in groups of three and five, and another replica caught up 16 times, mostly while it or the wrong peers were killed or paused. Only wrong peers were named, and it ended with a sound state. No run reached the error that names nobody, so that was only read.

**Found by** a model that had written none of the code, by reading.
