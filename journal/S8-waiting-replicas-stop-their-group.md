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

## Open

If the source is down *and* a whole minority of the destination is, all of them holders, nobody has a majority above it. In a group of three that is one holder. The group's
services wait until one replica of the source, or one of those holders, is back. Nothing is lost. A fix needs a replica to keep its own state while it fetches a peer's, which takes
room for two states, or the holders to keep the service's final state after they have begun to change it. Neither was built.

## The tests

`sim`: `TestAGroupServesThoughItsReplicasLackDifferentCopies`, `TestADestinationOutlivesItsSourceAndOneOfItsHolders`; and, expected to fail,
`TestADestinationOutlivesItsSourceAndAWholeMinorityOfHolders`.

## What it costs

A replica that can't reach the source for 5 s may now take a whole state where waiting would have been cheaper.
The protocol changes: one more field in the answer to a question for traces.

**Attacked.** Broken: the first rule let one diverged replica give its state to all the others. See [L42](L42-lone-holder-copied-unchecked.md). The second held in the stories of [L14](L14-damage-before-the-takeover.md), and the stories of holders fail if one rank fewer is asked for.
