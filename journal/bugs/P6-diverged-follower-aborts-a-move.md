# P6: one diverged follower of a source aborted a move

## How it showed

In a story, a follower that had diverged, and that its leader didn't hear, sent pages to most of the destination's replicas. Their copies failed verification.

## The cause

A catch-up is given only a state that the sender's peers have confirmed. A move's pages were read from any checkpoint.

## The fix

A sender asks its peers for their traces while it serves a move, and holds back a page that is newer than they have confirmed. The receiver turns to another, as it does when a
checkpoint is slow. Only a receiver that waits at the takeover, or that all have refused in turn, is sent unconfirmed pages: the source may have no majority to confirm a state, and the copy is verified anyway.

## The tests

`sim`: `TestOneDivergedFollowerDoesNotAbortAMove`.

## What it costs

A page from a new checkpoint may wait for a tick of 50 ms, and a sender that its peers don't hear costs each receiver 3 s. A sender exchanges a few small frames with each peer at
each tick, until 10 s after its last page. The protocol changes: one more field in a fetch.

**Attacked.** In the stories of L19 a diverged follower, unheard by its peers, was often one of only two senders that could be reached. A receiver that all have refused can still be misled, as the documents say, but no wrong value was ever taken over.

**Found by** the independent reviews of `f65167d`.
